package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

// Limits on the time from the start of processes until they serve, while others stay down.
const (
	restartLimit        = 2 * time.Second
	clusterRestartLimit = 5 * time.Second
)

// waitWithinLimit waits until check succeeds. Exceeding limit is a violation if delays are checked.
func (i *injector) waitWithinLimit(ctx context.Context, outcome string, limit time.Duration, check func(context.Context) error) error {
	start := time.Now()
	if err := retryUntilTimeout(ctx, func() error { return check(ctx) }); err != nil {
		return fmt.Errorf("not %s: %w", outcome, err)
	}
	elapsed := time.Since(start).Round(10 * time.Millisecond)
	i.describef("%s after %s", outcome, elapsed)
	if elapsed > limit && i.session.config.MaxDelay != 0 {
		i.session.addViolation(delayed, "%s: %s after %s, expected at most %s", i.details[0], outcome, elapsed, limit)
	}
	return nil
}

// readAllPartitions reads each partition of the sale through each router.
func (i *injector) readAllPartitions(context.Context) (err error) {
	for index := range i.cluster.Routers {
		connection := i.session.driver.NewConnection(index)
		connection.SetDeadline(time.Now().Add(statementTimeout))
		_, queryErr := connection.QueryRecords("SELECT COUNT(*) FROM " + emptyTableName)
		connection.Close()
		err = errors.Join(err, queryErr)
	}
	return err
}

// readCatalog needs a leader and a quorum of the controllers.
func (i *injector) readCatalog(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 3*pollInterval) // The client's backoff would hide a recovery.
	defer cancel()
	_, err := i.cluster.Control.GetCatalog(ctx)
	return err
}

// stopNode ends node with SIGKILL or SIGTERM, and returns the name of the signal.
func (i *injector) stopNode(node *cluster.Node) string {
	if i.random.IntN(2) == 0 {
		node.Kill()
		return "SIGKILL"
	}
	if err := node.Stop(); err != nil {
		i.session.addViolation(crashed, "%v; see %s", err, node.LogPath)
	}
	return "SIGTERM"
}

// stopStoreForLong brings a store back after its partitions have moved far ahead, or away.
func (i *injector) stopStoreForLong(ctx context.Context) error {
	store, duration := i.selectStore(ctx)[0], i.session.config.OutageDuration
	i.describef("%s %s for %s", i.stopNode(store), store.Name, duration)
	_ = wait.Sleep(ctx, duration)
	returnTime := i.session.getElapsed()
	if err := store.Start(); err != nil {
		return err
	}
	if err := i.waitForRecovery(ctx); err != nil {
		return err
	}
	i.describef("fully replicated after %.1fs", (i.session.getElapsed() - returnTime).Seconds())
	_ = wait.Sleep(ctx, gateWindow) // The store now regains its leaderships.
	i.measurePercentiles(ctx, returnTime)
	return nil
}

func (i *injector) restartStoreInOutage(ctx context.Context) error {
	absent := i.selectStore(ctx)[0]
	others, _ := i.divideOtherStores(absent)
	return i.restartInOutage(ctx, absent, others[0], i.readAllPartitions)
}

func (i *injector) restartControllerInOutage(ctx context.Context) error {
	order := i.random.Perm(len(i.cluster.Controllers))
	return i.restartInOutage(ctx, i.cluster.Controllers[order[0]], i.cluster.Controllers[order[1]], i.readCatalog)
}

// restartInOutage requires that check succeeds again before absent returns.
func (i *injector) restartInOutage(ctx context.Context, absent, restarted *cluster.Node, check func(context.Context) error) error {
	absent.Kill()
	_ = wait.Sleep(ctx, minFaultDuration)
	i.describef("SIGKILL %s, then %s and restart %s", absent.Name, i.stopNode(restarted), restarted.Name)
	err := restarted.Start()
	if err == nil {
		err = i.waitWithinLimit(ctx, "served", restartLimit, check)
	}
	return errors.Join(err, absent.Start())
}

func (i *injector) restartAllButTwo(ctx context.Context) error {
	absent := slices.Concat(i.selectStore(ctx), i.selectControllerLeader(ctx))
	i.describef("SIGKILL all nodes, and start all but %s", formatNames(absent))
	cluster.KillNodes(i.cluster.ListNodes()...)
	return i.startWithout(ctx, absent, func(ctx context.Context) error {
		return errors.Join(i.readCatalog(ctx), i.readAllPartitions(ctx))
	})
}

// rebootAll deletes the restart markers, as a reboot of every machine does. The two
// controllers that return cannot prove their disks current, but rows must be served.
func (i *injector) rebootAll(ctx context.Context) error {
	absent := i.selectControllerLeader(ctx)
	i.describef("SIGKILL all nodes, delete their restart markers, and start all but %s", formatNames(absent))
	cluster.KillNodes(i.cluster.ListNodes()...)
	if err := os.RemoveAll(i.runtimeDirectory); err != nil {
		return err
	}
	return i.startWithout(ctx, absent, i.readAllPartitions)
}

// startWithout starts the absent nodes only once check has succeeded with the others.
func (i *injector) startWithout(ctx context.Context, absent []*cluster.Node, check func(context.Context) error) error {
	isAbsent := func(node *cluster.Node) bool { return slices.Contains(absent, node) }
	err := i.cluster.StartNodes(slices.DeleteFunc(i.cluster.ListNodes(), isAbsent)...)
	if err == nil {
		err = i.waitWithinLimit(ctx, "served", clusterRestartLimit, check)
	}
	return errors.Join(err, i.cluster.StartNodes(absent...))
}
