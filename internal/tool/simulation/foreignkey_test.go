package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/foreignkey"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
)

// The row (seller, id, line, value) of children references the row (seller, value, line) of parents, which is mostly in another partition.
const (
	parentTableName, childTableName = "parents", "children"
	familySize                      = 4
)

func getParentID(child rowID, value int64) rowID {
	return rowID{parentTableName, child.seller, value, child.line}
}

func hasFinishedForeignKey(schema *rowcodec.Schema) bool {
	return slices.ContainsFunc(schema.ForeignKeys, func(key *rowcodec.ForeignKey) bool { return !key.Definition.IsPending })
}

// foreignKeyWorkload writes parents and children without regard for each other, while their foreign key is added and dropped.
type foreignKeyWorkload struct{}

func (w foreignKeyWorkload) runStep(r *router) bool {
	ctx, seller := context.Background(), chooseOne[int64](hotSeller, 2)
	// Without the key, only a few writes are made, so that the next attempt to add it can succeed.
	if rand.IntN(5) == 0 || len(r.getSchema(childTableName).ForeignKeys) == 0 && rand.IntN(4) > 0 {
		return w.auditSeller(r, seller) == acknowledged
	}
	drawMutations := func() []kvclient.Mutation {
		parent, child := rowID{parentTableName, seller, rand.Int64N(familySize), 0}, rowID{childTableName, seller, rand.Int64N(3 * familySize), 0}
		keyChange := r.newMutation(kvclient.Delete, parent, 0)
		keyChange.ChangesKey = true
		return chooseOne(
			[]kvclient.Mutation{r.newMutation(chooseOne(kvclient.InsertIgnore, kvclient.Upsert, kvclient.Replace, kvclient.Delete), parent, 1)},
			[]kvclient.Mutation{r.newMutation(chooseOne(kvclient.Insert, kvclient.Insert, kvclient.Replace, kvclient.Delete), child, parent.id)},
			[]kvclient.Mutation{r.newMutation(kvclient.Update, child, chooseOne[int64](-1, 1))},
			[]kvclient.Mutation{keyChange, r.newMutation(kvclient.Insert, getParentID(child, rand.Int64N(familySize)), 1)},
		)
	}
	var err error
	if rand.IntN(2) == 0 {
		_, err = r.client.Mutate(ctx, drawMutations()...)
	} else {
		transaction := r.client.Begin()
		defer transaction.Rollback()
		transaction.SetOptions(txn.TransactionOptions{LocksRows: rand.IntN(2) == 0, ChecksInserts: true, IsReadCommitted: rand.IntN(2) == 0})
		for range 3 {
			if _, err = transaction.Mutate(ctx, drawMutations()...); err != nil && !isConstraintError(err) {
				break
			}
			err = nil
			time.Sleep(rand.N(30 * time.Millisecond))
		}
		if err == nil {
			err = transaction.Commit(ctx)
		}
	}
	if isConstraintError(err) {
		r.cluster.counts["violations"]++
		return true
	}
	return !sqlerror.HasCode(err, sqlerror.LockWaitTimeout) && r.classify(err) == acknowledged
}

func isConstraintError(err error) bool {
	return err != nil && slices.Contains([]sqlerror.Code{sqlerror.DuplicateKey, sqlerror.MissingParentRow, sqlerror.RowIsReferenced}, sqlerror.From(err).Code)
}

// auditSeller reads both tables in one transaction. It fails the test for an orphan under the foreign key, and otherwise deletes it.
func (foreignKeyWorkload) auditSeller(r *router, seller int64) outcome {
	ctx, schema, transaction := context.Background(), r.getSchema(childTableName), r.client.Begin()
	defer transaction.Rollback()
	children, err := r.scanRows(transaction, schema, schema.Primary, seller)
	if err != nil {
		return r.classify(err)
	}
	parents, err := r.scanTable(transaction, parentTableName, seller)
	var orphans []rowID
	for id := range int64(3 * familySize) {
		child := rowID{childTableName, seller, id, 0}
		value, exists := children[child]
		if _, hasParent := parents[getParentID(child, value)]; exists && !hasParent && err == nil {
			orphans = append(orphans, child)
			_, err = transaction.Mutate(ctx, r.newMutation(kvclient.Delete, child, 0))
		}
	}
	if err == nil {
		err = transaction.Commit(ctx)
	}
	if err == nil && hasFinishedForeignKey(schema) {
		if r.cluster.counts["audited-children"] += len(children); orphans != nil {
			failf("%v have no parent in %v, under version %d of their table", orphans, parents, schema.Table.Version)
		}
	}
	return r.classify(err)
}

