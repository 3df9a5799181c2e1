package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	maxRoutinePulls = 4
	maxUrgentPulls  = 8
	// maxWaitingPulls bounds the queue. A leader repeats a request that was dropped.
	maxWaitingPulls = 256

	// Each chunk costs a round trip, so chunks grow to maxChunkGrowth times
	// Config.SnapshotChunkBytes. They shrink when one takes longer than
	// targetChunkDuration, because requests on the same link queue behind it.
	maxChunkGrowth      = 8
	targetChunkDuration = 80 * time.Millisecond

	snapshotOpenTimeout  = 2 * time.Second
	snapshotChunkTimeout = 15 * time.Second
	chunkRetryDelay      = 50 * time.Millisecond
	// childClaimDelay keeps a replica that has missed a split until the children's leaders have asked for
	// their snapshots; see claimIfUnused. It decides only whether they wait for all voters after a restart.
	childClaimDelay = 250 * time.Millisecond
	// pullAbandonTimeout cancels a copy that no member has asked for lately.
	pullAbandonTimeout = 30 * time.Second
	// A store repeats a copy that did not fit after one to two times fullDiskBackoff.
	fullDiskBackoff = 5 * time.Second
)

var (
	errSnapshotTooLarge = errors.New("the disk is full")
	errSpaceReserved    = errors.New("running copies have reserved the free space")
)

// snapshotPulls holds the snapshots that this store is copying. The receiver
// drives a copy, so it can choose a follower as source, set the pace, and resume.
type snapshotPulls struct {
	store        *Store
	pool         *transport.Pool
	routineSlots *semaphore.Weighted
	urgentSlots  *semaphore.Weighted
	// descriptorSlots is for the snapshots of log-only replicas.
	descriptorSlots *semaphore.Weighted
	routineRate     *rate.Limiter

	mu     sync.Mutex
	active map[uint64]*snapshotPull // By partition id.
	// retryTimes holds the ends of fullDiskBackoff, by partition id.
	retryTimes map[uint64]time.Time
}

type snapshotPull struct {
	store  *Store
	cancel context.CancelCauseFunc
	// routineCtx ends with the pull, or when a member asks for it urgently. The pieces of
	// a hot split inherit the learners of a routine move, whose pulls are already queued.
	routineCtx context.Context
	endRoutine context.CancelFunc
	// notice is the member's latest request, received at noticeTime since lifecycle.start.
	notice      atomic.Pointer[protocol.RaftNotice]
	noticeTime  atomic.Int64
	copiedBytes atomic.Uint64
	totalBytes  atomic.Uint64         // Set by reserveSpace.
	relay       atomic.Pointer[relay] // Set once other learners can copy from this pull.
}

func (p *snapshotPulls) initialize(s *Store) {
	config := &s.config
	p.store, p.pool = s, transport.NewClusterPool(config.Network, s.getCluster())
	p.routineSlots, p.urgentSlots = semaphore.NewWeighted(maxRoutinePulls), semaphore.NewWeighted(maxUrgentPulls)
	p.descriptorSlots = semaphore.NewWeighted(maxUrgentPulls)
	p.routineRate = rate.NewLimiter(rate.Limit(config.SnapshotBytesPerSecond), maxChunkGrowth*config.SnapshotChunkBytes)
	p.active, p.retryTimes = map[uint64]*snapshotPull{}, map[uint64]time.Time{}
}

func (p *snapshotPulls) find(partitionID uint64) *snapshotPull {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.active[partitionID]
}

// cancelIfRemoved cancels the copy of a partition that no longer includes the store.
func (p *snapshotPulls) cancelIfRemoved(newer *protocol.Descriptor, storeID uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if pull := p.active[newer.PartitionId]; pull != nil {
		if notice := pull.notice.Load(); newer.Generation > notice.Partition.Generation && newer.FindReplicaOnStore(storeID).GetReplicaId() != notice.To {
			pull.cancel(errRemoved)
		}
	}
}

