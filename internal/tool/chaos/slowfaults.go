package chaos

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

const (
	// handOverLimit is how long a slow store may keep a leadership.
	handOverLimit = 3 * time.Second
	networkDelay  = 150 * time.Millisecond
)

func (i *injector) delayStore(ctx context.Context) error {
	store := i.selectStore(ctx)[0]
	i.describef("delay all that %s sends by %s", store.Name, networkDelay)
	i.network.startDelay(networkDelay, func(from, _ string) bool { return from == store.Name })
	defer i.network.healCut()
	return i.holdUntilHandedOver(ctx, store, handOverLimit)
}

// starveStore lets a store run for a tenth of the time, as a CPU quota would.
func (i *injector) starveStore(ctx context.Context) error {
	store := i.selectStore(ctx)[0]
	i.describef("SIGSTOP %s for 90 of every 100 ms", store.Name)
	var starver sync.WaitGroup
	defer starver.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	starver.Go(func() {
		for wait.Sleep(ctx, 10*time.Millisecond) == nil {
			store.Pause()
			_ = wait.Sleep(ctx, 90*time.Millisecond)
			store.Resume()
		}
	})
	return i.holdUntilHandedOver(ctx, store, handOverLimit)
}

func (i *injector) isolateStoreFromRouters(ctx context.Context) error {
	store := i.selectStore(ctx)[0]
	i.describef("%s from the routers", store.Name)
	i.network.startCut(func(from, to string) bool {
		return from == store.Name && hasRole(to, cluster.RoleRouter) || to == store.Name && hasRole(from, cluster.RoleRouter)
	})
	defer i.network.healCut()
	return i.holdUntilHandedOver(ctx, store, handOverLimit)
}

// holdUntilHandedOver waits until store reports no leadership, and then for one gateWindow.
func (i *injector) holdUntilHandedOver(ctx context.Context, store *cluster.Node, limit time.Duration) error {
	defer func() { i.measurePercentiles(ctx, i.session.getElapsed()) }()
	return i.waitWithinLimit(ctx, "handed over", limit, func(ctx context.Context) error {
		status, err := i.readStatus(ctx)
		if slices.ContainsFunc(status.GetStores(), func(s *protocol.StoreStatus) bool {
			return s.Address == store.Address && s.State == protocol.StoreState_STORE_UP && s.Statistics.GetLeaderCount() > 0
		}) {
			err = fmt.Errorf("%s still leads partitions", store.Name)
		}
		return err
	})
}
