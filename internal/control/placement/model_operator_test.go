package placement

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

// startOperators fails the test for an operator that a store would refuse or
// that would endanger a partition.
func (m *model) startOperators(operators []Operator) {
	m.t.Helper()
	isBusy := map[uint64]bool{}
	for _, operator := range slices.Concat(m.cluster.Operators, operators) {
		for _, descriptor := range []*protocol.Descriptor{operator.Partition, operator.Right} {
			if descriptor != nil && isBusy[descriptor.PartitionId] {
				m.t.Fatalf("partition %d has two operators; the second is %+v", descriptor.PartitionId, operator)
			}
			isBusy[descriptor.GetPartitionId()] = true
		}
	}
	for _, operator := range operators {
		p := m.cluster.Partitions[m.findPartitionIndex(operator.Partition.Start)]
		if problem := m.findProblem(p, operator); problem != "" {
			m.t.Fatalf("%s: %+v", problem, operator)
		}
		duration := roundInterval
		if operator.Kind == Move {
			duration += time.Duration(float64(p.SizeBytes) / m.copyBytesPerSecond * float64(time.Second))
		}
		m.cluster.Operators = append(m.cluster.Operators, operator)
		m.endTimes = append(m.endTimes, m.cluster.Now.Add(duration))
		for _, storeID := range operator.Voters {
			if operator.Partition.FindReplicaOnStore(storeID) == nil {
				m.copiedBytes += float64(p.SizeBytes)
			}
		}
		m.started = append(m.started, operator)
	}
}

func (m *model) findProblem(p Partition, operator Operator) string {
	descriptor := p.Route.Partition
	if operator.Partition != descriptor || operator.Reason == "" {
		return "stale descriptor or no reason"
	}
	switch operator.Kind {
	case Split:
		previous := descriptor.Start
		for _, key := range operator.SplitKeys {
			if bytes.Compare(previous, key) >= 0 || !isInnerKey(descriptor, key) ||
				len(key) > hashvector.GetVectorLength(m.layout) || len(hashvector.NormalizeBoundary(key)) != len(key) {
				return "split keys are not ascending, normalized inner boundaries"
			}
			previous = key
		}
		if (len(operator.SplitKeys) == 0) == (operator.PieceBytes == 0) {
			return "split needs either keys or a piece size"
		}
	case Merge:
		if !bytes.Equal(descriptor.End, operator.Right.Start) || !slices.Equal(listVoters(descriptor), listVoters(operator.Right)) {
			return "merged partitions are not colocated neighbours"
		}
	default:
		members := slices.Sorted(slices.Values(slices.Concat(operator.Voters, operator.Learners)))
		if len(slices.Compact(members)) != len(operator.Voters)+len(operator.Learners) {
			return "a store is listed twice"
		}
		if operator.LeaderStoreID != 0 && !slices.Contains(operator.Voters, operator.LeaderStoreID) {
			return "the leader is not a voter"
		}
		replicaCount := m.cluster.Groups[modelGroupID].ReplicaCount
		if len(listVoters(descriptor)) <= m.minReplicaCount { // The partition may not have followed a higher factor yet.
			replicaCount = m.minReplicaCount
		}
		if len(operator.Voters) <= replicaCount/2 {
			return "fewer voters than a majority of the replication factor"
		}
		for _, storeID := range members {
			if s := m.getStore(storeID); storeID != 0 && descriptor.FindReplicaOnStore(storeID) == nil &&
				(s.State != StoreUp || s.IsDraining || operator.Kind == TransferLeader) {
				return "a new replica is on an unusable store, or in a transfer of leadership"
			}
		}
	}
	return ""
}

func listVoters(descriptor *protocol.Descriptor) []uint64 {
	return slices.Sorted(slices.Values(descriptor.ListVoterStoreIDs()))
}

func (m *model) endOperators() {
	operators, endTimes := m.cluster.Operators, m.endTimes
	m.cluster.Operators, m.endTimes = nil, nil
	for index, operator := range operators {
		if m.cluster.Now.Before(endTimes[index]) {
			m.cluster.Operators, m.endTimes = append(m.cluster.Operators, operator), append(m.endTimes, endTimes[index])
		} else if m.shouldFail == nil || !m.shouldFail(operator) {
			m.applyOperator(operator)
		}
	}
}

