package main

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/tool/bench"
	"github.com/hotsplit/hotsplit/internal/tool/bench/mysqlclient"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

const (
	demoRatePerCPU = 500
	maxDemoRate    = 6000
)

func newDemoCommand() *cobra.Command {
	options := cluster.Options{StoreCount: 6, StoreMemoryBytes: 256 << 20}
	var workload workloadFlags
	var report resultFlags
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run a short flash sale on a temporary local cluster",
		Long: `Start a local cluster in a temporary directory, run a short flash sale, print its
timeline with the splits and moves, check every answer, and remove the cluster.`,
		Example: `  hotsplit demo
  hotsplit demo --stores 12 --routers 4 --rate 20000 --step`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config := bench.Config{Output: report.selectTextOutput(command)}
			var err error
			if config.Workload, err = workload.resolveWorkload(command); err != nil {
				return err
			}
			result, err := runDemo(command, options, config)
			if err != nil {
				return err
			}
			return report.reportResult(command, result)
		},
	}
	defaults := bench.NewSaleWorkload()
	defaults.Rate = min(demoRatePerCPU*runtime.GOMAXPROCS(0), maxDemoRate)
	defaults.PreloadCount, defaults.HotPreloadCount = 30_000, 1000
	defaults.Warmup, defaults.Before, defaults.Ramp, defaults.Hold = 2*time.Second, 3*time.Second, 10*time.Second, 15*time.Second
	command.Flags().SortFlags = false
	addClusterFlags(command, &options)
	workload.addFlags(command, defaults)
	report.addFlags(command)
	return command
}

// runDemo keeps the cluster's directory if the run fails.
func runDemo(command *cobra.Command, options cluster.Options, config bench.Config) (result *bench.Result, err error) {
	if options.Directory, err = os.MkdirTemp("", "hotsplit-demo-"); err != nil {
		return nil, err
	}
	local, err := startLocalCluster(command, config.Output, options)
	if err == nil {
		config.ServerPIDs = local.BuildManifest().GroupPIDsByRole()
		driver := &mysqlclient.Driver{Addresses: local.ListAddresses(cluster.RoleRouter), User: "root", Database: mysqlclient.DefaultDatabase}
		result, err = runSale(command.Context(), driver, config)
		local.Kill()
	}
	if command.Context().Err() == nil && (err != nil || result.Violations.CountViolations() > 0) {
		fmt.Fprintf(config.Output, "the data and the logs are in %s\n", options.Directory)
		return result, err
	}
	return result, errors.Join(err, os.RemoveAll(options.Directory))
}
