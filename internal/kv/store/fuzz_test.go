package store

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

const (
	fuzzClusterID = 7
	// fuzzTimeout ends the requests that wait for a peer.
	fuzzTimeout = 20 * time.Millisecond
)

// stubNetwork connects every address to the test's own stub, because a fuzzed
// address could name any host.
type stubNetwork struct {
	transport.TCP
	stubAddress string
}

func (n stubNetwork) Dial(ctx context.Context, _ string) (net.Conn, error) {
	return n.TCP.Dial(ctx, n.stubAddress)
}

// fuzzTarget is store 1. It is the only voter of partition 1, and a follower in partition 2.
type fuzzTarget struct {
	*Store
	t       *testing.T
	stub    *transport.Server
	client  *transport.Pool
	address string
}

func newFuzzPartition(partitionID uint64, storeIDs ...uint64) *protocol.Descriptor {
	partition := &protocol.Descriptor{PartitionId: partitionID, Generation: 1, Layout: hashvector.NewLayout(1), NextReplicaId: 4}
	partition.Start, partition.End = hashvector.GetGroupSpan(uint32(partitionID))
	for _, storeID := range storeIDs {
		partition.Replicas = append(partition.Replicas, &protocol.Replica{ReplicaId: storeID, StoreId: storeID, Address: "stub"})
	}
	return partition
}

func newCreateRequest(partition *protocol.Descriptor) *protocol.AdminRequest {
	return &protocol.AdminRequest{Operation: &protocol.AdminRequest_CreateReplica{CreateReplica: &protocol.CreateReplica{Partition: partition}}}
}

func startLoopbackServer(t *testing.T) (server *transport.Server, address string) {
	listener, err := transport.TCP{}.Listen("127.0.0.1:0")
	require.NoError(t, err)
	server = transport.NewServer(nil)
	server.Serve(listener)
	t.Cleanup(server.Close)
	return server, listener.Addr().String()
}

// startFuzzTarget returns a store that must not have failed, and must open again, when the test ends.
func startFuzzTarget(t *testing.T) *fuzzTarget {
	stub, stubAddress := startLoopbackServer(t)
	server, address := startLoopbackServer(t)
	config := Config{
		FS: vfs.NewMem(), Directory: "data", Network: stubNetwork{stubAddress: stubAddress}, Server: server, MemoryBytes: 4 << 20, LogSegmentBytes: 64 << 10,
		Identity: &protocol.StoreIdentity{ClusterId: fuzzClusterID, StoreId: 1, Address: address}, GetWitnesses: getWitnessesOfNewCluster,
	}
	s, err := Open(config)
	require.NoError(t, err)
	waitForFirstWitness(t, s)
	target := &fuzzTarget{Store: s, t: t, stub: stub, client: transport.NewPool(transport.TCP{}), address: address}
	t.Cleanup(func() {
		target.client.Close()
		require.NoError(t, s.node.SyncLog())
		require.NoError(t, s.node.RunOnApplier(s.ctx.Err))
		require.NoError(t, s.Close())
		reopened, err := Open(config)
		require.NoError(t, err)
		require.NoError(t, reopened.Close())
	})
	create := newCreateRequest(newFuzzPartition(1, 1))
	create.GetCreateReplica().LeaderStoreId = 1
	require.True(t, s.Admin(t.Context(), create).Done)
	require.True(t, s.Admin(t.Context(), newCreateRequest(newFuzzPartition(2, 1, 2, 3))).Done)
	require.Eventually(t, func() bool { return s.replicas.get(1).appliedIndex.Load() > initialIndex }, testTimeout, time.Millisecond)
	return target
}

// sendBatch sends batch as store 2 and waits for the snapshots that it starts.
func (f *fuzzTarget) sendBatch(batch *protocol.RaftBatch) {
	batch.ClusterId, batch.FromStoreId, batch.ToStoreId = fuzzClusterID, 2, 1
	require.True(f.t, f.client.Send(transport.Target{Address: f.address}, protocol.MethodRaft, batch))
	// The connection's handlers run in order.
	require.NoError(f.t, f.client.Call(f.t.Context(), transport.Target{Address: f.address}, protocol.MethodConfirm, &protocol.ConfirmRequest{}, &protocol.ConfirmResponse{}))
	for start := time.Now(); f.countPulls() > 0 && time.Since(start) < 10*fuzzTimeout; {
		time.Sleep(time.Millisecond)
	}
}

