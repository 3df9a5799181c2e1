package barrier

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const (
	// firstPauseTimeout is how long one unresponsive store can delay all writes. It doubles after each failed attempt.
	firstPauseTimeout = 30 * time.Millisecond
	maxPauseDoublings = 3
	// roundTimeout applies to the rounds for which no write waits.
	roundTimeout = 2 * time.Second
)

// pauseStores runs the PAUSE and RESUME rounds, and returns the barrier's timestamp.
func (c *Coordinator) pauseStores(ctx context.Context, storeIDs []uint64) (timestamp uint64, err error) {
	if !slices.Equal(storeIDs, c.proof.storeIDs) {
		c.proof = coverageProof{watchID: rand.Uint64(), storeIDs: storeIDs, isCovered: map[uint32]bool{}}
	}
	pause := &protocol.BarrierRoundRequest{Round: protocol.BarrierRoundRequest_PAUSE, PauseId: rand.Uint64(), StoreIds: storeIDs}
	resume := &protocol.BarrierRoundRequest{Round: protocol.BarrierRoundRequest_RESUME, PauseId: pause.PauseId}
	replies, err := c.runRound(ctx, pause, firstPauseTimeout<<min(c.failureCount, maxPauseDoublings))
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
