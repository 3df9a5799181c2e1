package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const maxControllerCount = 7

// membership changes the members of the controller group.
type membership struct {
	state *clusterState
	lock  semaphore // Held while the group changes.
	// silentProbes is set by superviseMembers. It counts unanswered probes by controller id.
	silentProbes atomic.Pointer[map[uint64]int]
}

// joinController makes a controller a voter, in place of any member that has
// the same address.
func (m *membership) joinController(ctx context.Context, request *protocol.JoinControllerRequest) (*protocol.JobResponse, error) {
	identity := request.Identity
	if identity.GetStoreId() == 0 || identity.Address == "" {
		return nil, sqlerror.New(sqlerror.WrongArguments, "join controller: expected an identity with an id and an address")
	}
	if err := m.state.checkClusterID(identity); err != nil {
		return nil, err
	}
	if err := m.state.checkNodeVersion("controller "+identity.Address, identity.FormatVersion); err != nil {
		return nil, err
	}
	m.state.mu.Lock()
	isInitialized := m.state.cluster != nil
	m.state.mu.Unlock()
	if m.hasSavedRemoval(identity.StoreId) {
		return m.refuseRemovedController(ctx, identity)
	}
	// A predecessor at the address stays a learner until the last step of the change.
	isPredecessor := func(member *protocol.Replica) bool {
		return member.Address == identity.Address && member.StoreId != identity.StoreId
	}
	if route, _ := m.state.controller.getLeadership(); isVoterOn(route.GetPartition(), identity.StoreId) && !slices.ContainsFunc(route.Partition.Replicas, isPredecessor) {
		return &protocol.JobResponse{Done: true}, nil
	}
	if err := m.state.controller.checkHasWitness(identity.Address); err != nil {
		return nil, err
	}
	joining := &protocol.Replica{StoreId: identity.StoreId, Address: identity.Address}
	response, err := m.replaceMember(ctx, identity.Address, joining, "joined")
	if response.GetDone() && isInitialized {
		m.waitForWatchers(ctx)
	}
	return response, err
}

// refuseRemovedController returns the refusal at which a controller exits, but only once superviseMembers
// has finished its removal. Until then the quorum may need its vote, so it repeats its request.
func (m *membership) refuseRemovedController(ctx context.Context, identity *protocol.StoreIdentity) (*protocol.JobResponse, error) {
	if route, _ := m.state.controller.getLeadership(); route == nil || route.Partition.FindReplicaOnStore(identity.StoreId) != nil {
		_ = wait.Sleep(ctx, retryInterval)
		return &protocol.JobResponse{}, nil
	}
	return nil, sqlerror.New(sqlerror.WrongArguments,
		"controller %s was removed from the cluster; to add it again, start it with an empty data directory", identity.Address)
}

// waitForWatchers delays the readiness of a new member until the routers have had time to find this leader and
// to receive the new addresses. The operator may stop the old members next.
func (m *membership) waitForWatchers(ctx context.Context) {
	const reconnectTimeout, deliveryTimeout = 3 * time.Second, 500 * time.Millisecond
	_ = wait.Sleep(ctx, max(reconnectTimeout-time.Since(m.state.startTime), deliveryTimeout))
}

// removeController removes a member. A leader that removes itself hands over
// its leadership first, and the client's retry finishes the change.
func (m *membership) removeController(ctx context.Context, request *protocol.RemoveControllerRequest) (*protocol.JobResponse, error) {
	// The probes use ctx, so that a long wait for the lock cannot cause a refusal.
	holdContext, cancel := context.WithTimeout(ctx, jobWaitTimeout)
	defer cancel()
	if !m.lock.acquire(holdContext) {
		return &protocol.JobResponse{}, nil
	}
	defer m.lock.release()
	route, _ := m.state.controller.getLeadership()
	members := route.GetPartition().GetReplicas()
	index := slices.IndexFunc(members, func(member *protocol.Replica) bool {
		return member.Address == request.Address && isRequestedController(request.ControllerIds, member.StoreId)
	})
	if index < 0 {
		return &protocol.JobResponse{Done: true}, m.state.confirmLeadership(ctx)
	}
	if err := m.checkRemainingQuorum(ctx, route.Partition, members[index]); err != nil {
		// A deposed leader lacks the removals that its successor has saved.
		return nil, cmp.Or(m.state.confirmLeadership(ctx), err)
	}
	if err := m.saveRemoval(ctx, members[index].StoreId); err != nil {
		return nil, err
	}
	return m.reconfigureGroup(holdContext, request.Address, nil, "was removed")
}

// isRequestedController reports whether a request for an address means controllerID. Empty requestedIDs mean any controller there.
func isRequestedController(requestedIDs []uint64, controllerID uint64) bool {
	return len(requestedIDs) == 0 || slices.Contains(requestedIDs, controllerID)
}

