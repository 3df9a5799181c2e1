package kvclient

import (
	"bytes"
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// The calls in this file cover a whole table group, by key, so splits and merges
// cannot make them miss a row. They are safe to repeat, and they retry through
// unavailability until their context ends.

// maxParallelSchemaWrites replaces maxParallelRequests for writes that touch no row.
const maxParallelSchemaWrites = 256

// Progress receives a key at which a later call can resume, in ascending
// order. It may be nil, and it must not block for long.
type Progress func(resumeKey []byte)

// PushSchema installs table in every partition of its group.
func (c *Client) PushSchema(ctx context.Context, table *protocol.Table) error {
	return c.walkGroup(ctx, table.GroupId, nil, nil, nil, newSchemaRequest(nil, table))
}

func newSchemaRequest(key []byte, table *protocol.Table) *protocol.WriteRequest {
	return &protocol.WriteRequest{Key: key, Command: &protocol.WriteRequest_SetSchema{SetSchema: table}}
}

// DropTable makes every partition of the group refuse requests for table. It
// also finishes the transactions whose primary key is in table: their records
// disappear with the group, but they may have written to other groups.
func (c *Client) DropTable(ctx context.Context, table *protocol.Table) error {
	request := &protocol.WriteRequest{Command: &protocol.WriteRequest_DropTableId{DropTableId: table.Id}}
	return c.walkGroup(ctx, table.GroupId, nil, nil, nil, request)
}

// BackfillIndex adds the index entries of the existing rows from resumeKey, or
// from the start if that is nil. A violation of a unique index is error 1062.
func (c *Client) BackfillIndex(ctx context.Context, table *protocol.Table, indexID uint32, resumeKey []byte, progress Progress) error {
	step := &protocol.IndexStep{TableId: table.Id, TableVersion: table.Version, IndexId: indexID}
	request := &protocol.WriteRequest{Command: &protocol.WriteRequest_Backfill{Backfill: step}}
	return c.walkGroup(ctx, table.GroupId, table, resumeKey, progress, request)
}

// PurgeIndex deletes the entries of an index that table no longer has.
func (c *Client) PurgeIndex(ctx context.Context, table *protocol.Table, indexID uint32, resumeKey []byte, progress Progress) error {
	step := &protocol.IndexStep{TableId: table.Id, TableVersion: table.Version, IndexId: indexID}
	request := &protocol.WriteRequest{Command: &protocol.WriteRequest_Purge{Purge: step}}
	return c.walkGroup(ctx, table.GroupId, table, resumeKey, progress, request)
}

// PurgeTable deletes the rows and index entries of a table after DropTable.
// Only the last pass, over the rows, reports progress.
func (c *Client) PurgeTable(ctx context.Context, table *protocol.Table, resumeKey []byte, progress Progress) error {
	if len(resumeKey) == 0 {
		for _, index := range table.Indexes {
			if err := c.PurgeIndex(ctx, table, index.Id, nil, nil); err != nil {
				return err
			}
		}
	}
	return c.PurgeIndex(ctx, table, table.Id, resumeKey, progress)
}

// walkGroup sends template to each key that the previous response names, in
// parallel over the cached partitions. table is pushed where it is missing.
func (c *Client) walkGroup(ctx context.Context, groupID uint32, table *protocol.Table, resumeKey []byte, progress Progress, template *protocol.WriteRequest) error {
	start, end := hashvector.GetGroupSpan(groupID)
	if len(resumeKey) > 0 {
		start = resumeKey
	}
	var spans []*protocol.KeySpan
	err := c.retryUntilDone(ctx, func(*operation) (err error) {
		spans, err = c.DivideSpan(ctx, start, end)
		return err
	})
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	if template.GetSetSchema() != nil || template.GetDropTableId() != 0 {
		group.SetLimit(maxParallelSchemaWrites)
	} else {
		group.SetLimit(maxParallelRequests)
	}
	tracker := &progressTracker{spans: spans, progress: progress}
	for index := range spans {
		group.Go(func() error { return c.walkSpan(ctx, tracker, index, table, template.CloneVT()) })
	}
	return group.Wait()
}

func (c *Client) walkSpan(ctx context.Context, tracker *progressTracker, index int, table *protocol.Table, request *protocol.WriteRequest) error {
	span := tracker.spans[index]
	sendRequest := func() error {
		response, err := c.writeIdempotent(new(c.newOperation(ctx)), request, table)
		if err != nil {
			return err
		}
		if request.GetDropTableId() != 0 && len(response.AbandonedRecords)+len(response.AbandonedLocks) > 0 {
			// writeIdempotent has started to resolve them.
			return sqlerror.New(sqlerror.Retryable, "table %d has unfinished transactions", request.GetDropTableId())
		}
		request.Key, err = getResumeKey(request.Key, response.ResumeKey)
		return err
	}
	for request.Key = span.Start; bytes.Compare(request.Key, span.End) < 0; tracker.advance(index, request.Key) {
		err := c.retryUntilDone(ctx, func(*operation) error {
			if request.GetBackfill() == nil && request.GetPurge() == nil {
				return sendRequest()
			}
			return c.pacer.runStep(ctx, sendRequest)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// retryUntilDone repeats attempt after each timeout, until ctx ends.
func (c *Client) retryUntilDone(ctx context.Context, attempt func(*operation) error) error {
	for {
		err := attempt(new(c.newOperation(ctx)))
		if err != nil && ctx.Err() != nil {
			return errors.Join(ctx.Err(), err)
		}
		if !sqlerror.HasCode(err, sqlerror.Retryable) {
			return err
		}
		_ = wait.Sleep(ctx, maxBackoff)
	}
}

// progressTracker reports the key below which all spans are complete.
type progressTracker struct {
	progress Progress

	mu          sync.Mutex
	spans       []*protocol.KeySpan // Each Start advances under mu.
	firstIndex  int                 // The first incomplete span. Guarded by mu.
	isReporting bool                // Guarded by mu.
}

func (t *progressTracker) advance(index int, key []byte) {
	t.mu.Lock()
	t.spans[index].Start = key
	hasAdvanced := index == t.firstIndex
	for t.firstIndex < len(t.spans)-1 && bytes.Compare(t.spans[t.firstIndex].Start, t.spans[t.firstIndex].End) >= 0 {
		t.firstIndex++
	}
	resumeKey := t.spans[t.firstIndex].Start
	// The callback may block, so it runs outside the lock, one call at a time.
	reports := hasAdvanced && t.progress != nil && !t.isReporting
	t.isReporting = t.isReporting || reports
	t.mu.Unlock()
	if reports {
		t.progress(resumeKey)
		t.mu.Lock()
		t.isReporting = false
		t.mu.Unlock()
	}
}
