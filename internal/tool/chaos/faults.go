package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

// fault is one kind of failure. inject returns after it has undone the failure.
type fault struct {
	name   string
	inject func(*injector, context.Context) error
	// isDelayAllowed is set if requests may fail or wait for the end of the fault.
	isDelayAllowed bool
	needsProxy     bool
}

// selector chooses the nodes that a fault hits.
type selector func(*injector, context.Context) []*cluster.Node

var allFaults = []fault{
	{name: "kill-store", inject: killNodes((*injector).selectStore)},
	{name: "lose-store", inject: (*injector).loseStore},
	{name: "long-outage", inject: (*injector).stopStoreForLong},
	{name: "kill-zone", inject: killNodes((*injector).selectZone)},
	{name: "lose-zone", inject: (*injector).loseZone},
	{name: "crash-loop", inject: (*injector).crashRepeatedly},
	{name: "reboot-beside-dead-store", inject: (*injector).rebootBesideDeadStore, isDelayAllowed: true},
	{name: "kill-controller", inject: killNodes((*injector).selectControllerLeader)},
	{name: "kill-all-controllers", inject: killNodes((*injector).selectAllControllers)},
	{name: "kill-routers", inject: (*injector).killRoutersRepeatedly, isDelayAllowed: true},
	{name: "kill-all", inject: killNodes((*injector).selectAllNodes), isDelayAllowed: true},
	{name: "rolling-restart", inject: (*injector).restartGracefully},
	{name: "restart-store-in-outage", inject: (*injector).restartStoreInOutage, isDelayAllowed: true},
	{name: "restart-controller-in-outage", inject: (*injector).restartControllerInOutage},
	{name: "restart-all-but-two", inject: (*injector).restartAllButTwo, isDelayAllowed: true},
	{name: "reboot-all", inject: (*injector).rebootAll, isDelayAllowed: true},
	{name: "reboot-without-store", inject: (*injector).rebootWithoutStore, isDelayAllowed: true},
	{name: "starve-store", inject: (*injector).starveStore},
	{name: "slow-disk", inject: (*injector).throttleDisk},
	{name: "pause-store", inject: pauseNodes((*injector).selectStore)},
	{name: "pause-controller", inject: pauseNodes((*injector).selectControllerLeader)},
	{name: "pause-router", inject: pauseNodes((*injector).selectRouter), isDelayAllowed: true},
	{name: "empty-store", inject: emptyDisk((*injector).selectStore)},
	{name: "empty-controller", inject: emptyDisk((*injector).selectControllerLeader)},
	{name: "rollback-store", inject: rollBackDisk((*injector).selectStore)},
	{name: "rollback-controller", inject: rollBackDisk((*injector).selectControllerLeader)},
	{name: "clone-store", inject: (*injector).cloneDisk},
	{name: "corrupt-store", inject: corruptDisk((*injector).selectStore)},
	{name: "corrupt-controller", inject: corruptDisk((*injector).selectControllerLeader)},
	{name: "cut-store", inject: (*injector).isolateStore, needsProxy: true},
	{name: "cut-store-peers", inject: (*injector).isolateStoreFromPeers, needsProxy: true},
	{name: "cut-store-routers", inject: (*injector).isolateStoreFromRouters, needsProxy: true},
	{name: "delay-store", inject: (*injector).delayStore, needsProxy: true},
	{name: "packet-loss", inject: (*injector).losePackets, needsProxy: true},
	{name: "queue-requests", inject: (*injector).queueRouterRequests, needsProxy: true},
	{name: "cut-controllers", inject: (*injector).isolateControllers, needsProxy: true},
	{name: "cut-one-way", inject: (*injector).cutOneWay, needsProxy: true},
	{name: "cut-random", inject: (*injector).cutRandomly, needsProxy: true, isDelayAllowed: true},
	{name: "drop-replies", inject: (*injector).dropReplies, needsProxy: true, isDelayAllowed: true},
	{name: "rollback-in-cut", inject: forgetAcknowledgedWrites(false), needsProxy: true, isDelayAllowed: true},
	{name: "empty-in-cut", inject: forgetAcknowledgedWrites(true), needsProxy: true, isDelayAllowed: true},
	{name: "pause-in-cut", inject: (*injector).resumeDeposedLeader, needsProxy: true, isDelayAllowed: true},
	{name: "overlap", inject: (*injector).overlapFaults, needsProxy: true, isDelayAllowed: true},
}

// ListFaultNames returns the names that RunLocal accepts.
func ListFaultNames() []string {
	var names []string
	for _, f := range allFaults {
		names = append(names, f.name)
	}
	return names
}

// selectFaults accepts names, "all" and "none".
func selectFaults(names []string) ([]fault, error) {
	var faults []fault
	for _, name := range names {
		index := slices.Index(ListFaultNames(), name)
		switch {
		case name == "all":
			faults = append(faults, allFaults...)
		case index >= 0:
			faults = append(faults, allFaults[index])
		case name != "none":
			return nil, fmt.Errorf("invalid --faults %q: expected all, none or any of %s", name, strings.Join(ListFaultNames(), ", "))
		}
	}
	return faults, nil
}

