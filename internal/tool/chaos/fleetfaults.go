package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/kv/store"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

const (
	packetLossRate = 0.05
	// retransmissionTimeout is the least that Linux uses.
	retransmissionTimeout = 200 * time.Millisecond
	requestQueueDelay     = 80 * time.Millisecond
	lossyHandOverLimit    = 5 * time.Second
)

// cutPower kills nodes and deletes their restart markers, as a reboot does.
func (i *injector) cutPower(nodes ...*cluster.Node) error {
	cluster.KillNodes(nodes...)
	for _, node := range nodes {
		identity, err := store.LoadIdentity(vfs.Default, node.DataDirectory)
		if err != nil {
			return err
		}
		paths, err := filepath.Glob(filepath.Join(i.runtimeDirectory, fmt.Sprintf("%016x-%d-*", identity.GetClusterId(), identity.GetStoreId())))
		for _, path := range paths {
			err = errors.Join(err, os.Remove(path))
		}
		if err != nil || len(paths) == 0 {
			return errors.Join(fmt.Errorf("cannot delete the restart marker of %s in %s", node.Name, i.runtimeDirectory), err)
		}
	}
	return nil
}

// listSoundStores returns those of nodes that have replicas, and are neither dead nor being replaced.
func (i *injector) listSoundStores(ctx context.Context, nodes []*cluster.Node) (sound []*cluster.Node, err error) {
	var status *protocol.ClusterStatus
	err = retryUntilTimeout(ctx, func() (err error) {
		status, err = i.readStatus(ctx)
		return err
	})
	return slices.DeleteFunc(slices.Clone(nodes), func(node *cluster.Node) bool {
		return !slices.ContainsFunc(status.GetStores(), func(s *protocol.StoreStatus) bool {
			isGone := s.State == protocol.StoreState_STORE_DEAD || s.State == protocol.StoreState_STORE_LOST
			return s.Address == node.Address && !isGone && s.Fault == "" && s.ReplicaCount > 0
		})
	}), err
}

// loseZone outlasts the dead timeout. A zone that has replicas on several stores must keep them.
func (i *injector) loseZone(ctx context.Context) error {
	const duration = 3 * storeDeadTimeout
	nodes := i.selectZone(ctx)
	expected, err := i.listSoundStores(ctx, nodes)
	// After an earlier fault has drained one of two stores, the other's loss is no zone outage, so another zone is lost.
	for _, other := range i.cluster.Stores {
		if err == nil && len(nodes) > 1 && len(expected) < 2 {
			nodes = slices.DeleteFunc(slices.Clone(i.cluster.Stores), func(node *cluster.Node) bool { return node.Zone != other.Zone })
			expected, err = i.listSoundStores(ctx, nodes)
		}
	}
	i.describef("power loss of %s for %s", formatNames(nodes), duration)
	if err = errors.Join(err, i.cutPower(nodes...)); err != nil {
		return err
	}
	_ = wait.Sleep(ctx, duration)
	kept, err := i.listSoundStores(ctx, expected)
	if err == nil && len(expected) > 1 && len(kept) < len(expected) {
		i.session.addViolation(notRecovered, "of %s, only [%s] kept their replicas while their zone was down", formatNames(expected), formatNames(kept))
	}
	return errors.Join(err, i.cluster.StartNodes(nodes...))
}

// rebootBesideDeadStore requires that the rebooted store serves without the dead one and without the operator.
func (i *injector) rebootBesideDeadStore(ctx context.Context) error {
	dead := i.selectStore(ctx)[0]
	peers, _ := i.divideOtherStores(dead)
	i.describef("SIGKILL %s until it votes nowhere, then reboot %s", dead.Name, peers[0].Name)
	dead.Kill()
	err := retryUntilTimeout(ctx, func() error { return i.checkNoVoter(ctx, dead) })
	if err == nil {
		err = errors.Join(i.cutPower(peers[0]), peers[0].Start())
	}
	if err == nil {
		err = i.waitWithinLimit(ctx, "served", clusterRestartLimit, func(ctx context.Context) error {
			return errors.Join(peers[0].WaitUntilReady(ctx), i.readAllPartitions(ctx))
		})
	}
	return errors.Join(err, dead.Start())
}

