package barrier

import (
	"context"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// The ranges whose leaders are changing are requested again, after delays that double between these bounds.
const (
	minCoverDelay = 5 * time.Millisecond
	maxCoverDelay = 320 * time.Millisecond
)

// coverageProof states which table groups only participants lead.
//
// Invariant: while every participant's watch is intact, no other store can commit an entry in a covered table
// group. Participants hold a quorum of each of its partitions, so another leader would need a participant's vote.
type coverageProof struct {
	watchID   uint64
	storeIDs  []uint64 // The participants, in ascending order.
	isCovered map[uint32]bool
}

// proveCoverage extends the proof to those requested table groups whose partitions are all available.
func (c *Coordinator) proveCoverage(ctx context.Context, timestamp uint64) error {
	var groupIDs []uint32
	for _, w := range c.waiters {
		for _, id := range w.request.TableGroupIds {
			if !c.proof.isCovered[id] {
				groupIDs = append(groupIDs, id)
			}
		}
	}
	if len(groupIDs) == 0 {
		return nil
	}
	slices.Sort(groupIDs)
	groupIDs = slices.Compact(groupIDs)
	gaps, err := c.findGaps(ctx, timestamp, groupIDs)
	if err != nil {
		return err
	}
	// A leader may have taken over another store's entries since the pause.
	if err := checkIntact(c.runRound(ctx, &protocol.BarrierRoundRequest{Round: protocol.BarrierRoundRequest_CHECK}, roundTimeout)); err != nil {
		return err
	}
	for _, id := range groupIDs {
		c.proof.isCovered[id] = true
	}
	for _, gap := range gaps {
		delete(c.proof.isCovered, hashvector.GetGroupID(gap.Start))
	}
	return nil
}

// findGaps returns the ranges of groupIDs that no participant leads.
func (c *Coordinator) findGaps(ctx context.Context, timestamp uint64, groupIDs []uint32) (gaps []*protocol.KeySpan, err error) {
	for _, id := range groupIDs {
		start, end := hashvector.GetGroupSpan(id)
		gaps = append(gaps, &protocol.KeySpan{Start: start, End: end})
	}
	for delay := minCoverDelay; ; delay *= 2 {
		request := &protocol.BarrierRoundRequest{Round: protocol.BarrierRoundRequest_COVER, StoreIds: c.proof.storeIDs, Timestamp: timestamp, Spans: gaps}
		replies, err := c.runRound(ctx, request, roundTimeout)
		if err != nil {
			return nil, err
		}
		var covered []*protocol.KeySpan
		for _, received := range replies {
			covered = append(covered, received.Spans...)
		}
		if gaps = protocol.SubtractSpans(gaps, covered); len(gaps) == 0 || delay > maxCoverDelay {
			return gaps, nil
		}
		if err := wait.Sleep(ctx, delay); err != nil {
			return nil, err
		}
	}
}
