// Package simnet is an in-memory transport.Network with injected faults, for use
// inside a testing/synctest bubble. It draws from the global math/rand source.
//
// A cut link keeps its frames and delivers them when it heals, as TCP does. The
// network also understands frames, so it can lose, duplicate, reorder and hold
// single messages, which is harsher than TCP. It never duplicates a request.
package simnet

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc64"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
)

// Conditions apply to every link.
type Conditions struct {
	// A frame takes between one and two times Delay.
	Delay time.Duration
	// ReorderRate is the fraction of frames that take up to ReorderDelay longer
	// and let later frames pass.
	ReorderRate  float64
	ReorderDelay time.Duration
	// DuplicateRate is the fraction of one-way messages and responses that arrive
	// again up to ReorderDelay later.
	DuplicateRate float64
	// LossRate is the fraction of one-way messages and datagrams that never arrive.
	LossRate float64
}

// Frame is a frame on its way from one host to another.
type Frame struct {
	From, To string
	Kind     transport.Kind
	Method   protocol.Method // Also set for the answer to a request.
	Payload  []byte

	encoded []byte
	pipe    *pipe
}

// Deliver queues a frame that an Interceptor took. It may be called repeatedly,
// and does nothing once the frame's connection is closed.
func (f Frame) Deliver() { f.DeliverAfter(0) }

// UpdateChecksum makes the frame valid again after a change of the bytes of Payload.
func (f Frame) UpdateChecksum() { transport.SetChecksum(f.encoded) }

// DeliverAfter is Deliver for a frame that arrives after delay.
func (f Frame) DeliverAfter(delay time.Duration) {
	f.pipe.network.mu.Lock()
	defer f.pipe.network.mu.Unlock()
	f.pipe.insertLocked(time.Now().Add(delay), f.encoded)
}

// StallConnection delays the frame, which an Interceptor must not take, and those that follow it.
func (f Frame) StallConnection(delay time.Duration) {
	f.pipe.network.mu.Lock()
	defer f.pipe.network.mu.Unlock()
	if arrivalTime := time.Now().Add(delay); arrivalTime.After(f.pipe.lastArrivalTime) {
		f.pipe.lastArrivalTime = arrivalTime
	}
}

// Interceptor sees each frame as it is sent, and returns true to take it off
// the network. It runs on the sender's goroutine.
type Interceptor func(Frame) (isTaken bool)

type link struct{ from, to string }

// Network connects hosts. It is safe for concurrent use.
type Network struct {
	mu          sync.Mutex // Guards the fields of the network and of its hosts, listeners and pipes.
	conditions  Conditions
	interceptor Interceptor
	cutCounts   map[link]int
	listeners   map[string]*listener
	redirects   map[string]string // From a dialed address to that of a listener.
	sockets     []*socket         // In creation order, so that faults replay.
	traceHash   uint64

	datagramSockets    map[netip.AddrPort]*datagramSocket // Nil until EnableDatagrams.
	datagramFilter     func(from, to string, data []byte) bool
	datagramConditions *Conditions
	lastDatagramPort   uint16
}

// New returns a network without faults and with a delay of 100 to 200 µs.
func New() *Network {
	return &Network{conditions: Conditions{Delay: 100 * time.Microsecond}, cutCounts: map[link]int{}, listeners: map[string]*listener{}, redirects: map[string]string{}}
}

// SetConditions applies to frames sent from now on.
func (n *Network) SetConditions(conditions Conditions) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.conditions = conditions
}

// SetInterceptor replaces the interceptor, which may be nil.
func (n *Network) SetInterceptor(interceptor Interceptor) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.interceptor = interceptor
}

// Cut stops delivery from each host in sources to each in destinations until the
// returned function is called. Cuts may overlap.
func (n *Network) Cut(sources, destinations []string) (heal func()) {
	sources, destinations = slices.Clone(sources), slices.Clone(destinations)
	addCut := func(delta int) {
		n.mu.Lock()
		defer n.mu.Unlock()
		for _, from := range sources {
			for _, to := range destinations {
				if from != to {
					n.cutCounts[link{from, to}] += delta
				}
			}
		}
		for _, s := range n.sockets {
			signal(s.incoming.readable)
		}
	}
	addCut(1)
	return func() { addCut(-1) }
}

