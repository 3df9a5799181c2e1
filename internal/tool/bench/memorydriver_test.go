package bench

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// memoryDriver is a correct database, except for the one defect that it is given.
// It answers some writes with ErrRetryable or ErrUnknown, truthfully.
type memoryDriver struct {
	defect  string
	latency time.Duration

	mu        sync.Mutex
	random    *rand.Rand
	scanCount int
	orders    map[int64]map[int64]Order // By seller id and order id.
	previous  map[OrderKey]Order
	items     map[OrderKey][]Item
}

func newMemoryDriver(defect string) *memoryDriver {
	return &memoryDriver{
		defect: defect, latency: time.Millisecond, random: rand.New(rand.NewPCG(1, 1)),
		orders: make(map[int64]map[int64]Order), previous: make(map[OrderKey]Order), items: make(map[OrderKey][]Item),
	}
}

func (d *memoryDriver) CreateSchema(context.Context) error { return nil }
func (d *memoryDriver) Connect(int) (Client, error)        { return &snapshotClient{d}, nil }
func (d *memoryDriver) SetDeadline(time.Time)              {}
func (d *memoryDriver) Close()                             {}

// lockForCall waits for half of the latency before and after the call's effect.
func (d *memoryDriver) lockForCall() (unlock func()) {
	time.Sleep(d.latency / 2)
	d.mu.Lock()
	return func() {
		d.mu.Unlock()
		time.Sleep(d.latency / 2)
	}
}

func (d *memoryDriver) hasDefect(name string) bool {
	return d.defect == name && d.random.IntN(10) == 0
}

// drawOutcome decides whether a write is applied and what its client is told.
func (d *memoryDriver) drawOutcome() (isApplied bool, err error) {
	switch draw := d.random.IntN(4000); {
	case d.hasDefect("refuses an applied write"):
		return true, ErrRetryable
	case d.hasDefect("acknowledges without applying"):
		return false, nil
	case draw < 2:
		return draw == 0, ErrUnknown
	case draw < 100:
		return false, ErrRetryable
	}
	return true, nil
}

func (d *memoryDriver) InsertOrders(orders []Order, items []Item) error {
	defer d.lockForCall()()
	if _, ok := d.orders[orders[0].SellerID][orders[0].OrderID]; ok {
		return ErrDuplicate
	}
	isApplied, err := true, error(nil)
	if len(orders) == 1 {
		isApplied, err = d.drawOutcome()
	}
	if !isApplied {
		return err
	}
	for _, order := range orders {
		if d.orders[order.SellerID] == nil {
			d.orders[order.SellerID] = make(map[int64]Order)
		}
		if d.hasDefect("corrupts a column") {
			order.TotalCents++
		}
		d.orders[order.SellerID][order.OrderID] = order
	}
	for _, item := range items {
		if !d.hasDefect("drops an item") {
			d.items[item.OrderKey] = append(d.items[item.OrderKey], item)
		}
	}
	return err
}

func (d *memoryDriver) UpdateOrder(key OrderKey, token int64) (bool, error) {
	defer d.lockForCall()()
	order, found := d.orders[key.SellerID][key.OrderID]
	isApplied, err := d.drawOutcome()
	if found && isApplied {
		d.previous[key] = order
		order.Version, order.Token = order.Version+1, token
		if d.hasDefect("applies an update twice") {
			order.Version++
		}
		d.orders[key.SellerID][key.OrderID] = order
	}
	return found, err
}

func (d *memoryDriver) ReadOrder(key OrderKey, visit func(*Order)) error {
	defer d.lockForCall()()
	order, found := d.orders[key.SellerID][key.OrderID]
	if previous, ok := d.previous[key]; ok && d.hasDefect("reads an old version") {
		order = previous
	}
	if found && (d.defect != "cannot find a row by key" || key.OrderID%50 != 20) {
		visit(&order)
	}
	return nil
}

func (d *memoryDriver) ReadItems(key OrderKey, visit func(*Item)) error {
	defer d.lockForCall()()
	for _, item := range d.items[key] {
		visit(&item)
	}
	return nil
}

func (d *memoryDriver) countRows(key OrderKey) RowCounts {
	if _, found := d.orders[key.SellerID][key.OrderID]; !found {
		return RowCounts{}
	}
	return RowCounts{1, int64(len(d.items[key]))}
}

