package loadhistory

import (
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// Rates are the requests of a table group.
type Rates struct{ writesPerSecond, readsPerSecond float64 }

// EstimateLoads divides the requests that a table group has lost since previous among its unmeasured partitions.
// previous is its last result, by group id.
func EstimateLoads(partitions []Partition, previous map[uint32]Rates) map[uint32]Rates {
	current, unmeasured := map[uint32]Rates{}, map[uint32][]*Partition{}
	for index, partition := range partitions {
		groupID := hashvector.GetGroupID(partition.Route.Partition.Start)
		if partition.IsUnmeasured {
			unmeasured[groupID] = append(unmeasured[groupID], &partitions[index])
		} else if load := partition.Load; load != nil {
			sum := current[groupID]
			current[groupID] = Rates{sum.writesPerSecond + load.WritesPerSecond, sum.readsPerSecond + load.ReadsPerSecond}
		}
	}
	for groupID, members := range unmeasured {
		measured, count := current[groupID], float64(len(members))
		total := Rates{max(measured.writesPerSecond, previous[groupID].writesPerSecond), max(measured.readsPerSecond, previous[groupID].readsPerSecond)}
		load := &protocol.PartitionLoad{
			WritesPerSecond: (total.writesPerSecond - measured.writesPerSecond) / count, ReadsPerSecond: (total.readsPerSecond - measured.readsPerSecond) / count,
		}
		for _, partition := range members {
			partition.Load = load
		}
		current[groupID] = total
	}
	return current
}
