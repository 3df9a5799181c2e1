package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

const (
	stepTimeout = 30 * time.Second
	// firstChildID is above the ids that the controller assigns afterwards.
	firstChildID = 100_000
)

// scenario is a cluster whose controllers are down, so that only the script
// splits, merges and moves partitions. It starts with one partition on stores
// 1 to 3, led by store 1.
type scenario struct {
	*cluster
	parentID    uint64
	nextChildID uint64
	router      *router

	// watchedID is a row whose value only grows, and which splitAtWatchedRow puts in the child.
	watchedID                    rowID
	acknowledgedValue, sentValue int64
	defersDirectReads            bool
}

// runScenario runs script under load, and then the checks that end every run.
func runScenario(t *testing.T, quickSeedCount uint64, configure func(*clusterOptions), script func(*scenario)) {
	t.Parallel()
	runSeeds(t, quickSeedCount, func() {
		options := newDefaultOptions()
		options.storeCount = 4
		if configure != nil {
			configure(&options)
		}
		startScenario(options).runScript(script)
	})
}

func (s *scenario) runScript(script func(*scenario)) {
	logf("script")
	script(s)
	s.intercept = nil
	for _, n := range s.listServers() {
		n.start()
	}
	s.writeWatchedRow()
	s.verifyAndReport()
}

func newScenario(options clusterOptions) *scenario {
	s := &scenario{cluster: startCluster(options), nextChildID: firstChildID, watchedID: rowID{table: "counters", seller: hotSeller, id: -1}}
	s.router = s.routers[0].current.router
	s.workloads.requireProgress()
	s.parentID = s.listPartitions()[0].Route.Partition.PartitionId
	return s
}

func startScenario(options clusterOptions) *scenario {
	s := newScenario(options)
	for _, n := range s.controllers {
		n.kill()
	}
	s.move(s.parentID, 1, 2, 3)
	s.writeWatchedRow()
	return s
}

func (s *scenario) getStore(storeID uint64) *node { return s.stores[storeID-1] }

// getLocalRoute returns one store's view of a partition, or nil.
func (n *node) getLocalRoute(partitionID uint64) (route *protocol.Route, isLeader bool) {
	if n.current == nil || n.current.store == nil || n.current.process.IsPaused() {
		return nil, false
	}
	return n.current.store.GetLeadership(partitionID)
}

// findLeader returns the route of the leader with the highest term, or nil.
func (s *scenario) findLeader(partitionID uint64) (newest *protocol.Route) {
	for _, n := range s.stores {
		if route, isLeader := n.getLocalRoute(partitionID); isLeader && route.LeaderTerm > newest.GetLeaderTerm() {
			newest = route
		}
	}
	return newest
}

func (s *scenario) waitForLeader(partitionID uint64, excludedStoreIDs ...uint64) (route *protocol.Route) {
	waitFor(fmt.Sprintf("elect a leader of p%d", partitionID), func() bool {
		route = s.findLeader(partitionID)
		return route != nil && !slices.Contains(excludedStoreIDs, route.LeaderStoreId)
	})
	return route
}

func waitFor(description string, condition func() bool) {
	for deadline := time.Now().Add(stepTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			logStateAtTimeout()
			failf("%s: not within %v", description, stepTimeout)
		}
	}
}

// tryAdminister sends request once, to the partition's leader.
func (s *scenario) tryAdminister(partitionID uint64, request *protocol.AdminRequest) error {
	route := s.findLeader(partitionID)
	if route == nil {
		return fmt.Errorf("p%d has no leader", partitionID)
	}
	request.PartitionId, request.ExpectedGeneration = partitionID, route.Partition.Generation
	ctx, cancel := newCallContext()
	defer cancel()
	var response protocol.AdminResponse
	if err := s.pool.Call(ctx, transport.Target{Address: s.getStore(route.LeaderStoreId).address}, protocol.MethodAdmin, request, &response); err != nil || response.Done {
		return err
	}
	return fmt.Errorf("not done: failure %q, progress %v", response.Failure.GetMessage(), response.Progress)
}

func (s *scenario) newReconfiguration(storeIDs ...uint64) *protocol.AdminRequest {
	target := &protocol.Reconfigure{LeaderStoreId: storeIDs[0]}
	for _, storeID := range storeIDs {
		target.Replicas = append(target.Replicas, &protocol.Replica{StoreId: storeID, Address: s.getStore(storeID).address})
	}
	return &protocol.AdminRequest{Operation: &protocol.AdminRequest_Reconfigure{Reconfigure: target}}
}

// move puts a partition on the given stores, of which the first leads.
func (s *scenario) move(partitionID uint64, storeIDs ...uint64) {
	description := fmt.Sprintf("move p%d to %v", partitionID, storeIDs)
	logf("%s", description)
	waitUntil(description, recoveryTimeout, func() error { return s.tryAdminister(partitionID, s.newReconfiguration(storeIDs...)) })
}

func (s *scenario) newSplit(keys ...[]byte) (request *protocol.AdminRequest, childIDs []uint64) {
	for range keys {
		childIDs = append(childIDs, s.nextChildID)
		s.nextChildID++
	}
	return &protocol.AdminRequest{Operation: &protocol.AdminRequest_Split{Split: &protocol.Split{Keys: keys, ChildIds: childIDs}}}, childIDs
}

