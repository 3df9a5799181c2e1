package simulation

import (
	"context"
	"math/rand/v2"
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
)

const productCount = 3

// checkoutWorkload counts the sales of a few products under every kind of row lock. Each
// purchase also inserts a row, so the final rows show which purchases were applied.
type checkoutWorkload struct {
	// isWellBehaved keeps clients from losing locks, and from locking rows in an order that can deadlock.
	isWellBehaved bool
	// onlyIncrements makes each purchase a cart of two or three increments, which prepare in batches.
	onlyIncrements bool
	isLoaded       bool
	purchases      []*purchase
	// minCounts holds a lower bound on each product's count, from the purchases that have ended.
	minCounts          [productCount]int64
	acknowledgedCounts [productCount]int64
}

// purchase adds 1 to the count of each of its products.
type purchase struct {
	id       rowID
	products []int
	// seenCounts holds, by product, the count before this purchase, if the client learned it.
	seenCounts  map[int]int64
	outcome     outcome
	isPipelined bool
}

func getProductID(product int) rowID {
	return rowID{table: "products", seller: max(hotSeller, int64(product)), id: int64(product)}
}

// loadProducts runs with the first step, so that a scenario without clients has no products.
func (w *checkoutWorkload) loadProducts(r *router) bool {
	for product := 0; product < productCount && !w.isLoaded; product++ {
		_, err := r.client.Mutate(context.Background(), r.newMutation(kvclient.InsertIgnore, getProductID(product), 0))
		if r.classify(err) != acknowledged {
			return false
		}
	}
	w.isLoaded = true
	return true
}

func (w *checkoutWorkload) runStep(r *router) bool {
	if !w.loadProducts(r) {
		return false
	}
	p := &purchase{
		id: rowID{table: "purchases", seller: hotSeller, id: int64(len(w.purchases))}, outcome: unknown,
		products: chooseOne([]int{0}, []int{0}, []int{0, 1}, []int{0, 2}), seenCounts: map[int]int64{},
		isPipelined: rand.IntN(2) == 0,
	}
	if !w.isWellBehaved && rand.IntN(4) == 0 {
		p.products = rand.Perm(productCount)[:2]
	}
	if w.onlyIncrements {
		p.products = rand.Perm(productCount)[rand.IntN(2):]
	}
	w.purchases = append(w.purchases, p)
	minCounts := w.minCounts
	if rand.IntN(6) == 0 && len(p.products) == 1 {
		_, err := r.client.Mutate(context.Background(),
			r.newMutation(kvclient.Update, getProductID(0), 1), r.newMutation(kvclient.Insert, p.id, 0))
		p.outcome = r.classify(err)
	} else {
		p.outcome = r.classify(w.runTransaction(r, p))
	}
	for _, product := range p.products {
		seen, isSeen := p.seenCounts[product]
		if p.outcome == acknowledged && isSeen && seen < minCounts[product] {
			failf("purchase %+v committed, but product %d was at %d before it began", *p, product, minCounts[product])
		} else if p.outcome == acknowledged {
			w.acknowledgedCounts[product]++
			w.minCounts[product] = max(w.minCounts[product], seen+1, minCounts[product]+1, w.acknowledgedCounts[product])
		}
	}
	return p.outcome == acknowledged
}

func (w *checkoutWorkload) runTransaction(r *router, p *purchase) error {
	transaction := r.client.Begin()
	defer transaction.Rollback()
	transaction.SetOptions(
		txn.TransactionOptions{LocksRows: true, ChecksInserts: true, PipelinesLocks: p.isPipelined},
	)
	var steps []func() error
	addWrite := func(kind protocol.MutationKind, id rowID, getValue func() int64) {
		steps = append(steps, func() error {
			_, err := transaction.Mutate(context.Background(), r.newMutation(kind, id, getValue()))
			return err
		})
	}
	for _, product := range p.products {
		addRead := func(ownIncrement int64) {
			steps = append(steps, func() error {
				count, err := r.readForUpdate(transaction, getProductID(product))
				p.seenCounts[product] = count - ownIncrement
				return err
			})
		}
		if w.onlyIncrements {
			addWrite(kvclient.Update, getProductID(product), func() int64 { return 1 })
		} else if rand.IntN(2) == 0 {
			addRead(0)
			addWrite(kvclient.Put, getProductID(product), func() int64 { return p.seenCounts[product] + 1 })
		} else if addWrite(kvclient.Update, getProductID(product), func() int64 { return 1 }); rand.IntN(3) == 0 {
			addRead(1)
		}
	}
	addWrite(kvclient.Insert, p.id, func() int64 { return 0 })
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
		if !w.isWellBehaved && rand.IntN(5) == 0 {
			r.loseLocks(transaction, chooseOne(p.id, getProductID(chooseOne(p.products...))))
		}
	}
	return transaction.Commit(context.Background())
}

// checkPlainRead reads a count without a lock. It must include every purchase and every read that has ended.
func (w *checkoutWorkload) checkPlainRead(r *router) {
	product := rand.IntN(productCount)
	minCount, wasLoaded := w.minCounts[product], w.isLoaded
	count, err := r.readValue(r.client, getProductID(product))
	switch {
	case err != nil && w.isWellBehaved:
		failf("a read of product %d failed without a fault: %v", product, err)
	case r.classify(err) != acknowledged || !wasLoaded:
	case count < minCount:
		failf("a read of product %d returned %d, but the count was %d before it began", product, count, minCount)
	default:
		w.minCounts[product] = max(w.minCounts[product], count)
	}
}

