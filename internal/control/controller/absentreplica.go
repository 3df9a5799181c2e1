package controller

import (
	"context"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/control/placement"
)

// demoteAbsentVoter makes the voter that has not created a new partition of replication factor 3 its learner.
// If the partition began with a learner, which has created it instead, that one is promoted.
//
// After a restart, an absent voter cannot prove that it has never voted in the partition, so it would wait for
// both others. A learner can substitute for either, and the leader promotes it even without the controllers.
func (j *schemaJob) demoteAbsentVoter(ctx context.Context, partition *protocol.Descriptor, missing []*protocol.Replica) {
	if len(missing) != 1 || len(partition.Replicas) != 3 || !missing[0].IsOldVoter() {
		return
	}
	record := &protocol.OperatorRecord{Partition: partition, Learners: []uint64{missing[0].StoreId}}
	for _, replica := range partition.Replicas {
		if replica != missing[0] {
			record.Voters = append(record.Voters, replica.StoreId)
		}
	}
	// The partition serves without this change, and the planner completes an interrupted one.
	runner := operatorRunner{state: j.state}
	if err := runner.executeMove(&operator{record: record, ctx: ctx}); err != nil && ctx.Err() == nil {
		j.state.logger.Warn("cannot make an absent store a learner of a new partition",
			"partition", partition.PartitionId, "store", record.Learners[0], "error", err)
	}
}

// addAbsentStore extends the voters of a new partition by the store of a zone that is down, or two voters by one that may
// return and supply a third replica. That is a down store, or else a dead one, which is less likely to return. The caller holds mu.
func (s *clusterState) addAbsentStore(initial placement.InitialPartition, partitionID uint64) []uint64 {
	storeIDs := initial.StoreIDs
	if initial.AbsentStoreID != 0 {
		return append(storeIDs, initial.AbsentStoreID)
	}
	if len(storeIDs) != 2 {
		return storeIDs
	}
	for _, liveness := range []protocol.StoreState{protocol.StoreState_STORE_DOWN, protocol.StoreState_STORE_DEAD} {
		var absentIDs []uint64
		for _, state := range s.stores.listStores() {
			if !state.record.Draining && s.stores.getLiveness(state) == liveness {
				absentIDs = append(absentIDs, state.record.StoreId)
			}
		}
		if absentIDs = subtractIDs(absentIDs, storeIDs); len(absentIDs) > 0 {
			return append(storeIDs, absentIDs[partitionID%uint64(len(absentIDs))])
		}
	}
	return storeIDs
}
