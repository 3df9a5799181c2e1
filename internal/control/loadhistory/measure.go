package loadhistory

import (
	"bytes"
	"encoding/binary"
	"math"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/hotspot"
)

const (
	// positionCount is the resolution of GroupLoad.BandStarts.
	positionCount = 1 << 16
	// Narrow partitions that start in one cell share a band. The groups of a sample share totalCellCount.
	totalCellCount    = 256
	maxGroupCellCount = 128
	// A value is highlighted from highlightShare of the load, or if it is split. The page has the same rule.
	highlightShare = 0.12
	// Below minMeanLoad, differences between stores are random.
	minMeanLoad   = 20
	maxLabelBytes = 160
)

// Partition is a route and its load, which is nil if it is idle or unknown.
type Partition struct {
	Route *protocol.Route
	Load  *protocol.PartitionLoad
	// IsUnmeasured marks a partition without a Load that a split or merge has just made.
	IsUnmeasured bool
}

// RecordStatements sets the latencies and the error rate of sample.
func RecordStatements(sample *protocol.LoadSample, counts *protocol.StatementCounts) {
	sample.ReadP99, sample.WriteP99 = getP99Milliseconds(counts.Reads), getP99Milliseconds(counts.Writes)
	sample.ErrorsPerSecond = 1000 * float32(counts.ErrorCount) / float32(sample.EndTime-sample.StartTime)
}

// RecordEvents keeps the most important of events in sample, and counts the moves.
func RecordEvents(sample *protocol.LoadSample, events []*protocol.ClusterEvent) {
	for _, event := range events {
		if event.Error != "" {
			continue
		}
		switch event.Kind {
		case "move", "leader", "merge":
			sample.MoveCount++
		case "split", "zone", "availability", "store", "controller", "router", "feed":
			sample.Events = append(sample.Events, event)
		}
	}
	sample.Events = selectEvents(sample.Events, maxEventCount)
}

// RecordLoad sets the load of overview.Sample and overview.Stores. partitions are in key order.
func RecordLoad(overview *protocol.Overview, partitions []Partition, values []*protocol.HotValue) {
	sample := overview.Sample
	sample.HasLoad = true
	var highlighted []*protocol.HotValue
	for _, value := range values {
		sample.Values = append(sample.Values, &protocol.ValueLoad{
			GroupId: value.GroupId, Hashes: bytes.Clone(value.Prefix[hashvector.GroupPrefixLength:]),
			Label: formatLabel(value), Share: float32(value.Share), IsUnsplittable: value.Unsplittable,
			PartitionCount: uint32(len(value.PartitionIds)), StoreCount: value.StoreCount,
		})
		if value.Share >= highlightShare || len(value.PartitionIds) > 1 {
			highlighted = append(highlighted, value)
		}
	}
	sample.Values = selectValues(sample.Values)
	recordGroups(sample, partitions, overview.GroupNames)
	recordStores(overview.Stores, partitions, highlighted)
	sample.LoadRatio = getLoadRatio(overview.Stores)
}

// formatLabel adds the hash to a truncated label, so that different values never get the same one.
func formatLabel(value *protocol.HotValue) string {
	var pairs []string
	for index, name := range value.ColumnNames {
		pairs = append(pairs, name+" = "+value.ColumnValues[index])
	}
	label, hash := strings.Join(pairs, ", "), "hash "+hashvector.FormatBoundary(value.GroupId, value.Prefix)
	if label == "" {
		return hash
	}
	if len(label) > maxLabelBytes {
		return TruncateLabel(label) + " (" + hash + ")"
	}
	return TruncateLabel(label)
}

// TruncateLabel returns valid UTF-8, and ends a long label between two characters.
func TruncateLabel(label string) string {
	if len(label) > maxLabelBytes {
		label = strings.ToValidUTF8(label[:maxLabelBytes], "") + "…"
	}
	return strings.ToValidUTF8(label, "\uFFFD")
}

