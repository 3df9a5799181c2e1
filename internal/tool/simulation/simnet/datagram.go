package simnet

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/crc64"
	"math/rand/v2"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/transport"
)

// datagramBacklog is how many received datagrams a socket holds.
const datagramBacklog = 256

// EnableDatagrams gives each host an IP address, so that later connections can have datagram sessions.
// Datagrams suffer the Conditions' loss, duplication and reordering. A cut link drops them.
func (n *Network) EnableDatagrams() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.datagramSockets = map[netip.AddrPort]*datagramSocket{}
}

// SetDatagramConditions replaces the network's Conditions for datagrams, unless conditions is nil.
func (n *Network) SetDatagramConditions(conditions *Conditions) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.datagramConditions = conditions
}

// SetDatagramFilter replaces a function, which may be nil, that returns false to drop a datagram. It runs on the sender's goroutine.
func (n *Network) SetDatagramFilter(filter func(from, to string, data []byte) (isPassed bool)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.datagramFilter = filter
}

// ipAddress is an address of a network with datagrams.
type ipAddress struct {
	address
	addrPort netip.AddrPort
}

func (a ipAddress) AddrPort() netip.AddrPort { return a.addrPort }

// newAddressLocked returns an address that prints as text.
func (n *Network) newAddressLocked(text, hostName string, port uint16) net.Addr {
	if n.datagramSockets == nil {
		return address(text)
	}
	ip := [16]byte{0xfd}
	copy(ip[1:], fmt.Sprintf("%x", crc64.Checksum([]byte(hostName), traceTable)))
	return ipAddress{address(text), netip.AddrPortFrom(netip.AddrFrom16(ip), port)}
}

type datagramSocket struct {
	host     *Host
	addrPort netip.AddrPort
	received chan []byte // Closed with the socket.
}

// ListenDatagrams implements transport.DatagramNetwork. Without EnableDatagrams, it fails.
func (h *Host) ListenDatagrams(addrPort netip.AddrPort) (transport.DatagramSocket, error) {
	n := h.network
	n.mu.Lock()
	defer n.mu.Unlock()
	if addrPort.Port() == 0 {
		n.lastDatagramPort++
		addrPort = netip.AddrPortFrom(addrPort.Addr(), 1<<15|n.lastDatagramPort)
	}
	if h.isClosed || n.datagramSockets == nil || n.datagramSockets[addrPort] != nil {
		return nil, fmt.Errorf("listen for datagrams on %v: %w", addrPort, syscall.EADDRINUSE)
	}
	s := &datagramSocket{host: h, addrPort: addrPort, received: make(chan []byte, datagramBacklog)}
	n.datagramSockets[addrPort], h.datagramSockets = s, append(h.datagramSockets, s)
	return s, nil
}

func (s *datagramSocket) LocalAddr() net.Addr { return net.UDPAddrFromAddrPort(s.addrPort) }

func (s *datagramSocket) Receive(handle func([]byte)) {
	for data := range s.received {
		handle(data)
	}
}

func (s *datagramSocket) NewSender(destination netip.AddrPort) func([]byte) {
	return func(data []byte) { s.send(bytes.Clone(data), destination) }
}

func (s *datagramSocket) send(data []byte, destination netip.AddrPort) {
	n := s.host.network
	n.mu.Lock()
	receiver, filter, isOpen := n.datagramSockets[destination], n.datagramFilter, n.datagramSockets[s.addrPort] == s
	n.mu.Unlock()
	if !isOpen || receiver == nil || filter != nil && !filter(s.host.name, receiver.host.name, data) {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	conditions := cmp.Or(n.datagramConditions, &n.conditions)
	if n.cutCounts[link{s.host.name, receiver.host.name}] > 0 || rand.Float64() < conditions.LossRate {
		return
	}
	deliver := func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		// A restarted process receives what was sent to its predecessor.
		if current := n.datagramSockets[destination]; current != nil && len(current.received) < datagramBacklog {
			current.received <- data
		}
	}
	delay := conditions.Delay + rand.N(conditions.Delay+1)
	if rand.Float64() < conditions.DuplicateRate {
		time.AfterFunc(delay+rand.N(conditions.ReorderDelay+1), deliver)
	}
	if rand.Float64() < conditions.ReorderRate {
		delay += rand.N(conditions.ReorderDelay + 1)
	}
	time.AfterFunc(delay, deliver)
}

func (s *datagramSocket) Close() error {
	s.host.network.mu.Lock()
	defer s.host.network.mu.Unlock()
	s.closeLocked()
	return nil
}

func (s *datagramSocket) closeLocked() {
	if n := s.host.network; n.datagramSockets[s.addrPort] == s {
		delete(n.datagramSockets, s.addrPort)
		close(s.received)
	}
}
