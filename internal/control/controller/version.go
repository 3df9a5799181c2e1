package controller

import (
	"fmt"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
)

// routerAbsenceTimeout is how long a running router can stay unnoticed by the leader:
// it covers a watch that times out at a deposed leader and one that is held here.
const routerAbsenceTimeout = 15 * time.Second

// upgrader raises the cluster version, and knows which nodes hold it back.
type upgrader struct {
	state   *clusterState
	members *membership

	mu            sync.Mutex // Guards the fields below.
	oldRouterTime time.Time  // When a router of an older release last asked for the catalog.
	blockers      []string
}

func (g *upgrader) listBlockers() []string {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.blockers
}

// getClusterVersion returns the committed cluster version. It needs no lock.
func (s *clusterState) getClusterVersion() clusterversion.Version { return s.rows.GetClusterVersion() }

// checkNodeVersion refuses a node whose binary is too old for the cluster.
func (s *clusterState) checkNodeVersion(node string, versionField uint32) error {
	if version := clusterversion.Decode(versionField); version < s.getClusterVersion() {
		return sqlerror.New(sqlerror.WrongArguments,
			"%s supports cluster version %d, and the cluster has version %d; upgrade its hotsplit binary, and start it with the same arguments",
			node, version, s.getClusterVersion())
	}
	return nil
}

// checkRouterVersion is checkNodeVersion for the readers of the catalog, which have no records.
func (g *upgrader) checkRouterVersion(versionField uint32) error {
	if clusterversion.Decode(versionField) < clusterversion.Latest {
		g.mu.Lock()
		g.oldRouterTime = time.Now()
		g.mu.Unlock()
	}
	return g.state.checkNodeVersion("this process", versionField)
}

// runUpgrade raises the cluster version to that of this binary once every node supports it.
func (g *upgrader) runUpgrade() {
	for g.state.getClusterVersion() < clusterversion.Latest && wait.Sleep(g.state.ctx, memberProbeInterval) == nil {
		if g.members.lock.acquire(g.state.ctx) { // No controller joins between the probes and the update.
			g.tryUpgrade()
			g.members.lock.release()
		}
	}
}

// Invariant: no binary below the cluster version applies a log entry. A node reports the
// format version of its data directory, which older binaries refuse to open, and the
// update that raises the version sees every registered store.
func (g *upgrader) tryUpgrade() {
	blockers := g.listOldControllers()
	// A failed commit ends the service, and the next one tries again.
	_ = g.state.commitUpdate(g.state.ctx, func(u *update) error {
		for _, state := range g.state.stores.listStores() {
			if !isLost(state.record) && state.version < clusterversion.Latest {
				blockers = append(blockers, fmt.Sprintf("store %d at %s", state.record.StoreId, state.record.Address))
			}
		}
		g.mu.Lock()
		defer g.mu.Unlock()
		if time.Since(g.oldRouterTime) < routerAbsenceTimeout {
			blockers = append(blockers, "a router")
		}
		if g.blockers = blockers; len(blockers) == 0 && time.Since(g.state.stores.observingSince) > routerAbsenceTimeout {
			if err := u.clearColumnGuards(); err != nil {
				return err
			}
			u.raiseClusterVersion(clusterversion.Latest)
		}
		return nil
	})
}

func (u *update) raiseClusterVersion(version clusterversion.Version) {
	definition := u.editCatalog()
	previous := clusterversion.Decode(definition.ClusterVersion)
	catalog.MarkUnknownKeyNames(definition)
	definition.SkippedVersion_2 = definition.SkippedVersion_2 || previous < clusterversion.V2
	definition.ClusterVersion = uint32(version)
	u.addEvent(&protocol.ClusterEvent{Kind: "settings", Description: fmt.Sprintf("cluster version raised to %d", version)})
}

// upgradeStoppedCluster starts the service of a cluster below clusterversion.Oldest, whose nodes
// were all stopped. Nothing is served before the version has risen, which bars their binaries.
// The greeting does not bar a binary of version Oldest, so tryUpgrade must see every node before the next version.
func (s *service) upgradeStoppedCluster() {
	// A failed commit ends the service, and the next one tries again.
	_ = s.state.commitUpdate(s.state.ctx, func(u *update) error {
		u.raiseClusterVersion(clusterversion.Oldest)
		u.afterCommit(s.startServing)
		return nil
	})
	_ = s.state.commitUpdate(s.state.ctx, (*update).clearColumnGuards) // Otherwise the next ALTER TABLE clears them.
}

// listOldControllers names the members that do not answer with the latest version.
func (g *upgrader) listOldControllers() (names []string) {
	addresses := g.state.listControllerAddresses()
	for index, probe := range g.state.controller.probeControllers(g.state.ctx, addresses) {
		if clusterversion.Decode(probe.GetIdentity().GetFormatVersion()) < clusterversion.Latest {
			names = append(names, "controller "+addresses[index])
		}
	}
	return names
}

// newProbeRequest returns a probe that passes on the cluster version, if this controller knows it.
func (c *Controller) newProbeRequest() *protocol.ProbeControllerRequest {
	request := &protocol.ProbeControllerRequest{}
	if localStore := c.store.Load(); localStore != nil {
		request.ClusterId, request.ClusterVersion = c.identity.Load().ClusterId, uint32(localStore.GetClusterVersion())
	}
	if s := c.service.Load(); s != nil {
		request.ClusterVersion = uint32(s.state.getClusterVersion())
	}
	return request
}

// learnClusterVersion takes the cluster version from another member's probe.
func (c *Controller) learnClusterVersion(request *protocol.ProbeControllerRequest) {
	if localStore := c.store.Load(); localStore != nil && request.ClusterId == c.identity.Load().ClusterId {
		localStore.RaiseClusterVersion(clusterversion.Decode(request.ClusterVersion))
	}
}
