package controller

import (
	"context"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// addAbsentLearner gives a new partition of replication factor 3 that only two stores have created an absent
// store as its learner. missing holds the voters that have not created it.
//
// After a restart, an absent voter cannot prove that it has never voted in the partition, so it would wait for
// both others. A learner can substitute for either. The quorum is the same two stores in both cases.
func (j *schemaJob) addAbsentLearner(ctx context.Context, partition *protocol.Descriptor, missing []*protocol.Replica) {
	record := &protocol.OperatorRecord{Partition: partition}
	for _, replica := range missing {
		record.Learners = append(record.Learners, replica.StoreId)
	}
	record.Voters = subtractIDs(partition.ListVoterStoreIDs(), record.Learners)
	if len(record.Voters) != 2 {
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
func (s *clusterState) listAbsentStoreIDs() (storeIDs []uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	absentStates := []protocol.StoreState{protocol.StoreState_STORE_DOWN, protocol.StoreState_STORE_DEAD}
	for _, state := range s.stores.listStores() {
		if s.cluster.Settings.ReplicationFactor > 2 && !state.record.Draining && slices.Contains(absentStates, s.stores.getLiveness(state)) {
			storeIDs = append(storeIDs, state.record.StoreId)
		}
	}
	return storeIDs
}
