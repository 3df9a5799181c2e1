package simulation

import (
	"errors"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
)

// operatorDelay is how long the cluster may recover unattended before the operator acts.
const operatorDelay = 30 * time.Second

// forgetLostDisksIfBlocked does the operator's part of a recovery. A partition waits
// for "forget" only if a disk was lost together with a second failure: a reboot of
// another voter, a restart that no marker can prove, or the demotion of a dead voter. Without
// one, the operator does nothing.
func (j *injector) forgetLostDisksIfBlocked() {
	hasSecondFailure := func(lost *node, peers []*node) bool {
		hasRebooted := func(peer *node) bool { return peer != lost && peer.bootCount > 1 }
		return lost != nil && (j.hasShortDeadTimeout() || slices.ContainsFunc(peers, hasRebooted))
	}
	lostController := j.dataLosses["controller"]
	mayForgetController, mayForgetStore := hasSecondFailure(lostController, j.controllers), hasSecondFailure(j.dataLosses["store"], j.stores)
	start := time.Now()
	waitUntil("recover", recoveryTimeout, func() error {
		err := j.checkHealth()
		if err == nil || time.Since(start) < operatorDelay {
			return err
		}
		if mayForgetController {
			err = errors.Join(err, j.forgetEarlierController(lostController))
		}
		if mayForgetStore || j.areAllWaitsDocumented() {
			err = errors.Join(err, j.forgetLostStores())
		}
		return err
	})
}

// areAllWaitsDocumented reports whether some partition waits for a lost store, and each that does is in
// one of the three cases for which docs/guarantees.md says that a restart marker does not suffice.
func (c *cluster) areAllWaitsDocumented() bool {
	ctx, cancel := newCallContext()
	defer cancel()
	status, err := c.control.GetStatus(ctx)
	if err != nil {
		return false
	}
	isDocumented := map[uint64]bool{} // By the id of a waiting partition.
	for _, n := range c.stores {
		var response protocol.InspectResponse
		if n.startCount < 2 || n.checkReady() == nil ||
			c.pool.Call(ctx, transport.Target{Address: n.address}, protocol.MethodInspect, &protocol.InspectRequest{}, &response) != nil {
			continue
		}
		for _, route := range response.Routes {
			isVoter := route.Partition.FindReplicaOnStore(response.StoreId).GetRole() != protocol.ReplicaRole_ROLE_LEARNER
			if voters := c.countVoters(route.Partition, status.Stores); isVoter && route.LeaderStoreId == 0 && voters.lostCount > 0 {
				id := route.Partition.PartitionId
				isDocumented[id] = isDocumented[id] || slices.Contains(n.copiedPartitionIDs, id) || voters.joiningCount > 0 ||
					voters.lostCount > 1 && voters.restartedCount > 1
			}
		}
	}
	return len(isDocumented) > 0 && !slices.Contains(slices.Collect(maps.Values(isDocumented)), false)
}

type voterCounts struct{ lostCount, joiningCount, restartedCount int }

// countVoters ignores learners, which belong to no majority.
func (c *cluster) countVoters(partition *protocol.Descriptor, stores []*protocol.StoreStatus) (counts voterCounts) {
	for _, s := range stores {
		switch replica := partition.FindReplicaOnStore(s.StoreId); {
		case replica == nil || replica.Role == protocol.ReplicaRole_ROLE_LEARNER:
		case s.State == protocol.StoreState_STORE_LOST:
			counts.lostCount++
		case !replica.IsOldVoter():
			counts.joiningCount++
		case slices.ContainsFunc(c.stores, func(n *node) bool { return n.address == s.Address && n.startCount > 1 }):
			counts.restartedCount++
		}
	}
	return counts
}

// forgetEarlierController is "hotsplit controller forget". It has no effect if n
// still runs on its earlier disk.
func (c *cluster) forgetEarlierController(n *node) error {
	ctx, cancel := newCallContext()
	defer cancel()
	probe, err := c.control.ProbeController(ctx, n.address, &protocol.ProbeControllerRequest{})
	if err != nil || probe.Route != nil && len(probe.Route.Partition.Replicas) == len(c.controllers) {
		return err
	}
	logf("forget the earlier disk of %s", n.name)
	c.counts["forgotten-controllers"] = 1
	request := &protocol.ProbeControllerRequest{ForgetAddresses: []string{n.address}, SuccessorId: probe.Identity.GetStoreId()}
	for _, address := range c.listControllerAddresses() {
		if _, err := c.control.ProbeController(ctx, address, request); err != nil {
			return err
		}
	}
	return nil
}

// forgetLostStores is "hotsplit store forget" for each lost store that has replicas, but
// only while a partition is unavailable. A repair that is merely missing must fail the run.
func (c *cluster) forgetLostStores() error {
	ctx, cancel := newCallContext()
	defer cancel()
	status, err := c.control.GetStatus(ctx)
	for _, s := range status.GetStores() {
		if s.State == protocol.StoreState_STORE_LOST && s.ReplicaCount > 0 && status.UnavailableCount > 0 {
			logf("forget store %d", s.StoreId)
			c.counts["forgotten-stores"] = 1
			err = errors.Join(err, c.control.ChangeStore(ctx, strconv.FormatUint(s.StoreId, 10), protocol.StoreAction_STORE_ACTION_FORGET))
		}
	}
	return err
}
