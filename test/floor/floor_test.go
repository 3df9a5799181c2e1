//go:build linux

// Package floor measures what the kernel and the hardware charge for a message and
// for a sync, without any of hotsplit's code. The roofline in
// journal/measurements-f897b38.md is built from these figures.
package floor

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
)

const (
	messageBytes = 200
	blockBytes   = 4096
	blockCount   = 1024
)

// measureCPU runs operation in b's loop and reports the process's CPU time for each call.
func measureCPU(b *testing.B, operation func() error) {
	start := osutil.GetProcessCPUTime()
	for b.Loop() {
		if err := operation(); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(osutil.GetProcessCPUTime()-start)/float64(b.N), "cpu-ns/op")
}

// blockingSocket bypasses the Go scheduler's poller.
type blockingSocket int

func (s blockingSocket) Read(buffer []byte) (int, error) {
	count, err := unix.Read(int(s), buffer)
	if err == unix.EINTR { //nolint:errorlint // System calls return a bare Errno.
		return 0, nil
	} else if count <= 0 {
		return 0, io.ErrUnexpectedEOF
	}
	return count, nil
}

func (s blockingSocket) send(message []byte) error {
	_, err := unix.Write(int(s), message)
	return err
}

func (s blockingSocket) receive(message []byte) error {
	_, err := io.ReadFull(s, message)
	return err
}

func connectSockets(b *testing.B) (client, server blockingSocket) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	defer listener.Close()
	convert := func(connection net.Conn, err error) blockingSocket {
		require.NoError(b, err)
		defer connection.Close()
		file, err := connection.(*net.TCPConn).File()
		require.NoError(b, err)
		b.Cleanup(func() { file.Close() })
		require.NoError(b, unix.SetNonblock(int(file.Fd()), false))
		return blockingSocket(file.Fd())
	}
	return convert(net.Dial("tcp", listener.Addr().String())), convert(listener.Accept())
}

// BenchmarkMessage writes to a loopback connection and reads the other end on the
// same thread, so that nothing sleeps. A round trip is two messages.
func BenchmarkMessage(b *testing.B) {
	client, server := connectSockets(b)
	message := make([]byte, messageBytes)
	measureCPU(b, func() error {
		if err := client.send(message); err != nil {
			return err
		}
		return server.receive(message)
	})
}

// BenchmarkRoundTrip echoes between two threads, so that each message wakes one.
func BenchmarkRoundTrip(b *testing.B) {
	client, server := connectSockets(b)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for echo := make([]byte, messageBytes); server.receive(echo) == nil; {
			_ = server.send(echo) // The next receive reports a closed connection.
		}
	}()
	message := make([]byte, messageBytes)
	measureCPU(b, func() error {
		if err := client.send(message); err != nil {
			return err
		}
		return client.receive(message)
	})
	require.NoError(b, unix.Shutdown(int(client), unix.SHUT_WR))
	<-done
}

// BenchmarkSync overwrites one block of a prewritten file with O_DIRECT and syncs it.
func BenchmarkSync(b *testing.B) {
	blocks, err := unix.Mmap(-1, 0, blockCount*blockBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON) // Aligned.
	require.NoError(b, err)
	defer unix.Munmap(blocks) //nolint:errcheck // Fails only for an invalid mapping.
	file, err := os.OpenFile(filepath.Join(b.TempDir(), "log"), os.O_CREATE|os.O_WRONLY|unix.O_DIRECT, 0o600)
	require.NoError(b, err)
	defer file.Close()
	_, err = file.Write(blocks)
	require.NoError(b, err)
	require.NoError(b, file.Sync())
	var index int64
	measureCPU(b, func() error {
		index = (index + 1) % blockCount
		if _, err := file.WriteAt(blocks[:blockBytes], index*blockBytes); err != nil {
			return err
		}
		return unix.Fdatasync(int(file.Fd()))
	})
}
