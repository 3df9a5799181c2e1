package bench

import (
	"iter"
	"math"

	"github.com/hotsplit/hotsplit/internal/tool/history"
)

const (
	// maxLaterPage is the largest number of pages that a list skips.
	maxLaterPage = 4
	// maxSelectivity is the largest fraction of the orders that a filter matches.
	maxSelectivity = 0.5
	// maxListGap limits the rows that one gap in a list adds to the history.
	maxListGap = 2 * maxLaterPage * maxListLimit
)

// listShape holds the parameters of a list request. Zero values are unused.
type listShape struct {
	// Only sequences below endSequence are listed.
	endSequence   uint32
	totalBelow    uint32
	limit, offset uint16
	isIndexed     bool
}

// drawListShape draws each property of a list independently.
func (g *generator) drawListShape(seller uint32) listShape {
	w := g.workload
	shape := listShape{
		limit:     uint16(w.ListLimit + g.random.IntN(max(w.MaxListLimit-w.ListLimit, 0)+1)),
		isIndexed: w.RandomIDs || g.random.Float64() < w.ListIndexShare,
	}
	selectivity := 1.0
	if g.random.Float64() < w.ListFilterShare {
		selectivity = maxSelectivity * math.Pow(w.MinSelectivity/maxSelectivity, g.random.Float64())
		shape.totalBelow = uint32(math.Ceil(selectivity * maxTotalCents))
	}
	if g.random.Float64() < w.ListPageShare {
		skippedCount := shape.limit * uint16(1+g.random.IntN(maxLaterPage))
		if g.random.IntN(2) == 0 {
			shape.offset = skippedCount
		} else {
			end := float64(g.sellers[seller].acknowledgedEnd.Load())
			shape.endSequence = uint32(max(end-float64(skippedCount)/selectivity, end/2, 1))
		}
	}
	return shape
}

func (d *dataset) buildListQuery(seller uint32, shape listShape) ListQuery {
	query := ListQuery{
		SellerID: int64(seller), Limit: int(shape.limit), Offset: int(shape.offset),
		ByCreatedAt: shape.isIndexed, TotalBelow: int64(shape.totalBelow),
	}
	if shape.endSequence > 0 {
		query.Before = d.toSerial(shape.endSequence)
		if shape.isIndexed {
			query.Before += firstCreatedAt
		}
	}
	return query
}

func (q *ListQuery) getSortValue(order *Order) int64 {
	if q.ByCreatedAt {
		return order.CreatedAt
	}
	return order.OrderID
}

func (q *ListQuery) matchesOrder(order *Order) bool {
	return (q.Before == 0 || q.getSortValue(order) < q.Before) && (q.TotalBelow == 0 || order.TotalCents < q.TotalBelow)
}

// iterateGap yields, descending, up to maxListGap own sequences in [start, end) that pass the filter.
func (d *dataset) iterateGap(query *ListQuery, start, end int64) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for sequence, count := end-1, 0; sequence >= max(start, 0) && count < maxListGap; sequence-- {
			key := history.Key{Seller: uint32(query.SellerID), Sequence: uint32(sequence)}
			if query.TotalBelow == 0 || d.getFirstTotal(d.toOrderKey(key)) < query.TotalBelow {
				if count++; !yield(key.Sequence) {
					return
				}
			}
		}
	}
}

// recordList records a list as one read for each own row that it returned, and
// one read of "no row" for each matching sequence below end or its first row that it omitted.
func (w *worker) recordList(operation history.Operation, query *ListQuery, end int64) {
	if !w.checkListRows(operation, query) {
		return
	}
	data := w.run.dataset
	if query.Offset > 0 {
		end = min(end, w.recordOffset(operation, query))
	} else if len(w.orders) > 0 {
		issuedCount := int64(w.run.generator.sellers[operation.Key.Seller].issuedCount.Load())
		end = max(end, min(data.toSequence(w.orders[0].OrderID), issuedCount))
	}
	operation.Kind = history.Read
	recordGap := func(start int64) {
		for sequence := range data.iterateGap(query, start, end) {
			operation.Key.Sequence, operation.Version, operation.Token = sequence, history.Absent, 0
			w.appendOperation(operation)
		}
		end = min(end, start)
	}
	for index := range w.orders {
		order := &w.orders[index]
		sequence := data.toSequence(order.OrderID)
		recordGap(sequence + 1)
		if !data.isForeign(order.OrderKey) {
			operation.Key.Sequence = uint32(sequence)
			operation.Version, operation.Token = int32(order.Version), uint32(order.Token)
			w.appendOperation(operation)
			end = min(end, sequence)
		}
	}
	if len(w.orders) < query.Limit {
		recordGap(0)
	}
}

// recordOffset records how many orders precede the first row of a list, and
// returns the lowest sequence that they can have.
func (w *worker) recordOffset(operation history.Operation, query *ListQuery) int64 {
	data := w.run.dataset
	count := history.Count{Start: operation.Start, End: operation.End, Seller: operation.Key.Seller, Max: query.Offset}
	start := int64(0)
	if len(w.orders) > 0 {
		start = data.toSequence(w.orders[0].OrderID) + 1
	}
	issuedCount := w.run.generator.sellers[count.Seller].issuedCount.Load()
	for sequence := range data.iterateGap(query, start, int64(issuedCount)) {
		count.Sequences = append(count.Sequences, sequence)
	}
	if len(w.orders) > 0 && data.shard.Count == 1 && len(count.Sequences) < maxListGap {
		count.Min = query.Offset
	}
	w.counts = append(w.counts, count)
	return start
}

func (w *worker) checkListRows(operation history.Operation, query *ListQuery) bool {
	for index := range w.orders {
		order := &w.orders[index]
		_, isIssued := w.run.toIssuedKey(order.OrderKey)
		category := history.WrongValue
		switch {
		case order.SellerID != query.SellerID || !isIssued && !w.run.dataset.isForeign(order.OrderKey):
			category = history.Misplaced
		case index > 0 && order.OrderID == w.orders[index-1].OrderID:
			category = history.Doubled
		case index > 0 && order.CreatedAt > w.orders[index-1].CreatedAt:
		case index >= query.Limit || !query.matchesOrder(order):
		case !w.checkContent(order):
			return false
		default:
			continue
		}
		w.findings.Addf(
			category,
			"the list %+v at %s returned %+v as row %d",
			*query,
			operation.Start,
			order.OrderKey,
			index,
		)
		return false
	}
	return true
}
