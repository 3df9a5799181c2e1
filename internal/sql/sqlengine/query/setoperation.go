package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/exec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

type rowCallback = func([]rowcodec.Value) error

// setNode is an operation in a tree of set operations, or else an operand with its relation.
type setNode struct {
	block     *scope
	operation *ast.SetOperation
	// right is nil if operation only adds clauses to left.
	left, right *setNode
	relation    *scalar.Relation
}

// setOperands collects the operands of a tree of set operations. As in MySQL, all of them
// together decide the type of a column, so that each value is converted once.
type setOperands struct {
	relations []*scalar.Relation
	// current is the block of the operand that is being compiled.
	current *scope
}

// compileSetOperation compiles UNION, INTERSECT or EXCEPT.
func (s *scope) compileSetOperation(node *ast.SetOperation) *scalar.Relation {
	if node.Right == nil && !hasSetOperator(node) {
		s.declareCommonTables(node.With)
		operand := s.newOperandScope(node).compileQuery(node.Left)
		s.importSources(s.parent, operand.OuterSources)
		return s.applyOrderAndLimit(operand, &node.QueryClauses)
	}
	var operands setOperands
	return operands.buildRelation(operands.compileTree(s, node))
}

// newOperandScope returns the scope of an operand of node, whose own scope is s.
func (s *scope) newOperandScope(node *ast.SetOperation) *scope {
	operand := s.newSibling()
	operand.isUnordered = node.Right != nil || len(node.OrderBy) > 0 || s.isUnordered && node.Limit == nil
	operand.isExistsOperand = s.isExistsOperand && node.Limit == nil && (node.Right == nil || node.Operator == "union")
	return operand
}

func hasSetOperator(node ast.Query) bool {
	operation, isOperation := node.(*ast.SetOperation)
	return isOperation && (operation.Right != nil || hasSetOperator(operation.Left))
}

// compileTree compiles the operands of node, whose scope is block, from left to right.
func (o *setOperands) compileTree(block *scope, node ast.Query) *setNode {
	if !hasSetOperator(node) {
		o.current = block
		relation := block.compileQuery(node)
		block.ReserveColumns(len(relation.Fields)) // For buildRelation.
		if o.relations = append(o.relations, relation); len(relation.Fields) != len(o.relations[0].Fields) {
			block.Fail(sqlerror.New(sqlerror.SelectColumnCount, "The used SELECT statements have a different number of columns"))
		}
		return &setNode{block: block, relation: relation}
	}
	result := &setNode{block: block, operation: node.(*ast.SetOperation)}
	previousTableCount := len(block.storedTables)
	block.declareCommonTables(result.operation.With)
	compileOperand := func(operand ast.Query) *setNode {
		compiled := o.compileTree(block.newOperandScope(result.operation), operand)
		block.importSources(block.parent, compiled.block.outerSources)
		return compiled
	}
	if result.left = compileOperand(result.operation.Left); result.operation.Right != nil {
		result.right = compileOperand(result.operation.Right)
	}
	block.hasSetOperation = true
	markAuxiliary(block.storedTables[previousTableCount:])
	return result
}

// mergeTypes returns the types of the result columns. The operands must have compiled without an error.
func (o *setOperands) mergeTypes(environment *scalar.Environment) []scalar.Type {
	types, operandTypes := make([]scalar.Type, len(o.relations[0].Fields)), make([]scalar.Type, len(o.relations))
	for columnIndex := range types {
		for index, relation := range o.relations {
			operandTypes[index] = relation.Fields[columnIndex].Type
		}
		types[columnIndex] = environment.MergeColumnTypes(operandTypes)
	}
	return types
}

func (o *setOperands) buildRelation(root *setNode) *scalar.Relation {
	switch {
	case root.block.Err() != nil:
		return newPlaceholderRelation()
	case root.operation == nil:
		return root.relation
	}
	return root.buildRelation(o.mergeTypes(root.block.Environment))
}

