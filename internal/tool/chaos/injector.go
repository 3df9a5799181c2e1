package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/tool/bench/mysqlclient"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

const (
	recoveryTimeout = 2 * time.Minute
	pollInterval    = 100 * time.Millisecond
	// Each fault lasts from one to three times minFaultDuration.
	minFaultDuration = 1500 * time.Millisecond
	faultGap         = 2 * time.Second
	// storeDeadTimeout is so short that repairs overlap the longer faults.
	storeDeadTimeout = 5 * time.Second
)

// injector applies faults to a local cluster, one at a time.
type injector struct {
	session *session
	random  *rand.Rand
	network *network
	// runtimeDirectory holds the restart markers of all nodes.
	runtimeDirectory string
	// cluster is set before the first cut.
	cluster *cluster.Cluster
	// expendable is a node with a damaged disk, which may exit with an error.
	expendable atomic.Pointer[cluster.Node]
	// These describe the current fault.
	details     []string
	percentiles *Percentiles
}

// RunLocal starts a cluster, runs the load with the named faults and checks the
// history. An error means that the checks are incomplete; the report is never nil.
func RunLocal(ctx context.Context, options cluster.Options, faultNames []string, config Config) (*Report, error) {
	s := newSession(config)
	faults, err := selectFaults(faultNames)
	if err != nil {
		return &s.report, err
	}
	if err := new(s.buildSaleConfig().Workload).Validate(); err != nil {
		return &s.report, fmt.Errorf("--duration %s with --rate %d: %w", config.Duration, config.Rate, err)
	}
	if options.ReplicationFactor == 1 || options.ControllerCount == 1 {
		return &s.report, errors.New("a cluster with one replica or one controller tolerates no fault: expected 3 or 5")
	}
	i := &injector{session: s, random: rand.New(rand.NewPCG(config.Seed, 1<<32))}
	i.network = newNetwork(i.identifyNode)
	defer i.network.close()
	options.OnExit = i.handleExit
	temporaryDirectory, err := os.MkdirTemp("/dev/shm", "hotsplit-chaos-")
	if err != nil {
		return &s.report, err
	}
	defer os.RemoveAll(temporaryDirectory)
	i.runtimeDirectory = filepath.Join(temporaryDirectory, "markers")
	options.ExtraArguments = map[cluster.Role][]string{
		cluster.RoleController: {"--runtime-dir", i.runtimeDirectory, "--store-dead-timeout", storeDeadTimeout.String()},
		cluster.RoleStore:      {"--runtime-dir", i.runtimeDirectory, "--" + DiskFaultFlag},
	}
	// Without a proxy, a dead node refuses connections as it does in production.
	if slices.ContainsFunc(faults, func(f fault) bool { return f.needsProxy }) {
		options.Advertise = i.network.addProxy
	}
	if i.cluster, err = cluster.Start(ctx, options); err != nil {
		return &s.report, err
	}
	defer i.cluster.Kill()
	s.driver = &mysqlclient.Driver{
		Addresses: i.cluster.ListAddresses(cluster.RoleRouter), User: "root", Database: mysqlclient.DefaultDatabase,
		PartitionCount: config.PartitionCount,
	}
	return &s.report, s.run(ctx, func(loadCtx context.Context) error { return i.injectFaults(ctx, loadCtx, faults) })
}

func (i *injector) identifyNode(accepted net.Conn) string {
	pids := make(map[string]int)
	for _, node := range i.cluster.ListNodes() {
		pids[node.Name] = node.GetPID()
	}
	return findSocketOwner(accepted, pids)
}

func (i *injector) handleExit(node *cluster.Node, err error) {
	const panicStatus = 2
	exitErr, ok := errors.AsType[*exec.ExitError](err)
	if i.expendable.Load() == node && ok && exitErr.ExitCode() != panicStatus {
		i.session.printf("%s refused its disk: %.200s", node.Name, node.ReadLogTail(1))
		return
	}
	i.session.printf("%s crashed (%v)", node.Name, err)
	i.session.addViolation(crashed, "%s exited (%v); see %s", node.Name, err, node.LogPath)
}

