package ingest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/spill"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/blocksummary"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/partitionmap"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

const (
	// writtenFileDivisor relates Config.FileBytes to the files whose keys the stores write one by
	// one. Such a file delays its partition by a few milliseconds. A smaller one is never linked.
	writtenFileDivisor = 64
	// pacedFileDivisor shortens the log writes and the applies for which other requests wait.
	pacedFileDivisor  = 4
	requestsPerWorker = 2
	// filesPerWorker wait or are being sent, so that the files of the slowest store leave room for the others.
	filesPerWorker = 4
	// A store sheds further files, each of which would then be sent again.
	maxPartitionRequests, maxStoreRequests = 2, 8
	// attemptTimeout is long, because a retry sends the whole file again.
	attemptTimeout = 20 * time.Second
	// retryTimeout is how long a load waits for an unavailable partition.
	retryTimeout  = 2 * time.Minute
	retryInterval = 100 * time.Millisecond
	// waitReportInterval is also how long a request fails before that is reported.
	waitReportInterval = 5 * time.Second
)

// sender builds table files, and sends a limited number of them at a time. It is safe for concurrent use.
type sender struct {
	*Loader
	ctx                        context.Context // Ends at the first failed request.
	cancel                     context.CancelCauseFunc
	requests                   errgroup.Group
	partitionSlots, storeSlots slotsByID
}

func (l *Loader) newSender(ctx context.Context) *sender {
	s := &sender{Loader: l}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	s.requests.SetLimit(filesPerWorker * l.config.Parallelism)
	return s
}

// finish waits for the requests, which it cancels if err is set, and returns the first error.
func (s *sender) finish(err error) error {
	if err != nil {
		s.cancel(err)
	}
	defer s.cancel(nil)
	if cmp.Or(s.requests.Wait(), err) == nil {
		return nil
	}
	return context.Cause(s.ctx)
}

// sendPairs starts the requests for pairs, whose values begin with their origin.
func (s *sender) sendPairs(pairs spill.PairSequence) error {
	var keyCount uint64
	builder := &fileBuilder{sender: s, send: func(request *protocol.WriteRequest) error {
		if s.config.OnSent != nil {
			s.config.OnSent(keyCount)
		}
		keyCount = 0
		return s.startRequest(request)
	}}
	detector := &duplicateDetector{}
	return builder.finish(pairs(func(key, value []byte) error {
		value, err := detector.checkPair(key, value)
		if err != nil {
			return err
		}
		keyCount++
		return builder.add(key, value)
	}))
}

func (s *sender) startRequest(request *protocol.WriteRequest) error {
	s.requests.Go(func() error {
		err := s.sendRequest(request)
		if err != nil {
			s.cancel(err)
		}
		return err
	})
	return s.ctx.Err()
}

// sendRequest returns once the keys of request are saved. It divides the file if its partition has split.
func (s *sender) sendRequest(request *protocol.WriteRequest) error {
	client, step := s.config.Client, request.GetIngest()
	table, isSplit := s.schemas[step.Indexes[0].TableId].Table, false
	attempt := func() error {
		op := &kvclient.Operation{Ctx: s.ctx, Deadline: time.Now().Add(attemptTimeout)}
		route, err := client.FindRoute(op, request.Key)
		if isSplit = err == nil && !route.ContainsKey(step.LastKey); err == nil && !isSplit {
			err = s.writeInSlots(route, request)
		}
		return err
	}
	err := s.retryWhileUnavailable(s.ctx, func() error { return s.pacer.RunStep(s.ctx, attempt) })
	if err != nil {
		return describeFailure(table, err)
	} else if !isSplit {
		return nil
	}
	builder := &fileBuilder{sender: s, send: s.sendRequest, deletesKeys: step.DeletesKeys}
	return builder.finish(storage.VisitTableFile(step.File, builder.add))
}

func (s *sender) writeInSlots(route *partitionmap.Entry, request *protocol.WriteRequest) error {
	leader, _ := route.GetLeader()
	for _, slots := range []*semaphore.Weighted{s.partitionSlots.getSlots(route.PartitionID, maxPartitionRequests), s.storeSlots.getSlots(leader.ID, maxStoreRequests)} {
		if err := slots.Acquire(s.ctx, 1); err != nil {
			return err
		}
		defer slots.Release(1)
	}
	_, err := s.config.Client.WriteIdempotent(&kvclient.Operation{Ctx: s.ctx, Deadline: time.Now().Add(attemptTimeout)}, request, nil)
	return err
}

// slotsByID has a semaphore for each partition or store.
type slotsByID struct{ semaphores sync.Map }

func (s *slotsByID) getSlots(id uint64, slotCount int64) *semaphore.Weighted {
	slots, _ := s.semaphores.LoadOrStore(id, semaphore.NewWeighted(slotCount))
	return slots.(*semaphore.Weighted)
}