func newFields(named []scalar.Field, types []scalar.Type) []scalar.Field {
	fields := make([]scalar.Field, len(types))
	for index, fieldType := range types {
		fields[index] = scalar.NewField(named[index].Name, fieldType)
	}
	return fields
}

// buildRelation returns the rows of n as values of types.
func (n *setNode) buildRelation(types []scalar.Type) *scalar.Relation {
	s, node := n.block, n.operation
	if node == nil {
		casts := make([]converter, len(types))
		for index := range types {
			casts[index] = types[index].Cast
			n.relation.ReplaceField(index, types[index].PrepareForResultColumn)
		}
		return s.defineRelation(&scalar.Relation{
			Fields: newFields(n.relation.Fields, types), OuterSources: n.relation.OuterSources,
			Run: func(emit rowCallback) error { return n.relation.Run(convertRows(casts, emit)) },
		}, s.definitions[n.relation]...)
	}
	// The ORDER BY of an operand, which is compiled only now, can read further outer sources.
	left := n.left.buildRelation(types)
	if s.importSources(s.parent, left.OuterSources); n.right == nil {
		return s.applyOrderAndLimit(left, &node.QueryClauses)
	}
	right := n.right.buildRelation(types)
	s.importSources(s.parent, right.OuterSources)
	combineRows := func(emit rowCallback) error {
		if node.Operator != "union" {
			return s.compareRelations(left, right, types, node.Operator == "intersect", node.IsAll, emit)
		} else if err := left.Run(emit); err != nil {
			return err
		}
		return right.Run(emit)
	}
	combined := &scalar.Relation{Fields: left.Fields, OuterSources: s.outerSources, Run: combineRows}
	if !node.IsAll {
		combined.Run = func(emit rowCallback) error { return exec.EmitDistinctRows(s.Environment, types, combineRows, emit) }
	}
	if len(s.definitions[left]) > 0 && len(s.definitions[right]) > 0 {
		s.defineRelation(combined, slices.Concat(s.definitions[left], s.definitions[right])...)
	}
	return s.applyOrderAndLimit(combined, &node.QueryClauses)
}

func (s *scope) applyOrderAndLimit(relation *scalar.Relation, clauses *ast.QueryClauses) *scalar.Relation {
	if len(clauses.OrderBy) == 0 && clauses.Limit == nil {
		return relation
	}
	s.from = newSingleTableClause(s.newDerivedTable("", relation))
	s.selectList = s.from.fields
	result := s.compileOutput(clauses)
	result.runInput = func(emit func() error) error { return s.from.tables[0].readRows(nil, false, emit) }
	return &scalar.Relation{
		Fields: s.selectList, OuterSources: s.outerSources, Run: result.run, IsOrdered: len(clauses.OrderBy) > 0 || relation.IsOrdered,
		WrapsMergeable: clauses.Limit == nil && (relation.IsMergeable || relation.WrapsMergeable),
	}
}

// compareRelations emits the rows of left that are in right, or that are not.
func (s *scope) compareRelations(left, right *scalar.Relation, types []scalar.Type, keepsMatches, countsDuplicates bool, emit rowCallback) error {
	counter := exec.NewRowCounter(s.Environment, types, func(count, delta int) bool { return delta <= 0 && count > 0 == keepsMatches }, emit)
	defer counter.Close()
	if err := right.Run(func(row []rowcodec.Value) error { return counter.AddRow(row, 1) }); err != nil {
		return err
	}
	delta := 0
	if countsDuplicates {
		delta = -1
	}
	if err := left.Run(func(row []rowcodec.Value) error { return counter.AddRow(row, delta) }); err != nil {
		return err
	}
	return counter.EmitDeferredRows()
}

type converter = func(rowcodec.Value) (rowcodec.Value, error)

func convertRows(converters []converter, emit rowCallback) rowCallback {
	converted := make([]rowcodec.Value, len(converters))
	return func(row []rowcodec.Value) (err error) {
		for index, value := range row {
			if converted[index], err = converters[index](value); err != nil {
				return err
			}
		}
		return emit(converted)
	}
}
