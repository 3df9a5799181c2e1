package scalar

import (
	"math"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// addsDoubles reports whether the rounding of the aggregate depends on the order of its rows.
func (a *Aggregate) addsDoubles() bool {
	return a.Kind == rowcodec.KindDouble && a.ExtremeOperand == nil
}

// doubleQueue is the SlidingAccumulator of an aggregate that addsDoubles. As MySQL does, it adds each frame
// from first to last, which takes time in proportion to the frame. See journal/window-frames.md.
type doubleQueue struct {
	aggregate   *Aggregate
	environment *Environment
	memory      *Reservation
	// operands omits NULLs, which isNull marks among all rows.
	operands []float64
	isNull   []bool
}

const doubleQueueRowBytes = 9

func (q *doubleQueue) isSum() bool { return q.aggregate.name == "sum" || q.aggregate.name == "avg" }

func (q *doubleQueue) AddRow() error {
	row := accumulator{aggregate: q.aggregate, reservation: q.memory}
	if err := row.AddRow(); err != nil {
		return err
	}
	if q.isNull = append(q.isNull, row.rowCount == 0); row.rowCount > 0 && q.isSum() {
		q.operands = append(q.operands, row.value.Float())
	} else if row.rowCount > 0 {
		q.operands = append(q.operands, row.mean)
	}
	return q.memory.addBytes(doubleQueueRowBytes)
}

func (q *doubleQueue) RemoveRow() {
	if !q.isNull[0] {
		q.operands = q.operands[1:]
	}
	q.isNull = q.isNull[1:]
	_ = q.memory.addBytes(-doubleQueueRowBytes) // A release cannot exceed the budget.
}

func (q *doubleQueue) Reset() {
	q.operands, q.isNull = nil, nil
	q.memory.Release()
}

func (q *doubleQueue) GetResult() (Value, error) {
	a, result := q.aggregate, accumulator{aggregate: q.aggregate, reservation: q.memory}
	if err := q.environment.CheckContext(); err != nil {
		return Value{}, err
	}
	if q.isSum() && len(q.operands) > 0 {
		var sum float64
		for _, operand := range q.operands {
			sum += operand
		}
		if result.rowCount, result.value = int64(len(q.operands)), rowcodec.NewDouble(sum); math.IsInf(sum, 0) {
			return Value{}, errDoubleOverflow
		}
		return result.GetResult()
	}
	for _, operand := range q.operands {
		result.rowCount++
		if err := a.add(&result, append(a.values[:0], rowcodec.NewDouble(operand))); err != nil {
			return Value{}, err
		}
	}
	return result.GetResult()
}
