package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/tool/bench"
	"github.com/hotsplit/hotsplit/internal/tool/bench/mysqlclient"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

// flashSaleFlags holds the flags of "bench flash-sale".
type flashSaleFlags struct {
	connection connectionFlags
	workload   workloadFlags
	report     resultFlags
	config     bench.Config
	driver     mysqlclient.Driver

	serverPIDs      []int
	startAt         string
	isCreateOnly    bool
	isPreloadOnly   bool
	isColdPreload   bool
	isSearch        bool
	searchPrecision float64
}

func newFlashSaleCommand() *cobra.Command {
	f := &flashSaleFlags{}
	command := &cobra.Command{
		Use:   "flash-sale",
		Short: "Run an open-loop flash sale against hotsplit, MySQL or MariaDB",
		Long: `Place, update and read orders at a fixed rate while one seller climbs to 35% of
the traffic. Print a timeline with the cluster's splits and moves, then the gates
in the worst 10 s window, then check every answer and a final scan.

The database ` + mysqlclient.DefaultDatabase + ` is dropped and created again. The exit status
is 1 after a wrong answer.`,
		Example: `  hotsplit bench flash-sale --dir data --rate 5000
  hotsplit bench flash-sale --dir data --step --hold 30s --search
  hotsplit bench flash-sale --sql 127.0.0.1:3306 --workload insert --server-pids 4242

  # From two machines:
  hotsplit bench flash-sale --sql r1:4000,r2:4000 --create-only
  hotsplit bench flash-sale --sql r1:4000,r2:4000 --shard 0/2 --start-at 1800000000 --output 0.json
  hotsplit bench flash-sale --sql r1:4000,r2:4000 --shard 1/2 --start-at 1800000000 --output 1.json
  hotsplit bench merge 0.json 1.json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.runCommand(command) },
	}
	flags := command.Flags()
	flags.SortFlags = false
	f.connection.addSQLFlags(command)
	f.connection.addControllerFlags(command)
	f.workload.addFlags(command, bench.NewSaleWorkload())
	addDriverFlags(command, &f.driver)
	flags.IntVar(&f.config.ConnectionCount, "connections", 0, "connections of this shard (default: one per 25 requests/s, 64 to 2048)")
	flags.DurationVar(&f.config.RequestTimeout, "timeout", 10*time.Second, "time after which a request is no longer sent or retried")
	flags.BoolVar(&f.config.SkipsRetries, "no-retry", false, "count error 1213 as a failure, and report its latency separately")
	reports := &f.config.Reports
	flags.IntVar(&reports.ScanSessionCount, "scan-sessions", 0, "sessions that repeat full scans of the orders during the load")
	flags.IntVar(&reports.DumpSessionCount, "dump-sessions", 0, "sessions that repeatedly read both tables in a snapshot during the load")
	flags.DurationVar(&reports.Interval, "report-interval", 0, "start a report of the hot seller's orders and items in a snapshot at this interval")
	flags.BoolVar(&reports.IsReadOnly, "read-only-reports", false, "start those reports with READ ONLY instead of WITH CONSISTENT SNAPSHOT")
	flags.DurationVar(&f.config.Settle, "settle", 0, "pause between the preload and the load")
	flags.BoolVar(&f.isColdPreload, "cold-preload", false,
		"switch the cluster's auto-split setting off during the preload; needs --dir or --controllers")
	flags.StringVar(&f.config.StatePath, "state", "",
		"describe the loaded data in this `file`; if it exists, run on that data without a preload")
	flags.BoolVar(&f.isPreloadOnly, "preload-only", false, "load the data, write --state and exit")
	flags.BoolVar(&f.config.SkipsFullScan, "no-full-scan", false,
		"instead of the final scan, read the orders that the run wrote and a sample of the others")
	flags.BoolVar(&f.isSearch, "search", false, "search for the held rate, starting at --rate, with fresh data for each trial")
	flags.Float64Var(&f.searchPrecision, "search-precision", 0.05, "relative precision of --search")
	flags.IntSliceVar(&f.serverPIDs, "server-pids", nil, "local `pids` whose CPU time per request is reported (default: the nodes of --dir)")
	flags.BoolVar(&f.isCreateOnly, "create-only", false, "create the empty tables and exit")
	flags.BoolVar(&f.config.KeepSchema, "no-create", false, "use the empty tables from --create-only; implied by --shard")
	f.config.Shard.Count = 1
	flags.Var(&f.config.Shard, "shard", "run part i of n of the rate and the preload")
	flags.Float64Var(&f.config.ShardWeight, "shard-weight", 1, "multiply this shard's rate; the weights of all shards should average 1")
	flags.StringVar(&f.startAt, "start-at", "", "start the load at this `time`, in Unix seconds or RFC 3339")
	f.report.addFlags(command)
	return command
}

// addDriverFlags adds the flags of a driver that runs the sale.
func addDriverFlags(command *cobra.Command, driver *mysqlclient.Driver) {
	addCommonDriverFlags(command, driver)
	flags := command.Flags()
	flags.BoolVar(&driver.MultiStatement, "multi-statement", false, "send each order's transaction as one text query")
	flags.BoolVar(&driver.WithForeignKey, "foreign-key", false, "declare a foreign key from order_items to orders")
	flags.BoolVar(&driver.StringKeys, "string-keys", false, "use VARCHAR seller and order ids")
}

func addCommonDriverFlags(command *cobra.Command, driver *mysqlclient.Driver) {
	flags := command.Flags()
	flags.StringVar(&driver.Database, "database", mysqlclient.DefaultDatabase, "database to create; any other than the default must not exist")
	flags.BoolVar(&driver.TextProtocol, "text", false, "send statements as text instead of preparing them")
	flags.BoolVar(&driver.DefersInsertChecks, "defer-insert-checks", false,
		"set hotsplit_check_inserts = OFF, which reports a duplicate key at COMMIT")
	flags.IntVar(&driver.PartitionCount, "partitions", 0, "initial partitions (default: the cluster's)")
	flags.StringVar(&driver.TLS, "sql-tls", "", "TLS for SQL: true, or skip-verify (default: off)")
}

// configureDriver sets the driver's addresses and credentials.
func (f *connectionFlags) configureDriver(driver *mysqlclient.Driver) (err error) {
	driver.User, driver.Password = f.user, f.resolvePassword()
	driver.Addresses, err = f.resolveSQLAddresses()
	return err
}

func (f *flashSaleFlags) runCommand(command *cobra.Command) error {
	if err := f.resolveConfig(command); err != nil {
		return err
	}
	if f.isCreateOnly {
		return f.driver.CreateSchema(command.Context())
	}
	go bench.DeferCollections(command.Context())
	if f.isPreloadOnly {
		return f.preloadData(command.Context())
	}
	var result *bench.Result
	var err error
	if f.isSearch {
		result, err = f.searchHeldRate(command.Context())
	} else {
		result, err = runSale(command.Context(), &f.driver, f.config)
	}
	if err != nil {
		return err
	}
	return f.report.reportResult(command, result)
}

func (f *flashSaleFlags) resolveConfig(command *cobra.Command) (err error) {
	f.config.Output = f.report.selectTextOutput(command)
	if f.config.Workload, err = f.workload.resolveWorkload(command); err != nil {
		return err
	}
	if err := f.connection.configureDriver(&f.driver); err != nil {
		return err
	}
	if f.config.StartAt, err = parseStartTime(f.startAt); err != nil {
		return err
	}
	f.config.KeepSchema = f.config.KeepSchema || f.config.Shard.Count > 1
	f.driver.WithIndex = f.config.Workload.NeedsIndex()
	if f.isColdPreload && f.config.Shard.Index == 0 {
		f.config.SuspendHotSplits = f.connection.suspendHotSplits
	}
	switch {
	case f.isPreloadOnly && f.config.StatePath == "":
		return errors.New("--preload-only requires --state")
	case f.isSearch && f.config.StatePath != "":
		return errors.New("--search loads fresh data for each trial, so it excludes --state")
	case f.config.Shard.Count > 1 && f.startAt == "" && !f.isCreateOnly && (!f.isPreloadOnly || f.isColdPreload):
		return errors.New("--shard requires --start-at, so that all shards run the sale together")
	case f.isSearch && (f.config.KeepSchema || f.startAt != "" || f.driver.Database != mysqlclient.DefaultDatabase):
		return errors.New("--search replaces the default database for each trial, so it excludes --shard, --no-create, --start-at and --database")
	}
	f.config.ServerPIDs, err = f.resolveServerPIDs()
	return err
}

func parseStartTime(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	start, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return start, fmt.Errorf("invalid --start-at %q: expected Unix seconds or a time such as 2030-01-02T15:04:05Z", text)
	}
	return start, nil
}

func (f *flashSaleFlags) resolveServerPIDs() (map[string][]int, error) {
	for _, pid := range f.serverPIDs {
		if _, err := bench.ReadCPUTime(pid); err != nil {
			return nil, fmt.Errorf("invalid --server-pids %d: %w", pid, err)
		}
	}
	if len(f.serverPIDs) > 0 {
		return map[string][]int{"servers": f.serverPIDs}, nil
	}
	if f.connection.clusterDirectory == "" || f.config.Shard.Index > 0 {
		return nil, nil
	}
	manifest, err := cluster.ReadManifest(f.connection.clusterDirectory)
	if err != nil {
		return nil, err
	}
	return manifest.GroupPIDsByRole(), nil
}

func (f *flashSaleFlags) preloadData(ctx context.Context) error {
	run, err := bench.NewRun(&f.driver, f.config)
	if err != nil {
		return err
	}
	defer run.Close()
	return run.Prepare(ctx)
}

// runSale runs one sale and prints its summary.
func runSale(ctx context.Context, driver bench.Driver, config bench.Config) (*bench.Result, error) {
	run, err := bench.NewRun(driver, config)
	if err != nil {
		return nil, err
	}
	defer run.Close()
	result, err := run.Execute(ctx)
	if err == nil {
		result.PrintSummary(config.Output)
	}
	return result, err
}

func (f *flashSaleFlags) searchHeldRate(ctx context.Context) (*bench.Result, error) {
	var trials []string
	result, err := bench.SearchHeldRate(ctx, f.config.Workload.Rate, f.searchPrecision, func(ctx context.Context, rate int) (*bench.Result, error) {
		config := f.config
		config.Workload.Rate, config.StopAtFailedGate = rate, true
		fmt.Fprintf(config.Output, "\ntrial at %d requests/s\n", rate)
		result, err := runSale(ctx, &f.driver, config)
		if err == nil {
			trials = append(trials, fmt.Sprintf("trial        %d requests/s: held=%t\n", rate, result.Summary.Held))
		}
		return result, err
	})
	fmt.Fprint(f.config.Output, "\n"+strings.Join(trials, ""))
	if err == nil && result.Summary.Held {
		fmt.Fprintf(f.config.Output, "held rate    %.0f writes/s at %d requests/s\n", result.Summary.WritesPerSecond, result.Workload.Rate)
	}
	return result, err
}
