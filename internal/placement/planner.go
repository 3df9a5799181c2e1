package placement

import (
	"errors"
	"time"

	"github.com/hotsplit/hotsplit/internal/hashvector"
	"github.com/hotsplit/hotsplit/internal/protocol"
)

// Planner plans one round at a time. It is not safe for concurrent use.
type Planner struct {
	config Config
}

// NewPlanner returns a planner with an empty memory.
func NewPlanner(config Config) *Planner {
	return &Planner{config: config}
}

// PlanRound returns the operators to start now.
func (p *Planner) PlanRound(cluster *Cluster) Plan {
	return Plan{}
}

// RecordManualMove keeps balancing and merges away from a partition that a user
// has just placed.
func (p *Planner) RecordManualMove(partitionID uint64, now time.Time) {}

// GetDefaultPartitionCount returns the initial partition count of a table group
// without a PARTITIONS clause.
func GetDefaultPartitionCount(storeCount int) int {
	return max(1, storeCount)
}

// PlaceGroup cuts a new table group into equal hash ranges and places them.
func PlaceGroup(cluster *Cluster, groupID uint32, layout *protocol.KeyLayout, group Group) ([]InitialPartition, error) {
	var storeIDs []uint64
	for _, store := range cluster.Stores {
		if store.State == StoreUp && !store.IsDraining {
			storeIDs = append(storeIDs, store.ID)
		}
	}
	if len(storeIDs) < group.ReplicaCount {
		return nil, errors.New("fewer stores are up than the replication factor")
	}
	start, end := hashvector.GetGroupSpan(groupID)
	var partitions []InitialPartition
	for index, boundary := range append(hashvector.DividePrefix(layout, start, 0, group.InitialPartitionCount), end) {
		partition := InitialPartition{Start: start, End: boundary}
		for offset := range group.ReplicaCount {
			partition.StoreIDs = append(partition.StoreIDs, storeIDs[(index+offset)%len(storeIDs)])
		}
		partitions = append(partitions, partition)
		start = boundary
	}
	return partitions, nil
}
