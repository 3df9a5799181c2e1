package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/tool/history"
)

const (
	// lookupCount scanned orders are also read by key.
	lookupCount       = 5000
	lookupParallelism = 512
	// A scan's deadline moves forward after this many rows.
	scanProgressRows = 4096
)

// Verify scans both tables and checks the whole history. The database must be
// available. An error means that there is no verdict.
func (r *Run) Verify(ctx context.Context) (*Result, error) {
	fmt.Fprintln(r.config.Output, "checking answers")
	h := &r.scanned
	h.ScanStart = r.getElapsed()
	w := r.workers[0]
	if err := w.retrySetupStep(ctx, func() error { return w.scanTables(ctx, h) }); err != nil {
		return nil, fmt.Errorf("final scan: %w", err)
	}
	if err := w.rereadLateOrders(ctx, h); err != nil {
		return nil, fmt.Errorf("read after the final scan: %w", err)
	}
	if err := r.lookUpSample(ctx, h); err != nil {
		return nil, fmt.Errorf("read after the final scan: %w", err)
	}
	h = r.GetHistory()
	r.result.Violations = h.Check()
	r.result.Checked = countChecked(h)
	r.result.summarize()
	if r.result.Violations.CountViolations() > 0 {
		return &r.result, nil
	}
	return &r.result, r.saveState()
}

func (r *Run) resetScan(h *history.Orders) {
	h.Scan, h.Findings = make([][]history.ScannedOrder, len(r.generator.sellers)), history.Report{}
	for seller := range h.Scan {
		// Sequence 0 is read even if it was never issued.
		h.Scan[seller] = make([]history.ScannedOrder, max(r.generator.sellers[seller].issuedCount.Load(), 1))
	}
}

// scanTables replaces h.Scan and h.Findings. It scans the orders first.
func (w *worker) scanTables(ctx context.Context, h *history.Orders) error {
	r := w.run
	if r.config.SkipsFullScan {
		return r.readWrittenOrders(ctx, h)
	}
	r.resetScan(h)
	rowCount := 0
	// locateRow returns nil for a row that this shard does not check.
	locateRow := func(key OrderKey, isValid bool, row any) *history.ScannedOrder {
		if rowCount++; ctx.Err() != nil {
			w.client.SetDeadline(time.Now())
		} else if rowCount%scanProgressRows == 0 {
			w.client.SetDeadline(time.Now().Add(setupTimeout))
		}
		issued, isIssued := r.toIssuedKey(key)
		switch {
		case r.dataset.isForeign(key):
			return nil
		case !isIssued:
			h.Findings.Addf(history.Misplaced, "the final scan returned %+.80v, whose key was never written", row)
			return nil
		case !isValid:
			h.Findings.Addf(history.WrongValue, "the final scan returned %+.80v, which differs from what was written", row)
		}
		return &h.Scan[issued.Seller][issued.Sequence]
	}
	err := w.client.ScanOrders(r.config.Shard, func(order *Order) {
		if scanned := locateRow(order.OrderKey, r.dataset.isValidOrder(order), order); scanned != nil {
			w.addScannedOrder(scanned, order)
		}
	})
	if err != nil {
		return err
	}
	return w.client.ScanItems(r.config.Shard, func(item *Item) {
		if scanned := locateRow(item.OrderKey, true, item); scanned != nil {
			w.addScannedItem(scanned, item, &h.Findings)
		}
	})
}

func (w *worker) addScannedItem(scanned *history.ScannedOrder, item *Item, findings *history.Report) {
	switch amendCount := w.run.dataset.countItemAmends(item); {
	case !w.run.dataset.isValidItem(item, amendCount):
		findings.Addf(history.WrongValue, "the final scan returned %+v, which differs from what was written", *item)
	case scanned.ItemRowCount > 0 && scanned.ItemAmendCount != uint16(amendCount):
		findings.Addf(history.IncompleteOrder, "the final scan returned %+v after %d amends, and another item after %d",
			*item, amendCount, scanned.ItemAmendCount)
	default:
		scanned.ItemAmendCount = uint16(amendCount)
	}
	scanned.ItemRowCount = min(scanned.ItemRowCount, math.MaxUint8-1) + 1
	scanned.ItemMask |= 1 << (item.Index & 7)
}

