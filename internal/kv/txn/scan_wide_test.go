package txn

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

const widePartitionCount, wideStoreCount = 600, 100

// wideDirectory presents a fakeStore as wideStoreCount stores.
type wideDirectory struct{ *fakeStore }

func (d wideDirectory) ListRoutes(ctx context.Context, start, end []byte, limit int) ([]*protocol.Route, error) {
	routes, err := d.fakeStore.ListRoutes(ctx, start, end, limit)
	for _, route := range routes {
		route.Partition = route.Partition.CloneVT()
		route.Partition.Replicas[0].StoreId = route.Partition.PartitionId%wideStoreCount + 1
	}
	return routes, err
}

// newWideStore returns a store with one order in each partition, and those orders in key order.
func newWideStore(t *testing.T) (*fakeStore, []order) {
	store := newFakeStore(t, 1)
	client := store.newClient(kvclient.Config{})
	plainTable.insertOrders(t, client, widePartitionCount, func(seller int64) order { return order{seller} })
	orders := must(plainTable.collectOrders(client.Scan(t.Context(), plainTable.newScan(plainTable.Primary))))
	for seller := range int64(widePartitionCount) {
		store.split(getSellerPrefix(seller))
	}
	store.mu.Lock()
	defer store.mu.Unlock()
	store.readDelay = 20 * time.Millisecond
	server, address := startServer(t) // It has no identity, and so serves every store id.
	server.Handle(protocol.MethodRead, store.handleRead)
	server.Handle(protocol.MethodWrite, store.handleWrite)
	for _, partition := range store.partitions {
		partition.Replicas[0].Address = address
	}
	return store, orders
}

func TestWideScanReturnsEachRowOnceWhilePartitionsChange(t *testing.T) {
	t.Parallel()
	store, expected := newWideStore(t)
	budget := memorybudget.New(256 << 20)
	client := store.newClient(kvclient.Config{Directory: wideDirectory{store}, Memory: budget})
	store.repartitionBetweenRequests(20)
	if orders := must(plainTable.collectOrders(client.Scan(t.Context(), plainTable.newScan(plainTable.Primary)))); !slices.Equal(orders, expected) {
		t.Errorf("the scan returned %d orders, expected %d in key order", len(orders), len(expected))
	}
	if count := must(client.Count(t.Context(), plainTable.newScan(plainTable.Primary))); count != widePartitionCount || budget.GetReservedBytes() != 0 {
		t.Errorf("counted %d rows and kept %d bytes, expected %d rows and no bytes", count, budget.GetReservedBytes(), widePartitionCount)
	}
}

// The first partition answers only once all others have been read.
func TestWideScanReadsPastAStalledPartition(t *testing.T) {
	t.Parallel()
	store, _ := newWideStore(t)
	firstKey, readCount := string(store.partitions[0].Start), store.readCount.Load()
	store.server.Handle(protocol.MethodRead, func(call transport.Call) {
		request := &protocol.ReadRequest{}
		if must(0, request.UnmarshalVT(call.Payload)); string(request.Key) != firstKey {
			store.handleRead(call)
			return
		}
		go func() {
			for store.readCount.Load() < readCount+widePartitionCount && t.Context().Err() == nil {
				time.Sleep(time.Millisecond)
			}
			store.handleRead(call)
		}()
	})
	client := store.newClient(kvclient.Config{Directory: wideDirectory{store}})
	if count := must(client.Count(t.Context(), plainTable.newScan(plainTable.Primary))); count != widePartitionCount {
		t.Errorf("counted %d rows, expected %d", count, widePartitionCount)
	}
	store.mu.Lock()
	defer store.mu.Unlock()
	if maxCount := int64(scan.MaxSparseBatches + 2*wideStoreCount); store.maxDelayedReads > maxCount {
		t.Errorf("%d reads ran at a time, expected at most %d", store.maxDelayedReads, maxCount)
	}
}

func TestWideScanLeavesMostOfTheBudgetAndReleasesItAtAnEarlyClose(t *testing.T) {
	t.Parallel()
	const budgetBytes = 16 << 20
	store, _ := newWideStore(t)
	budget := memorybudget.New(budgetBytes)
	var maxReservedBytes int64
	store.mu.Lock()
	store.beforeRead = func(*protocol.ReadRequest) { maxReservedBytes = max(maxReservedBytes, budget.GetReservedBytes()) }
	store.mu.Unlock()
	scanner := store.newClient(kvclient.Config{Directory: wideDirectory{store}, Memory: budget}).Scan(t.Context(), plainTable.newScan(plainTable.Primary))
	for range widePartitionCount / 4 {
		if _, hasRow := scanner.Next(); !hasRow {
			t.Fatalf("the scan has ended with error %v", scanner.Err())
		}
	}
	scanner.Close()
	store.mu.Lock()
	defer store.mu.Unlock()
	if maxReservedBytes == 0 || maxReservedBytes > budgetBytes/4 || budget.GetReservedBytes() != 0 {
		t.Errorf("the scan reserved up to %d bytes and kept %d, expected up to %d and none", maxReservedBytes, budget.GetReservedBytes(), budgetBytes/4)
	}
}
