package barrier

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	// selectionDuration is how long a Client keeps its coordinator, and avoids one that has failed.
	selectionDuration = 30 * time.Second
	// candidateCount stores are probed at once, so that a zone's loss leaves some that reply.
	candidateCount = 8
	// preferenceDelay is how long after the first reply a preferred candidate may still reply.
	preferenceDelay = 50 * time.Millisecond
	// A coordinator is probed every livenessInterval of a call, and has failed after livenessTimeout without a reply.
	livenessInterval = 200 * time.Millisecond
	livenessTimeout  = 800 * time.Millisecond
	// fibonacciMultiplier is 2^64 divided by the golden ratio.
	fibonacciMultiplier = 0x9e3779b97f4a7c15
)

// coordinatorSelector chooses the first responsive store in an order that all clients share, so that they share its
// barriers too. The order is a hash, because consecutive store ids are often in one zone. See journal/zone-loss.md.
type coordinatorSelector struct {
	send SendFunc

	mu            sync.Mutex // Guards the fields below.
	selected      transport.Target
	selectionTime time.Time
	failureTimes  map[uint64]time.Time // By store id.
}

func (s *coordinatorSelector) selectCoordinator(ctx context.Context, stores []transport.Target) (transport.Target, error) {
	s.mu.Lock()
	if selected := s.selected; time.Since(s.selectionTime) < selectionDuration && slices.Contains(stores, selected) {
		s.mu.Unlock()
		return selected, nil
	}
	maps.DeleteFunc(s.failureTimes, func(_ uint64, failureTime time.Time) bool { return time.Since(failureTime) > selectionDuration })
	candidates := slices.SortedFunc(slices.Values(stores), func(left, right transport.Target) int {
		return cmp.Or(s.failureTimes[left.NodeID].Compare(s.failureTimes[right.NodeID]),
			cmp.Compare((left.NodeID-1)*fibonacciMultiplier, (right.NodeID-1)*fibonacciMultiplier))
	})
	s.mu.Unlock()
	for chunk := range slices.Chunk(candidates, candidateCount) {
		if index := s.findResponsive(ctx, chunk); index >= 0 {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.selected, s.selectionTime = chunk[index], time.Now()
			return s.selected, nil
		} else if ctx.Err() != nil {
			break
		}
	}
	return transport.Target{}, fmt.Errorf("none of the %d known stores replies within %v", len(stores), livenessTimeout)
}

// findResponsive returns the index of the first of candidates that replies to a probe, or -1.
func (s *coordinatorSelector) findResponsive(ctx context.Context, candidates []transport.Target) (bestIndex int) {
	ctx, cancel := context.WithTimeout(ctx, livenessTimeout)
	defer cancel()
	type outcome struct {
		index      int
		hasReplied bool
	}
	outcomes, hasEnded := make(chan outcome, len(candidates)), make([]bool, len(candidates))
	for index, target := range candidates {
		s.send(target, &protocol.BarrierRoundRequest{}, func(_ *protocol.BarrierRoundResponse, err error) { outcomes <- outcome{index, err == nil} })
	}
	var preferenceTimeout <-chan time.Time
	for bestIndex = -1; slices.Contains(hasEnded, false); {
		select {
		case received := <-outcomes:
			if hasEnded[received.index] = true; received.hasReplied && bestIndex < 0 {
				preferenceTimeout = time.After(preferenceDelay)
			}
			if received.hasReplied && (bestIndex < 0 || received.index < bestIndex) {
				bestIndex = received.index
			}
			if bestIndex >= 0 && !slices.Contains(hasEnded[:bestIndex], false) {
				return bestIndex
			}
		case <-preferenceTimeout:
			return bestIndex
		case <-ctx.Done():
			return bestIndex
		}
	}
	return bestIndex
}

// waitForSilence returns when target misses a probe, or ctx ends. A connection alone takes over 3 s to detect that.
func (s *coordinatorSelector) waitForSilence(ctx context.Context, target transport.Target) {
	for wait.Sleep(ctx, livenessInterval) == nil {
		if s.findResponsive(ctx, []transport.Target{target}) < 0 {
			return
		}
	}
}

func (s *coordinatorSelector) recordFailure(target transport.Target) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failureTimes[target.NodeID] = time.Now(); s.selected == target {
		s.selected = transport.Target{}
	}
}
