package barrier

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const (
	// The timeout of a pause is how long one unresponsive store can delay all writes. It doubles after each failed attempt.
	firstPauseTimeout = 30 * time.Millisecond
	maxPauseDoublings = 3
	maxPauseTimeout   = firstPauseTimeout << maxPauseDoublings
	// It is at least roundTripFactor times the probe's slowest round trip, which grows with the number of stores.
	// See journal/fleet-limits.md.
	roundTripFactor = 3
	// roundTimeout applies to the rounds for which no write waits.
	roundTimeout = 2 * time.Second
	// A store is distant if its mean round trip exceeds minDistantRoundTrip, and distantFactor times the median store's.
	minDistantRoundTrip = 10 * time.Millisecond
	distantFactor       = 2
	// A probe's round trip has 1/roundTripDivisor of the weight in that mean.
	roundTripDivisor = 8
	// The slowest reply of the other stores is expected within nearRoundTripFactor times their highest mean.
	nearRoundTripFactor = 4
	// Two steps prolong the pauses of the distant stores, which may then expire. So all stores pause at once after maxTwoStepFailures.
	maxTwoStepFailures = 2
)

func (c *Coordinator) getPauseTimeout() time.Duration {
	timeout := max(firstPauseTimeout, roundTripFactor*c.slowestRoundTrip) << min(c.failureCount, maxPauseDoublings)
	return min(timeout, maxPauseTimeout)
}

// pauseStores runs the PAUSE and RESUME rounds, and returns the barrier's timestamp.
func (c *Coordinator) pauseStores(ctx context.Context, storeIDs []uint64) (timestamp uint64, err error) {
	if !slices.Equal(storeIDs, c.proof.storeIDs) {
		c.proof = coverageProof{watchID: rand.Uint64(), storeIDs: storeIDs, isCovered: map[uint32]bool{}}
	}
	pause := &protocol.BarrierRoundRequest{Round: protocol.BarrierRoundRequest_PAUSE, PauseId: rand.Uint64(), StoreIds: storeIDs}
	resume := &protocol.BarrierRoundRequest{Round: protocol.BarrierRoundRequest_RESUME, PauseId: pause.PauseId}
	replies, err := c.runPauseRound(ctx, pause)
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

// runPauseRound pauses the distant stores first, so that the writes of the others do not wait for those round
// trips. The others follow in time for a reply within maxPauseTimeout. See journal/barrier.md.
func (c *Coordinator) runPauseRound(ctx context.Context, pause *protocol.BarrierRoundRequest) ([]reply, error) {
	if c.failureCount >= maxTwoStepFailures {
		return c.runRound(ctx, pause, c.getPauseTimeout())
	}
	distantIDs, nearIDs, nearRoundTrip := c.divideParticipants()
	r, startTime := &round{queue: newReplyQueue(), request: pause}, time.Now()
	c.extendRound(r, distantIDs)
	if _, err := r.collectReplies(ctx, maxPauseTimeout-nearRoundTripFactor*nearRoundTrip); err != nil && !errors.Is(err, errRoundTimeout) {
		return nil, err
	}
	c.extendRound(r, nearIDs)
	return r.collectReplies(ctx, min(c.getPauseTimeout(), maxPauseTimeout-time.Since(startTime)))
}

// divideParticipants also returns the highest mean round trip of nearIDs.
func (c *Coordinator) divideParticipants() (distantIDs, nearIDs []uint64, nearRoundTrip time.Duration) {
	var roundTrips []time.Duration
	for _, storeID := range c.proof.storeIDs {
		roundTrips = append(roundTrips, c.meanRoundTrips[storeID])
	}
	slices.Sort(roundTrips)
	limit := max(minDistantRoundTrip, distantFactor*roundTrips[len(roundTrips)/2])
	for _, storeID := range c.proof.storeIDs {
		if roundTrip := c.meanRoundTrips[storeID]; roundTrip > limit {
			distantIDs = append(distantIDs, storeID)
		} else {
			nearIDs, nearRoundTrip = append(nearIDs, storeID), max(nearRoundTrip, roundTrip)
		}
	}
	return distantIDs, nearIDs, nearRoundTrip
}

func (c *Coordinator) recordRoundTrip(storeID uint64, roundTrip time.Duration) {
	mean := cmp.Or(c.meanRoundTrips[storeID], roundTrip)
	c.meanRoundTrips[storeID] = mean + (roundTrip-mean)/roundTripDivisor
}
