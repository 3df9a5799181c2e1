package collector

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
)

const (
	// After storeTimeout, a store's partitions are read singly, which finds their new leaders. It is not asked for slowStoreInterval.
	storeTimeout      = 500 * time.Millisecond
	slowStoreInterval = 3 * time.Second
	maxResponseBytes  = 4 << 20
)

// storeList is the controller's latest list of the stores, with their marks.
type storeList struct {
	stores []*protocol.Replica
	marks  []*protocol.DiskMark // In the order of the store ids.
	// timeoutTimes has the last timeout of each store. It is guarded by intervalRead.mu.
	timeoutTimes map[uint64]time.Time
}

func (l *storeList) findMark(storeID uint64) *protocol.DiskMark {
	index, isFound := slices.BinarySearchFunc(l.marks, storeID, func(mark *protocol.DiskMark, id uint64) int { return cmp.Compare(mark.StoreId, id) })
	if !isFound {
		return nil
	}
	return l.marks[index]
}

// askStores reads the partitions of groupIDs with one request for each of stores. It returns the stores whose requests failed before their timeout.
func (r *intervalRead) askStores(ctx context.Context, stores []*protocol.Replica, groupIDs []uint32) (answers []*protocol.PartitionChanges, failed []*protocol.Replica) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	stores = slices.DeleteFunc(slices.Clone(stores), func(store *protocol.Replica) bool {
		return time.Since(r.list.timeoutTimes[store.StoreId]) < slowStoreInterval
	})
	var requests sync.WaitGroup
	for _, store := range stores {
		requests.Go(func() {
			request, response := &protocol.StoreChangesRequest{
				AfterTimestamp: uint64(r.after), UntilTimestamp: uint64(r.until), GroupIds: groupIDs,
				MaxBytes: uint64(min(2*r.maxBytes/len(stores), maxResponseBytes)), Mark: r.list.findMark(store.StoreId),
			}, &protocol.StoreChangesResponse{}
			err := r.stores.Config.Pool.Call(ctx, transport.Target{NodeID: store.StoreId, Address: store.Address}, protocol.MethodReadStoreChanges, request, response)
			r.mu.Lock()
			defer r.mu.Unlock()
			switch {
			case err == nil && response.Mark != nil:
				answers, r.marks = append(answers, response.Partitions...), append(r.marks, response.Mark)
				r.clockJumpEnd = max(r.clockJumpEnd, response.ClockJumpEnd)
			case errors.Is(ctx.Err(), context.DeadlineExceeded):
				r.list.timeoutTimes[store.StoreId] = time.Now()
			default:
				failed = append(failed, store)
			}
		})
	}
	requests.Wait()
	return answers, failed
}

func (r *intervalRead) hasRolledBackStore() bool {
	return slices.ContainsFunc(r.marks, (*protocol.DiskMark).GetIsRolledBack)
}