func recordGroups(sample *protocol.LoadSample, partitions []Partition, names map[uint32]string) {
	members := map[uint32][]Partition{}
	for len(partitions) > 0 {
		groupID, count := hashvector.GetGroupID(partitions[0].Route.Partition.Start), 0
		var writeRate, readRate float64
		for _, partition := range partitions {
			if hashvector.GetGroupID(partition.Route.Partition.Start) != groupID {
				break
			}
			writeRate += partition.Load.GetWritesPerSecond()
			readRate += partition.Load.GetReadsPerSecond()
			count++
		}
		sample.WritesPerSecond += float32(writeRate)
		sample.ReadsPerSecond += float32(readRate)
		group := &protocol.GroupLoad{GroupId: groupID, Name: names[groupID], RequestsPerSecond: float32(writeRate + readRate)}
		sample.Groups = append(sample.Groups, group)
		members[groupID], partitions = partitions[:count], partitions[count:]
	}
	sample.Groups = selectGroups(sample.Groups)
	for _, group := range sample.Groups {
		cellCount := min(maxGroupCellCount, totalCellCount/len(sample.Groups))
		recordBands(group, members[group.GroupId], uint32(positionCount/cellCount))
	}
}

func recordBands(group *protocol.GroupLoad, partitions []Partition, cellWidth uint32) {
	for _, partition := range partitions {
		descriptor := partition.Route.Partition
		start, end := getPosition(group.GroupId, descriptor.Start), getPosition(group.GroupId, descriptor.End)
		rate := uint32(math.Round(partition.Load.GetWritesPerSecond() + partition.Load.GetReadsPerSecond()))
		if busiest := group.BusiestPartitions; rate > 0 && (len(busiest) < maxBusyPartitionCount || rate > busiest[len(busiest)-1].Rate) {
			group.BusiestPartitions = selectBusyPartitions(append(busiest, &protocol.BusyPartition{
				PartitionId: descriptor.PartitionId, Start: start, Rate: rate,
				LeaderStoreId: partition.Route.LeaderStoreId, VoterStoreIds: descriptor.ListVoterStoreIDs(),
			}))
		}
		switch last := len(group.BandStarts) - 1; {
		case last >= 0 && end-start < cellWidth && group.BandStarts[last]/cellWidth == start/cellWidth:
			group.BandRates[last] = max(group.BandRates[last], rate)
		case last >= 0 && group.BandStarts[last] == start: // The pieces of a value have no width.
			group.BandRates[last] = rate
		default:
			group.BandStarts, group.BandRates = append(group.BandStarts, start), append(group.BandRates, rate)
		}
	}
}

func getPosition(groupID uint32, boundary []byte) uint32 {
	var padded [hashvector.GroupPrefixLength + 2]byte
	copy(padded[:], boundary)
	if hashvector.GetGroupID(padded[:]) != groupID {
		return positionCount
	}
	return uint32(binary.BigEndian.Uint16(padded[hashvector.GroupPrefixLength:]))
}

func isRunning(store *protocol.StoreLoad) bool {
	return store.State == "up" || store.State == "draining"
}

func recordStores(stores []*protocol.StoreLoad, partitions []Partition, highlighted []*protocol.HotValue) {
	runningStores := map[uint64]*protocol.StoreLoad{}
	for _, store := range stores {
		if isRunning(store) {
			runningStores[store.StoreId] = store
		}
	}
	for _, partition := range partitions {
		if partition.Load == nil {
			continue
		}
		hotShare := getHotShare(partition, highlighted)
		for _, replica := range partition.Route.Partition.ListDataReplicas() {
			if store := runningStores[replica.StoreId]; store != nil && replica.IsOldVoter() {
				load := hotspot.GetWriteLoad(partition.Load)
				if replica.StoreId == partition.Route.LeaderStoreId {
					load = hotspot.GetLoad(partition.Load) + hotspot.LeaderWriteOverhead*load
				}
				store.Load += float32(load)
				store.HotLoad += float32(load * hotShare)
			}
		}
	}
}

// getHotShare returns the fraction of the partition's load that values cause.
func getHotShare(partition Partition, values []*protocol.HotValue) float64 {
	hotLoad := 0.0
	for _, value := range values {
		if len(value.PartitionIds) > 1 && bytes.HasPrefix(partition.Route.Partition.Start, value.Prefix) {
			return 1
		}
		for _, hot := range partition.Load.HotPrefixes {
			if bytes.Equal(value.Prefix, hot.Prefix) {
				hotLoad += hot.Load
			}
		}
	}
	return hotLoad / max(hotLoad, hotspot.GetLoad(partition.Load), 1)
}

func getLoadRatio(stores []*protocol.StoreLoad) float32 {
	var total, highest, runningCount float32
	for _, store := range stores {
		if isRunning(store) {
			total, highest, runningCount = total+store.Load, max(highest, store.Load), runningCount+1
		}
	}
	if total <= minMeanLoad*runningCount {
		return 0
	}
	return highest * runningCount / total
}