// ResetConnections closes the connections of a host and discards their frames.
func (n *Network) ResetConnections(hostName string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, s := range slices.Clone(n.sockets) {
		if s.host.name == hostName {
			s.outgoing.packets = nil
			s.closeLocked()
		} else if s.incoming.from == hostName {
			// The sockets of a killed process are already closed, but their frames may be behind a cut.
			s.incoming.packets = slices.DeleteFunc(s.incoming.packets, func(p packet) bool { return p.data != nil })
		}
	}
}

// RedirectAddress makes later dials of address reach the listener at target, as a floating IP address would.
func (n *Network) RedirectAddress(address, target string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.redirects[address] = target
}

// GetTraceHash returns a hash of the time, link and content of all writes so far.
func (n *Network) GetTraceHash() uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.traceHash
}

var traceTable = crc64.MakeTable(crc64.ECMA)

func (n *Network) traceLocked(l link, data []byte) {
	event := binary.LittleEndian.AppendUint64([]byte(l.from+l.to), uint64(time.Now().UnixNano()))
	// Each frame starts with a checksum of its content.
	n.traceHash = crc64.Update(n.traceHash, traceTable, append(event, data[:min(len(data), transport.HeaderBytes)]...))
}

func (n *Network) drawDelayLocked() time.Duration {
	return n.conditions.Delay + rand.N(n.conditions.Delay+1)
}

// Host is the transport.Network of one run of one process.
type Host struct {
	network         *Network
	name            string
	isClosed        bool
	datagramSockets []*datagramSocket
}

// NewHost returns a host. A restarted process takes a new Host with the same name.
func (n *Network) NewHost(name string) *Host { return &Host{network: n, name: name} }

// Close closes the host's listeners and connections, as the kernel does when a
// process dies.
func (h *Host) Close() {
	n := h.network
	n.mu.Lock()
	defer n.mu.Unlock()
	h.isClosed = true
	for _, s := range h.datagramSockets {
		s.closeLocked()
	}
	for _, l := range n.listeners {
		if l.host == h {
			l.closeLocked()
		}
	}
	for _, s := range slices.Clone(n.sockets) {
		if s.host == h {
			s.closeLocked()
		}
	}
}

// Listen implements transport.Network. The address is "<host name>:<port>".
func (h *Host) Listen(address string) (net.Listener, error) {
	n := h.network
	n.mu.Lock()
	defer n.mu.Unlock()
	if h.isClosed || n.listeners[address] != nil {
		return nil, fmt.Errorf("listen on %s: %w", address, syscall.EADDRINUSE)
	}
	l := &listener{host: h, address: address, backlog: make(chan *socket, listenBacklog), closed: make(chan struct{})}
	_, portText, _ := net.SplitHostPort(address)
	port, _ := strconv.ParseUint(portText, 10, 16) // Only datagrams need a valid one.
	l.port = uint16(port)
	n.listeners[address] = l
	return l, nil
}

// Dial implements transport.Network. Across a cut it retries until ctx ends.
func (h *Host) Dial(ctx context.Context, address string) (net.Conn, error) {
	const retransmitInterval = 250 * time.Millisecond
	h.network.mu.Lock()
	address = cmp.Or(h.network.redirects[address], address)
	delay := 2 * h.network.drawDelayLocked()
	h.network.mu.Unlock()
	remoteName, _, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	for ; ; delay = retransmitInterval {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if connection, err := h.tryDial(remoteName, address); connection != nil || err != nil {
			return connection, err
		}
	}
}

// tryDial returns nil, nil if there is no answer.
func (h *Host) tryDial(remoteName, address string) (net.Conn, error) {
	n := h.network
	n.mu.Lock()
	defer n.mu.Unlock()
	outbound, inbound := link{h.name, remoteName}, link{remoteName, h.name}
	if n.cutCounts[outbound] > 0 || n.cutCounts[inbound] > 0 {
		return nil, nil
	}
	l := n.listeners[address]
	if h.isClosed || l == nil || len(l.backlog) == cap(l.backlog) {
		return nil, fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
	}
	methods := map[uint64]protocol.Method{}
	client := &socket{host: h, outgoing: newPipe(n, outbound), incoming: newPipe(n, inbound), methods: methods}
	server := &socket{host: l.host, outgoing: client.incoming, incoming: client.outgoing, methods: methods}
	client.localAddress, server.localAddress = n.newAddressLocked(h.name, h.name, 1), n.newAddressLocked(remoteName, remoteName, l.port)
	client.remoteAddress, server.remoteAddress = server.localAddress, client.localAddress
	n.sockets = append(n.sockets, client, server)
	l.backlog <- server
	return client, nil
}