// cancelMove ends a move and leaves its new replicas behind as learners.
func (m *model) cancelMove(partitionID uint64) {
	index := slices.IndexFunc(m.cluster.Operators, func(operator Operator) bool { return operator.Partition.PartitionId == partitionID })
	operator := m.cluster.Operators[index]
	m.cluster.Operators, m.endTimes = slices.Delete(m.cluster.Operators, index, index+1), slices.Delete(m.endTimes, index, index+1)
	voters := listVoters(operator.Partition)
	learners := slices.DeleteFunc(slices.Clone(operator.Voters), func(storeID uint64) bool { return slices.Contains(voters, storeID) })
	m.applyOperator(Operator{Kind: Move, Partition: operator.Partition, Voters: voters, Learners: learners})
}

func (m *model) applyOperator(operator Operator) {
	index := m.findPartitionIndex(operator.Partition.Start)
	p := &m.cluster.Partitions[index]
	p.Route = p.Route.CloneVT()
	descriptor := p.Route.Partition
	switch operator.Kind {
	case Split:
		keys := operator.SplitKeys
		if len(keys) == 0 {
			pieceCount := math.Round(float64(p.SizeBytes) / float64(operator.PieceBytes))
			keys = divideRange(descriptor, descriptor.Start[:hashvector.GroupPrefixLength], 0, int(pieceCount))
		}
		if len(keys) > 0 {
			m.splitPartition(index, keys)
		}
		if voters := listVoters(descriptor); operator.IsUrgent || operator.HotKey != nil {
			leaderIndex := slices.Index(voters, m.cluster.Partitions[index].Route.LeaderStoreId)
			for offset := 1; offset <= len(keys); offset++ {
				if storeID := voters[(leaderIndex+offset)%len(voters)]; m.getStore(storeID).State == StoreUp {
					m.cluster.Partitions[index+offset].Route.LeaderStoreId = storeID
				}
			}
		}
	case Merge:
		descriptor.End, descriptor.Generation = operator.Right.End, max(descriptor.Generation, operator.Right.Generation)+1
		p.SizeBytes += m.cluster.Partitions[index+1].SizeBytes
		m.cluster.Partitions = slices.Delete(m.cluster.Partitions, index+1, index+2)
		m.partitions = slices.Replace(m.partitions, index, index+2, m.newPartition())
	default:
		if operator.Kind == Move {
			descriptor.Generation++
			setMembership(descriptor, operator.Voters, operator.Learners)
		}
		if operator.LeaderStoreID != 0 && operator.LeaderStoreID != p.Route.LeaderStoreId {
			p.Route.LeaderStoreId = operator.LeaderStoreID
			m.partitions[index].tracker = m.newPartition().tracker
		} else if !slices.Contains(operator.Voters, p.Route.LeaderStoreId) {
			p.Route.LeaderStoreId = operator.Voters[0]
		}
	}
}

// splitPartition divides the size and this round's offered load evenly.
func (m *model) splitPartition(index int, keys [][]byte) {
	parent, pieceCount := m.cluster.Partitions[index], len(keys)+1
	boundaries := slices.Concat([][]byte{parent.Route.Partition.Start}, keys, [][]byte{parent.Route.Partition.End})
	var reports []Partition
	var partitions []*modelPartition
	for pieceIndex := range pieceCount {
		route := parent.Route.CloneVT()
		route.Partition.Start, route.Partition.End = boundaries[pieceIndex], boundaries[pieceIndex+1]
		route.Partition.Generation++
		if pieceIndex > 0 {
			route.Partition.PartitionId = m.allocatePartitionID()
		}
		reports = append(reports, Partition{Route: route, SizeBytes: parent.SizeBytes / uint64(pieceCount)})
		piece := m.newPartition()
		piece.offeredLoad = m.partitions[index].offeredLoad.scale(1 / float64(pieceCount))
		partitions = append(partitions, piece)
	}
	m.cluster.Partitions = slices.Replace(m.cluster.Partitions, index, index+1, reports...)
	m.partitions = slices.Replace(m.partitions, index, index+1, partitions...)
}
