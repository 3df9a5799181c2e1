package exec

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"

	"github.com/zeebo/xxh3"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// hashEntryBytes covers a hashEntry and its share of the buckets.
const hashEntryBytes = 20

// HashTable holds the encoded rows of the inner side of a join by key. Once it must spill, it becomes
// a sorted file with an index in memory, so the join still keeps the order of its outer rows.
type HashTable struct {
	environment *scalar.Environment
	reservation *scalar.Reservation
	// data has the key and the row of each entry. The limit of a statement's memory keeps its offsets within 32 bits.
	data    []byte
	entries []hashEntry
	// buckets and hashEntry.next are 1 + an index of entries, or zero.
	buckets []uint32
	spilled *scalar.SpillSorter
	// Reused buffers.
	prefixedKey []byte
	row         []rowcodec.Value
}

// hashEntry starts where the previous one ends.
type hashEntry struct{ keyEnd, end, next uint32 }

// NewHashTable returns an empty table, which lasts until Close or the end of the statement.
func NewHashTable(environment *scalar.Environment) *HashTable {
	return &HashTable{environment: environment, reservation: environment.NewReservation("join")}
}

func (t *HashTable) getEntry(index uint32) (key, encodedRow []byte) {
	entry, start := t.entries[index], uint32(0)
	if index > 0 {
		start = t.entries[index-1].end
	}
	return t.data[start:entry.keyEnd], t.data[entry.keyEnd:entry.end]
}

// AddRow copies key and row.
func (t *HashTable) AddRow(key []byte, row []rowcodec.Value) error {
	if t.spilled != nil {
		return t.spilled.Add(t.prefixKey(key), row)
	}
	keyEnd := len(t.data) + len(key)
	t.data = rowcodec.AppendTransientRow(append(t.data, key...), row)
	t.entries = append(t.entries, hashEntry{keyEnd: uint32(keyEnd), end: uint32(len(t.data))})
	if err := t.reservation.SetBytes(cap(t.data) + len(t.entries)*hashEntryBytes); err != nil || !t.reservation.MustSpill() {
		return err
	}
	t.spilled = t.environment.NewSpillSorter("join", nil)
	for index := range uint32(len(t.entries)) {
		heldKey, encodedRow := t.getEntry(index)
		t.row = rowcodec.DecodeTransientRow(t.row[:0], encodedRow)
		if err := t.spilled.Add(t.prefixKey(heldKey), t.row); err != nil {
			return err
		}
	}
	t.data, t.entries, t.row = nil, nil, nil
	t.reservation.Release()
	return nil
}

// prefixKey returns key after its hash, in a reused buffer. The index of a file has only the first bytes of its keys.
func (t *HashTable) prefixKey(key []byte) []byte {
	t.prefixedKey = append(binary.BigEndian.AppendUint64(t.prefixedKey[:0], xxh3.Hash(key)), key...)
	return t.prefixedKey
}

func (t *HashTable) findBucket(key []byte) *uint32 {
	return &t.buckets[xxh3.HashSeed(key, hashSeed)&uint64(len(t.buckets)-1)]
}

// hashSeed keeps a client from choosing keys that share a bucket. No result depends on it.
var hashSeed = rand.Uint64()

// EndInput precedes VisitRows.
func (t *HashTable) EndInput() error {
	if t.spilled != nil {
		return t.spilled.BuildIndex()
	}
	t.buckets = make([]uint32, 1<<bits.Len(uint(len(t.entries))))
	for number := uint32(len(t.entries)); number > 0; number-- {
		if err := t.environment.CheckInterrupt(); err != nil {
			return err
		}
		key, _ := t.getEntry(number - 1)
		bucket := t.findBucket(key)
		t.entries[number-1].next, *bucket = *bucket, number
	}
	return nil
}

// VisitRows makes each row of key the current one of source, in the order of AddRow, and calls emit.
func (t *HashTable) VisitRows(key []byte, source *scalar.Source, emit func() error) error {
	if t.spilled != nil {
		return t.spilled.VisitKey(t.prefixKey(key), func(_ []byte, row []rowcodec.Value) error {
			source.Row = row
			return emit()
		})
	}
	for number := *t.findBucket(key); number != 0; number = t.entries[number-1].next {
		if heldKey, encodedRow := t.getEntry(number - 1); bytes.Equal(heldKey, key) {
			t.row = rowcodec.DecodeTransientRow(t.row[:0], encodedRow)
			source.Row = t.row
			if err := emit(); err != nil {
				return err
			}
		}
	}
	return nil
}

// Close frees the memory and the disk space.
func (t *HashTable) Close() {
	t.reservation.Release()
	t.spilled.Close()
}
