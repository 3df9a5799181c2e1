package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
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
