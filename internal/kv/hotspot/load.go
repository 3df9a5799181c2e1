package hotspot

import "github.com/hotsplit/hotsplit/internal/base/protocol"

// A load unit is the CPU time of one small write on a follower. The weights are marginal store
// CPU times from scripts/measure-cost.sh; journal/load-model.md has the measurements.
const (
	// ReadCost is the load of one small read, which only the leader serves.
	ReadCost = 1.0
	// LeaderWriteOverhead is what a write costs the leader beyond what it costs a
	// follower: the client's request and the messages to the followers.
	LeaderWriteOverhead = 1.3
	// scannedKeyCost is what each visited key adds to the ReadCost of a scan.
	scannedKeyCost = 0.1
	// bytesPerUnit is the request size that costs as much as one more request.
	bytesPerUnit = 2048
	// These cap the cost of a request. Larger ones belong to dumps and bulk loads,
	// which move on before a split or move could help.
	maxCountedBytes    = 8 << 10
	maxCountedKeyCount = 256
)

func getUnitCount(requestCount, byteCount float64) float64 {
	return requestCount + min(byteCount, requestCount*maxCountedBytes)/bytesPerUnit
}

// GetWriteLoad returns the load that every replica of a partition carries, in
// load units per second. load may be nil.
func GetWriteLoad(load *protocol.PartitionLoad) float64 {
	return getUnitCount(load.GetWritesPerSecond(), load.GetWriteBytesPerSecond())
}

// GetReadLoad returns the load of a partition's reads, without its scans. load may be nil.
func GetReadLoad(load *protocol.PartitionLoad) float64 {
	readCount := max(0, load.GetReadsPerSecond()-load.GetScansPerSecond())
	return ReadCost * getUnitCount(readCount, load.GetReadBytesPerSecond())
}

// GetLoad returns a partition's whole load, in the unit of HotPrefix.Load.
func GetLoad(load *protocol.PartitionLoad) float64 {
	return GetWriteLoad(load) + GetReadLoad(load) + load.GetScanLoad()
}

// GetClusterLoad returns the sum of a partition's loads on the stores of its replicaCount replicas. load may be nil.
func GetClusterLoad(load *protocol.PartitionLoad, replicaCount int) float64 {
	return addReplicationLoad(GetLoad(load), GetWriteLoad(load), replicaCount)
}

func addReplicationLoad(totalLoad, writeLoad float64, replicaCount int) float64 {
	return totalLoad + writeLoad*(LeaderWriteOverhead+float64(replicaCount-1))
}
