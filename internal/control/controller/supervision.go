package controller

import (
	"context"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	memberProbeInterval = time.Second
	// minVoterCount keeps the records on two disks.
	minVoterCount = 2
)

// superviseMembers makes a controller a learner after the dead timeout, and a voter
// again when it answers. A dead voter would use up the group's tolerance of one more
// failure, and would block every member that restarts, which waits for its report.
// Silence is counted in probes, so a pause of this process demotes nobody.
func (m *membership) superviseMembers() {
	silentProbes := map[uint64]int{} // By controller id.
	detectors := m.newCutDetectors()
	for wait.Sleep(m.state.ctx, memberProbeInterval) == nil {
		route, _ := m.state.controller.getLeadership()
		group, previous := route.GetPartition(), silentProbes
		silentProbes = map[uint64]int{}
		probes := m.state.controller.probeControllers(m.state.ctx, listAddresses(group))
		for index, probe := range probes {
			if storeID := group.Replicas[index].StoreId; probe.GetIdentity().GetStoreId() != storeID {
				silentProbes[storeID] = previous[storeID] + 1
			}
		}
		m.silentProbes.Store(new(silentProbes))
		for _, member := range group.GetReplicas() {
			m.correctRole(group, member, silentProbes)
		}
		m.handOverIfCutOff(detectors, probes)
	}
}

// correctRole changes the role of member if that is due and group is still current.
// A change that fails or is interrupted is taken up again after the next probe.
func (m *membership) correctRole(group *protocol.Descriptor, member *protocol.Replica, silentProbes map[uint64]int) {
	ctx, cancel := context.WithTimeout(m.state.ctx, jobWaitTimeout)
	defer cancel()
	if !m.lock.acquire(ctx) {
		return
	}
	defer m.lock.release()
	if route, _ := m.state.controller.getLeadership(); route.GetPartition().GetGeneration() != group.Generation {
		return
	}
	m.state.mu.Lock()
	isDead := time.Duration(silentProbes[member.StoreId])*memberProbeInterval > time.Duration(m.state.cluster.Settings.StoreDeadTimeoutNanoseconds)
	m.state.mu.Unlock()
	// A successor at the same address removes the member when it joins.
	isAddressShared := slices.ContainsFunc(group.Replicas, func(other *protocol.Replica) bool { return other != member && other.Address == member.Address })
	otherVoters := slices.DeleteFunc(group.ListVoterStoreIDs(), func(storeID uint64) bool { return storeID == member.StoreId })
	runningVoters := slices.DeleteFunc(slices.Clone(otherVoters), func(storeID uint64) bool { return silentProbes[storeID] > 0 })
	switch {
	case isAddressShared:
	case m.hasSavedRemoval(member.StoreId): // The client that began the removal may not repeat its request.
		if 2*len(runningVoters) > len(otherVoters) {
			_, _ = m.reconfigureGroup(ctx, member.Address, nil, "was removed")
		}
	case isDead && member.Role != protocol.ReplicaRole_ROLE_LEARNER:
		exceedsEveryMinority := len(otherVoters)/2+1 > (len(group.Replicas)-1)/2 // Each quorum must outlast the loss of a minority's disks.
		if len(runningVoters) >= minVoterCount && 2*len(runningVoters) > len(otherVoters) && exceedsEveryMinority {
			_, _ = m.reconfigureGroup(ctx, member.Address, newMember(member, false), "is dead and no longer votes")
		}
	case silentProbes[member.StoreId] == 0 && member.Role != protocol.ReplicaRole_ROLE_VOTER:
		_, _ = m.reconfigureGroup(ctx, member.Address, newMember(member, true), "votes again")
	}
}
