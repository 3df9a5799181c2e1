package controller

import (
	"context"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

// lossReportTimeout is how long leaders may take to report that a restarted store lacks replicas.
const lossReportTimeout = 3 * time.Second

// startInventory lists the replicas of a store that restarted with fewer than it should have.
type startInventory struct {
	partitionIDs []uint64 // Sorted.
	time         time.Time
}

func newStartInventory(fullReport *protocol.StoreHeartbeatRequest, now time.Time) startInventory {
	inventory := startInventory{time: now}
	for _, report := range fullReport.Partitions {
		inventory.partitionIDs = append(inventory.partitionIDs, report.Route.GetPartition().GetPartitionId())
	}
	for _, partition := range fullReport.Followers {
		inventory.partitionIDs = append(inventory.partitionIDs, partition.PartitionId)
	}
	slices.Sort(inventory.partitionIDs)
	return inventory
}

func (i *startInventory) lacksReplica(partitionID uint64, now time.Time) bool {
	if i.time.IsZero() || now.Sub(i.time) > lossReportTimeout {
		return false
	}
	_, isPresent := slices.BinarySearch(i.partitionIDs, partitionID)
	return !isPresent
}

// waitForHeartbeats returns once each store has sent another heartbeat or counts as down.
func (m *monitor) waitForHeartbeats(ctx context.Context) error {
	start := time.Now()
	isAwaited := func(state *storeState) bool {
		return state.isRunning() && !isLost(state.record) && state.reportTime.Before(start)
	}
	for {
		m.state.mu.Lock()
		isWaiting := slices.ContainsFunc(m.state.stores.listStores(), isAwaited)
		m.state.mu.Unlock()
		if !isWaiting {
			return nil
		}
		if err := wait.Sleep(ctx, leadershipPollInterval); err != nil {
			return err
		}
	}
}
