// Package scan reads rows from the stores: scans, lists, and the validation and snapshots that make
// a query consistent. No result depends on the partition boundaries. See docs/queries.md.
package scan

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/barrier"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
)

// Reader runs scans, reads by key and queries. It is safe for concurrent use.
type Reader struct {
	*kvclient.Client
	// HashKey must stay secret from SQL clients, which could otherwise construct a change that validation misses.
	HashKey uint64
	// ViewPolicy must not change while lists run.
	ViewPolicy ViewPolicy
	committer  Committer
	lists      *listScheduler
	snapshots  sharedSnapshots
	barriers   *barrier.Client

	existenceReads *semaphore.Weighted
	wideBytes      atomic.Int64 // Reserved by all wideWindows.
}

// NewReader returns a Reader that lasts until client is closed. Only RunQuery uses committer.
func NewReader(client *kvclient.Client, committer Committer) *Reader {
	c := &Reader{Client: client, HashKey: rand.Uint64() | 1, committer: committer, lists: newListScheduler(promauto.With(client.Config.Metrics))}
	c.existenceReads = semaphore.NewWeighted(maxExistenceReads)
	c.barriers = barrier.NewClient(client.Config.Pool, c.listStoreTargets)
	return c
}

// Read returns the successful response to request.
func (c *Reader) Read(ctx context.Context, schema *rowcodec.Schema, request *protocol.ReadRequest) (*protocol.ReadResponse, error) {
	return c.ReadInto(c.NewOperation(ctx), schema, request, &protocol.ReadResponse{})
}

// ReadInto is Read with the caller's operation and memory for the response.
func (c *Reader) ReadInto(op kvclient.Operation, schema *rowcodec.Schema, request *protocol.ReadRequest, response *protocol.ReadResponse) (*protocol.ReadResponse, error) {
	if op.Started != nil && op.Started.TakeSuccess(response) {
		kvclient.CountVisitedKeys(op.Ctx, response)
		return response, nil
	}
	if err := checkMayRead(op.Ctx); err != nil {
		return nil, err
	}
	if pinned := FindSnapshot(op.Ctx); pinned != nil && !request.Scan.GetIsSample() {
		if err := pinned.read(op, schema, request, response); err != nil {
			return nil, err
		}
		return response, nil
	}
	request.IsUrgent = op.Ctx.Value(urgencyKey{}) != nil
	tracker := trackRequest(op.Ctx, request)
	if err := c.SendRead(op, schema, request, response); err != nil {
		return nil, err
	}
	tracker.checkResponse(request, response)
	return response, nil
}

type urgencyKey struct{}

// WithUrgency returns a context whose reads set protocol.ReadRequest.IsUrgent.
func WithUrgency(ctx context.Context) context.Context {
	return context.WithValue(ctx, urgencyKey{}, true)
}

// maxBulkQueueTime is how long one page may wait for its turn at a store that answers other requests.
const maxBulkQueueTime = time.Minute

// markIfBulk lets the store run request after those of other statements, and gives it the time for that.
// An account with a share of the stores is bulk from its first page, which would otherwise escape the share.
func (c *Reader) markIfBulk(statement *cpushare.Statement, op *kvclient.Operation, request *protocol.ReadRequest) {
	if share := statement.GetStoreShare(); statement.IsBulk() || share.Percent > 0 {
		request.IsBulk, op.IsSheddable, op.QueueAllowance = true, false, maxBulkQueueTime
		request.AccountKey, request.MaxStorePercent = share.AccountKey, share.Percent
		op.Deadline = op.Deadline.Add(kvclient.MaxExtension)
	}
}

// readAll returns a response to each request. It calls retry for each whose first attempt fails,
// and for the last slowCount, whose first attempts would time out.
// It charges the rows of ListResults to memory, which may be nil, as they arrive.
func (c *Reader) readAll(
	ctx context.Context,
	requests []*protocol.ReadRequest,
	slowCount int,
	memory *backgroundMemory,
	retry func(op kvclient.Operation, index int) (*protocol.ReadResponse, error),
) ([]*protocol.ReadResponse, error) {
	start := time.Now()
	responses := make([]*protocol.ReadResponse, len(requests))
	addResponse := func(index int, response *protocol.ReadResponse) error {
		if err := memory.addBytes(len(response.List.GetRows())); err != nil {
			return err
		}
		responses[index] = response
		return nil
	}
	if err := c.tryCurrentReads(ctx, requests[:len(requests)-slowCount], addResponse); err != nil {
		return nil, err
	}
	spent := time.Since(start)
	var failedIndexes []int
	for index, response := range responses {
		if response == nil {
			failedIndexes = append(failedIndexes, index)
		}
	}
	return responses, kvclient.RunUntilError(len(failedIndexes), func(position int) error {
		index := failedIndexes[position]
		response, err := retry(c.NewRetryOperation(ctx, spent), index)
		if err != nil {
			return err
		}
		return addResponse(index, response)
	})
}

// tryCurrentReads is TryReads, unless the reads under ctx need ReadInto.
func (c *Reader) tryCurrentReads(ctx context.Context, requests []*protocol.ReadRequest, handle func(int, *protocol.ReadResponse) error) error {
	if findFirstRead(ctx).Disprove(); FindSnapshot(ctx) != nil || checkMayRead(ctx) != nil {
		return nil //nolint:nilerr // The caller repeats the requests with ReadInto.
	}
	cpushare.FindStatement(ctx).Pause()
	return c.TryReads(ctx, requests, handle)
}
