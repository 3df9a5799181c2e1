package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// The name scratch.staging passes from table to table. The table shop.receipts, in another group, stays.
const (
	scratchDatabaseName = "scratch"
	stagingTableName    = "staging"
	stagingGroupName    = "staging_group"
	receiptsTableName   = "receipts"
)

// fenceWorkload commits transactions that use the staging table and insert a receipt, whose value is
// that table's id. Once a catalog shows that a table has lost the name, its receipts must never change.
type fenceWorkload struct {
	outcomes map[rowID]outcome // By receipt.
	// stagedIDs holds, by table id, the receipts whose transactions also insert a staging row.
	stagedIDs map[uint32][]rowID
	// catalogVersions holds, by table id, a version of the catalog in which the table had the name.
	catalogVersions map[uint32]uint64
	// finalCounts holds, by table id, the number of receipts after the table had lost the name.
	finalCounts map[uint32]int
	// schemas holds each router's last staging table, which it may go on using as if its catalog were old.
	schemas map[*router]*rowcodec.Schema
}

func newFenceWorkload() *fenceWorkload {
	return &fenceWorkload{
		outcomes: map[rowID]outcome{}, stagedIDs: map[uint32][]rowID{}, catalogVersions: map[uint32]uint64{},
		finalCounts: map[uint32]int{}, schemas: map[*router]*rowcodec.Schema{},
	}
}

func (w *fenceWorkload) runStep(r *router) bool {
	snapshot := r.watcher.Get()
	if current := snapshot.GetTable(scratchDatabaseName, stagingTableName); current != nil && rand.IntN(3) == 0 {
		w.schemas[r], w.catalogVersions[current.Table.Id] = current, snapshot.GetVersion()
	}
	schema := w.schemas[r]
	if schema == nil {
		return false
	}
	id, isStaged := rowID{table: receiptsTableName, seller: drawSeller(), id: int64(len(w.outcomes))}, rand.IntN(4) > 0
	w.outcomes[id] = unknown
	if isStaged {
		w.stagedIDs[schema.Table.Id] = append(w.stagedIDs[schema.Table.Id], id)
	}
	result := r.classify(r.commitReceipt(schema, id, isStaged))
	if w.outcomes[id] = result; result == acknowledged {
		r.cluster.counts["receipts"]++
	}
	return result == acknowledged
}

// commitReceipt inserts a receipt, and inserts or reads the staging row of the same key. Either table may be the primary.
func (r *router) commitReceipt(schema *rowcodec.Schema, id rowID, isStaged bool) error {
	row := id.buildRow(id.id)
	row = append(row, make([]rowcodec.Value, len(schema.Table.Columns)-len(row))...) // Added columns are NULL.
	encoded, err := schema.AppendRow(nil, row)
	requireSuccess("encode a row", err)
	staged := kvclient.Mutation{Kind: kvclient.Insert, Schema: schema, Key: schema.AppendKey(nil, row), Row: encoded}
	receipt := r.newMutation(kvclient.Insert, id, int64(schema.Table.Id))
	ctx := context.Background()
	if isStaged {
		_, err = r.client.Mutate(ctx, chooseOne([]kvclient.Mutation{staged, receipt}, []kvclient.Mutation{receipt, staged})...)
		return err
	}
	transaction := r.client.Begin()
	if _, err := transaction.Get(ctx, schema, staged.Key); err != nil {
		return err
	}
	if _, err := transaction.Mutate(ctx, receipt); err != nil {
		return err
	}
	return transaction.Commit(ctx)
}

// checkReceipts reads the receipts, and compares those of the tables that had lost the name before.
func (w *fenceWorkload) checkReceipts(r *router) (map[rowID]int64, error) {
	snapshot := r.watcher.Get()
	current := snapshot.GetTable(scratchDatabaseName, stagingTableName)
	counts := map[uint32]int{}
	for tableID, version := range w.catalogVersions {
		if version < snapshot.GetVersion() && (current == nil || current.Table.Id != tableID) {
			counts[tableID] = 0
		}
	}
	receipts, err := r.scanTable(r.client, receiptsTableName)
	if r.classify(err) != acknowledged {
		return nil, err
	}
	for _, value := range receipts {
		if _, isFinal := counts[uint32(value)]; isFinal {
			counts[uint32(value)]++
		}
	}
	for tableID, count := range counts {
		if expected, isKnown := w.finalCounts[tableID]; isKnown && count != expected {
			failf("table %d had %d receipts after it lost its name, and now has %d", tableID, expected, count)
		}
		w.finalCounts[tableID] = count
	}
	return receipts, nil
}