// pullSnapshot implements multiraft.Host.PullSnapshot.
func (p *snapshotPulls) pullSnapshot(notice *protocol.RaftNotice) (copiedBytes, totalBytes uint64) {
	if !p.isPulledBy(notice.Partition, notice) {
		return 0, 0
	}
	if r := p.store.replicas.get(notice.PartitionId); r != nil && r.stopped.Load() && r.replicaID == notice.To {
		notice.Index = max(notice.Index, r.appliedIndex.Load()) // Its log may be truncated up to there.
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	pull := p.active[notice.PartitionId]
	isNew := pull == nil
	if isNew {
		pull = &snapshotPull{store: p.store}
	} else if pull.notice.Load().To != notice.To {
		return 0, 0
	}
	pull.notice.Store(notice)
	pull.noticeTime.Store(int64(time.Since(p.store.start)))
	isInBackoff := (p.store.diskFull.Load() || len(p.active) > 0) && time.Now().Before(p.retryTimes[notice.PartitionId])
	if isNew && !isInBackoff && len(p.active) < maxWaitingPulls && p.store.hasSpaceForSnapshot(notice, 0) {
		ctx, cancel := context.WithCancelCause(p.store.ctx)
		pull.cancel, p.active[notice.PartitionId] = cancel, pull
		pull.routineCtx, pull.endRoutine = context.WithCancel(ctx)
		p.store.spawn(func() {
			err := pull.run(ctx)
			if err != nil {
				p.store.logger.Debug("snapshot not installed", "partition", notice.PartitionId, "error", err)
			}
			cancel(nil)
			p.mu.Lock()
			defer p.mu.Unlock()
			delete(p.active, notice.PartitionId)
			if now := time.Now(); errors.Is(err, errSnapshotTooLarge) || errors.Is(err, errSpaceReserved) {
				maps.DeleteFunc(p.retryTimes, func(_ uint64, retryTime time.Time) bool { return retryTime.Before(now) })
				p.retryTimes[notice.PartitionId] = now.Add(fullDiskBackoff + rand.N(fullDiskBackoff))
			}
		})
	}
	if notice.Urgent && pull.endRoutine != nil {
		pull.endRoutine()
	}
	return pull.copiedBytes.Load(), pull.totalBytes.Load()
}

// isPulledBy reports whether partition is valid and has the replica that notice addresses.
func (p *snapshotPulls) isPulledBy(partition *protocol.Descriptor, notice *protocol.RaftNotice) bool {
	return p.store.validateDescriptor(partition) == nil && partition.PartitionId == notice.PartitionId && bytes.Equal(partition.Start, notice.Partition.Start) &&
		partition.FindReplicaOnStore(p.store.config.Identity.StoreId).ReplicaId == notice.To
}

func (p *snapshotPull) run(ctx context.Context) error {
	s, notice := p.store, p.notice.Load()
	if err := s.installer.waitForSpan(ctx, notice.Partition, notice.Index, nil); err != nil {
		return err
	}
	if isForLogOnlyReplica(notice) {
		return p.copyDescriptor(ctx)
	}
	// A copy from another learner holds no slot, or two stores could wait for each other's queued
	// copies. That learner's slots bound such copies.
	source, header := p.openEarlierLearner(ctx)
	isFromVoter := source == nil
	var err error
	if isFromVoter {
		slots := s.pulls.routineSlots
		if notice.Urgent || slots.Acquire(p.routineCtx, 1) != nil {
			slots = s.pulls.urgentSlots
			if err := slots.Acquire(ctx, 1); err != nil {
				return err
			}
		}
		defer slots.Release(1)
		if source, header, err = p.openVoter(ctx); err != nil {
			return err
		}
	}
	s.node.RecordSnapshotSource(source.StoreId)
	start := time.Now()
	spool := s.newSpool(header.State.Partition)
	defer spool.discard()
	if isFromVoter && p.notice.Load().Urgent && len(listLearners(header.State.Partition)) > 1 {
		spool.relay = newRelay(header)
		defer spool.relay.endPull()
		p.relay.Store(spool.relay)
	}
	if err = p.reserveSpace(uint64(max(header.Applied.SizeBytes, 0))); err == nil {
		err = p.copyChunks(ctx, source, header, spool)
	}
	s.pulls.pool.CallAsync(transport.NewTarget(source), protocol.MethodSnapshot,
		&protocol.SnapshotRequest{ClusterId: s.config.Identity.ClusterId, SessionId: header.SessionId, Close: true}, func([]byte, error) {})
	if err != nil {
		s.logger.Warn("snapshot copy failed", "partition", notice.PartitionId, "source", source.StoreId, "error", err)
		return err
	}
	copyDuration := time.Since(start)
	applied := &protocol.AppliedState{
		ReplicaId: notice.To, Index: header.Applied.Index, Term: header.Applied.Term, SizeBytes: spool.rowBytes,
		ChangeIndex: header.Applied.ChangeIndex, NewestTimestamp: header.Applied.NewestTimestamp,
	}
	if old := s.replicas.get(notice.PartitionId); old != nil && !p.notice.Load().IsNeededForQuorum &&
		bytes.Compare(old.getPartition().End, header.State.Partition.End) > 0 {
		_ = wait.Sleep(ctx, childClaimDelay-time.Since(start))
	}
	if err := s.installer.installSnapshot(ctx, header.State, applied, spool); err != nil {
		return err
	}
	s.metrics.snapshotCount.Add(1)
	s.logger.Info("installed snapshot", "partition", notice.PartitionId, "source", source.StoreId, "index", applied.Index,
		"bytes", spool.rowBytes, "copy", copyDuration, "install", time.Since(start)-copyDuration)
	return nil
}

// reserveSpace sets totalBytes, unless the copy may not fit beside the running ones, which would all fail.
// totalBytes ignores compression, so a sole copy always starts.
func (p *snapshotPull) reserveSpace(totalBytes uint64) error {
	s := p.store
	usage, err := s.config.FS.GetDiskUsage(s.config.Directory)
	if err != nil {
		return err
	}
	s.pulls.mu.Lock()
	defer s.pulls.mu.Unlock()
	var reservedBytes uint64
	for _, other := range s.pulls.active {
		reservedBytes += other.countRemainingBytes()
	}
	if reservedBytes > 0 && s.config.DiskReserveBytes+reservedBytes+totalBytes > usage.AvailBytes && !p.notice.Load().IsNeededForQuorum {
		return errSpaceReserved
	}
	p.totalBytes.Store(totalBytes)
	return nil
}

func (p *snapshotPull) countRemainingBytes() uint64 {
	totalBytes := p.totalBytes.Load()
	return totalBytes - min(p.copiedBytes.Load(), totalBytes)
}

// copyDescriptor is run for a log-only replica. It does not queue behind copies of rows.
func (p *snapshotPull) copyDescriptor(ctx context.Context) error {
	s := p.store
	if err := s.pulls.descriptorSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.pulls.descriptorSlots.Release(1)
	source, header, err := p.openVoter(ctx)
	if err != nil {
		return err
	}
	s.node.RecordSnapshotSource(source.StoreId)
	spool := s.newSpool(header.State.Partition)
	defer spool.discard()
	if err := spool.startFile(); err != nil {
		return err
	}
	header.Applied.ReplicaId = p.notice.Load().To
	return s.installer.installSnapshot(ctx, header.State, header.Applied, spool)
}

// checkRequired returns an error if a snapshot at index is of no use any more.
func (p *snapshotPull) checkRequired(index uint64) error {
	if required := p.notice.Load().Index; required > index {
		return fmt.Errorf("the leader's log now starts at %d, after the snapshot at %d", required, index)
	}
	if time.Since(p.store.start)-time.Duration(p.noticeTime.Load()) > pullAbandonTimeout {
		return fmt.Errorf("no member has asked for the snapshot for %v", pullAbandonTimeout)
	}
	if !p.store.hasSpaceForSnapshot(p.notice.Load(), p.countRemainingBytes()) {
		return errSnapshotTooLarge
	}
	return nil
}

// copyChunks writes one chunk to spool while it fetches the next.
func (p *snapshotPull) copyChunks(ctx context.Context, source *protocol.Replica, header *protocol.SnapshotResponse, spool *spool) error {
	chunks := make(chan *protocol.SnapshotResponse)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(chunks)
		return p.fetchChunks(ctx, source, header, chunks)
	})
	group.Go(func() error {
		for chunk := range chunks {
			if err := spool.addChunk(chunk); err != nil {
				return err
			}
			p.copiedBytes.Store(uint64(spool.copiedBytes))
		}
		return nil
	})
	return group.Wait()
}

