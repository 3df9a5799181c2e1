package poller

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type taskFunc func()

func (f taskFunc) Run() { f() }

func startPoller(t *testing.T) *Poller {
	p, err := New()
	require.NoError(t, err)
	t.Cleanup(p.Close)
	return p
}

// connect returns both ends of a loopback connection.
func connect(t *testing.T, p *Poller, resume func()) (*Socket, *net.TCPConn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	peer, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	require.NoError(t, peer.SetDeadline(time.Now().Add(time.Minute)))
	accepted, err := listener.Accept()
	require.NoError(t, err)
	socket, err := p.Adopt(accepted, taskFunc(resume))
	require.NoError(t, err)
	t.Cleanup(func() {
		socket.Close()
		peer.Close()
	})
	return socket, peer.(*net.TCPConn)
}

// A lost readiness report stalls one of the streams. The total exceeds the socket
// buffers, and the last bytes arrive together with the end of the stream.
func TestSuspendedSocketsEchoRandomChunks(t *testing.T) {
	p := startPoller(t)
	var group sync.WaitGroup
	defer group.Wait()
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		maxChunkBytes := 1 << (2*seed + 4)
		expected := make([]byte, 100*maxChunkBytes)
		_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(expected)
		buffer := make([]byte, maxChunkBytes/2)
		var socket *Socket
		echo := func() {
			for !socket.Suspend() {
				byteCount, err := socket.Read(buffer)
				if err == nil {
					_, err = socket.Write(buffer[:byteCount])
				}
				if err != nil {
					socket.Close()
					return
				}
			}
		}
		socket, peer := connect(t, p, echo)
		go echo()
		group.Go(func() {
			for unsent := expected; len(unsent) > 0; {
				byteCount, err := peer.Write(unsent[:min(len(unsent), 1+random.IntN(maxChunkBytes))])
				if unsent = unsent[byteCount:]; !assert.NoError(t, err) {
					return
				}
				time.Sleep(time.Duration(random.IntN(2)) * time.Microsecond)
			}
			assert.NoError(t, peer.CloseWrite())
		})
		group.Go(func() {
			time.Sleep(100 * time.Millisecond) // Lets the larger streams fill the buffers.
			actual, err := io.ReadAll(peer)
			assert.NoError(t, err)
			assert.True(t, bytes.Equal(expected, actual), "seed %d: received %d of %d bytes", seed, len(actual), len(expected))
		})
	}
}

func TestSuspendedSocketResumes(t *testing.T) {
	for name, test := range map[string]struct {
		act      func(*Socket, *net.TCPConn) error
		expected error
	}{
		"input":         {func(_ *Socket, peer *net.TCPConn) error { _, err := peer.Write([]byte{1}); return err }, nil},
		"end of stream": {func(_ *Socket, peer *net.TCPConn) error { return peer.Close() }, io.EOF},
		"reset":         {func(_ *Socket, peer *net.TCPConn) error { _ = peer.SetLinger(0); return peer.Close() }, syscall.ECONNRESET},
		"close":         {func(s *Socket, _ *net.TCPConn) error { return s.Close() }, net.ErrClosed},
		"deadline":      {func(s *Socket, _ *net.TCPConn) error { return s.SetReadDeadline(time.Now()) }, os.ErrDeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			resumed := make(chan struct{})
			socket, peer := connect(t, startPoller(t), func() { close(resumed) })
			require.True(t, socket.Suspend())
			require.NoError(t, test.act(socket, peer))
			<-resumed
			_, err := socket.Read(make([]byte, 2))
			require.ErrorIs(t, err, test.expected)
		})
	}
}

func TestDeadlineAndCloseEndAWait(t *testing.T) {
	socket, _ := connect(t, startPoller(t), nil)
	require.NoError(t, socket.SetDeadline(time.Now().Add(20*time.Millisecond)))
	_, err := socket.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	data := make([]byte, 64<<20)
	_, err = socket.Write(data)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, socket.SetDeadline(time.Time{}))
	time.AfterFunc(20*time.Millisecond, func() { socket.Close() })
	_, err = socket.Write(data)
	require.ErrorIs(t, err, net.ErrClosed)
}

// Each task blocks until all have started, so each needs a worker of its own.
func TestBlockedTasksDoNotDelayOthers(t *testing.T) {
	p := startPoller(t)
	for _, taskCount := range []int{2 * maxIdleWorkers, 1, 2, maxIdleWorkers + 1} {
		var started sync.WaitGroup
		started.Add(taskCount)
		for range taskCount {
			p.Run(taskFunc(func() {}))
			p.Run(taskFunc(func() {
				started.Done()
				started.Wait()
			}))
		}
		started.Wait()
	}
}
