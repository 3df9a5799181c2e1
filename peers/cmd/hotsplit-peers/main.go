//go:build linux

// Command hotsplit-peers compares the held rates of hotsplit and other databases
// on the same CPUs. It is separate from hotsplit, which needs none of their drivers.
package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/hotsplit/hotsplit/internal/tool/bench"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/peers"
)

type comparison struct {
	environment      peers.Environment
	workloadName     string
	script           string
	systems          []string
	firstRates       map[string]int
	connectionCounts map[string]int
	roundCount       int
	precision        float64
	warmup           time.Duration
	hold             time.Duration
	isSearch         bool
}

const defaultFirstRate = 8000

// cluster.PinProcess must run on the first thread.
func init() { runtime.LockOSThread() }

func main() {
	c := &comparison{}
	command := &cobra.Command{
		Use:   "hotsplit-peers",
		Short: "Search the held rate of hotsplit and its peers, alternately, on the same CPUs",
		Example: `  hotsplit-peers --workload mix --systems hotsplit,mariadb-semisync,mariadb
  hotsplit-peers --workload insert --systems hotsplit,etcd,mongodb`,
		Args:         cobra.NoArgs,
		SilenceUsage: true,
		RunE:         func(command *cobra.Command, _ []string) error { return c.run(command.Context()) },
	}
	flags := command.Flags()
	flags.StringVar(&c.workloadName, "workload", "mix", "mix (30% orders, 20% updates, 50% point reads), insert (single rows) or read (point reads)")
	flags.StringVar(&c.script, "run", "", "instead of a workload, run this shell `command` with $SYSTEM and $PORT set")
	flags.StringSliceVar(&c.systems, "systems", []string{"hotsplit", "mariadb-semisync", "mariadb"}, "any of "+strings.Join(peers.ListNames(), ", "))
	flags.StringToIntVar(&c.firstRates, "first-rate", map[string]int{}, fmt.Sprintf("requests/s at which each system's first search starts, such as etcd=20000 (default %d)", defaultFirstRate))
	flags.StringToIntVar(&c.connectionCounts, "connections", map[string]int{"mariadb-semisync": 256, "mariadb-threads": 256}, "connections to each system; one that is not listed gets one per 25 requests/s, 64 to 2048")
	flags.IntVar(&c.roundCount, "rounds", 3, "searches of each system")
	flags.Float64Var(&c.precision, "precision", 0.07, "relative precision of a search")
	flags.BoolVar(&c.isSearch, "search", true, "search for the held rate; if false, a round is one trial at --first-rate")
	flags.DurationVar(&c.warmup, "warmup", 3*time.Second, "load before the measured part of a trial")
	flags.DurationVar(&c.hold, "hold", 15*time.Second, "measured length of a trial")
	flags.StringVar(&c.environment.CPUs, "cpus", "0-7", "CPUs of the servers")
	flags.StringVar(&c.environment.Directory, "dir", os.TempDir(), "directory, on the disk to measure, under which data is created and removed")
	flags.IntVar(&c.environment.FirstPort, "first-port", 9000, "start of 100 free loopback ports")
	flags.StringVar(&c.environment.HotsplitExecutable, "hotsplit", "bin/hotsplit", "path of the hotsplit binary")
	flags.BoolVar(&c.environment.TextProtocol, "text", false, "send SQL as text instead of preparing it")
	generatorCPUs := flags.String("generator-cpus", "8-15", "CPUs of the load generator")
	command.PreRunE = func(*cobra.Command, []string) error {
		cpus, err := cluster.ParseCPUList(*generatorCPUs)
		if err != nil {
			return fmt.Errorf("invalid --generator-cpus: %w", err)
		}
		return cluster.PinProcess(cpus)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	go bench.DeferCollections(ctx)
	err := command.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func (c *comparison) buildWorkload() (bench.Workload, error) {
	workload := bench.NewSaleWorkload()
	workload.HotWriteShare, workload.HotReadShare, workload.HotPreloadCount = 0, 0, 0
	workload.Warmup, workload.Before, workload.Ramp, workload.Hold = c.warmup, 0, 0, c.hold
	switch c.workloadName {
	case "mix":
		return workload, workload.Mix.Set("place=30,update=20,read=50")
	case "insert":
		workload.WithoutItems, workload.PreloadCount = true, 20_000
		return workload, workload.Mix.Set("place=1")
	case "read":
		return workload, workload.Mix.Set("read=1")
	}
	return workload, fmt.Errorf("invalid --workload %q: expected mix, insert or read", c.workloadName)
}

func (c *comparison) run(ctx context.Context) error {
	if c.script != "" {
		return c.runScript(ctx)
	}
	workload, err := c.buildWorkload()
	if err != nil {
		return err
	}
	heldRates := map[string][]string{}
	for round := range c.roundCount {
		workload.Seed = uint64(round + 1)
		for _, name := range c.systems {
			result, err := c.runRound(ctx, name, workload)
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			if result.Violations.CountViolations() > 0 {
				result.PrintSummary(os.Stdout)
				return fmt.Errorf("%s gave a wrong answer", name)
			}
			c.firstRates[name] = result.Workload.Rate
			heldRates[name] = append(heldRates[name], fmt.Sprintf("%.0f (%.0f µs)", result.Summary.RequestsPerSecond, result.Summary.CPUMicrosPerRequest))
		}
	}
	if !c.isSearch {
		return nil
	}
	fmt.Printf("\nheld requests/s (server CPU per request) in each round, workload %s, CPUs %s\n", c.workloadName, c.environment.CPUs)
	for _, name := range c.systems {
		fmt.Printf("%-17s %s\n", name, strings.Join(heldRates[name], "  "))
	}
	return nil
}

func (c *comparison) runRound(ctx context.Context, name string, workload bench.Workload) (*bench.Result, error) {
	runAtRate := func(ctx context.Context, rate int) (*bench.Result, error) {
		workload.Rate = rate
		return c.runTrial(ctx, name, workload)
	}
	firstRate := cmp.Or(c.firstRates[name], defaultFirstRate)
	if !c.isSearch {
		return runAtRate(ctx, firstRate)
	}
	return bench.SearchHeldRate(ctx, firstRate, c.precision, runAtRate)
}

// startSystem starts a new, empty system. stop also removes its data.
func (c *comparison) startSystem(ctx context.Context, name string) (system *peers.System, stop func(), err error) {
	environment := c.environment
	if environment.Directory, err = os.MkdirTemp(c.environment.Directory, "hotsplit-peers-"); err != nil {
		return nil, nil, err
	}
	system, err = peers.Start(ctx, name, environment)
	return system, func() {
		system.Stop()
		os.RemoveAll(environment.Directory)
	}, err
}

func (c *comparison) runScript(ctx context.Context) error {
	for index := range c.roundCount * len(c.systems) {
		name := c.systems[index%len(c.systems)]
		system, stop, err := c.startSystem(ctx, name)
		if err != nil {
			return err
		}
		fmt.Println(name)
		command := exec.CommandContext(ctx, "sh", "-c", c.script)
		command.Env = append(os.Environ(), "SYSTEM="+name, fmt.Sprint("PORT=", system.FirstPort))
		command.Stdout, command.Stderr = os.Stdout, os.Stderr
		err = command.Run()
		if stop(); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

func (c *comparison) runTrial(ctx context.Context, name string, workload bench.Workload) (result *bench.Result, err error) {
	system, stop, err := c.startSystem(ctx, name)
	if err != nil {
		return nil, err
	}
	defer stop()
	run, err := bench.NewRun(system.Driver, bench.Config{Workload: workload, ConnectionCount: c.connectionCounts[name], Settle: time.Second, StopAtFailedGate: true, ServerPIDs: system.PIDs})
	if err != nil {
		return nil, err
	}
	defer run.Close()
	if result, err = run.Execute(ctx); err != nil {
		return nil, err
	}
	printTrial(name, result)
	return result, nil
}

func printTrial(name string, result *bench.Result) {
	traffic := result.SumMeasuredSeconds().SumTraffic()
	formatLatency := func(histogram *bench.Histogram) string {
		return fmt.Sprintf("%.1f/%.1f", 1000*histogram.GetQuantile(0.5).Seconds(), 1000*histogram.GetQuantile(0.99).Seconds())
	}
	verdict := "missed"
	if result.Summary.Held {
		verdict = "held"
	}
	fmt.Printf("%-16s %6d/s %-6s CPU %3.0f µs, p50/p99 ms: read %s, write %s\n", name, result.Workload.Rate, verdict,
		result.Summary.CPUMicrosPerRequest, formatLatency(&traffic.PointReads), formatLatency(&traffic.Writes))
}
