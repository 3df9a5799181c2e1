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
	"golang.org/x/sync/semaphore"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// An upload's timeout covers the wait for a store's other uploads, the reads and the archive's request.
// It doubles after each expiry, so that a store that hangs is soon replaced, and a slow archive is outlasted.
const minUploadTimeout, maxUploadTimeout = 45 * time.Second, 3 * time.Minute

// plannedSpan is a span of the plan, and its pieces in the current partitions.
type plannedSpan struct {
	index  int
	pieces []*protocol.KeySpan
}

// uploadSpans gives each leading store its own workers. The spans of several partitions share
// maxSharedBytes instead. The random order lets several processes share the spans.
func (w *backupWork) uploadSpans(ctx context.Context) error {
	var shared []plannedSpan
	queues, partitionCount := map[uint64][]plannedSpan{}, 0
	for _, spanIndex := range rand.Perm(len(w.plan.Spans)) {
		span, storeID := plannedSpan{index: spanIndex}, uint64(0)
		if err := w.retry(ctx, func() (err error) {
			span.pieces, storeID, err = w.findPieces(ctx, w.plan.Spans[spanIndex])
			return err
		}); err != nil {
			return err
		}
		if partitionCount += len(span.pieces); len(span.pieces) > 1 {
			shared = append(shared, span)
		} else {
			queues[storeID] = append(queues[storeID], span)
		}
	}
	w.updateProgress(func(progress *Progress) { progress.PartitionCount = partitionCount })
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
	sharedBytes := semaphore.NewWeighted(maxSharedBytes)
	group.Go(func() error {
		return kvclient.RunOnWorkers(len(shared), maxSharedBytes/minPartitionBytes/2, func(index int) error {
			byteCount := w.sizes.getSpanReservation(shared[index].pieces)
			if err := sharedBytes.Acquire(ctx, byteCount); err != nil {
				return err
			}
			defer sharedBytes.Release(byteCount)
			return w.completeSpan(ctx, shared[index])
		})
	})
	return group.Wait()
}

// findPieces also returns the leader of the first piece, or zero if the span's table group is dropped.
func (w *backupWork) findPieces(ctx context.Context, span *protocol.KeySpan) (pieces []*protocol.KeySpan, storeID uint64, _ error) {
	entry, err := w.Stores.FindRoute(new(w.Stores.NewOperation(ctx)), span.Start)
	if err == nil {
		pieces, err = w.Stores.DivideSpan(ctx, span.Start, span.End)
	}
	if errors.Is(err, kvclient.ErrStaleSchema) {
		return []*protocol.KeySpan{span}, 0, nil
	} else if err != nil {
		return nil, 0, err
	}
	leader, _ := entry.GetLeader()
	return pieces, leader.ID, nil
}

// completeSpan uploads a span unless the archive has its index, and counts the index that the archive has in the end.
func (w *backupWork) completeSpan(ctx context.Context, span plannedSpan) error {
	var index *protocol.SpanIndex
	spanIndex, isStored := span.index, false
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
		index, err = w.uploadSpan(ctx, span)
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
		w.updateProgress(func(progress *Progress) { progress.addSpan(index, len(span.pieces)) })
	}
	return err
}

func (p *Progress) addSpan(index *protocol.SpanIndex, partitionCount int) {
	p.DonePartitionCount, p.timestamp, p.LastError = p.DonePartitionCount+partitionCount, max(p.timestamp, index.Timestamp), nil
	for _, file := range index.Files {
		p.FileCount++
		for _, page := range file.Pages {
			for _, block := range page.Blocks {
				p.RowCount, p.RowBytes = p.RowCount+uint64(block.RowCount), p.RowBytes+uint64(block.RowBytes)
			}
		}
	}
}

func (w *backupWork) uploadSpan(ctx context.Context, planned plannedSpan) (_ *protocol.SpanIndex, err error) {
	span := w.plan.Spans[planned.index]
	groupID := hashvector.GetGroupID(span.Start)
	request := &protocol.UploadRequest{
		Location: w.Location, Epoch: w.Feed.Epoch, BackupNumber: w.backup.Number, SpanIndex: uint32(planned.index), Layout: w.catalog.GetGroupByID(groupID).GetLayout(),
	}
	for _, schema := range w.catalog.ListGroupTables(groupID) {
		request.TableIds = append(request.TableIds, schema.Table.Id)
	}
	index := &protocol.SpanIndex{PlanId: w.plan.Id, Span: span}
	if len(planned.pieces) > 1 {
		index.Files, err = w.uploadPieces(ctx, request, planned.pieces)
	} else {
		index.Files, err = w.uploadRange(ctx, request, span)
	}
	// Each response has raised the clock above the commits in its rows, or above the drop of the tables.
	index.Timestamp = uint64(w.Stores.Config.Pool.GetClock().Get())
	return index, err
}

// uploadRange makes the leaders write the files of span, one after the other.
func (w *backupWork) uploadRange(ctx context.Context, request *protocol.UploadRequest, span *protocol.KeySpan) (files []*protocol.RowFile, _ error) {
	request = request.CloneVT()
	request.Span = span.CloneVT()
	for timeout := minUploadTimeout; bytes.Compare(request.Span.Start, span.End) < 0; {
		err := w.retry(ctx, func() error {
			var response *protocol.UploadResponse
			err := w.runAtLeader(ctx, request.Span.Start, readsPerUpload, func() error {
				return w.window.runUpload(func() (err error) {
					uploadCtx, cancel := context.WithTimeout(ctx, timeout)
					defer cancel()
					if response, err = w.uploadFile(uploadCtx, request); uploadCtx.Err() != nil {
						timeout = min(2*timeout, maxUploadTimeout)
					}
					return err
				})
			})
			if err != nil {
				return w.handleUploadError(ctx, request, err)
			} else if response.File != nil {
				files = append(files, response.File)
			}
			request.Span.Start, err = kvclient.GetResumeKey(request.Span.Start, response.ResumeKey)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return files, nil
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
