package txn

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// writeFault is what a fakeStore does to one write.
type writeFault int

const (
	faultNone        writeFault = iota
	faultDropRequest            // Not applied, and the client cannot tell.
	faultDropReply              // Applied, and the client cannot tell.
	faultDelay                  // The client cannot tell; applied after some later request.
)

// fakeReplica is one copy of all partitions.
type fakeReplica struct {
	db      *pebble.DB
	applier *statemachine.Applier
	states  map[uint64]*statemachine.State
}

// fakeStore serves one table group from package statemachine, without Raft.
// Its first replica commits only before a read. The second commits each
// request and often reloads its state, and must end up with the same keys.
type fakeStore struct {
	t       testing.TB
	address string
	server  *transport.Server

	mu                sync.Mutex
	random            *rand.Rand
	replicas          [2]fakeReplica
	partitions        []*protocol.Descriptor // In key order.
	nextID            uint64
	pins              *fakePins
	sizeBytes         int64
	delayed           []*protocol.WriteRequest
	chooseFault       func(*protocol.WriteRequest) writeFault
	beforeRead        func(*protocol.ReadRequest)
	repartitionPeriod int
	readDelay         time.Duration
	reportsVersions   bool // Reads name the state of their partition.
	maxDelayedReads   int64
	clock             *fakeClock
	// isUpgraded sets ListResult.HasApplyTimestamps also for steps without a timestamp, so that lists below cluster version 5 start to use one.
	isUpgraded bool

	clockOffset, delayedReads          atomic.Int64
	writeCount, readCount, lookupCount atomic.Int64
	examinedCount                      atomic.Uint64
	lastCallFinished                   atomic.Pointer[chan struct{}]
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// must returns value, for calls that fail only if the test itself is broken.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func startServer(t testing.TB) (*transport.Server, string) {
	server, listener := transport.NewServer(nil), must(transport.TCP{}.Listen("127.0.0.1:0"))
	server.Serve(listener)
	t.Cleanup(server.Close)
	return server, listener.Addr().String()
}

func newFakeStore(t testing.TB, seed uint64) *fakeStore {
	f := &fakeStore{t: t, random: rand.New(rand.NewPCG(seed, 1)), nextID: 2, pins: newFakePins()}
	t.Cleanup(f.compareReplicas)
	t.Cleanup(f.waitForCalls)
	server, address := startServer(t)
	start, end := hashvector.GetGroupSpan(testGroupID)
	f.address, f.server = address, server
	f.partitions = []*protocol.Descriptor{{
		PartitionId: 1, Generation: 1, Start: start, End: end, Layout: hashvector.NewLayout(2),
		Replicas: []*protocol.Replica{{StoreId: 1, Address: address}},
	}}
	for index := range f.replicas {
		db := must(pebble.Open("", &pebble.Options{FS: vfs.NewMem(), DisableWAL: true, Logger: quietLogger{pebble.DefaultLogger}}))
		f.replicas[index] = fakeReplica{db, statemachine.NewApplier(storage.NewDatabase(db)), map[uint64]*statemachine.State{1: must(statemachine.Load(db, f.partitions[0]))}}
	}
	f.replicas[0].states[1].UseRowCache(statemachine.NewRowCache(1 << 20))
	f.clock = &fakeClock{commitTimestamps: map[string]hlc.Timestamp{}, applyTimestamps: map[string]hlc.Timestamp{}}
	f.clock.Raise(1)
	f.replicas[0].applier.AdvanceClock, f.replicas[0].applier.IsLeading = f.clock.advance, true
	f.serveSnapshots(server)
	server.Handle(protocol.MethodWrite, f.runAsynchronously(f.handleWrite))
	server.Handle(protocol.MethodRead, f.runAsynchronously(f.handleRead))
	server.Handle(protocol.MethodLock, grantLocks)
	return f
}

// runAsynchronously runs handler after all earlier calls, on a goroutine of its own.
// Like a real store, the server then answers liveness probes during a long apply.
func (f *fakeStore) runAsynchronously(handler func(transport.Call)) func(transport.Call) {
	return func(call transport.Call) {
		finished := make(chan struct{})
		previous := f.lastCallFinished.Swap(&finished)
		go func() {
			defer close(finished)
			if previous != nil {
				<-*previous
			}
			handler(call)
		}()
	}
}

// waitForCalls must follow the server's Close.
func (f *fakeStore) waitForCalls() {
	if finished := f.lastCallFinished.Load(); finished != nil {
		<-*finished
	}
}

func (f *fakeStore) newClient(config kvclient.Config) *Client {
	config.Pool = transport.NewPool(transport.TCP{})
	if config.Directory == nil {
		config.Directory = f
	}
	if config.Timeout == 0 {
		config.Timeout = slowdownFactor * 15 * time.Second // The tests assert no speed.
	}
	client := NewClient(config)
	f.t.Cleanup(func() {
		client.Close()
		config.Pool.Close()
	})
	return client
}

func (f *fakeStore) setFaults(chooseFault func(*protocol.WriteRequest) writeFault) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.chooseFault = chooseFault
}

