package transport_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

const (
	serverAddress = "server:1"

	methodEcho protocol.Method = iota + 200
	methodCustom
)

// fixture is a client and a server on a simulated network, in simulated time.
type fixture struct {
	*testing.T
	network   *simnet.Network
	pool      *transport.Pool
	server    *transport.Server
	echoCount atomic.Int64
}

func runWithFixture(t *testing.T, body func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{T: t, network: simnet.New()}
		f.pool = transport.NewPool(f.network.NewHost("client"))
		f.startServer()
		defer func() {
			f.pool.Close()
			f.server.Close()
		}()
		body(f)
	})
}

func (f *fixture) startServer() {
	listener, err := f.network.NewHost("server").Listen(serverAddress)
	if err != nil {
		f.Fatal(err)
	}
	f.server = transport.NewServer(nil)
	f.server.Handle(methodEcho, func(call transport.Call) {
		f.echoCount.Add(1)
		call.Reply(transport.Bytes(call.Payload))
	})
	f.server.Serve(listener)
}

func (f *fixture) call(method protocol.Method, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(f.Context(), timeout)
	defer cancel()
	return f.pool.Call(ctx, transport.Target{Address: serverAddress}, method, transport.Bytes("request"), new(transport.Bytes))
}

func (f *fixture) requireEcho() {
	f.Helper()
	if err := f.call(methodEcho, time.Second); err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) requireError(err error, isNotSent bool) {
	f.Helper()
	if err == nil || errors.Is(err, transport.ErrNotSent) != isNotSent {
		f.Fatalf("error %v, expected one with ErrNotSent = %t", err, isNotSent)
	}
}

func (f *fixture) cutRequests() (heal func()) {
	return f.network.Cut([]string{"client"}, []string{"server"})
}

func TestDeadServerFailsFastAndIsRedialed(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.server.Close()
		for range 100 {
			start := time.Now()
			f.requireError(f.call(methodEcho, time.Minute), true)
			if elapsed := time.Since(start); elapsed > time.Millisecond {
				f.Fatalf("call failed after %v, expected one round trip at most", elapsed)
			}
			time.Sleep(30 * time.Millisecond)
		}
		f.startServer()
		time.Sleep(200 * time.Millisecond)
		f.requireEcho()
	})
}

func TestCanceledQueuedRequestIsNeverDelivered(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		heal := f.cutRequests()
		f.requireError(f.call(methodEcho, 100*time.Millisecond), true)
		heal()
		f.requireEcho()
		if count := f.echoCount.Load(); count != 1 {
			f.Fatalf("handler ran %d times, expected 1", count)
		}
	})
}

func TestSilentConnectionIsClosed(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.requireEcho()
		heal := f.cutRequests()
		start := time.Now()
		f.requireError(f.call(methodEcho, time.Minute), false)
		if elapsed := time.Since(start); elapsed > 5*time.Second {
			f.Fatalf("call failed after %v, expected at most 5s", elapsed)
		}
		heal()
		f.requireEcho()
	})
}

func TestSlowHandlerKeepsConnection(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		transport.HandleUnary(f.server, methodCustom, func(_ context.Context, request *transport.Bytes) (transport.Bytes, error) {
			time.Sleep(10 * time.Minute)
			return *request, nil
		})
		if err := f.call(methodCustom, time.Hour); err != nil {
			f.Fatal(err)
		}
	})
}

func TestIdleConnectionIsClosed(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		var connectionContext context.Context
		transport.HandleUnary(f.server, methodCustom, func(ctx context.Context, _ *transport.Bytes) (transport.Bytes, error) {
			connectionContext = ctx
			return nil, errors.New("refused by the handler")
		})
		var remote *transport.RemoteError
		if err := f.call(methodCustom, time.Second); !errors.As(err, &remote) || remote.Message != "refused by the handler" {
			f.Fatalf("error %v, expected the handler's", err)
		}
		time.Sleep(3 * time.Minute)
		if connectionContext.Err() == nil {
			f.Fatal("connection is open after 3 idle minutes")
		}
		f.requireEcho()
	})
}

func TestStuckPeerFillsBoundedQueue(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.requireEcho()
		f.cutRequests()
		start, message := time.Now(), make(transport.Bytes, 1<<20)
		for queuedCount := 0; f.pool.Send(transport.Target{Address: serverAddress}, methodEcho, message); queuedCount++ {
			if synctest.Wait(); queuedCount > 40 {
				f.Fatal("more than 40 MiB are queued")
			}
		}
		f.requireError(f.call(methodEcho, time.Minute), true)
		if elapsed := time.Since(start); elapsed != 0 {
			f.Fatalf("senders were blocked for %v", elapsed)
		}
	})
}

func TestUnknownMethodAndOversizedMessages(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.requireError(f.call(methodCustom, time.Second), true)
		oversized := make(transport.Bytes, transport.MaxPayloadBytes+1)
		err := f.pool.Call(f.Context(), transport.Target{Address: serverAddress}, methodEcho, oversized, new(transport.Bytes))
		if f.requireError(err, true); !errors.Is(err, transport.ErrTooLarge) {
			f.Fatalf("error %v, expected ErrTooLarge", err)
		}
		f.server.Handle(methodCustom, func(call transport.Call) { call.Reply(oversized) })
		if err := f.call(methodCustom, time.Second); !errors.As(err, new(*transport.RemoteError)) {
			f.Fatalf("error %v, expected a RemoteError", err)
		}
		f.requireEcho()
	})
}

func TestCloseDeliversQueuedRepliesAndFailsTheRest(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		received, results := make(chan transport.Call, 2), make(chan error, 3)
		f.server.Handle(methodCustom, func(call transport.Call) { received <- call })
		for range 2 {
			f.pool.CallAsync(transport.Target{Address: serverAddress}, methodCustom, transport.Bytes(nil), func(_ []byte, err error) { results <- err })
		}
		<-received
		(<-received).Reply(transport.Bytes(nil))
		f.server.Close()
		if err := <-results; err != nil {
			f.Fatal(err)
		}
		f.requireError(<-results, false)
		f.pool.Close()
		if len(results) != 0 {
			f.Fatal("a callback ran twice")
		}
	})
}

func TestResetFailsPendingCalls(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.server.Handle(methodCustom, func(transport.Call) { f.pool.Reset(transport.Target{Address: serverAddress}) })
		if err := f.call(methodCustom, time.Minute); errors.Is(err, context.DeadlineExceeded) {
			f.Fatal(err)
		} else {
			f.requireError(err, false)
		}
		f.requireEcho()
	})
}
