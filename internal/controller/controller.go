// Package controller runs one member of the controller group.
package controller

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/hotsplit/hotsplit/internal/protocol"
	"github.com/hotsplit/hotsplit/internal/transport"
)

// Config configures one controller.
type Config struct {
	FS        vfs.FS
	Directory string
	Network   transport.Network
	// Server receives the controller's handlers. The caller serves it, before
	// or after Open, and closes it.
	Server *transport.Server
	// Address is the advertised address, fixed for the life of Directory.
	Address string
	// InitialAddresses lists the founding controllers, in the same order on
	// each of them. A controller that is not listed joins their group.
	InitialAddresses []string
	// Settings apply when the cluster is created. Zero fields take defaults.
	Settings *protocol.ClusterSettings
	Now      func() time.Time
	Logger   *slog.Logger
	Metrics  prometheus.Registerer
}

// Controller is one member of the controller group.
type Controller struct{}

// Open starts a controller. It does not wait for the other members.
func Open(config Config) (*Controller, error) {
	return nil, errors.New("controller: not implemented")
}

// IsReady reports whether this controller is a voter of a group with a leader.
func (c *Controller) IsReady() bool { return false }

// Failed delivers a fatal error, after which the process should exit.
func (c *Controller) Failed() <-chan error { return nil }

// Drain hands over the leadership. Call it before Close on a graceful stop.
func (c *Controller) Drain(ctx context.Context) {}

// Close stops all goroutines and closes the data directory.
func (c *Controller) Close() error { return nil }
