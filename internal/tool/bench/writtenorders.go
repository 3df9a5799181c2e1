package bench

import (
	"context"
	"maps"
	"slices"

	"github.com/hotsplit/hotsplit/internal/tool/history"
)

// readWrittenOrders fills h.Scan without a scan: it reads each order that a write of
// this run named, with its items, and takes the others to be in their initial state.
func (r *Run) readWrittenOrders(ctx context.Context, h *history.Orders) error {
	recorded := r.GetHistory()
	r.resetScan(h)
	for seller, orders := range h.Scan {
		for sequence := range orders {
			key := history.Key{Seller: uint32(seller), Sequence: uint32(sequence)}
			if initial := recorded.GetInitialState(key); initial.Version != history.Absent {
				itemCount := uint8(r.dataset.countItems(r.dataset.toOrderKey(key)))
				orders[sequence] = history.ScannedOrder{
					Version: initial.Version, Token: initial.Token, RowCount: 1,
					ItemRowCount: itemCount, ExpectedItemCount: itemCount, ItemMask: 1<<itemCount - 1,
					AmendCount: initial.AmendCount, ItemAmendCount: initial.AmendCount,
				}
			}
		}
	}
	isWritten := make(map[history.Key]bool)
	for _, chunk := range recorded.Operations {
		for _, operation := range chunk {
			if kind := operation.Kind; kind == history.Place || kind == history.Update || kind == history.Delete {
				isWritten[operation.Key] = true
			}
		}
	}
	return r.visitKeys(ctx, slices.Collect(maps.Keys(isWritten)), func(w *worker, key history.Key) error {
		if _, err := w.lookUpOrder(ctx, key); err != nil {
			return err
		}
		scanned := &h.Scan[key.Seller][key.Sequence]
		*scanned = history.ScannedOrder{}
		for index := range w.orders {
			w.checkContent(&w.orders[index])
			w.addScannedOrder(scanned, &w.orders[index])
		}
		err := w.retrySetupStep(ctx, func() error {
			w.items = w.items[:0]
			return w.client.ReadItems(r.dataset.toOrderKey(key), w.visitItem)
		})
		for index := range w.items {
			w.addScannedItem(scanned, &w.items[index], &w.findings)
		}
		return err
	})
}
