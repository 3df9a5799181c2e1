package bench

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/tool/history"
)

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

// recordItems checks that w.items holds all items of the order, after equally many amends, or none.
func (w *worker) recordItems(operation history.Operation) {
	data := w.run.dataset
	operation.Kind, operation.Version = history.ReadItems, history.Absent
	if len(w.items) > 0 {
		var buffer [MaxItemCount]Item
		expected := data.appendItems(buffer[:0], data.toOrderKey(operation.Key))
		operation.Version = int32(uint16(data.countItemAmends(&w.items[0])))
		for index := range expected {
			expected[index].Quantity += int64(operation.Version)
		}
		if !slices.Equal(w.items, expected) {
			w.findings.Addf(history.IncompleteOrder, "%s: a read at %s returned items %v, expected %v",
				operation.Key, operation.Start, w.items, slices.Clone(expected))
			return
		}
	}
	w.appendOperation(operation)
}

// recordRowCounts checks that a committed transaction changed an order with all its items, or nothing.
func (w *worker) recordRowCounts(operation *history.Operation, counts RowCounts) {
	data := w.run.dataset
	if expected := (RowCounts{1, int64(data.countItems(data.toOrderKey(operation.Key)))}); counts == (RowCounts{}) {
		operation.Version = history.Absent
	} else if counts != expected {
		w.findings.Addf(history.IncompleteOrder, "%s: a transaction at %s changed %+v, expected %+v or no row",
			operation.Key, operation.Start, counts, expected)
	}
}
