package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/osutil"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// On a sparse connection, a small request and its response each travel as one UDP datagram, which saves TCP's
// acknowledgements. The connection remains the session: it carries the key, and whatever a datagram fails to deliver.
// See journal/datagrams.md.
//
// Invariant: handlers see the requests of a connection in order and at most once, whichever way they travel.
//   - The client sends a datagram only after an answer has shown that the server has handled all of its frames.
//   - The server handles a datagram only when its call id is the next.
//   - Before the client queues any other message, it repeats its unanswered datagrams as KindRepeat frames.
//   - The server handles a KindRepeat frame only if its call id is new, and answers it on the connection in any case.
//
// Integers are little-endian. The body is sealed with AES-GCM, whose nonce is the last 12 bytes before it.
//
//	session id (8) | sequence number (8) | body | tag (16)
//	body: call id (8) | clock (8) | lost count (4) | kind (1) | method (1) | payload
const (
	// maxDatagramBytes fits the smallest MTU of IPv6.
	maxDatagramBytes        = 1232
	datagramPrefixBytes     = 16
	datagramNonceOffset     = 4
	datagramHeaderBytes     = 22
	datagramTagBytes        = 16
	maxDatagramPayloadBytes = maxDatagramBytes - datagramPrefixBytes - datagramHeaderBytes - datagramTagBytes

	// sessionSecretBytes is the payload of KindSessionOffer: the session id and the key.
	sessionSecretBytes = 8 + 32
	// firstServerSequence keeps the nonces of the two directions apart.
	firstServerSequence = 1 << 63

	// datagramWindow bounds the range of a session's unanswered call ids, and so the responses that the server retains.
	datagramWindow = 16
	// datagramBufferBytes is the receive buffer to ask for. The kernel may grant less.
	datagramBufferBytes = 4 << 20
)

// datagram is a request (KindRequest, KindPing) or its answer (KindResponse, KindPong).
type datagram struct {
	sequence uint64 // Set by the sending session.
	callID   uint64
	clock    hlc.Timestamp
	// lostCount, in an answer, is how many of the session's request datagrams did not arrive.
	lostCount uint32
	kind      Kind
	method    protocol.Method
	payload   []byte
}

// datagramSession is what both ends of a session share.
type datagramSession struct {
	id       uint64
	aead     cipher.AEAD
	transmit func([]byte)
	// handle runs on the endpoint's goroutines, and may keep the payload.
	handle       func(datagram)
	lastSequence uint64 // Guarded by the connection's mu.
}

// initialize takes a secret of sessionSecretBytes.
func (s *datagramSession) initialize(secret []byte, transmit func([]byte), handle func(datagram)) error {
	block, err := aes.NewCipher(secret[8:])
	if err != nil {
		return err
	}
	s.id, s.transmit, s.handle = binary.LittleEndian.Uint64(secret), transmit, handle
	s.aead, err = cipher.NewGCM(block)
	return err
}

var datagramBuffers = sync.Pool{New: func() any { return new([maxDatagramBytes]byte) }}

// sendLocked transmits d, whose payload has at most maxDatagramPayloadBytes. The caller holds the connection's mu.
func (s *datagramSession) sendLocked(d datagram) {
	buffer, _ := datagramBuffers.Get().(*[maxDatagramBytes]byte)
	s.lastSequence++
	prefix := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer[:0], s.id), s.lastSequence)
	body := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(prefix[len(prefix):], d.callID), uint64(d.clock))
	body = append(append(binary.LittleEndian.AppendUint32(body, d.lostCount), byte(d.kind), byte(d.method)), d.payload...)
	sealed := s.aead.Seal(body[:0], prefix[datagramNonceOffset:], body, nil)
	s.transmit(buffer[:len(prefix)+len(sealed)])
	datagramBuffers.Put(buffer)
}

// encodePayload encodes message, whose SizeVT is size, into the memory of buffer.
func encodePayload(buffer []byte, message Message, size int) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], size)[:size]
	_, err := message.MarshalToSizedBufferVT(buffer)
	return buffer, err
}