// injectRandomFaults disturbs three writes in twenty.
func (f *fakeStore) injectRandomFaults() {
	f.setFaults(func(*protocol.WriteRequest) writeFault {
		if fault := writeFault(f.random.IntN(20)); fault <= faultDelay {
			return fault
		}
		return faultNone
	})
}

func (f *fakeStore) ListRoutes(_ context.Context, start, end []byte, limit int) (routes []*protocol.Route, err error) {
	f.lookupCount.Add(1)
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, partition := range f.partitions {
		if partition.Overlaps(&protocol.Descriptor{Start: start, End: end}) && len(routes) < limit {
			routes = append(routes, &protocol.Route{Partition: partition})
		}
	}
	return routes, nil
}

func (f *fakeStore) GetCatalog(context.Context) (*protocol.Catalog, error) {
	return &protocol.Catalog{Groups: []*protocol.TableGroup{{Id: testGroupID}}}, nil
}

func (f *fakeStore) findPartition(key []byte) int {
	return slices.IndexFunc(f.partitions, func(partition *protocol.Descriptor) bool { return partition.ContainsKey(key) })
}

func (f *fakeStore) addRoute(failure *protocol.Failure, key []byte) {
	if failure != nil {
		failure.Routes = []*protocol.Route{{Partition: f.partitions[f.findPartition(key)]}}
	}
}

func (f *fakeStore) handleWrite(call transport.Call) {
	request := &protocol.WriteRequest{}
	must(0, request.UnmarshalVTUnsafe(call.Payload))
	f.writeCount.Add(1)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.repartitionIfDue()
	if len(f.delayed) > 0 && f.random.IntN(8) == 0 {
		f.applyWrite(f.delayed[0])
		f.delayed = f.delayed[1:]
	}
	fault := faultNone
	if f.chooseFault != nil {
		fault = f.chooseFault(request)
	}
	switch fault {
	case faultNone:
		call.Reply(f.applyWrite(request))
		return
	case faultDropReply:
		f.applyWrite(request)
	case faultDelay:
		f.delayed = append(f.delayed, request)
	}
	call.Fail(errors.New("injected fault"))
}

func (f *fakeStore) applyWrite(request *protocol.WriteRequest) *protocol.WriteResponse {
	partition, timestamp := f.partitions[f.findPartition(request.Key)], time.Now().UnixNano()+f.clockOffset.Load()
	f.pins.writeCounts[partition.PartitionId]++
	var responses [2]*protocol.WriteResponse
	defer f.clock.startWrite(f.replicas, request)()
	for index, replica := range f.replicas {
		response, sizeDelta, err := replica.applier.Apply(replica.states[partition.PartitionId], partition, timestamp, request)
		responses[index] = must(response, err)
		f.sizeBytes += sizeDelta * int64(index)
	}
	second := f.replicas[1]
	must(0, second.applier.Commit())
	if f.random.IntN(16) == 0 {
		loaded := must(statemachine.Load(second.db, partition))
		loaded.RestoreNewestTimestamp(second.states[partition.PartitionId].GetNewestTimestamp())
		second.states[partition.PartitionId] = loaded
	}
	responses[1].AbandonedRecords = responses[0].AbandonedRecords // Their order is arbitrary.
	if !responses[0].EqualVT(responses[1]) {
		f.t.Errorf("replicas answered %v and %v", responses[0], responses[1])
	}
	f.addRoute(responses[0].Failure, request.Key)
	return responses[0]
}

func (f *fakeStore) handleRead(call transport.Call) {
	if len(call.Payload) == 0 { // From probeStore.
		call.Reply(&protocol.ReadResponse{})
		return
	}
	request := &protocol.ReadRequest{}
	must(0, request.UnmarshalVTUnsafe(call.Payload))
	if request.Pin != nil && request.Pin.Action != protocol.PinStep_PIN {
		call.Reply(&protocol.ReadResponse{})
		return
	}
	f.readCount.Add(1)
	f.mu.Lock()
	defer f.mu.Unlock()
	if step := request.List; step.GetView() != nil { // As a store does when the request arrives.
		step.Timestamp = max(step.Timestamp, uint64(f.clock.advance()))
	}
	f.repartitionIfDue()
	if f.beforeRead != nil {
		f.beforeRead(request)
	}
	first, partition := f.replicas[0], f.partitions[f.findPartition(request.Key)]
	must(0, first.applier.Commit())
	if request.Pin.GetAction() == protocol.PinStep_PIN {
		for _, replica := range f.replicas {
			replica.applier.StartHistory(replica.states[partition.PartitionId])
			must(0, replica.applier.Commit())
		}
		call.Reply(f.pins.pinPartition(first, partition, request.Pin))
		return
	} else if request.ReadTimestamp != 0 && request.ReadTimestamp <= f.pins.lostTimestamp {
		call.Reply(&protocol.ReadResponse{Failure: protocol.NewFailure(protocol.FailureCode_BELOW_HORIZON, "the history was deleted")})
		return
	}
	plan, response := first.states[partition.PartitionId].PlanRead(partition, request)
	if response == nil {
		iterator := must(storage.NewIterator(first.db))
		response = must(plan.Execute(iterator))
		must(0, iterator.Close())
	}
	if f.reportsVersions && response.Failure == nil {
		response.PartitionId, response.AppliedIndex = partition.PartitionId, partition.Generation<<32+f.pins.writeCounts[partition.PartitionId]
	}
	if step := request.List; response.List != nil && !f.isUpgraded && !step.KeepsValues && step.View == nil {
		response.List.HasApplyTimestamps = false
	}
	f.examinedCount.Add(response.ExaminedCount)
	f.addRoute(response.Failure, request.Key)
	if f.readDelay == 0 {
		call.Reply(response)
		return
	}
	f.maxDelayedReads = max(f.maxDelayedReads, f.delayedReads.Add(1))
	time.AfterFunc(f.readDelay, func() {
		f.delayedReads.Add(-1)
		call.Reply(response)
	})
}