func (w *fenceWorkload) verify(r *router) {
	var receipts map[rowID]int64
	waitUntil("scan the receipts", recoveryTimeout, func() (err error) {
		receipts, err = w.checkReceipts(r)
		return err
	})
	for id, result := range w.outcomes {
		if _, isStored := receipts[id]; result != unknown && isStored != (result == acknowledged) {
			failf("receipt %v is %s: stored = %t", id, result, isStored)
		}
	}
	r.cluster.counts["fenced-tables"] = len(w.finalCounts)
	for _, schema := range r.watcher.Get().ListTables(scratchDatabaseName) {
		expectedCount := 0
		for _, id := range w.stagedIDs[schema.Table.Id] {
			if _, isStored := receipts[id]; isStored {
				expectedCount++
			}
		}
		waitUntil("count the staged rows", recoveryTimeout, func() error {
			all := schema.NewRange(schema.Primary, nil, rowcodec.Bound{}, rowcodec.Bound{})
			count, err := r.client.Count(context.Background(), scan.Scan{Schema: schema, Range: all})
			if err == nil && int(count) != expectedCount {
				failf("table %s has %d rows, and its receipts imply %d", schema.Table.Name, count, expectedCount)
			}
			return err
		})
	}
}

// receiptObserver is the client that checks a fenceWorkload while it runs.
type receiptObserver struct{ workload *fenceWorkload }

func (o receiptObserver) runStep(r *router) bool {
	_, err := o.workload.checkReceipts(r)
	return err == nil
}

func (receiptObserver) verify(*router) {}

func newStagingCreation(groupName string) *protocol.ChangeSchemaRequest {
	table := newTable(stagingTableName)
	table.Database = scratchDatabaseName
	if rand.IntN(3) == 0 {
		table.Indexes = []*protocol.Index{{Name: "by_value", ColumnIds: []uint32{valueColumn + 1}, Global: &protocol.GlobalIndex{}}}
	}
	create := &protocol.CreateTable{Table: table, GroupName: groupName, PartitionCount: chooseOne[uint32](1, 3)}
	return &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_CreateTable{CreateTable: create}}
}

// drawStagingChange returns a change that definition allows.
func drawStagingChange(definition *catalog.Snapshot) *protocol.ChangeSchemaRequest {
	request, staging := &protocol.ChangeSchemaRequest{}, definition.GetTable(scratchDatabaseName, stagingTableName)
	group := definition.GetGroup(stagingGroupName)
	switch {
	case definition.GetDatabase(scratchDatabaseName) == nil:
		request.Operation = &protocol.ChangeSchemaRequest_CreateDatabase{CreateDatabase: &protocol.Database{Name: scratchDatabaseName}}
	case group != nil && len(definition.ListGroupTables(group.Id)) == 0 && rand.IntN(2) == 0:
		request.Operation = &protocol.ChangeSchemaRequest_DropTableGroup{DropTableGroup: stagingGroupName}
	case staging == nil && group != nil:
		return newStagingCreation(stagingGroupName)
	case staging == nil && rand.IntN(2) == 0:
		request.Operation = &protocol.ChangeSchemaRequest_CreateTableGroup{CreateTableGroup: &protocol.TableGroup{Name: stagingGroupName}}
	case staging == nil:
		return newStagingCreation("")
	default:
		return drawTableChange(staging.Table, chooseOne(definition.ListTables(scratchDatabaseName)...).Table.Id)
	}
	return request
}

func drawTableChange(table *protocol.Table, droppedTableID uint32) *protocol.ChangeSchemaRequest {
	rename := &protocol.RenameTable{TableId: table.Id, Database: scratchDatabaseName, Name: fmt.Sprint("renamed", table.Id)}
	column := &protocol.Column{
		Name: fmt.Sprint("column", table.NextColumnId), Nullable: true, Type: &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_INT},
	}
	widened := table.CloneVT()
	widened.Columns[valueColumn+1].Type.Length++
	return chooseOne([]*protocol.ChangeSchemaRequest{
		{Operation: &protocol.ChangeSchemaRequest_DropTableId{DropTableId: table.Id}},
		{Operation: &protocol.ChangeSchemaRequest_DropTableId{DropTableId: droppedTableID}},
		{Operation: &protocol.ChangeSchemaRequest_TruncateTableId{TruncateTableId: table.Id}},
		{Operation: &protocol.ChangeSchemaRequest_TruncateTableId{TruncateTableId: table.Id}},
		{Operation: &protocol.ChangeSchemaRequest_RenameTable{RenameTable: rename}},
		{Operation: &protocol.ChangeSchemaRequest_DropDatabase{DropDatabase: scratchDatabaseName}},
		{Operation: &protocol.ChangeSchemaRequest_AddColumn{AddColumn: &protocol.AddColumn{TableId: table.Id, Column: column}}},
		{Operation: &protocol.ChangeSchemaRequest_UpdateTable{UpdateTable: widened}},
		{Operation: &protocol.ChangeSchemaRequest_DropIndex{DropIndex: &protocol.DropIndex{TableId: table.Id, Name: "by_value"}}},
	}...)
}

