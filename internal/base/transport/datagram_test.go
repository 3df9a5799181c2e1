package transport_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

const sparseInterval = 100 * time.Millisecond

var serverTarget = transport.Target{Address: serverAddress}

// datagramFixture is a fixture whose connection has a datagram session.
type datagramFixture struct {
	*fixture
	serverClock hlc.Clock
	// Each counts what the client has sent.
	datagramCount, requestFrameCount, repeatFrameCount atomic.Int64
	filter                                             atomic.Pointer[func(from string, data []byte) bool]
	dropsFrame                                         atomic.Pointer[func(simnet.Frame) bool]
}

func runWithDatagrams(t *testing.T, body func(*datagramFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &datagramFixture{fixture: &fixture{T: t, network: simnet.New()}}
		f.network.EnableDatagrams()
		f.network.SetDatagramFilter(func(from, _ string, data []byte) bool {
			if from == "client" {
				f.datagramCount.Add(1)
			}
			filter := f.filter.Load()
			return filter == nil || (*filter)(from, data)
		})
		f.network.SetInterceptor(func(frame simnet.Frame) bool {
			if frame.From == "client" && frame.Kind == transport.KindRequest {
				f.requestFrameCount.Add(1)
			} else if frame.Kind == transport.KindRepeat {
				f.repeatFrameCount.Add(1)
			}
			dropsFrame := f.dropsFrame.Load()
			return dropsFrame != nil && (*dropsFrame)(frame)
		})
		f.pool, f.server = transport.NewClusterPool(f.network.NewHost("client"), transport.Cluster{ID: 7}), transport.NewServer(nil)
		defer func() {
			f.pool.Close()
			f.server.Close()
		}()
		host := f.network.NewHost("server")
		listener, err := host.Listen(serverAddress)
		require.NoError(t, err)
		f.server.SetIdentity(transport.Cluster{ID: 7, Clock: &f.serverClock}, 1)
		f.server.Handle(methodEcho, func(call transport.Call) { call.Reply(transport.Bytes(call.Payload)) })
		require.NoError(t, f.server.ServeDatagrams(host, listener.Addr()))
		f.server.Serve(listener)
		defer f.startNeighbor()()
		f.echoSparsely(4)
		require.EqualValues(t, 2, f.datagramCount.Load(), "expected a ping and one request")
		f.takeCounts()
		body(f)
	})
}

// startNeighbor starts another client with a session, whose frames show the server that TCP passes.
func (f *datagramFixture) startNeighbor() (stop func()) {
	pool, stopped := transport.NewClusterPool(f.network.NewHost("neighbor"), transport.Cluster{ID: 7}), make(chan struct{})
	go func() {
		defer pool.Close()
		for tick := 0; ; tick++ {
			if tick < 2 {
				pool.CallSmall(serverTarget, methodEcho, transport.Bytes(nil), func([]byte, error) {})
			}
			pool.Send(serverTarget, methodEcho, transport.Bytes(nil))
			select {
			case <-time.After(40 * time.Millisecond):
			case <-stopped:
				return
			}
		}
	}()
	return func() { close(stopped) }
}

func (f *datagramFixture) setFilter(filter func(from string, data []byte) bool) {
	f.filter.Store(&filter)
}

func (f *datagramFixture) takeCounts() (datagramCount, requestFrameCount, repeatFrameCount int) {
	return int(f.datagramCount.Swap(0)), int(f.requestFrameCount.Swap(0)), int(f.repeatFrameCount.Swap(0))
}

func (f *datagramFixture) callSmall(method protocol.Method) error {
	result := make(chan error)
	f.pool.CallSmall(serverTarget, method, transport.Bytes("request"), func(_ []byte, err error) { result <- err })
	return <-result
}

// echoSparsely returns the response times.
func (f *datagramFixture) echoSparsely(count int) (durations []time.Duration) {
	for range count {
		start := time.Now()
		require.NoError(f, f.callSmall(methodEcho))
		durations = append(durations, time.Since(start))
		time.Sleep(sparseInterval)
	}
	return durations
}

