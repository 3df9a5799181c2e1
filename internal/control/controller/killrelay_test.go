package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

func TestKillIsNeverRelayedToAContestedPrefix(t *testing.T) {
	var relay killRelay
	claim := func(nonce uint64, hasConnections bool) uint32 {
		prefix, _, _ := relay.claimPrefix(&protocol.PollKillsRequest{
			RouterNonce: nonce, Prefix: protocol.MaxConnectionPrefix, HasConnections: hasConnections,
		})
		return prefix
	}
	require.EqualValues(t, protocol.MaxConnectionPrefix, claim(1, false))
	require.EqualValues(t, 1, claim(2, false))
	require.EqualValues(t, protocol.MaxConnectionPrefix, claim(3, true))

	request := &protocol.KillRequest{ConnectionId: protocol.MaxConnectionPrefix << protocol.ConnectionCounterBits}
	_, err := relay.deliverRequest(t.Context(), request)
	require.True(t, sqlerror.HasCode(err, sqlerror.KillDenied), err)
}
