package store

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

const (
	// A step waits for at most 1/pinStepDivisor of the pause, so that a stuck replica only misses the pin.
	pinStepDivisor       = 4
	pinPollInterval      = time.Millisecond
	entryReleaseInterval = 10 * time.Millisecond
)

// servePin runs one of the steps that package backup describes.
func (e *exports) servePin(ctx context.Context, request *protocol.PinRequest) (*protocol.PinResponse, error) {
	response, pause := &protocol.PinResponse{}, &e.pause
	maxPause := min(time.Duration(request.MaxPauseNanoseconds), protocol.MaxBackupPause)
	ctx, cancel := context.WithTimeout(ctx, maxPause/pinStepDivisor)
	defer cancel()
	switch storeID := e.engine.config.Identity.StoreId; {
	case request.StoreId != storeID || request.BackupId == 0:
		return nil, fmt.Errorf(
			"store %d received a step of backup %d for store %d",
			storeID,
			request.BackupId,
			request.StoreId,
		)
	case request.Step == protocol.PinRequest_PAUSE:
		if !pause.start(request.BackupId, maxPause) {
			return nil, fmt.Errorf("another backup has paused store %d", storeID)
		}
		for pause.proposedCount.Load() > 0 && wait.Sleep(ctx, pinPollInterval) == nil {
			continue
		}
		e.engine.spawn(func() { e.releaseEntriesWhilePaused(request.BackupId) })
	case request.Step == protocol.PinRequest_PIN:
		for behind := slices.Clone(e.replicas.list()); ; {
			if behind = slices.DeleteFunc(
				behind,
				(*replica).isSettled,
			); len(behind) == 0 ||
				wait.Sleep(ctx, pinPollInterval) != nil {
				return response, e.node.RunOnApplier(func() error { return e.pinReplicas(request.BackupId) })
			}
		}
	case request.Step == protocol.PinRequest_RESUME:
		pause.end(request.BackupId)
	case request.Step == protocol.PinRequest_VERIFY, request.Step == protocol.PinRequest_DESCRIBE:
		return e.reportPin(request)
	}
	return response, nil
}

// releaseEntriesWhilePaused saves the followers the wait for the next heartbeat before they can pin.
func (e *exports) releaseEntriesWhilePaused(backupID uint64) {
	for e.pause.backupID.Load() == backupID && e.engine.ctx.Err() == nil {
		e.node.ReleaseAppliedEntries()
		_ = wait.Sleep(e.engine.ctx, entryReleaseInterval)
	}
}

// hasAppliedLog reports whether the replica has applied every entry that it has saved.
func (r *replica) hasAppliedLog() bool {
	stored, _ := r.store.log.GetState(r.id)
	return r.appliedIndex.Load() >= stored.LastIndex
}

// isSettled reports whether a pin gains nothing by waiting for the replica.
func (r *replica) isSettled() bool {
	return r.hasAppliedLog() || r.stopped.Load() || r.isLogOnly ||
		r.getPartition().FindReplica(r.replicaID).GetRole() == protocol.ReplicaRole_ROLE_LEARNER
}

// pinReplicas runs on the applier.
func (e *exports) pinReplicas(backupID uint64) error {
	replicas, isIncomplete := e.replicas.list(), e.node.ListIncompleteLogs()
	added := &pin{plans: make(map[uint64]statemachine.ExportPlan, len(replicas))}
	// Any other span may be under an excise that has begun, and Pebble panics if a new snapshot covers that.
	var spans, metadataSpans []pebble.KeyRange
	for _, r := range replicas {
		r.applyMu.Lock()
		defer r.applyMu.Unlock() // After the snapshot.
		if r.stopped.Load() || r.isLogOnly {
			continue
		}
		if last := len(spans) - 1; last >= 0 && bytes.Equal(spans[last].End, r.start) {
			spans[last].End = r.getPartition().End
		} else {
			spans = append(spans, getRowSpan(r.getPartition()))
		}
		added.plans[r.id] = r.machine.PlanExport(r.getPartition())
		if added.plans[r.id].ReadsMetadata() {
			start, end := statemachine.GetMetadataSpan(r.id)
			metadataSpans = append(metadataSpans, pebble.KeyRange{Start: start, End: end})
		}
		added.replicas = append(added.replicas, &protocol.PinnedReplica{
			Partition: r.getPartition(), AppliedIndex: r.appliedIndex.Load(), ChangeIndex: r.changeIndex,
			HasAppliedLog: r.hasAppliedLog() && !isIncomplete[r.id], Transactions: r.machine.DescribeTransactions(),
		})
	}
	spans = append(spans, metadataSpans...)
	slices.SortFunc(spans, func(left, right pebble.KeyRange) int { return bytes.Compare(left.Start, right.Start) }) // As Pebble requires.
	added.snapshot = e.engine.openSnapshot(spans)
	e.addPin(backupID, added)
	return nil
}

func (e *exports) reportPin(request *protocol.PinRequest) (*protocol.PinResponse, error) {
	pinned := e.acquirePin(request.BackupId)
	if pinned == nil {
		return nil, fmt.Errorf("store %d has no snapshot for backup %d", request.StoreId, request.BackupId)
	}
	defer pinned.release()
	if request.Step == protocol.PinRequest_DESCRIBE {
		return &protocol.PinResponse{Replicas: pinned.replicas}, nil
	}
	response := &protocol.PinResponse{}
	isUnpaused := func(member *protocol.Replica) bool {
		_, isPaused := slices.BinarySearch(request.PausedStoreIds, member.StoreId)
		return !isPaused
	}
	for _, state := range pinned.replicas {
		r := e.replicas.get(state.Partition.PartitionId)
		if r == nil || slices.ContainsFunc(r.getPartition().ListDataReplicas(), isUnpaused) &&
			(!r.hasAppliedLog() || r.appliedIndex.Load() != state.AppliedIndex) {
			response.UnverifiedPartitionIds = append(response.UnverifiedPartitionIds, state.Partition.PartitionId)
		}
	}
	if e.pause.backupID.Load() != request.BackupId {
		return nil, fmt.Errorf(
			"store %d resumed its writes after %v",
			request.StoreId,
			time.Duration(request.MaxPauseNanoseconds),
		)
	}
	return response, nil
}
