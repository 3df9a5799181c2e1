//go:build !linux || race || !(amd64 || arm64)

package osutil

import (
	"errors"
	"net"
	"net/netip"
)

// ReceiveDatagrams calls handle for each datagram, cut to maxBytes, until socket closes. handle must not keep its argument.
func ReceiveDatagrams(socket *net.UDPConn, maxBytes int, handle func([]byte)) {
	buffer := make([]byte, maxBytes)
	for {
		if byteCount, err := socket.Read(buffer); err == nil {
			handle(buffer[:byteCount])
		} else if errors.Is(err, net.ErrClosed) {
			return
		}
	}
}

// NewDatagramSender returns a function that sends one datagram to destination, or drops it.
func NewDatagramSender(socket *net.UDPConn, destination netip.AddrPort) func([]byte) {
	return func(data []byte) { _, _ = socket.WriteToUDPAddrPort(data, destination) }
}
