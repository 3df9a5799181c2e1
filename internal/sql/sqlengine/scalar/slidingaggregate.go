package scalar

import (
	"cmp"
	"unsafe"
)

// SlidingAccumulator computes an aggregate over a queue of rows.
type SlidingAccumulator interface {
	// AddRow appends the current rows of the aggregate's sources.
	AddRow() error
	// RemoveRow removes the oldest row.
	RemoveRow()
	GetResult() (Value, error)
	// Reset empties the queue and releases its memory.
	Reset()
}

// mergingQueue is a SlidingAccumulator that takes amortized constant time for each row.
// It never subtracts a row, which is impossible for MIN.
type mergingQueue struct {
	aggregate *Aggregate
	// rows holds one accumulator for each row of the queue. It starts with suffixes itself.
	rows []accumulator
	// suffixes[i] has merged rows[i:len(suffixes)], and tail the tailRowCount rows after those.
	suffixes     []accumulator
	tail         accumulator
	tailRowCount int
	// rowMemory is the memory of rows, mergedMemory that of suffixes and tail, and resultMemory that of the latest result.
	rowMemory, mergedMemory, resultMemory *Reservation
}

// NewSlidingAccumulator returns an empty queue. The aggregate must not be DISTINCT.
func (a *Aggregate) NewSlidingAccumulator(e *Environment) SlidingAccumulator {
	const operation = "window frame"
	if a.addsDoubles() {
		return &doubleQueue{aggregate: a, environment: e, memory: e.NewReservation(operation)}
	}
	return &mergingQueue{
		aggregate: a, rowMemory: e.NewReservation(operation), mergedMemory: e.NewReservation(operation), resultMemory: e.NewReservation(operation),
	}
}

func (s *mergingQueue) Reset() {
	s.rows, s.suffixes, s.tailRowCount = nil, nil, 0
	s.rowMemory.Release()
	s.mergedMemory.Release()
	s.resultMemory.Release()
}

const accumulatorSize = int(unsafe.Sizeof(accumulator{}))

func (s *mergingQueue) AddRow() error {
	s.rows = append(s.rows, accumulator{aggregate: s.aggregate, reservation: s.rowMemory})
	return cmp.Or(s.rows[len(s.rows)-1].AddRow(), s.rowMemory.addBytes(accumulatorSize))
}

func (s *mergingQueue) RemoveRow() {
	removed, byteCount := &s.rows[0], accumulatorSize+len(s.rows[0].memberIndexes)*entryOverheadBytes
	if s.aggregate.ExtremeOperand != nil {
		byteCount += len(removed.value.Text())
	}
	for _, row := range removed.rows {
		s.rowMemory.ReleaseRow(row)
	}
	_ = s.rowMemory.addBytes(-byteCount) // A release cannot exceed the budget.
	if s.rows = s.rows[1:]; len(s.suffixes) > 0 {
		s.suffixes = s.suffixes[1:]
	}
}

func (s *mergingQueue) GetResult() (Value, error) {
	s.resultMemory.Release()
	result := accumulator{aggregate: s.aggregate, reservation: s.resultMemory}
	if s.aggregate.name == "json_arrayagg" || len(s.rows) == 0 {
		if err := result.mergeAll(s.rows); err != nil {
			return Value{}, err
		}
		return result.GetResult()
	}
	if len(s.suffixes) == 0 {
		if err := s.mergeSuffixes(); err != nil {
			return Value{}, err
		}
	}
	err := s.tail.mergeAll(s.rows[len(s.suffixes)+s.tailRowCount:])
	s.tailRowCount = len(s.rows) - len(s.suffixes)
	if err = cmp.Or(err, result.merge(&s.suffixes[0]), result.merge(&s.tail)); err != nil {
		return Value{}, err
	}
	return result.GetResult()
}

// mergeSuffixes runs once all rows of its previous call have been removed, so it merges each row once.
func (s *mergingQueue) mergeSuffixes() error {
	s.mergedMemory.Release()
	s.tail, s.tailRowCount = accumulator{aggregate: s.aggregate, reservation: s.mergedMemory}, 0
	s.suffixes = s.rows
	for index := len(s.suffixes) - 2; index >= 0; index-- {
		if err := s.suffixes[index].merge(&s.suffixes[index+1]); err != nil {
			return err
		}
	}
	return nil
}

// SuffixAccumulator computes an aggregate over rows that are added last to first, in constant memory.
type SuffixAccumulator struct {
	suffix accumulator
	// spare takes the memory of the next suffix, while suffix.reservation still has that of the current one.
	spare *Reservation
}

// NewSuffixAccumulator returns nil if the state of the aggregate grows with its rows, or depends on their order.
func (a *Aggregate) NewSuffixAccumulator(e *Environment) *SuffixAccumulator {
	if a.isDistinct || a.addsDoubles() || a.IsJSON && a.ExtremeOperand == nil {
		return nil
	}
	const operation = "window frame"
	return &SuffixAccumulator{suffix: accumulator{aggregate: a, reservation: e.NewReservation(operation)}, spare: e.NewReservation(operation)}
}

// PrependRow adds the current rows of the aggregate's sources, and returns the aggregate of all rows.
func (s *SuffixAccumulator) PrependRow() (Value, error) {
	later := s.suffix
	s.suffix, s.spare = accumulator{aggregate: later.aggregate, reservation: s.spare}, later.reservation
	defer s.spare.Release()
	if err := cmp.Or(s.suffix.AddRow(), s.suffix.merge(&later)); err != nil {
		return Value{}, err
	}
	return s.suffix.GetResult()
}

// Release frees the memory.
func (s *SuffixAccumulator) Release() { s.suffix.reservation.Release() }

func (s *accumulator) mergeAll(later []accumulator) error {
	for index := range later {
		if err := s.merge(&later[index]); err != nil {
			return err
		}
	}
	return nil
}

// merge adds the rows of later, which follow those of s.
func (s *accumulator) merge(later *accumulator) (err error) {
	a, rowCount := s.aggregate, s.rowCount+later.rowCount
	switch {
	case later.rowCount == 0:
	case a.merge != nil:
		err = a.merge(s, later)
	default:
		s.rowCount++
		err = a.add(s, append(a.values[:0], later.value))
	}
	s.rowCount = rowCount
	return err
}
