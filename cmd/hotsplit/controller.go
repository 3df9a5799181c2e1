package main

import (
	"fmt"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/control/controller"
	"github.com/hotsplit/hotsplit/internal/control/dashboard"
)

// Further processors only spin for the many small requests. See journal/controller.md.
const maxControllerProcessorCount = 4

type controllerFlags struct {
	nodeFlags
	settingsFlags
}

func newControllerCommand() *cobra.Command {
	f := &controllerFlags{}
	command := &cobra.Command{
		Use:   "controller --data-dir DIRECTORY",
		Short: "Run a controller, which holds the catalog and places partitions",
		Long: `Run one member of the controller group. To create a cluster, start 1, 3 or 5
controllers that list each other in --join, in the same order. A controller that
is not in its own --join list joins the existing group.

The cluster settings in the flags apply only when the cluster is created; change
them later with "hotsplit settings".`,
		Example: `  hotsplit controller --data-dir /var/lib/hotsplit --listen 10.0.0.1:7000 --cert-dir /etc/hotsplit/certs \
      --join 10.0.0.1:7000,10.0.0.2:7000,10.0.0.3:7000`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.runController(command) },
	}
	f.addFlags(command, defaultControllerAddress)
	f.addStorageFlags(command)
	f.addSettingsFlags(command)
	command.AddCommand(newControllerAdminCommands()...)
	return command
}

func (f *controllerFlags) runController(command *cobra.Command) error {
	address, err := f.resolveAdvertiseAddress()
	if err != nil {
		return err
	}
	if !command.Flags().Changed("join") {
		f.joinAddresses = []string{address}
	}
	n, err := f.startNode(address)
	if err != nil {
		return err
	}
	if !isProcessorCountFixed && runtime.GOMAXPROCS(0) > maxControllerProcessorCount {
		runtime.GOMAXPROCS(maxControllerProcessorCount)
	}
	if err := (releaseCheck{n.network, n.logger, f.joinAddresses}).checkDirectory(command.Context(), f.dataDirectory, f.listenAddress); err != nil {
		return ignoreCancellation(command.Context(), err)
	}
	markerLocation, err := f.prepareMarkerLocation(n.logger)
	if err != nil {
		return err
	}
	listener, err := n.network.Listen(f.listenAddress)
	if err != nil {
		return fmt.Errorf("invalid --listen: %w", err)
	}
	server := transport.NewServer(n.logger)
	member, err := controller.Open(controller.Config{
		FS: vfs.Default, Directory: f.dataDirectory, Network: n.network, Server: server,
		Address: address, InitialAddresses: f.joinAddresses, MarkerLocation: markerLocation, KeepsBallast: true,
		Settings: f.applyTo(command, &protocol.ClusterSettings{}),
		Now:      time.Now, Logger: n.logger, Metrics: n.metrics,
	})
	if err != nil {
		return err
	}
	server.Serve(listener)
	dashboard.Register(n.mux, controlclient.NewFollower(transport.NewPool(n.network), member.ListKnownAddresses))
	n.markStarted(address, member.IsReady)
	return n.serveUntilStopped(command.Context(), member, server)
}
