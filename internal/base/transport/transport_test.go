package transport

import (
	"bytes"
	"context"
	"crypto/ed25519"
	cryptorand "crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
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
	if err := pool.Call(ctx, Target{Address: address}, methodEcho, Bytes(payload), &response); err != nil {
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

// Single frames switch the connection to inline writes, and the blocked handler
// then makes one of those writes partial.
func TestPartialInlineWriteKeepsOrder(t *testing.T) {
	const messageCount = 400
	server, address := startServer(t, TCP{})
	received := make(chan uint32)
	server.Handle(methodCustom, func(call Call) { received <- binary.LittleEndian.Uint32(call.Payload) })
	pool, message := newTestPool(t, TCP{}), make(Bytes, 50_000)
	for i := range uint32(messageCount) {
		binary.LittleEndian.PutUint32(message, i)
		if !pool.Send(Target{Address: address}, methodCustom, message) {
			t.Errorf("message %d was dropped", i)
		}
		time.Sleep(100 * time.Microsecond)
	}
	for expected := range uint32(messageCount) {
		if actual := <-received; actual != expected {
			t.Errorf("received message %d, expected %d", actual, expected)
		}
	}
}

// newSelfSignedConfig returns a configuration that trusts only its own certificate.
func newSelfSignedConfig(t *testing.T) *tls.Config {
	publicKey, privateKey, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	encoded, err := x509.CreateCertificate(cryptorand.Reader, template, template, publicKey, privateKey)
	if err != nil {
		t.Fatal(err)
	}
	certificate, _ := x509.ParseCertificate(encoded)
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	return &tls.Config{RootCAs: roots, Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: privateKey}}}
}

func TestMutualTLSAdmitsOnlyTrustedClients(t *testing.T) {
	trusted, other := newSelfSignedConfig(t), newSelfSignedConfig(t)
	_, address := startServer(t, TCP{TLS: trusted})
	if err := callEcho(t.Context(), newTestPool(t, TCP{TLS: trusted}), address, []byte("request")); err != nil {
		t.Fatal(err)
	}
	for name, config := range map[string]*tls.Config{
		"plain TCP":             nil,
		"no certificate":        {RootCAs: trusted.RootCAs},
		"untrusted certificate": {RootCAs: trusted.RootCAs, Certificates: other.Certificates},
		"untrusted server":      {RootCAs: other.RootCAs, Certificates: trusted.Certificates},
	} {
		if err := callEcho(t.Context(), newTestPool(t, TCP{TLS: config}), address, nil); !errors.Is(err, ErrNotSent) {
			t.Errorf("%s: error %v, expected ErrNotSent", name, err)
		}
	}
}