// DatagramSocket is a UDP socket.
type DatagramSocket interface {
	// Receive calls handle for each datagram, perhaps concurrently, until the socket closes.
	Receive(handle func([]byte))
	// NewSender returns a function that does not block, and does not keep its argument.
	NewSender(destination netip.AddrPort) func([]byte)
	LocalAddr() net.Addr
	Close() error
}

// DatagramNetwork is a Network that also carries datagrams.
type DatagramNetwork interface {
	ListenDatagrams(address netip.AddrPort) (DatagramSocket, error)
}

type udpSocket struct{ *net.UDPConn }

// ListenDatagrams implements DatagramNetwork.
func (TCP) ListenDatagrams(address netip.AddrPort) (DatagramSocket, error) {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	_ = socket.SetReadBuffer(datagramBufferBytes) // What overflows a smaller one is repeated.
	return udpSocket{socket}, nil
}

func (s udpSocket) Receive(handle func([]byte)) {
	osutil.ReceiveDatagrams(s.UDPConn, maxDatagramBytes, handle)
}

func (s udpSocket) NewSender(destination netip.AddrPort) func([]byte) {
	return osutil.NewDatagramSender(s.UDPConn, destination)
}

// datagramEndpoint passes the datagrams of one socket to their sessions.
type datagramEndpoint struct {
	socket   DatagramSocket
	mu       sync.RWMutex
	sessions map[uint64]*datagramSession // Guarded by mu.
}

// openDatagramEndpoint receives on a goroutine of group until the caller closes the socket.
func openDatagramEndpoint(network DatagramNetwork, address netip.AddrPort, group *sync.WaitGroup) (*datagramEndpoint, error) {
	socket, err := network.ListenDatagrams(address)
	if err != nil {
		return nil, err
	}
	e := &datagramEndpoint{socket: socket, sessions: map[uint64]*datagramSession{}}
	group.Go(func() { socket.Receive(e.dispatch) })
	return e, nil
}

func (e *datagramEndpoint) addSession(session *datagramSession) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.sessions[session.id] = session
}

func (e *datagramEndpoint) removeSession(session *datagramSession) {
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.sessions, session.id)
}

// dispatch drops data unless the key of an open session has sealed it.
func (e *datagramEndpoint) dispatch(data []byte) {
	if len(data) < datagramPrefixBytes+datagramHeaderBytes+datagramTagBytes {
		return
	}
	e.mu.RLock()
	session := e.sessions[binary.LittleEndian.Uint64(data)]
	e.mu.RUnlock()
	if session == nil {
		return
	}
	body, err := session.aead.Open(nil, data[datagramNonceOffset:datagramPrefixBytes], data[datagramPrefixBytes:], nil)
	if err != nil {
		return
	}
	session.handle(datagram{
		sequence:  binary.LittleEndian.Uint64(data[8:]),
		callID:    binary.LittleEndian.Uint64(body),
		clock:     hlc.Timestamp(binary.LittleEndian.Uint64(body[8:])),
		lostCount: binary.LittleEndian.Uint32(body[16:]),
		kind:      Kind(body[20]),
		method:    protocol.Method(body[21]),
		payload:   slices.Clip(body[datagramHeaderBytes:]),
	})
}

// connectionPath is the addresses of a connection as one end sees them. The ends agree unless a proxy or NAT is between them.
type connectionPath struct{ client, server netip.AddrPort }

func (p connectionPath) String() string { return p.client.String() + " " + p.server.String() }

// toAddrPort returns the zero value unless address is one of TCP or UDP.
func toAddrPort(address net.Addr) netip.AddrPort {
	if address, isIP := address.(interface{ AddrPort() netip.AddrPort }); isIP {
		return netip.AddrPortFrom(address.AddrPort().Addr().Unmap(), address.AddrPort().Port())
	}
	return netip.AddrPort{}
}
