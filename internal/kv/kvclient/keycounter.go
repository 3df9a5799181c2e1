package kvclient

import (
	"context"
	"sync/atomic"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

type keyCounterKey struct{}

// WithKeyCounter returns a context whose reads add the keys that the stores visit for them to counter.
func WithKeyCounter(ctx context.Context, counter *atomic.Uint64) context.Context {
	return context.WithValue(ctx, keyCounterKey{}, counter)
}

// CountVisitedKeys adds a successful response to the counter of ctx, if it has one.
func CountVisitedKeys(ctx context.Context, response *protocol.ReadResponse) {
	if counter, found := ctx.Value(keyCounterKey{}).(*atomic.Uint64); found {
		counter.Add(max(response.ExaminedCount, response.RowCount))
	}
}
