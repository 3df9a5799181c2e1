package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/exec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// recursion is the definition of a table of WITH RECURSIVE: a UNION of seeds, which do not read the
// table, and then of steps, which read the rows of the previous iteration.
type recursion struct {
	table *commonTable
	// operands holds the blocks of the definition that are compiled so far.
	operands setOperands
	// steps holds the blocks that read working.
	steps []*scope
	// working has the types of the seeds, and emits currentRows. It is nil until the first reference.
	working     *scalar.Relation
	types       []scalar.Type
	currentRows [][]rowcodec.Value
}

// compileRecursion compiles the definition of table, which need not refer to itself.
func (s *scope) compileRecursion(table *commonTable) *scalar.Relation {
	r := &recursion{table: table}
	s.commonTables = &commonTable{previous: table.previous, name: table.name, recursion: r}
	root := r.operands.compileTree(s, table.definition)
	if s.Err() != nil {
		return newPlaceholderRelation()
	} else if r.working == nil {
		return r.operands.buildRelation(root)
	}
	seed, steps, isDistinct := r.splitSteps(root)
	if s.Err() != nil {
		return newPlaceholderRelation()
	}
	seedRelation := seed.buildRelation(r.types)
	s.importSources(s.parent, seedRelation.OuterSources)
	outerSources := slices.DeleteFunc(slices.Clone(s.outerSources), func(source *scalar.Source) bool {
		return slices.Contains(r.working.OuterSources, source)
	})
	return &scalar.Relation{Fields: r.working.Fields, OuterSources: outerSources, Run: func(emit rowCallback) error {
		return r.run(s.Statement, seedRelation, steps, isDistinct, emit)
	}}
}

// resolveReference returns the rows that block reads under the table's own name.
func (r *recursion) resolveReference(block *scope) *scalar.Relation {
	name := r.table.name
	operation, isOperation := r.table.definition.(*ast.SetOperation)
	switch {
	case !isOperation || operation.Operator != "union":
		block.Fail(sqlerror.New(sqlerror.RecursionWithoutUnion, "Recursive Common Table Expression '%s' should contain a UNION", name))
	case block != r.operands.current || slices.Contains(r.steps, block):
		block.Fail(sqlerror.New(sqlerror.IllegalRecursiveReference,
			"In recursive query block of Recursive Common Table Expression '%s', the recursive table must be "+
				"referenced only once, and not in any subquery", name))
	case len(r.operands.relations) == 0:
		block.Fail(r.newSeedOrderError())
	}
	if block.Err() != nil {
		return newPlaceholderRelation()
	}
	if r.steps = append(r.steps, block); r.working == nil {
		for _, seedType := range r.operands.mergeTypes(block.Environment) {
			r.types = append(r.types, scalar.MergeTypes(seedType)) // An ENUM becomes a string.
		}
		// Declaring an outer source keeps the readers from caching the rows of one iteration.
		r.working = &scalar.Relation{
			Fields: newFields(r.operands.relations[0].Fields, r.types), OuterSources: []*scalar.Source{scalar.NewSource("", 0)},
			Run: func(emit rowCallback) error { return scalar.EmitRows(r.currentRows, emit) },
		}
		block.renameFields(r.working, r.table.columns)
	}
	block.importSources(block.parent, r.working.OuterSources)
	return r.working
}

func (r *recursion) newSeedOrderError() error {
	return sqlerror.New(sqlerror.RecursionWithoutSeed, "Recursive Common Table Expression '%s' should have one or more "+
		"non-recursive query blocks followed by one or more recursive ones", r.table.name)
}

// splitSteps divides the UNION at root. It refuses what MySQL refuses, because an iteration sees only part of the table.
func (r *recursion) splitSteps(root *setNode) (seed *setNode, steps []*scalar.Relation, isDistinct bool) {
	seed, isDistinct = root, !root.operation.IsAll
	for _, block := range slices.Backward(r.steps) {
		union := seed.operation
		switch {
		case union.Operator != "union" || union.OrderBy != nil || union.Limit != nil || seed.right.operation != nil:
			block.Fail(syntax.NewUnsupportedError("a recursive common table other than a plain UNION"))
		case seed.right.block != block:
			block.Fail(r.newSeedOrderError())
		case !union.IsAll && !isDistinct:
			block.Fail(syntax.NewUnsupportedError("UNION DISTINCT and then UNION ALL in a recursive common table"))
		default:
			r.checkStep(block, union.Right)
		}
		if block.Err() != nil {
			return nil, nil, false
		}
		for index, columnType := range r.types {
			seed.right.relation.ReplaceField(index, func(field *scalar.Expression) *scalar.Expression {
				return field.PrepareForColumn(&rowcodec.Column{Type: &rowcodec.Type{ValueKind: columnType.Kind}})
			})
		}
		steps, seed = append(steps, seed.right.relation), seed.left
	}
	slices.Reverse(steps)
	return seed, steps, isDistinct
}

func (r *recursion) checkStep(block *scope, node ast.Query) {
	clauses := node.GetClauses()
	switch {
	case block.grouping.isNeeded() || len(block.windows.functions) > 0:
		block.Fail(sqlerror.New(sqlerror.AggregateInRecursion, "Recursive Common Table Expression '%s' can contain "+
			"neither aggregation nor window functions in recursive query block", r.table.name))
	case block.output.isDistinct || clauses.OrderBy != nil || clauses.Limit != nil:
		block.Fail(syntax.NewUnsupportedError("DISTINCT, ORDER BY or LIMIT in the recursive part of a common table"))
	case slices.ContainsFunc(block.from.tables, func(t *table) bool { return t.relation == r.working && t.source.IsOptional }):
		block.Fail(sqlerror.New(sqlerror.OptionalRecursiveReference, "In recursive query block of Recursive Common "+
			"Table Expression '%s', the recursive table must not be the optional side of an outer join", r.table.name))
	}
}

func (r *recursion) run(s *Statement, seed *scalar.Relation, steps []*scalar.Relation, isDistinct bool, emit rowCallback) error {
	reservation := s.NewReservation("a recursive query")
	defer reservation.Release()
	defer func() { r.currentRows = nil }()
	var nextRows [][]rowcodec.Value
	collect := func(row []rowcodec.Value) error {
		retained, err := reservation.RetainRow(row, 0)
		if nextRows = append(nextRows, retained); err != nil {
			return err
		}
		return emit(row)
	}
	if isDistinct {
		counter := exec.NewRowCounter(s.Environment, r.types, exec.IsFirstRow, collect)
		defer counter.Close()
		counter.NeverDefers = true
		collect = func(row []rowcodec.Value) error { return counter.AddRow(row, 1) }
	}
	// The steps have no say in the types, so their values are converted as for columns of a table.
	converters := make([]converter, len(r.types))
	for index, field := range r.working.Fields {
		converters[index] = s.NewAssignmentConverter(field.Name, field.Type)
	}
	err := seed.Run(collect)
	for depth := 1; err == nil && len(nextRows) > 0; depth++ {
		if depth > s.MaxRecursionDepth {
			return sqlerror.New(sqlerror.RecursionTooDeep, "Recursive query aborted after %d iterations; raise @@cte_max_recursion_depth", depth)
		}
		r.currentRows, nextRows = nextRows, nil
		err = s.CheckInterrupt()
		for index := 0; err == nil && index < len(steps); index++ {
			err = steps[index].Run(convertRows(converters, collect))
		}
		for _, row := range r.currentRows {
			reservation.ReleaseRow(row)
		}
	}
	return err
}
