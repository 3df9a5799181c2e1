package statemachine

import (
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// A changeLog starts a new segment when the current one passes any of these limits.
// The age only bounds the memory of all partitions together.
const (
	maxChangeSegmentKeyBytes = 64 << 10
	maxChangeSegmentBytes    = 1 << 20
	maxChangeSegmentAge      = 5 * time.Second
)

// An entry of a changeLog is: key length | key | writer | applyTime | tag | value | tag | old value.
// A tag from firstValueTag up is that plus the length of the value.
const (
	deletionTag = iota
	omittedValueTag
	firstValueTag
)

// change is a write of one key.
type change struct {
	key       []byte
	value     []byte // Nil if the key is deleted, or if the value is unknown.
	isDeleted bool
	// isIncremented says that columns without an index may yet differ from value.
	isIncremented bool
	writer        protocol.WriterID

	applyTime
	oldValue    []byte // Nil if the key was absent, or if the value is unknown.
	isInsertion bool
	position    uint64 // Set by visitChanges.
}

// changeLog holds the keys that a replica has written lately, so that a query can
// learn without a write or a lock that its rows have not changed. It is not
// replicated, and stays empty until a read asks for a cursor.
// See journal/consistent-queries.md.
//
// Invariant: the segments hold every key written since position start. Otherwise a
// query could show part of a transaction.
type changeLog struct {
	id atomic.Uint64 // Random; zero until the first cursor.
	// valueSegmentCount is the number of segments, from the current one on, that hold all
	// values. The others hold only short ones, such as those of index entries.
	valueSegmentCount atomic.Int32

	end atomic.Uint64 // The position of the next entry. Written under mu.
	// termStart is the end after the first entry of the last applied Raft term.
	termStart atomic.Uint64
	// requestStart is the end before the request that is being applied. Only Apply uses it.
	requestStart uint64

	// mu guards the rest. Segments are only appended to, so a read may keep their entries.
	mu                sync.Mutex
	previous, current []byte
	start             uint64 // The position of previous.
	segmentTime       int64  // When current began.
	segmentKeyBytes   int
	listedTables      []listedTable
}

// logChanges consumes a ChangeSet for the change log and the key cache.
func (a *Applier) logChanges(s *State, set *ChangeSet, leaderTime int64) {
	versions := s.keys.versions.Load()
	for _, changed := range set.Changes {
		if changed.OldValue != nil || changed.LacksOldValue {
			versions.recordUpdate(changed.Key)
		}
		a.logChange(s, change{
			key: changed.Key, value: changed.NewValue, isDeleted: changed.NewValue == nil,
			oldValue: changed.OldValue, isInsertion: changed.OldValue == nil && !changed.LacksOldValue,
		}, set.TransactionID, leaderTime)
	}
}

// logBatchedIncrement logs a commit that joins the batch of the row at key. Its ChangeSet follows when the batch ends.
func (a *Applier) logBatchedIncrement(key []byte) {
	a.logChange(a.current.state, change{key: key}, a.current.transactionID, a.current.timestamp)
}

func (a *Applier) logChange(s *State, changed change, transactionID []byte, leaderTime int64) {
	changes := s.changes
	switch logID := changes.id.Load(); {
	case logID == 0:
		return
	case len(transactionID) > 0:
		changed.writer = protocol.NewTwoPhaseWriterID(transactionID)
	default:
		changed.writer = protocol.NewLocalWriterID(logID, changes.requestStart)
	}
	changed.applyTime = a.getApplyTime(changed.key)
	changes.mu.Lock()
	defer changes.mu.Unlock()
	s.keys.recordChange(changed)
	changes.addChange(changed, leaderTime)
}

// restartChangeLog must be called when the partition's span changes. Reads in progress then lose their cursors.
func (s *State) restartChangeLog() {
	s.changes.id.Store(0)
	s.changes.end.Add(1)
	s.keys, s.changes = &cachedKeys{}, &changeLog{}
}

// visitPreparedWrites calls visit for each write of a prepared transaction.
func (s *State) visitPreparedWrites(visit func(change)) {
	for _, fragment := range s.prepared {
		writer := protocol.NewTwoPhaseWriterID(fragment.Transaction.GetId())
		for _, prepared := range fragment.Writes {
			visit(change{
				key: prepared.Key, value: prepared.Value, isDeleted: prepared.Deleted,
				isIncremented: prepared.Increment != nil, writer: writer,
				applyTime: applyTime{earliest: hlc.Timestamp(fragment.PrepareTimestamp)},
			})
		}
	}
}

func (l *changeLog) addChange(changed change, timestamp int64) {
	key := changed.key
	isFull := l.segmentKeyBytes > maxChangeSegmentKeyBytes || len(l.current) > maxChangeSegmentBytes
	if isFull || timestamp-l.segmentTime > int64(maxChangeSegmentAge) {
		l.start += uint64(len(l.previous))
		l.previous, l.current, l.segmentTime, l.segmentKeyBytes = l.current, nil, timestamp, 0
		l.valueSegmentCount.Store(max(0, l.valueSegmentCount.Load()-1))
		for index := range l.listedTables {
			l.listedTables[index].startSegment()
		}
	}
	l.segmentKeyBytes += len(key)
	l.current = changed.writer.AppendTo(append(binary.AppendUvarint(l.current, uint64(len(key))), key...))
	l.current = changed.appendTo(l.current)
	l.appendValue(key, changed.value, changed.isDeleted)
	l.appendValue(key, changed.oldValue, changed.isInsertion)
	l.end.Store(l.start + uint64(len(l.previous)+len(l.current)))
	for index := range l.listedTables {
		if listed := &l.listedTables[index]; isRowKey(listed.table, key) {
			listed.end = l.end.Load()
		}
	}
}

func (l *changeLog) appendValue(key, value []byte, isAbsent bool) {
	switch {
	case isAbsent:
		l.current = append(l.current, deletionTag)
	case value == nil, len(value) > len(key) && (!l.keepsValues() || len(value) > maxChangeSegmentKeyBytes):
		l.current = append(l.current, omittedValueTag)
	default:
		l.current = append(binary.AppendUvarint(l.current, uint64(firstValueTag+len(value))), value...)
	}
}

func (l *changeLog) keepsValues() bool { return l.valueSegmentCount.Load() > 0 }

// requestValues makes the log hold the values of the next writes.
func (l *changeLog) requestValues() { l.valueSegmentCount.Store(2) }

func (l *changeLog) getCursor() *protocol.ChangeCursor {
	if l.id.Load() == 0 {
		l.id.CompareAndSwap(0, rand.Uint64()|1)
	}
	return &protocol.ChangeCursor{LogId: l.id.Load(), Position: l.end.Load()}
}

// visitChanges calls visit for each write after a cursor, in order. It returns false if they are unknown.
func (l *changeLog) visitChanges(logID, position uint64, visit func(change)) (isKnown bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.visitChangesLocked(logID, position, visit)
}

func (l *changeLog) visitChangesLocked(logID, position uint64, visit func(change)) (isKnown bool) {
	if logID == 0 || logID != l.id.Load() || position < l.start {
		return false
	}
	offset := position - l.start
	for _, segment := range [][]byte{l.previous, l.current} {
		skipped := min(offset, uint64(len(segment)))
		for segment, offset = segment[skipped:], offset-skipped; len(segment) > 0; {
			changed, rest, isValid := decodeChange(segment)
			if !isValid {
				return false
			}
			changed.position, position, segment = position, position+uint64(len(segment)-len(rest)), rest
			visit(changed)
		}
	}
	return offset == 0
}

// decodeChange fails only if segment does not start at an entry.
func decodeChange(segment []byte) (changed change, rest []byte, isValid bool) {
	length, size := binary.Uvarint(segment)
	if size <= 0 || length > uint64(len(segment)-size) {
		return changed, nil, false
	}
	changed.key, rest = segment[size:size+int(length)], segment[size+int(length):]
	changed.writer, rest = protocol.ReadWriterID(rest)
	if changed.applyTime, rest, isValid = decodeApplyTime(rest); isValid {
		changed.value, changed.isDeleted, rest, isValid = decodeValue(rest)
	}
	if isValid {
		changed.oldValue, changed.isInsertion, rest, isValid = decodeValue(rest)
	}
	return changed, rest, isValid
}

func decodeValue(encoded []byte) (value []byte, isAbsent bool, rest []byte, isValid bool) {
	tag, size := binary.Uvarint(encoded)
	if size <= 0 || tag > uint64(len(encoded)-size+firstValueTag) {
		return nil, false, nil, false
	}
	if rest = encoded[size:]; tag >= firstValueTag {
		value, rest = rest[:tag-firstValueTag], rest[tag-firstValueTag:]
	}
	return value, tag == deletionTag, rest, true
}
