package transport

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/hotsplit/hotsplit/internal/protocol"
)

const (
	methodEcho protocol.Method = iota + 200
	methodCustom
)

// startServer serves methodEcho on a free loopback port.
func startServer(t testing.TB, network Network) (*Server, string) {
	listener, err := network.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := NewServer(nil)
	server.Handle(methodEcho, func(call Call) { call.Reply(Bytes(call.Payload)) })
	server.Serve(listener)
	t.Cleanup(server.Close)
	return server, listener.Addr().String()
}

func newTestPool(t testing.TB, network Network) *Pool {
	pool := NewPool(network)
	t.Cleanup(pool.Close)
	return pool
}

func callEcho(ctx context.Context, pool *Pool, address string, payload []byte) error {
	var response Bytes
	if err := pool.Call(ctx, address, methodEcho, Bytes(payload), &response); err != nil {
		return err
	}
	if !bytes.Equal(response, payload) {
		return errors.New("response differs from request")
	}
	return nil
}

func TestConcurrentCallsReceiveOwnResponses(t *testing.T) {
	_, address := startServer(t, TCP{})
	pool := newTestPool(t, TCP{})
	var group sync.WaitGroup
	for caller := range byte(16) {
		group.Go(func() {
			source := rand.NewChaCha8([32]byte{caller})
			random := rand.New(source)
			for range 200 {
				payload := make([]byte, random.IntN(1<<random.IntN(21)))
				_, _ = source.Read(payload)
				if err := callEcho(t.Context(), pool, address, payload); err != nil {
					t.Errorf("payload of %d bytes: %v", len(payload), err)
					return
				}
			}
		})
	}
	group.Wait()
}
