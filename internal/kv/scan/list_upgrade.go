package scan

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
)

// oldStoreRetryDelay is how long lists use no timestamp after a store of cluster version 4 has answered one.
const oldStoreRetryDelay = time.Second

// errOldStore ends a list with a timestamp that a store has ignored.
var errOldStore = errors.New("a store of cluster version 4 cannot read a list at a timestamp")

// timestampSupport predicts whether the stores have apply timestamps while the cluster version is below 5. Routers are
// upgraded last, and their lists would otherwise hold a sale's writes. No result depends on it: each response is checked.
type timestampSupport struct {
	hasNewStores atomic.Bool
	oldStoreTime atomic.Pointer[time.Time]
}

// recordStores takes the outcome of a list's rounds.
func (s *timestampSupport) recordStores(hasOldStore bool) {
	if hasOldStore {
		s.oldStoreTime.Store(new(time.Now()))
		s.hasNewStores.Store(false)
	} else if last := s.oldStoreTime.Load(); !s.hasNewStores.Load() && (last == nil || time.Since(*last) > oldStoreRetryDelay) {
		s.hasNewStores.Store(true)
	}
}

// expectsApplyTimestamps reports whether a new list should read at a timestamp.
func (c *Reader) expectsApplyTimestamps() bool {
	return c.GetClusterVersion() >= clusterversion.V5 || c.lists.timestampSupport.hasNewStores.Load()
}