// rebootWithoutStore requires that log-only voters, which it turns on for the fault if necessary,
// let every partition serve after a power loss from which one store does not return.
func (i *injector) rebootWithoutStore(ctx context.Context) error {
	status, err := i.readStatus(ctx)
	if err != nil {
		return err
	}
	sound, err := i.listSoundStores(ctx, i.cluster.Stores)
	if err != nil || len(sound) < protocol.LogVoterDataCount+protocol.LogVoterCount || status.Settings.ReplicationFactor != protocol.LogVoterDataCount {
		i.describef("skipped: log-only voters need replication factor 3 and five sound stores")
		return err
	}
	// A move to the store of a log-only voter leaves its partition without them until it has ended.
	i.session.isRepartitioningPaused.Store(true)
	defer i.session.isRepartitioningPaused.Store(false)
	settings := proto.CloneOf(status.Settings)
	settings.LogVoterMode = cmp.Or(settings.LogVoterMode, protocol.LogVoterMode_LOG_VOTER_LAZY)
	if err := retryUntilTimeout(ctx, func() error { return i.addLogVoters(ctx, settings) }); err != nil {
		return err
	}
	missing := i.selectStore(ctx)
	i.describef("power loss of all nodes, after which %s stays away", formatNames(missing))
	cluster.KillNodes(i.cluster.ListNodes()...)
	if err := errors.Join(os.RemoveAll(i.runtimeDirectory), i.startWithout(ctx, missing, i.readAllPartitions)); err != nil {
		return err
	}
	return retryUntilTimeout(ctx, func() error { return i.cluster.Control.SetSettings(ctx, status.Settings) })
}

// addLogVoters saves settings, and fails until every partition has its log-only voters and no change is in progress.
func (i *injector) addLogVoters(ctx context.Context, settings *protocol.ClusterSettings) error {
	if err := i.cluster.Control.SetSettings(ctx, settings); err != nil {
		return err
	}
	status, err := i.readStatus(ctx)
	if err == nil && int(status.LogVoterShortageCount)+len(status.Operators) > 0 {
		return fmt.Errorf("%d partitions lack log-only voters, and %d operators run", status.LogVoterShortageCount, len(status.Operators))
	}
	return err
}

func (i *injector) checkNoVoter(ctx context.Context, node *cluster.Node) error {
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	partitions, err := i.cluster.Control.ListPartitions(ctx, 0)
	for _, status := range partitions {
		if slices.ContainsFunc(status.Route.Partition.Replicas, func(replica *protocol.Replica) bool {
			return replica.Address == node.Address && replica.Role != protocol.ReplicaRole_ROLE_LEARNER
		}) {
			return fmt.Errorf("%s votes in partition %d", node.Name, status.Route.Partition.PartitionId)
		}
	}
	return err
}

// crashRepeatedly keeps each outage below the dead timeout, until the store's replicas are replaced.
func (i *injector) crashRepeatedly(ctx context.Context) error {
	const minCrashCount, outageDuration = 4, storeDeadTimeout * 2 / 5
	node := i.selectStore(ctx)[0]
	i.describef("SIGKILL %s after each start, and start it %s later", node.Name, outageDuration)
	crashCount := 0
	err := retryUntilTimeout(ctx, func() error {
		node.Kill()
		_ = wait.Sleep(ctx, outageDuration)
		if err := node.Start(); err != nil {
			return err
		}
		_ = wait.Sleep(ctx, minFaultDuration)
		crashCount++
		status, err := i.readStatus(ctx)
		hasSpareStore := len(i.cluster.Stores) > int(status.GetSettings().GetReplicationFactor())
		isReplaced := slices.ContainsFunc(status.GetStores(), func(s *protocol.StoreStatus) bool {
			return s.Address == node.Address && s.Fault != "" && s.ReplicaCount == 0
		})
		if err == nil && (crashCount < minCrashCount || hasSpareStore && !isReplaced) {
			err = fmt.Errorf("%s has not been replaced after %d crashes", node.Name, crashCount)
		}
		return err
	})
	i.describef("%d crashes", crashCount)
	return err
}

// losePackets stalls a connection after each lost packet, as TCP does.
func (i *injector) losePackets(ctx context.Context) error {
	node := i.selectStore(ctx)[0]
	i.describef("lose %.0f%% of the packets of %s", 100*packetLossRate, node.Name)
	i.network.startDelay(retransmissionTimeout, func(from, to string) bool {
		return (from == node.Name || to == node.Name) && rand.Float64() < packetLossRate
	})
	defer i.network.healCut()
	return i.holdUntilHandedOver(ctx, node, lossyHandOverLimit)
}

// queueRouterRequests adds a delay that neither the store nor its peers can measure.
func (i *injector) queueRouterRequests(ctx context.Context) error {
	node := i.selectStore(ctx)[0]
	i.describef("delay the routers' requests to %s by %s", node.Name, requestQueueDelay)
	i.network.startDelay(requestQueueDelay, func(from, to string) bool { return to == node.Name && hasRole(from, cluster.RoleRouter) })
	defer i.network.healCut()
	return i.holdUntilHandedOver(ctx, node, lossyHandOverLimit)
}
