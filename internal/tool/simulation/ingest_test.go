package simulation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/ingest"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
)

const (
	loadSourceCount = 12
	rowsPerSource   = 120
)

// loadRun loads one table in the group of the workloads, and one in a group of its own.
type loadRun struct {
	*cluster
	client   *txn.Client
	snapshot *catalog.Snapshot
	tables   []*rowcodec.Schema
	rows     map[rowID]int64
	sources  []ingest.Source
}

func (c *cluster) startLoad() *loadRun {
	l := &loadRun{cluster: c, rows: map[rowID]int64{}, client: txn.NewClient(kvclient.Config{Pool: c.pool, Directory: controlclient.NewDirectory(c.control)})}
	ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
	defer cancel()
	for _, group := range []string{groupName, ""} {
		table := newTable("loaded" + group)
		table.LoadId, table.Indexes = 1, []*protocol.Index{
			{Name: "local", ColumnIds: []uint32{1, 2, 4}, Unique: true}, {Name: "global", ColumnIds: []uint32{4}, Unique: true, Global: &protocol.GlobalIndex{}},
		}
		create := &protocol.CreateTable{Table: table, GroupName: group, PartitionCount: 2}
		requireSuccess("create a table", c.control.ChangeSchema(ctx, &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_CreateTable{CreateTable: create}}))
	}
	definition, err := c.control.GetCatalog(ctx)
	requireSuccess("read the catalog", err)
	l.compileTables(definition)
	for index := range loadSourceCount {
		l.sources = append(l.sources, l.drawSource(index))
	}
	return l
}

func (l *loadRun) compileTables(definition *protocol.Catalog) {
	// A loader that does not know the other tables has its files linked beside their writes and backfills.
	if rand.IntN(2) == 0 {
		definition.Tables = slices.DeleteFunc(definition.Tables, func(table *protocol.Table) bool { return table.LoadId == 0 })
	}
	snapshot, err := catalog.NewSnapshot(definition, nil)
	requireSuccess("compile the catalog", err)
	l.snapshot, l.tables = snapshot, []*rowcodec.Schema{snapshot.GetTable(databaseName, "loaded"+groupName), snapshot.GetTable(databaseName, "loaded")}
}

// correctStaleLoad does what a resumed import does. An earlier loader, which is still running, has rows that
// no longer exist, and that have the unique values of the final ones.
func (l *loadRun) correctStaleLoad(tasks *sync.WaitGroup, fileBytes int) {
	var staleIDs []rowID
	for index := range int64(2 * rowsPerSource) {
		staleIDs = append(staleIDs, rowID{chooseOne(l.tables...).Table.Name, drawSeller(), int64(len(l.rows)) + index, 0})
	}
	visitStaleRows := func(snapshot *catalog.Snapshot, visit func(*rowcodec.Schema, []byte) error) (err error) {
		for index := 0; index < len(staleIDs) && err == nil; index++ {
			schema := snapshot.GetTable(databaseName, staleIDs[index].table)
			row, encodeErr := schema.AppendRow(nil, staleIDs[index].buildRow(int64(index)))
			err = errors.Join(encodeErr, visit(schema, row))
		}
		return err
	}
	staleLoader, staleSnapshot := ingest.NewLoader(ingest.Config{Client: l.client.Reader, Catalog: l.snapshot, Parallelism: 1, FileBytes: fileBytes}), l.snapshot
	source := ingest.Source{Name: "stale", Read: func(_ context.Context, add func(*rowcodec.Schema, []byte) error) error {
		return visitStaleRows(staleSnapshot, add)
	}}
	tasks.Go(func() {
		for start := time.Now(); time.Since(start) < faultPeriod; time.Sleep(rand.N(time.Second)) {
			ctx, cancel := context.WithTimeout(context.Background(), rand.N(time.Second))
			_, _ = staleLoader.Load(ctx, []ingest.Source{source}) // Any part of it may be saved.
			cancel()
		}
	})
	time.Sleep(rand.N(faultPeriod / 4))
	waitUntil("publish the tables", faultPeriod+recoveryTimeout, func() error {
		ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
		defer cancel()
		return l.publishTables(ctx, true)
	})
	var definition *protocol.Catalog
	waitUntil("read the catalog", faultPeriod+recoveryTimeout, func() (err error) {
		ctx, cancel := newCallContext()
		defer cancel()
		definition, err = l.control.GetCatalog(ctx)
		return err
	})
	l.compileTables(definition)
	waitUntil("correct the load", faultPeriod+recoveryTimeout, func() error {
		corrections := l.newLoader().NewCorrections()
		defer corrections.Close()
		requireSuccess("add the changes", visitStaleRows(l.snapshot, func(schema *rowcodec.Schema, row []byte) error { return corrections.AddChange(schema, row, nil) }))
		// Files that may be linked then share log entries with the deletions.
		for _, source := range l.sources[:loadSourceCount/4] {
			requireSuccess("add the rows", source.Read(context.Background(), func(schema *rowcodec.Schema, row []byte) error { return corrections.AddChange(schema, nil, row) }))
		}
		ctx, cancel := context.WithTimeout(context.Background(), chooseOne(rand.N(time.Second), recoveryTimeout))
		defer cancel()
		return corrections.Apply(ctx)
	})
}

func (l *loadRun) publishTables(ctx context.Context, continuesLoad bool) error {
	publish := &protocol.PublishTables{TableIds: []uint32{l.tables[0].Table.Id, l.tables[1].Table.Id}, ContinuesLoad: continuesLoad}
	return l.control.ChangeSchema(ctx, &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_PublishTables{PublishTables: publish}})
}

