package dashboard

import (
	"bytes"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/hashvector"
	"github.com/hotsplit/hotsplit/internal/hotspot"
	"github.com/hotsplit/hotsplit/internal/protocol"
)

const (
	// A group with more partitions than maxBandCount is shown in one band for each
	// first byte of the hash, and one for each piece of a highlighted value.
	maxBandCount = 512
	// A value is highlighted from highlightShare of the load, or if it is split.
	highlightShare   = 0.12
	maxOperatorCount = 50
)

// snapshot is the response to one poll. Times are in Unix milliseconds.
type snapshot struct {
	Time                 int64   `json:"time"`
	PollMilliseconds     int64   `json:"pollMilliseconds"`
	WritesPerSecond      float64 `json:"writesPerSecond"`
	ReadsPerSecond       float64 `json:"readsPerSecond"`
	PartitionCount       int     `json:"partitionCount"`
	UnderReplicatedCount uint32  `json:"underReplicatedCount"`
	UnavailableCount     uint32  `json:"unavailableCount"`

	Groups []groupView `json:"groups"`
	// Bands describes the hash space of the group GroupID.
	GroupID       uint32         `json:"groupID"`
	Bands         []bandView     `json:"bands"`
	Stores        []storeView    `json:"stores"`
	HotValues     []hotValueView `json:"hotValues"`
	OperatorCount int            `json:"operatorCount"`
	Operators     []operatorView `json:"operators"`
	Events        []eventView    `json:"events"`
	Latency       *Latency       `json:"latency"`
}

type groupView struct {
	ID   uint32 `json:"id"`
	Name string `json:"name"`
}

// bandView is a run of partitions. It describes the busiest of them.
type bandView struct {
	// Start is the hexadecimal boundary without the group id.
	Start             string  `json:"start"`
	PartitionCount    int     `json:"partitionCount"`
	PartitionID       uint64  `json:"partitionID"`
	LeaderStoreID     uint64  `json:"leaderStoreID"`
	SizeBytes         uint64  `json:"sizeBytes"`
	RequestsPerSecond float64 `json:"requestsPerSecond"`
}

type storeView struct {
	ID           uint64 `json:"id"`
	Address      string `json:"address"`
	State        string `json:"state"`
	ReplicaCount uint32 `json:"replicaCount"`
	LeaderCount  uint32 `json:"leaderCount"`
	SizeBytes    uint64 `json:"sizeBytes"`
	// HotLoad is the part of Load that highlighted values cause.
	Load    float64 `json:"load"`
	HotLoad float64 `json:"hotLoad"`
}

type hotValueView struct {
	Label   string `json:"label"`
	GroupID uint32 `json:"groupID"`
	// Prefix is in the format of bandView.Start.
	Prefix         string  `json:"prefix"`
	Share          float64 `json:"share"`
	PartitionCount int     `json:"partitionCount"`
	StoreCount     uint32  `json:"storeCount"`
	IsUnsplittable bool    `json:"isUnsplittable"`
	IsHighlighted  bool    `json:"isHighlighted"`
}

type operatorView struct {
	Description string `json:"description"`
	Reason      string `json:"reason"`
	// Progress is the copied fraction.
	Progress float64 `json:"progress"`
}

type eventView struct {
	ID           uint64 `json:"id"`
	Time         int64  `json:"time"`
	Kind         string `json:"kind"`
	GroupID      uint32 `json:"groupID"`
	Description  string `json:"description"`
	Reason       string `json:"reason"`
	Error        string `json:"error"`
	Milliseconds int64  `json:"milliseconds"`
}

// buildSnapshot shows the group groupID, or the busiest if there is no such group.
func buildSnapshot(state *clusterState, groupID uint32) *snapshot {
	result := &snapshot{
		Time: state.fetchTime.UnixMilli(), PollMilliseconds: state.pollInterval.Milliseconds(),
		UnderReplicatedCount: state.status.UnderReplicatedCount, UnavailableCount: state.status.UnavailableCount,
		OperatorCount: len(state.status.Operators),
		Groups:        []groupView{}, Bands: []bandView{}, Stores: []storeView{},
		HotValues: []hotValueView{}, Operators: []operatorView{}, Events: []eventView{},
	}
	var highlighted []*protocol.HotValue
	for _, value := range state.hotValues {
		view := describeHotValue(value)
		result.HotValues = append(result.HotValues, view)
		if view.IsHighlighted {
			highlighted = append(highlighted, value)
		}
	}
	result.addGroups(state, groupID)
	result.addBands(state.partitions, highlighted)
	result.addStores(state, highlighted)
	for _, operator := range state.status.Operators[:min(result.OperatorCount, maxOperatorCount)] {
		var copiedBytes, totalBytes uint64
		for _, progress := range operator.Progress {
			copiedBytes, totalBytes = copiedBytes+min(progress.CopiedBytes, progress.TotalBytes), totalBytes+progress.TotalBytes
		}
		result.Operators = append(result.Operators, operatorView{operator.Description, operator.Reason, float64(copiedBytes) / float64(max(1, totalBytes))})
	}
	for _, event := range state.events {
		result.Events = append(result.Events, eventView{
			ID: event.EventId, Time: event.UnixNanoseconds / 1e6, Kind: event.Kind, GroupID: event.GroupId,
			Description: event.Description, Reason: event.Reason, Error: event.Error, Milliseconds: event.DurationNanoseconds / 1e6,
		})
	}
	return result
}

