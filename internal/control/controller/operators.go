package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/control/placement"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

var (
	errCancelledByPlanner = errors.New("cancelled by the planner")
	errCancelledByUser    = errors.New("cancelled in favour of a manual change")
)

// operator is a running split, merge or move. Its record is saved before the
// first request to a store and deleted after the last, and a new leader
// resumes it. The state's mu guards progress.
type operator struct {
	record   *protocol.OperatorRecord
	isManual bool
	progress []*protocol.CopyProgress

	ctx    context.Context
	cancel context.CancelCauseFunc
	done   chan struct{}
	err    error // Valid once done is closed.
}

func convertFromPlacement(planned *placement.Operator) *protocol.OperatorRecord {
	return &protocol.OperatorRecord{
		Kind: uint32(planned.Kind), Partition: planned.Partition, Reason: planned.Reason, Urgent: planned.IsUrgent,
		SplitKeys: planned.SplitKeys, PieceBytes: planned.PieceBytes, HotKey: planned.HotKey, HotColumnCount: uint32(planned.HotColumnCount),
		Voters: planned.Voters, Learners: planned.Learners, LeaderStoreId: planned.LeaderStoreID, Right: planned.Right,
		LogVoters: planned.LogVoters, LogVoterMode: planned.LogVoterMode,
	}
}

func convertToPlacement(record *protocol.OperatorRecord) placement.Operator {
	return placement.Operator{
		Kind: placement.Kind(record.Kind), Partition: record.Partition, Reason: record.Reason, IsUrgent: record.Urgent,
		SplitKeys: record.SplitKeys, PieceBytes: record.PieceBytes, HotKey: record.HotKey, HotColumnCount: int(record.HotColumnCount),
		Voters: record.Voters, Learners: record.Learners, LeaderStoreID: record.LeaderStoreId, Right: record.Right,
		LogVoters: record.LogVoters, LogVoterMode: record.LogVoterMode,
	}
}

// operatorRunner starts operators and drives each to its end.
type operatorRunner struct {
	state     *clusterState
	hotValues *hotValueTable // Names the values in events.
}

// addOperator saves and starts an operator. onStart, if not nil, marks it as
// manual and receives it under mu.
func (r *operatorRunner) addOperator(u *update, record *protocol.OperatorRecord, onStart func(*operator)) {
	record.OperatorId, record.StartUnixNanoseconds = u.allocateTaskID(), r.state.getUnixNanoseconds()
	record.FirstChildId = u.allocatePartitionIDs(len(record.SplitKeys))
	u.deleteEndedOperators()
	u.putRecord(newIDKey(operatorTag, record.OperatorId), record)
	u.afterCommit(func() {
		started := r.installOperator(record)
		if onStart != nil {
			started.isManual = true
			onStart(started)
		}
		r.launchOperator(started)
	})
}

func (r *operatorRunner) installOperator(record *protocol.OperatorRecord) *operator {
	installed := &operator{record: record, done: make(chan struct{})}
	installed.ctx, installed.cancel = context.WithCancelCause(r.state.ctx)
	r.state.operators[record.OperatorId] = installed
	return installed
}

// launchOperator runs an operator to its end. The caller holds mu.
func (r *operatorRunner) launchOperator(running *operator) {
	r.state.startGoroutine(func() {
		defer running.cancel(nil)
		pieceCount, err := r.executeOperator(running)
		if r.state.ctx.Err() == nil {
			r.endOperator(running, pieceCount, err)
		}
	})
}

func (r *operatorRunner) endOperator(running *operator, pieceCount int, err error) {
	record := running.record
	event := &protocol.ClusterEvent{
		Kind: getKindName(record), GroupId: hashvector.GetGroupID(record.Partition.Start), PartitionId: record.Partition.PartitionId,
		Description: describeOperator(record, pieceCount), Reason: record.Reason,
		DurationNanoseconds: max(0, r.state.getUnixNanoseconds()-record.StartUnixNanoseconds),
	}
	outcome := "done"
	if err != nil {
		event.Error, outcome = err.Error(), "cancelled"
	}
	r.state.controller.metrics.operatorSeconds.WithLabelValues(event.Kind, outcome).Observe(time.Duration(event.DurationNanoseconds).Seconds())

	r.state.mu.Lock()
	delete(r.state.operators, record.OperatorId)
	r.state.endedOperators = append(r.state.endedOperators, record.OperatorId)
	r.state.mu.Unlock()
	running.err = err
	close(running.done)
	if record.Urgent && err == nil || errors.Is(err, errCancelledByPlanner) {
		r.state.planRequests.notify()
	}

	if record.HotKey != nil {
		event.IsValueSplit = event.Kind == "split" && (record.Urgent || r.hotValues.isHotKey(record.HotKey))
		if text := r.hotValues.decodeValue(r.state.ctx, record.HotKey, int(record.HotColumnCount)); text != nil {
			event.Description += " for " + text.String()
		}
	}
	r.state.queueEvent(event)
}