func (i *injector) selectOne(nodes []*cluster.Node) []*cluster.Node {
	return []*cluster.Node{nodes[i.random.IntN(len(nodes))]}
}

// selectStore returns the leader of a random partition with writes, weighted by
// their rate, or a random store if the controllers do not say.
func (i *injector) selectStore(ctx context.Context) []*cluster.Node {
	selected, fraction := i.selectOne(i.cluster.Stores), i.random.Float64()
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	partitions, _ := i.cluster.Control.ListPartitions(ctx, 0)
	remaining := 0.0
	for _, partition := range partitions {
		remaining += fraction * partition.Load.GetWritesPerSecond()
	}
	for _, partition := range partitions {
		if remaining -= partition.Load.GetWritesPerSecond(); remaining >= 0 {
			continue
		}
		for _, replica := range partition.Route.Partition.Replicas {
			index := slices.IndexFunc(i.cluster.Stores, func(store *cluster.Node) bool { return store.Address == replica.Address })
			if index >= 0 && replica.StoreId == partition.Route.LeaderStoreId {
				selected[0] = i.cluster.Stores[index]
			}
		}
		break
	}
	return selected
}

func (i *injector) selectRouter(context.Context) []*cluster.Node {
	return i.selectOne(i.cluster.Routers)
}
func (i *injector) selectAllControllers(context.Context) []*cluster.Node {
	return i.cluster.Controllers
}
func (i *injector) selectAllNodes(context.Context) []*cluster.Node { return i.cluster.ListNodes() }

// selectZone returns the stores of one zone, or one store if the cluster has
// fewer than three zones.
func (i *injector) selectZone(ctx context.Context) []*cluster.Node {
	selected := i.selectStore(ctx)
	zones := make(map[string][]*cluster.Node)
	for _, store := range i.cluster.Stores {
		zones[store.Zone] = append(zones[store.Zone], store)
	}
	if len(zones) < 3 {
		return selected
	}
	return zones[selected[0].Zone]
}

// selectControllerLeader returns a random controller if no leader answers.
func (i *injector) selectControllerLeader(ctx context.Context) []*cluster.Node {
	selected := i.selectOne(i.cluster.Controllers)
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	if leader, err := i.cluster.FindControllerLeader(ctx); err == nil {
		selected[0] = leader
	}
	return selected
}

func formatNames(nodes []*cluster.Node) string {
	var names []string
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return strings.Join(names, " ")
}

func (i *injector) drawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(i.random.Int64N(int64(maximum-minimum)))
}

// holdFault waits for the duration of one fault.
func (i *injector) holdFault(ctx context.Context) {
	_ = wait.Sleep(ctx, i.drawDuration(minFaultDuration, 3*minFaultDuration))
}

func killNodes(selectNodes selector) func(*injector, context.Context) error {
	return func(i *injector, ctx context.Context) (err error) {
		nodes := selectNodes(i, ctx)
		i.describef("SIGKILL %s", formatNames(nodes))
		cluster.KillNodes(nodes...)
		i.holdFault(ctx)
		for _, node := range nodes {
			err = errors.Join(err, node.Start())
		}
		return err
	}
}

func pauseNodes(selectNodes selector) func(*injector, context.Context) error {
	return func(i *injector, ctx context.Context) error {
		node := selectNodes(i, ctx)[0]
		i.describef("SIGSTOP %s", node.Name)
		node.Pause()
		i.holdFault(ctx)
		node.Resume()
		return nil
	}
}

// killRoutersRepeatedly makes it likely that a router dies during a commit. One
// store is paused for a moment first, so that commits accumulate in each phase.
func (i *injector) killRoutersRepeatedly(ctx context.Context) error {
	const killCount = 6
	i.describef("SIGKILL a router %d times", killCount)
	for range killCount {
		router, store := i.selectRouter(ctx)[0], i.selectStore(ctx)[0]
		store.Pause()
		_ = wait.Sleep(ctx, i.drawDuration(0, 100*time.Millisecond))
		router.Kill()
		store.Resume()
		if err := i.startAndWait(ctx, router); err != nil {
			return err
		}
		_ = wait.Sleep(ctx, i.drawDuration(0, 500*time.Millisecond))
	}
	return nil
}

func (i *injector) startAndWait(ctx context.Context, node *cluster.Node) error {
	if err := node.Start(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return node.WaitUntilReady(ctx)
}

// restartGracefully restarts one node of each role with SIGTERM.
func (i *injector) restartGracefully(ctx context.Context) error {
	nodes := slices.Concat(i.selectStore(ctx), i.selectControllerLeader(ctx), i.selectRouter(ctx))
	i.describef("SIGTERM %s", formatNames(nodes))
	for _, node := range nodes {
		if err := node.Stop(); err != nil {
			i.session.addViolation(crashed, "%v; see %s", err, node.LogPath)
		}
		if err := i.startAndWait(ctx, node); err != nil {
			return err
		}
	}
	return nil
}