// split cuts the parent at each key and waits until the last child has a leader.
func (s *scenario) split(keys ...[]byte) []uint64 {
	request, childIDs := s.newSplit(keys...)
	logf("split p%d into %d", s.parentID, len(keys)+1)
	waitUntil("split", stepTimeout, func() error {
		err := s.tryAdminister(s.parentID, request)
		if s.findLeader(childIDs[len(childIDs)-1]) != nil {
			return nil
		}
		return errors.Join(err, errors.New("the last child has no leader"))
	})
	return childIDs
}

func (s *scenario) getWatchedBoundary() []byte {
	return hashvector.NormalizeBoundary(s.router.encodeKey(s.watchedID)[:hashvector.GetVectorLength(s.schema.Table.Layout)])
}

func (s *scenario) splitAtWatchedRow() (childID uint64) { return s.split(s.getWatchedBoundary())[0] }

func (s *scenario) splitEvenly(pieceCount int) (childIDs []uint64) {
	return s.split(hashvector.DividePrefix(s.schema.Table.Layout, hashvector.AppendGroupPrefix(nil, s.schema.Table.GroupId), 0, pieceCount)...)
}

func (s *scenario) newMerge(right *protocol.Route) *protocol.AdminRequest {
	return &protocol.AdminRequest{Operation: &protocol.AdminRequest_Merge{Merge: &protocol.Merge{Right: right.GetPartition()}}}
}

// newChecksumRequest adds one entry to a partition's log.
func newChecksumRequest() *protocol.AdminRequest {
	return &protocol.AdminRequest{Operation: &protocol.AdminRequest_StartChecksum{StartChecksum: &protocol.StartChecksum{ChecksumId: 1}}}
}

// merge makes the parent absorb its right neighbour, which must be on the same stores.
func (s *scenario) merge(rightID uint64) {
	logf("merge p%d into p%d", rightID, s.parentID)
	right := s.waitForLeader(rightID).Partition
	waitUntil("merge", recoveryTimeout, func() error {
		if left := s.findLeader(s.parentID); left != nil && left.Partition.ContainsKey(right.Start) {
			return nil
		}
		return s.tryAdminister(s.parentID, s.newMerge(s.findLeader(rightID)))
	})
}

func (s *scenario) tryWriteWatchedRow() error {
	s.sentValue++
	_, err := s.router.client.Mutate(context.Background(), s.router.newMutation(kvclient.Replace, s.watchedID, s.sentValue))
	if s.router.classify(err) == acknowledged {
		s.acknowledgedValue = s.sentValue
	}
	return err
}

func (s *scenario) writeWatchedRow() {
	waitUntil("write the watched row", stepTimeout, s.tryWriteWatchedRow)
}

// startDirectRead asks one store for the watched row, as a stale router would.
// The store may refuse, but must not answer with less than was acknowledged before.
func (s *scenario) startDirectRead(storeID uint64) (isServed <-chan bool) {
	minimum, schema := s.acknowledgedValue, s.router.getSchema(s.watchedID.table)
	request := &protocol.ReadRequest{Key: s.router.encodeKey(s.watchedID), TableId: schema.Table.Id, TableVersion: schema.Table.Version}
	request.IsDeferrable = s.defersDirectReads
	result := make(chan bool, 1)
	s.pool.CallAsync(transport.Target{Address: s.getStore(storeID).address}, protocol.MethodRead, request, func(payload []byte, err error) {
		var response protocol.ReadResponse
		isServed := err == nil && response.UnmarshalVT(payload) == nil && response.Failure == nil
		if result <- isServed; !isServed {
			return
		}
		value := absent
		if row, _, err := protocol.ReadPackedRow(response.Rows); err == nil && row.Value != nil {
			_, value = s.router.decodeRow(s.watchedID.table, row.Value)
		}
		if value < minimum {
			failf("store %d answered with %d after %d was acknowledged", storeID, value, minimum)
		}
	})
	return result
}

func (s *scenario) waitForDirectRead(storeIDs ...uint64) {
	waitFor("read the watched row", func() bool {
		return slices.ContainsFunc(storeIDs, func(storeID uint64) bool { return <-s.startDirectRead(storeID) })
	})
}

// readDirectly starts a direct read of each store every 5 ms for duration.
func (s *scenario) readDirectly(duration time.Duration, storeIDs ...uint64) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		for _, storeID := range storeIDs {
			s.startDirectRead(storeID)
		}
	}
}

// insertOrders adds rows, and so log entries, faster than the workloads do.
func (s *scenario) insertOrders(count int) {
	for range count {
		s.workloads.orders.insertOrder(s.router, drawSeller())
	}
}

// runInBackground repeats action until the returned function is called.
func runInBackground(action func()) (stop func()) {
	isStopped, finished := false, make(chan struct{})
	go func() {
		defer close(finished)
		for ; !isStopped; time.Sleep(time.Millisecond) {
			action()
		}
	}()
	return func() {
		isStopped = true
		<-finished
	}
}

func (s *scenario) inspectStore(storeID uint64) *protocol.InspectResponse {
	ctx, cancel := newCallContext()
	defer cancel()
	var response protocol.InspectResponse
	requireSuccess("inspect a store", s.pool.Call(ctx, transport.Target{Address: s.getStore(storeID).address}, protocol.MethodInspect, &protocol.InspectRequest{}, &response))
	return &response
}