// split cuts the partition that owns boundary, unless it starts there.
func (f *fakeStore) split(boundary []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.splitLocked(boundary)
}

func (f *fakeStore) splitLocked(boundary []byte) {
	boundary = hashvector.NormalizeBoundary(boundary)
	index := f.findPartition(boundary)
	if bytes.Equal(f.partitions[index].Start, boundary) {
		return
	}
	left := f.partitions[index].CloneVT()
	left.Generation++
	right := left.CloneVT()
	left.End, right.Start, right.PartitionId = boundary, boundary, f.nextID
	f.nextID++
	f.partitions = slices.Replace(f.partitions, index, index+1, left, right)
	for _, replica := range f.replicas {
		states := must(replica.applier.Split(replica.states[left.PartitionId], []*protocol.Descriptor{left, right}))
		replica.states[left.PartitionId], replica.states[right.PartitionId] = states[0], states[1]
		must(0, replica.applier.Commit())
	}
}

// mergeLocked joins the partition at index with the next.
func (f *fakeStore) mergeLocked(index int) {
	merged, right := f.partitions[index].CloneVT(), f.partitions[index+1]
	merged.End, merged.Generation = right.End, max(merged.Generation, right.Generation)+1
	f.partitions = slices.Replace(f.partitions, index, index+2, merged)
	for _, replica := range f.replicas {
		replica.states[merged.PartitionId] = must(replica.applier.Merge(replica.states[merged.PartitionId], replica.states[right.PartitionId], merged))
		delete(replica.states, right.PartitionId)
		must(0, replica.applier.Commit())
	}
}

// repartition merges two partitions, or splits at or inside one of the first sellers.
func (f *fakeStore) repartition() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.repartitionLocked()
}

func (f *fakeStore) repartitionLocked() {
	if f.random.IntN(16) < len(f.partitions)-1 {
		f.mergeLocked(f.random.IntN(len(f.partitions) - 1))
		return
	}
	f.splitLocked(append(getSellerPrefix(f.random.Int64N(4)), byte(f.random.IntN(5)*60)))
}

// repartitionBetweenRequests makes about one request in period follow a split or a merge.
func (f *fakeStore) repartitionBetweenRequests(period int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.repartitionPeriod = period
}

func (f *fakeStore) repartitionIfDue() {
	if f.repartitionPeriod > 0 && f.random.IntN(f.repartitionPeriod) == 0 {
		f.repartitionLocked()
	}
}

// dumpKeys returns the keys and values of one replica that satisfy isIncluded.
func (f *fakeStore) dumpKeys(replicaIndex int, isIncluded func(key []byte) bool) (pairs []string, sizeBytes int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	replica := f.replicas[replicaIndex]
	must(0, replica.applier.Commit())
	iterator := must(replica.db.NewIter(nil))
	defer iterator.Close()
	for valid := iterator.First(); valid; valid = iterator.Next() {
		if isIncluded(iterator.Key()) {
			pairs = append(pairs, fmt.Sprintf("%x=%x", iterator.Key(), iterator.Value()))
			sizeBytes += int64(len(iterator.Key()) + len(iterator.Value()))
		}
	}
	return pairs, sizeBytes
}

func isUserKey(key []byte) bool { return hashvector.GetGroupID(key) == testGroupID }

// countMetadata counts the metadata entries whose kind byte is in kinds.
func (f *fakeStore) countMetadata(kinds string) int {
	prefix, _ := statemachine.GetMetadataSpan(0)
	pairs, _ := f.dumpKeys(0, func(key []byte) bool { return !isUserKey(key) && bytes.IndexByte([]byte(kinds), key[len(prefix)]) >= 0 })
	return len(pairs)
}

func (f *fakeStore) compareReplicas() {
	first, _ := f.dumpKeys(0, func([]byte) bool { return true })
	second, _ := f.dumpKeys(1, func([]byte) bool { return true })
	if !slices.Equal(first, second) {
		f.t.Errorf("replicas differ: %d and %d keys", len(first), len(second))
	}
	if _, sizeBytes := f.dumpKeys(1, isUserKey); sizeBytes != f.sizeBytes {
		f.t.Errorf("size deltas add up to %d bytes, expected %d", f.sizeBytes, sizeBytes)
	}
	for _, replica := range f.replicas {
		must(0, replica.db.Close())
	}
}
