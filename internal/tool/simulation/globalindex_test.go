package simulation

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/globalindex"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

const indexedTableName = "payments"

// indexWorkload makes every kind of write to a table whose global indexes are created and dropped.
type indexWorkload struct{}

func (indexWorkload) runStep(r *router) bool {
	var mutations []kvclient.Mutation
	for range 1 + rand.IntN(2) {
		kind := chooseOne(kvclient.Insert, kvclient.InsertIgnore, kvclient.Replace, kvclient.Upsert,
			kvclient.Put, kvclient.Update, kvclient.Delete)
		id := rowID{table: indexedTableName, seller: drawSeller(), id: rand.Int64N(8)}
		mutations = append(mutations, r.newMutation(kind, id, rand.Int64N(600)))
	}
	if mutations[0].Schema != mutations[len(mutations)-1].Schema {
		return false
	}
	_, err := r.client.Mutate(context.Background(), mutations...)
	return sqlerror.HasCode(err, sqlerror.DuplicateKey) ||
		!sqlerror.HasCode(err, sqlerror.LockWaitTimeout) && r.classify(err) == acknowledged
}

func (indexWorkload) verify(r *router) {
	rows := r.scanAll(indexedTableName)
	waitUntil("read the global indexes", recoveryTimeout, func() error {
		schema := r.getSchema(indexedTableName)
		for _, index := range schema.GlobalIndexes {
			if err := r.compareEntries(schema, index, rows); r.classify(err) != acknowledged {
				return err
			}
			r.requireOrphanIsDetected(schema, index)
		}
		return nil
	})
}

// requireOrphanIsDetected adds an entry without a row, which the verification must report, and removes it.
func (r *router) requireOrphanIsDetected(schema *rowcodec.Schema, index *rowcodec.Index) {
	ctx := context.Background()
	key, entry, err := schema.DeriveEntry(index, r.newMutation(kvclient.Put, rowID{table: indexedTableName}, -1).Row)
	requireSuccess("encode an entry", err)
	_, err = r.client.Mutate(ctx, kvclient.Mutation{Kind: kvclient.Put, Schema: index.Global.Entries, Key: key, Row: entry})
	requireSuccess("add an entry", err)
	if globalindex.NewBuilder(r.client, nil).VerifyGlobalIndex(ctx, schema, index) == nil {
		failf("index %s passed its verification with an entry that has no row", index.Name)
	}
	_, err = r.client.Mutate(ctx, kvclient.Mutation{Kind: kvclient.Delete, Schema: index.Global.Entries, Key: key})
	requireSuccess("delete an entry", err)
	requireSuccess("verify an index", globalindex.NewBuilder(r.client, nil).VerifyGlobalIndex(ctx, schema, index))
}

func (r *router) compareEntries(schema *rowcodec.Schema, index *rowcodec.Index, rows map[rowID]int64) error {
	entries, entryCount := index.Global.Entries, 0
	all := entries.NewRange(entries.Primary, nil, rowcodec.Bound{}, rowcodec.Bound{})
	scanner := r.client.Scan(context.Background(), scan.Scan{Schema: entries, Range: all})
	defer scanner.Close()
	for entry, ok := scanner.Next(); ok; entry, ok = scanner.Next() {
		id, value := r.decodeRow(schema.Table.Name, entry.Value)
		if expected, exists := rows[id]; !exists || value != expected {
			failf("index %s has value %d for %v, expected %d (row exists: %t)", index.Name, value, id, expected, exists)
		}
		entryCount++
	}
	if scanner.Err() == nil && entryCount != len(rows) {
		failf("index %s has %d entries, expected %d", index.Name, entryCount, len(rows))
	}
	r.cluster.counts["index-entries"] += entryCount
	return scanner.Err()
}

func (c *cluster) changeGlobalIndex(tableID uint32, name string, isDrop bool) {
	ctx, cancel := newCallContext()
	defer cancel()
	index := &protocol.Index{
		Name: name, Unique: name == "unique", ColumnIds: []uint32{valueColumn + 1}, Global: &protocol.GlobalIndex{},
	}
	request := &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_CreateIndex{
		CreateIndex: &protocol.CreateIndex{TableId: tableID, Index: index},
	}}
	if isDrop {
		request.Operation = &protocol.ChangeSchemaRequest_DropIndex{DropIndex: &protocol.DropIndex{TableId: tableID, Name: name}}
	}
	logf("%T %s: %v", request.Operation, name, c.control.ChangeSchema(ctx, request))
}

func TestGlobalIndexesUnderRandomFaults(t *testing.T) {
	t.Parallel()
	summaries := runSeeds(t, 4, func() {
		tableNames = append(tableNames, indexedTableName) // Each seed runs in a process of its own.
		c := startCluster(drawOptions())
		definition, err := c.control.GetCatalog(context.Background())
		requireSuccess("read the catalog", err)
		table := definition.Tables[len(definition.Tables)-1]
		c.workloads.all = append(c.workloads.all, indexWorkload{})
		for _, n := range c.routers { // A router starts its clients when it starts.
			n.kill()
			n.start()
		}
		c.workloads.start(50 * time.Millisecond)
		j := &injector{cluster: c, isBusy: map[string]bool{}, dataLosses: map[string]*node{}}
		repeatFor(12*time.Second, map[time.Duration]func(){
			400 * time.Millisecond: c.reshapeRandomly,
			2 * time.Second:        func() { chooseOne(allFaults...).inject(j) },
			1500 * time.Millisecond: func() {
				c.changeGlobalIndex(table.Id, chooseOne("unique", "first", "second"), rand.IntN(4) == 0)
			},
			700 * time.Millisecond: c.splitNewestGroup,
		})
		j.forgetLostDisksIfBlocked()
		c.verifyAndReport()
	})
	counts := listCounts(summaries)["index-entries"]
	if t.Log("entries compared:", counts); len(counts) == 0 && *seedCount == 0 {
		t.Error("no run ended with a global index, expected entries to compare")
	}
}

func (c *cluster) splitNewestGroup() {
	ctx, cancel := newCallContext()
	defer cancel()
	definition, err := c.control.GetCatalog(ctx)
	if err != nil {
		return
	}
	groupID := definition.Groups[len(definition.Groups)-1].Id
	if partitions, _ := c.control.ListPartitions(ctx, groupID); len(partitions) > 0 {
		request := newSplitRequest(chooseOne(partitions...).Route.Partition.PartitionId)
		request.GroupId = groupID
		logf("split in group %d: %v", groupID, c.control.ChangePartitions(ctx, request))
	}
}
