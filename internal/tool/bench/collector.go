package bench

import (
	"context"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	generatorHeapGrowthBytes = 1 << 30
	heapCheckInterval        = 100 * time.Millisecond
)

// DeferCollections makes this process collect garbage only after each GiB, until ctx
// ends. A collection stalls the generator for about 15 ms, which would be measured as
// the database's latency. See journal/load-generator.md.
func DeferCollections(ctx context.Context) {
	for wait.Sleep(ctx, heapCheckInterval) == nil {
		osutil.SetMinHeapGrowth(generatorHeapGrowthBytes)
	}
}
