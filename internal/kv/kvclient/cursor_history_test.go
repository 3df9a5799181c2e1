package kvclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// A cursor's position is its time in milliseconds.
func TestCursorHistoryKeepsRecentCursorForEachListAge(t *testing.T) {
	t.Parallel()
	const logID, stepMillis, endMillis = 7, 60, 600_000
	var history cursorHistory
	for now := int64(0); now < endMillis; now += stepMillis {
		history.addCursors([]recordedRead{{}, {cursor: &protocol.ChangeCursor{LogId: logID, Position: uint64(now)}}}, time.UnixMilli(now))
		require.LessOrEqual(t, len(history.byLogID[logID]), maxCursorsPerLog)
		for age := int64(1); age < min(now, 60_000); age *= 3 {
			cursor := history.findCursor(logID, time.UnixMilli(now-age))
			require.NotNil(t, cursor, "age %d at %d", age, now)
			cursorAge := now - int64(cursor.Position)
			require.True(t, age < cursorAge && cursorAge <= 2*age+stepMillis, "cursor of age %d for age %d", cursorAge, age)
		}
	}
	require.Nil(t, history.findCursor(logID+1, time.UnixMilli(endMillis)))
}
