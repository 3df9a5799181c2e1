package controller

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/control/placement"
)

const (
	adminTimeout = 3 * time.Second
	mergeTimeout = 5 * time.Second
	// scanTimeout allows ComputeSplitKeys to read a very large partition.
	scanTimeout = 10 * time.Minute
	// leaderSearchTimeout is how long a partition may have no reachable leader.
	leaderSearchTimeout = 10 * time.Second
	minAdminBackoff     = 5 * time.Millisecond
	maxAdminBackoff     = 200 * time.Millisecond
)

var (
	errPartitionChanged = errors.New("the partition was split, merged or dropped meanwhile")
	errStaleGeneration  = errors.New("the partition's generation changed meanwhile")
)

// executeOperator drives an operator and returns the number of pieces of a
// split. Every step checks first whether an earlier leader completed it.
func (r *operatorRunner) executeOperator(running *operator) (pieceCount int, err error) {
	switch placement.Kind(running.record.Kind) {
	case placement.Split:
		pieceCount, err = r.executeSplit(running.ctx, running.record)
	case placement.Merge:
		err = r.executeMerge(running.ctx, running.record)
	default:
		err = r.executeMove(running)
	}
	if err != nil && running.ctx.Err() != nil {
		err = context.Cause(running.ctx)
	}
	return pieceCount, err
}

func (r *operatorRunner) executeSplit(ctx context.Context, record *protocol.OperatorRecord) (pieceCount int, err error) {
	partition, keys, firstChildID := record.Partition, record.SplitKeys, record.FirstChildId
	if len(keys) == 0 {
		keys, firstChildID, err = r.computeSplitKeys(ctx, record)
	}
	if err == nil {
		split := &protocol.Split{Keys: keys, LeaderStoreIds: r.listPieceLeaders(record)}
		for index := range keys {
			split.ChildIds = append(split.ChildIds, firstChildID+uint64(index))
		}
		_, err = r.callPartitionLeader(ctx, partition, adminTimeout, &protocol.AdminRequest{Operation: &protocol.AdminRequest_Split{Split: split}})
	}

	r.state.mu.Lock()
	defer r.state.mu.Unlock()
	if entry := r.state.directory.byID[partition.PartitionId]; err != nil && (entry == nil || bytes.Compare(entry.route.Partition.End, partition.End) >= 0) {
		return 0, err
	}
	pieces := r.state.directory.listSpan(partition.Start, partition.End)
	divideSizes(pieces)
	return max(len(pieces), len(keys)+1), nil
}

// listPieceLeaders returns protocol.Split.LeaderStoreIds. The parent's leader is last, since it keeps the first piece.
func (r *operatorRunner) listPieceLeaders(record *protocol.OperatorRecord) []uint64 {
	r.state.mu.Lock()
	defer r.state.mu.Unlock()
	entry := r.state.directory.byID[record.Partition.PartitionId]
	if entry == nil || (!record.Urgent && record.HotKey == nil) {
		return nil
	}
	storeIDs := slices.DeleteFunc(record.Partition.ListVoterStoreIDs(), func(storeID uint64) bool {
		state := r.state.stores.byID[storeID]
		return state == nil || state.record.Draining || r.state.stores.getPlacementState(state) != placement.StoreUp ||
			state.statistics.GetIsCatchingUp() || state.statistics.GetDiskFull() || state.statistics.GetSlowReason() != ""
	})
	leaderCount := slices.Index(storeIDs, entry.route.LeaderStoreId) + 1
	return slices.Concat(storeIDs[leaderCount:], storeIDs[:leaderCount])
}

// divideSizes spreads the parent's size evenly over pieces that have not
// reported yet, so that the planner does not split the first piece again.
func divideSizes(pieces []*directoryEntry) {
	if len(pieces) == 0 || !pieces[0].isSizeEstimated {
		return
	}
	pieceBytes := pieces[0].sizeBytes / uint64(len(pieces))
	for _, piece := range pieces {
		if piece.isSizeEstimated {
			piece.sizeBytes = pieceBytes
		}
	}
}

