//go:build amd64 || arm64

package osutil

import (
	"errors"
	"io"
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// eventBytes is the size of each read and write of an eventfd.
const eventBytes = 8

// syncThread writes and syncs on a thread that never holds a Go processor, while the caller waits in the
// network poller. A blocking call of the caller itself would pass its processor to another thread, take it
// back, and wake the runtime's monitor. See journal/single-processor.md. It is not safe for concurrent use.
type syncThread struct {
	requests       uintptr  // A blocking eventfd, which the thread closes.
	completionFile *os.File // A non-blocking eventfd.
	completions    uintptr  // Its descriptor.
	poller         syscall.RawConn
	poll           func(uintptr) bool
	isRequested    bool

	// Invariant: the thread owns these fields from a write of requests until its write of
	// completions, and the caller at all other times. Those system calls order the memory accesses.
	isClosed                            bool
	descriptor, address, length, offset uintptr
	writtenBytes                        uintptr
	writeErrno, syncErrno               syscall.Errno
}

func startSyncThread() (*syncThread, error) {
	requests, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	completions, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("eventfd", err), unix.Close(requests))
	}
	t := &syncThread{requests: uintptr(requests), completions: uintptr(completions), completionFile: os.NewFile(uintptr(completions), "sync")}
	t.poller, _ = t.completionFile.SyscallConn() // Fails only for a nil file.
	// Setting a deadline fails unless the runtime watches the file.
	if err := t.completionFile.SetDeadline(time.Time{}); err != nil {
		return nil, errors.Join(err, t.completionFile.Close(), unix.Close(requests))
	}
	t.poll = func(uintptr) (isDone bool) {
		if t.isRequested {
			return transferEvent(unix.SYS_READ, t.completions)
		}
		t.isRequested = transferEvent(unix.SYS_WRITE, t.requests)
		return false
	}
	go func() {
		t.serveRequests()
		_ = unix.Close(requests) // An eventfd has no data to lose.
	}()
	return t, nil
}

// transferEvent signals an eventfd or takes its signal, and reports whether it succeeded.
//
//go:nosplit
//go:norace
func transferEvent(systemCall, descriptor uintptr) bool {
	for {
		count := uint64(1)
		if _, _, errno := syscall.RawSyscall6(systemCall, descriptor, uintptr(unsafe.Pointer(&count)), eventBytes, 0, 0, 0); errno != syscall.EINTR {
			return errno == 0
		}
	}
}

// serveRequests is one long system call to the runtime, so it must not grow its stack or write a pointer.
//
//go:nosplit
//go:norace
func (t *syncThread) serveRequests() {
	enterBlockingCall()
	for transferEvent(unix.SYS_READ, t.requests) && !t.isClosed {
		t.writtenBytes, _, t.writeErrno = syscall.RawSyscall6(unix.SYS_PWRITE64, t.descriptor, t.address, t.length, t.offset, 0, 0)
		if t.writeErrno == 0 && t.writtenBytes == t.length {
			_, _, t.syncErrno = syscall.RawSyscall6(unix.SYS_FDATASYNC, t.descriptor, 0, 0, 0, 0, 0)
		}
		transferEvent(unix.SYS_WRITE, t.completions)
	}
	exitBlockingCall()
}

// execute returns once the thread has written length bytes from address and synced the file, or has failed.
//
//go:uintptrescapes
func (t *syncThread) execute(descriptor, address, length, offset uintptr) {
	t.descriptor, t.address, t.length, t.offset, t.isRequested = descriptor, address, length, offset, false
	if err := t.poller.Read(t.poll); err != nil {
		panic(err) // The file is watched, open and without a deadline. The thread may still read the data.
	}
}

func (t *syncThread) close() {
	t.isClosed = true
	transferEvent(unix.SYS_WRITE, t.requests)
	_ = t.completionFile.Close() // An eventfd has no data to lose.
}

// WriteAtAndSync implements SyncingWriter.
func (f *releasingFile) WriteAtAndSync(data []byte, offset int64) error {
	if f.thread == nil {
		var err error
		if f.thread, err = startSyncThread(); err != nil {
			return err
		}
	}
	for t := f.thread; ; data, offset = data[t.writtenBytes:], offset+int64(t.writtenBytes) {
		t.execute(f.Fd(), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), uintptr(offset))
		runtime.KeepAlive(data)
		switch {
		case t.writeErrno == syscall.EINTR:
			t.writtenBytes = 0
		case t.writeErrno != 0:
			return f.checkResult("write", t.writeErrno)
		case t.writtenBytes == t.length && t.syncErrno == syscall.EINTR:
			return f.SyncData()
		case t.writtenBytes == t.length:
			return f.checkResult("fdatasync", t.syncErrno)
		case t.writtenBytes == 0:
			return io.ErrShortWrite
		}
	}
}

func (f *releasingFile) Close() error {
	if f.thread != nil {
		f.thread.close()
		f.thread = nil
	}
	return f.File.Close()
}
