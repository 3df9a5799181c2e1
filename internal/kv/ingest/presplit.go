package ingest

import "github.com/hotsplit/hotsplit/internal/base/protocol"

// minPresplitCount is the least number of partitions worth creating up front.
// Smaller groups start with the cluster's default and split as they fill.
const minPresplitCount = 16

// maxPresplitCountPerStore keeps a table within the initial replicas that the controller allows on a store.
const maxPresplitCountPerStore = 1024

// ChoosePartitionCount returns the CreateTable.PartitionCount at which groupBytes fill half of each partition, or 0 for the default.
func ChoosePartitionCount(groupBytes uint64, status *protocol.ClusterStatus) uint32 {
	halfFullCount := 2 * groupBytes / max(1, status.Settings.GetMaxPartitionBytes())
	if halfFullCount < max(minPresplitCount, 4*uint64(len(status.Stores))) {
		return 0
	}
	return uint32(min(halfFullCount, maxPresplitCountPerStore*uint64(len(status.Stores)), 1<<16))
}
