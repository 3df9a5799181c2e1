package bench

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/history"
)

// maxListGap limits the absent rows that one gap in a list adds to the history.
const maxListGap = 1000

// recordRead records w.orders as the answer to a read of operation.Key.
func (w *worker) recordRead(operation history.Operation, kind history.Kind) {
	operation.Kind, operation.Version = kind, history.Absent
	switch {
	case len(w.orders) == 0:
		w.appendOperation(operation)
	case len(w.orders) > 1:
		w.findings.Addf(history.Doubled, "%s: a read at %s returned %d rows", operation.Key, operation.Start, len(w.orders))
	case w.orders[0].OrderKey != w.run.dataset.toOrderKey(operation.Key):
		w.findings.Addf(history.Misplaced, "%s: a read at %s returned %+v", operation.Key, operation.Start, w.orders[0].OrderKey)
	case w.checkContent(&w.orders[0]):
		operation.Version, operation.Token = int32(w.orders[0].Version), uint32(w.orders[0].Token)
		w.appendOperation(operation)
	}
}

func (w *worker) checkContent(order *Order) bool {
	isValid := w.run.dataset.isValidOrder(order)
	if !isValid {
		w.findings.Addf(history.WrongValue, "got %+.80v, expected %+.80v", *order, w.run.dataset.buildOrder(order.OrderKey))
	}
	return isValid
}

// recordItems checks that w.items holds all items of the order, or none.
func (w *worker) recordItems(operation history.Operation) {
	var buffer [MaxItemCount]Item
	expected := w.run.dataset.appendItems(buffer[:0], w.run.dataset.toOrderKey(operation.Key))
	operation.Kind = history.ReadItems
	if len(w.items) == 0 {
		operation.Version = history.Absent
	} else if !slices.Equal(w.items, expected) {
		w.findings.Addf(history.IncompleteOrder, "%s: a read at %s returned items %v, expected %v", operation.Key, operation.Start, w.items, slices.Clone(expected))
		return
	}
	w.appendOperation(operation)
}

// recordList records a list as one read for each own row that it returned, and
// one read of "no row" for each sequence below acknowledgedEnd that it skipped.
func (w *worker) recordList(operation history.Operation, acknowledgedEnd uint32) {
	if !w.checkListShape(operation) {
		return
	}
	data := w.run.dataset
	operation.Kind = history.Read
	nextSequence := int64(acknowledgedEnd) - 1
	recordGap := func(lastSkipped int64) {
		for count := 0; nextSequence >= max(lastSkipped, 0) && count < maxListGap; count++ {
			operation.Key.Sequence, operation.Version, operation.Token = uint32(nextSequence), history.Absent, 0
			w.appendOperation(operation)
			nextSequence--
		}
	}
	for index := range w.orders {
		order := &w.orders[index]
		sequence := data.toSequence(order.OrderID)
		recordGap(sequence + 1)
		nextSequence = min(nextSequence, sequence)
		if !data.isForeign(order.OrderKey) {
			operation.Key.Sequence, operation.Version, operation.Token = uint32(sequence), int32(order.Version), uint32(order.Token)
			w.appendOperation(operation)
			nextSequence = min(nextSequence, sequence-1)
		}
	}
	if len(w.orders) < w.run.config.Workload.ListLimit {
		recordGap(0)
	}
}

func (w *worker) checkListShape(operation history.Operation) bool {
	seller := operation.Key.Seller
	for index := range w.orders {
		order := &w.orders[index]
		_, isIssued := w.run.toIssuedKey(order.OrderKey)
		category := history.WrongValue
		switch {
		case order.SellerID != int64(seller) || !isIssued && !w.run.dataset.isForeign(order.OrderKey):
			category = history.Misplaced
		case index > 0 && order.OrderID == w.orders[index-1].OrderID:
			category = history.Doubled
		case index > 0 && order.OrderID > w.orders[index-1].OrderID || index >= w.run.config.Workload.ListLimit:
		case !w.checkContent(order):
			return false
		default:
			continue
		}
		w.findings.Addf(category, "seller %d: a list at %s returned %+v as row %d", seller, operation.Start, order.OrderKey, index)
		return false
	}
	return true
}
