package txn

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/backfill"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

func TestRetriesApplyOnce(t *testing.T) {
	t.Parallel()
	store := newFakeStore(t, 1)
	store.injectRandomFaults()
	store.repartitionBetweenRequests(25)
	var nextID atomic.Int64
	runWorkers(t, store, 150, func(client *Client, random *rand.Rand) error {
		// A repeated insert would fail, and a repeated upsert would add too much.
		seller := random.Int64N(4)
		_, err := client.Mutate(t.Context(), plainTable.newMutation(kvclient.Upsert, order{seller, 0, 0, 0, 1}), plainTable.newMutation(kvclient.Insert, order{seller, nextID.Add(1)}))
		return err
	})
	if total := must(sumAmounts(t.Context(), store.newClient(kvclient.Config{}), plainTable, plainTable.newScan(plainTable.Primary))); total != 900 {
		t.Errorf("900 increments added %d", total)
	}
}

// The reply is lost, and a split then separates the request's two rows.
func TestRetryAfterSplitReturnsFirstResult(t *testing.T) {
	store := newFakeStore(t, 2)
	client := store.newClient(kvclient.Config{})
	must(0, backfill.NewRunner(client.Client, nil).PushSchema(t.Context(), plainTable.Table))
	attemptCount := 0
	store.setFaults(func(*protocol.WriteRequest) writeFault {
		if attemptCount++; attemptCount == 1 {
			return faultDropReply
		}
		store.splitLocked(getSellerPrefix(0))
		store.splitLocked(getSellerPrefix(1))
		return faultNone
	})
	result, err := client.Mutate(t.Context(), plainTable.newMutation(kvclient.Insert, order{0}), plainTable.newMutation(kvclient.Insert, order{1}))
	if err != nil || result.AffectedRows != 2 {
		t.Fatalf("Mutate returned %v, %v; expected 2 rows", result, err)
	}
}

func TestAmbiguousWriteIsNeverReportedAsRetryable(t *testing.T) {
	for name, isExpired := range map[string]bool{"timeout": false, "expired record": true} {
		t.Run(name, func(t *testing.T) {
			store, first, _ := newSplitAccounts(t)
			client := store.newClient(kvclient.Config{Timeout: 500 * time.Millisecond})
			attemptCount := 0
			store.setFaults(func(*protocol.WriteRequest) writeFault {
				if attemptCount++; attemptCount == 1 || !isExpired {
					return faultDropReply
				}
				store.clockOffset.Store(int64(time.Hour))
				return faultNone
			})
			_, err := client.Mutate(t.Context(), plainTable.newMutation(kvclient.Update, first))
			expectCode(t, err, sqlerror.OutcomeUnknown)
			first[columnAmount] = 20
			plainTable.expectAmount(t, store.newClient(kvclient.Config{}), first)
		})
	}
}

func TestClockJumpsDoNotBlockWrites(t *testing.T) {
	store, first, second := newSplitAccounts(t)
	var routerOffset atomic.Int64
	client := store.newClient(kvclient.Config{Now: func() time.Time { return time.Now().Add(time.Duration(routerOffset.Load())) }})
	for _, offsets := range [][2]time.Duration{{time.Hour, 0}, {0, 0}, {-time.Hour, 0}, {0, 5 * time.Hour}, {9 * time.Hour, -time.Hour}} {
		store.clockOffset.Store(int64(offsets[0]))
		routerOffset.Store(int64(offsets[1]))
		must(client.Mutate(t.Context(), plainTable.newMutation(kvclient.Update, first), plainTable.newMutation(kvclient.Update, second)))
		must(client.Mutate(t.Context(), plainTable.newMutation(kvclient.Update, first)))
	}
	first[columnAmount], second[columnAmount] = 110, 60
	plainTable.expectAmount(t, client, first)
	plainTable.expectAmount(t, client, second)
}

type directoryFunc func() ([]*protocol.Route, error)

func (d directoryFunc) ListRoutes(context.Context, []byte, []byte, int) ([]*protocol.Route, error) {
	return d()
}

func (directoryFunc) GetCatalog(context.Context) (*protocol.Catalog, error) {
	return &protocol.Catalog{}, nil
}

// directoryWithGap has the group in its catalog, but no route for it.
type directoryWithGap struct{ *fakeStore }

func (directoryWithGap) ListRoutes(context.Context, []byte, []byte, int) ([]*protocol.Route, error) {
	return nil, nil
}

// newRouteWithLeader returns the store's only route, led by another store at address.
func (f *fakeStore) newRouteWithLeader(address string) []*protocol.Route {
	partition := f.partitions[0].CloneVT()
	partition.Replicas = append(partition.Replicas, &protocol.Replica{StoreId: 2, Address: address})
	return []*protocol.Route{{Partition: partition, LeaderStoreId: 2, LeaderTerm: 1}}
}

