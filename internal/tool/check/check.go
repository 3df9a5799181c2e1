// Package check verifies a running cluster: the partitions cover each table
// group exactly once, the replicas of each partition have equal checksums, no
// store holds keys that it does not own or a damaged table file, each global index equals its table,
// and each row has the parents that its foreign keys name.
//
// It runs beside live traffic, splits, moves and drops. A discrepancy that one of those
// could explain is reported only if it outlasts Config.SettleTimeout.
package check

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
)

const (
	// DefaultSettleTimeout is the default of Config.SettleTimeout.
	DefaultSettleTimeout = 15 * time.Second

	concurrency    = 8
	minRetryCount  = 2
	retryInterval  = 200 * time.Millisecond
	callTimeout    = 5 * time.Second
	inspectTimeout = time.Minute

	waitReportInterval = 10 * time.Second
)

// Config selects a cluster.
type Config struct {
	Pool          *transport.Pool
	Controller    *controlclient.Client
	SettleTimeout time.Duration
	// OnWait, unless nil, periodically receives a description of each slow step. Calls do not overlap.
	OnWait func(message string)
}

// Report is the result of a check. The cluster is sound if Problems is empty.
type Report struct {
	GroupCount       int      `json:"table_groups"`
	PartitionCount   int      `json:"partitions"`
	ReplicaCount     int      `json:"replicas"`
	StoreCount       int      `json:"stores"`
	GlobalIndexCount int      `json:"global_indexes"`
	ForeignKeyCount  int      `json:"foreign_keys"`
	KeyCount         uint64   `json:"keys"`
	Problems         []string `json:"problems"`
}

type checker struct {
	Config
	abort  context.CancelCauseFunc
	mu     sync.Mutex
	report Report // Guarded by mu.
}

// CheckCluster runs all checks. An error means that they could not be run.
func CheckCluster(ctx context.Context, config Config) (*Report, error) {
	if config.SettleTimeout == 0 {
		config.SettleTimeout = DefaultSettleTimeout
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	c := &checker{Config: config, abort: abort, report: Report{Problems: []string{}}}
	catalog, err := c.Controller.GetCatalog(ctx)
	if err != nil {
		return nil, err
	}
	status, err := c.Controller.GetStatus(ctx)
	if err != nil {
		return nil, err
	}

	var tasks errgroup.Group
	tasks.SetLimit(concurrency)
	for _, group := range catalog.Groups {
		if group.Layout == nil {
			continue
		}
		c.report.GroupCount++
		var partitions []*protocol.PartitionStatus
		c.addProblem("table group "+group.Name, c.retryUnlessDropped(ctx, group.Id, func() (err error) {
			if partitions, err = c.Controller.ListPartitions(ctx, group.Id); err != nil {
				return err
			}
			return CheckCoverage(group.Id, partitions)
		}))
		for _, partition := range partitions {
			tasks.Go(func() error {
				c.compareSpan(ctx, partition.Route)
				return nil
			})
		}
	}
	for _, store := range status.Stores {
		if store.State != protocol.StoreState_STORE_LOST {
			c.report.StoreCount++
			tasks.Go(func() error {
				defer c.startWaitReports(func() string { return fmt.Sprintf("store %d to verify its keys and table files", store.StoreId) })()
				inspection := &storeInspection{checker: c, store: store}
				err := c.retryUntilSettled(ctx, func() error { return inspection.inspectStore(ctx) })
				if err == nil {
					err = inspection.verifyTableFiles(ctx)
				}
				if err != nil && !c.isStoreRemoved(ctx, store.StoreId) {
					c.addProblem(fmt.Sprintf("store %d", store.StoreId), err)
				}
				return nil
			})
		}
	}
	err = tasks.Wait()
	rows := txn.NewClient(kvclient.Config{Pool: c.Pool, Directory: c.Controller})
	defer rows.Close()
	c.checkGlobalIndexes(ctx, rows, catalog)
	c.checkForeignKeys(ctx, rows, catalog)
	if ctx.Err() != nil {
		err = fmt.Errorf("the check is incomplete: %w", context.Cause(ctx))
	}
	slices.Sort(c.report.Problems)
	return &c.report, err
}

// startWaitReports passes describe's result to OnWait every waitReportInterval, until stop returns.
func (c *checker) startWaitReports(describe func() string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	if c.OnWait != nil {
		running.Go(func() {
			for wait.Sleep(ctx, waitReportInterval) == nil {
				c.reportWait("waiting for " + describe())
			}
		})
	}
	return func() {
		cancel()
		running.Wait()
	}
}

func (c *checker) reportWait(message string) {
	if c.OnWait != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.OnWait(message)
	}
}

// isStoreRemoved reports whether the controller confirms that a store has left the cluster.
func (c *checker) isStoreRemoved(ctx context.Context, storeID uint64) bool {
	status, err := c.Controller.GetStatus(ctx)
	return err == nil && !slices.ContainsFunc(status.Stores, func(store *protocol.StoreStatus) bool { return store.StoreId == storeID })
}

// addProblem aborts the check if the controllers have no leader, for which each further partition would wait again.
func (c *checker) addProblem(subject string, err error) {
	if errors.Is(err, controlclient.ErrLeaderTimeout) {
		c.abort(err)
	} else if err != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.report.Problems = append(c.report.Problems, subject+": "+err.Error())
	}
}

