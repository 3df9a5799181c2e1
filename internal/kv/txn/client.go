// Package txn runs serializable transactions and autocommit writes: buffering, row locks, validation
// and two-phase commit. Its errors are those of package kvclient.
//
// Its tests also cover packages kvclient, scan and backfill, against a store without Raft.
package txn

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/admission"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// Executor is what a Client (autocommit) and a Transaction have in common.
// Callers must not modify the rows that it returns.
type Executor interface {
	// Get returns the encoded row at key, or nil.
	Get(ctx context.Context, schema *rowcodec.Schema, key []byte) ([]byte, error)
	// GetMany returns one encoded row or nil for each key.
	GetMany(ctx context.Context, schema *rowcodec.Schema, keys [][]byte) ([][]byte, error)
	// Mutate applies the mutations atomically and in order.
	Mutate(ctx context.Context, mutations ...kvclient.Mutation) (kvclient.Result, error)
	// Scan starts a streaming scan. The caller must close it.
	Scan(ctx context.Context, scan scan.Scan) *scan.Scanner
	// Count returns the number of rows that scan selects, ignoring its order and limit.
	Count(ctx context.Context, scan scan.Scan) (uint64, error)
}

// Client is the autocommit Executor, and begins transactions. It is safe for concurrent use.
type Client struct {
	*scan.Reader
	// ObserveCascadedValue, unless nil, precedes the write of a row in which a referential action has set an AUTO_INCREMENT column.
	// It must be set before the first write.
	ObserveCascadedValue func(ctx context.Context, schema *rowcodec.Schema, columnIndex int, row []rowcodec.Value) error
	// ApplyRowRules sets the generated columns of a row whose inputs a referential action has changed, and checks it.
	// A client without it refuses such an action. It must be set before the first write.
	ApplyRowRules func(ctx context.Context, schema *rowcodec.Schema, row []rowcodec.Value) error

	commitCount atomic.Uint64 // Numbers the attempts at two-phase commits.
	wideCommits commitThrottle
	commitQueue admission.CommitQueue
	// preparedBytes has maxPreparedBytes; see prepareBudget.
	preparedBytes *semaphore.Weighted
	childTables   childTables
	dueRenewals   kvclient.BatchCollector[*lockSet]

	readBuffers   objectPool[readBuffers]
	commitBuffers objectPool[commitBuffers]

	twoPhaseCommits, deadlocks prometheus.Counter
	tableLockDeadlines         tableLockDeadlines
}

// NewClient returns a Client. The caller must close it before config.Pool.
func NewClient(config kvclient.Config) *Client {
	metrics := promauto.With(config.Metrics)
	c := &Client{
		preparedBytes: semaphore.NewWeighted(maxPreparedBytes),
		deadlocks: metrics.NewCounter(prometheus.CounterOpts{
			Name: "hotsplit_kv_deadlocks_total", Help: "Transactions that were rolled back to resolve a deadlock.",
		}),
		twoPhaseCommits: metrics.NewCounter(prometheus.CounterOpts{
			Name: "hotsplit_kv_two_phase_commits_total", Help: "Committed transactions that spanned partitions.",
		}),
	}
	c.Reader = scan.NewReader(kvclient.New(config), (*readCommitter)(c))
	return c
}

// Get implements Executor. The read is linearizable.
func (c *Client) Get(ctx context.Context, schema *rowcodec.Schema, key []byte) ([]byte, error) {
	return c.getRow(c.NewOperation(ctx), schema, key)
}

func (c *Client) getRow(op kvclient.Operation, schema *rowcodec.Schema, key []byte) ([]byte, error) {
	buffers := c.acquireReadBuffers(schema, key)
	defer c.releaseReadBuffers(buffers)
	op.IsSheddable = true
	response, err := c.ReadInto(op, schema, &buffers.request, &buffers.response)
	if err != nil {
		return nil, err
	}
	row, _, err := protocol.ReadPackedRow(response.Rows)
	return row.Value, err
}

// Mutate implements Executor. The stores evaluate the mutations, so they never
// conflict with a concurrent write, unless an index or a foreign key needs the old rows. Mutate retains nothing.
func (c *Client) Mutate(ctx context.Context, mutations ...kvclient.Mutation) (kvclient.Result, error) {
	buffers, err := c.planMutations(ctx, mutations)
	if buffers == nil {
		if errors.Is(err, errNeedsOldRows) {
			return c.mutateInTransaction(ctx, mutations)
		}
		return kvclient.Result{}, err
	}
	return c.commit(c.NewOperation(ctx), buffers)
}

// planMutations returns the input of commit, or nil if there are no mutations.
func (c *Client) planMutations(ctx context.Context, mutations []kvclient.Mutation) (*commitBuffers, error) {
	if len(mutations) == 0 {
		return nil, nil
	}
	requested, checksParents := mutations, needsForeignKeys(ctx, mutations)
	if slices.ContainsFunc(mutations, mayCollideInUnfinishedIndex) || checksParents && !canAssumeParents(mutations) {
		return nil, errNeedsOldRows
	}
	if hasGlobalIndex(mutations) {
		var err error
		if mutations, err = addEntryMutations(mutations); err != nil {
			return nil, err
		}
	}
	buffers := c.commitBuffers.acquire()
	buffers.work = buffers.newWorkload(len(mutations))
	for index := range mutations {
		m := &mutations[index]
		buffers.size.addKey(len(m.Key) + len(m.Row) + len(m.Filter) + len(m.Assignments))
		buffers.schemas = buffers.schemas.Add(m.Schema)
		buffers.work.addMutation(m)
	}
	if checksParents {
		c.assumeParents(buffers, requested)
	}
	if err := buffers.size.check(); err != nil {
		return nil, err
	}
	return buffers, nil
}