func (f *fuzzTarget) countPulls() int {
	f.pulls.mu.Lock()
	defer f.pulls.mu.Unlock()
	return len(f.pulls.active)
}

// addSeeds adds one fuzz input for each message.
func addSeeds[Message interface{ MarshalVT() ([]byte, error) }](fuzzer *testing.F, messages ...Message) {
	for _, message := range messages {
		payload, err := message.MarshalVT()
		require.NoError(fuzzer, err)
		fuzzer.Add(payload)
	}
}

// listSeedPartitions returns a valid partition 3 on stores 1 and 2, and damaged copies of it.
func listSeedPartitions() (partitions []*protocol.Descriptor) {
	for _, damage := range []func(*protocol.Descriptor){
		func(*protocol.Descriptor) {},
		func(p *protocol.Descriptor) { p.Start, p.End = []byte{9, 9, 9, 9}, nil },
		func(p *protocol.Descriptor) { p.Start = nil },
		func(p *protocol.Descriptor) { p.Layout = nil },
		func(p *protocol.Descriptor) { p.Layout.ColumnCount = 1 << 30 },
		func(p *protocol.Descriptor) { p.Replicas[0].ReplicaId = 0 },
		func(p *protocol.Descriptor) { p.Replicas[1].ReplicaId = 1 },
		func(p *protocol.Descriptor) { p.Replicas[1].StoreId = 1 },
		func(p *protocol.Descriptor) { p.Replicas = p.Replicas[1:] },
		func(p *protocol.Descriptor) {
			p.Replicas[0].Role, p.Replicas[1].Role = protocol.ReplicaRole_ROLE_LEARNER, protocol.ReplicaRole_ROLE_INCOMING
		},
	} {
		partition := newFuzzPartition(3, 1, 2)
		damage(partition)
		partitions = append(partitions, partition)
	}
	return partitions
}

func FuzzAdmin(fuzzer *testing.F) {
	for _, partition := range listSeedPartitions() {
		addSeeds(fuzzer, newCreateRequest(partition))
	}
	for _, request := range []*protocol.AdminRequest{
		{Operation: &protocol.AdminRequest_Split{Split: &protocol.Split{Keys: [][]byte{makeKey(1)}, ChildIds: []uint64{3}}}},
		{Operation: &protocol.AdminRequest_Split{Split: &protocol.Split{Keys: [][]byte{makeKey(1)}, ChildIds: []uint64{2}}}},
		{Operation: &protocol.AdminRequest_Merge{Merge: &protocol.Merge{Right: newFuzzPartition(2, 1)}}},
		{Operation: &protocol.AdminRequest_Reconfigure{Reconfigure: &protocol.Reconfigure{Replicas: newFuzzPartition(1, 1, 2).Replicas}}},
		{Operation: &protocol.AdminRequest_ComputeSplitKeys{ComputeSplitKeys: &protocol.ComputeSplitKeys{PieceBytes: 1}}},
		{Operation: &protocol.AdminRequest_StartChecksum{StartChecksum: &protocol.StartChecksum{ChecksumId: 1}}},
	} {
		request.PartitionId, request.ExpectedGeneration = 1, 1
		addSeeds(fuzzer, request)
	}
	fuzzer.Fuzz(func(t *testing.T, payload []byte) {
		request := &protocol.AdminRequest{}
		if request.UnmarshalVT(payload) != nil {
			return
		}
		target := startFuzzTarget(t)
		ctx, cancel := context.WithTimeout(t.Context(), fuzzTimeout)
		defer cancel()
		target.Admin(ctx, request)
		require.NoError(t, target.node.RunOnApplier(target.ctx.Err))
		require.True(t, newFuzzPartition(2, 1, 2, 3).EqualVT(target.replicas.get(2).getPartition()), "partition 2 changed")
	})
}