func (r *operatorRunner) computeSplitKeys(ctx context.Context, record *protocol.OperatorRecord) (keys [][]byte, firstChildID uint64, err error) {
	response, err := r.callPartitionLeader(ctx, record.Partition, scanTimeout, &protocol.AdminRequest{
		Operation: &protocol.AdminRequest_ComputeSplitKeys{ComputeSplitKeys: &protocol.ComputeSplitKeys{PieceBytes: record.PieceBytes}},
	})
	if err != nil {
		return nil, 0, err
	}
	if len(response.SplitKeys) == 0 {
		return nil, 0, errors.New("no split key: all rows have the same hash vector")
	}
	err = r.state.commitUpdate(ctx, func(u *update) error {
		firstChildID = u.allocatePartitionIDs(len(response.SplitKeys))
		return nil
	})
	return response.SplitKeys, firstChildID, err
}

func (r *operatorRunner) executeMerge(ctx context.Context, record *protocol.OperatorRecord) error {
	_, err := r.callPartitionLeader(ctx, record.Partition, mergeTimeout, &protocol.AdminRequest{
		Operation: &protocol.AdminRequest_Merge{Merge: &protocol.Merge{Right: record.Right}},
	})
	if route := r.state.findRoute(record.Partition.PartitionId); route != nil && bytes.Compare(route.Partition.End, record.Partition.End) > 0 {
		return nil
	}
	return cmp.Or(err, errors.New("the merge was aborted"))
}

func (r *operatorRunner) executeMove(running *operator) error {
	record := running.record
	reconfigure, err := r.newReconfigure(record)
	if err != nil {
		return err
	}
	var stall stallDetector
	for {
		// The move itself advances the generation, so only the span must match.
		route := r.state.findRoute(record.Partition.PartitionId)
		if route == nil || !bytes.Equal(route.Partition.End, record.Partition.End) {
			return errPartitionChanged
		}
		if err := r.state.saveSoleVoterRoute(running.ctx, route.Partition); err != nil {
			return err
		}
		response, err := r.callPartitionLeader(running.ctx, route.Partition, adminTimeout, &protocol.AdminRequest{
			Operation: &protocol.AdminRequest_Reconfigure{Reconfigure: reconfigure},
		})
		switch {
		case errors.Is(err, errStaleGeneration):
			_ = wait.Sleep(running.ctx, minAdminBackoff)
			response = &protocol.AdminResponse{Progress: running.progress}
		case err != nil || response.Done:
			return err
		}
		if err := r.recordProgress(running, &stall, route.Partition.Generation, response.GetProgress()); err != nil {
			return err
		}
	}
}

func (r *operatorRunner) newReconfigure(record *protocol.OperatorRecord) (*protocol.Reconfigure, error) {
	r.state.mu.Lock()
	defer r.state.mu.Unlock()
	reconfigure := &protocol.Reconfigure{LeaderStoreId: record.LeaderStoreId, Urgent: record.Urgent, RetiredLearnerId: record.RetiredLearnerId}
	for _, members := range []struct {
		storeIDs []uint64
		role     protocol.ReplicaRole
		mode     protocol.LogVoterMode
	}{
		{storeIDs: record.Voters}, {storeIDs: record.Learners, role: protocol.ReplicaRole_ROLE_LEARNER},
		{storeIDs: record.LogVoters, mode: record.LogVoterMode},
	} {
		for _, storeID := range members.storeIDs {
			address := record.Partition.FindReplicaOnStore(storeID).GetAddress()
			if state := r.state.stores.byID[storeID]; state != nil {
				address = state.record.Address
			} else if address == "" {
				return nil, fmt.Errorf("store %d was removed", storeID)
			}
			reconfigure.Replicas = append(reconfigure.Replicas, &protocol.Replica{StoreId: storeID, Address: address, Role: members.role, LogVoterMode: members.mode})
		}
	}
	return reconfigure, nil
}

func (s *clusterState) findRoute(partitionID uint64) *protocol.Route {
	s.mu.Lock()
	defer s.mu.Unlock()
	if entry := s.directory.byID[partitionID]; entry != nil {
		return entry.route
	}
	return nil
}

