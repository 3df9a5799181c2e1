package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func TestListStepLosesCursorOnlyByWritesOfItsTable(t *testing.T) {
	f := newFixture(t, smallMemTable)
	watched := newInsert(f.orders, 1, 1, 0)
	f.write(newRequest(watched))
	request := f.newSellerScan(1, protocol.ScanOrder_ORDER_STORAGE, 0)
	request.List = &protocol.ListStep{ReportsWriters: true, Keys: [][]byte{watched.Key}, KnownKeyCount: 1}
	runStep := func() *protocol.ListResult {
		response := f.read(request)
		request.List.LogId, request.List.Position = response.ChangeCursor.LogId, response.ChangeCursor.Position
		return response.List
	}
	itemCount := int64(0)
	startSegments := func(count int) {
		for range count {
			f.timestamp, itemCount = f.timestamp+int64(maxChangeSegmentAge)+1, itemCount+1
			require.Nil(t, f.write(newRequest(newInsert(f.items, 1, 1, itemCount))).Failure)
		}
	}
	runStep()
	for segmentsBefore := range 4 {
		startSegments(segmentsBefore)
		result := runStep()
		require.False(t, result.IsCursorLost)
		require.Zero(t, result.KeyStates[0])
		require.Equal(t, segmentsBefore > 2, result.LacksWriterIds)

		for segmentsAfter := range 4 {
			startSegments(segmentsBefore)
			require.Nil(t, f.write(newRequest(f.newIncrement(1, 1))).Failure)
			startSegments(segmentsAfter)
			result := runStep()
			require.Equal(t, segmentsAfter >= 2, result.IsCursorLost, "%d segments before the write, %d after", segmentsBefore, segmentsAfter)
			require.NotZero(t, result.KeyStates[0]&protocol.KeyIsChanged)
		}
	}

	// The log has not located the writes that precede the first step of a table.
	f.state.restartChangeLog()
	cursor := f.state.changes.getCursor()
	request.List.LogId, request.List.Position = cursor.LogId, cursor.Position
	f.write(newRequest(f.newIncrement(1, 1)))
	startSegments(3)
	for range 2 {
		require.True(t, f.read(request).List.IsCursorLost)
	}
}

func TestChangeCheckLosesCursorOnlyByWritesOfItsTable(t *testing.T) {
	f := newFixture(t, smallMemTable)
	f.write(newRequest(newInsert(f.orders, 1, 1, 0)))
	request := f.newSellerScan(1, protocol.ScanOrder_ORDER_STORAGE, 0)
	isUnchanged := func(cursor *protocol.ChangeCursor) bool {
		request.ChangeCheck = &protocol.ChangeCheck{Cursor: cursor, Selections: []*protocol.Selection{request.Scan.Selection}}
		return f.read(request).IsUnchanged
	}
	itemCount := int64(0)
	startSegments := func(count int) {
		for range count {
			f.timestamp, itemCount = f.timestamp+int64(maxChangeSegmentAge)+1, itemCount+1
			require.Nil(t, f.write(newRequest(newInsert(f.items, 1, 1, itemCount))).Failure)
		}
	}

	// The log has not located the writes that precede the first check of a table.
	cursor := f.state.changes.getCursor()
	f.write(newRequest(f.newIncrement(1, 1)))
	startSegments(3)
	require.False(t, isUnchanged(cursor))
	require.False(t, isUnchanged(cursor))

	for segmentsBefore := range 5 {
		for segmentsAfter := range 5 {
			cursor = f.state.changes.getCursor()
			startSegments(segmentsBefore)
			require.True(t, isUnchanged(cursor), "%d segments", segmentsBefore)
			require.Nil(t, f.write(newRequest(f.newIncrement(1, 1))).Failure)
			startSegments(segmentsAfter)
			require.False(t, isUnchanged(cursor), "%d segments before the write, %d after", segmentsBefore, segmentsAfter)
		}
	}
}