func (p *snapshotPull) fetchChunks(ctx context.Context, source *protocol.Replica, header *protocol.SnapshotResponse, chunks chan<- *protocol.SnapshotResponse) error {
	s := p.store
	request := newChunkRequest(s.config.Identity.ClusterId, header.SessionId)
	for lastProgress, chunkBytes := time.Now(), s.config.SnapshotChunkBytes; ; {
		if err := p.checkRequired(header.Applied.Index); err != nil {
			return err
		}
		start := time.Now()
		if !p.notice.Load().Urgent { // A long wait for the rate would look like a stall to the controller.
			chunkBytes = s.config.clampChunkBytes(min(chunkBytes, s.config.SnapshotBytesPerSecond))
		}
		request.ChunkBytes = uint32(chunkBytes)
		chunk := &protocol.SnapshotResponse{}
		err := p.call(ctx, source, request, chunk, snapshotChunkTimeout)
		if elapsed := time.Since(start); err != nil || elapsed > targetChunkDuration {
			chunkBytes = s.config.clampChunkBytes(chunkBytes / 2)
		} else if elapsed < targetChunkDuration/2 {
			chunkBytes = s.config.clampChunkBytes(chunkBytes * 2)
		}
		if errors.Is(err, syscall.ECONNREFUSED) {
			return err // The session ended with its process.
		} else if err != nil {
			if time.Since(lastProgress) > protocol.GetCopyResumeTimeout(p.copiedBytes.Load()) || wait.Sleep(ctx, chunkRetryDelay) != nil {
				return err
			}
			continue
		}
		if chunk.Failure != nil {
			return errors.New(chunk.Failure.Message)
		}
		select {
		case chunks <- chunk:
		case <-ctx.Done():
			return ctx.Err()
		}
		if !advanceRequest(request, chunk) {
			return nil
		}
		if !p.notice.Load().Urgent {
			// The rate also bounds the CPU time, so it applies to uncompressed bytes.
			rowBytes, _ := s2.DecodedLen(chunk.CompressedRows)
			err := s.pulls.routineRate.WaitN(p.routineCtx, min(max(rowBytes, chunk.SizeVT()), int(request.ChunkBytes)))
			if err != nil && p.routineCtx.Err() == nil {
				return err
			}
		}
		lastProgress = time.Now()
	}
}

