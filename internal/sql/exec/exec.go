// Package exec has the operators that run the nodes of package plan in a router.
//
// An operator produces a row by making it the current row of its tables' sources, and then calls emit.
// That row is valid only during the call. An error of emit ends the run, which returns it.
package exec

import (
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// Operator calls emit for each row.
type Operator func(emit func() error) error

// EmitSingleRow is the Operator of plan.SingleRow.
func EmitSingleRow(emit func() error) error { return emit() }

// NewFilter returns the rows of input for which all conditions are true.
func NewFilter(input Operator, conditions []*scalar.Expression) Operator {
	return func(emit func() error) error { return input(FilterRows(conditions, emit)) }
}

// FilterRows returns a callback that calls emit if all conditions are true.
func FilterRows(conditions []*scalar.Expression, emit func() error) func() error {
	if len(conditions) == 0 {
		return emit
	}
	return func() error {
		for _, condition := range conditions {
			if isTrue, err := condition.Test(); err != nil || !isTrue {
				return err
			}
		}
		return emit()
	}
}

// HashKey encodes the current values of Terms, so that the encodings are equal exactly if those are equal as Types.
type HashKey struct {
	Terms []*scalar.Expression
	Types []scalar.Type
}

// Encode appends the key to buffer, unless a term is NULL.
func (k HashKey) Encode(environment *scalar.Environment, buffer []byte) (key []byte, isNull bool, err error) {
	for index, term := range k.Terms {
		value, err := term.Evaluate()
		if err != nil || value.IsNull() {
			return buffer, true, err
		}
		if buffer, err = environment.AppendHashKey(buffer, &k.Types[index], value); err != nil {
			return nil, true, err
		}
	}
	return buffer, false, nil
}

// NewDistinct returns the Operator of plan.Distinct. sources are those whose rows input produces.
func NewDistinct(environment *scalar.Environment, input Operator, sources []*scalar.Source, hashKey HashKey) Operator {
	// A row has the key, and then the row of each source.
	produceRows := func(emit func([]rowcodec.Value) error) error {
		row := make([]rowcodec.Value, len(hashKey.Terms))
		return input(func() (err error) {
			row = row[:len(hashKey.Terms)]
			for index, term := range hashKey.Terms {
				if row[index], err = term.Evaluate(); err != nil || row[index].IsNull() {
					return err
				}
			}
			for _, source := range sources {
				row = append(row, source.Row...)
			}
			return emit(row)
		})
	}
	return func(emit func() error) error {
		return EmitDistinctRows(environment, hashKey.Types, produceRows, func(row []rowcodec.Value) error {
			row = row[len(hashKey.Terms):]
			for _, source := range sources {
				// The input can still use its rows, such as that of an outer table.
				defer func(current []rowcodec.Value) { source.Row = current }(source.Row)
				source.Row, row = row[:len(source.Row)], row[len(source.Row):]
			}
			return emit()
		})
	}
}

func setNullRows(sources []*scalar.Source) {
	for _, source := range sources {
		source.Row = make([]rowcodec.Value, len(source.Row))
	}
}
