package txn

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// modelTable is an independent implementation of MySQL's row semantics.
type modelTable struct {
	rows          map[[3]int64]order
	hasUniqueCode bool
}

func (m modelTable) findDuplicates(o order) (duplicates []order) {
	if existing, ok := m.rows[o.getPrimaryKey()]; ok {
		duplicates = append(duplicates, existing)
	}
	for _, other := range m.rows {
		if m.hasUniqueCode && other[columnSeller] == o[columnSeller] && other[columnID] == o[columnID] &&
			other[columnCode] == o[columnCode] && other[columnLine] != o[columnLine] {
			duplicates = append(duplicates, other)
		}
	}
	return duplicates
}

// apply returns the text of error 1062 if there is one. minimumCode filters updates and deletes.
func (m modelTable) apply(kind protocol.MutationKind, o order, minimumCode int64) (result kvclient.Result, duplicateError string) {
	duplicates := m.findDuplicates(o)
	existing, exists := m.rows[o.getPrimaryKey()]
	addAmount := func(target order, count uint64) kvclient.Result {
		target[columnAmount] += o[columnAmount]
		if m.rows[target.getPrimaryKey()] = target; o[columnAmount] == 0 {
			return kvclient.Result{FoundRows: 1}
		}
		return kvclient.Result{AffectedRows: count, FoundRows: count}
	}
	count := uint64(1)
	switch {
	case kind == kvclient.Update || kind == kvclient.Delete:
		if !exists || existing[columnCode] < minimumCode {
			return kvclient.Result{}, ""
		} else if kind == kvclient.Update {
			return addAmount(existing, 1), ""
		}
		delete(m.rows, o.getPrimaryKey())
		return kvclient.Result{AffectedRows: 1, FoundRows: 1}, ""
	case len(duplicates) == 0:
	case kind == kvclient.Insert && exists:
		return kvclient.Result{}, fmt.Sprintf("Duplicate entry '%d-%d-%d'", o[0], o[1], o[2])
	case kind == kvclient.Insert:
		return kvclient.Result{}, fmt.Sprintf("Duplicate entry '%d-%d-%d'", o[0], o[1], o[3])
	case kind == kvclient.InsertIgnore:
		return kvclient.Result{}, ""
	case kind == kvclient.Upsert:
		return addAmount(duplicates[0], 2), ""
	case existing != o || !exists || m.hasUniqueCode:
		for _, duplicate := range duplicates {
			delete(m.rows, duplicate.getPrimaryKey())
			count++
		}
	}
	m.rows[o.getPrimaryKey()] = o
	return kvclient.Result{AffectedRows: count, FoundRows: count}, ""
}

type modelRun struct {
	*testing.T
	random *rand.Rand
	table  testTable
	model  modelTable
}

func (r *modelRun) newOrder() order {
	return order{r.random.Int64N(4), r.random.Int64N(40), r.random.Int64N(3), r.random.Int64N(4), r.random.Int64N(5)}
}

func (r *modelRun) checkMutate(executor Executor) {
	before := maps.Clone(r.model.rows)
	var mutations []kvclient.Mutation
	var expected kvclient.Result
	var expectedError string
	transaction, isTransaction := executor.(*Transaction)
	count := 1 + r.random.IntN(1+r.random.IntN(12))
	for range count {
		kind := []protocol.MutationKind{kvclient.Insert, kvclient.InsertIgnore, kvclient.Replace, kvclient.Upsert, kvclient.Update, kvclient.Delete}[r.random.IntN(6)]
		if isTransaction && kind == kvclient.Insert && count > 1 {
			kind = kvclient.InsertIgnore // A deferred duplicate would hide the effect of later mutations.
		}
		o, minimumCode := r.newOrder(), r.random.Int64N(3)
		m := r.table.newMutation(kind, o)
		if kind == kvclient.Update || kind == kvclient.Delete {
			m.Filter = r.table.newFilter(columnCode, minimumCode)
		}
		mutations = append(mutations, m)
		if expectedError == "" {
			var result kvclient.Result
			result, expectedError = r.model.apply(kind, o, minimumCode)
			expected.Add(result)
		}
	}
	var savepoint Savepoint
	if isTransaction {
		savepoint = transaction.GetSavepoint()
	}
	result, err := executor.Mutate(r.Context(), mutations...)
	if expectedError == "" {
		if err != nil || result != expected {
			r.Fatalf("Mutate returned %v, %v; expected %v", result, err, expected)
		}
		return
	}
	if isTransaction && err == nil {
		err = transaction.CheckInserts(r.Context())
		transaction.RollbackTo(savepoint)
	}
	if expectCode(r, err, sqlerror.DuplicateKey); !bytes.HasPrefix([]byte(err.Error()), []byte(expectedError)) {
		r.Fatalf("Mutate returned %q, expected %q", err, expectedError)
	}
	r.model.rows = before
}

