package collector

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/changefeed"
)

var errTooLarge = errors.New("the interval has too many changes for one segment")

// intervalRead collects the change records of the commits in (after, until].
type intervalRead struct {
	stores       *storeSet
	after, until hlc.Timestamp
	epoch        uint64 // For hasOtherEpoch, unless it is zero.
	maxBytes     int
	// canRepeatRequests says that the stores know the fields of cluster version 5. Otherwise what a first request omits is read singly.
	canRepeatRequests bool

	pages         [][]byte
	byteCount     int
	hasOtherEpoch bool
	clockJumps    hlc.ClockJumps
	// mergedGroupIDs are the table groups in which a merge is above until.
	mergedGroupIDs map[uint32]bool
	// commitBytes divides the first measuredCount pages by timestamp, once they exceed maxBytes.
	commitBytes                       map[hlc.Timestamp]int
	measuredCount, largestCommitBytes int

	marks     diskMarks // Set by the intervalReader, like err.
	err       error
	segmentID uint64 // Set once the controller has reserved it.
}

// readTables reads the table groups of tables, and those of otherGroupIDs.
//
// A merge can give a prepared commit to a left neighbour that has answered already, and which then records it under
// its own anchor. The answer for the commit's key names that merge. All commits up to until are recorded once every
// key has an answer, so a second pass finds them.
func (r *intervalRead) readTables(ctx context.Context, tables []*protocol.Table, otherGroupIDs ...uint32) error {
	groupIDs := map[uint32]bool{}
	for _, table := range tables {
		groupIDs[table.GroupId] = true
	}
	for _, groupID := range otherGroupIDs {
		groupIDs[groupID] = true
	}
	for pass := 0; pass < 2 && len(groupIDs) > 0; pass++ {
		r.mergedGroupIDs = map[uint32]bool{}
		if err := r.readGroups(ctx, slices.Sorted(maps.Keys(groupIDs))); err != nil {
			return fmt.Errorf("read the changes of the stores: %w", err)
		}
		groupIDs = r.mergedGroupIDs
	}
	return nil
}

// addPage returns errTooLarge once the pages exceed maxBytes, and half of that without their largest commit, which no shorter interval could divide.
func (r *intervalRead) addPage(groupID uint32, page *protocol.ChangePage) error {
	r.pages, r.byteCount = append(r.pages, page.Commits), r.byteCount+len(page.Commits)
	r.hasOtherEpoch = r.hasOtherEpoch || r.epoch != 0 && page.Recording.GetEpoch() != r.epoch
	if hlc.Timestamp(page.Recording.GetMergeTimestamp()) > r.until {
		r.mergedGroupIDs[groupID] = true
	}
	if r.byteCount <= r.maxBytes {
		return nil
	} else if r.commitBytes == nil {
		r.commitBytes = map[hlc.Timestamp]int{}
	}
	for ; r.measuredCount < len(r.pages); r.measuredCount++ {
		for rest := r.pages[r.measuredCount]; len(rest) > 0; {
			part, next, err := changefeed.ReadCommit(rest)
			if err != nil {
				return err
			}
			r.commitBytes[part.Timestamp] += len(rest) - len(next)
			r.largestCommitBytes, rest = max(r.largestCommitBytes, r.commitBytes[part.Timestamp]), next
		}
	}
	if r.byteCount-r.largestCommitBytes > r.maxBytes/2 {
		return errTooLarge
	}
	return nil
}

// findShorterEnd follows errTooLarge. It returns the last timestamp, above after, up to which the pages have half of maxBytes without their largest commit.
func (r *intervalRead) findShorterEnd() hlc.Timestamp {
	byteCount, largestBytes := 0, 0
	for _, timestamp := range slices.Sorted(maps.Keys(r.commitBytes)) {
		byteCount, largestBytes = byteCount+r.commitBytes[timestamp], max(largestBytes, r.commitBytes[timestamp])
		if byteCount-largestBytes > r.maxBytes/2 {
			return timestamp - 1
		}
	}
	return r.until
}

// extend appends next, which starts at r.until.
func (r *intervalRead) extend(next *intervalRead) {
	r.until, r.clockJumps = next.until, r.clockJumps.Merge(next.clockJumps)
	r.pages, r.byteCount = append(r.pages, next.pages...), r.byteCount+next.byteCount
}
