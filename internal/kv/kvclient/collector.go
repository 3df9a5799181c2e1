package kvclient

import (
	"context"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

// BatchCollector gathers the items of concurrent background tasks into one request.
type BatchCollector[Item any] struct {
	mu    sync.Mutex
	items []Item // Guarded by mu.
}

// AddItem returns nil, except to the first caller of a batch, which gets all items after delay.
func (b *BatchCollector[Item]) AddItem(ctx context.Context, item Item, delay time.Duration) (batch []Item) {
	b.mu.Lock()
	b.items = append(b.items, item)
	isFirst := len(b.items) == 1
	if b.mu.Unlock(); !isFirst {
		return nil
	}
	_ = wait.Sleep(ctx, delay) // The caller's request reports the end of ctx.
	b.mu.Lock()
	defer b.mu.Unlock()
	batch, b.items = b.items, nil
	return batch
}
