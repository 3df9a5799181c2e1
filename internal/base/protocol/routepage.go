package protocol

import (
	"bytes"
	"fmt"
	"slices"
)

// MaxRoutePageSize is the most routes that one ListRoutesRequest returns.
const MaxRoutePageSize = 2000

// NewRoutePage encodes routes, which are in key order and do not overlap.
func NewRoutePage(routes []*Route) *RoutePage {
	page := &RoutePage{}
	storeIndexes := map[uint64]uint32{}
	addRow := func(end []byte, partitionID, generation, leaderTerm uint64, replicaCount int) {
		page.Boundaries = append(page.Boundaries, end)
		page.PartitionIds = append(page.PartitionIds, partitionID)
		page.Generations = append(page.Generations, generation)
		page.LeaderTerms = append(page.LeaderTerms, leaderTerm)
		page.ReplicaCounts = append(page.ReplicaCounts, uint32(replicaCount))
	}
	for index, route := range routes {
		partition := route.Partition
		if index == 0 {
			page.Boundaries = append(page.Boundaries, partition.Start)
		} else if !bytes.Equal(routes[index-1].Partition.End, partition.Start) {
			addRow(partition.Start, 0, 0, 0, 0)
		}
		firstIndex, leaderTerm := len(page.StoreIndexes), uint64(0)
		replicas := partition.ListDataReplicas()
		for _, replica := range replicas {
			storeIndex, isListed := storeIndexes[replica.StoreId]
			if !isListed {
				storeIndex = uint32(len(page.Stores))
				storeIndexes[replica.StoreId] = storeIndex
				page.Stores = append(page.Stores, &Replica{StoreId: replica.StoreId, Address: replica.Address})
			}
			if replica.StoreId == route.LeaderStoreId {
				page.StoreIndexes, leaderTerm = slices.Insert(page.StoreIndexes, firstIndex, storeIndex), route.LeaderTerm
			} else {
				page.StoreIndexes = append(page.StoreIndexes, storeIndex)
			}
		}
		addRow(partition.End, partition.PartitionId, partition.Generation, leaderTerm, len(replicas))
	}
	return page
}

// DecodeRoutes returns the page's routes, which alias it. Their descriptors have
// no layout, replica ids or roles, and each has at least one replica.
func (p *RoutePage) DecodeRoutes() ([]*Route, error) {
	rowCount := len(p.PartitionIds)
	if rowCount > 0 && len(p.Boundaries) != rowCount+1 || len(p.Generations) != rowCount || len(p.LeaderTerms) != rowCount || len(p.ReplicaCounts) != rowCount {
		return nil, fmt.Errorf("decode route page: a column's length does not match the %d partition ids", rowCount)
	}
	replicas := make([]*Replica, len(p.StoreIndexes))
	for index, storeIndex := range p.StoreIndexes {
		if uint64(storeIndex) >= uint64(len(p.Stores)) {
			return nil, fmt.Errorf("decode route page: store index %d, expected less than %d", storeIndex, len(p.Stores))
		}
		replicas[index] = p.Stores[storeIndex]
	}
	routes, routeMemory, descriptorMemory := make([]*Route, 0, rowCount), make([]Route, rowCount), make([]Descriptor, rowCount)
	for index, replicaCount := range p.ReplicaCounts {
		if uint64(replicaCount) > uint64(len(replicas)) || bytes.Compare(p.Boundaries[index], p.Boundaries[index+1]) >= 0 {
			return nil, fmt.Errorf("decode route page: row %d has an empty span, or %d replicas of %d remaining", index, replicaCount, len(replicas))
		}
		if replicaCount == 0 {
			continue
		}
		route, partition := &routeMemory[index], &descriptorMemory[index]
		route.Partition, route.LeaderTerm = partition, p.LeaderTerms[index]
		partition.PartitionId, partition.Generation = p.PartitionIds[index], p.Generations[index]
		partition.Start, partition.End, partition.Replicas = p.Boundaries[index], p.Boundaries[index+1], replicas[:replicaCount:replicaCount]
		if route.LeaderTerm != 0 {
			route.LeaderStoreId = replicas[0].StoreId
		}
		routes, replicas = append(routes, route), replicas[replicaCount:]
	}
	return routes, nil
}
