package digest

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

var startTime = time.Unix(windowSeconds*1000, 0)

func sumCounts(table *Table, kind protocol.ActivityKind, now time.Time) (count uint64) {
	for _, summary := range table.ListSummaries(&protocol.ActivityRequest{Kind: kind}, now) {
		count += summary.Count
	}
	return count
}

func TestEvictionKeepsTheSumAndTheHeavyShapes(t *testing.T) {
	var table Table
	const shapeCount = 5 * maxEntryCount
	for index := range shapeCount {
		execution := Execution{EndTime: startTime, Duration: time.Millisecond}
		if index == 2*maxEntryCount {
			execution.Duration = time.Hour
		}
		table.Record(Key{AccountID: uint64(index / 2), Shape: strconv.Itoa(index)}, &execution)
		require.LessOrEqual(t, len(table.entries), 2*maxEntryCount)
	}
	activity := protocol.Activity{Statements: table.ListSummaries(&protocol.ActivityRequest{}, startTime)}
	activity.Compact(1)
	require.Equal(t, strconv.Itoa(2*maxEntryCount), activity.Statements[0].Shape)
	require.EqualValues(t, shapeCount, sumCounts(&table, protocol.ActivityKind_ACTIVITY_TOTAL_STATEMENTS, startTime))
}

func TestRecentSumsCoverOneToTwoWindows(t *testing.T) {
	var table Table
	const recent = protocol.ActivityKind_ACTIVITY_RECENT_STATEMENTS
	for second := range time.Duration(100) {
		table.Record(Key{Shape: "a"}, &Execution{EndTime: startTime.Add(second * time.Second)})
	}
	require.EqualValues(t, 40, sumCounts(&table, recent, startTime.Add(100*time.Second)))
	require.EqualValues(t, 10, sumCounts(&table, recent, startTime.Add(120*time.Second)))
	require.Zero(t, sumCounts(&table, recent, startTime.Add(time.Hour)))
	require.EqualValues(t, 100, sumCounts(&table, protocol.ActivityKind_ACTIVITY_TOTAL_STATEMENTS, startTime.Add(time.Hour)))
}

func BenchmarkRecord(b *testing.B) {
	var table Table
	key := Key{User: "shop", Host: "%", Database: "shop", Shape: "SELECT status, total FROM orders WHERE seller_id = ? AND order_id = ?"}
	for b.Loop() {
		table.Record(key, &Execution{EndTime: startTime, Duration: time.Millisecond, ScannedKeyCount: 1})
	}
}
