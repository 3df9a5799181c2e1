package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/tool/bench"
	"github.com/hotsplit/hotsplit/internal/tool/bench/mysqlclient"
	"github.com/hotsplit/hotsplit/internal/tool/chaos"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

type chaosFlags struct {
	options    cluster.Options
	config     chaos.Config
	faultNames []string
	isKept     bool
	isJSON     bool
	// For "chaos load".
	connection connectionFlags
	driver     mysqlclient.Driver
}

func newChaosCommand() *cobra.Command {
	f := &chaosFlags{options: cluster.Options{StoreCount: 6, RouterCount: 2, ZoneCount: 3, StoreMemoryBytes: 256 << 20}}
	command := &cobra.Command{
		Use:   "chaos",
		Short: "Inject faults into a temporary cluster under load and check every answer",
		Long: `Start a local cluster in a temporary directory. Run a flash sale, bank transfers,
write-skew transactions and constant splits, merges and moves, while faults come
one at a time in a seeded order. Then check the clients' history and run
"hotsplit check". After a failure the exit status is 1, and the directory keeps
the data, the logs and the history. Requires Linux.

Faults:
  ` + strings.Join(chaos.ListFaultNames(), "\n  "),
		Example: `  hotsplit chaos --seed 7
  hotsplit chaos --duration 60s --faults kill-store,rollback-store,cut-store-peers`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.runLocal(command) },
	}
	command.Flags().SortFlags = false
	command.Flags().DurationVar(&f.config.Duration, "duration", 0,
		"length of the load (default: until each fault has been injected once)")
	f.addLoadFlags(command, bench.MaxDelay)
	command.Flags().StringSliceVar(&f.faultNames, "faults", []string{"all"}, "`names` of the faults to inject, all or none")
	command.Flags().BoolVar(&f.config.IsSaleOnly, "sale-only", false,
		"run only the flash sale, and inject the faults at its peak")
	command.Flags().Var((*positiveCount)(&f.config.PartitionCount), "partitions",
		"initial partitions of the sale (default: the cluster's)")
	command.Flags().DurationVar(&f.config.OutageDuration, "outage", time.Minute, "length of the long-outage fault")
	command.Flags().BoolVar(&f.isKept, "keep", false, "keep the directory after a pass too")
	addClusterFlags(command, &f.options)
	command.AddCommand(newChaosLoadCommand())
	return command
}

func newChaosLoadCommand() *cobra.Command {
	f := &chaosFlags{}
	command := &cobra.Command{
		Use:   "load",
		Short: "Run the load and the checks against a running cluster, without injecting faults",
		Long: `Run the load and the checks of "hotsplit chaos" while you inject the faults. The
cluster must be available when the load starts and within two minutes of its end.
The database ` + mysqlclient.DefaultDatabase + ` is dropped and created again. With --dir or
--controllers the run ends with "hotsplit check".`,
		Example: "  hotsplit chaos load --sql r1:4000,r2:4000 --controllers c1:7000 --cert-dir certs/admin --duration 5m",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return f.runLoad(command) },
	}
	command.Flags().SortFlags = false
	f.connection.addSQLFlags(command)
	f.connection.addControllerFlags(command)
	command.Flags().DurationVar(&f.config.Duration, "duration", 4*time.Minute, "length of the load")
	f.addLoadFlags(command, 0)
	addDriverFlags(command, &f.driver)
	command.Flags().StringVar(&f.config.HistoryPath, "history", "", "write the history to this `file` as gzipped JSON")
	return command
}

func (f *chaosFlags) addLoadFlags(command *cobra.Command, maxDelay time.Duration) {
	flags := command.Flags()
	flags.Uint64Var(&f.config.Seed, "seed", 1, "seed of the load and the faults")
	flags.IntVar(&f.config.Rate, "rate", 1000, "requests per second of the flash sale")
	flags.DurationVar(&f.config.MaxDelay, "max-delay", maxDelay, "fail if a request is refused or takes longer although its router and a quorum are up; 0 disables this check")
	flags.BoolVar(&f.isJSON, "json", false, "print the report as JSON, and progress on standard error")
}

func (f *chaosFlags) selectTextOutput(command *cobra.Command) io.Writer {
	return (&resultFlags{isJSON: f.isJSON}).selectTextOutput(command)
}

func (f *chaosFlags) runLocal(command *cobra.Command) (err error) {
	if f.options.Executable, err = os.Executable(); err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "hotsplit-chaos-")
	if err != nil {
		return err
	}
	f.options.Directory, f.config.HistoryPath = directory, filepath.Join(directory, "history.json.gz")
	f.config.Output = f.selectTextOutput(command)
	f.config.CheckCluster = func(ctx context.Context) error { return runCheckCommand(ctx, f.config.Output, "--dir", directory) }
	if f.config.IsSaleOnly {
		go bench.DeferCollections(command.Context())
	}
	report, err := chaos.RunLocal(command.Context(), f.options, f.faultNames, f.config)
	err = f.reportChaos(command, report, err)
	entries, _ := os.ReadDir(directory)
	if isFailure := err != nil && command.Context().Err() == nil; (isFailure || f.isKept) && len(entries) > 0 {
		fmt.Fprintf(f.config.Output, "the data, the logs and the history are in %s\n", directory)
		return err
	}
	return errors.Join(err, os.RemoveAll(directory))
}

func (f *chaosFlags) runLoad(command *cobra.Command) error {
	if err := f.connection.configureDriver(&f.driver); err != nil {
		return err
	}
	f.config.Output = f.selectTextOutput(command)
	if f.connection.clusterDirectory != "" || len(f.connection.controllerAddresses) > 0 {
		addresses, err := f.connection.resolveControllerAddresses()
		if err != nil {
			return err
		}
		// A missing certificate must be reported now, not after the load.
		if _, err := f.connection.loadTLS("", addresses...); err != nil {
			return err
		}
		arguments := []string{"--controllers", strings.Join(addresses, ",")}
		if f.connection.isInsecure {
			arguments = append(arguments, "--insecure")
		} else if directory := f.connection.certificateDirectory; directory != "" {
			arguments = append(arguments, "--cert-dir", directory)
		}
		f.config.CheckCluster = func(ctx context.Context) error { return runCheckCommand(ctx, f.config.Output, arguments...) }
	}
	report, err := chaos.RunLoad(command.Context(), &f.driver, f.config)
	return f.reportChaos(command, report, err)
}

func runCheckCommand(ctx context.Context, output io.Writer, arguments ...string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	check := exec.CommandContext(ctx, executable, append([]string{"check"}, arguments...)...)
	check.Stdout, check.Stderr = output, output
	if err := check.Run(); err != nil {
		return fmt.Errorf("hotsplit check: %w", err)
	}
	return nil
}

// reportChaos prints report and returns an error unless the run passed.
func (f *chaosFlags) reportChaos(command *cobra.Command, report *chaos.Report, runErr error) error {
	report.Print(f.config.Output)
	if f.isJSON {
		runErr = errors.Join(runErr, json.NewEncoder(command.OutOrStdout()).Encode(report))
	}
	if count := report.Violations.CountViolations(); count > 0 {
		return errors.Join(runErr, fmt.Errorf("%d violations with seed %d", count, report.Seed))
	}
	if runErr == nil {
		fmt.Fprintf(f.config.Output, "verdict      no violation in %d faults\n", len(report.Faults))
	}
	return runErr
}
