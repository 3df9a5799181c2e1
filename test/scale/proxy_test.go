package scale_test

import (
	"io"
	"math"
	"net"
	"strings"
	"sync/atomic"
	"testing"
)

// controllerProxy carries all connections to the controllers. It tells nodes apart
// only by the order in which they connected, which costs nothing for 1,500 processes.
type controllerProxy struct {
	t             *testing.T
	acceptedCount atomic.Int64
	// Connections whose number is above maxForwardedNumber lose their bytes.
	maxForwardedNumber atomic.Int64
}

func newControllerProxy(t *testing.T) *controllerProxy {
	p := &controllerProxy{t: t}
	p.healCut()
	return p
}

// cutAfter cuts all connections but the first connectionCount, future ones included.
func (p *controllerProxy) cutAfter(connectionCount int64) {
	p.maxForwardedNumber.Store(connectionCount)
}

func (p *controllerProxy) healCut() { p.cutAfter(math.MaxInt64) }

// advertiseAddress implements cluster.Options.Advertise.
func (p *controllerProxy) advertiseAddress(name, listenAddress string) (string, error) {
	if !strings.HasPrefix(name, "controller") {
		return listenAddress, nil
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	p.t.Cleanup(func() { listener.Close() })
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			go p.serveConnection(accepted, p.acceptedCount.Add(1), listenAddress)
		}
	}()
	return listener.Addr().String(), nil
}

func (p *controllerProxy) serveConnection(accepted net.Conn, number int64, targetAddress string) {
	defer accepted.Close()
	if number > p.maxForwardedNumber.Load() {
		_, _ = io.Copy(io.Discard, accepted) // Until the client gives up.
	} else if dialed, err := net.Dial("tcp", targetAddress); err == nil {
		go p.forwardBytes(dialed, accepted, number)
		p.forwardBytes(accepted, dialed, number)
	}
}

// forwardBytes never resumes after a cut has lost bytes.
func (p *controllerProxy) forwardBytes(source, destination net.Conn, number int64) {
	defer destination.Close()
	buffer := make([]byte, 32<<10)
	for isCut := false; ; {
		byteCount, err := source.Read(buffer)
		if isCut = isCut || number > p.maxForwardedNumber.Load(); err == nil && !isCut {
			_, err = destination.Write(buffer[:byteCount])
		}
		if err != nil {
			return
		}
	}
}
