// Package statemachine evaluates the requests of one partition: mutations,
// reads, scans, two-phase commit steps and schema changes.
//
// Apply is deterministic: replicas that apply the same requests with the same
// timestamps hold the same keys, metadata included. The store serializes access to a State:
// exclusively from Apply, Split or Merge through Commit, shared for PlanRead. A read
// may be planned during the Commit of writes; see MayReadLastRun.
package statemachine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// A metadata key is: group 0 | 'm' | partition id | kind | identifier.
const (
	kindCeiling       = 'a' // Table id.
	kindBarrier       = 'b' // No identifier.
	kindRecording     = 'c' // No identifier.
	kindDeduplication = 'd' // Session and slot.
	kindExpiryFloor   = 'e' // No identifier.
	kindHistory       = 'h' // No identifier.
	kindSessionLock   = 'l' // Lock id.
	kindPrepared      = 'p' // Transaction id, and for each part after the first its index.
	kindRecord        = 'r' // Transaction id.
	kindTable         = 't' // Table id.
)

var metadataPrefix = append(hashvector.AppendGroupPrefix(nil, hashvector.LocalGroupID), 'm')

// State is the in-memory copy of a partition's metadata span.
type State struct {
	prefix []byte // The start of the metadata span.
	start  []byte // The partition's first key.
	tables map[uint32]table
	// sequenceCeilings has the AUTO_INCREMENT ceilings by table id. It may be nil.
	sequenceCeilings map[uint32]uint64
	sessionLocks     []*protocol.TableLock // Sorted by id.

	// Invariant: a request issued below expiryFloor, or the commit of a
	// transaction started below it, is never applied, and the floor of a key
	// never falls: splits copy it and merges take the maximum.
	//
	// That is what allows deduplication records and abort records below the
	// floor to be deleted. Otherwise a delayed retry would be applied twice.
	expiryFloor int64
	outcomes    map[slotID]*outcome
	records     map[string]*protocol.TransactionRecord // By transaction id.
	prepared    []*protocol.PreparedFragment           // One for each transaction, sorted by id.
	locks       lockFilter                             // Summarizes prepared.
	abridged    abridgedFragments
	// latestIssuedAt is the highest outcome.issuedAt; see GetRouterTime.
	latestIssuedAt int64
	// extraPartCounts has, by transaction id, how many keys a saved fragment has beyond its first. No read uses it.
	extraPartCounts map[string]int

	history         *protocol.HistoryState // Nil unless the partition records history.
	newestTimestamp hlc.Timestamp

	recording *protocol.RecordingState // Nil unless the partition has had a RecordingStep.
	cursorID  uint64                   // Random. It identifies this replica's records and span in a ChangePage.Cursor.

	barrier     *protocol.BarrierState // Of the newest backup, or nil.
	keys        *cachedKeys            // Replaced whenever the partition's span changes.
	changes     *changeLog             // Replaced whenever the partition's span changes.
	schemaCount uint64                 // See protocol.ChangeCursor.
	rows        cachedRows
	watches     rowWatches
	// lastRunKeys has the bit of each key that the last run wrote; see getRunKeyBit.
	lastRunKeys [32]uint64
}

// GetMetadataSpan returns the span of all persisted state of a partition other
// than its rows.
func GetMetadataSpan(partitionID uint64) (start, end []byte) {
	start = binary.BigEndian.AppendUint64(slices.Clone(metadataPrefix), partitionID)
	return start, hashvector.GetPrefixEnd(start)
}

func newState(partitionID uint64) *State {
	prefix, _ := GetMetadataSpan(partitionID)
	return &State{
		prefix:   prefix,
		keys:     &cachedKeys{},
		changes:  &changeLog{},
		tables:   map[uint32]table{},
		outcomes: map[slotID]*outcome{},
		records:  map[string]*protocol.TransactionRecord{},
	}
}

// newUncachedState returns a State that only plans reads of tables, without any cache.
func newUncachedState(tables map[uint32]table) *State {
	return &State{tables: tables, keys: &cachedKeys{}, changes: &changeLog{}}
}

// Load reads the state of a partition, which may be new and empty.
func Load(reader storage.Reader, partition *protocol.Descriptor) (*State, error) {
	state := newState(partition.PartitionId)
	state.start, state.rows.layout = partition.Start, partition.Layout
	start, end := GetMetadataSpan(partition.PartitionId)
	iterator, err := storage.NewSpanIterator(reader, storage.Span{Start: start, End: end})
	if err != nil {
		return nil, err
	}
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		var value []byte
		if value, err = iterator.GetValue(); err == nil {
			err = state.loadEntry(iterator.Key()[len(start):], value)
		}
		if err != nil {
			err = fmt.Errorf("load metadata key %x of partition %d: %w", iterator.Key(), partition.PartitionId, err)
		}
	}
	if err == nil {
		state.finishLoadedFragment()
	}
	return state, errors.Join(err, iterator.Close())
}

var errMalformedMetadata = errors.New("malformed entry")

func (s *State) loadEntry(key, value []byte) error {
	if len(key) == 0 {
		return errMalformedMetadata
	}
	switch kind, identifier := key[0], key[1:]; {
	case kind == kindDeduplication:
		return s.loadOutcome(identifier, value)
	case kind == kindExpiryFloor && len(value) == 8:
		s.expiryFloor = int64(binary.BigEndian.Uint64(value))
		return nil
	case kind == kindPrepared:
		return s.loadFragmentPart(identifier, value)
	case kind == kindBarrier:
		s.barrier = &protocol.BarrierState{}
		return s.barrier.UnmarshalVT(value)
	case kind == kindHistory:
		s.history = &protocol.HistoryState{}
		return s.history.UnmarshalVT(value)
	case kind == kindRecording:
		return s.loadRecording(value)
	case kind == kindRecord:
		record := &protocol.TransactionRecord{}
		s.records[string(identifier)] = record
		return record.UnmarshalVT(value)
	case kind == kindCeiling:
		return s.loadCeiling(identifier, value)
	case kind == kindSessionLock:
		lock := &protocol.TableLock{}
		s.sessionLocks = append(s.sessionLocks, lock)
		return lock.UnmarshalVT(value)
	case kind == kindTable:
		return s.loadTable(value)
	}
	return errMalformedMetadata
}

// metadataWriter adds changes of a State's metadata to a batch.
type metadataWriter struct {
	batch      *storage.Batch
	key, value []byte // Reused buffers.
}

func (w *metadataWriter) buildKey(state *State, kind byte, identifier []byte) []byte {
	w.key = append(append(append(w.key[:0], state.prefix...), kind), identifier...)
	return w.key
}

// Writes to a batch that is not indexed cannot fail.

func (w *metadataWriter) set(state *State, kind byte, identifier, value []byte) {
	_ = w.batch.Set(w.buildKey(state, kind, identifier), value, nil)
}

func (w *metadataWriter) delete(state *State, kind byte, identifier []byte) {
	_ = w.batch.Delete(w.buildKey(state, kind, identifier), nil)
}

type message interface {
	MarshalVT() ([]byte, error)
}

// encodeMessage encodes m. Generated encoders fail only on foreign message types.
func encodeMessage(m message) []byte {
	encoded, err := m.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", m, err))
	}
	return encoded
}