func describeHotValue(value *protocol.HotValue) hotValueView {
	view := hotValueView{
		GroupID: value.GroupId, Prefix: hex.EncodeToString(value.Prefix[hashvector.GroupPrefixLength:]), Share: value.Share,
		PartitionCount: len(value.PartitionIds), StoreCount: value.StoreCount, IsUnsplittable: value.Unsplittable,
		IsHighlighted: value.Share >= highlightShare || len(value.PartitionIds) > 1,
	}
	var pairs []string
	for index, name := range value.ColumnNames {
		pairs = append(pairs, name+" = "+value.ColumnValues[index])
	}
	if view.Label = strings.Join(pairs, ", "); view.Label == "" {
		view.Label = "hash " + hashvector.FormatBoundary(value.GroupId, value.Prefix)
	}
	return view
}

func getRequestRate(partition *protocol.PartitionStatus) float64 {
	return partition.Load.GetWritesPerSecond() + partition.Load.GetReadsPerSecond()
}

func (s *snapshot) addGroups(state *clusterState, requestedID uint32) {
	rates := map[uint32]float64{}
	for _, partition := range state.partitions {
		rates[hashvector.GetGroupID(partition.Route.Partition.Start)] += getRequestRate(partition)
		s.WritesPerSecond += partition.Load.GetWritesPerSecond()
		s.ReadsPerSecond += partition.Load.GetReadsPerSecond()
	}
	s.PartitionCount = len(state.partitions)
	for _, group := range state.catalog.GetGroups() {
		if _, hasPartitions := rates[group.Id]; !hasPartitions {
			continue
		}
		s.Groups = append(s.Groups, groupView{group.Id, group.Name})
		if s.GroupID == 0 || group.Id == requestedID || (s.GroupID != requestedID && rates[group.Id] > rates[s.GroupID]) {
			s.GroupID = group.Id
		}
	}
}

func (s *snapshot) addBands(partitions []*protocol.PartitionStatus, highlighted []*protocol.HotValue) {
	partitions = slices.DeleteFunc(slices.Clone(partitions), func(partition *protocol.PartitionStatus) bool {
		return hashvector.GetGroupID(partition.Route.Partition.Start) != s.GroupID
	})
	wasPiece := false
	for _, partition := range partitions {
		descriptor := partition.Route.Partition
		band := bandView{
			Start: hex.EncodeToString(descriptor.Start[hashvector.GroupPrefixLength:]), PartitionCount: 1, PartitionID: descriptor.PartitionId,
			LeaderStoreID: partition.Route.LeaderStoreId, SizeBytes: partition.SizeBytes, RequestsPerSecond: getRequestRate(partition),
		}
		isPiece := isValuePiece(descriptor, highlighted)
		if len(partitions) > maxBandCount && len(s.Bands) > 0 && !isPiece && !wasPiece {
			if last := &s.Bands[len(s.Bands)-1]; (last.Start + "00")[:2] == (band.Start + "00")[:2] {
				start, count := last.Start, last.PartitionCount+1
				if band.RequestsPerSecond > last.RequestsPerSecond {
					*last = band
				}
				last.Start, last.PartitionCount = start, count
				continue
			}
		}
		s.Bands, wasPiece = append(s.Bands, band), isPiece
	}
}

// isValuePiece reports whether the partition starts inside one of values.
func isValuePiece(descriptor *protocol.Descriptor, values []*protocol.HotValue) bool {
	return slices.ContainsFunc(values, func(value *protocol.HotValue) bool {
		return bytes.HasPrefix(descriptor.Start, value.Prefix) && len(value.PartitionIds) > 1
	})
}

// getHotShare returns the fraction of the partition's load that values cause.
func getHotShare(partition *protocol.PartitionStatus, values []*protocol.HotValue) float64 {
	if isValuePiece(partition.Route.Partition, values) {
		return 1
	}
	hotLoad := 0.0
	for _, hot := range partition.Load.GetHotPrefixes() {
		if slices.ContainsFunc(values, func(value *protocol.HotValue) bool { return bytes.Equal(value.Prefix, hot.Prefix) }) {
			hotLoad += hot.Load
		}
	}
	return hotLoad / max(hotLoad, hotspot.GetLoad(partition.Load), 1)
}

func (s *snapshot) addStores(state *clusterState, highlighted []*protocol.HotValue) {
	indexes := map[uint64]int{}
	for _, store := range state.status.Stores {
		if store.State == protocol.StoreState_STORE_LOST && store.ReplicaCount == 0 {
			continue
		}
		indexes[store.StoreId] = len(s.Stores)
		s.Stores = append(s.Stores, storeView{
			ID: store.StoreId, Address: store.Address, State: strings.ToLower(strings.TrimPrefix(store.State.String(), "STORE_")),
			ReplicaCount: store.ReplicaCount, LeaderCount: store.LeaderCount, SizeBytes: store.SizeBytes,
		})
	}
	for _, partition := range state.partitions {
		hotShare := getHotShare(partition, highlighted)
		for _, replica := range partition.Route.Partition.Replicas {
			index, isListed := indexes[replica.StoreId]
			if !isListed || !replica.IsOldVoter() {
				continue
			}
			load := hotspot.GetWriteLoad(partition.Load)
			if replica.StoreId == partition.Route.LeaderStoreId {
				load = hotspot.GetLoad(partition.Load) + hotspot.LeaderWriteOverhead*load
			}
			s.Stores[index].Load += load
			s.Stores[index].HotLoad += load * hotShare
		}
	}
}
