package main

import (
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/controller"
	"github.com/hotsplit/hotsplit/internal/protocol"
	"github.com/hotsplit/hotsplit/internal/transport"
)

type controllerFlags struct {
	nodeFlags
	replicationFactor uint32
	maxPartitionBytes byteSize
	disableAutoSplit  bool
	storeDeadTimeout  time.Duration
}

func newControllerCommand() *cobra.Command {
	f := &controllerFlags{}
	command := &cobra.Command{
		Use:   "controller --data-dir DIRECTORY",
		Short: "Run a controller, which holds the catalog and places partitions",
		Long: `Run one member of the controller group. To create a cluster, start 1, 3 or 5
controllers that list each other in --join, in the same order. A controller that
is not in its own --join list joins the existing group.

The cluster settings in the flags apply only when the cluster is created.`,
		Example: `  hotsplit controller --data-dir /var/lib/hotsplit --listen 10.0.0.1:7000 \
      --join 10.0.0.1:7000,10.0.0.2:7000,10.0.0.3:7000`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.runController(command) },
	}
	f.addFlags(command, defaultControllerAddress)
	f.addStorageFlags(command)
	flags := command.Flags()
	flags.Uint32Var(&f.replicationFactor, "replication-factor", 3, "replicas of each partition: 1, 3 or 5")
	addSplitFlags(command, (*int64)(&f.maxPartitionBytes), &f.disableAutoSplit)
	flags.DurationVar(&f.storeDeadTimeout, "store-dead-timeout", 0, "replace a store's replicas after this long without a heartbeat (default: the controller's)")
	return command
}

func addSplitFlags(command *cobra.Command, maxPartitionBytes *int64, disableAutoSplit *bool) {
	flags := command.Flags()
	flags.Var((*byteSize)(maxPartitionBytes), "max-partition-size", "split partitions above this size (default 1GiB)")
	flags.Var((*negatedBool)(disableAutoSplit), "auto-split", "split hot and oversized partitions automatically")
	flags.Lookup("auto-split").NoOptDefVal = "true"
}

func (f *controllerFlags) runController(command *cobra.Command) error {
	address, err := f.resolveAdvertiseAddress()
	if err != nil {
		return err
	}
	if !command.Flags().Changed("join") {
		f.joinAddresses = []string{address}
	}
	n, err := f.startNode()
	if err != nil {
		return err
	}
	network := transport.TCP{}
	listener, err := network.Listen(f.listenAddress)
	if err != nil {
		return fmt.Errorf("invalid --listen: %w", err)
	}
	server := transport.NewServer(n.logger)
	member, err := controller.Open(controller.Config{
		FS: vfs.Default, Directory: f.dataDirectory, Network: network, Server: server,
		Address: address, InitialAddresses: f.joinAddresses,
		Settings: &protocol.ClusterSettings{
			ReplicationFactor:           f.replicationFactor,
			MaxPartitionBytes:           uint64(f.maxPartitionBytes),
			AutoSplitDisabled:           f.disableAutoSplit,
			StoreDeadTimeoutNanoseconds: int64(f.storeDeadTimeout),
		},
		Now: time.Now, Logger: n.logger, Metrics: n.metrics,
	})
	if err != nil {
		return err
	}
	server.Serve(listener)
	n.markStarted(address, member.IsReady)
	return n.serveUntilStopped(command.Context(), member, server)
}