// verify also adds an orphan, which the search of "hotsplit check" must find.
func (w foreignKeyWorkload) verify(r *router) {
	waitUntil("audit the children", recoveryTimeout, func() error {
		if w.auditSeller(r, hotSeller) != acknowledged || w.auditSeller(r, 2) != acknowledged {
			return r.cluster.workloads.lastError
		}
		return nil
	})
	ctx, orphan := context.Background(), rowID{childTableName, 3, 1, 0}
	for _, key := range r.getSchema(childTableName).ForeignKeys {
		for _, kind := range []protocol.MutationKind{kvclient.Put, kvclient.Delete} {
			_, err := r.client.Mutate(txn.WithoutForeignKeyChecks(ctx), r.newMutation(kind, orphan, 1))
			requireSuccess("write an orphan", err)
			found, err := foreignkey.FindOrphan(ctx, r.client, nil, key)
			if requireSuccess("search for an orphan", err); (found != nil) != (kind == kvclient.Put) {
				failf("the search for an orphan after %v found %v", kind, found)
			}
		}
	}
}

// toggleForeignKey adds the key, with random actions and its index if that is missing, or sometimes drops it.
func (c *cluster) toggleForeignKey() {
	ctx, cancel := newCallContext()
	defer cancel()
	definition, err := c.control.GetCatalog(ctx)
	if err != nil {
		return
	}
	table := definition.Tables[slices.IndexFunc(definition.Tables, func(table *protocol.Table) bool { return table.Name == childTableName })]
	columnIDs := []uint32{1, valueColumn + 1, 3}
	switch {
	case len(table.ForeignKeys) == 0:
		drawAction := func() protocol.ForeignKey_Action {
			return chooseOne(protocol.ForeignKey_RESTRICT, protocol.ForeignKey_CASCADE)
		}
		table.ForeignKeys = []*protocol.ForeignKey{{
			Name: "parent", ColumnIds: columnIDs, OnDelete: drawAction(), OnUpdate: drawAction(),
			ParentDatabase: databaseName, ParentTable: parentTableName, ParentColumns: []string{"seller", "id", "line"},
		}}
		if len(table.Indexes) == 0 {
			table.Indexes = []*protocol.Index{{Name: "parent", ColumnIds: columnIDs, Public: true, Global: chooseOne(nil, &protocol.GlobalIndex{})}}
		}
	case table.ForeignKeys[0].IsPending || rand.IntN(4) > 0:
		return
	default:
		table.ForeignKeys = nil
	}
	request := &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_AlterTable{AlterTable: &protocol.AlterTable{Table: table}}}
	logf("foreign keys %v: %v", table.ForeignKeys, c.control.ChangeSchema(ctx, request))
}

func TestForeignKeysUnderRandomFaults(t *testing.T) {
	t.Parallel()
	summaries := runSeeds(t, 3, func() {
		tableNames = append(tableNames, parentTableName, childTableName) // Each seed runs in a process of its own.
		c := startCluster(drawOptions())
		c.workloads.all = []workload{foreignKeyWorkload{}, foreignKeyWorkload{}, foreignKeyWorkload{}}
		for _, n := range c.routers { // A router starts its clients when it starts.
			n.kill()
			n.start()
		}
		c.toggleForeignKey()
		c.workloads.start(30 * time.Millisecond)
		j := &injector{cluster: c, isBusy: map[string]bool{}, dataLosses: map[string]*node{}}
		repeatFor(12*time.Second, map[time.Duration]func(){
			400 * time.Millisecond: c.reshapeRandomly,
			2 * time.Second:        func() { chooseOne(allFaults...).inject(j) },
			300 * time.Millisecond: c.toggleForeignKey,
		})
		j.forgetLostDisksIfBlocked()
		c.verifyAndReport()
	})
	counts := listCounts(summaries)
	if t.Log("children audited:", counts["audited-children"], "violations:", counts["violations"]); len(counts["audited-children"]) == 0 && *seedCount == 0 {
		t.Error("no run had a foreign key, expected children to audit")
	}
}
