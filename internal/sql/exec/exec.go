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

// NewDistinct returns the Operator of plan.Distinct.
func NewDistinct(environment *scalar.Environment, input Operator, hashKey HashKey) Operator {
	return func(emit func() error) error {
		reservation, isSeen := environment.NewReservation("a semi-join"), map[string]bool{}
		defer reservation.Release()
		var key []byte
		return input(func() (err error) {
			var isNull bool
			if key, isNull, err = hashKey.Encode(environment, key[:0]); err != nil || isNull || isSeen[string(key)] {
				return err
			}
			isSeen[string(key)] = true
			if err := reservation.AddEntry(len(key)); err != nil {
				return err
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
