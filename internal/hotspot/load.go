package hotspot

import "github.com/hotsplit/hotsplit/internal/protocol"

// A load unit is the CPU cost of one small write on one replica. The weights
// are rough: placement only compares loads with each other.
const (
	// ReadCost is the load of one small read, which only the leader serves.
	ReadCost = 0.5
	// LeaderWriteOverhead is what a write costs the leader beyond what it costs a
	// follower: the client's request and the messages to the followers.
	LeaderWriteOverhead = 0.5
	// bytesPerUnit is the request size that costs as much as one more request.
	bytesPerUnit = 4096
	// maxCountedBytes caps the size of a request. Larger ones belong to scans and
	// bulk loads, which move on before a split or move could help.
	maxCountedBytes = 2 * bytesPerUnit
)

func getUnitCount(requestCount, byteCount float64) float64 {
	return requestCount + min(byteCount, requestCount*maxCountedBytes)/bytesPerUnit
}

// GetWriteLoad returns the load that every replica of a partition carries, in
// load units per second. load may be nil.
func GetWriteLoad(load *protocol.PartitionLoad) float64 {
	return getUnitCount(load.GetWritesPerSecond(), load.GetWriteBytesPerSecond())
}

// GetReadLoad returns the load of a partition's reads. load may be nil.
func GetReadLoad(load *protocol.PartitionLoad) float64 {
	return ReadCost * getUnitCount(load.GetReadsPerSecond(), load.GetReadBytesPerSecond())
}

// GetLoad returns a partition's whole load, in the unit of HotPrefix.Load.
func GetLoad(load *protocol.PartitionLoad) float64 {
	return GetWriteLoad(load) + GetReadLoad(load)
}
