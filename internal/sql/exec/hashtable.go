package exec

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// HashTable holds the rows of the inner side of a join by key. Once it must spill, it becomes a sorted file
// with an index in memory, so the join still keeps the order of its outer rows.
type HashTable struct {
	environment *scalar.Environment
	reservation *scalar.Reservation
	rowsByKey   map[string][][]rowcodec.Value
	spilled     *scalar.SpillSorter
	prefixedKey []byte
}

// NewHashTable returns an empty table, which lasts until Close or the end of the statement.
func NewHashTable(environment *scalar.Environment) *HashTable {
	return &HashTable{environment: environment, reservation: environment.NewReservation("join"), rowsByKey: map[string][][]rowcodec.Value{}}
}

// AddRow copies key and row.
func (t *HashTable) AddRow(key []byte, row []rowcodec.Value) error {
	if t.spilled != nil {
		return t.spilled.Add(t.prefixKey(key), row)
	}
	retained, err := t.reservation.RetainRow(row, len(key))
	if t.rowsByKey[string(key)] = append(t.rowsByKey[string(key)], retained); err != nil || !t.reservation.ShouldSpill() {
		return err
	}
	t.spilled = t.environment.NewSpillSorter("join", nil)
	for heldKey, rows := range t.rowsByKey {
		for _, held := range rows {
			if err := t.spilled.Add(t.prefixKey([]byte(heldKey)), held); err != nil {
				return err
			}
		}
	}
	t.rowsByKey = nil
	t.reservation.Release()
	return nil
}

// prefixKey returns key after its hash, in a reused buffer. The index of a file has only the first bytes of its keys.
func (t *HashTable) prefixKey(key []byte) []byte {
	t.prefixedKey = append(binary.BigEndian.AppendUint64(t.prefixedKey[:0], xxh3.Hash(key)), key...)
	return t.prefixedKey
}

// EndInput precedes VisitRows.
func (t *HashTable) EndInput() error {
	if t.spilled == nil {
		return nil
	}
	return t.spilled.BuildIndex()
}

// VisitRows makes each row of key the current one of source, in the order of AddRow, and calls emit.
func (t *HashTable) VisitRows(key []byte, source *scalar.Source, emit func() error) error {
	if t.spilled != nil {
		return t.spilled.VisitKey(t.prefixKey(key), func(_ []byte, row []rowcodec.Value) error {
			source.Row = row
			return emit()
		})
	}
	for _, source.Row = range t.rowsByKey[string(key)] {
		if err := emit(); err != nil {
			return err
		}
	}
	return nil
}

// Close frees the memory and the disk space.
func (t *HashTable) Close() {
	t.reservation.Release()
	t.spilled.Close()
}
