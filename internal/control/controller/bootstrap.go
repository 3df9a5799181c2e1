package controller

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/store"
)

const (
	// founderID is the id of the controller that creates the cluster, above all
	// store ids. The others draw larger ids at random, so one that returns with an
	// empty disk is a new member.
	founderID = 1 << 32

	bootstrapLogInterval = 5 * time.Second
)

// IsController reports whether identity belongs to a controller, not a store.
func IsController(identity *protocol.StoreIdentity) bool {
	return identity.StoreId >= founderID
}

// bootstrapMember returns once the local store is open and either has a replica
// of the group or knows which cluster to join.
//
// Invariant: a cluster is created only by the first initial address, and only
// after every other one has answered that its directory is empty. The others
// take an identity only from a controller that has a replica. So while any
// listed member of a cluster keeps its disk, no second cluster is created.
func (c *Controller) bootstrapMember(ctx context.Context) error {
	lastLogTime := time.Now()
	for {
		identity := c.identity.Load()
		if identity != nil && identity.StoreId != founderID {
			return nil
		}
		if route, _ := c.getLeadership(); route != nil {
			return c.store.Load().RecordClusterCreation()
		}
		probes := c.probeControllers(ctx, c.config.InitialAddresses)
		clusterID, err := findClusterID(probes)
		if clusterID != 0 {
			return c.ensureIdentity(clusterID, founderID+1+rand.Uint64N(1<<48))
		}
		reason := c.findReasonNotToCreate(probes)
		if err != nil {
			reason = err.Error()
		} else if reason == "" {
			return c.createCluster(ctx)
		}
		if time.Since(lastLogTime) > bootstrapLogInterval {
			lastLogTime = time.Now()
			c.config.Logger.Warn("waiting to create or join a cluster", "reason", reason)
		}
		if wait.Sleep(ctx, retryInterval) != nil {
			return ctx.Err()
		}
	}
}

// probeControllers returns one response for each address, nil where there is none.
func (c *Controller) probeControllers(ctx context.Context, addresses []string) []*protocol.ProbeControllerResponse {
	return c.sendProbes(ctx, addresses, c.newProbeRequest())
}

// sendProbes is probeControllers with the given request.
func (c *Controller) sendProbes(
	ctx context.Context, addresses []string, request *protocol.ProbeControllerRequest,
) []*protocol.ProbeControllerResponse {
	probes := make([]*protocol.ProbeControllerResponse, len(addresses))
	var waitGroup sync.WaitGroup
	for index, address := range addresses {
		waitGroup.Go(func() {
			if probe, err := c.client.ProbeController(ctx, address, request); err == nil {
				probes[index] = probe
			}
		})
	}
	waitGroup.Wait()
	return probes
}

// findClusterID returns the cluster of which most controllers have a replica, or zero.
func findClusterID(probes []*protocol.ProbeControllerResponse) (uint64, error) {
	controllerCounts := map[uint64]int{}
	for _, probe := range probes {
		if probe.GetRoute() != nil {
			controllerCounts[probe.Identity.GetClusterId()]++
		}
	}
	return controlclient.ChooseCluster(controllerCounts)
}

func (c *Controller) findReasonNotToCreate(probes []*protocol.ProbeControllerResponse) string {
	addresses := c.config.InitialAddresses
	if localStore := c.store.Load(); localStore != nil && localStore.HasCreatedCluster() || store.HasDamagedFiles(c.config.FS, c.config.Directory) {
		return "this controller has lost its replica; only another controller or the undamaged files can restore it, and a new cluster needs an empty directory"
	}
	if addresses[0] != c.config.Address {
		return fmt.Sprintf("no controller of %v has a cluster yet; the first one creates it", addresses)
	}
	for index := 1; index < len(addresses); index++ {
		switch probe := probes[index]; {
		case probe == nil:
			return fmt.Sprintf("controller %s does not answer", addresses[index])
		case probe.Identity != nil:
			return fmt.Sprintf("controller %s belongs to cluster %016x but has no replica", addresses[index], probe.Identity.ClusterId)
		case !slices.Equal(probe.InitialAddresses, addresses):
			return fmt.Sprintf("controller %s lists the initial addresses %v, expected %v", addresses[index], probe.InitialAddresses, addresses)
		}
	}
	return ""
}

// ensureIdentity saves an identity and opens the store, unless that is done.
func (c *Controller) ensureIdentity(clusterID, controllerID uint64) error {
	if c.identity.Load() != nil {
		return nil
	}
	identity := &protocol.StoreIdentity{ClusterId: clusterID, StoreId: controllerID, Address: c.config.Address}
	if err := store.SaveIdentity(c.config.FS, c.config.Directory, identity); err != nil {
		return err
	}
	return c.openStore(identity)
}

func (c *Controller) createCluster(ctx context.Context) error {
	if err := c.ensureIdentity(rand.Uint64()|1, founderID); err != nil {
		return err
	}
	partition := &protocol.Descriptor{
		PartitionId: protocol.ControllerPartitionID, Generation: 1, Layout: hashvector.NewLayout(1),
		Replicas:      []*protocol.Replica{{ReplicaId: 1, StoreId: founderID, Address: c.config.Address}},
		NextReplicaId: 2,
	}
	partition.Start, partition.End = hashvector.GetGroupSpan(hashvector.ControllerGroupID)
	if response := c.store.Load().Admin(ctx, newCreateReplicaRequest(partition, founderID)); response.Failure != nil {
		return fmt.Errorf("create the controller's partition: %s", response.Failure.Message)
	}
	c.config.Logger.Info("created a cluster", "cluster_id", fmt.Sprintf("%016x", c.identity.Load().ClusterId))
	return c.store.Load().RecordClusterCreation()
}

// joinGroup asks the leader to make this controller a voter. It runs at every
// start, because a crash may have interrupted the previous attempt.
func (c *Controller) joinGroup(ctx context.Context) error {
	err := controlclient.New(c.pool, c.ListKnownAddresses()).JoinController(ctx, c.identity.Load())
	c.hasJoined.Store(err == nil)
	return err
}

func (c *Controller) answerProbe(request *protocol.ProbeControllerRequest) *protocol.ProbeControllerResponse {
	route, _ := c.getLeadership()
	for _, replica := range route.GetPartition().GetReplicas() {
		if replica.Address != c.config.Address && replica.StoreId != request.SuccessorId && slices.Contains(request.ForgetAddresses, replica.Address) &&
			isRequestedController(request.ForgetIds, replica.StoreId) {
			c.config.Logger.Warn("forgetting a controller at the operator's request", "address", replica.Address)
			c.store.Load().ForgetStores([]uint64{replica.StoreId})
		}
	}
	return &protocol.ProbeControllerResponse{
		Identity: c.identity.Load(), Route: route, InitialAddresses: c.config.InitialAddresses,
		StoreRequestCount: c.requests.fromStores.Load(), RouterRequestCount: c.requests.fromRouters.Load(),
	}
}
