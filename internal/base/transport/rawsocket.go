package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
)

// maxRawTransferBytes bounds a system call that the Go scheduler cannot preempt.
const maxRawTransferBytes = 128 << 10

// rawSocket is a TCP connection whose non-blocking reads and writes bypass the
// scheduler's system call accounting, which wakes the runtime's monitor thread
// in an idle process (journal/transport.md). One goroutine may read while
// another writes.
type rawSocket struct {
	*net.TCPConn
	descriptor syscall.RawConn

	// The callbacks and their arguments are fields so that a call allocates nothing.
	readOnce, writeOnce func(descriptor uintptr) bool
	readBuffer          []byte
	readBytes           int
	readErr             error
	unwritten           []byte
}

// newRawSocket returns nil unless socket is a plain TCP connection.
func newRawSocket(socket net.Conn) *rawSocket {
	tcp, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return nil
	}
	descriptor, err := tcp.SyscallConn()
	if err != nil {
		return nil
	}
	s := &rawSocket{TCPConn: tcp, descriptor: descriptor}
	s.readOnce = func(descriptor uintptr) bool {
		for {
			if s.readBytes, s.readErr = osutil.ReadSocket(descriptor, s.readBuffer); !errors.Is(s.readErr, syscall.EINTR) {
				return !errors.Is(s.readErr, syscall.EAGAIN)
			}
		}
	}
	s.writeOnce = func(descriptor uintptr) bool {
		if writtenBytes, err := osutil.WriteSocket(descriptor, s.unwritten); err == nil {
			s.unwritten = s.unwritten[writtenBytes:]
		}
		return true
	}
	return s
}

func (s *rawSocket) Read(buffer []byte) (int, error) {
	if len(buffer) > maxRawTransferBytes {
		return s.TCPConn.Read(buffer)
	}
	s.readBuffer = buffer
	err := s.descriptor.Read(s.readOnce)
	s.readBuffer = nil
	switch {
	case err != nil:
		return 0, err
	case s.readErr != nil:
		return 0, os.NewSyscallError("read", s.readErr)
	case s.readBytes == 0:
		return 0, io.EOF
	}
	return s.readBytes, nil
}

func (s *rawSocket) Write(data []byte) (int, error) {
	unwritten := s.tryWrite(data)
	if len(unwritten) == 0 {
		return len(data), nil
	}
	writtenBytes, err := s.TCPConn.Write(unwritten)
	return len(data) - len(unwritten) + writtenBytes, err
}

// tryWrite writes what the socket accepts without waiting and returns the rest.
// It leaves errors to the blocking write of the rest.
func (s *rawSocket) tryWrite(data []byte) (unwritten []byte) {
	if len(data) > maxRawTransferBytes {
		return data
	}
	s.unwritten = data
	_ = s.descriptor.Write(s.writeOnce)
	unwritten, s.unwritten = s.unwritten, nil
	return unwritten
}
