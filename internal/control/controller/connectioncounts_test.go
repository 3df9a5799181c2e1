package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func TestConnectionTotals(t *testing.T) {
	var totals connectionTotals
	now := time.Now()
	exchange := func(nonce, sequence uint64, count uint32) uint32 {
		report := &protocol.ConnectionCounts{RouterNonce: nonce, Sequence: sequence, AccountKeys: []string{"a"}, Counts: []uint32{count}}
		return totals.replaceReport(report, now)[0]
	}
	for nonce := range uint64(1200) {
		require.EqualValues(t, 2*nonce, exchange(nonce, 2, 2))
	}
	require.EqualValues(t, 2398, exchange(0, 1, 1))
	require.EqualValues(t, 2398, exchange(1, 3, 5), "the late report of router 0 has no effect")
	now = now.Add(connectionReportExpiry)
	require.EqualValues(t, 2401, exchange(0, 3, 7))
	now = now.Add(protocol.ConnectionReportInterval)
	require.EqualValues(t, 7, exchange(1, 4, 1), "the silent routers have expired")
}
