package barrier

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const (
	// The timeout of a pause is how long one unresponsive store can delay all writes. It doubles after each failed attempt.
	firstPauseTimeout = 30 * time.Millisecond
	maxPauseDoublings = 3
	// It is at least roundTripFactor times the probe's slowest round trip, which grows with the number of stores.
	// See journal/fleet-limits.md.
	roundTripFactor = 3
	// roundTimeout applies to the rounds for which no write waits.
	roundTimeout = 2 * time.Second
)

func (c *Coordinator) getPauseTimeout() time.Duration {
	timeout := max(firstPauseTimeout, roundTripFactor*c.slowestRoundTrip) << min(c.failureCount, maxPauseDoublings)
	return min(timeout, firstPauseTimeout<<maxPauseDoublings)
}

// pauseStores runs the PAUSE and RESUME rounds, and returns the barrier's timestamp.
func (c *Coordinator) pauseStores(ctx context.Context, storeIDs []uint64) (timestamp uint64, err error) {
	if !slices.Equal(storeIDs, c.proof.storeIDs) {
		c.proof = coverageProof{watchID: rand.Uint64(), storeIDs: storeIDs, isCovered: map[uint32]bool{}}
	}
	pause := &protocol.BarrierRoundRequest{Round: protocol.BarrierRoundRequest_PAUSE, PauseId: rand.Uint64(), StoreIds: storeIDs}
	resume := &protocol.BarrierRoundRequest{Round: protocol.BarrierRoundRequest_RESUME, PauseId: pause.PauseId}
	replies, err := c.runRound(ctx, pause, c.getPauseTimeout())
	if err != nil {
		_, _ = c.runRound(ctx, resume, 0) // The pause of a store that misses it expires.
		return 0, err
	}
	resume.Timestamp = 1 // The stores may not have learned of cluster version 4.
	for _, received := range replies {
		if resume.Timestamp = max(resume.Timestamp, received.Clock); !received.IsIntact {
			clear(c.proof.isCovered)
		}
	}
	return resume.Timestamp, checkIntact(c.runRound(ctx, resume, roundTimeout))
}