func (w *worker) addScannedOrder(scanned *history.ScannedOrder, order *Order) {
	scanned.RowCount = min(scanned.RowCount, math.MaxUint8-1) + 1
	scanned.Version, scanned.Token = int32(order.Version), uint32(order.Token)
	scanned.AmendCount = uint16(w.run.dataset.countAmends(order))
	scanned.ExpectedItemCount = uint8(w.run.dataset.countItems(order.OrderKey))
}

// rereadLateOrders completes h.Scan for the place and delete requests of unknown
// outcome that took effect between the scan of the orders and that of the items.
func (w *worker) rereadLateOrders(ctx context.Context, h *history.Orders) error {
	for _, other := range w.run.workers {
		for _, chunk := range other.chunks {
			for _, operation := range chunk {
				scanned := &h.Scan[operation.Key.Seller][operation.Key.Sequence]
				isLatePlace := operation.Kind == history.Place && scanned.RowCount == 0 && scanned.ItemMask != 0
				isLateDelete := operation.Kind == history.Delete && scanned.RowCount == 1 && scanned.ItemMask == 0
				if operation.Outcome != history.Unknown || !isLatePlace && !isLateDelete {
					continue
				}
				if _, err := w.lookUpOrder(ctx, operation.Key); err != nil {
					return err
				}
				if isLateDelete && len(w.orders) == 0 {
					*scanned = history.ScannedOrder{}
				} else if isLatePlace && len(w.orders) > 0 && w.checkContent(&w.orders[0]) {
					w.addScannedOrder(scanned, &w.orders[0])
				}
			}
		}
	}
	return nil
}

// lookUpOrder reads key into w.orders.
func (w *worker) lookUpOrder(ctx context.Context, key history.Key) (history.Operation, error) {
	operation := history.Operation{Key: key, Start: w.run.getElapsed()}
	err := w.retrySetupStep(ctx, func() error {
		w.orders = w.orders[:0]
		return w.client.ReadOrder(w.run.dataset.toOrderKey(key), w.visitOrder)
	})
	operation.End = w.run.getElapsed()
	return operation, err
}

// lookUpSample reads a uniform sample of the scanned orders by key, which finds
// rows that are stored where their key does not lead.
func (r *Run) lookUpSample(ctx context.Context, h *history.Orders) error {
	probability := lookupCount / float64(max(countChecked(h).Orders, 1))
	var keys []history.Key
	random := rand.New(rand.NewPCG(r.config.Workload.Seed, 0))
	for seller, orders := range h.Scan {
		for sequence, scanned := range orders {
			if scanned.RowCount > 0 && random.Float64() < probability {
				keys = append(keys, history.Key{Seller: uint32(seller), Sequence: uint32(sequence)})
			}
		}
	}
	return r.visitKeys(ctx, keys, func(w *worker, key history.Key) error {
		operation, err := w.lookUpOrder(ctx, key)
		if err == nil {
			w.recordRead(operation, history.Lookup)
		}
		return err
	})
}

// visitKeys divides keys among the workers.
func (r *Run) visitKeys(ctx context.Context, keys []history.Key, visit func(*worker, history.Key) error) error {
	workers := r.workers[:min(len(r.workers), lookupParallelism)]
	group, ctx := errgroup.WithContext(ctx)
	for offset, w := range workers {
		group.Go(func() (err error) {
			for index := offset; index < len(keys) && err == nil; index += len(workers) {
				err = cmp.Or(visit(w, keys[index]), ctx.Err())
			}
			return err
		})
	}
	return group.Wait()
}

func countChecked(h *history.Orders) CheckedCounts {
	counts := CheckedCounts{ContendedRows: len(h.Contended)}
	for _, chunk := range h.Operations {
		counts.Operations += len(chunk)
	}
	for _, orders := range h.Scan {
		for _, scanned := range orders {
			counts.Orders += int(scanned.RowCount)
			counts.Items += int(scanned.ItemRowCount)
		}
	}
	return counts
}