func (m *membership) hasSavedRemoval(controllerID uint64) bool {
	m.state.mu.Lock()
	defer m.state.mu.Unlock()
	return slices.Contains(m.state.cluster.GetRemovedControllerIds(), controllerID)
}

// saveRemoval records that controllerID must leave the group and may not join again.
func (m *membership) saveRemoval(ctx context.Context, controllerID uint64) error {
	return m.state.commitUpdate(ctx, func(u *update) error {
		if !slices.Contains(m.state.cluster.RemovedControllerIds, controllerID) {
			cluster := u.editCluster()
			cluster.RemovedControllerIds = append(cluster.RemovedControllerIds, controllerID)
		}
		return nil
	})
}

// checkRemainingQuorum returns an error if group has no running majority without
// removed, either now or after the other saved removals have ended.
func (m *membership) checkRemainingQuorum(ctx context.Context, group *protocol.Descriptor, removed *protocol.Replica) error {
	probes := m.state.controller.probeControllers(ctx, listAddresses(group))
	checkMajority := func(excludesPending bool, outcome string) error {
		voterCount, runningCount := 0, 0
		for index, member := range group.Replicas {
			if member.Address == removed.Address || !member.IsNewVoter() || excludesPending && m.hasSavedRemoval(member.StoreId) {
				continue
			}
			voterCount++
			if probes[index].GetIdentity().GetStoreId() == member.StoreId {
				runningCount++
			}
		}
		if 2*runningCount > voterCount {
			return nil
		}
		return sqlerror.New(sqlerror.WrongArguments,
			"remove controller %s: only %d of the %d other voters are running, which is no majority; %s", removed.Address, runningCount, voterCount, outcome)
	}
	if m.hasSavedRemoval(removed.StoreId) {
		return checkMajority(false, "the removal is pending and ends once a majority runs")
	}
	return cmp.Or(checkMajority(false, "not removed"), checkMajority(true, "voters with a pending removal are not counted; not removed"))
}

// replaceMember is reconfigureGroup under lock. Changes run one at a
// time: a new Reconfigure target would cancel the previous one.
func (m *membership) replaceMember(ctx context.Context, address string, joining *protocol.Replica, outcome string) (*protocol.JobResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, jobWaitTimeout)
	defer cancel()
	if !m.lock.acquire(ctx) {
		return &protocol.JobResponse{}, nil
	}
	defer m.lock.release()
	return m.reconfigureGroup(ctx, address, joining, outcome)
}

// reconfigureGroup advances the group, until ctx ends, toward its current members
// without the one at address, plus joining if that is not nil.
func (m *membership) reconfigureGroup(ctx context.Context, address string, joining *protocol.Replica, outcome string) (*protocol.JobResponse, error) {
	for ctx.Err() == nil {
		route, isLeader := m.state.controller.getLeadership()
		if !isLeader {
			return nil, errNotLeader
		}
		var target []*protocol.Replica
		for _, member := range route.Partition.Replicas {
			if member.Address != address {
				target = append(target, newMember(member, member.IsNewVoter()))
			}
		}
		if joining != nil {
			target = append(target, joining)
		}
		if len(target) > maxControllerCount {
			return nil, sqlerror.New(sqlerror.WrongArguments, "join controller %s: the group already has %d members", address, maxControllerCount)
		}
		response := m.state.store.Admin(ctx, &protocol.AdminRequest{
			PartitionId: protocol.ControllerPartitionID, ExpectedGeneration: route.Partition.Generation,
			Operation: &protocol.AdminRequest_Reconfigure{Reconfigure: &protocol.Reconfigure{Replicas: target, Urgent: true}},
		})
		if response.Done {
			m.state.watchers.wakeups.notify()
			m.state.queueEvent(&protocol.ClusterEvent{Kind: "controller", Description: fmt.Sprintf("controller %s %s", address, outcome)})
			return &protocol.JobResponse{Done: true}, nil
		}
		if response.Failure != nil {
			_ = wait.Sleep(ctx, leadershipPollInterval)
		}
	}
	return &protocol.JobResponse{}, nil
}

func newMember(member *protocol.Replica, isVoter bool) *protocol.Replica {
	if isVoter {
		return &protocol.Replica{StoreId: member.StoreId, Address: member.Address}
	}
	return &protocol.Replica{StoreId: member.StoreId, Address: member.Address, Role: protocol.ReplicaRole_ROLE_LEARNER}
}

func listAddresses(partition *protocol.Descriptor) []string {
	var addresses []string
	for _, replica := range partition.GetReplicas() {
		addresses = append(addresses, replica.Address)
	}
	return addresses
}

// isVoterOn reports whether storeID votes and is neither joining nor leaving.
func isVoterOn(partition *protocol.Descriptor, storeID uint64) bool {
	return slices.ContainsFunc(partition.GetReplicas(), func(replica *protocol.Replica) bool {
		return replica.StoreId == storeID && replica.Role == protocol.ReplicaRole_ROLE_VOTER
	})
}
