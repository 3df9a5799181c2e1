package chaos

import (
	"context"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

func hasRole(name string, role cluster.Role) bool { return strings.HasPrefix(name, string(role)) }

// holdCut applies a cut for the duration of one fault. Half of all cuts then lose
// the bytes that they held, and the others deliver them late.
func (i *injector) holdCut(ctx context.Context, isBlocked func(from, to string) bool) error {
	i.network.startCut(isBlocked)
	i.holdFault(ctx)
	if i.random.IntN(2) == 0 {
		i.network.resetConnections()
	}
	i.network.healCut()
	return nil
}

func (i *injector) isolateStore(ctx context.Context) error {
	store := i.selectStore(ctx)
	i.describef("%s from all nodes", formatNames(store))
	return i.holdCut(ctx, isolateNodes(store))
}

// isolateNodes blocks all traffic between nodes and the rest.
func isolateNodes(nodes []*cluster.Node) func(from, to string) bool {
	isIsolated := make(map[string]bool)
	for _, node := range nodes {
		isIsolated[node.Name] = true
	}
	return func(from, to string) bool { return isIsolated[from] != isIsolated[to] }
}

// isolateStoreFromPeers leaves deposed leaders within the routers' reach.
func (i *injector) isolateStoreFromPeers(ctx context.Context) error {
	name := i.selectStore(ctx)[0].Name
	i.describef("%s from the other stores", name)
	return i.holdCut(ctx, func(from, to string) bool {
		return (from == name || to == name) && hasRole(from, cluster.RoleStore) && hasRole(to, cluster.RoleStore)
	})
}

func (i *injector) isolateControllers(ctx context.Context) error {
	i.describef("all controllers from the other nodes")
	return i.holdCut(ctx, func(from, to string) bool {
		return hasRole(from, cluster.RoleController) != hasRole(to, cluster.RoleController)
	})
}

func (i *injector) cutOneWay(ctx context.Context) error {
	name := i.selectStore(ctx)[0].Name
	if i.random.IntN(2) == 0 {
		i.describef("all that %s sends", name)
		return i.holdCut(ctx, func(from, _ string) bool { return from == name })
	}
	i.describef("all that %s receives", name)
	return i.holdCut(ctx, func(_, to string) bool { return to == name })
}

// cutRandomly blocks each direction of each link with probability 1/4.
func (i *injector) cutRandomly(ctx context.Context) error {
	blocked := make(map[[2]string]bool)
	for _, from := range i.cluster.ListNodes() {
		for _, to := range i.cluster.ListNodes() {
			blocked[[2]string{from.Name, to.Name}] = i.random.IntN(4) == 0
		}
	}
	i.describef("a quarter of all link directions")
	return i.holdCut(ctx, func(from, to string) bool { return blocked[[2]string{from, to}] })
}

// dropReplies loses the stores' answers to writes that they applied, so the
// routers' retries must be deduplicated.
func (i *injector) dropReplies(ctx context.Context) error {
	const roundCount = 8
	i.describef("from stores to routers, %d times", roundCount)
	for range roundCount {
		i.network.startCut(func(from, to string) bool { return hasRole(from, cluster.RoleStore) && hasRole(to, cluster.RoleRouter) })
		_ = wait.Sleep(ctx, i.drawDuration(20*time.Millisecond, 300*time.Millisecond))
		i.network.resetConnections()
		i.network.healCut()
		_ = wait.Sleep(ctx, i.drawDuration(100*time.Millisecond, 400*time.Millisecond))
	}
	return nil
}