// checkRequiredStores fails if a store that the operator cannot finish without is
// lost, or has been silent for maxSilence. The caller holds mu.
func (s *clusterState) checkRequiredStores(record *protocol.OperatorRecord, maxSilence time.Duration) error {
	// The membership may have changed since the operator was planned.
	partition := record.Partition
	if entry := s.directory.byID[partition.PartitionId]; entry != nil {
		partition = entry.route.Partition
	}
	storeIDs := subtractIDs(record.Voters, partition.ListVoterStoreIDs())
	for _, storeID := range record.LogVoters {
		if member := partition.FindReplicaOnStore(storeID); member == nil || !member.IsNewVoter() {
			storeIDs = append(storeIDs, storeID)
		}
	}
	if record.Right != nil {
		storeIDs = append(record.Right.ListVoterStoreIDs(), record.Right.ListLogOnlyStoreIDs()...)
	} else if record.LeaderStoreId != 0 {
		storeIDs = append(storeIDs, record.LeaderStoreId)
	}
	for _, storeID := range storeIDs {
		state := s.stores.byID[storeID]
		liveness := s.stores.getLiveness(state)
		if liveness != protocol.StoreState_STORE_UP && (liveness != protocol.StoreState_STORE_DOWN || s.stores.measureSilence(state) >= maxSilence) {
			return fmt.Errorf("store %d is %s", storeID, FormatStoreState(liveness))
		}
	}
	return nil
}

// cancelBlockedOperators frees partitions for repair. The caller holds mu.
func (r *operatorRunner) cancelBlockedOperators() {
	for _, running := range r.state.operators {
		err := r.state.checkRequiredStores(running.record, running.getMaxSilence())
		if err == nil && running.isManual {
			err = r.state.stores.checkNoRepairDue(running.record.Voters)
		}
		if err != nil {
			running.cancel(err)
		}
	}
}

// listOperators returns the running operators, oldest first. The caller holds mu.
func (s *clusterState) listOperators() []*operator {
	return slices.SortedFunc(maps.Values(s.operators), func(left, right *operator) int {
		return cmp.Compare(left.record.OperatorId, right.record.OperatorId)
	})
}

// mapBusyPartitions maps partition ids to their operators. The caller holds mu.
func (s *clusterState) mapBusyPartitions() map[uint64]*operator {
	busyPartitions := map[uint64]*operator{}
	for _, running := range s.operators {
		busyPartitions[running.record.Partition.PartitionId] = running
		if right := running.record.Right; right != nil {
			busyPartitions[right.PartitionId] = running
		}
	}
	return busyPartitions
}

func getKindName(record *protocol.OperatorRecord) string {
	if kind := placement.Kind(record.Kind); kind != placement.TransferLeader {
		return kind.String()
	}
	return "leader"
}

// getMembershipChange returns the stores that stop and that start voting.
func getMembershipChange(record *protocol.OperatorRecord) (sources, targets []uint64) {
	if len(record.Voters) == 0 {
		return nil, nil
	}
	voters := record.Partition.ListVoterStoreIDs()
	return subtractIDs(voters, record.Voters), subtractIDs(record.Voters, voters)
}

func subtractIDs(ids, removed []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return slices.Contains(removed, id) })
}

// describeOperator names what an operator does. pieceCount is zero if unknown.
func describeOperator(record *protocol.OperatorRecord, pieceCount int) string {
	partitionID := record.Partition.PartitionId
	switch placement.Kind(record.Kind) {
	case placement.Split:
		if pieceCount == 0 {
			return fmt.Sprintf("split p%d", partitionID)
		}
		return fmt.Sprintf("split p%d into %d", partitionID, pieceCount)
	case placement.Merge:
		return fmt.Sprintf("merge p%d into p%d", record.Right.PartitionId, partitionID)
	}
	switch sources, targets := getMembershipChange(record); {
	case len(sources) > 0 && len(targets) > 0:
		return fmt.Sprintf("move p%d from %s to %s", partitionID, formatStores(sources), formatStores(targets))
	case len(targets) > 0:
		return fmt.Sprintf("add %s to the voters of p%d", formatStores(targets), partitionID)
	case len(sources) > 0:
		return fmt.Sprintf("remove %s from the voters of p%d", formatStores(sources), partitionID)
	case len(subtractIDs(record.LogVoters, record.Partition.ListLogOnlyStoreIDs())) > 0:
		return fmt.Sprintf("place the log-only voters of p%d on %s", partitionID, formatStores(record.LogVoters))
	case len(record.LogVoters) == 0 && record.Partition.HasLogOnlyReplica():
		return fmt.Sprintf("remove the log-only voters of p%d", partitionID)
	case record.LeaderStoreId != 0:
		return fmt.Sprintf("move the leader of p%d to store %d", partitionID, record.LeaderStoreId)
	default:
		return fmt.Sprintf("settle the membership of p%d", partitionID)
	}
}

func formatStores(storeIDs []uint64) string {
	return english.PluralWord(len(storeIDs), "store", "") + " " + protocol.FormatIDs(storeIDs)
}
