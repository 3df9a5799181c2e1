package simnet

import (
	"bytes"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
)

const listenBacklog = 256

type address string

func (address) Network() string  { return "simnet" }
func (a address) String() string { return string(a) }

type listener struct {
	host    *Host
	address string
	port    uint16
	backlog chan *socket
	closed  chan struct{}
}

func (l *listener) Addr() net.Addr {
	l.host.network.mu.Lock()
	defer l.host.network.mu.Unlock()
	return l.host.network.newAddressLocked(l.address, l.host.name, l.port)
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case s := <-l.backlog:
		return s, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.host.network.mu.Lock()
	defer l.host.network.mu.Unlock()
	l.closeLocked()
	return nil
}

func (l *listener) closeLocked() {
	if l.host.network.listeners[l.address] != l {
		return
	}
	delete(l.host.network.listeners, l.address)
	close(l.closed)
	for {
		select {
		case s := <-l.backlog:
			s.closeLocked()
		default:
			return
		}
	}
}

// socket is one end of a connection. It expects the handshake and then whole
// frames in each Write, and supports no deadlines.
type socket struct {
	host                        *Host
	incoming, outgoing          *pipe
	methods                     map[uint64]protocol.Method // By call id; shared with the other end.
	hasSentHandshake            bool
	localAddress, remoteAddress net.Addr
}

func (s *socket) LocalAddr() net.Addr              { return s.localAddress }
func (s *socket) RemoteAddr() net.Addr             { return s.remoteAddress }
func (s *socket) SetDeadline(time.Time) error      { return errors.ErrUnsupported }
func (s *socket) SetReadDeadline(time.Time) error  { return errors.ErrUnsupported }
func (s *socket) SetWriteDeadline(time.Time) error { return errors.ErrUnsupported }
func (s *socket) Read(buffer []byte) (int, error)  { return s.incoming.read(buffer) }

func (s *socket) Write(data []byte) (int, error) {
	if err := s.outgoing.waitForSpace(); err != nil {
		return 0, err
	}
	if !s.hasSentHandshake {
		s.hasSentHandshake = true
		s.outgoing.send(bytes.Clone(data), 0)
		return len(data), nil
	}
	for rest := bytes.Clone(data); len(rest) > 0; {
		header := transport.DecodeHeader(rest)
		size := transport.HeaderBytes + int(header.PayloadBytes)
		frame := Frame{
			From: s.outgoing.from, To: s.outgoing.to, Kind: header.Kind,
			Payload: rest[transport.HeaderBytes:size], encoded: rest[:size], pipe: s.outgoing,
		}
		var interceptor Interceptor
		frame.Method, interceptor = s.trackMethod(header)
		if header.Kind == transport.KindClock {
			s.outgoing.send(frame.encoded, 0) // It is a part of the following frames, which cannot overtake it.
		} else if interceptor == nil || !interceptor(frame) {
			s.outgoing.send(frame.encoded, frame.Kind)
		}
		rest = rest[size:]
	}
	return len(data), nil
}

// trackMethod returns the method that a frame calls or answers, and the current interceptor.
func (s *socket) trackMethod(header transport.Header) (protocol.Method, Interceptor) {
	n := s.host.network
	n.mu.Lock()
	defer n.mu.Unlock()
	switch header.Kind {
	case transport.KindRequest, transport.KindRepeat:
		s.methods[header.CallID] = header.Method
	case transport.KindResponse, transport.KindError, transport.KindRefusal:
		header.Method = s.methods[header.CallID]
		delete(s.methods, header.CallID)
	case transport.KindPing:
		header.Method = 0 // A withdrawn request keeps its method.
	}
	return header.Method, n.interceptor
}

func (s *socket) Close() error {
	s.host.network.mu.Lock()
	defer s.host.network.mu.Unlock()
	s.closeLocked()
	return nil
}

func (s *socket) closeLocked() {
	n := s.host.network
	s.incoming.closeReaderLocked()
	s.outgoing.closeWriterLocked()
	n.sockets = slices.DeleteFunc(n.sockets, func(other *socket) bool { return other == s })
}
