package scalar

import (
	"bytes"
	"encoding/binary"
	"io"

	"github.com/hotsplit/hotsplit/internal/base/spill"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// These divide the memory of a statement.
const (
	// An operator spills above its maximum, or above its minimum once the statement holds half of its memory.
	maxOperatorDivisor = 4
	minOperatorDivisor = 64
	mergeDivisor       = 8
	// A sort writes runs of this size in the background. Two of them, with their unused capacity, stay below its maximum.
	runDivisor = 24
)

// indexBlockBytes is about what SpillSorter.VisitKey reads for a key with few rows.
const indexBlockBytes = 1 << 10

// ShouldSpill reports whether the operator of r must move rows to disk instead of holding more.
func (r *Reservation) ShouldSpill() bool {
	return r.MustSpill() || r.GetByteCount() > r.environment.Memory.StatementBytes/maxOperatorDivisor
}

// MustSpill is ShouldSpill without the maximum of an operator, for one that is much slower on disk.
func (r *Reservation) MustSpill() bool {
	budget, byteCount := r.environment.Memory, r.GetByteCount()
	return budget.OperatorBytes > 0 && byteCount > budget.OperatorBytes ||
		byteCount > budget.StatementBytes/minOperatorDivisor && r.environment.reservedBytes > min(budget.StatementBytes/2, budget.GetFairBytes())
}

// SetBytes changes the reserved size.
func (r *Reservation) SetBytes(byteCount int) error { return r.addBytes(byteCount - r.GetByteCount()) }

func (e *Environment) getSpillOptions() spill.Options {
	return spill.Options{Quota: e.Memory.SpillQuota, OnStep: e.CheckInterrupt, KeepsPairs: true}
}

// trackSpillFile makes ReleaseMemory close file.
func (e *Environment) trackSpillFile(file io.Closer) {
	if e.spillFiles == nil {
		e.spillFiles = map[io.Closer]struct{}{}
	}
	e.spillFiles[file] = struct{}{}
}

func (e *Environment) closeSpillFile(file io.Closer) {
	_ = file.Close() // Nothing reads it again.
	delete(e.spillFiles, file)
}

// SpillSorter is a stable sort of rows by keys of bytes, in memory until it has a full run or must spill.
// The slices that it passes to callbacks are reused, but the texts of their values stay valid.
type SpillSorter struct {
	reservation *Reservation
	sorter      *spill.Sorter
	encoded     []byte
}

// NewSpillSorter returns an empty sorter. compare is as in spill.Options. operation appears in errors.
func (e *Environment) NewSpillSorter(operation string, compare func(left, right []byte) int) *SpillSorter {
	options := e.getSpillOptions()
	options.Compare, options.MergesInBackground = compare, true
	sorter := spill.NewSorter(options, e.Memory.StatementBytes/mergeDivisor)
	e.trackSpillFile(sorter)
	return &SpillSorter{reservation: e.NewReservation(operation), sorter: sorter}
}

// Add copies key and row.
func (s *SpillSorter) Add(key []byte, row []Value) error {
	s.encoded = rowcodec.AppendTransientRow(s.encoded[:0], row)
	s.sorter.Append(key, s.encoded)
	if err := s.reservation.SetBytes(s.sorter.GetMemoryBytes()); err != nil {
		return err
	} else if s.reservation.ShouldSpill() {
		defer s.reservation.Release()
		return s.sorter.Flush()
	} else if environment := s.reservation.environment; s.sorter.GetBufferedBytes() > environment.Memory.StatementBytes/runDivisor {
		return s.sorter.StartFlush(environment.Context)
	}
	return nil
}

// Visit calls visit for each row in key order. Only Close may follow.
func (s *SpillSorter) Visit(visit func(key []byte, row []Value) error) error {
	if err := s.sorter.EndInput(); err != nil {
		return err
	} else if err := s.reservation.SetBytes(s.sorter.GetMemoryBytes()); err != nil {
		return err
	}
	return s.sorter.Visit(s.reservation.environment.Context, s.decodeRows(visit))
}

func (s *SpillSorter) decodeRows(visit func(key []byte, row []Value) error) func(key, value []byte) error {
	var row []Value
	return func(key, value []byte) error {
		if err := s.reservation.environment.CheckInterrupt(); err != nil {
			return err
		}
		row = rowcodec.DecodeTransientRow(row[:0], value)
		return visit(key, row)
	}
}

// BuildIndex ends the input. Only VisitKey and Close may follow.
func (s *SpillSorter) BuildIndex() error {
	if err := s.sorter.BuildIndex(s.reservation.environment.Context, indexBlockBytes); err != nil {
		return err
	}
	return s.reservation.SetBytes(s.sorter.GetMemoryBytes())
}

// VisitKey calls visit for each row of key, in the order of Add.
func (s *SpillSorter) VisitKey(key []byte, visit func(key []byte, row []Value) error) error {
	end := append(bytes.Clone(key), 0)
	return s.sorter.VisitSpan(s.reservation.environment.Context, end[:len(key)], end, s.decodeRows(visit))
}

// Close frees the memory and the disk space. It accepts a nil s.
func (s *SpillSorter) Close() {
	if s != nil {
		s.reservation.environment.closeSpillFile(s.sorter)
		s.reservation.Release()
	}
}

// AppendSortKey appends bytes that order the values of t as Compare does, and are no prefix of another's. t must not be JSON.
func (t *Type) AppendSortKey(key []byte, value Value) []byte {
	const nullTag, valueTag = 0, 1
	switch kind := value.Kind(); {
	case value.IsNull():
		return append(key, nullTag)
	case kind.IsNumber() && t.isFloating():
		value = rowcodec.NewDouble(value.ToDouble())
	case kind.IsInteger() && t.Kind == rowcodec.KindDecimal:
		value = rowcodec.NewBigDecimal(value.GetCoefficient(), 0)
	case kind.HasDate():
		value = t.toUTC(value)
	}
	keyType := rowcodec.Type{Collation: t.Collation}
	if keyType.Collation == nil {
		keyType.Collation = rowcodec.BinaryCollation
	}
	return keyType.AppendKey(append(key, valueTag), value)
}

// distinctValues is the state of an aggregate with DISTINCT.
type distinctValues struct {
	seen     map[string]struct{}
	overflow *DistinctOverflow
	// overflowID is 1 + the index in overflow.accumulators, or zero.
	overflowID uint64
}

// DistinctOverflow takes the further values of the DISTINCT aggregates of some groups, once those must spill. The zero value is empty.
//
// Invariant: from its first value on, no accumulator adds to its set in memory. So no value is in both.
type DistinctOverflow struct {
	sorter       *SpillSorter
	accumulators []*accumulator
}

// addDistinctKey reports whether the caller must add values now.
func (s *accumulator) addDistinctKey(values []Value) (isNew bool, err error) {
	const idBytes = 8
	a, overflow, environment := s.aggregate, s.distinct.overflow, s.reservation.environment
	key := make([]byte, idBytes, 64)
	for index, value := range values[:a.argumentCount] {
		if key, err = environment.AppendHashKey(key, &a.operands[index].Type, value); err != nil {
			return false, err
		}
	}
	if _, isSeen := s.distinct.seen[string(key[idBytes:])]; isSeen {
		return false, nil
	}
	// GROUP_CONCAT holds its values anyway, and their order can matter.
	if overflow == nil || a.name == "" || overflow.sorter == nil && !s.reservation.ShouldSpill() {
		s.distinct.seen[string(key[idBytes:])] = struct{}{}
		return true, s.reservation.AddEntry(len(key))
	}
	if overflow.sorter == nil {
		overflow.sorter = environment.NewSpillSorter("DISTINCT", nil)
	}
	if s.distinct.overflowID == 0 {
		overflow.accumulators = append(overflow.accumulators, s)
		s.distinct.overflowID = uint64(len(overflow.accumulators))
	}
	binary.BigEndian.PutUint64(key, s.distinct.overflowID)
	if a.name == "count" {
		values = nil
	}
	return false, overflow.sorter.Add(key, values)
}

// Finish adds the values to their accumulators, which must get no further rows, and empties o.
func (o *DistinctOverflow) Finish() error {
	if o.sorter == nil {
		return nil
	}
	defer o.Close()
	var previous []byte
	return o.sorter.Visit(func(key []byte, values []Value) error {
		if bytes.Equal(key, previous) {
			return nil
		}
		previous = key
		state := o.accumulators[binary.BigEndian.Uint64(key)-1]
		state.rowCount++
		return state.aggregate.add(state, values)
	})
}

// Close empties o.
func (o *DistinctOverflow) Close() {
	o.sorter.Close()
	*o = DistinctOverflow{}
}
