package placement

import (
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// cachedRoute holds the fields of a Route that every round reads. Reading them from
// the Route takes seven cache misses. See journal/balancing.md.
type cachedRoute struct {
	route                      *protocol.Route
	descriptor                 *protocol.Descriptor
	partitionID, leaderStoreID uint64
	groupID                    uint32
	replicas                   []cachedReplica // Those with rows.
	logOnlyReplicas            []*protocol.Replica
	valuePrefix                []byte // See findContainingValue.
	// nextHistory belongs to the partition that followed this one in the last round.
	nextHistory *partitionHistory
}

type cachedReplica struct {
	storeID                   uint64
	isStableVoter, isNewVoter bool
}

// findHistory returns the history of reports[0] with its cachedRoute up to date, or nil
// if its group is not managed. previous is the last result in this round, or nil.
func (r *round) findHistory(reports []Partition, previous *partitionHistory) (*partitionHistory, Group) {
	route := reports[0].Route
	var history *partitionHistory
	if previous != nil {
		history = previous.nextHistory
	}
	if history != nil && history.route == route && history.roundNumber == r.roundNumber-1 {
		if group, isManaged := r.cluster.Groups[history.groupID]; isManaged {
			history.roundNumber = r.roundNumber
			return history, group
		}
	}
	descriptor := route.Partition
	groupID := hashvector.GetGroupID(descriptor.Start)
	group, isManaged := r.cluster.Groups[groupID]
	if !isManaged {
		return nil, group
	}
	history = r.loadHistory(reports, r.now)
	if previous != nil {
		previous.nextHistory = history
	}
	history.route, history.descriptor, history.groupID = route, descriptor, groupID
	history.partitionID, history.leaderStoreID = descriptor.PartitionId, route.LeaderStoreId
	history.valuePrefix = findContainingValue(descriptor)
	replicas := descriptor.ListDataReplicas()
	history.replicas, history.logOnlyReplicas = make([]cachedReplica, len(replicas)), listLogOnlyReplicas(descriptor)
	for index, replica := range replicas {
		isStableVoter := replica.Role == protocol.ReplicaRole_ROLE_VOTER
		history.replicas[index] = cachedReplica{replica.StoreId, isStableVoter, replica.IsNewVoter()}
	}
	return history, group
}
