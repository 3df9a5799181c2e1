package txn

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// fakePins serves the PinSteps of a fakeStore, under its lock. It holds no writes, and keeps all pins until close.
type fakePins struct {
	writeCounts map[uint64]uint64 // By partition id.
	pins        map[pinVersion]fakePin
	snapshotIDs map[uint64]bool
}

type pinVersion struct{ partitionID, appliedIndex uint64 }

type fakePin struct {
	state *statemachine.FrozenState
	rows  *pebble.Snapshot
}

func newFakePins() *fakePins {
	return &fakePins{writeCounts: map[uint64]uint64{}, pins: map[pinVersion]fakePin{}, snapshotIDs: map[uint64]bool{}}
}

// pinPartition answers PinStep_PIN.
func (p *fakePins) pinPartition(replica fakeReplica, partition *protocol.Descriptor, step *protocol.PinStep) *protocol.ReadResponse {
	state := replica.states[partition.PartitionId]
	version := pinVersion{partition.PartitionId, partition.Generation<<32 + p.writeCounts[partition.PartitionId]}
	if _, found := p.pins[version]; !found {
		p.pins[version] = fakePin{state.Freeze(partition), replica.db.NewSnapshot()}
	}
	p.snapshotIDs[step.SnapshotId] = true
	result := &protocol.PinResult{Partition: partition, StoreId: 1}
	state.AddPreparedWriters(step.SpanBounds, result)
	return &protocol.ReadResponse{Pin: result, AppliedIndex: version.appliedIndex, ChangeCursor: state.GetChangeCursor()}
}

// readPin answers PinStep_READ.
func (p *fakePins) readPin(request *protocol.ReadRequest) *protocol.ReadResponse {
	pin, found := p.pins[pinVersion{request.Pin.PartitionId, request.Pin.ChangeIndex}]
	if !found {
		return &protocol.ReadResponse{Failure: protocol.NewFailure(protocol.FailureCode_EXPIRED, "no such pin")}
	}
	plan, response := pin.state.PlanRead(request)
	if response == nil {
		iterator := must(storage.NewIterator(pin.rows))
		response = must(plan.Execute(iterator))
		must(0, iterator.Close())
	}
	return response
}

func (p *fakePins) close() {
	for _, pin := range p.pins {
		must(0, pin.rows.Close())
	}
	clear(p.pins)
}

// countSnapshots returns the number of snapshots that have asked for a pin.
func (f *fakeStore) countSnapshots() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.pins.snapshotIDs)
}
