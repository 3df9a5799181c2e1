package scalar

import (
	"errors"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/resolve"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// newOuterOperand stands for the rows of enclosing queries that relation reads.
func (c Compiler) newOuterOperand(relation *Relation) []*Expression {
	return []*Expression{{
		Sources: relation.OuterSources, IsVolatile: relation.IsVolatile, hasSubquery: true, environment: c.Environment,
	}}
}

func unwrapSubquery(node ast.Expr) *ast.Subquery {
	subquery, _ := ast.StripParentheses(node).(*ast.Subquery)
	return subquery
}

func (c Compiler) compileScalarSubquery(node *ast.Subquery) *Expression {
	columns := c.compileRowSubquery(node)
	if len(columns) != 1 {
		return c.failColumnCount(1)
	}
	return columns[0]
}

// compileRowSubquery returns the columns of a subquery that has at most one row.
func (c Compiler) compileRowSubquery(node *ast.Subquery) []*Expression {
	relation := c.Scope.CompileSubquery(node.Query, nil)
	values := make([]Value, len(relation.Fields))
	readRow := func() ([]Value, error) {
		clear(values)
		rowCount := 0
		return values, relation.Run(func(row []Value) error {
			if rowCount++; rowCount > 1 {
				return sqlerror.New(sqlerror.SubqueryRowCount, "Subquery returns more than 1 row")
			}
			for index := range values {
				values[index] = CloneValue(row[index])
			}
			return nil
		})
	}
	if relation.isConstant() {
		readRow = memoize(c.Environment, readRow)
	} else if relation.IsVolatile && len(relation.Fields) > 1 && c.comparisonResets != nil {
		readRow = c.shareWithinComparison(readRow)
	}
	// MySQL replaces a subquery that is only an expression by that expression.
	block, isBlock := node.Query.(*ast.Select)
	isReplaced := isBlock && hasNoTable(block) && block.Where == nil && block.Having == nil && len(relation.Fields) == 1
	columns := make([]*Expression, len(relation.Fields))
	for index, field := range relation.Fields {
		if relation.ReplaceField(index, (*Expression).GetUnrounded); field.isPadded() {
			relation.ReplaceField(index, (*Expression).getUnpadded)
		}
		columnType := field.Type
		if !field.IsBit() {
			columnType.Schema = nil
		}
		if field.Kind == rowcodec.KindEnum && !isReplaced {
			columnType.Kind = rowcodec.KindString // As in MySQL, the value loses its ordinal.
		}
		columns[index] = newOperation(columnType, c.newOuterOperand(relation), func() (Value, error) {
			row, err := readRow()
			if err == nil && field.Kind != columnType.Kind {
				return columnType.Cast(row[index])
			}
			return row[index], err
		})
		isPadded := field.isPadded() || !isReplaced && field.Kind == rowcodec.KindDecimal && field.unrounded == nil
		if columns[index] = newRoundedIf(field.unrounded != nil, columns[index]); isPadded {
			columns[index] = newPadded(columns[index])
		}
		columns[index].mayBeEmpty = !isReplaced || block.Limit != nil
	}
	if isBlock && hasNoTable(block) && relation.Fields[0].isFolded {
		columns[0].foldedField = relation.Fields[0].Expression
	}
	return columns
}

// shareWithinComparison keeps the result of readRow during one evaluation of the enclosing comparison, so
// that all columns of a volatile subquery come from one row.
func (c Compiler) shareWithinComparison(readRow func() ([]Value, error)) func() ([]Value, error) {
	var row []Value
	*c.comparisonResets = append(*c.comparisonResets, func() { row = nil })
	return func() (_ []Value, err error) {
		if row == nil {
			row, err = readRow()
		}
		return row, err
	}
}

// compileWithSharedRows is compileComparison, with a new row from each volatile subquery for each evaluation.
func (c Compiler) compileWithSharedRows(node *ast.Comparison) *Expression {
	var resets []func()
	c.comparisonResets = &resets
	comparison := c.compileComparison(node)
	if len(resets) == 0 {
		return comparison
	}
	return newOperation(comparison.Type, []*Expression{comparison}, func() (Value, error) {
		for _, reset := range resets {
			reset()
		}
		return comparison.Evaluate()
	})
}

var negatedComparisons = map[expression.Operator]expression.Operator{
	expression.Equal: expression.NotEqual, expression.NotEqual: expression.Equal,
	expression.Less: expression.GreaterOrEqual, expression.GreaterOrEqual: expression.Less,
	expression.Greater: expression.LessOrEqual, expression.LessOrEqual: expression.Greater,
}

// compileQuantifiedComparison compiles "left < ALL (subquery)" as "NOT left >= ANY (subquery)".
func (c Compiler) compileQuantifiedComparison(
	operator expression.Operator, leftNode ast.Expr, subquery *ast.Subquery, isAll bool,
) *Expression {
	if isAll {
		return newNot(c.compileQuantifiedComparison(negatedComparisons[operator], leftNode, subquery, false))
	}
	left, relation := c.compileSubqueryOperands(operator, leftNode, subquery)
	switch {
	case operator == expression.Equal:
		return c.newInSubquery(left, relation)
	case len(left) != 1 || len(relation.Fields) != 1:
		return c.failColumnCount(1)
	}
	return c.newAnyComparison(operator, left[0], relation)
}

// compileSubqueryOperands compiles both sides of IN, ANY or ALL. A placeholder on the left takes the
// type of the subquery's column if MySQL can rewrite the predicate to a join, or to MIN or MAX.
func (c Compiler) compileSubqueryOperands(
	operator expression.Operator, leftNode ast.Expr, subquery *ast.Subquery,
) ([]*Expression, *Relation) {
	if c.GetTypePass().IsRowResolved(leftNode) {
		left := c.compileRow(leftNode)
		return left, c.compileCandidates(subquery, operator, left)
	}
	relation := c.compileCandidates(subquery, operator, nil)
	if operator == expression.Equal || relation.isConstant() {
		types := make([]resolve.Type, len(relation.Fields))
		for index, field := range relation.Fields {
			types[index] = field.getParameterType()
		}
		c.GetTypePass().ResolveRow(leftNode, types)
	}
	return c.compileRow(leftNode), relation
}

// compileCandidates compiles the subquery of IN, ANY or ALL. One with a LIMIT, which MySQL refuses, is a
// sample of rows for the whole statement, as a derived table is.
func (c Compiler) compileCandidates(subquery *ast.Subquery, operator expression.Operator, left []*Expression) *Relation {
	var sought *Expression
	if operator == expression.Equal && len(left) == 1 {
		sought = left[0]
	}
	relation := c.Scope.CompileSubquery(subquery.Query, sought)
	relation.IsVolatile = relation.IsVolatile && subquery.Query.GetClauses().Limit == nil
	return relation
}

func (c Compiler) newAnyComparison(operator expression.Operator, left *Expression, relation *Relation) *Expression {
	// MySQL converts a literal for a correlated column.
	field := relation.Fields[0]
	if !relation.isConstant() && field.Kind == rowcodec.KindTime && (field.isColumn() || field.isMaterializedColumn) && len(left.Operands) == 0 {
		left = c.readFoldedTime(left, field.Scale)
	}
	pair, rightType := NewSource("", 2), relation.Fields[0].Type
	comparison := c.NewComparison(operator, NewColumn(pair, 0, left.Type), NewColumn(pair, 1, rightType))
	// If left is compared in the order of the subquery's own type, only the extremes decide.
	keepsExtremes := left.Kind.IsNumber() && rightType.Kind.IsNumber() || left.Kind == rightType.Kind &&
		left.Kind != rowcodec.KindEnum && left.Collation == rightType.Collation && !left.IsJSON && !rightType.IsJSON
	reservation := c.NewReservation("ANY or ALL")
	listCandidates := func() (candidates []Value, err error) {
		if keepsExtremes {
			return listExtremes(relation)
		}
		reservation.Release()
		err = relation.Run(func(row []Value) error {
			retained, err := reservation.RetainRow(row, 0)
			candidates = append(candidates, retained[0])
			return err
		})
		return candidates, err
	}
	if relation.isConstant() {
		listCandidates = memoize(c.Environment, listCandidates)
	}
	return newOperation(booleanType, append(c.newOuterOperand(relation), left), func() (Value, error) {
		candidates, err := listCandidates()
		if err == nil {
			pair.Row[0], err = left.Evaluate()
		}
		if err != nil {
			return Value{}, err
		}
		result := rowcodec.NewBoolean(false)
		for _, pair.Row[1] = range candidates {
			if isMatch, err := comparison.Evaluate(); err != nil || isMatch.IsTrue() {
				return isMatch, err
			} else if isMatch.IsNull() {
				result = isMatch
			}
		}
		return result, c.CheckInterrupt()
	})
}

// listExtremes returns the least and the greatest value of a one-column relation, and NULL if it has one.
func listExtremes(relation *Relation) (extremes []Value, err error) {
	field, hasNull := relation.Fields[0], false
	err = relation.Run(func(row []Value) error {
		switch value := row[0]; {
		case value.IsNull():
			hasNull = true
		case extremes == nil:
			extremes = []Value{CloneValue(value), CloneValue(value)}
		case field.Compare(value, extremes[0]) < 0:
			extremes[0] = CloneValue(value)
		case field.Compare(value, extremes[1]) > 0:
			extremes[1] = CloneValue(value)
		}
		return nil
	})
	if hasNull {
		extremes = append(extremes, Value{})
	}
	return extremes, err
}

func (c Compiler) compileExists(node *ast.Subquery) *Expression {
	relation := c.Scope.CompileExistsSubquery(node.Query)
	errFound := errors.New("row found")
	result := newOperation(booleanType, c.newOuterOperand(relation), func() (Value, error) {
		err := relation.Run(func([]Value) error { return errFound })
		if errors.Is(err, errFound) {
			return rowcodec.NewBoolean(true), nil
		}
		return rowcodec.NewBoolean(false), err
	})
	result.SubqueryTest = &SubqueryTest{Relation: relation}
	return result
}

func (c Compiler) newInSubquery(left []*Expression, relation *Relation) *Expression {
	if len(relation.Fields) != len(left) {
		return c.failColumnCount(len(left))
	}
	rightTypes := make([]Type, len(left))
	for index, field := range relation.Fields {
		// For a computed string, MySQL's plans disagree.
		if field.Kind == rowcodec.KindTime && (field.isColumn() || field.isMaterializedColumn) && len(left[index].Operands) == 0 {
			left[index] = c.readFoldedTime(left[index], field.Scale)
		}
		if rightTypes[index] = field.Type; field.Kind.HasDate() && left[index].Kind.IsString() && !left[index].IsJSON {
			left[index] = c.toDateComparand(left[index])
		}
	}
	hashTypes := getHashTypes(ListTypes(left), rightTypes)
	var set *rowSet
	c.AddReset(func() { set = nil })
	getSet := func() (*rowSet, error) {
		if set != nil {
			set.reservation.Release()
		}
		set = c.newRowSet(hashTypes)
		return set, relation.Run(set.addRow)
	}
	if relation.isConstant() {
		getSet = memoize(c.Environment, getSet)
	}
	test := c.newMembershipTest(left, rightTypes, getSet)
	result := newOperation(booleanType, slices.Concat(left, c.newOuterOperand(relation)), test.Evaluate)
	result.SubqueryTest = &SubqueryTest{Relation: relation, Left: left}
	if relation.IsSelectListOnly && len(left) == 1 {
		result.soleCandidate = relation.Fields[0].Expression
	}
	if relation.isConstant() && len(left) == 1 && hashTypes != nil && keepsColumnCollations(hashTypes[0].Collation, left) {
		result.ListCandidates = func() (candidates []*Expression, err error) {
			set, err := getSet()
			for _, row := range set.rows {
				candidates = append(candidates, NewConstant(row[0]))
			}
			return candidates, err
		}
	}
	return result
}

// rowSet holds the right side of IN.
type rowSet struct {
	// hashTypes is nil if the rows cannot be hashed.
	hashTypes   []Type
	keys        map[string]struct{}
	key         []byte
	reservation *Reservation
	// rows holds all rows; rowsWithNull those of them that keys leaves out.
	rows, rowsWithNull [][]Value
}

func (c Compiler) newRowSet(hashTypes []Type) *rowSet {
	return &rowSet{hashTypes: hashTypes, keys: map[string]struct{}{}, reservation: c.NewReservation("IN")}
}

func (s *rowSet) addRow(row []Value) error {
	hasNull := slices.ContainsFunc(row, Value.IsNull)
	if s.hashTypes != nil && !hasNull {
		if isFound, err := s.containsKey(row); isFound || err != nil {
			return err
		}
		s.keys[string(s.key)] = struct{}{}
	}
	retained, err := s.reservation.RetainRow(row, len(s.key))
	if s.rows = append(s.rows, retained); hasNull {
		s.rowsWithNull = append(s.rowsWithNull, retained)
	}
	return err
}

func (s *rowSet) containsKey(row []Value) (isFound bool, err error) {
	s.key, err = s.reservation.environment.AppendRowHashKey(s.key[:0], s.hashTypes, row)
	_, isFound = s.keys[string(s.key)]
	return isFound, err
}

// newMembershipTest returns "left IN set", where the set's rows have rightTypes.
func (c Compiler) newMembershipTest(left []*Expression, rightTypes []Type, getSet func() (*rowSet, error)) *Expression {
	leftSource, rightSource := NewSource("", len(left)), NewSource("", len(left))
	var leftColumns, rightColumns []*Expression
	for index := range left {
		leftColumns = append(leftColumns, NewColumn(leftSource, index, left[index].Type))
		rightColumns = append(rightColumns, NewColumn(rightSource, index, rightTypes[index]))
	}
	equality := c.newRowComparison(expression.Equal, leftColumns, rightColumns)
	// The caller decides whether the test is a constant.
	return newFunction(booleanType, append(slices.Clip(left), newVolatileOperand()), func(values []Value) (Value, error) {
		set, err := getSet()
		if err != nil {
			return Value{}, err
		}
		leftSource.Row = values[:len(left)]
		candidates, result := set.rows, rowcodec.NewBoolean(false)
		hasNull := slices.ContainsFunc(leftSource.Row, Value.IsNull)
		if set.hashTypes != nil && !hasNull {
			if isFound, err := set.containsKey(leftSource.Row); isFound || err != nil {
				return rowcodec.NewBoolean(true), err
			}
			candidates, hasNull = set.rowsWithNull, true
		}
		for _, rightSource.Row = range candidates {
			isEqual, err := equality.Evaluate()
			// With a NULL on one side of every pair, no later pair can be equal.
			if err != nil || isEqual.IsTrue() || isEqual.IsNull() && hasNull {
				return isEqual, err
			}
			if isEqual.IsNull() {
				result = isEqual
			}
		}
		return result, c.CheckInterrupt()
	})
}

func hasNoTable(block *ast.Select) bool {
	if len(block.From) != 1 {
		return len(block.From) == 0
	}
	table, isTable := block.From[0].(*ast.Table)
	return isTable && table.Name.Database == "" && strings.EqualFold(table.Name.Name, "dual")
}
