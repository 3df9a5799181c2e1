//go:build !race && (amd64 || arm64)

package osutil

import (
	"encoding/binary"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const datagramsPerRead = 32

// multipleMessageHeader is the kernel's struct mmsghdr.
type multipleMessageHeader struct {
	unix.Msghdr
	receivedBytes uint32
}

// datagramBatch is the memory of one recvmmsg call.
type datagramBatch struct {
	headers [datagramsPerRead]multipleMessageHeader
	vectors [datagramsPerRead]unix.Iovec
}

func newDatagramBatch(maxBytes int) *datagramBatch {
	b, buffer := &datagramBatch{}, make([]byte, datagramsPerRead*maxBytes)
	for index := range b.headers {
		b.vectors[index] = unix.Iovec{Base: &buffer[index*maxBytes], Len: uint64(maxBytes)}
		b.headers[index].Iov, b.headers[index].Iovlen = &b.vectors[index], 1
	}
	return b
}

func (b *datagramBatch) handleFirst(count int, handle func([]byte)) {
	for index := range count {
		handle(unsafe.Slice(b.vectors[index].Base, b.headers[index].receivedBytes))
	}
}

// ReceiveDatagrams calls handle for each datagram, cut to maxBytes, until socket closes. handle must not keep its argument.
// One system call reads a batch, and a short batch shows that the socket is empty, so no call ends in EAGAIN.
// Full batches are handled concurrently, on up to all Go processors.
func ReceiveDatagrams(socket *net.UDPConn, maxBytes int, handle func([]byte)) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	var workerCount atomic.Int64
	spareBatches := sync.Pool{New: func() any { return newDatagramBatch(maxBytes) }}
	batch := newDatagramBatch(maxBytes)
	readBatch := func(descriptor uintptr) (mayHaveMore bool) {
		count, _, errno := syscall.RawSyscall6(unix.SYS_RECVMMSG, descriptor, uintptr(unsafe.Pointer(&batch.headers)), datagramsPerRead, 0, 0, 0)
		if errno != 0 {
			return errno == syscall.EINTR
		}
		if count < datagramsPerRead || int(workerCount.Load()) >= runtime.GOMAXPROCS(0)-1 {
			batch.handleFirst(int(count), handle)
			return count == datagramsPerRead
		}
		full := batch
		batch, _ = spareBatches.Get().(*datagramBatch)
		workerCount.Add(1)
		workers.Go(func() {
			full.handleFirst(datagramsPerRead, handle)
			spareBatches.Put(full)
			workerCount.Add(-1)
		})
		return true
	}
	for raw.Read(readBatch) == nil {
		runtime.Gosched() // Otherwise a saturated socket would delay all other goroutines until a preemption.
	}
}

// NewDatagramSender returns a function that sends one datagram to destination, or drops it. The function
// never blocks, and its calls must not overlap. Like WriteSocket, it bypasses the scheduler's accounting.
func NewDatagramSender(socket *net.UDPConn, destination netip.AddrPort) func([]byte) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return func([]byte) {}
	}
	var address [unix.SizeofSockaddrInet6]byte
	addressBytes := uintptr(len(address))
	binary.BigEndian.PutUint16(address[2:], destination.Port())
	if ip := destination.Addr(); ip.Is4() { // Linux accepts it on a dual-stack socket too.
		binary.NativeEndian.PutUint16(address[:], unix.AF_INET)
		copy(address[4:], ip.AsSlice())
		addressBytes = unix.SizeofSockaddrInet4
	} else {
		binary.NativeEndian.PutUint16(address[:], unix.AF_INET6)
		copy(address[8:], ip.AsSlice())
	}
	var unsent []byte
	sendOnce := func(descriptor uintptr) {
		_, _, _ = syscall.RawSyscall6(syscall.SYS_SENDTO, descriptor,
			uintptr(unsafe.Pointer(unsafe.SliceData(unsent))), uintptr(len(unsent)), 0, uintptr(unsafe.Pointer(&address)), addressBytes)
	}
	return func(data []byte) {
		unsent = data
		_ = raw.Control(sendOnce) // It fails only for a closed socket.
		unsent = nil
	}
}
