package main

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/control/controller"
	"github.com/hotsplit/hotsplit/internal/kv/store"
)

const (
	// oldClientTimeout covers several heartbeats of a running store.
	oldClientTimeout     = 3 * time.Second
	releaseRetryInterval = 200 * time.Millisecond
)

// releaseCheck keeps a node from starting beside nodes below clusterversion.Oldest. It changes no
// file, so the previous binary can start again. Safety rests on the greeting of each connection instead.
type releaseCheck struct {
	network transport.Network
	logger  *slog.Logger
	seeds   []string
}

func (r releaseCheck) querySeeds(ctx context.Context) error {
	pool := transport.NewPool(r.network)
	defer pool.Close()
	return controlclient.New(pool, r.seeds).CheckRelease(ctx)
}

// checkSeeds passes if no seed answers.
func (r releaseCheck) checkSeeds(ctx context.Context) error {
	if err := r.querySeeds(ctx); errors.Is(err, clusterversion.ErrUnsupported) {
		return err
	}
	return nil
}

// checkDirectory precedes the opening of a data directory, and of the listener at listenAddress.
func (r releaseCheck) checkDirectory(ctx context.Context, directory, listenAddress string) error {
	const oldest = uint32(clusterversion.Oldest)
	identity, err := store.ReadIdentity(vfs.Default, directory)
	switch {
	case err != nil || identity.GetFormatVersion() > oldest || identity.GetClusterVersion() >= oldest:
		return err
	case identity == nil:
		return r.checkSeeds(ctx)
	case !controller.IsController(identity):
		return r.waitForSupportedSeed(ctx)
	}
	minClientVersion := clusterversion.Oldest
	if err := r.querySeeds(ctx); errors.Is(err, clusterversion.ErrUnsupported) {
		return err
	} else if err != nil && (identity.FormatVersion < oldest || identity.ClusterVersion != 0) {
		// The directory says that the cluster is below Oldest, where nodes of release Oldest also run.
		minClientVersion = clusterversion.Oldest + 1
	}
	listenContext, cancel := context.WithTimeout(ctx, oldClientTimeout)
	defer cancel()
	return errors.Join(transport.DetectOldClients(listenContext, r.network, listenAddress, minClientVersion), ctx.Err())
}

func (r releaseCheck) waitForSupportedSeed(ctx context.Context) error {
	warnings := rate.Sometimes{Interval: controllerWarningInterval}
	for {
		err := r.querySeeds(ctx)
		if err == nil || errors.Is(err, clusterversion.ErrUnsupported) {
			return err
		}
		warnings.Do(func() {
			r.logger.Warn("waiting for a controller in --join before upgrading the data directory", "error", err)
		})
		if err := wait.Sleep(ctx, releaseRetryInterval); err != nil {
			return err
		}
	}
}