// newChunkRequest asks for the first chunk of a session.
func newChunkRequest(clusterID, sessionID uint64) *protocol.SnapshotRequest {
	return &protocol.SnapshotRequest{ClusterId: clusterID, SessionId: sessionID, AcceptsCompression: true, AcceptsValueParts: true}
}

// advanceRequest makes request ask for what follows chunk, and reports whether anything does.
func advanceRequest(request *protocol.SnapshotRequest, chunk *protocol.SnapshotResponse) bool {
	switch file := chunk.File; {
	case chunk.ValuePart.GetIsLast():
		request.ResumeKey, request.ValueOffset = protocol.GetNextKey(chunk.ResumeKey), 0
		return true
	case chunk.ValuePart != nil:
		request.ResumeKey, request.ValueOffset = chunk.ResumeKey, request.ValueOffset+uint64(len(chunk.ValuePart.Data))
		return true
	case file == nil:
		request.ResumeKey = chunk.ResumeKey
		return len(chunk.ResumeKey) > 0
	case file.End == nil:
		request.FileOffset += uint64(len(file.Data))
		return true
	default:
		request.FileIndex, request.FileOffset = request.FileIndex+1, 0
		return !file.End.IsLastFile
	}
}

func (p *snapshotPull) call(ctx context.Context, source *protocol.Replica, request *protocol.SnapshotRequest, response *protocol.SnapshotResponse, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return p.store.pulls.pool.Call(ctx, transport.NewTarget(source), protocol.MethodSnapshot, request, response)
}
