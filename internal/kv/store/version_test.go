package store

import (
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
	"github.com/hotsplit/hotsplit/internal/kv/rowlock"
	"github.com/hotsplit/hotsplit/internal/kv/statemachine"
)

func TestUnknownCommandIsNeverApplied(t *testing.T) {
	c := startTestCluster(t, 3, 3, nil)
	key := makeKey(1)
	request := statemachine.NewRawWrite([]statemachine.RawPair{{Key: key, Value: []byte("value")}})
	request.Mutations[0].ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 1000, protowire.VarintType), 1))
	require.Equal(t, protocol.FailureCode_INVALID_REQUEST, c.stores[0].Write(t.Context(), request).Failure.GetCode())

	// A leader of a newer release would propose it.
	payload, err := request.MarshalVT()
	require.NoError(t, err)
	var leader *Store
	c.waitUntil("the command is proposed", func() bool {
		if leader, _ = c.findLeader(key); leader == nil {
			return false
		}
		w := &write{store: leader, replica: leader.replicas.find(key), local: make(chan *protocol.WriteResponse, 1)}
		return w.replica.group.Propose(&multiraft.Proposal{Write: payload, Owner: w})
	})
	for _, s := range c.stores {
		if s == leader {
			continue
		}
		select {
		case err := <-s.Failed():
			require.ErrorIs(t, err, protocol.ErrUnknownCommand)
		case <-time.After(testTimeout):
			t.Fatalf("store %d did not halt", s.config.Identity.StoreId)
		}
		_, _, err := s.db.Get(key)
		require.ErrorIs(t, err, pebble.ErrNotFound)
	}
}

// The leader applies its decoded request and the followers the payload, so both must lose the mark.
func TestLegacyIncrementIsUnmarkedInRequestAndLog(t *testing.T) {
	c := startTestCluster(t, 1, 1, nil)
	key := makeKey(1)
	c.put(key, "value")
	payload, err := (&protocol.WriteRequest{Key: key, Mutations: []*protocol.Mutation{{
		Kind: protocol.MutationKind_MUTATION_UPDATE, TableId: 20, TableVersion: 1, Key: key, Increments: []*protocol.ColumnIncrement{{ColumnId: 1}},
	}}}).MarshalVT()
	require.NoError(t, err)
	w := &write{store: c.stores[0], local: make(chan *protocol.WriteResponse, 1)}
	w.start(payload)
	<-w.local
	var logged protocol.WriteRequest
	require.NoError(t, logged.UnmarshalVT(w.proposal.Write))
	require.Empty(t, logged.Mutations[0].Increments)
	require.Empty(t, w.request.Mutations[0].Increments)

	require.Zero(t, w.replica.exclusiveBatchEnd.Swap(math.MaxInt64), "a request for another table version is no reason for exclusive locks")
	w.store.rowLocks.mu.Lock()
	defer w.store.rowLocks.mu.Unlock()
	for owner := range uint64(2) {
		call := &lockCall{store: w.store, replica: w.replica, request: protocol.LockRequest{Owner: 1 + owner, Mode: rowlock.Batch, Keys: [][]byte{key}}}
		require.Nil(t, call.applyToTable())
		require.Equal(t, owner == 0, call.response.Outcomes[0].IsGranted)
	}
}

func TestSizeCheckOfLegacyIncrementIsLoggedAndRetried(t *testing.T) {
	c := startTestCluster(t, 1, 1, nil)
	c.put(makeKey(1), "value")
	s := c.stores[0]
	schema, err := rowcodec.NewSchema(&protocol.Table{
		Id: 20, Version: 1, GroupId: hashvector.ControllerGroupID, Layout: hashvector.NewLayout(1),
		PrimaryKeyColumnIds: []uint32{1}, PartitionColumnIds: []uint32{1}, Columns: []*protocol.Column{
			{Id: 1, Name: "id", Type: &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_BIGINT}},
			{Id: 2, Name: "quantity", Type: &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_BIGINT}},
			{Id: 3, Name: "picture", Type: &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_BLOB, Length: 1 << 24}},
		},
	})
	require.NoError(t, err)
	key := schema.AppendKey(nil, []rowcodec.Value{rowcodec.NewInt(1), {}, {}})
	require.Nil(t, s.Write(t.Context(), &protocol.WriteRequest{Key: key, Command: &protocol.WriteRequest_SetSchema{SetSchema: schema.Table}}).Failure)
	putPicture := func(picture string) {
		row, err := schema.AppendRow(nil, []rowcodec.Value{rowcodec.NewInt(1), rowcodec.NewInt(5), rowcodec.NewBytes([]byte(picture))})
		require.NoError(t, err)
		require.Nil(t, s.Write(t.Context(), &protocol.WriteRequest{Key: key, Mutations: []*protocol.Mutation{{
			Kind: protocol.MutationKind_MUTATION_PUT, TableId: 20, TableVersion: 1, Key: key, Row: row,
		}}}).Failure)
	}
	sum := expression.NewCall(expression.Add, expression.NewColumn(1), expression.NewConstant(rowcodec.NewInt(1)))
	assignments, err := expression.CompileAssignments(nil, schema, []expression.Assignment{{ColumnIndex: 1, Value: sum}}, nil, time.Time{})
	require.NoError(t, err)
	payload, err := (&protocol.WriteRequest{Key: key, Mutations: []*protocol.Mutation{{
		Kind: protocol.MutationKind_MUTATION_UPDATE, TableId: 20, TableVersion: 1, Key: key, Assignments: assignments, MustChange: true,
		Increments: new(expression.Evaluator).AnalyzeAssignments(schema, assignments).Increments,
	}}}).MarshalVT()
	require.NoError(t, err)

	putPicture("old")
	w := &write{store: s, local: make(chan *protocol.WriteResponse, 1)}
	w.start(payload)
	require.Nil(t, (<-w.local).Failure)
	require.Zero(t, w.replica.exclusiveBatchEnd.Load())
	var logged protocol.WriteRequest
	require.NoError(t, logged.UnmarshalVT(w.proposal.Write))
	require.NotEmpty(t, logged.Mutations[0].Increments)
	require.Len(t, logged.RowChecks, 1)

	putPicture("new")
	outdated := &write{store: s, local: make(chan *protocol.WriteResponse, 1)}
	require.Nil(t, outdated.accept(w.proposal.Write))
	outdated.sizeChecks = outdated.request.RowChecks
	outdated.dispatch()
	require.Equal(t, protocol.FailureCode_LOCKED, (<-outdated.local).GetFailure().GetCode())
	require.Equal(t, protocol.FailureCode_CONFLICT, s.Write(t.Context(), &logged).GetFailure().GetCode(), "the sender's own check has failed")

	putPicture(string(make([]byte, rowcodec.MaxRowBytes/2)))
	large := &write{store: s, local: make(chan *protocol.WriteResponse, 1)}
	large.start(payload)
	require.Nil(t, (<-large.local).Failure)
	require.Empty(t, large.request.Mutations[0].Increments)
	require.NotZero(t, large.replica.exclusiveBatchEnd.Load())
}
