package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

const (
	listedTable = "listings"
	// A value is a random rank times rankUnit plus a unique number. Filters and the index use the rank.
	rankCount, rankUnit = 10, 1 << 24
	// newestRowCount is how many of the newest rows are updated and deleted.
	newestRowCount = 10
)

// listWorkload inserts, updates and deletes the hot seller's newest rows, alone and in
// two-phase commits, and lists them.
type listWorkload struct {
	listHistory
	writeCount int64
	// isStatic leaves out inserts and deletes, so that the same rows change all the time.
	isStatic bool
	// requiresSuccess fails the run if a list fails.
	requiresSuccess bool
}

func (w *listWorkload) runStep(r *router) bool {
	if rand.IntN(2) == 0 {
		return w.runList(r, drawListQuery())
	}
	// Only the client knows the order of these writes.
	for range 3 {
		if !w.writeRows(r) {
			return false
		}
	}
	return true
}

// writeRows writes up to three rows at once.
func (w *listWorkload) writeRows(r *router) bool {
	write := &listedWrite{startTime: time.Now()}
	var mutations []kvclient.Mutation
	var ids []int
	for range chooseOne(1, 1, 2, 3) {
		id := len(w.rows) - 1 - rand.IntN(newestRowCount)
		if id < 0 || !w.isStatic && (rand.IntN(8) == 0 || w.isBusy(id)) {
			id = w.addRow()
		} else if w.isBusy(id) {
			continue
		}
		w.writeCount++
		kind, value := kvclient.Replace, rand.Int64N(rankCount)*rankUnit+w.writeCount
		if !w.isStatic && rand.IntN(5) == 0 {
			kind, value = kvclient.Delete, absent
		}
		w.rows[id], ids = append(w.rows[id], listedVersion{write, value}), append(ids, id)
		mutations = append(
			mutations,
			r.newMutation(kind, rowID{table: listedTable, seller: hotSeller, id: int64(id)}, value),
		)
	}
	_, err := r.client.Mutate(context.Background(), mutations...)
	switch r.classify(err) {
	case acknowledged:
		write.endTime = time.Now()
	case refused:
		for _, id := range ids {
			w.rows[id] = w.rows[id][:len(w.rows[id])-1]
		}
	}
	return err == nil
}

func drawListQuery() listQuery {
	return listQuery{
		limit:     chooseOne(1, 3, 8, 30),
		minValue:  chooseOne[int64](0, 0, 5, 9) * rankUnit,
		isByValue: rand.IntN(3) == 0,
	}
}

func (q listQuery) newScan(schema *rowcodec.Schema) scan.Scan {
	index := schema.Primary
	if q.isByValue {
		index = schema.Indexes[0]
	}
	keys := schema.NewRange(index, []rowcodec.Value{rowcodec.NewInt(hotSeller)}, rowcodec.Bound{}, rowcodec.Bound{})
	scan := scan.Scan{Schema: schema, Range: keys, Order: scan.Descending, Limit: q.limit}
	if q.minValue > 0 {
		minimum := expression.NewConstant(rowcodec.NewInt(q.minValue))
		var err error
		scan.Filter, err = expression.CompileFilter(
			nil,
			schema,
			expression.NewCall(expression.GreaterOrEqual, expression.NewColumn(valueColumn), minimum),
			nil,
		)
		requireSuccess("compile a filter", err)
	}
	return scan
}

// runList lists in an autocommit query or in a read-only transaction, which also reads one row by key.
func (w *listWorkload) runList(r *router, query listQuery) bool {
	result, tableScan := listResult{listQuery: query, startTime: time.Now()}, query.newScan(r.getSchema(listedTable))
	readList := func(ctx context.Context, executor txn.Executor) error {
		scanner := executor.Scan(ctx, tableScan)
		defer scanner.Close()
		result.listed, result.others = nil, nil
		for row, isValid := scanner.Next(); isValid; row, isValid = scanner.Next() {
			id, value := r.decodeRow(listedTable, row.Value)
			result.listed = append(result.listed, listedRow{int(id.id), value})
		}
		if scanner.Err() != nil || w.requiresSuccess || len(w.rows) == 0 || rand.IntN(3) > 0 {
			return scanner.Err()
		}
		id := max(0, len(w.rows)-1-rand.IntN(2*newestRowCount))
		value, err := r.readValue(
			queryExecutor{executor, ctx},
			rowID{table: listedTable, seller: hotSeller, id: int64(id)},
		)
		result.others = []listedRow{{id, value}}
		return err
	}
	var err error
	if rand.IntN(4) > 0 {
		err = r.client.RunQuery(
			context.Background(),
			func(ctx context.Context, _ *scan.ReadSet) error { return readList(ctx, r.client) },
		)
	} else {
		transaction := r.client.Begin()
		defer transaction.Rollback()
		err = transaction.RunSnapshotQuery(context.Background(), r.watcher.Get(),
			func(ctx context.Context, _ *scan.ReadSet) error { return readList(ctx, transaction) })
		if err == nil {
			err = transaction.Commit(context.Background())
		}
	}
	if w.requiresSuccess {
		requireSuccess("list without faults", err)
	}
	if r.classify(err) == acknowledged {
		w.checkResult(result)
		r.cluster.counts["lists"]++
	}
	return err == nil
}

