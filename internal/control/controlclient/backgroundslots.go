package controlclient

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const backgroundSlotInterval = 2 * time.Second

// WatchBackgroundSlots follows ClusterStatus.BackgroundSlotCount until stop is called. While no controller
// answers, countSlots returns the last known count, or one before the first answer.
func (c *Client) WatchBackgroundSlots(ctx context.Context) (countSlots func() int, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var slotCount atomic.Uint32
	slotCount.Store(1)
	var poller sync.WaitGroup
	poller.Go(func() {
		for err := ctx.Err(); err == nil; err = wait.Sleep(ctx, backgroundSlotInterval) {
			if status, err := c.GetStatus(ctx); err == nil {
				slotCount.Store(status.BackgroundSlotCount)
			}
		}
	})
	return func() int { return int(slotCount.Load()) }, func() {
		cancel()
		poller.Wait()
	}
}
