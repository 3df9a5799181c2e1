package poller

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
)

const (
	maxEventCount = 128

	errorEvents     = unix.EPOLLHUP | unix.EPOLLERR
	shortReadEvents = errorEvents | unix.EPOLLRDHUP | unix.EPOLLPRI
)

// Poller reports the readiness of its Sockets. It is safe for concurrent use.
type Poller struct {
	// file is an edge-triggered epoll instance, which the Go runtime in turn
	// watches. A thread that blocked on it directly would lose its processor.
	file       *os.File
	descriptor int
	running    sync.WaitGroup
	workers    workerPool

	mu      sync.Mutex
	sockets []*Socket // By descriptor. Guarded by mu.
}

// New starts a Poller. The caller must close it.
func New() (*Poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	err = unix.SetNonblock(descriptor, true)
	p := &Poller{file: os.NewFile(uintptr(descriptor), "epoll"), descriptor: descriptor}
	p.workers.yield = osutil.NewNetworkYield()
	raw, rawErr := p.file.SyscallConn()
	// Setting a deadline fails unless the runtime watches the file.
	if err := errors.Join(err, rawErr, p.file.SetDeadline(time.Time{})); err != nil {
		p.file.Close()
		return nil, fmt.Errorf("watch epoll instance: %w", err)
	}
	events := make([]unix.EpollEvent, maxEventCount)
	p.running.Go(func() {
		// One call serves all wake-ups, because each call resets the runtime's readiness flag.
		_ = raw.Read(func(uintptr) bool { // Fails once file is closed.
			for p.reportEvents(events) {
			}
			return false
		})
	})
	return p, nil
}

// reportEvents handles the pending events and reports whether there may be more.
func (p *Poller) reportEvents(events []unix.EpollEvent) bool {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	if errno == unix.EINTR {
		return true
	} else if errno != 0 {
		panic(os.NewSyscallError("epoll_pwait", errno))
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, event := range events[:count] {
		// An event of a closed socket may reach its successor, which then reads in vain.
		if s := p.sockets[event.Fd]; s != nil {
			s.reportReadiness(event.Events&unix.EPOLLIN != 0, event.Events&(unix.EPOLLOUT|errorEvents) != 0, event.Events&shortReadEvents != 0)
		}
	}
	return int(count) == len(events)
}

// Adopt replaces a TCP connection by a Socket; resume continues after its Suspend.
// After an error, connection is unchanged.
func (p *Poller) Adopt(connection net.Conn, resume Task) (*Socket, error) {
	tcp, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return nil, errors.ErrUnsupported
	}
	descriptor, err := duplicateDescriptor(tcp)
	if err != nil {
		return nil, fmt.Errorf("duplicate socket: %w", err)
	}
	s := &Socket{descriptor: descriptor, resume: resume, poller: p, localAddress: tcp.LocalAddr(), remoteAddress: tcp.RemoteAddr()}
	s.changed.L = &s.mu
	p.mu.Lock()
	p.sockets = append(p.sockets, make([]*Socket, max(descriptor+1-len(p.sockets), 0))...)
	p.sockets[descriptor] = s
	p.mu.Unlock()
	event := unix.EpollEvent{Events: unix.EPOLLET | unix.EPOLLIN | unix.EPOLLOUT | shortReadEvents, Fd: int32(descriptor)}
	if err := unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &event); err != nil {
		s.Close()
		return nil, os.NewSyscallError("epoll_ctl", err)
	}
	tcp.Close() // Takes the socket out of the runtime's epoll instance.
	return s, nil
}

// IsPeerClosed reports whether the peer has ended its stream, even behind unread input.
// Any goroutine may call it.
func (s *Socket) IsPeerClosed() bool {
	s.mu.Lock()
	mayBeClosed := s.mayReadShort
	s.mu.Unlock()
	if !mayBeClosed {
		return false
	}
	readyCount, _ := s.transfer(func(descriptor uintptr, _ []byte) (int, error) {
		return unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
	}, nil)
	return readyCount > 0
}

func duplicateDescriptor(connection syscall.Conn) (duplicate int, err error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	return duplicate, errors.Join(controlErr, err)
}

func (p *Poller) removeSocket(descriptor int) {
	_ = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil) // Fails only if Adopt did not add it.
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sockets[descriptor] = nil
}

// Close stops the Poller. The caller must have closed all its Sockets.
func (p *Poller) Close() {
	p.file.Close()
	p.running.Wait()
	p.workers.close()
}
