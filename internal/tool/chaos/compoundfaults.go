package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

// forgetAcknowledgedWrites builds the case in which an old disk loses data in plain
// Raft. Writes commit on A and B while C is cut off. Then A gets its old disk, or
// an empty one, and B is cut off instead. A and C are a majority without those
// writes, and must not serve.
func forgetAcknowledgedWrites(isEmptied bool) func(*injector, context.Context) error {
	return func(i *injector, ctx context.Context) (err error) {
		a := i.selectStore(ctx)[0]
		b, c := i.divideOtherStores(a)
		oldDisk := ""
		if !isEmptied {
			if oldDisk, err = i.copyDisk(ctx, a); err != nil {
				return err
			}
		}
		i.describef("cut off %s", formatNames(c))
		i.network.startCut(isolateNodes(c))
		i.holdFault(ctx)
		i.describef("%s forgets, cut off %s instead", a.Name, formatNames(b))
		a.Kill()
		i.network.replaceCut(isolateNodes(b))
		if err := restartWithDisk(a, oldDisk); err != nil {
			return err
		}
		return i.holdCut(ctx, isolateNodes(b))
	}
}

// divideOtherStores returns two sets such that many partitions have one replica
// on store and one in each set: two other zones if there are such, else two halves.
func (i *injector) divideOtherStores(store *cluster.Node) (first, second []*cluster.Node) {
	others := slices.DeleteFunc(slices.Clone(i.cluster.Stores), func(other *cluster.Node) bool { return other == store })
	i.random.Shuffle(len(others), func(a, b int) { others[a], others[b] = others[b], others[a] })
	for _, other := range others {
		switch {
		case other.Zone == store.Zone:
		case len(first) == 0 || other.Zone == first[0].Zone:
			first = append(first, other)
		default:
			second = append(second, other)
		}
	}
	if len(second) == 0 {
		return others[:len(others)/2], others[len(others)/2:]
	}
	return first, second
}

// loseStore keeps a store down until its replicas have been replaced or demoted,
// and then brings it back with its outdated ones.
func (i *injector) loseStore(ctx context.Context) error {
	store := i.selectStore(ctx)[0]
	i.describef("SIGKILL %s until it is declared dead", store.Name)
	store.Kill()
	err := retryUntilTimeout(ctx, func() error {
		status, err := i.readStatus(ctx)
		if err == nil && !slices.ContainsFunc(status.Stores, func(s *protocol.StoreStatus) bool {
			return s.Address == store.Address && s.State == protocol.StoreState_STORE_DEAD
		}) {
			err = fmt.Errorf("%s has not been declared dead", store.Name)
		}
		return err
	})
	i.holdFault(ctx)
	return errors.Join(err, store.Start())
}

// overlapFaults kills, pauses and cuts off nodes without waiting for recoveries,
// so that majorities fail too. No disk is touched, so no write may be lost.
func (i *injector) overlapFaults(ctx context.Context) (err error) {
	const stepCount = 24
	i.describef("%d random kills, restarts, pauses and cuts", stepCount)
	nodes := i.cluster.ListNodes()
	for range stepCount {
		node, action := i.selectOne(nodes)[0], i.random.IntN(6)
		switch {
		case !node.IsRunning():
			err = errors.Join(err, node.Start())
		case action < 2:
			node.Kill()
			err = errors.Join(err, node.Start())
		case action == 2:
			node.Kill()
		case action == 3:
			node.Pause()
		default:
			node.Resume()
			i.network.startCut(isolateNodes([]*cluster.Node{node}))
		}
		_ = wait.Sleep(ctx, i.drawDuration(0, 500*time.Millisecond))
	}
	i.network.healCut()
	for _, node := range nodes {
		if node.Resume(); !node.IsRunning() {
			err = errors.Join(err, node.Start())
		}
	}
	return err
}

// resumeDeposedLeader pauses a store and a router while the others elect new
// leaders and write. Both resume cut off from the rest, so the router sends fresh
// reads to leaders that have seen no sign of being deposed.
func (i *injector) resumeDeposedLeader(ctx context.Context) error {
	nodes := slices.Concat(i.selectStore(ctx), i.selectRouter(ctx))
	i.describef("SIGSTOP and cut off %s", formatNames(nodes))
	for _, node := range nodes {
		node.Pause()
	}
	i.network.startCut(isolateNodes(nodes))
	i.holdFault(ctx)
	for _, node := range nodes {
		node.Resume()
	}
	return i.holdCut(ctx, isolateNodes(nodes))
}