func (d *memoryDriver) AmendOrder(key OrderKey, token int64) (RowCounts, error) {
	defer d.lockForCall()()
	isApplied, err := d.drawOutcome()
	if order, found := d.orders[key.SellerID][key.OrderID]; found && isApplied {
		order.Version, order.Token, order.BuyerID = order.Version+1, token, order.BuyerID+1
		d.orders[key.SellerID][key.OrderID] = order
		if !d.hasDefect("amends only the order") {
			for index := range d.items[key] {
				d.items[key][index].Quantity++
			}
		}
	}
	return d.countRows(key), err
}

func (d *memoryDriver) DeleteOrder(key OrderKey) (RowCounts, error) {
	defer d.lockForCall()()
	counts := d.countRows(key)
	isApplied, err := d.drawOutcome()
	if isApplied && !d.hasDefect("ignores a delete") {
		delete(d.orders[key.SellerID], key.OrderID)
		if !d.hasDefect("deletes only the order") {
			delete(d.items, key)
		}
	}
	return counts, err
}

func (d *memoryDriver) ListOrders(query ListQuery, visit func(*Order)) error {
	defer d.lockForCall()()
	switch {
	case d.hasDefect("ignores a filter"):
		query.TotalBelow = 0
	case d.hasDefect("narrows a filter"):
		query.TotalBelow /= 2
	case query.Offset > 0 && d.hasDefect("skips too many rows"):
		query.Offset++
	case query.Offset > 0 && d.hasDefect("skips too few rows"):
		query.Offset--
	}
	orders := slices.Collect(maps.Values(d.orders[query.SellerID]))
	orders = slices.DeleteFunc(orders, func(order Order) bool { return !query.matchesOrder(&order) })
	slices.SortFunc(orders, func(a, b Order) int { return cmp.Compare(query.getSortValue(&b), query.getSortValue(&a)) })
	orders = orders[min(query.Offset, len(orders)):]
	if len(orders) > 2 && d.hasDefect("skips a row in a list") {
		orders = slices.Delete(orders, 1, 2)
	}
	if len(orders) > 2 && d.hasDefect("reorders a list") {
		orders[0], orders[1] = orders[1], orders[0]
	}
	if d.hasDefect("returns an empty list") {
		orders = nil
	}
	for _, order := range orders[:min(query.Limit, len(orders))] {
		visit(&order)
	}
	return nil
}

func (d *memoryDriver) ScanOrders(_ Shard, visit func(*Order)) error {
	defer d.lockForCall()()
	d.scanCount++
	for _, orders := range d.orders {
		for _, order := range orders {
			if d.scanCount == 1 && d.hasDefect("skips a row in its first scan") {
				continue
			}
			if d.hasDefect("scans a row twice") {
				visit(&order)
			}
			if d.hasDefect("scans a row under another key") {
				visit(&Order{OrderKey: OrderKey{order.SellerID, order.OrderID + 1e9}})
			}
			visit(&order)
		}
	}
	return nil
}

func (d *memoryDriver) CountOrders(int) (count int64, _ error) {
	time.Sleep(200 * time.Millisecond)
	defer d.lockForCall()()
	for _, orders := range d.orders {
		count += int64(len(orders))
	}
	if d.hasDefect("counts a partition twice") {
		count += 1000
	} else if d.hasDefect("counts too few partitions") {
		count -= 1000
	}
	return count, nil
}

func (d *memoryDriver) ReadTotals(sellerID int64) (fromOrders, fromItems Totals, _ error) {
	unlock := d.lockForCall()
	fromOrders.OrderCount = int64(len(d.orders[sellerID]))
	unlock()
	time.Sleep(100 * time.Millisecond)
	defer d.lockForCall()()
	for key := range d.items {
		if key.SellerID == sellerID {
			fromItems.OrderCount++
		}
	}
	return fromOrders, fromItems, nil
}

// snapshotClient runs the reads of a snapshot on a copy of the rows.
type snapshotClient struct{ *memoryDriver }

func (c *snapshotClient) RunSnapshot(_ bool, body func() error) error {
	time.Sleep(200 * time.Millisecond)
	d, copied := c.memoryDriver, newMemoryDriver("")
	switch d.defect {
	case "has no snapshots":
		return body()
	case "refuses snapshots":
		return ErrRetryable
	}
	d.mu.Lock()
	for sellerID, orders := range d.orders {
		copied.orders[sellerID] = maps.Clone(orders)
	}
	for key, items := range d.items {
		copied.items[key] = slices.Clone(items)
	}
	d.mu.Unlock()
	c.memoryDriver = copied
	defer func() { c.memoryDriver = d }()
	return body()
}

func (d *memoryDriver) ScanItems(_ Shard, visit func(*Item)) error {
	defer d.lockForCall()()
	for _, items := range d.items {
		for _, item := range items {
			visit(&item)
		}
	}
	return nil
}