func (l *loadRun) drawSource(sourceIndex int) ingest.Source {
	var ids []rowID
	for range rowsPerSource {
		id := rowID{chooseOne(l.tables...).Table.Name, drawSeller(), int64(len(l.rows)), 0}
		ids, l.rows[id] = append(ids, id), id.id
	}
	read := func(ctx context.Context, add func(*rowcodec.Schema, []byte) error) error {
		for _, id := range ids {
			time.Sleep(rand.N(10 * time.Millisecond))
			schema := l.snapshot.GetTable(databaseName, id.table)
			row, err := schema.AppendRow(nil, id.buildRow(id.id))
			requireSuccess("encode a row", err)
			if err := errors.Join(ctx.Err(), add(schema, row)); err != nil {
				return err
			}
		}
		return nil
	}
	return ingest.Source{Name: fmt.Sprint("source ", sourceIndex), IsClustered: rand.IntN(2) == 0, Read: read}
}

func (l *loadRun) newLoader() *ingest.Loader {
	return ingest.NewLoader(ingest.Config{
		Client: l.client.Reader, Catalog: l.snapshot, Parallelism: chooseOne(1, 2), MemoryBytes: chooseOne(16<<10, 1<<20), FileBytes: chooseOne(4<<10, 32<<10),
		CountSlots: chooseOne(nil, func() int { return 2 }),
	})
}

// runWorker loads sources a few at a time. Most attempts are canceled at a random time, and repeated.
func (l *loadRun) runWorker(sources []ingest.Source, counts ingest.Counts) {
	for batch := range slices.Chunk(sources, 2) {
		waitUntil("load "+batch[0].Name, faultPeriod+recoveryTimeout, func() error {
			ctx, cancel := context.WithTimeout(context.Background(), chooseOne(rand.N(2*time.Second), recoveryTimeout))
			defer cancel()
			added, err := l.newLoader().Load(ctx, batch)
			if err != nil && ctx.Err() == nil {
				failf("a load failed: %v", err)
			}
			counts.Add(added)
			return err
		})
	}
}

// loadUnderFaults runs two workers beside injectFaults, and publishes the tables. Unless staleFileBytes is 0, they follow correctStaleLoad.
func (l *loadRun) loadUnderFaults(staleFileBytes int, injectFaults func()) {
	var tasks sync.WaitGroup
	counts := ingest.Counts{}
	startWorkers := func() {
		for sources := range slices.Chunk(l.sources, loadSourceCount/2) {
			tasks.Go(func() { l.runWorker(sources, counts) })
		}
	}
	if staleFileBytes == 0 {
		startWorkers()
	} else {
		tasks.Go(func() {
			l.correctStaleLoad(&tasks, staleFileBytes)
			startWorkers()
		})
	}
	tasks.Go(func() {
		groupIDs := []uint32{l.tables[1].Table.GroupId, l.tables[1].GlobalIndexes[0].Global.Entries.Table.GroupId}
		repeatFor(faultPeriod, map[time.Duration]func(){500 * time.Millisecond: func() { l.reshapeGroup(chooseOne(groupIDs...)) }})
	})
	injectFaults()
	tasks.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), 2*recoveryTimeout)
	defer cancel()
	requireSuccess("verify the load", l.newLoader().Verify(ctx, l.tables, counts, l.sources))
	waitUntil("publish the tables", recoveryTimeout, func() error { return l.publishTables(ctx, false) })
	if _, err := l.newLoader().Load(ctx, l.sources[:1]); err == nil {
		failf("a load succeeded after the publication of its tables")
	}
}

func (l *loadRun) verifyRows() {
	r, stored := chooseOne(l.routers...).current.router, map[rowID]int64{}
	waitUntil("refresh the catalog", recoveryTimeout, func() error {
		ctx, cancel := newCallContext()
		defer cancel()
		_, err := r.watcher.Refresh(ctx)
		return err
	})
	for _, schema := range l.tables {
		maps.Copy(stored, r.scanAll(schema.Table.Name))
	}
	if !maps.Equal(stored, l.rows) {
		failf("the loaded tables have the rows %v, expected %v", stored, l.rows)
	}
}

func runBulkLoadUnderRandomFaults(staleFileBytes int) {
	c := startCluster(drawOptions())
	l, j := c.startLoad(), &injector{cluster: c, isBusy: map[string]bool{}, dataLosses: map[string]*node{}}
	c.workloads.start(100 * time.Millisecond)
	l.loadUnderFaults(staleFileBytes, func() {
		j.injectFaults(drawFaults(), faultPeriod)
		j.forgetLostDisksIfBlocked()
	})
	c.verifyMore = l.verifyRows
	c.verifyAndReport()
}

func TestBulkLoadUnderRandomFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, 2, func() { runBulkLoadUnderRandomFaults(0) })
}

func TestResumedLoadUnderRandomFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() { runBulkLoadUnderRandomFaults(chooseOne(4<<10, 32<<10)) })
}

// The feed starts during the load. It must get each row that was not saved before its start, and only once.
func runChangeFeedDuringBulkLoad(staleFileBytes int) {
	c := startCluster(drawOptions())
	l := c.startLoad()
	l.loadUnderFaults(staleFileBytes, func() { runFeedUnderFaults(c, map[time.Duration]func(){}) })
	verifyFeed := c.verifyMore
	c.verifyMore = func() {
		l.verifyRows()
		verifyFeed()
	}
	c.verifyAndReport()
}

func TestChangeFeedDuringBulkLoad(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() { runChangeFeedDuringBulkLoad(0) })
}

func TestChangeFeedDuringResumedLoad(t *testing.T) {
	t.Parallel()
	const unlinkedFileBytes = 1 << 30 // The monitor knows no old value from a linked file.
	runSeeds(t, 1, func() { runChangeFeedDuringBulkLoad(unlinkedFileBytes) })
}
