package placement

import (
	"bytes"
	"slices"
	"sort"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// maxOperatorCount limits the running operators that are neither urgent nor demotions.
const maxOperatorCount = 1024

// routineDelay lets the average loads settle after the first round, a surge or an urgent operator.
const routineDelay = 2 * settlingTime

// round is the working state of one call of PlanRound.
type round struct {
	*Planner
	cluster *Cluster
	// now is the offset from the first round, interval from the previous one.
	now, interval time.Duration

	stores, activeStores        []*store
	storesByID                  map[uint64]*store
	zoneNumbers, machineNumbers map[string]int
	partitions                  []partition
	pieceSets                   []*pieceSet
	// memberStoreCount counts the stores that can keep replicas, and leaderStoreCount those that can lead.
	memberStoreCount, leaderStoreCount int
	// probationStoreCount counts the stores that can lead and are on probation.
	probationStoreCount int
	// demotionCount counts the running and planned demotions.
	demotionCount int
	// meanUsage is the cluster's usage divided by the number of active stores.
	meanUsage            usage
	replicaOverheadBytes float64
	objective            *objective
	// meanCurrentLoad is the mean of store.currentLoad.
	meanCurrentLoad float64
	// meanUtilization is that of the active stores' CPUs.
	meanUtilization float64
	// totalLoad counts each request once. growthPerSecond is its relative slope during a surge.
	totalLoad, growthPerSecond float64
	values                     []*value
	// sharedCounts[a*len(stores)+b] is the number of partitions with voters on
	// both stores. It is nil until indexReplicas is called.
	sharedCounts []int32

	plan Plan
}

// partition is a Partition within one round.
type partition struct {
	*Partition
	descriptor *protocol.Descriptor
	history    *partitionHistory
	group      Group
	// set is nil unless the partition lies inside one first-column value.
	set *pieceSet
	// See partitionHistory.recordLoad and protocol.PartitionLoad.
	currentLoad     load
	growthPerSecond float64
	// placement is the target if the partition is moving.
	placement
	// operator is running or was planned in this round.
	operator *Operator
	// awaitedLearners are demoted voters whose stores are expected to return. No other
	// store replaces them, and every move keeps them.
	awaitedLearners []*store
	// isStable is set if all other replicas are voters on active stores, and there are
	// as many replicas as the replication factor.
	isStable bool
	// awaitsDemotion is set if only the limit on demotions delays its own.
	awaitsDemotion bool
}

// placement is the set of a partition's voters. leader is one of them, or nil
// if unknown.
type placement struct {
	voters []*store
	leader *store
}

func (p *Planner) startRound(cluster *Cluster) *round {
	if p.roundNumber == 0 {
		p.startTime, p.lastRoundTime, p.routineStartTime = cluster.Now, cluster.Now, routineDelay
	}
	p.roundNumber++
	r := &round{
		Planner:        p,
		cluster:        cluster,
		now:            cluster.Now.Sub(p.startTime),
		interval:       max(0, cluster.Now.Sub(p.lastRoundTime)),
		storesByID:     make(map[uint64]*store, len(cluster.Stores)),
		zoneNumbers:    map[string]int{},
		machineNumbers: map[string]int{},
	}
	p.lastRoundTime = cluster.Now
	for _, reported := range cluster.Stores {
		r.addStore(reported)
	}
	r.replicaOverheadBytes = r.getReplicaOverhead()
	r.addPartitions()
	r.addRunningOperators()
	r.groupPieces()
	for _, s := range r.stores {
		r.meanUsage.add(s.usage, 1/float64(max(1, len(r.activeStores))))
		r.meanCurrentLoad += s.currentLoad / float64(max(1, len(r.activeStores)))
	}
	r.applyCPUPenalties()
	r.objective = r.newObjective()
	return r
}

func (r *round) addPartitions() {
	r.partitions = slices.Grow(r.partitionBuffer[:0], len(r.cluster.Partitions))
	r.voterBuffer = slices.Grow(r.voterBuffer[:0], 3*len(r.cluster.Partitions))
	if len(r.partitionHistories) == 0 {
		r.partitionHistories = make(map[uint64]*partitionHistory, len(r.cluster.Partitions))
	}
	var previous *partitionHistory
	slope := 0.0
	for index := range r.cluster.Partitions {
		report := &r.cluster.Partitions[index]
		history, group := r.findHistory(r.cluster.Partitions[index:], previous)
		if history == nil {
			continue
		}
		previous = history
		r.partitions = append(r.partitions, partition{
			Partition: report, descriptor: history.descriptor, group: group, history: history,
			isStable: len(history.replicas) == group.ReplicaCount,
		})
		p := &r.partitions[len(r.partitions)-1]
		p.currentLoad = history.recordLoad(report.Load, r.now, r.interval)
		if r.now >= history.measurementStartTime {
			p.growthPerSecond = report.Load.GetGrowthPerSecond()
		}
		r.totalLoad += p.currentLoad.getTotal()
		slope += p.currentLoad.getTotal() * p.growthPerSecond
		firstVoterIndex := len(r.voterBuffer)
		for _, replica := range history.replicas {
			s := r.getStore(replica.storeID)
			p.isStable = p.isStable && replica.isStableVoter && s.isActive()
			if replica.isNewVoter {
				r.voterBuffer = append(r.voterBuffer, s)
				if s.ID == history.leaderStoreID {
					p.leader = s
				}
			}
		}
		p.voters = slices.Clip(r.voterBuffer[firstVoterIndex:])
		if len(p.voters) < group.ReplicaCount {
			r.setAwaitedLearners(p)
		}
		r.addUsage(p, 1)
	}
	r.partitionBuffer, r.growthPerSecond = r.partitions, slope/max(1, r.totalLoad)
}

// addRunningOperators marks their partitions as busy and counts moves as complete.
func (r *round) addRunningOperators() {
	operators := make(map[uint64]*Operator, len(r.cluster.Operators))
	for index := range r.cluster.Operators {
		operator := &r.cluster.Operators[index]
		operators[operator.Partition.GetPartitionId()] = operator
		if operator.Right != nil {
			operators[operator.Right.PartitionId] = operator
		}
		if operator.IsUrgent {
			r.postponeRoutineWork()
			r.plan.NeedsNextRound = r.plan.NeedsNextRound || len(operator.SplitKeys) > 0
		}
	}
	for index := range r.partitions {
		p := &r.partitions[index]
		if p.operator = operators[p.history.partitionID]; p.operator != nil {
			r.cancelForDemotion(p)
		}
		switch {
		case p.operator == nil && p.history.hasPendingResult:
			p.history.recordOperatorEnd(p.Route, r.now)
			r.recordRepairEnd(p)
		case p.operator != nil && p.operator.Kind == Merge:
			p.countMerge()
		case p.operator != nil && len(p.operator.Voters) > 0:
			var target placement
			for _, storeID := range p.operator.Voters {
				s := r.getStore(storeID)
				target.voters = append(target.voters, s)
				if storeID == p.operator.LeaderStoreID || (p.operator.LeaderStoreID == 0 && s == p.leader) {
					target.leader = s
				}
				// The controller decides how long a routine copy waits for a silent store, by the bytes that it would discard.
				if (s.State >= StoreDead || s.State != StoreUp && p.operator.IsUrgent) && !slices.Contains(p.voters, s) {
					r.cancelMove(p)
				}
			}
			r.countLogVoterAdditions(p, p.operator)
			r.applyPlacement(p, target)
			if p.operator.IsUrgent {
				p.history.measurementStartTime = r.now + settlingTime
			}
		}
	}
}

// findPartitions returns the partitions that overlap keys.
func (r *round) findPartitions(keys span) []partition {
	firstIndex := sort.Search(len(r.partitions), func(index int) bool {
		return bytes.Compare(r.partitions[index].descriptor.End, keys.start) > 0
	})
	endIndex := firstIndex
	for endIndex < len(r.partitions) && bytes.Compare(r.partitions[endIndex].descriptor.Start, keys.end) < 0 {
		endIndex++
	}
	return r.partitions[firstIndex:endIndex]
}

// addUsage adds factor times the partition's usage to its stores.
func (r *round) addUsage(p *partition, factor float64) {
	p.set.addPlacement(p.placement, int32(factor))
	followerUsage, leaderUsage := r.getReplicaUsage(p)
	p.addLeaderShares(factor)
	for _, s := range p.voters {
		if s == p.leader {
			s.usage.add(leaderUsage, factor)
			s.currentLoad += factor * p.currentLoad.getLeaderCost()
		} else {
			s.usage.add(followerUsage, factor)
			s.currentLoad += factor * p.currentLoad.write
		}
	}
}

// applyPlacement accounts for a move as if it were complete.
func (r *round) applyPlacement(p *partition, target placement) {
	for _, s := range target.voters {
		if !slices.Contains(p.voters, s) {
			s.copyCount++
			s.availableBytes -= float64(p.SizeBytes)
			if p.leader != nil {
				p.leader.copyCount++
			}
		}
	}
	for _, s := range p.voters {
		if !slices.Contains(target.voters, s) {
			s.isReleasing = true
		}
	}
	r.addUsage(p, -1)
	r.addPeers(p.voters, -1)
	p.placement = target
	r.addUsage(p, 1)
	r.addPeers(p.voters, 1)
}

// canStartOperator reports whether the partition is idle, has a quorum of
// stores that are up, and is not waiting after a failure.
func (r *round) canStartOperator(p *partition, class operatorClass) bool {
	if p.operator != nil || r.now < p.history.retryTimes[class] || p.awaitsDemotion && class != urgentClass {
		return false
	}
	var counts [StoreLost + 1]int
	for _, s := range p.voters {
		counts[s.State]++
	}
	// Half of two or four voters have a quorum once the other half is forgotten; see protocol.Descriptor.CanProxy.
	isHalfLost := (len(p.voters) == 2 || len(p.voters) == 4) && counts[StoreUp] == len(p.voters)/2 && counts[StoreLost] == len(p.voters)/2
	return counts[StoreUp] > len(p.voters)/2 || isHalfLost
}

func (r *round) isAtOperatorLimit() bool {
	return len(r.cluster.Operators)+len(r.plan.Operators)-r.demotionCount >= maxOperatorCount
}

func (r *round) isManuallyPlaced(p *partition) bool {
	return len(r.manualHoldTimes) > 0 && r.cluster.Now.Before(r.manualHoldTimes[p.descriptor.PartitionId])
}

func (r *round) addOperator(p *partition, operator Operator) {
	operator.Partition = p.descriptor
	p.operator = &operator
	if p.set != nil && len(operator.SplitKeys) > 0 {
		p.set.isSplitting = true
	}
	p.history.hasPendingResult, p.history.pendingClass, p.history.isRoutineSpread = true, getOperatorClass(&operator), false
	p.history.pendingGeneration, p.history.pendingLeaderID = p.descriptor.Generation, p.Route.LeaderStoreId
	r.plan.Operators = append(r.plan.Operators, operator)
	if operator.IsUrgent {
		r.postponeRoutineWork()
	}
}

func (r *round) postponeRoutineWork() { r.routineStartTime = r.now + routineDelay }

// addMove completes operator as a Move or TransferLeader to target and adds it.
func (r *round) addMove(p *partition, target placement, operator Operator) {
	operator.Kind, operator.Voters = Move, listStoreIDs(target.voters)
	if operator.Learners == nil {
		operator.Learners = listStoreIDs(p.awaitedLearners)
	}
	isNew := func(s *store) bool { return p.descriptor.FindDataReplicaOnStore(s.ID) == nil }
	if !r.completeLogVoters(p, target.voters, &operator) && p.isStable && !slices.ContainsFunc(target.voters, isNew) {
		operator.Kind = TransferLeader
	}
	if target.leader != nil {
		operator.LeaderStoreID = target.leader.ID
	}
	r.applyPlacement(p, target)
	r.addOperator(p, operator)
}

func (r *round) cancelMove(p *partition) {
	if p.operator.Kind == Move {
		r.cancelOperator(p)
	}
}

func (r *round) cancelOperator(p *partition) {
	if partitionID := p.descriptor.PartitionId; !slices.Contains(r.plan.Cancellations, partitionID) {
		r.plan.Cancellations = append(r.plan.Cancellations, partitionID)
	}
}

// countNewVoters returns the number of replicas that a move to target copies.
func countNewVoters(current, target placement) int {
	count := 0
	for _, s := range target.voters {
		if !slices.Contains(current.voters, s) {
			count++
		}
	}
	return count
}

// canStartCopies reports whether every store that a move to target copies from
// or to is below maxCopiesPerStore.
func canStartCopies(p *partition, target placement) bool {
	for _, s := range target.voters {
		if !slices.Contains(p.voters, s) && (s.copyCount >= maxCopiesPerStore || !canSendCopy(p)) {
			return false
		}
	}
	return true
}

// isDegraded reports whether a change of membership could make requests wait, because a member is slow or down.
func (p *partition) isDegraded() bool {
	return len(p.awaitedLearners) > 0 || slices.ContainsFunc(p.voters, (*store).isSlow)
}

func canSendCopy(p *partition) bool {
	return p.leader == nil || p.leader.copyCount < maxCopiesPerStore
}
