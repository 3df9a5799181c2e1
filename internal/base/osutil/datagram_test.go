package osutil

import (
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// The datagrams wait in the socket, so the reader finds full batches and a short one.
func TestEachQueuedDatagramIsHandledOnce(t *testing.T) {
	const datagramCount = 100
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	address, _ := socket.LocalAddr().(*net.UDPAddr)
	send := NewDatagramSender(socket, address.AddrPort())
	var expected, received []string
	for index := range byte(datagramCount) {
		send([]byte{index, 1, 2})
		expected = append(expected, string([]byte{index, 1}))
	}
	payloads := make(chan string, 2*datagramCount)
	var reader sync.WaitGroup
	reader.Go(func() { ReceiveDatagrams(socket, 2, func(data []byte) { payloads <- string(data) }) })
	for range datagramCount {
		received = append(received, <-payloads)
	}
	require.NoError(t, socket.Close())
	reader.Wait()
	require.ElementsMatch(t, expected, received)
	require.Empty(t, payloads)
}
