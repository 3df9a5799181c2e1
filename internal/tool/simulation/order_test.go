package simulation

import (
	"context"
	"maps"
	"math/rand/v2"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// orderWorkload inserts each order with its items once, deletes some, and checks
// point reads and scans against what was acknowledged.
type orderWorkload struct{ orders []*order }

type order struct {
	id        rowID // The order's value is its item count.
	itemCount int64
	insertion outcome
	deletion  outcome // refused until a deletion is sent.
	// isKept forbids a deletion, after which a repeated insertion would succeed.
	isKept bool
}

func (o *order) listRowIDs() []rowID {
	ids := []rowID{o.id}
	for line := range o.itemCount {
		ids = append(ids, rowID{"items", o.id.seller, o.id.id, line})
	}
	return ids
}

func (w *orderWorkload) runStep(r *router) bool {
	choice := rand.IntN(20)
	if choice < 10 || len(w.orders) == 0 {
		return w.insertOrder(r, drawSeller()).insertion == acknowledged
	}
	// Recent orders are the likeliest to be lost.
	o := w.orders[len(w.orders)-1-rand.IntN(min(len(w.orders), chooseOne(5, 1<<30)))]
	switch {
	case choice < 11:
		o.deleteIfPresent(r)
		return o.deletion == acknowledged
	case choice < 12:
		return w.scanSeller(r, o.id.seller)
	case choice < 14:
		return w.listNewestOrders(r, o.id.seller)
	case choice < 15 && o.insertion == acknowledged && o.deletion == refused:
		return o.requireDuplicateKey(r)
	}
	return o.read(r)
}

func (w *orderWorkload) insertOrder(r *router, seller int64) *order {
	o := &order{id: rowID{table: "orders", seller: seller, id: int64(len(w.orders))}, itemCount: 1 + rand.Int64N(3), insertion: unknown, deletion: refused}
	w.orders = append(w.orders, o)
	o.insertion = o.write(r, kvclient.Insert)
	return o
}

func (o *order) deleteIfPresent(r *router) {
	if o.insertion == acknowledged && o.deletion == refused && !o.isKept {
		o.deletion = unknown
		o.deletion = o.write(r, kvclient.Delete)
	}
}

// requireDuplicateKey inserts a row of the order again, with another value.
func (o *order) requireDuplicateKey(r *router) bool {
	o.isKept = true
	id := chooseOne(o.listRowIDs()...)
	_, err := r.client.Mutate(context.Background(), r.newMutation(kvclient.Insert, id, -1))
	isDuplicate := sqlerror.HasCode(err, sqlerror.DuplicateKey)
	if !isDuplicate && r.classify(err) == acknowledged {
		failf("row %v was inserted a second time", id)
	}
	return isDuplicate
}

func (o *order) write(r *router, kind protocol.MutationKind) outcome {
	var mutations []kvclient.Mutation
	for _, id := range o.listRowIDs() {
		mutations = append(mutations, r.newMutation(kind, id, o.itemCount))
	}
	result, err := r.client.Mutate(context.Background(), mutations...)
	if err == nil && int(result.AffectedRows) != len(mutations) {
		failf("%v of order %v affected %d rows, expected %d", kind, o.id, result.AffectedRows, len(mutations))
	}
	return r.classify(err)
}

func (o *order) read(r *router) bool {
	before := *o
	value, err := r.readValue(r.client, chooseOne(o.listRowIDs()...))
	if err == nil {
		o.requirePresence(before, value != absent)
	}
	return r.classify(err) == acknowledged
}

// requirePresence checks a read that began when the order's state was before.
func (o *order) requirePresence(before order, isPresent bool) {
	mustBePresent := before.insertion == acknowledged && o.deletion == refused
	mustBeAbsent := o.insertion == refused || before.deletion == acknowledged
	if isPresent && mustBeAbsent || !isPresent && mustBePresent {
		failf("order %v: present = %t, but its insertion is %s and its deletion is %s", o.id, isPresent, o.insertion, o.deletion)
	}
}

func (w *orderWorkload) copyOrders(seller int64) (copies []order) {
	for _, o := range w.orders {
		if o.id.seller == seller {
			copies = append(copies, *o)
		}
	}
	return copies
}

func (w *orderWorkload) listNewestOrders(r *router, seller int64) bool {
	before := w.copyOrders(seller)
	rows, minID, err := r.listNewestRows("orders", seller)
	for _, o := range before {
		if _, isPresent := rows[o.id]; err == nil && o.id.id >= minID {
			w.orders[o.id.id].requirePresence(o, isPresent)
		}
	}
	return r.classify(err) == acknowledged
}

func (w *orderWorkload) scanSeller(r *router, seller int64) bool {
	before := w.copyOrders(seller)
	schema := r.getSchema("orders")
	index := schema.Primary
	if len(schema.Indexes) > 0 && schema.Table.Indexes[0].Public {
		index = schema.Indexes[0]
	}
	rows, err := r.scanRows(r.client, schema, index, seller)
	if err == nil {
		for _, o := range before {
			_, isPresent := rows[o.id]
			w.orders[o.id.id].requirePresence(o, isPresent)
		}
	}
	return r.classify(err) == acknowledged
}

func (w *orderWorkload) verify(r *router) {
	// A transaction gives both scans one state, although a write of unknown
	// outcome may still be applied.
	var rows map[rowID]int64
	waitUntil("scan the orders", recoveryTimeout, func() (err error) {
		rows, err = r.scanTablesAtomically("orders", "items")
		return err
	})
	for _, o := range w.orders {
		_, isPresent := rows[o.id]
		o.requirePresence(*o, isPresent)
		for _, id := range o.listRowIDs() {
			if (rows[id] == o.itemCount) != isPresent {
				failf("row %v has value %d, but its order of %d items has present = %t", id, rows[id], o.itemCount, isPresent)
			}
			delete(rows, id)
		}
	}
	if len(rows) > 0 {
		failf("rows that no client wrote: %v", rows)
	}
}

func (r *router) scanTablesAtomically(tables ...string) (map[rowID]int64, error) {
	transaction, allRows := r.client.Begin(), map[rowID]int64{}
	for _, table := range tables {
		rows, err := r.scanTable(transaction, table)
		if r.classify(err) != acknowledged {
			return nil, err
		}
		maps.Copy(allRows, rows)
	}
	err := transaction.Commit(context.Background())
	r.classify(err)
	return allRows, err
}