// readForUpdate locks a row by its key or through a scan.
func (r *router) readForUpdate(transaction *txn.Transaction, id rowID) (int64, error) {
	reader, schema := transaction.NewReader(txn.ReadOptions{Lock: txn.ForUpdate}), r.getSchema(id.table)
	if rand.IntN(4) > 0 {
		return r.readValue(reader, id)
	}
	keys := schema.NewRange(schema.Primary, id.buildRow(0)[:2], rowcodec.Bound{}, rowcodec.Bound{})
	ranges := []rowcodec.Range{keys}
	if rand.IntN(2) == 0 { // The row's range is then read ahead.
		absentID := rowID{table: id.table, seller: id.seller, id: -1}
		ranges = []rowcodec.Range{schema.NewRange(schema.Primary, absentID.buildRow(0)[:2], rowcodec.Bound{}, rowcodec.Bound{}), keys}
	}
	rows, err := r.scanRanges(reader, schema, ranges)
	return rows[id], err
}

// loseLocks makes the stores drop the locks of transaction in the partition of id, unknown to
// its router. The delay lets that happen during any later step, and during the commit.
func (r *router) loseLocks(transaction *txn.Transaction, id rowID) {
	locks := reflect.ValueOf(transaction).Elem().FieldByName("locks")
	if locks.IsNil() {
		return
	}
	request := &protocol.LockRequest{
		Action: protocol.LockRequest_RELEASE, Owner: locks.Elem().FieldByName("owner").Uint(), Keys: [][]byte{r.encodeKey(id)},
	}
	r.cluster.counts["lost-locks"]++
	go func() {
		pool := transport.NewPool(r.host)
		defer pool.Close()
		time.Sleep(rand.N(5 * time.Millisecond))
		for _, n := range r.cluster.stores {
			pool.Send(transport.Target{Address: n.address}, protocol.MethodLock, request)
		}
		time.Sleep(50 * time.Millisecond)
	}()
	time.Sleep(chooseOne(0, rand.N(50*time.Millisecond)))
}

func (w *checkoutWorkload) verify(r *router) {
	var rows map[rowID]int64
	waitUntil("scan the purchases", recoveryTimeout, func() (err error) {
		rows, err = r.scanTablesAtomically("products", "purchases")
		return err
	})
	var counts [productCount]int64
	isSeen := map[[2]int64]bool{}
	for _, p := range w.purchases {
		_, isApplied := rows[p.id]
		for product, seen := range p.seenCounts {
			if !p.isPipelined && seen > rows[getProductID(product)] {
				failf("purchase %+v read a count that was never committed", *p)
			}
		}
		if p.outcome != unknown && isApplied != (p.outcome == acknowledged) {
			failf("purchase %+v: applied = %t", *p, isApplied)
		} else if !isApplied {
			continue
		}
		for _, product := range p.products {
			counts[product]++
		}
		for product, seen := range p.seenCounts {
			observation := [2]int64{int64(product), seen}
			if isSeen[observation] || seen >= rows[getProductID(product)] {
				failf("purchase %+v committed on a count that another one also saw, or that never existed", *p)
			}
			isSeen[observation] = true
		}
	}
	for product, count := range counts {
		if actual := rows[getProductID(product)]; actual != count {
			failf("product %d has the count %d after %d purchases", product, actual, count)
		}
	}
}

// runContendedCheckouts runs many buyers while their partitions split, merge and move.
func runContendedCheckouts(isWellBehaved, onlyIncrements bool) {
	const clientCount, reshapeCount = 12, 12
	options := newDefaultOptions()
	options.storeCount, options.partitionCount = 5, 1
	c := startCluster(options)
	w, isDone := c.workloads.checkouts, false
	w.isWellBehaved, w.onlyIncrements = isWellBehaved, onlyIncrements
	// A client's INSERT IGNORE of a product would queue between the increments, and let carts in opposite orders deadlock.
	if isWellBehaved && onlyIncrements && !w.loadProducts(c.routers[0].current.router) {
		failf("loading the products failed without a fault: %v", c.workloads.lastError)
	}
	var clients sync.WaitGroup
	clients.Go(func() {
		for ; !isDone; time.Sleep(rand.N(20 * time.Millisecond)) {
			w.checkPlainRead(c.routers[0].current.router)
		}
	})
	for index := range clientCount {
		clients.Go(func() {
			for r := c.routers[index%len(c.routers)].current.router; !isDone; {
				if !w.runStep(r) && isWellBehaved {
					failf("a checkout failed without a fault: %v", c.workloads.lastError)
				}
			}
		})
	}
	for step := range reshapeCount {
		time.Sleep(rand.N(100 * time.Millisecond))
		partitions := c.listPartitions()
		position := rand.IntN(len(partitions))
		partitionID := partitions[position].Route.Partition.PartitionId
		request := newMoveRequest(partitionID, chooseOne(c.stores...))
		if step == reshapeCount/2 {
			request = c.newHotSplitRequest(hotSeller, 2)
		} else if position > 0 && rand.IntN(3) == 0 {
			request = newMergeRequest(partitions[position-1].Route.Partition.PartitionId, partitionID)
		}
		logf("change the partitions: %v", c.changePartitions(request, stepTimeout))
	}
	isDone = true
	clients.Wait()
	c.verifyAndReport()
}

func TestLockQueuesFollowTheirRows(t *testing.T) {
	t.Parallel()
	runSeeds(t, 2, func() { runContendedCheckouts(true, false) })
}

func TestLostLocksCauseNoWrongResult(t *testing.T) {
	t.Parallel()
	runSeeds(t, 2, func() { runContendedCheckouts(false, false) })
}

func TestIncrementBatchesFollowTheirRows(t *testing.T) {
	t.Parallel()
	runSeeds(t, 2, func() { runContendedCheckouts(true, true) })
}

func TestIncrementBatchesSurviveLostLocks(t *testing.T) {
	t.Parallel()
	runSeeds(t, 2, func() { runContendedCheckouts(false, true) })
}