// retryUntilSettled returns attempt's error if it still fails SettleTimeout after its first
// failure, and after minRetryCount retries. One attempt can take longer than SettleTimeout.
func (c *checker) retryUntilSettled(ctx context.Context, attempt func() error) error {
	reportTime := time.Now()
	err := attempt()
	deadline := time.Now().Add(c.SettleTimeout)
	for retryCount := 0; err != nil && (retryCount < minRetryCount || time.Now().Before(deadline)); retryCount++ {
		if errors.Is(err, controlclient.ErrLeaderTimeout) || wait.Sleep(ctx, retryInterval) != nil {
			break
		}
		if time.Since(reportTime) >= waitReportInterval {
			reportTime = time.Now()
			c.reportWait("retrying: " + err.Error())
		}
		err = attempt()
	}
	return err
}

// retryUnlessDropped is retryUntilSettled, except that it accepts a failure once the table group is dropped.
func (c *checker) retryUnlessDropped(ctx context.Context, groupID uint32, attempt func() error) error {
	return c.retryUntilSettled(ctx, func() error {
		err := attempt()
		if err == nil || errors.Is(err, controlclient.ErrLeaderTimeout) {
			return err
		}
		catalog, catalogErr := c.Controller.GetCatalog(ctx)
		if errors.Is(catalogErr, controlclient.ErrLeaderTimeout) {
			return catalogErr
		}
		if catalogErr == nil && !slices.ContainsFunc(catalog.Groups, func(group *protocol.TableGroup) bool { return group.Id == groupID }) {
			return nil
		}
		return err
	})
}

// CheckCoverage verifies that partitions, in key order, cover a table group
// without a gap or an overlap.
func CheckCoverage(groupID uint32, partitions []*protocol.PartitionStatus) error {
	cursor, end := hashvector.GetGroupSpan(groupID)
	for _, status := range partitions {
		partition := status.Route.Partition
		switch order := bytes.Compare(cursor, partition.Start); {
		case order < 0:
			return fmt.Errorf("no partition owns [%s, %s)", hashvector.FormatBoundary(groupID, cursor), hashvector.FormatBoundary(groupID, partition.Start))
		case order > 0:
			return fmt.Errorf("p%d overlaps its predecessor at %s", partition.PartitionId, hashvector.FormatBoundary(groupID, partition.Start))
		}
		cursor = partition.End
	}
	if !bytes.Equal(cursor, end) {
		return fmt.Errorf("no partition owns [%s, max)", hashvector.FormatBoundary(groupID, cursor))
	}
	return nil
}

// storeInspection is the repeated inspection of one store.
type storeInspection struct {
	*checker
	store *protocol.StoreStatus
	// unassignedIDs holds the partitions that every complete attempt has reported. It is nil before the first.
	// Under a series of drops or moves, each attempt finds other replicas that are about to be deleted.
	unassignedIDs map[uint64]bool
}

// inspectStore verifies that each of a store's keys belongs to one of its
// replicas, and each replica to a current partition that lists the store.
func (c *storeInspection) inspectStore(ctx context.Context) error {
	store := c.store
	ctx, cancel := context.WithTimeout(ctx, inspectTimeout)
	defer cancel()
	response, err := c.callInspect(ctx, &protocol.InspectRequest{})
	if err != nil {
		return err
	}
	if response.UnownedKeyCount > 0 {
		return fmt.Errorf("%d keys are outside all its replicas", response.UnownedKeyCount)
	}
	var problem error
	unassignedIDs := map[uint64]bool{}
	for _, route := range response.Routes {
		held := route.Partition
		if c.unassignedIDs != nil && !c.unassignedIDs[held.PartitionId] {
			continue
		}
		owners, err := c.Controller.ListRoutes(ctx, held.Start, held.End, 1)
		if err != nil {
			return err
		}
		if len(owners) == 0 || owners[0].Partition.PartitionId != held.PartitionId ||
			!bytes.Equal(owners[0].Partition.End, held.End) || owners[0].Partition.FindReplicaOnStore(store.StoreId) == nil {
			unassignedIDs[held.PartitionId] = true
			problem = fmt.Errorf("it holds generation %d of p%d, which the directory does not assign to it", held.Generation, held.PartitionId)
		}
	}
	c.unassignedIDs = unassignedIDs
	return problem
}

// verifyTableFiles makes the store read all its table files, since the replicas' checksums take cached blocks from memory.
func (c *storeInspection) verifyTableFiles(ctx context.Context) error {
	for endNumber := uint64(math.MaxUint64); endNumber != 0; {
		var response *protocol.InspectResponse
		err := c.retryUntilSettled(ctx, func() (err error) {
			ctx, cancel := context.WithTimeout(ctx, inspectTimeout)
			defer cancel()
			response, err = c.callInspect(ctx, &protocol.InspectRequest{EndFileNumber: endNumber})
			return err
		})
		if err != nil {
			return err
		}
		if response.FileError != "" {
			return errors.New(response.FileError)
		}
		endNumber = response.NextEndFileNumber
	}
	return nil
}

func (c *storeInspection) callInspect(ctx context.Context, request *protocol.InspectRequest) (*protocol.InspectResponse, error) {
	response := &protocol.InspectResponse{}
	if err := c.Pool.Call(ctx, transport.NewTarget(c.store), protocol.MethodInspect, request, response); err != nil {
		return nil, fmt.Errorf("not inspected: %w", err)
	}
	return response, nil
}