func TestSparseCallsUseDatagramsAndDenseOnesFrames(t *testing.T) {
	runWithDatagrams(t, func(f *datagramFixture) {
		f.echoSparsely(100)
		datagramCount, frameCount, repeatCount := f.takeCounts()
		require.Equal(t, []int{98, 2, 0}, []int{datagramCount, frameCount, repeatCount})
		for range 5000 {
			require.NoError(t, f.callSmall(methodEcho))
		}
		datagramCount, _, _ = f.takeCounts()
		require.Less(t, datagramCount, 550)
		time.Sleep(time.Second)
		f.echoSparsely(10)
		datagramCount, _, _ = f.takeCounts()
		require.GreaterOrEqual(t, datagramCount, 9)
	})
}

// The client mixes small calls with other calls, one-way messages and cancellations. The server answers
// at once or late, with small and large responses and errors. Datagrams are lost, duplicated and reordered.
func TestHandlersSeeMessagesInOrderAndOnce(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runWithDatagrams(t, func(f *datagramFixture) { checkOrderUnderFaults(f, seed) })
		})
	}
}

func checkOrderUnderFaults(f *datagramFixture, seed uint64) {
	random, faults := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
	lossRate := []float64{0, 0.002, 0.02, 0.1}[seed%4]
	var mu sync.Mutex
	var handled, expected []uint64
	var outstandingCount atomic.Int64
	f.setFilter(func(string, []byte) bool {
		mu.Lock()
		defer mu.Unlock()
		return faults.Float64() >= lossRate
	})
	f.network.SetDatagramConditions(&simnet.Conditions{Delay: time.Millisecond, DuplicateRate: 0.3, ReorderRate: lossRate, ReorderDelay: 60 * time.Millisecond})
	getResponse := func(number uint64) []byte {
		return bytes.Repeat([]byte{byte(number)}, []int{0, 1, 90, 1178, 1179}[number%5])
	}
	f.server.Handle(methodCustom, func(call transport.Call) {
		number := binary.LittleEndian.Uint64(call.Payload)
		if clock := f.serverClock.Get(); clock < hlc.Timestamp(number<<8) {
			f.Errorf("message %d was handled at clock %d", number, clock)
		}
		mu.Lock()
		handled = append(handled, number)
		mu.Unlock()
		time.AfterFunc(time.Duration(call.Payload[8])*time.Millisecond, func() {
			if f.serverClock.Raise(hlc.Timestamp(number<<8 + 1)); number%17 == 0 {
				call.Fail(fmt.Errorf("failure %d", number))
			} else {
				call.Reply(transport.Bytes(getResponse(number)))
			}
		})
	})
	for number := uint64(1); number <= 1000; number++ {
		request := append(binary.LittleEndian.AppendUint64(nil, number), byte(random.IntN(1+[]int{5, 5, 200}[random.IntN(41)/20])))
		request = append(request, make([]byte, []int{0, 1169, 1170}[random.IntN(41)/20])...)
		done := func(payload []byte, err error) {
			if (err != nil) != (number%17 == 0) || err == nil && !bytes.Equal(payload, getResponse(number)) || f.pool.GetClock().Get() <= hlc.Timestamp(number<<8) {
				f.Errorf("call %d returned %d bytes and error %v at clock %d", number, len(payload), err, f.pool.GetClock().Get())
			}
			outstandingCount.Add(-1)
		}
		f.pool.GetClock().Raise(hlc.Timestamp(number << 8))
		wasSent := true
		switch random.IntN(40) {
		case 0:
			f.pool.Send(serverTarget, methodCustom, transport.Bytes(request))
		case 1:
			outstandingCount.Add(1)
			f.pool.CallAsync(serverTarget, methodCustom, transport.Bytes(request), done)
		case 2:
			call := f.pool.CallSmall(serverTarget, methodCustom, transport.Bytes(request), func([]byte, error) {})
			wasSent = call.Cancel()
		default:
			outstandingCount.Add(1)
			f.pool.CallSmall(serverTarget, methodCustom, transport.Bytes(request), done)
		}
		if wasSent {
			expected = append(expected, number)
		}
		time.Sleep(time.Duration(random.Float64() * float64([]time.Duration{1, 3 * time.Millisecond, 300 * time.Millisecond}[random.IntN(3)])))
	}
	time.Sleep(time.Second)
	mu.Lock()
	defer mu.Unlock()
	require.Equal(f, expected, handled)
	counts := f.pool.GetCallCounts(serverTarget)
	require.Equal(f, []int{0, 0, 0}, []int{int(outstandingCount.Load()), counts.UnansweredCount, counts.AbandonedCount})
	datagramCount, _, repeatCount := f.takeCounts()
	require.Positive(f, repeatCount)
	require.Greater(f, datagramCount, repeatCount)
}

