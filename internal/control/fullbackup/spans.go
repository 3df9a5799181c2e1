package fullbackup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// An upload's timeout covers the wait for a store's other uploads, the reads and the archive's request.
// It doubles after each expiry, so that a store that hangs is soon replaced, and a slow archive is outlasted.
const minUploadTimeout, maxUploadTimeout = 45 * time.Second, 3 * time.Minute

// uploadSpans gives each leading store its own workers. The random order lets several processes share the spans.
func (w *backupWork) uploadSpans(ctx context.Context) error {
	w.updateProgress(func(progress *Progress) { progress.SpanCount = len(w.plan.Spans) })
	var queues [][]int
	queueIndexes := map[uint64]int{}
	for _, spanIndex := range rand.Perm(len(w.plan.Spans)) {
		var storeID uint64
		// A process that continues a backup has no routes yet, and loading them all may outlast one timeout.
		if err := w.retry(ctx, func() (err error) {
			storeID, err = w.findLeaderID(ctx, spanIndex)
			return err
		}); err != nil {
			return err
		}
		if _, exists := queueIndexes[storeID]; !exists {
			queueIndexes[storeID], queues = len(queues), append(queues, nil)
		}
		queues[queueIndexes[storeID]] = append(queues[queueIndexes[storeID]], spanIndex)
	}
	followCtx, stopFollowing := context.WithCancel(ctx)
	var following sync.WaitGroup
	defer following.Wait()
	defer stopFollowing()
	following.Go(func() { w.followFeed(followCtx) })
	var group errgroup.Group // The other stores continue after an error, which saves their work for the next Run.
	for _, queue := range queues {
		group.Go(func() error {
			return kvclient.RunOnWorkers(len(queue), w.Parallelism, func(index int) error { return w.completeSpan(ctx, queue[index]) })
		})
	}
	return group.Wait()
}

// findLeaderID returns zero if the span's table group is dropped.
func (w *backupWork) findLeaderID(ctx context.Context, spanIndex int) (uint64, error) {
	entry, err := w.Stores.FindRoute(new(w.Stores.NewOperation(ctx)), w.plan.Spans[spanIndex].Start)
	if errors.Is(err, kvclient.ErrStaleSchema) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	leader, _ := entry.GetLeader()
	return leader.ID, nil
}

// completeSpan uploads a span unless the archive has its index, and counts the index that the archive has in the end.
func (w *backupWork) completeSpan(ctx context.Context, spanIndex int) error {
	var index *protocol.SpanIndex
	isStored := false
	readIndex := func() error {
		stored, err := w.backup.ReadSpanIndex(ctx, w.plan, spanIndex)
		if err == nil {
			index, isStored = stored, true
		} else if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}
	err := w.retry(ctx, func() error { return w.window.runUpload(readIndex) })
	isUploaded := err == nil && !isStored
	if isUploaded {
		index, err = w.uploadSpan(ctx, spanIndex)
	}
	for err == nil && !isStored {
		err = w.retry(ctx, func() error {
			err := w.window.runUpload(func() error { return w.backup.CreateSpanIndex(ctx, spanIndex, index) })
			if errors.Is(err, fs.ErrExist) {
				return readIndex()
			}
			isStored = err == nil
			return err
		})
	}
	if err == nil && isUploaded {
		_ = w.window.runUpload(func() error { return w.backup.DeleteOrphans(ctx, spanIndex, index) }) // The rest expires with the backup.
	}
	if err == nil {
		w.updateProgress(func(progress *Progress) { progress.addSpan(index) })
	}
	return err
}

func (p *Progress) addSpan(index *protocol.SpanIndex) {
	p.DoneSpanCount, p.timestamp, p.LastError = p.DoneSpanCount+1, max(p.timestamp, index.Timestamp), nil
	for _, file := range index.Files {
		p.FileCount++
		for _, page := range file.Pages {
			for _, block := range page.Blocks {
				p.RowCount, p.RowBytes = p.RowCount+uint64(block.RowCount), p.RowBytes+uint64(block.RowBytes)
			}
		}
	}
}

func (w *backupWork) uploadSpan(ctx context.Context, spanIndex int) (*protocol.SpanIndex, error) {
	span := w.plan.Spans[spanIndex]
	groupID := hashvector.GetGroupID(span.Start)
	request := &protocol.UploadRequest{
		Location: w.Location, Epoch: w.Feed.Epoch, BackupNumber: w.backup.Number, SpanIndex: uint32(spanIndex),
		Span: span.CloneVT(), Layout: w.catalog.GetGroupByID(groupID).GetLayout(),
	}
	for _, schema := range w.catalog.ListGroupTables(groupID) {
		request.TableIds = append(request.TableIds, schema.Table.Id)
	}
	index := &protocol.SpanIndex{PlanId: w.plan.Id, Span: span}
	for timeout := minUploadTimeout; bytes.Compare(request.Span.Start, span.End) < 0; {
		err := w.retry(ctx, func() error {
			var response *protocol.UploadResponse
			err := w.window.runUpload(func() (err error) {
				uploadCtx, cancel := context.WithTimeout(ctx, timeout)
				defer cancel()
				if response, err = w.uploadFile(uploadCtx, request); uploadCtx.Err() != nil {
					timeout = min(2*timeout, maxUploadTimeout)
				}
				return err
			})
			if err != nil {
				return w.handleUploadError(ctx, request, err)
			} else if response.File != nil {
				index.Files = append(index.Files, response.File)
			}
			request.Span.Start, err = kvclient.GetResumeKey(request.Span.Start, response.ResumeKey)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	// Each response has raised the clock above the commits in its file, or above the drop of the tables.
	index.Timestamp = uint64(w.Stores.Config.Pool.GetClock().Get())
	return index, nil
}

func (w *backupWork) uploadFile(ctx context.Context, request *protocol.UploadRequest) (*protocol.UploadResponse, error) {
	// This read of an empty interval finds the leader, and is no load of the partition.
	probe := &protocol.ReadRequest{
		Key: request.Span.Start, ReadTimestamp: w.plan.Start.Timestamp,
		ChangeQuery: &protocol.ChangeQuery{AfterTimestamp: w.plan.Start.Timestamp, End: request.Span.End},
	}
	op := w.Stores.NewOperation(ctx)
	if err := w.Stores.SendRead(op, nil, probe, &protocol.ReadResponse{}); err != nil {
		return nil, err
	}
	entry, err := w.Stores.FindRoute(&op, request.Span.Start)
	if err != nil {
		return nil, err
	}
	leader, _ := entry.GetLeader()
	response := &protocol.UploadResponse{}
	return response, w.Stores.Config.Pool.Call(ctx, leader.GetTarget(), protocol.MethodUpload, request, response)
}

// handleUploadError skips the rest of the span if all its tables are dropped. The backup then ends after that drop.
func (w *backupWork) handleUploadError(ctx context.Context, request *protocol.UploadRequest, uploadErr error) error {
	uploadErr = fmt.Errorf("upload the rows at key %x: %w", request.Span.Start, uploadErr)
	ctx, cancel := context.WithTimeout(ctx, controllerTimeout)
	defer cancel()
	current, err := w.Controller.GetCatalog(ctx)
	switch {
	case err != nil:
		return uploadErr
	case current.FeedEpoch != w.Feed.Epoch:
		return errNewEpoch
	case slices.ContainsFunc(current.Tables, func(table *protocol.Table) bool { return slices.Contains(request.TableIds, table.Id) }):
		return uploadErr
	}
	request.Span.Start = request.Span.End
	return nil
}