// callPartitionLeader sends request for the given generation of a partition
// until its leader answers. A follower relays to a leader that this controller cannot reach.
func (r *operatorRunner) callPartitionLeader(ctx context.Context, partition *protocol.Descriptor, timeout time.Duration, request *protocol.AdminRequest) (*protocol.AdminResponse, error) {
	request.PartitionId, request.ExpectedGeneration = partition.PartitionId, partition.Generation
	startTime, backoff := time.Now(), minAdminBackoff
	var failedStoreID uint64
	silentReplicas := map[uint64]*protocol.Replica{} // By store id.
	for attempt := 0; ; attempt++ {
		route := r.state.findRoute(partition.PartitionId)
		if route == nil {
			return nil, errPartitionChanged
		}
		if route.Partition.Generation != partition.Generation {
			return nil, errStaleGeneration
		}
		replica := partition.FindReplicaOnStore(route.LeaderStoreId)
		if replica == nil || replica.StoreId == failedStoreID {
			replicas := r.state.listCallableReplicas(partition, route.LeaderStoreId)
			replica = replicas[attempt%len(replicas)]
		}
		response, err := r.state.callStore(ctx, replica, timeout, request)
		switch code := response.GetFailure().GetCode(); {
		case err == nil || code == protocol.FailureCode_INVALID_REQUEST:
			return response, err
		case code == protocol.FailureCode_UNAVAILABLE && request.GetMerge() != nil:
			// Each attempt can freeze the right partition, so the caller backs off.
			return nil, err
		case ctx.Err() != nil || time.Since(startTime) > leaderSearchTimeout:
			return nil, err
		case code == protocol.FailureCode_STALE_GENERATION:
			return nil, fmt.Errorf("%w: %w", errStaleGeneration, err)
		}
		if response == nil {
			silentReplicas[replica.StoreId] = replica
		} else if routes := response.Failure.GetRoutes(); len(routes) > 0 {
			if leader := silentReplicas[routes[0].LeaderStoreId]; leader != nil && leader != replica {
				r.state.rows.RelayIfUnreachable(leader, replica)
			}
		}
		failedStoreID = replica.StoreId
		_ = wait.Sleep(ctx, backoff)
		backoff = min(2*backoff, maxAdminBackoff)
	}
}

// listCallableReplicas returns the replicas with rows, except absent ones that are not known to lead. A call of a silent store takes its whole timeout.
func (s *clusterState) listCallableReplicas(partition *protocol.Descriptor, leaderStoreID uint64) []*protocol.Replica {
	s.mu.Lock()
	defer s.mu.Unlock()
	replicas := slices.DeleteFunc(slices.Clone(partition.ListDataReplicas()), func(replica *protocol.Replica) bool {
		state := s.stores.byID[replica.StoreId]
		return replica.StoreId != leaderStoreID && state != nil && s.stores.getPlacementState(state) >= placement.StoreAbsent
	})
	if len(replicas) == 0 {
		return partition.ListDataReplicas()
	}
	return replicas
}

// callStore sends request once and merges the routes of the response into the
// directory. A failure is returned both in the response and as an error.
func (s *clusterState) callStore(ctx context.Context, replica *protocol.Replica, timeout time.Duration, request *protocol.AdminRequest) (*protocol.AdminResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response := &protocol.AdminResponse{}
	if err := s.controller.pool.Call(ctx, transport.NewTarget(replica), protocol.MethodAdmin, request, response); err != nil {
		return nil, fmt.Errorf("store %d: %w", replica.StoreId, err)
	}
	s.mu.Lock()
	for _, route := range append(response.Routes, response.Failure.GetRoutes()...) {
		if s.acceptDescriptor(route.Partition, nil) {
			s.directory.mergeRoute(route)
		}
	}
	s.mu.Unlock()
	if failure := response.Failure; failure != nil {
		return response, fmt.Errorf("store %d: %s: %s", replica.StoreId, failure.Code, failure.Message)
	}
	return response, nil
}
