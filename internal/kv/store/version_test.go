package store

import (
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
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

	require.NotZero(t, w.replica.exclusiveBatchEnd.Swap(math.MaxInt64))
	w.store.rowLocks.mu.Lock()
	defer w.store.rowLocks.mu.Unlock()
	for owner := range uint64(2) {
		call := &lockCall{store: w.store, replica: w.replica, request: protocol.LockRequest{Owner: 1 + owner, Mode: rowlock.Batch, Keys: [][]byte{key}}}
		require.Nil(t, call.applyToTable())
		require.Equal(t, owner == 0, call.response.Outcomes[0].IsGranted)
	}
}