// ErrTableChanged reports that a table has another version than in Config.Catalog.
var ErrTableChanged = errors.New("was dropped or published during the load")

func describeFailure(table *protocol.Table, err error) error {
	if errors.Is(err, kvclient.ErrStaleSchema) {
		return fmt.Errorf("table %s, or another in its table group, %w", table.FormatName(), ErrTableChanged)
	}
	return fmt.Errorf("table %s: %w", table.FormatName(), err)
}

// retryWhileUnavailable repeats attempt, which must be idempotent.
func (l *Loader) retryWhileUnavailable(ctx context.Context, attempt func() error) error {
	for start := time.Now(); ; {
		err := attempt()
		// A leader with a full disk refuses writes until it has handed over.
		mayPass := sqlerror.HasCode(err, sqlerror.Retryable) || sqlerror.HasCode(err, sqlerror.OutcomeUnknown) || sqlerror.HasCode(err, sqlerror.DiskFull)
		if !mayPass || time.Since(start) > retryTimeout {
			return err
		}
		now, last := time.Now().UnixNano(), l.lastReportTime.Load()
		if l.config.OnWait != nil && time.Duration(now-max(last, start.UnixNano())) >= waitReportInterval && l.lastReportTime.CompareAndSwap(last, now) {
			l.config.OnWait("waiting for the cluster: " + err.Error())
		}
		if err := wait.Sleep(ctx, retryInterval); err != nil {
			return err
		}
	}
}

// fileBuilder cuts ascending keys into files for one partition each.
type fileBuilder struct {
	*sender
	send        func(*protocol.WriteRequest) error
	deletesKeys bool

	writer   *storage.TableWriter // Nil between files.
	firstKey []byte
	step     *protocol.IngestStep
	layout   *protocol.KeyLayout
	end      string // Of the partition.
	maxBytes uint64
}

func (b *fileBuilder) add(key, value []byte) error {
	sizeBytes := uint64(len(key) + len(value))
	if b.writer != nil && (string(key) >= b.end || b.step.SizeBytes+sizeBytes > b.maxBytes) {
		if err := b.finish(nil); err != nil {
			return err
		}
	}
	if b.writer == nil {
		if err := b.startFile(key); err != nil {
			return err
		}
	}
	step := b.step
	id, _ := rowcodec.GetIndexID(b.layout, key)
	if !slices.ContainsFunc(step.Indexes, func(index *protocol.IngestedIndex) bool { return index.IndexId == id }) {
		table := b.schemas[id].Table
		step.Indexes = append(step.Indexes, &protocol.IngestedIndex{TableId: table.Id, TableVersion: table.Version, IndexId: id})
	}
	step.LastKey, step.SizeBytes = append(step.LastKey[:0], key...), step.SizeBytes+sizeBytes
	return b.writer.Add(key, value)
}

func (b *fileBuilder) startFile(key []byte) error {
	client, snapshot := b.config.Client, b.config.Catalog
	tables := snapshot.ListGroupTables(hashvector.GetGroupID(key))
	err := b.retryWhileUnavailable(b.ctx, func() error {
		route, err := client.FindRoute(new(client.NewOperation(b.ctx)), key)
		if err == nil {
			b.end = route.End
		}
		return err
	})
	if err != nil {
		return describeFailure(tables[0].Table, err)
	}
	// A file that overlaps recent writes of another table would stop the store's writes for a flush.
	isInUse := slices.ContainsFunc(tables, func(schema *rowcodec.Schema) bool { return schema.Table.LoadId == 0 })
	b.step = &protocol.IngestStep{AllowsLinking: !isInUse && snapshot.Catalog.FeedEpoch == 0 && !b.deletesKeys, DeletesKeys: b.deletesKeys}
	if b.maxBytes = uint64(b.config.FileBytes); !b.step.AllowsLinking {
		b.maxBytes /= writtenFileDivisor
	}
	if b.pacer.CountSlots() > 0 {
		b.maxBytes /= pacedFileDivisor
	}
	layout := tables[0].Table.Layout
	b.firstKey, b.layout = bytes.Clone(key), layout
	b.writer = storage.NewTableWriter(blocksummary.NewCollector(func(uint32) *protocol.KeyLayout { return layout }))
	return nil
}

// finish ends the current file, and sends it unless err, which it returns, is set.
func (b *fileBuilder) finish(err error) error {
	if b.writer == nil {
		return err
	}
	file, finishErr := b.writer.Finish()
	if b.writer = nil; err != nil || finishErr != nil {
		return cmp.Or(err, finishErr)
	}
	b.step.File, b.step.AllowsLinking = file, b.step.AllowsLinking && b.step.SizeBytes > uint64(b.config.FileBytes/writtenFileDivisor)
	return b.send(&protocol.WriteRequest{Key: b.firstKey, Command: &protocol.WriteRequest_Ingest{Ingest: b.step}})
}
