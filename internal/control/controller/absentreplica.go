package controller

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
)

const stopCheckTimeout = time.Second

// stopChecker finds the stores whose process has ended. It dials each address once, and is safe for concurrent use.
type stopChecker struct {
	network transport.Network
	results sync.Map // Of *stopResult, by address.
}

type stopResult struct {
	done      chan struct{} // Closed once isStopped is set.
	isStopped bool
}

// isStopped reports whether address has refused a connection. A store that is paused or cut off does not.
func (c *stopChecker) isStopped(ctx context.Context, address string) bool {
	// Not sync.OnceValue: a wait for its mutex would stop the virtual clock of a simulation.
	entry, isStarted := c.results.LoadOrStore(address, &stopResult{done: make(chan struct{})})
	result := entry.(*stopResult)
	if !isStarted {
		ctx, cancel := context.WithTimeout(ctx, stopCheckTimeout)
		defer cancel()
		connection, err := c.network.Dial(ctx, address)
		if err == nil {
			_ = connection.Close()
		}
		result.isStopped = errors.Is(err, syscall.ECONNREFUSED)
		close(result.done)
	}
	<-result.done
	return result.isStopped
}

// addAbsentLearner gives a new partition of replication factor 3 that only two stores have created an absent
// store as its learner. missing holds the voters that have not created it.
//
// After a restart, an absent voter cannot prove that it has never voted in the partition, so it would wait for
// both others. A learner can substitute for either. The quorum is the same two stores in both cases.
// A voter whose process may still run keeps its vote, because it has that proof, and a promotion needs the controllers.
func (j *schemaJob) addAbsentLearner(ctx context.Context, partition *protocol.Descriptor, missing []*protocol.Replica, checker *stopChecker) {
	record := &protocol.OperatorRecord{Partition: partition}
	for _, replica := range missing {
		record.Learners = append(record.Learners, replica.StoreId)
	}
	record.Voters = subtractIDs(partition.ListVoterStoreIDs(), record.Learners)
	if len(record.Voters) != 2 || slices.ContainsFunc(missing, func(replica *protocol.Replica) bool { return !checker.isStopped(ctx, replica.Address) }) {
		return
	}
	if len(record.Learners) == 0 {
		absentIDs := subtractIDs(j.state.listAbsentStoreIDs(), record.Voters)
		if len(absentIDs) == 0 {
			return
		}
		record.Learners = []uint64{absentIDs[partition.PartitionId%uint64(len(absentIDs))]}
	}
	// The partition serves without this change, and the planner completes an interrupted one.
	runner := operatorRunner{state: j.state}
	if err := runner.executeMove(&operator{record: record, ctx: ctx}); err != nil && ctx.Err() == nil {
		j.state.logger.Warn("cannot make an absent store a learner of a new partition",
			"partition", partition.PartitionId, "store", record.Learners[0], "error", err)
	}
}

// listAbsentStoreIDs returns the stores that may return and supply a third replica.
// Those are the down stores, or else the dead ones, which are less likely to return.
func (s *clusterState) listAbsentStoreIDs() (storeIDs []uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, liveness := range []protocol.StoreState{protocol.StoreState_STORE_DOWN, protocol.StoreState_STORE_DEAD} {
		for _, state := range s.stores.listStores() {
			if s.cluster.Settings.ReplicationFactor > 2 && !state.record.Draining && s.stores.getLiveness(state) == liveness {
				storeIDs = append(storeIDs, state.record.StoreId)
			}
		}
		if len(storeIDs) > 0 {
			break
		}
	}
	return storeIDs
}
