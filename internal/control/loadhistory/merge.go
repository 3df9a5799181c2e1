package loadhistory

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// These bound the size of a sample.
const (
	maxGroupCount = 16
	maxValueCount = 12
	maxEventCount = 6
	// maxBusyPartitionCount applies to each group.
	maxBusyPartitionCount = 3
)

// mergeSamples returns a new sample that covers a and its successor b.
func mergeSamples(a, b *protocol.LoadSample) *protocol.LoadSample {
	weight := float32(b.EndTime-b.StartTime) / float32(b.EndTime-a.StartTime)
	getMean := func(earlier, later float32) float32 { return earlier + (later-earlier)*weight }
	return &protocol.LoadSample{
		StartTime: a.StartTime, EndTime: b.EndTime, HasLoad: b.HasLoad,
		WritesPerSecond:  getMean(a.WritesPerSecond, b.WritesPerSecond),
		ReadsPerSecond:   getMean(a.ReadsPerSecond, b.ReadsPerSecond),
		ErrorsPerSecond:  getMean(a.ErrorsPerSecond, b.ErrorsPerSecond),
		LoadRatio:        max(a.LoadRatio, b.LoadRatio),
		ReadP99:          max(a.ReadP99, b.ReadP99),
		WriteP99:         max(a.WriteP99, b.WriteP99),
		UnavailableCount: max(a.UnavailableCount, b.UnavailableCount),
		DownNodeCount:    max(a.DownNodeCount, b.DownNodeCount),
		MoveCount:        a.MoveCount + b.MoveCount,
		Groups:           mergeGroups(a.Groups, b.Groups, getMean),
		Values:           selectValues(slices.Concat(a.Values, b.Values)),
		Events:           selectEvents(slices.Concat(a.Events, b.Events), maxEventCount),
	}
}

func mergeGroups(earlier, later []*protocol.GroupLoad, getMean func(a, b float32) float32) []*protocol.GroupLoad {
	findGroup := func(groups []*protocol.GroupLoad, groupID uint32) *protocol.GroupLoad {
		for _, group := range groups {
			if group.GroupId == groupID {
				return group
			}
		}
		return nil
	}
	var merged []*protocol.GroupLoad
	for _, group := range slices.Concat(later, earlier) {
		if findGroup(merged, group.GroupId) == nil {
			a, b := findGroup(earlier, group.GroupId), findGroup(later, group.GroupId)
			merged = append(merged, &protocol.GroupLoad{
				GroupId: group.GroupId, RequestsPerSecond: getMean(a.GetRequestsPerSecond(), b.GetRequestsPerSecond()),
				BandStarts: group.BandStarts, BandRates: mergeBandRates(group, a), Name: group.Name,
				BusiestPartitions: selectBusyPartitions(slices.Concat(a.GetBusiestPartitions(), b.GetBusiestPartitions())),
			})
		}
	}
	return selectGroups(merged)
}

// mergeBandRates returns, for each band of group, the highest rate of it and the bands of other that overlap it.
func mergeBandRates(group, other *protocol.GroupLoad) []uint32 {
	rates := slices.Clone(group.BandRates)
	for index, otherIndex := 0, 0; index < len(rates) && otherIndex < len(other.GetBandRates()); {
		rates[index] = max(rates[index], other.BandRates[otherIndex])
		end, otherEnd := getBandEnd(group, index), getBandEnd(other, otherIndex)
		if end <= otherEnd {
			index++
		}
		if otherEnd <= end {
			otherIndex++
		}
	}
	return rates
}

func getBandEnd(group *protocol.GroupLoad, index int) uint32 {
	if index+1 < len(group.BandStarts) {
		return group.BandStarts[index+1]
	}
	return positionCount
}

func selectGroups(groups []*protocol.GroupLoad) []*protocol.GroupLoad {
	slices.SortFunc(groups, func(a, b *protocol.GroupLoad) int {
		return cmp.Or(cmp.Compare(b.RequestsPerSecond, a.RequestsPerSecond), cmp.Compare(a.GroupId, b.GroupId))
	})
	return slices.Clone(groups[:min(len(groups), maxGroupCount)])
}

// selectBusyPartitions returns the busiest partitions, each as it was at its highest rate.
func selectBusyPartitions(partitions []*protocol.BusyPartition) (selected []*protocol.BusyPartition) {
	slices.SortStableFunc(partitions, func(a, b *protocol.BusyPartition) int { return cmp.Compare(b.Rate, a.Rate) })
	for _, partition := range partitions {
		isSame := func(other *protocol.BusyPartition) bool { return other.PartitionId == partition.PartitionId }
		if len(selected) < maxBusyPartitionCount && !slices.ContainsFunc(selected, isSame) {
			selected = append(selected, partition)
		}
	}
	return selected
}

// selectValues returns the hottest values, each as it was at its highest share.
func selectValues(values []*protocol.ValueLoad) (selected []*protocol.ValueLoad) {
	slices.SortStableFunc(values, func(a, b *protocol.ValueLoad) int { return cmp.Compare(b.Share, a.Share) })
	for _, value := range values {
		isSame := func(other *protocol.ValueLoad) bool {
			return other.GroupId == value.GroupId && bytes.Equal(other.Hashes, value.Hashes)
		}
		if len(selected) < maxValueCount && !slices.ContainsFunc(selected, isSame) {
			selected = append(selected, value)
		}
	}
	return selected
}

// selectEvents returns the first limit events in the order of rankEvent, oldest first.
func selectEvents(events []*protocol.ClusterEvent, limit int) []*protocol.ClusterEvent {
	slices.SortStableFunc(events, func(a, b *protocol.ClusterEvent) int { return rankEvent(a) - rankEvent(b) })
	events = slices.Clone(events[:min(len(events), limit)])
	slices.SortFunc(events, func(a, b *protocol.ClusterEvent) int { return cmp.Compare(a.EventId, b.EventId) })
	return events
}

// rankEvent returns a lower number for a more important event.
func rankEvent(event *protocol.ClusterEvent) int {
	switch {
	case event.IsValueSplit || event.Kind == "zone" || event.Kind == "availability":
		return 0
	case event.Kind == "store" || event.Kind == "controller" || event.Kind == "feed":
		return 1
	default:
		return 2
	}
}
