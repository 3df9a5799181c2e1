package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// The only peer's connection stalls, and then delivers a batch from before.
func TestDelayedReportDoesNotDelayTheClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 11 * time.Second
		p := &peer{storeID: 2}
		n := &Node{config: Config{Now: time.Now}, peers: map[uint64]*peer{2: p}}
		n.ticks.startTime = time.Now()
		batch := &protocol.RaftBatch{WallTime: time.Now().UnixNano()}
		n.recordWallTime(p, batch, time.Now())
		time.Sleep(delay)
		n.recordWallTime(p, batch, time.Now())
		n.updateMedianOrigin()
		require.Zero(t, time.Since(n.getProposalTime().ToTime()))
	})
}
