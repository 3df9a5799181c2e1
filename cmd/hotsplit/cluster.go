package main

import (
	"fmt"
	"io"
	"net"
	"os"

	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

func newClusterCommand() *cobra.Command {
	return newGroupCommand("cluster", "Run a cluster on this machine", newClusterStartCommand())
}

func newClusterStartCommand() *cobra.Command {
	var options cluster.Options
	command := &cobra.Command{
		Use:   "start --dir DIRECTORY",
		Short: "Start a local cluster and stay in the foreground",
		Long: `Start each node as its own process on loopback. Once SQL is served,
DIRECTORY/cluster.json lists each node's pid, address and command line, so that a
node can be killed and started again. Logs are in DIRECTORY/logs.

SIGINT or SIGTERM stops all nodes. Starting again on DIRECTORY keeps the data,
the ports and the node counts; stores can be added.`,
		Example: `  hotsplit cluster start --dir data
  hotsplit cluster start --dir data --stores 12 --routers 4 --cpus-per-store 1`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			local, err := startLocalCluster(command, command.OutOrStdout(), options)
			if err != nil {
				return err
			}
			if err := local.AddCollectorOnDemand(command.Context()); err != nil {
				command.PrintErrf("start a collector: %v; run \"hotsplit feed\" instead\n", err)
			}
			<-command.Context().Done()
			command.Println("stopping")
			local.Stop()
			return nil
		},
	}
	addClusterFlags(command, &options)
	addArchiveFlags(command, &options.Archive, &options.ArchiveStreamCount)
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "", "`directory` for data, logs and cluster.json")
	flags.IntVar(&options.SQLPort, "sql-port", cluster.DefaultSQLPort, "router i listens on `port` + i; 0 selects free ports")
	flags.IntVar(&options.BasePort, "base-port", 0, "first `port` for traffic between nodes and for HTTP (default: a free range)")
	_ = command.MarkFlagRequired("dir") // Fails only for an undefined flag.
	return command
}

// addClusterFlags adds the flags that set the shape of a local cluster. The
// values in options are the defaults.
func addClusterFlags(command *cobra.Command, options *cluster.Options) {
	flags := command.Flags()
	addCount := func(count *int, name string, implicitCount int, usage string) {
		if *count == 0 {
			usage += fmt.Sprintf(" (default %d)", implicitCount)
		}
		flags.Var((*positiveCount)(count), name, usage)
	}
	addCount(&options.StoreCount, "stores", 3, "number of stores")
	addCount(&options.RouterCount, "routers", 1, "number of routers")
	addCount(&options.ControllerCount, "controllers", 3, "number of controllers: 1, 3 or 5")
	addCount(&options.ReplicationFactor, "replication-factor", 3, "replicas of each partition: 1, 3 or 5")
	addCount(&options.ZoneCount, "zones", 1, "number of zones; store i is in zone i modulo this number")
	flags.IntVar(&options.CPUsPerStore, "cpus-per-store", 0, "pin each store to this many CPUs of its own, and the other nodes to the remaining CPUs")
	memoryUsage := "memory budget of each store"
	if options.StoreMemoryBytes == 0 {
		memoryUsage += " (default 1GiB)"
	}
	flags.Var((*byteSize)(&options.StoreMemoryBytes), "memory", memoryUsage)
	addSplitFlags(command, &options.MaxPartitionBytes, &options.DisableAutoSplit)
	addSpreadFlag(command, &options.SpreadValueBytes)
	addLogVotersFlag(command, &options.LogVoterMode)
}

// startLocalCluster starts a cluster of this executable and reports it on output.
func startLocalCluster(command *cobra.Command, output io.Writer, options cluster.Options) (*cluster.Cluster, error) {
	var err error
	if options.Executable, err = os.Executable(); err != nil {
		return nil, err
	}
	options.OnExit = func(node *cluster.Node, err error) {
		command.PrintErrf("%s exited (%v); see %s\n", node.Name, err, node.LogPath)
	}
	local, err := cluster.Start(command.Context(), options)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(output, "started %s, %s, %s\n", formatCount(len(local.Controllers), "controller"),
		formatCount(len(local.Stores), "store"), formatCount(len(local.Routers), "router"))
	host, port, _ := net.SplitHostPort(local.Routers[0].Address)
	fmt.Fprintf(output, "connect: mysql -h %s -P %s -u root\n", host, port)
	fmt.Fprintf(output, "dashboard: http://%s/dashboard/\n", local.Routers[0].HTTPAddress)
	return local, nil
}