func TestBlockedDatagramsDelayTwoCalls(t *testing.T) {
	for _, blockedHost := range []string{"client", "server"} {
		runWithDatagrams(t, func(f *datagramFixture) {
			f.setFilter(func(from string, _ []byte) bool { return from != blockedHost })
			durations := f.echoSparsely(2000)
			slices.Sort(durations)
			require.Less(t, durations[len(durations)-1], 50*time.Millisecond)
			require.Less(t, durations[len(durations)-3], time.Millisecond)
			datagramCount, _, _ := f.takeCounts()
			require.Less(t, datagramCount, 12)

			f.filter.Store(nil)
			f.echoSparsely(1000)
			datagramCount, _, _ = f.takeCounts()
			require.Greater(t, datagramCount, 300)
		})
	}
}

func TestLostDatagramPausesDatagramsAndLateAnswerDoesNot(t *testing.T) {
	runWithDatagrams(t, func(f *datagramFixture) {
		f.server.Handle(methodCustom, func(call transport.Call) {
			time.AfterFunc(time.Second, func() { call.Reply(transport.Bytes(nil)) })
		})
		require.NoError(t, f.callSmall(methodCustom))
		f.echoSparsely(10)
		datagramCount, frameCount, repeatCount := f.takeCounts()
		require.Equal(t, []int{10, 1, 1}, []int{datagramCount, frameCount, repeatCount})

		f.setFilter(func(string, []byte) bool { return false })
		f.echoSparsely(1)
		f.filter.Store(nil)
		f.echoSparsely(30)
		datagramCount, _, _ = f.takeCounts()
		require.Equal(t, 2, datagramCount, "expected none after the one whose answer reports the loss")
	})
}

func TestReorderedDatagramsNeedNoRepeat(t *testing.T) {
	runWithDatagrams(t, func(f *datagramFixture) {
		f.network.SetDatagramConditions(&simnet.Conditions{ReorderRate: 1, ReorderDelay: 3 * time.Millisecond})
		for range 10 {
			for range 10 {
				f.pool.CallSmall(serverTarget, methodEcho, transport.Bytes(nil), func([]byte, error) {})
			}
			time.Sleep(sparseInterval)
		}
		datagramCount, frameCount, repeatCount := f.takeCounts()
		require.Equal(t, []int{100, 0, 0}, []int{datagramCount, frameCount, repeatCount})
		require.Zero(t, f.pool.GetCallCounts(serverTarget).UnansweredCount)
	})
}

// One-way delays have a median of 3.5 ms and a 99th percentile of 35 ms, and change every 50 ms.
func TestVaryingDelayKeepsDatagrams(t *testing.T) {
	for _, interval := range []time.Duration{25 * time.Millisecond, 300 * time.Millisecond} {
		runWithDatagrams(t, func(f *datagramFixture) {
			const callCount = 2000
			random := rand.New(rand.NewPCG(1, 2))
			var changeTime time.Time
			for range callCount {
				if time.Since(changeTime) >= 50*time.Millisecond {
					changeTime = time.Now()
					f.network.SetConditions(simnet.Conditions{Delay: time.Duration(math.Exp(random.NormFloat64()) * float64(2300*time.Microsecond))})
				}
				f.pool.CallSmall(serverTarget, methodEcho, transport.Bytes(nil), func([]byte, error) {})
				time.Sleep(time.Duration(random.ExpFloat64() * float64(interval)))
			}
			datagramCount, frameCount, repeatCount := f.takeCounts()
			t.Logf("interval %v: %d datagrams, %d frames, %d repeats", interval, datagramCount, frameCount, repeatCount)
			require.Greater(t, datagramCount, callCount*8/10)
			require.Less(t, repeatCount, callCount/25)
		})
	}
}

