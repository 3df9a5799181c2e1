//go:build !linux

package poller

import (
	"errors"
	"net"
)

// Poller is unsupported on this system.
type Poller struct{ workers workerPool }

// New returns errors.ErrUnsupported.
func New() (*Poller, error) { return nil, errors.ErrUnsupported }

// Adopt returns errors.ErrUnsupported.
func (*Poller) Adopt(net.Conn, Task) (*Socket, error) { return nil, errors.ErrUnsupported }

// Close does nothing.
func (p *Poller) Close() { p.workers.close() }

func (*Poller) removeSocket(int) {}

// IsPeerClosed returns false.
func (*Socket) IsPeerClosed() bool { return false }
