package main

import (
	"fmt"
	"net"
	"os"

	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/cluster"
	"github.com/hotsplit/hotsplit/internal/router"
	"github.com/hotsplit/hotsplit/internal/transport"
)

type routerFlags struct {
	nodeFlags
	maxConnectionCount int
}

func newRouterCommand() *cobra.Command {
	f := &routerFlags{}
	command := &cobra.Command{
		Use:   "router",
		Short: "Run a router, which serves the MySQL protocol",
		Long: `Run a router. It has no data of its own. $HOTSPLIT_ROOT_PASSWORD sets the initial
password of root; without one, root can log in from loopback only.`,
		Example: "  hotsplit router --listen 127.0.0.1:4000 --join 10.0.0.1:7000,10.0.0.2:7000,10.0.0.3:7000",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return f.runRouter(command) },
	}
	f.addFlags(command, fmt.Sprintf("127.0.0.1:%d", cluster.DefaultSQLPort))
	command.Flags().Var((*positiveCount)(&f.maxConnectionCount), "max-connections", "limit on SQL clients")
	return command
}

func (f *routerFlags) runRouter(command *cobra.Command) error {
	n, err := f.startNode()
	if err != nil {
		return err
	}
	router.TuneGarbageCollector()
	listener, err := net.Listen("tcp", f.listenAddress)
	if err != nil {
		return fmt.Errorf("invalid --listen: %w", err)
	}
	ctx := command.Context()
	n.logger.Info("loading the catalog", "controllers", f.joinAddresses)
	running, err := router.Open(ctx, router.Config{
		Listener: listener, Network: transport.TCP{}, Controllers: f.joinAddresses,
		RootPassword: os.Getenv("HOTSPLIT_ROOT_PASSWORD"), MaxConnections: f.maxConnectionCount,
		Logger: n.logger, Metrics: n.metrics,
	})
	if err != nil {
		return ignoreCancellation(ctx, err)
	}
	n.markStarted(listener.Addr().String(), func() bool { return running.CheckReady() == nil })
	<-ctx.Done()
	n.drain(running.Drain)
	return running.Close()
}