func TestRequestPassesSilentLeader(t *testing.T) {
	store := newFakeStore(t, 3)
	var silentCount atomic.Int64
	silent, address := startServer(t)
	silent.Handle(protocol.MethodWrite, func(transport.Call) { silentCount.Add(1) })
	client := store.newClient(kvclient.Config{Directory: directoryFunc(func() ([]*protocol.Route, error) { return store.newRouteWithLeader(address), nil })})
	for id := range int64(5) {
		must(client.Mutate(t.Context(), plainTable.newMutation(kvclient.Insert, order{0, id})))
	}
	if silentCount.Load() == 0 || must(client.Count(t.Context(), plainTable.newScan(plainTable.Primary))) != 5 {
		t.Errorf("expected 5 rows and an attempt at the silent store, which had %d", silentCount.Load())
	}
}

func TestFanOutCountsAgainstTheTimeout(t *testing.T) {
	store := newFakeStore(t, 1)
	store.splitEvenly(2)
	var requestCount atomic.Int64
	silent, address := startServer(t)
	silent.Handle(protocol.MethodRead, func(transport.Call) { requestCount.Add(1) })
	var routes []*protocol.Route
	for _, partition := range store.partitions {
		partition = partition.CloneVT()
		partition.Replicas = []*protocol.Replica{{StoreId: 2, Address: address}}
		routes = append(routes, &protocol.Route{Partition: partition, LeaderStoreId: 2, LeaderTerm: 1})
	}
	client := store.newClient(kvclient.Config{Timeout: kvclient.FanOutTimeout})
	client.Routes.Insert(routes)
	newest := plainTable.newScan(plainTable.Primary)
	newest.Order, newest.Limit = scan.Descending, 1
	_, err := plainTable.collectOrders(client.Scan(t.Context(), newest))
	if count := int(requestCount.Load()); !sqlerror.HasCode(err, sqlerror.Retryable) || count > len(routes) {
		t.Errorf("error %v after %d requests, expected 1213 after at most %d", err, count, len(routes))
	}
}

func TestSilentStoreIsSkippedForItsOtherPartitions(t *testing.T) {
	store := newFakeStore(t, 3)
	for range 30 {
		store.repartition()
	}
	var silentCount atomic.Int64
	silent, address := startServer(t)
	silent.Handle(protocol.MethodWrite, func(transport.Call) { silentCount.Add(1) })
	var routes []*protocol.Route
	for _, partition := range store.partitions {
		partition = partition.CloneVT()
		partition.Replicas = append(partition.Replicas, &protocol.Replica{StoreId: 2, Address: address})
		routes = append(routes, &protocol.Route{Partition: partition, LeaderStoreId: 2, LeaderTerm: 1})
	}
	client := store.newClient(kvclient.Config{Directory: directoryFunc(func() ([]*protocol.Route, error) { return routes, nil })})
	for _, route := range routes {
		must(client.WriteIdempotent(new(client.NewOperation(t.Context())), kvclient.NewSchemaRequest(route.Partition.Start, plainTable.Table), nil))
	}
	// The working store can be slow enough to count as silent too, but not every time.
	if count := int(silentCount.Load()); len(routes) < 3 || count >= len(routes) {
		t.Errorf("%d attempts at the silent store for %d partitions, expected fewer", count, len(routes))
	}
}

func TestRefusalsAreReportedAsNotApplied(t *testing.T) {
	for code, expected := range map[protocol.FailureCode]sqlerror.Code{
		protocol.FailureCode_OVERLOADED: sqlerror.Retryable, protocol.FailureCode_DISK_FULL: sqlerror.DiskFull,
	} {
		store := newFakeStore(t, 4)
		leader, address := startServer(t)
		leader.Handle(protocol.MethodWrite, func(call transport.Call) {
			call.Reply(&protocol.WriteResponse{Failure: protocol.NewFailure(code, "refused")})
		})
		client := store.newClient(kvclient.Config{Timeout: time.Second, Directory: directoryFunc(func() ([]*protocol.Route, error) {
			routes := store.newRouteWithLeader(address)
			routes[0].Partition.Replicas = routes[0].Partition.Replicas[1:]
			return routes, nil
		})})
		_, err := client.Mutate(t.Context(), plainTable.newMutation(kvclient.Insert, order{}))
		expectCode(t, err, expected)
	}
}

