// Package poller serves many mostly idle TCP connections from few goroutines.
//
// A Socket is a net.Conn whose readiness comes from a Poller. Unlike a standard
// connection it never reads only to learn that nothing has arrived, and its
// goroutine can leave it with Suspend. The work then continues on a recently
// used goroutine, whose stack is still cached. See journal/mysql-listener.md.
//
// Only Linux has a Poller. Callers keep the standard connection if New or Adopt fails.
package poller

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
)

// maxTransferBytes bounds a system call that the Go scheduler cannot preempt.
const maxTransferBytes = 128 << 10

// Socket is a TCP connection of a Poller. One goroutine may read while another
// writes. Any goroutine may set a deadline or close it.
type Socket struct {
	mu sync.Mutex
	// Invariant: if isReadable is false, the kernel has no unread input or the Poller
	// has yet to report it. Read clears the flag before its system call, so that a
	// concurrent report is kept. Otherwise a reader would wait for input that has arrived.
	//
	// Guarded by mu.
	isReadable, isWritable bool
	// mayReadShort is set if a short read does not prove that the input is drained:
	// the end of the stream, an error or urgent data is pending. Guarded by mu.
	mayReadShort      bool
	isSuspended       bool // Guarded by mu.
	isClosed          bool // Guarded by mu.
	hasWaiter         bool // Guarded by mu.
	isReadNonblocking bool // Used only by the reader.

	// descriptorMu is held during each system call, so that Close cannot free the
	// descriptor's number for another connection under it.
	descriptorMu sync.RWMutex
	descriptor   int // Guarded by descriptorMu; -1 after Close.

	resume                      Task
	poller                      *Poller
	readDeadline, writeDeadline time.Time // Guarded by mu.
	changed                     sync.Cond
	localAddress, remoteAddress net.Addr
}

// Suspend reports whether the socket has nothing for its reader: no input, no
// read deadline, and it is open. If so, the reader must leave the socket alone.
// The task passed to Adopt then runs once, when any of these changes.
func (s *Socket) Suspend() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isSuspended = !s.isReadable && !s.isClosed && s.readDeadline.IsZero()
	return s.isSuspended
}

// SetReadNonblocking makes Read return syscall.EAGAIN instead of waiting. That error is
// temporary, so a reader can use it to drain a TLS connection's buffer before Suspend.
func (s *Socket) SetReadNonblocking(isNonblocking bool) { s.isReadNonblocking = isNonblocking }

// unlockAndNotify ends a change of the fields that readers and writers wait for.
func (s *Socket) unlockAndNotify() {
	if s.hasWaiter {
		s.hasWaiter = false
		s.changed.Broadcast()
	}
	mustResume := s.isSuspended && (s.isReadable || s.isClosed || !s.readDeadline.IsZero())
	s.isSuspended = s.isSuspended && !mustResume
	s.mu.Unlock()
	if mustResume {
		s.poller.Run(s.resume)
	}
}

func (s *Socket) reportReadiness(isReadable, isWritable, mayReadShort bool) {
	s.mu.Lock()
	defer s.unlockAndNotify()
	s.mayReadShort = s.mayReadShort || mayReadShort
	s.isReadable = s.isReadable || isReadable || mayReadShort
	s.isWritable = s.isWritable || isWritable
}

// takeReadiness waits until *isReady is set, and clears it. It also returns mayReadShort.
func (s *Socket) takeReadiness(isReady *bool, deadline *time.Time, isNonblocking bool) (mayReadShort bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		switch {
		case s.isClosed:
			return false, net.ErrClosed
		case !deadline.IsZero() && time.Until(*deadline) <= 0:
			return false, os.ErrDeadlineExceeded
		case *isReady:
			*isReady = false
			return s.mayReadShort, nil
		case isNonblocking:
			return false, syscall.EAGAIN
		}
		s.waitLocked(*deadline)
	}
}

func (s *Socket) waitLocked(deadline time.Time) {
	if !deadline.IsZero() {
		defer time.AfterFunc(time.Until(deadline), func() { s.reportReadiness(false, false, false) }).Stop()
	}
	s.hasWaiter = true
	s.changed.Wait()
}

// transfer runs a read or a write. It returns syscall.EAGAIN if that would block.
func (s *Socket) transfer(systemCall func(uintptr, []byte) (int, error), data []byte) (int, error) {
	s.descriptorMu.RLock()
	defer s.descriptorMu.RUnlock()
	if s.descriptor < 0 {
		return 0, net.ErrClosed
	}
	for {
		if byteCount, err := systemCall(uintptr(s.descriptor), data); err == nil || !errors.Is(err, syscall.EINTR) {
			return max(byteCount, 0), err
		}
	}
}

// Read implements net.Conn.
func (s *Socket) Read(buffer []byte) (int, error) {
	buffer = buffer[:min(len(buffer), maxTransferBytes)]
	for len(buffer) > 0 {
		mayReadShort, err := s.takeReadiness(&s.isReadable, &s.readDeadline, s.isReadNonblocking)
		if err != nil {
			return 0, err
		}
		byteCount, err := s.transfer(osutil.ReadSocket, buffer)
		if err != nil && errors.Is(err, syscall.EAGAIN) {
			continue
		}
		if mayReadShort || byteCount == 0 || byteCount == len(buffer) {
			s.reportReadiness(true, false, false)
		}
		if err == nil && byteCount == 0 {
			return 0, io.EOF
		}
		return byteCount, os.NewSyscallError("read", err)
	}
	return 0, nil
}

// Write implements net.Conn. The deadline applies only while it waits for the peer.
func (s *Socket) Write(data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) {
		byteCount, err := s.transfer(osutil.WriteSocket, data[writtenBytes:min(len(data), writtenBytes+maxTransferBytes)])
		if writtenBytes += byteCount; err == nil {
			continue
		}
		if !errors.Is(err, syscall.EAGAIN) {
			return writtenBytes, os.NewSyscallError("write", err)
		}
		if _, err := s.takeReadiness(&s.isWritable, &s.writeDeadline, false); err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

// Close implements net.Conn.
func (s *Socket) Close() error {
	s.mu.Lock()
	s.isClosed = true
	s.unlockAndNotify()
	s.descriptorMu.Lock()
	defer s.descriptorMu.Unlock()
	descriptor := s.descriptor
	if s.descriptor = -1; descriptor < 0 {
		return net.ErrClosed
	}
	s.poller.removeSocket(descriptor)
	return syscall.Close(descriptor)
}

// SetDeadline implements net.Conn.
func (s *Socket) SetDeadline(deadline time.Time) error {
	return errors.Join(s.SetReadDeadline(deadline), s.SetWriteDeadline(deadline))
}

// SetReadDeadline implements net.Conn.
func (s *Socket) SetReadDeadline(deadline time.Time) error {
	s.mu.Lock()
	defer s.unlockAndNotify()
	s.readDeadline = deadline
	return nil
}

// SetWriteDeadline implements net.Conn.
func (s *Socket) SetWriteDeadline(deadline time.Time) error {
	s.mu.Lock()
	defer s.unlockAndNotify()
	s.writeDeadline = deadline
	return nil
}

// LocalAddr implements net.Conn.
func (s *Socket) LocalAddr() net.Addr { return s.localAddress }

// RemoteAddr implements net.Conn.
func (s *Socket) RemoteAddr() net.Addr { return s.remoteAddress }
