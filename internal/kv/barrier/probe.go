package barrier

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const (
	probeTimeout = time.Second
	// Only stores that a peer reports as active are awaited beyond quietTimeout after the latest reply. A slower one would
	// exceed the pause's timeout, and a silent one that no store reports would delay each barrier by probeTimeout.
	quietTimeout = maxPauseTimeout
)

// probeResult is what a probe has learned of one store.
type probeResult struct {
	hasReplied, hasFailed bool
	replyDelay            time.Duration // From the start of the probe.
	// What any of its peers has reported.
	isActive, isInactive bool
}

// probeStores chooses the participants, in ascending order, and returns the delay that their rate limits
// require. No write waits for it, and a wrong choice only fails the attempt.
func (c *Coordinator) probeStores(ctx context.Context) (storeIDs []uint64, delay time.Duration, err error) {
	// After a failure, every other attempt includes the slow stores, which a quorum may need.
	isLeftOut := func(result probeResult) bool {
		return result.isInactive && !result.isActive && (c.failureCount == 0 || c.failureCount%2 == 1)
	}
	results, delay := c.collectProbes(ctx, isLeftOut)
	c.slowestRoundTrip = 0
	for _, storeID := range slices.Sorted(maps.Keys(c.addresses)) {
		switch result := results[storeID]; {
		case result.hasReplied && !isLeftOut(result):
			storeIDs, c.slowestRoundTrip = append(storeIDs, storeID), max(c.slowestRoundTrip, result.replyDelay)
			c.recordRoundTrip(storeID, result.replyDelay)
		case result.isActive:
			return nil, 0, fmt.Errorf("barrier: store %d is live, but does not reply to the coordinator", storeID)
		}
	}
	if len(storeIDs) == 0 {
		c.failureCount++
		return nil, 0, errors.New("barrier: no live store replies to the coordinator")
	}
	maps.DeleteFunc(c.addresses, func(storeID uint64, _ string) bool { return !results[storeID].hasReplied })
	return storeIDs, delay, nil
}

// collectProbes probes the known stores and those that they name, until all have replied or are left out.
func (c *Coordinator) collectProbes(ctx context.Context, isLeftOut func(probeResult) bool) (results map[uint64]probeResult, delay time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	results, queue, startTime := map[uint64]probeResult{}, newReplyQueue(), time.Now()
	update := func(change func(*probeResult), storeIDs ...uint64) {
		for _, storeID := range storeIDs {
			result := results[storeID]
			change(&result)
			results[storeID] = result
		}
	}
	request := &protocol.BarrierRoundRequest{StoreIds: slices.Sorted(maps.Keys(c.addresses))}
	probedIDs := slices.Clone(request.StoreIds)
	for _, storeID := range probedIDs {
		c.sendRequest(queue, storeID, request)
	}
	isAwaited := func(storeID uint64) bool {
		result := results[storeID]
		return !result.hasReplied && !result.hasFailed && !isLeftOut(result)
	}
	isAwaitedAndActive := func(storeID uint64) bool { return isAwaited(storeID) && results[storeID].isActive }
	for hasReply := false; slices.ContainsFunc(probedIDs, isAwaited); {
		timeout := probeTimeout
		if hasReply && !slices.ContainsFunc(probedIDs, isAwaitedAndActive) {
			timeout = quietTimeout
		}
		waitCtx, cancelWait := context.WithTimeout(ctx, timeout)
		replies, err := queue.takeReplies(waitCtx)
		if cancelWait(); err != nil {
			break
		}
		for _, received := range replies {
			hasReply = hasReply || received.err == nil
			update(func(r *probeResult) {
				r.hasReplied, r.hasFailed, r.replyDelay = received.err == nil, received.err != nil, time.Since(startTime)
			}, received.storeID)
			update(func(r *probeResult) { r.isActive = true }, received.GetActiveStoreIds()...)
			update(func(r *probeResult) { r.isInactive = true }, received.GetInactiveStoreIds()...)
			delay = max(delay, time.Duration(received.GetDelayNanoseconds()))
			for _, store := range received.GetUnknownStores() {
				if c.addresses[store.StoreId] == "" {
					c.addresses[store.StoreId], probedIDs = store.Address, append(probedIDs, store.StoreId)
					c.sendRequest(queue, store.StoreId, request)
				}
			}
		}
	}
	return results, delay
}