func (c *cluster) loadCatalog() (*catalog.Snapshot, error) {
	ctx, cancel := newCallContext()
	defer cancel()
	definition, err := c.control.GetCatalog(ctx)
	if err != nil {
		return nil, err
	}
	return catalog.NewSnapshot(definition, nil)
}

// changeStaging runs one change. A concurrent one may make the controller refuse it.
func (c *cluster) changeStaging() {
	if definition, err := c.loadCatalog(); err == nil {
		ctx, cancel := newCallContext()
		defer cancel()
		request := drawStagingChange(definition)
		logf("%T: %v", request.Operation, c.control.ChangeSchema(ctx, request))
	}
}

// ensureStaging returns an error, after a step towards creating it, while the staging table is missing.
func (c *cluster) ensureStaging() error {
	definition, err := c.loadCatalog()
	if err != nil || definition.GetTable(scratchDatabaseName, stagingTableName) != nil {
		return err
	}
	c.changeStaging()
	return errors.New("the staging table is missing")
}

// splitStaging splits a partition of the staging table.
func (c *cluster) splitStaging() {
	definition, err := c.loadCatalog()
	if err != nil || definition.GetTable(scratchDatabaseName, stagingTableName) == nil {
		return
	}
	ctx, cancel := newCallContext()
	defer cancel()
	groupID := definition.GetTable(scratchDatabaseName, stagingTableName).Table.GroupId
	if partitions, _ := c.control.ListPartitions(ctx, groupID); len(partitions) > 0 {
		request := newSplitRequest(chooseOne(partitions...).Route.Partition.PartitionId)
		request.GroupId = groupID
		logf("split in group %d: %v", groupID, c.control.ChangePartitions(ctx, request))
	}
}

// delayCommitSteps delays some of the routers' decisions and resolutions, so that changes meet prepared transactions.
func delayCommitSteps(frame simnet.Frame) bool {
	if frame.Method != protocol.MethodWrite || frame.Kind != transport.KindRequest || rand.IntN(4) > 0 {
		return false
	}
	action := decodePayload[protocol.WriteRequest](frame).GetStep().GetAction()
	if action != protocol.TransactionStep_COMMIT && action != protocol.TransactionStep_RESOLVE_COMMITTED {
		return false
	}
	frame.DeliverAfter(rand.N(chooseOne(50*time.Millisecond, 400*time.Millisecond)))
	return true
}

// startFenceCluster returns a random cluster whose clients will run the fence workloads.
func startFenceCluster() *cluster {
	tableNames = append(tableNames, receiptsTableName) // Each seed runs in a process of its own.
	c, w := startCluster(drawOptions()), newFenceWorkload()
	waitUntil("create the staging table", recoveryTimeout, c.ensureStaging)
	c.workloads.all = []workload{w, receiptObserver{w}, sharedWorkload{w}, sharedWorkload{w}}
	for _, n := range c.routers { // A router starts its clients when it starts.
		n.kill()
		n.start()
	}
	c.intercept = delayCommitSteps
	return c
}

func TestSchemaChangesUnderRandomFaults(t *testing.T) {
	t.Parallel()
	summaries := runSeeds(t, 4, func() {
		c := startFenceCluster()
		c.workloads.start(30 * time.Millisecond)
		j := &injector{cluster: c, isBusy: map[string]bool{}, dataLosses: map[string]*node{}}
		repeatFor(faultPeriod, map[time.Duration]func(){
			500 * time.Millisecond: c.reshapeRandomly,
			600 * time.Millisecond: c.changeStaging,
			900 * time.Millisecond: c.changeStaging,
			time.Second:            c.splitStaging,
			2 * time.Second:        func() { chooseOne(allFaults...).inject(j) },
		})
		j.forgetLostDisksIfBlocked()
		waitUntil("create the staging table", recoveryTimeout, c.ensureStaging)
		c.verifyAndReport()
	})
	counts := listCounts(summaries)
	t.Log("receipts:", counts["receipts"], "fenced tables:", counts["fenced-tables"])
	if *seedCount == 0 && !slices.ContainsFunc(counts["fenced-tables"], func(count int) bool { return count > 0 }) {
		t.Error("no table lost its name in any run, expected the runs to exercise the fence")
	}
}

// sharedWorkload adds a client to a workload, which is verified only once.
type sharedWorkload struct{ workload }

func (sharedWorkload) verify(*router) {}
