package scalar

import (
	"errors"
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/expression"
	"github.com/hotsplit/hotsplit/internal/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sqlerror"
)

// newOuterOperand stands for the rows of enclosing queries that relation reads.
func newOuterOperand(relation *Relation) []*Expression {
	return []*Expression{{Sources: relation.OuterSources}}
}

func (c Compiler) compileScalarSubquery(node *ast.Subquery) *Expression {
	relation := c.Scope.CompileSubquery(node.Select)
	if len(relation.Fields) != 1 {
		return c.failColumnCount(1)
	}
	resultType := relation.Fields[0].Type
	resultType.Schema = nil
	return newOperation(resultType, newOuterOperand(relation), func() (result Value, err error) {
		rowCount := 0
		err = relation.Run(func(row []Value) error {
			if rowCount++; rowCount > 1 {
				return sqlerror.New(sqlerror.SubqueryRowCount, "Subquery returns more than 1 row")
			}
			result = CloneValue(row[0])
			return nil
		})
		return result, err
	})
}

func (c Compiler) compileExists(node *ast.Subquery) *Expression {
	relation := c.Scope.CompileSubquery(node.Select)
	errFound := errors.New("row found")
	return newOperation(booleanType, newOuterOperand(relation), func() (Value, error) {
		err := relation.Run(func([]Value) error { return errFound })
		if errors.Is(err, errFound) {
			return rowcodec.NewBoolean(true), nil
		}
		return rowcodec.NewBoolean(false), err
	})
}

func (c Compiler) newInSubquery(left []*Expression, relation *Relation) *Expression {
	if len(relation.Fields) != len(left) {
		return c.failColumnCount(len(left))
	}
	rightTypes := make([]Type, len(left))
	for index, field := range relation.Fields {
		rightTypes[index] = field.Type
	}
	hashTypes := getHashTypes(ListTypes(left), rightTypes)
	var set *rowSet
	getSet := func() (*rowSet, error) {
		if set != nil {
			set.reservation.Release()
		}
		set = c.newRowSet(hashTypes)
		return set, relation.Run(set.addRow)
	}
	isCorrelated := len(relation.OuterSources) > 0
	if !isCorrelated {
		getSet = memoize(getSet)
	}
	test := c.newMembershipTest(left, rightTypes, getSet)
	result := newOperation(booleanType, slices.Concat(left, newOuterOperand(relation)), test.Evaluate)
	if !isCorrelated && len(left) == 1 && hashTypes != nil && keepsColumnCollations(hashTypes[0].Collation, left) {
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
		if s.containsKey(row) {
			return nil
		}
		s.keys[string(s.key)] = struct{}{}
	}
	retained, err := s.reservation.RetainRow(row, len(s.key))
	if s.rows = append(s.rows, retained); hasNull {
		s.rowsWithNull = append(s.rowsWithNull, retained)
	}
	return err
}

func (s *rowSet) containsKey(row []Value) bool {
	s.key = AppendRowHashKey(s.key[:0], s.hashTypes, row)
	_, isFound := s.keys[string(s.key)]
	return isFound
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
			if set.containsKey(leftSource.Row) {
				return rowcodec.NewBoolean(true), nil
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
