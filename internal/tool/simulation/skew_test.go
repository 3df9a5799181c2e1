package simulation

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
)

// skewWorkload keeps at most one row in each of two tables, by inserting a row
// only after reading that there is none. Concurrent transactions write different
// rows, so only the validation of their reads prevents write skew. The shifts
// are read by key, and the seats by a range scan.
type skewWorkload struct{}

const shiftCount = 3

func readShifts(r *router, executor txn.Executor) (map[rowID]int64, error) {
	rows := map[rowID]int64{}
	for seller := range int64(shiftCount) {
		id := rowID{table: "shifts", seller: seller}
		value, err := r.readValue(executor, id)
		if err != nil {
			return nil, err
		}
		if value != absent {
			rows[id] = value
		}
	}
	return rows, nil
}

func (skewWorkload) runStep(r *router) bool {
	transaction := r.client.Begin()
	var rows map[rowID]int64
	var err error
	newID := rowID{table: "shifts", seller: rand.Int64N(shiftCount)}
	if rand.IntN(2) == 0 {
		rows, err = readShifts(r, transaction)
	} else {
		newID = rowID{table: "seats", seller: hotSeller, id: rand.Int64N(1000)}
		rows, err = r.scanTable(transaction, "seats", hotSeller)
	}
	if err == nil {
		mutation := r.newMutation(kvclient.Replace, newID, 1)
		if len(rows) > 0 {
			mutation = r.newMutation(kvclient.Delete, slices.Collect(maps.Keys(rows))[0], 0)
		}
		_, err = transaction.Mutate(context.Background(), mutation)
	}
	if err == nil {
		err = transaction.Commit(context.Background())
	}
	if err == nil && len(rows) > 1 {
		failf("write skew: a committed transaction read %v, expected at most one row", rows)
	}
	return r.classify(err) == acknowledged
}

func (skewWorkload) verify(r *router) {
	for _, table := range []string{"shifts", "seats"} {
		if rows := r.scanAll(table); len(rows) > 1 {
			failf("write skew: %s has %v, expected at most one row", table, rows)
		}
	}
}
