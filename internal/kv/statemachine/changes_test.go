package statemachine

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func (l *changeLog) listChanges(cursor *protocol.ChangeCursor) (changes []change, isKnown bool) {
	isKnown = l.visitChanges(
		cursor.GetLogId(),
		cursor.GetPosition(),
		func(changed change) { changes = append(changes, changed) },
	)
	return changes, isKnown
}

func TestChangeLogListsAllChangesOrNone(t *testing.T) {
	var log changeLog
	var changes []change
	var cursors []*protocol.ChangeCursor
	for index := range uint64(20000) {
		added := change{key: binary.BigEndian.AppendUint64(nil, index), isDeleted: true, writer: protocol.WriterID(index)}
		added.position = log.getCursor().Position
		changes, cursors = append(changes, added), append(cursors, log.getCursor())
		log.addChange(added, 0)
	}
	for index := 0; index < len(changes); index += 997 {
		listed, isKnown := log.listChanges(cursors[index])
		if isRecent := (len(changes)-index)*8 <= maxChangeSegmentKeyBytes; isKnown || isRecent {
			require.Equal(t, changes[index:], listed)
		}
	}
	pastEnd := &protocol.ChangeCursor{LogId: cursors[0].LogId, Position: 1 << 40}
	for _, cursor := range []*protocol.ChangeCursor{nil, cursors[0], new(changeLog).getCursor(), pastEnd} {
		_, isKnown := log.listChanges(cursor)
		require.False(t, isKnown, "cursor %v", cursor)
	}
}

func TestChangeLogHoldsLongValuesOnlyOnRequest(t *testing.T) {
	var log changeLog
	key, value, timestamp := []byte("key"), []byte("a long value"), int64(0)
	getLoggedValue := func() []byte {
		cursor := log.getCursor()
		timestamp += int64(maxChangeSegmentAge) + 1
		log.addChange(change{key: key, value: value}, timestamp)
		changes, _ := log.listChanges(cursor)
		return changes[0].value
	}
	require.Nil(t, getLoggedValue())
	log.requestValues()
	require.Equal(t, value, getLoggedValue())
	require.Nil(t, getLoggedValue())
}

func FuzzChangeCursor(f *testing.F) {
	f.Add([]byte{0xff, 0xff, 3}, []byte{0xff}, uint64(1))
	f.Fuzz(func(t *testing.T, key, value []byte, position uint64) {
		var log changeLog
		cursor := log.getCursor()
		log.addChange(change{key: key, value: value}, 0)
		cursor.Position = position
		if listed, _ := log.listChanges(cursor); position == 0 {
			require.Equal(t, string(key), string(listed[0].key))
			require.True(t, listed[0].value == nil || bytes.Equal(value, listed[0].value))
		}
	})
}

func TestEarlierCursorEndsAtPreparedWriteOrNewSchema(t *testing.T) {
	f := newFixture(t, smallMemTable)
	request := f.newSellerScan(1, protocol.ScanOrder_ORDER_STORAGE, 0)
	request.TracksChanges, request.Horizon = true, &protocol.LockHorizon{Generation: 1}
	request.EarlierCursor = f.read(request).ChangeCursor
	isUnchanged := func() bool { return f.read(request).ChangeCursor.EqualVT(request.EarlierCursor) }
	f.write(newRequest(newInsert(f.orders, 2, 1, 0)))
	require.True(t, isUnchanged())
	f.prepare(1, newInsert(f.orders, 1, 1, 0))
	require.False(t, isUnchanged())
	f.sendStep(protocol.TransactionStep_RESOLVE_ABORTED, 1, &protocol.WriteRequest{})
	require.True(t, isUnchanged())
	f.write(&protocol.WriteRequest{Command: &protocol.WriteRequest_SetSchema{SetSchema: newSchema(t, 22).Table}})
	require.False(t, isUnchanged(), "TRUNCATE writes no key")
}

// A leader that is elected again may have applied the writes of its former term after a successor.
func TestApplyTimestampsOfFormerTermAreBounds(t *testing.T) {
	state, applied := &State{changes: &changeLog{}}, applyTime{earliest: 50, latest: 50, isExact: true, proposalDelay: 8}
	cursor := state.changes.getCursor()
	state.changes.addChange(change{key: []byte("former"), applyTime: applied}, 0)
	state.StartTerm()
	state.changes.addChange(change{key: []byte("current"), applyTime: applied}, 0)
	bounds := applyTime{earliest: 42, latest: 50, proposalDelay: 8}
	for isConfirmed, expected := range map[bool][]applyTime{true: {bounds, applied}, false: {bounds, bounds}} {
		var actual []applyTime
		require.True(t, state.changes.visitListedChanges(cursor.LogId, cursor.Position, isConfirmed, func(changed change) {
			actual = append(actual, changed.applyTime)
		}))
		require.Equal(t, expected, actual)
	}
}