// injectFaults applies each fault once, in random order. With a Config.Duration it
// repeats that until loadCtx ends. A fault that has begun is completed.
func (i *injector) injectFaults(ctx, loadCtx context.Context, faults []fault) error {
	duration := i.session.config.Duration
	if i.session.config.IsSaleOnly {
		_ = wait.Sleep(loadCtx, i.session.buildSaleConfig().Workload.Ramp)
	}
	for round := 0; len(faults) > 0 && (duration > 0 || round == 0); round++ {
		for _, index := range i.random.Perm(len(faults)) {
			isLoadOver := wait.Sleep(loadCtx, faultGap) != nil
			if isLoadOver && duration == 0 {
				return fmt.Errorf("the load ended before fault %s", faults[index].name)
			}
			if isLoadOver || duration > 0 && i.session.getElapsed()+minFaultDuration > duration {
				return nil //nolint:nilerr // The end of the load is not a failure.
			}
			if err := i.injectFault(ctx, faults[index]); err != nil {
				if ctx.Err() == nil {
					i.session.addViolation(notRecovered, "%s: %v", faults[index].name, err)
				}
				return fmt.Errorf("fault %s: %w", faults[index].name, err)
			}
		}
	}
	_ = wait.Sleep(loadCtx, faultGap)
	return nil
}

func (i *injector) injectFault(ctx context.Context, f fault) error {
	s := i.session
	record := FaultRecord{Name: f.name, Start: s.getElapsed(), isDelayAllowed: f.isDelayAllowed}
	i.details, i.percentiles = nil, nil
	s.printf("fault %s", f.name)
	i.network.heldCount.Store(0)
	err := f.inject(i, ctx)
	if err == nil && f.needsProxy && i.network.heldCount.Load() == 0 {
		err = errors.New("the fault affected no traffic")
	}
	record.Healed, record.Details, record.Percentiles = s.getElapsed(), strings.Join(i.details, "; "), i.percentiles
	if err == nil {
		err = i.waitForRecovery(ctx)
	}
	record.Recovered = s.getElapsed()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.report.Faults = append(s.report.Faults, record)
	return err
}

// describef adds to the description of the current fault.
func (i *injector) describef(format string, arguments ...any) {
	i.details = append(i.details, fmt.Sprintf(format, arguments...))
	i.session.printf("  "+format, arguments...)
}

// waitForRecovery waits until all nodes serve and all partitions have all their
// replicas, so that the next fault never destroys a second copy.
func (i *injector) waitForRecovery(ctx context.Context) error {
	healedAt := time.Now()
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if err := i.cluster.WaitUntilReady(ctx); err != nil {
		return err
	}
	return retryUntilTimeout(ctx, func() error {
		status, err := i.readStatus(ctx)
		if err != nil {
			return err
		}
		return i.checkRecovered(status, time.Since(healedAt))
	})
}

func (i *injector) readStatus(ctx context.Context) (*protocol.ClusterStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, statementTimeout)
	defer cancel()
	return i.cluster.Control.GetStatus(ctx)
}

func (i *injector) checkRecovered(status *protocol.ClusterStatus, sinceHealed time.Duration) error {
	upCount, voterCount := 0, 0
	for _, store := range status.Stores {
		if store.State == protocol.StoreState_STORE_UP && store.Statistics != nil && time.Duration(store.HeartbeatAgeNanoseconds) < sinceHealed {
			if store.Statistics.RecoveringCount > 0 {
				return fmt.Errorf("store %d at %s has %d recovering replicas", store.StoreId, store.Address, store.Statistics.RecoveringCount)
			}
			upCount++
		}
	}
	for _, controller := range status.Controllers {
		if controller.Voter {
			voterCount++
		}
	}
	if upCount != len(i.cluster.Stores) || voterCount != len(i.cluster.Controllers) || status.UnderReplicatedCount+status.UnavailableCount > 0 {
		return fmt.Errorf("%d of %d stores are up, %d of %d controllers vote, %d partitions are under-replicated and %d unavailable",
			upCount, len(i.cluster.Stores), voterCount, len(i.cluster.Controllers), status.UnderReplicatedCount, status.UnavailableCount)
	}
	return nil
}