// The entries' payloads are not fuzzed: a leader is trusted to have decoded them.
func FuzzRaftBatch(fuzzer *testing.F) {
	for messageType := range int32(raftpb.MsgForgetLeader) + 1 {
		for _, term := range []uint64{0, 2} {
			message := &protocol.RaftMessage{PartitionId: 2, Type: messageType, To: 1, From: 2, Term: term, LogTerm: 1, Index: 1, Commit: 2}
			addSeeds(fuzzer, &protocol.RaftBatch{Messages: []*protocol.RaftMessage{message}})
		}
	}
	for _, entry := range []*protocol.RaftEntry{{Term: 2, Index: 2}, {Term: 2, Index: 9}, {Term: 2, Index: 1}, {Index: 2}, {Term: 2, Index: 2, Type: int32(raftpb.EntryConfChangeV2)}} {
		message := &protocol.RaftMessage{PartitionId: 2, Type: int32(raftpb.MsgApp), To: 1, From: 2, Term: 2, LogTerm: 1, Index: 1, Commit: 2, Entries: []*protocol.RaftEntry{entry}}
		addSeeds(fuzzer, &protocol.RaftBatch{Messages: []*protocol.RaftMessage{message}})
	}
	for _, partition := range listSeedPartitions() {
		batch := &protocol.RaftBatch{}
		for kind := range protocol.NoticeKind_NOTICE_REPORT + 1 {
			batch.Notices = append(batch.Notices, &protocol.RaftNotice{PartitionId: 3, Kind: kind, To: 1, From: 2, Term: 2, Index: 2, Partition: partition})
		}
		addSeeds(fuzzer, batch)
	}
	fuzzer.Fuzz(func(t *testing.T, payload []byte) {
		batch := &protocol.RaftBatch{}
		if batch.UnmarshalVT(payload) != nil {
			return
		}
		for _, message := range batch.Messages {
			for _, entry := range message.Entries {
				entry.Data = nil
			}
		}
		startFuzzTarget(t).sendBatch(batch)
	})
}

func FuzzSnapshotRequest(fuzzer *testing.F) {
	addSeeds(fuzzer, &protocol.SnapshotRequest{}, &protocol.SnapshotRequest{ResumeKey: makeKey(1), ChunkBytes: 1 << 31}, &protocol.SnapshotRequest{Close: true})
	fuzzer.Fuzz(func(t *testing.T, payload []byte) {
		request := &protocol.SnapshotRequest{}
		if request.UnmarshalVT(payload) != nil {
			return
		}
		target := startFuzzTarget(t)
		header, err := target.sources.openSnapshot(&protocol.SnapshotRequest{PartitionId: 1, ReplicaId: 1})
		require.NoError(t, err)
		request.ClusterId = fuzzClusterID
		for _, request.SessionId = range []uint64{request.SessionId, header.SessionId, header.SessionId} {
			_, err := target.sources.serveSnapshot(t.Context(), request)
			require.NoError(t, err)
		}
	})
}

// The stub sends one response as both the header and the only chunk of partition 3.
func FuzzSnapshotResponse(fuzzer *testing.F) {
	valid := newFuzzPartition(3, 1, 2)
	applied := &protocol.AppliedState{Index: 5, Term: 2}
	for _, partition := range append(listSeedPartitions(), nil, newFuzzPartition(4, 1, 2)) {
		addSeeds(fuzzer, &protocol.SnapshotResponse{State: &protocol.ReplicaState{Partition: partition}, Applied: applied})
	}
	state := &protocol.ReplicaState{Partition: valid}
	addSeeds(fuzzer, &protocol.SnapshotResponse{}, &protocol.SnapshotResponse{State: state}, &protocol.SnapshotResponse{State: state, Applied: &protocol.AppliedState{Index: 5}})
	for _, keys := range [][][]byte{{valid.Start}, {valid.End}, {valid.Start, valid.Start}} {
		addSeeds(fuzzer, &protocol.SnapshotResponse{State: state, Applied: applied, Keys: keys, Values: keys})
	}
	fuzzer.Fuzz(func(t *testing.T, payload []byte) {
		response := &protocol.SnapshotResponse{}
		// Metadata is not fuzzed: a source is trusted to have loaded it.
		isMetadata := func(key []byte) bool { return containsKey(getReplicatedSpans(valid)[0], key) }
		if response.UnmarshalVT(payload) != nil || slices.ContainsFunc(response.Keys, isMetadata) {
			return
		}
		target := startFuzzTarget(t)
		target.stub.Handle(protocol.MethodSnapshot, func(call transport.Call) { call.Reply(response) })
		pull := &protocol.RaftNotice{PartitionId: 3, Kind: protocol.NoticeKind_NOTICE_PULL, To: 1, From: 2, Term: 2, Index: 2, Partition: valid}
		target.sendBatch(&protocol.RaftBatch{Notices: []*protocol.RaftNotice{pull}})
	})
}