func TestStaleRoutesRecoverWithoutDirectory(t *testing.T) {
	store := newFakeStore(t, 5)
	client := store.newClient(kvclient.Config{})
	must(0, backfill.NewRunner(client.Client, nil).PushSchema(t.Context(), plainTable.Table))
	for range 30 {
		store.repartition()
	}
	plainTable.insertOrders(t, client, 200, func(index int64) order { return order{index % 4, index} })
	if count := must(client.Count(t.Context(), plainTable.newScan(plainTable.Primary))); count != 200 || store.lookupCount.Load() != 1 {
		t.Errorf("%d rows after %d lookups, expected 200 after 1", count, store.lookupCount.Load())
	}
}

func TestDirectoryFailures(t *testing.T) {
	store := newFakeStore(t, 6)
	down := store.newClient(kvclient.Config{Timeout: 200 * time.Millisecond, Directory: directoryFunc(func() ([]*protocol.Route, error) { return nil, errors.New("down") })})
	_, err := down.Mutate(t.Context(), plainTable.newMutation(kvclient.Insert, order{}))
	expectCode(t, err, sqlerror.Retryable)
	_, err = store.newClient(kvclient.Config{Timeout: 200 * time.Millisecond, Directory: directoryWithGap{store}}).Mutate(t.Context(), plainTable.newMutation(kvclient.Insert, order{}))
	expectCode(t, err, sqlerror.Retryable)
	dropped := store.newClient(kvclient.Config{Directory: directoryFunc(func() ([]*protocol.Route, error) { return nil, nil })})
	if _, err := dropped.Get(t.Context(), plainTable.Schema, plainTable.getKey(order{})); !errors.Is(err, kvclient.ErrStaleSchema) {
		t.Errorf("Get in a dropped table group returned %v", err)
	}
}

// Each piece of a split copies one record for each slot that has written to the partition.
func TestSequentialWritesToOneSellerShareASlot(t *testing.T) {
	t.Parallel()
	store := newFakeStore(t, 1)
	client := store.newClient(kvclient.Config{})
	must(0, backfill.NewRunner(client.Client, nil).PushSchema(t.Context(), plainTable.Table))
	slotIDs := map[uint32]bool{} // Guarded by store.mu.
	store.setFaults(func(request *protocol.WriteRequest) writeFault {
		if bytes.HasPrefix(request.Key, getSellerPrefix(0)) {
			slotIDs[request.Slot] = true
		}
		return faultNone
	})
	var writers sync.WaitGroup
	for seller := range int64(8) {
		if seller > 0 && bytes.HasPrefix(getSellerPrefix(seller), getSellerPrefix(0)[:hashvector.GroupPrefixLength+1]) {
			continue // It shares the slot ids of seller 0.
		}
		writers.Go(func() {
			for id := range int64(50) {
				must(client.Mutate(t.Context(), plainTable.newMutation(kvclient.Insert, order{seller, id})))
				time.Sleep(100 * time.Microsecond)
			}
		})
	}
	writers.Wait()
	if len(slotIDs) != 1 {
		t.Errorf("seller 0 was written from %d slots, expected 1", len(slotIDs))
	}
}

// The store answers each prepare within the timeout, but not all of them.
func TestCommitOverManyPartitionsOutlastsTheTimeout(t *testing.T) {
	t.Parallel()
	const timeout, partCount = 2 * time.Second, 6 * kvclient.MaxParallelRequests
	store := newFakeStore(t, 1)
	var mutations []kvclient.Mutation
	for seller := range int64(partCount) {
		store.split(getSellerPrefix(seller))
		mutations = append(mutations, plainTable.newMutation(kvclient.Insert, order{seller}))
	}
	must(0, backfill.NewRunner(store.newClient(kvclient.Config{}).Client, nil).PushSchema(t.Context(), plainTable.Table))
	// The commit runs on a simulated clock and network, so that the machine's load does not count against its timeout.
	synctest.Test(t, func(t *testing.T) {
		network, server := simnet.New(), transport.NewServer(nil)
		defer server.Close()
		server.Handle(protocol.MethodWrite, func(call transport.Call) {
			var request protocol.WriteRequest
			must(0, request.UnmarshalVT(call.Payload))
			if request.GetStep().GetAction() == protocol.TransactionStep_PREPARE {
				time.Sleep(timeout * 11 / 10 / partCount)
			}
			store.handleWrite(call)
		})
		server.Serve(must(network.NewHost("127.0.0.1").Listen(store.address)))
		pool := transport.NewPool(network.NewHost("router"))
		defer pool.Close()
		client := NewClient(kvclient.Config{Pool: pool, Directory: store, Timeout: timeout})
		defer client.Close()
		start := time.Now()
		if result, err := client.Mutate(t.Context(), mutations...); err != nil || result.AffectedRows != partCount {
			t.Fatalf("Mutate returned %v, %v; expected %d rows", result, err, partCount)
		}
		if duration := time.Since(start); duration <= timeout {
			t.Errorf("the commit took %v, expected more than the timeout of %v", duration, timeout)
		}
	})
}
