package transport

import (
	"context"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
)

// delayingNetwork turns TCP_QUICKACK off before each write of a client. That saves 4% of a sparse connection's packets and
// costs a system call, so no program uses it; see journal/datagrams.md. Its sockets are not raw, so compare only its packets.
type delayingNetwork struct{ TCP }

type delayingSocket struct{ *net.TCPConn }

func (n delayingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	socket, err := n.TCP.Dial(ctx, address)
	if tcp, isTCP := socket.(*net.TCPConn); isTCP {
		return delayingSocket{tcp}, nil
	}
	return nil, err
}

func (s delayingSocket) Write(data []byte) (int, error) {
	if raw, err := s.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_QUICKACK, 0)
		})
	}
	return s.TCPConn.Write(data)
}

// BenchmarkSparsePairs makes b.N calls between 4 servers and 300 clients, each pair at random times and 3.5 times
// a second. It counts the packets of its network namespace, so run it under "unshare -n", with -benchtime 42000x.
func BenchmarkSparsePairs(b *testing.B) {
	const serverCount, clientCount, pairRate = 4, 300, 3.5
	for _, mode := range []string{"frames", "delayed-acknowledgements", "datagrams"} {
		var network Network = TCP{}
		if mode == "delayed-acknowledgements" {
			network = delayingNetwork{}
		}
		b.Run(mode, func(b *testing.B) {
			var targets []Target
			for range serverCount {
				targets = append(targets, Target{Address: "127.0.0.1:" + startDatagramServer(b, network, "127.0.0.1")})
			}
			var calls sync.WaitGroup
			var startCalls []func()
			payload, done := make(Bytes, 200), func([]byte, error) { calls.Done() }
			for range clientCount {
				pool := newTestPool(b, network)
				start := pool.CallAsync
				if mode == "datagrams" {
					start = pool.CallSmall
				}
				for _, target := range targets {
					for range 4 {
						calls.Add(1)
						start(target, methodEcho, payload, done)
						calls.Wait()
					}
					startCalls = append(startCalls, func() { start(target, methodEcho, payload, done) })
				}
			}
			time.Sleep(time.Second) // The first acknowledgements are not counted.
			startTime, startCPU, startPackets := time.Now(), osutil.GetProcessCPUTime(), countSentPackets(b)
			for index := range b.N {
				time.Sleep(time.Until(startTime.Add(time.Duration(float64(index) / (pairRate * serverCount * clientCount) * float64(time.Second)))))
				calls.Add(1)
				startCalls[rand.IntN(len(startCalls))]()
			}
			calls.Wait()
			b.ReportMetric(float64(osutil.GetProcessCPUTime()-startCPU)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(countSentPackets(b)-startPackets)/float64(b.N), "packets/op")
		})
	}
}

func countSentPackets(b *testing.B) (count int) {
	text, err := os.ReadFile("/proc/net/snmp")
	if err != nil {
		b.Fatal(err)
	}
	lines := strings.Split(string(text), "\n") // The names of the IP counters, then their values.
	count, err = strconv.Atoi(strings.Fields(lines[1])[slices.Index(strings.Fields(lines[0]), "OutRequests")])
	if err != nil {
		b.Fatal(err)
	}
	return count
}
