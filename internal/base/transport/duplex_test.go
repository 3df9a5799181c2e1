package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func TestDuplexMessageCarriesClockAndAccountsVersion(t *testing.T) {
	const clusterID, accountsVersion, timestamp = 7, 5, hlc.Timestamp(1000)
	server, address := startServer(t, TCP{})
	serverClock, senders := &hlc.Clock{}, make(chan Sender, 1)
	server.SetIdentity(Cluster{ID: clusterID, Clock: serverClock}, 2)
	server.Handle(protocol.MethodRaft, func(call Call) { senders <- call.GetSender() })
	pool, clientServer := NewClusterPool(TCP{}, Cluster{ID: clusterID}), NewServer(nil)
	defer pool.Close()
	sendMessage := func() Sender {
		require.True(t, pool.Send(Target{NodeID: 2, Address: address}, protocol.MethodRaft, Bytes(nil)))
		return <-senders
	}
	require.False(t, sendMessage().IsDuplex())

	type arrival struct {
		payload         string
		clock           hlc.Timestamp
		accountsVersion uint64
	}
	arrivals := make(chan arrival, 2)
	pool.EnableDuplex(DuplexReceiver{Server: clientServer, Method: protocol.MethodRaft, Handle: func(payload []byte, _ Sender) {
		arrivals <- arrival{string(payload), pool.GetClock().Get(), clientServer.GetMinAccountsVersion()}
	}})
	sender := sendMessage()
	require.True(t, sender.IsDuplex())
	serverClock.Raise(timestamp)
	server.RaiseMinAccountsVersion(accountsVersion)
	require.True(t, sender.Send(protocol.MethodWrite, Bytes("ignored")))
	require.True(t, sender.Send(protocol.MethodRaft, Bytes("vote")))
	require.Equal(t, arrival{"vote", timestamp, accountsVersion}, <-arrivals)

	pool.Close()
	<-sender.accepted.ctx.Done()
	require.False(t, sender.IsDuplex())
	require.False(t, sender.Send(protocol.MethodRaft, Bytes(nil)))
}
