package txn

import (
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
)

// fakePins serves the PinSteps of a fakeStore, under its lock. It holds no writes.
type fakePins struct {
	writeCounts map[uint64]uint64 // By partition id.
	snapshotIDs map[uint64]bool
	// lostTimestamp is the highest one whose reads fail.
	lostTimestamp uint64
}

func newFakePins() *fakePins {
	return &fakePins{writeCounts: map[uint64]uint64{}, snapshotIDs: map[uint64]bool{}}
}

// pinPartition answers PinStep_PIN.
func (p *fakePins) pinPartition(replica fakeReplica, partition *protocol.Descriptor, step *protocol.PinStep) *protocol.ReadResponse {
	state := replica.states[partition.PartitionId]
	p.snapshotIDs[step.SnapshotId] = true
	result := &protocol.PinResult{Partition: partition, StoreId: 1, TableVersions: state.ListTableVersions()}
	state.AddPreparedWriters(step.SpanBounds, result)
	return &protocol.ReadResponse{Pin: result, AppliedIndex: partition.Generation<<32 + p.writeCounts[partition.PartitionId]}
}

// usesSnapshot reports whether request takes or reads a snapshot.
func usesSnapshot(request *protocol.ReadRequest) bool {
	return request.Pin != nil || request.ReadTimestamp != 0
}

// countSnapshots returns the number of snapshots that have asked for a pin.
func (f *fakeStore) countSnapshots() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.pins.snapshotIDs)
}

// serveSnapshots makes server carry the store's clock, and refuse barriers, so that every snapshot uses rounds of PinSteps.
func (f *fakeStore) serveSnapshots(server *transport.Server) {
	server.SetIdentity(transport.Cluster{Clock: &f.clock.Clock}, 1)
	server.Handle(protocol.MethodBarrierRound, func(call transport.Call) { call.Reply(&protocol.BarrierRoundResponse{}) })
	server.Handle(protocol.MethodTakeBarrier, func(call transport.Call) {
		call.Reply(&protocol.TakeBarrierResponse{UncoveredTableGroupId: testGroupID})
	})
}
