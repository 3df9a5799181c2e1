package exec

import (
	"bytes"
	"encoding/binary"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// RowCounter keeps a count for each key, which is the leading columns of a row, and emits some of the rows.
// Once it must spill, it defers the rows of all keys that it does not hold yet.
type RowCounter struct {
	// NeverDefers keeps all keys in memory, for an input that depends on the emitted rows.
	NeverDefers bool

	environment *scalar.Environment
	keyTypes    []scalar.Type
	isEmitted   func(count, delta int) bool
	emit        func([]rowcodec.Value) error

	counts      map[string]int
	reservation *scalar.Reservation
	// Each row of deferred starts with its delta and its sequence number.
	deferred      *scalar.SpillSorter
	deferredCount uint64
	// Reused buffers.
	key []byte
	row []rowcodec.Value
}

// NewRowCounter returns a counter that emits a row if isEmitted holds for the previous count of its key and its delta.
// The caller must call Close.
func NewRowCounter(
	environment *scalar.Environment, keyTypes []scalar.Type, isEmitted func(count, delta int) bool, emit func([]rowcodec.Value) error,
) *RowCounter {
	return &RowCounter{
		environment: environment, keyTypes: keyTypes, isEmitted: isEmitted, emit: emit,
		counts: map[string]int{}, reservation: environment.NewReservation("DISTINCT"),
	}
}

// AddRow adds delta to the count of the key of row. No count falls below zero.
func (c *RowCounter) AddRow(row []rowcodec.Value, delta int) (err error) {
	if c.key, err = c.environment.AppendRowHashKey(c.key[:0], c.keyTypes, row); err != nil {
		return err
	}
	count, exists := c.counts[string(c.key)]
	if !exists && c.deferred == nil && delta > 0 && !c.NeverDefers && c.reservation.ShouldSpill() {
		c.deferred = c.environment.NewSpillSorter("DISTINCT", nil)
	}
	switch {
	case !exists && c.deferred != nil:
		c.deferredCount++
		c.row = append(append(c.row[:0], rowcodec.NewInt(int64(delta)), rowcodec.NewUint(c.deferredCount)), row...)
		return c.deferred.Add(c.key, c.row)
	case !exists && delta > 0:
		err = c.reservation.AddEntry(len(c.key))
		fallthrough
	case exists:
		c.counts[string(c.key)] = max(count+delta, 0)
	}
	if err != nil || !c.isEmitted(count, delta) {
		return err
	}
	return c.emit(row)
}

// EmitDeferredRows follows the last AddRow. It keeps the order of those rows.
func (c *RowCounter) EmitDeferredRows() error {
	if c.deferred == nil {
		return nil
	}
	c.counts = nil
	c.reservation.Release()
	emitted := c.environment.NewSpillSorter("DISTINCT", nil)
	defer emitted.Close()
	var currentKey []byte
	var currentCount int
	err := c.deferred.Visit(func(key []byte, row []rowcodec.Value) error {
		if !bytes.Equal(key, currentKey) {
			currentKey, currentCount = key, 0
		}
		count, delta := currentCount, int(row[0].Int())
		if currentCount = max(count+delta, 0); !c.isEmitted(count, delta) {
			return nil
		}
		c.key = binary.BigEndian.AppendUint64(c.key[:0], row[1].Uint())
		return emitted.Add(c.key, row[2:])
	})
	if c.deferred.Close(); err != nil {
		return err
	}
	return emitted.Visit(func(_ []byte, row []rowcodec.Value) error { return c.emit(row) })
}

// Close frees the memory and the disk space.
func (c *RowCounter) Close() {
	c.reservation.Release()
	c.deferred.Close()
}

// IsFirstRow makes a RowCounter emit one row for each key.
func IsFirstRow(count, _ int) bool { return count == 0 }

// EmitDistinctRows calls emit for the first row of produceRows with each key, in their order.
func EmitDistinctRows(
	environment *scalar.Environment, keyTypes []scalar.Type, produceRows func(emit func([]rowcodec.Value) error) error, emit func([]rowcodec.Value) error,
) error {
	counter := NewRowCounter(environment, keyTypes, IsFirstRow, emit)
	defer counter.Close()
	if err := produceRows(func(row []rowcodec.Value) error { return counter.AddRow(row, 1) }); err != nil {
		return err
	}
	return counter.EmitDeferredRows()
}
