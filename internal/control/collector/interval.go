package collector

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

const maxConcurrentReads = 128

var errTooLarge = errors.New("the interval has too many changes for one segment")

// intervalRead collects the change records of the commits in (after, until].
type intervalRead struct {
	stores       *kvclient.Client
	after, until hlc.Timestamp
	epoch        uint64 // For hasOtherEpoch.
	maxBytes     int
	segmentID    uint64     // Set once the controller has reserved it.
	list         *storeList // Empty to read each partition singly.

	mu            sync.Mutex // Guards the rest.
	pages         [][]byte
	byteCount     int
	hasOtherEpoch bool
	clockJumpEnd  uint64
	marks         []*protocol.DiskMark
	// mergedGroupIDs are the table groups in which a merge is above until.
	mergedGroupIDs map[uint32]bool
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

// pendingSpan is a span of anchors to read, from cursor on.
type pendingSpan struct {
	*protocol.KeySpan
	cursor []byte
}

// readGroups asks each store for the partitions that it leads, and then reads the rest singly.
func (r *intervalRead) readGroups(ctx context.Context, groupIDs []uint32) error {
	answers, failedStores := r.askStores(ctx, r.list.stores, groupIDs)
	var groups, answered []*protocol.KeySpan
	var pending []pendingSpan
	for _, answer := range answers {
		span := &protocol.KeySpan{Start: answer.Start, End: answer.End}
		if answered = append(answered, span); answer.Page == nil {
			continue
		} else if err := r.addPage(hashvector.GetGroupID(span.Start), &protocol.ReadResponse{ChangePage: answer.Page}); err != nil {
			return err
		} else if len(answer.Page.Cursor) > 0 {
			pending = append(pending, pendingSpan{span, answer.Page.Cursor})
		}
	}
	for _, groupID := range groupIDs {
		start, end := hashvector.GetGroupSpan(groupID)
		groups = append(groups, &protocol.KeySpan{Start: start, End: end})
	}
	for _, gap := range protocol.SubtractSpans(groups, answered) {
		pieces, err := r.stores.DivideSpan(ctx, gap.Start, gap.End)
		if err != nil {
			return err
		}
		for _, piece := range pieces {
			pending = append(pending, pendingSpan{KeySpan: piece})
		}
	}
	err := kvclient.RunOnWorkers(len(pending), maxConcurrentReads, func(index int) error { return r.readSpan(ctx, pending[index]) })
	r.askStores(ctx, failedStores, nil) // One that has started meanwhile may have an old disk.
	return err
}

func (r *intervalRead) readSpan(ctx context.Context, span pendingSpan) (err error) {
	query := &protocol.ChangeQuery{AfterTimestamp: uint64(r.after), End: span.End, Cursor: span.cursor}
	request := &protocol.ReadRequest{Key: span.Start, ReadTimestamp: uint64(r.until), ChangeQuery: query}
	for err == nil && bytes.Compare(request.Key, span.End) < 0 {
		response := &protocol.ReadResponse{}
		if err = r.stores.SendRead(r.stores.NewOperation(ctx), nil, request, response); err == nil {
			err = r.addPage(hashvector.GetGroupID(span.Start), response)
		}
		if query.Cursor = response.ChangePage.GetCursor(); err == nil && len(query.Cursor) == 0 {
			request.Key, err = kvclient.GetResumeKey(request.Key, response.ResumeKey)
		}
	}
	return err
}

func (r *intervalRead) addPage(groupID uint32, response *protocol.ReadResponse) error {
	page := response.ChangePage
	if page == nil {
		return errors.New("a store has answered without a page")
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byteCount += len(page.Commits); r.byteCount > r.maxBytes && r.until > r.after+1 {
		return errTooLarge
	}
	r.pages, r.clockJumpEnd = append(r.pages, page.Commits), max(r.clockJumpEnd, response.ClockJumpEnd)
	r.hasOtherEpoch = r.hasOtherEpoch || page.Recording.GetEpoch() != r.epoch
	if hlc.Timestamp(page.Recording.GetMergeTimestamp()) > r.until {
		r.mergedGroupIDs[groupID] = true
	}
	return nil
}
