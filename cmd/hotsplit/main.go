// Command hotsplit runs the nodes of a hotsplit cluster and its tools.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func main() {
	// The first signal cancels the command's context. The second ends the process.
	ctx, restoreSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, restoreSignals)
	command, err := newRootCommand().ExecuteContextC(ctx)
	if err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", command.CommandPath(), err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "hotsplit",
		Short: "A distributed MySQL-protocol table store that splits hot partitions",
		Example: `  hotsplit cluster start --dir data
  hotsplit bench flash-sale --dir data`,
		Version:       getVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see %q", err, command.CommandPath()+" --help")
	})
	root.AddCommand(
		newClusterCommand(),
		newControllerCommand(),
		newStoreCommand(),
		newRouterCommand(),
		newFeedCommand(),
		newStatusCommand(),
		newPartitionsCommand(),
		newHotCommand(),
		newStatementsCommand(),
		newEventsCommand(),
		newHistoryCommand(),
		newCheckCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newImportCommand(),
		newSettingsCommand(),
		newCertCommand(),
		newBenchCommand(),
		newDemoCommand(),
		newChaosCommand(),
	)
	return root
}

// getVersion returns the tag or commit that the Go tool stamped on the binary.
func getVersion() string {
	version := "(unknown)"
	if information, ok := debug.ReadBuildInfo(); ok {
		version = information.Main.Version
	}
	return fmt.Sprintf("%s, format %d, cluster version %d", version, protocol.FormatVersion, clusterversion.Latest)
}

// newGroupCommand returns a command that only holds subcommands and refuses an
// unknown one.
func newGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(subcommands...)
	return command
}