func (w *listWorkload) verify(r *router) {
	waitFor("list all rows", func() bool { return w.runList(r, listQuery{limit: len(w.rows) + 1}) })
}

// startListClients replaces the cluster's workloads by clientCount clients of w on each router.
func (c *cluster) startListClients(w *listWorkload, clientCount int, thinkTime time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
	defer cancel()
	create := &protocol.CreateTable{Table: newTable(listedTable), GroupName: groupName}
	create.Table.Indexes = []*protocol.Index{{Name: "by_value", ColumnIds: []uint32{1, valueColumn + 1}}}
	request := &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_CreateTable{CreateTable: create}}
	requireSuccess("create the listed table", c.control.ChangeSchema(ctx, request))
	requireSuccess("split the hot seller", c.changePartitions(c.newHotSplitRequest(hotSeller, 6), recoveryTimeout))
	c.workloads.all = slices.Repeat([]workload{w}, clientCount)
	for _, n := range c.routers {
		n.kill()
		n.start()
	}
	c.workloads.start(thinkTime)
}

// repeatFor runs each action again and again, at random gaps of up to its key, until duration has passed.
func repeatFor(duration time.Duration, actions map[time.Duration]func()) {
	var tasks sync.WaitGroup
	deadline := time.Now().Add(duration)
	for maxGap, action := range actions {
		tasks.Go(func() {
			for time.Sleep(rand.N(maxGap)); time.Now().Before(deadline); time.Sleep(rand.N(maxGap)) {
				action()
			}
		})
	}
	tasks.Wait()
}

func pauseBriefly(n *node) {
	defer n.pause()()
	time.Sleep(rand.N(50 * time.Millisecond))
}

// startForwarding lists without pauses until the routers forward their lists to a relay.
func (w *listWorkload) startForwarding(c *cluster) {
	c.workloads.requireProgress()
	c.intercept = func(frame simnet.Frame) bool {
		if frame.Method == protocol.MethodRelayList {
			c.counts["relayed-lists"]++
		}
		return false
	}
	for _, n := range c.routers {
		defer runInBackground(func() { w.runList(n.current.router, drawListQuery()) })()
	}
	waitFor("forward lists", func() bool { return c.counts["relayed-lists"] > 50 })
}

func TestListsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, 4, func() {
		options := drawOptions()
		options.settings.MaxPartitionBytes = 1 << 30
		c, w := startCluster(options), &listWorkload{}
		c.startListClients(w, 3, 30*time.Millisecond)
		if rand.IntN(2) == 0 {
			w.startForwarding(c)
		}
		j := &injector{cluster: c, isBusy: map[string]bool{}, dataLosses: map[string]*node{}}
		j.conditions = simnet.Conditions{Delay: chooseOne(50*time.Microsecond, 500*time.Microsecond)}
		c.network.SetConditions(j.conditions)
		repeatFor(8*time.Second, map[time.Duration]func(){
			400 * time.Millisecond: c.reshapeRandomly,
			3 * time.Second:        func() { chooseOne(allFaults...).inject(j) },
			// Other pieces take several writes before this store answers its part of a round.
			100 * time.Millisecond: func() { j.withNode(c.stores, pauseBriefly) },
		})
		j.forgetLostDisksIfBlocked()
		c.verifyAndReport()
	})
}

// The listed rows change in every round, in all pieces, and in two-phase commits.
func TestListsOfRowsThatNeverPause(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		options := newDefaultOptions()
		options.settings.AutoSplitDisabled = true
		c := startCluster(options)
		c.network.SetConditions(simnet.Conditions{Delay: 2 * time.Millisecond})
		w := &listWorkload{isStatic: true, requiresSuccess: true}
		c.startListClients(w, 2, 10*time.Millisecond)
		c.workloads.requireProgress()
		var stops []func()
		for range newestRowCount {
			stops = append(stops, runInBackground(func() { w.writeRows(c.routers[0].current.router) }))
		}
		time.Sleep(2 * kvclient.DefaultTimeout)
		for _, stop := range stops {
			stop()
		}
		c.verifyAndReport()
	})
}
