package backfill

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// The calls in this file cover a whole table group, by key, so splits and merges
// cannot make them miss a row. They are safe to repeat, and they retry through
// unavailability until their context ends.

// maxParallelSchemaWrites replaces MaxParallelRequests for writes that touch no row.
const maxParallelSchemaWrites = 256

// Progress receives a key at which a later call can resume, in ascending
// order. It may be nil, and it must not block for long.
type Progress func(resumeKey []byte)

// PushSchema installs table in every partition of its group.
func (c *Runner) PushSchema(ctx context.Context, table *protocol.Table) error {
	return c.walkGroup(ctx, table.GroupId, nil, nil, maxParallelSchemaWrites,
		func(ctx context.Context, start, _ []byte) ([]byte, error) {
			response, err := c.WriteIdempotent(new(c.NewOperation(ctx)), kvclient.NewSchemaRequest(start, table), nil)
			return response.GetResumeKey(), err
		})
}

// BackfillIndex adds the index entries of the existing rows from resumeKey, or
// from the start if that is nil. A violation of a unique index is error 1062.
func (c *Runner) BackfillIndex(ctx context.Context, table *protocol.Table, indexID uint32, resumeKey []byte, progress Progress) error {
	step := &protocol.IndexStep{TableId: table.Id, TableVersion: table.Version, IndexId: indexID, EndsBeforeLock: true, IsFenced: true}
	if err := c.fenceTable(ctx, table, false); err != nil {
		return err
	}
	request := &protocol.WriteRequest{Command: &protocol.WriteRequest_Backfill{Backfill: step}}
	return c.walkPages(ctx, table, resumeKey, progress, request)
}

// PurgeIndex deletes the entries of an index that table no longer has.
func (c *Runner) PurgeIndex(ctx context.Context, table *protocol.Table, indexID uint32, resumeKey []byte, progress Progress) error {
	step := &protocol.IndexStep{TableId: table.Id, TableVersion: table.Version, IndexId: indexID}
	request := &protocol.WriteRequest{Command: &protocol.WriteRequest_Purge{Purge: step}}
	return c.walkPages(ctx, table, resumeKey, progress, request)
}

// PurgeTable deletes the rows and index entries of a table after DropTable.
// Only the last pass, over the rows, reports progress.
func (c *Runner) PurgeTable(ctx context.Context, table *protocol.Table, resumeKey []byte, progress Progress) error {
	if len(resumeKey) == 0 {
		for _, index := range table.Indexes {
			if err := c.PurgeIndex(ctx, table, index.Id, nil, nil); err != nil {
				return err
			}
		}
	}
	return c.PurgeIndex(ctx, table, table.Id, resumeKey, progress)
}

// walkPages sends template, a backfill or a purge, for each page of table's group.
func (c *Runner) walkPages(ctx context.Context, table *protocol.Table, resumeKey []byte, progress Progress, template *protocol.WriteRequest) error {
	return c.walkGroup(ctx, table.GroupId, resumeKey, progress, kvclient.MaxParallelRequests,
		func(ctx context.Context, start, _ []byte) ([]byte, error) {
			var response *protocol.WriteResponse
			err := c.Pacer.RunStep(ctx, func() (err error) {
				request := &protocol.WriteRequest{Key: start, Command: template.Command}
				response, err = c.WriteIdempotent(new(c.NewOperation(ctx)), request, table)
				return err
			})
			return response.GetResumeKey(), err
		})
}

// walkStep processes the first keys of [start, end), and returns the key at which to continue.
type walkStep func(ctx context.Context, start, end []byte) (resumeKey []byte, err error)

// walkGroup calls step for each key that the previous call returns, in parallel over the cached partitions.
func (c *Runner) walkGroup(ctx context.Context, groupID uint32, resumeKey []byte, progress Progress, concurrency int, step walkStep) error {
	start, end := hashvector.GetGroupSpan(groupID)
	if len(resumeKey) > 0 {
		start = resumeKey
	}
	var spans []*protocol.KeySpan
	err := c.RetryUntilDone(ctx, func(*kvclient.Operation) (err error) {
		spans, err = c.DivideSpan(ctx, start, end)
		return err
	})
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	tracker := NewProgressTracker(spans, progress)
	for index := range spans {
		group.Go(func() error { return c.walkSpan(ctx, tracker, index, step) })
	}
	return group.Wait()
}

func (c *Runner) walkSpan(ctx context.Context, tracker *progressTracker, index int, step walkStep) error {
	span := tracker.spans[index]
	for key := span.Start; bytes.Compare(key, span.End) < 0; tracker.Advance(index, key) {
		err := c.RetryUntilDone(ctx, func(*kvclient.Operation) error {
			resumeKey, err := step(ctx, key, span.End)
			if err != nil {
				if entry := c.Routes.Find(key); entry != nil && sqlerror.HasCode(err, sqlerror.Retryable) {
					err = fmt.Errorf("partition %d: %w", entry.PartitionID, err)
				}
				return err
			}
			key, err = kvclient.GetResumeKey(key, resumeKey)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

type retryObserverKey struct{}

// WithRetryObserver makes the calls in this file report each error after which they retry.
// observe must be safe for concurrent use.
func WithRetryObserver(ctx context.Context, observe func(error)) context.Context {
	return context.WithValue(ctx, retryObserverKey{}, observe)
}

// RetryUntilDone repeats attempt after each timeout, until ctx ends.
func (c *Runner) RetryUntilDone(ctx context.Context, attempt func(*kvclient.Operation) error) error {
	for {
		err := attempt(new(c.NewOperation(ctx)))
		if err != nil && ctx.Err() != nil {
			return errors.Join(ctx.Err(), err)
		}
		if !sqlerror.HasCode(err, sqlerror.Retryable) {
			return err
		}
		if observe, ok := ctx.Value(retryObserverKey{}).(func(error)); ok {
			observe(err)
		}
		_ = wait.Sleep(ctx, kvclient.MaxBackoff)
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

// NewProgressTracker retains and modifies spans.
func NewProgressTracker(spans []*protocol.KeySpan, progress Progress) *progressTracker {
	return &progressTracker{spans: spans, progress: progress}
}

// Advance records that the span at index is complete below key.
func (t *progressTracker) Advance(index int, key []byte) {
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
