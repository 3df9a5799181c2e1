package main

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/control/loadhistory"
)

func TestHistoryFlags(t *testing.T) {
	now := time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)
	request, err := (&historyFlags{since: "2027-01-08 10:00:00", until: "1h"}).newRequest(now)
	require.NoError(t, err)
	require.Equal(t, now.Add(-2*time.Hour).UnixMilli(), request.StartTime)
	require.Equal(t, time.Minute.Milliseconds(), request.Step)
	for _, flags := range []historyFlags{{since: "yesterday"}, {since: "1h", until: "2h"}, {since: "1h", step: -1}} {
		_, err := flags.newRequest(now)
		require.ErrorContains(t, err, "invalid --")
	}
}

func TestHistoryShowsGaps(t *testing.T) {
	values := []*protocol.ValueLoad{{Label: "id = \x1b[2J", Share: 0.35, PartitionCount: 16}}
	var output strings.Builder
	require.NoError(t, (&adminSession{output: &output}).printHistory(newHistoryView(loadhistory.Series{
		{EndTime: 1000, HasLoad: true}, {StartTime: 21_000, EndTime: 22_000, HasLoad: true, Values: values},
	}, 0)))
	require.Contains(t, output.String(), "no data for 20s")
	require.Contains(t, output.String(), `id = \x1b[2J: 35.0% in 16 partitions`)
}