func (r *modelRun) checkGetMany(executor Executor) {
	var orders []order
	var keys [][]byte
	for range r.random.IntN(20) {
		orders = append(orders, r.newOrder())
		keys = append(keys, r.table.getKey(orders[len(orders)-1]))
	}
	for index, row := range must(executor.GetMany(r.Context(), r.table.Schema, keys)) {
		expected, exists := r.model.rows[orders[index].getPrimaryKey()]
		if exists != (row != nil) || exists && r.table.decodeOrder(row) != expected {
			r.Fatalf("GetMany returned %x for %v, expected %v", row, orders[index], expected)
		}
	}
}

func (r *modelRun) checkScan(executor Executor) {
	indexes := append([]*rowcodec.Index{r.table.Primary}, r.table.Indexes...)
	index, probe := indexes[r.random.IntN(len(indexes))], r.newOrder()
	equalCount, minimumCode := r.random.IntN(len(index.Columns)), r.random.Int64N(4)
	var equalValues []rowcodec.Value
	for _, column := range index.Columns[:equalCount] {
		equalValues = append(equalValues, rowcodec.NewInt(probe[column]))
	}
	boundColumn, hasLower, hasUpper := index.Columns[equalCount], r.random.IntN(3) == 0, r.random.IntN(3) == 0
	lower, upper := probe[boundColumn], r.newOrder()[boundColumn]
	var lowerBound, upperBound rowcodec.Bound
	if hasLower {
		lowerBound = rowcodec.Bound{Value: rowcodec.NewInt(lower), Inclusive: true}
	}
	if hasUpper {
		upperBound = rowcodec.Bound{Value: rowcodec.NewInt(upper)}
	}
	scan := scan.Scan{Schema: r.table.Schema, Range: r.table.NewRange(index, equalValues, lowerBound, upperBound), Order: protocol.ScanOrder(r.random.IntN(3))}
	if minimumCode > 0 {
		scan.Filter = r.table.newFilter(columnCode, minimumCode)
	}
	expected := slices.DeleteFunc(slices.Collect(maps.Values(r.model.rows)), func(o order) bool {
		return slices.ContainsFunc(index.Columns[:equalCount], func(column int) bool { return o[column] != probe[column] }) ||
			hasLower && o[boundColumn] < lower || hasUpper && o[boundColumn] >= upper || o[columnCode] < minimumCode
	})
	if count := must(executor.Count(r.Context(), scan)); count != uint64(len(expected)) {
		r.Fatalf("Count of index %s returned %d, expected %d", index.Name, count, len(expected))
	}
	slices.SortFunc(expected, func(left, right order) int { return r.compareOrders(index, scan.Order, left, right) })
	if scan.Limit = r.random.IntN(2) * r.random.IntN(30); scan.Limit > 0 {
		expected = expected[:min(scan.Limit, len(expected))]
	}
	if actual := must(r.table.collectOrders(executor.Scan(r.Context(), scan))); !slices.Equal(actual, expected) {
		r.Fatalf("%v scan of index %s with limit %d returned\n%v, expected\n%v", scan.Order, index.Name, scan.Limit, actual, expected)
	}
}

func (r *modelRun) compareOrders(index *rowcodec.Index, scanOrder protocol.ScanOrder, left, right order) int {
	switch scanOrder {
	case scan.Unordered:
		if result := bytes.Compare(r.table.AppendHashPrefix(nil, toValues(left[:2]...)), r.table.AppendHashPrefix(nil, toValues(right[:2]...))); result != 0 {
			return result
		}
	case scan.Descending:
		left, right = right, left
	}
	for _, column := range index.KeyColumns {
		if left[column] != right[column] {
			return int(left[column] - right[column])
		}
	}
	return 0
}

func (r *modelRun) checkStatement(executor Executor) {
	[]func(Executor){r.checkMutate, r.checkMutate, r.checkGetMany, r.checkScan}[r.random.IntN(4)](executor)
}

func (r *modelRun) checkTransaction(store *fakeStore, client *Client) {
	transaction := client.Begin()
	savepoint, saved := transaction.GetSavepoint(), maps.Clone(r.model.rows)
	for range r.random.IntN(10) {
		r.checkStatement(transaction)
		switch r.random.IntN(8) {
		case 0:
			savepoint, saved = transaction.GetSavepoint(), maps.Clone(r.model.rows)
		case 1:
			transaction.RollbackTo(savepoint)
			r.model.rows = maps.Clone(saved)
		case 2:
			store.repartition()
		}
	}
	// Nothing else writes, so a conflict would be spurious.
	if err := transaction.Commit(r.Context()); err != nil {
		r.Fatalf("Commit returned %v", err)
	}
}

// Results must equal the model's however the table is partitioned, and whichever requests are lost.
func TestStatementsMatchModel(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			store := newFakeStore(t, seed)
			client := store.newClient(kvclient.Config{})
			store.injectRandomFaults()
			indexes := []*protocol.Index{newAmountIndex(21), newCodeIndex(22)}[:seed%3]
			r := &modelRun{t, rand.New(rand.NewPCG(seed, 2)), newTestTable(20, 1, indexes...), modelTable{map[[3]int64]order{}, len(indexes) == 2}}
			for range 500 {
				switch r.random.IntN(5) {
				case 0:
					store.repartition()
				case 1:
					r.checkTransaction(store, client)
				default:
					r.checkStatement(client)
				}
			}
		})
	}
}