func TestDelayCausesFewRepeats(t *testing.T) {
	for delay, isCongested := range map[time.Duration]bool{40 * time.Millisecond: false, 300 * time.Millisecond: true} {
		runWithDatagrams(t, func(f *datagramFixture) {
			f.network.SetConditions(simnet.Conditions{Delay: delay})
			f.echoSparsely(300)
			datagramCount, _, repeatCount := f.takeCounts()
			require.Equal(t, 2, repeatCount)
			if isCongested {
				require.Less(t, datagramCount, 15)
			} else {
				require.Greater(t, datagramCount, 270)
			}
		})
	}
}

func TestCutConnectionEndsItsSession(t *testing.T) {
	for name, test := range map[string]struct {
		dropsFrame func(simnet.Frame) bool
		// maxDuration bounds the time for which calls still succeed.
		maxDuration time.Duration
	}{
		"OneClient":       {func(frame simnet.Frame) bool { return frame.From == "client" }, 4500 * time.Millisecond},
		"AllClients":      {func(simnet.Frame) bool { return true }, 100 * time.Millisecond},
		"ToTheServerOnly": {func(frame simnet.Frame) bool { return frame.To == "server" }, 200 * time.Millisecond},
	} {
		runWithDatagrams(t, func(f *datagramFixture) {
			f.dropsFrame.Store(&test.dropsFrame)
			for start := time.Now(); f.callSmall(methodEcho) == nil; time.Sleep(sparseInterval) {
				require.Less(t, time.Since(start), test.maxDuration, name)
			}
		})
	}
}

func TestOnlyClientMostlyUsesDatagrams(t *testing.T) {
	runWithDatagrams(t, func(f *datagramFixture) {
		f.dropsFrame.Store(new(func(frame simnet.Frame) bool { return frame.From == "neighbor" }))
		for range 1000 {
			require.NoError(t, f.callSmall(methodEcho))
			time.Sleep(5 * time.Millisecond)
		}
		datagramCount, _, repeatCount := f.takeCounts()
		require.Greater(t, datagramCount, 940)
		require.Zero(t, repeatCount)
	})
}

func TestDatagramOfClosedConnectionIsNeitherUnsentNorHandled(t *testing.T) {
	runWithDatagrams(t, func(f *datagramFixture) {
		f.server.Handle(methodCustom, func(transport.Call) { t.Error("the handler ran after the connection closed") })
		f.network.SetDatagramConditions(&simnet.Conditions{Delay: time.Second})
		time.AfterFunc(time.Millisecond, func() { f.pool.Reset(serverTarget) })
		err := f.callSmall(methodCustom)
		require.Error(t, err)
		require.NotErrorIs(t, err, transport.ErrNotSent)
		f.network.SetDatagramConditions(nil)
		f.echoSparsely(30)
	})
}

func TestDatagramsObeyTheAccountsVersion(t *testing.T) {
	runWithDatagrams(t, func(f *datagramFixture) {
		var version atomic.Uint64
		version.Store(4)
		f.pool.ReportAccounts(transport.AccountsReport{GetVersion: version.Load})
		f.server.Handle(protocol.MethodRead, func(call transport.Call) { call.Reply(transport.Bytes(nil)) })
		require.NoError(t, f.callSmall(protocol.MethodRead))
		f.server.RaiseMinAccountsVersion(5)
		require.ErrorIs(t, f.callSmall(protocol.MethodRead), transport.ErrStaleAccounts)
		version.Store(5)
		for range 2 {
			require.NoError(t, f.callSmall(protocol.MethodRead))
		}
		datagramCount, frameCount, _ := f.takeCounts()
		require.Equal(t, []int{2, 2}, []int{datagramCount, frameCount})
	})
}

func TestDamagedDatagramIsIgnored(t *testing.T) {
	for offset := range 61 { // The size of the request and of the response.
		runWithDatagrams(t, func(f *datagramFixture) {
			f.setFilter(func(from string, data []byte) bool {
				if (from == "client") == (offset%2 == 0) {
					data[offset] ^= 1
				}
				return true
			})
			f.echoSparsely(1)
			_, _, repeatCount := f.takeCounts()
			require.Equal(t, 1, repeatCount)
		})
	}
}
