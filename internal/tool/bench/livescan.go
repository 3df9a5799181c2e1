package bench

import (
	"context"
	"errors"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/tool/history"
)

// One in scanSampleInterval rows of a scan during the load is recorded as a read.
const scanSampleInterval = 16

// scanRepeatedly scans the orders every Config.ScanInterval until ctx ends.
func (w *worker) scanRepeatedly(ctx context.Context) {
	for scanIndex := uint32(0); wait.Sleep(ctx, w.run.config.ScanInterval) == nil; scanIndex++ {
		if err := w.scanDuringLoad(scanIndex); errors.Is(err, ErrMalformed) {
			w.findings.Addf(history.WrongValue, "a scan at %s: %v", w.run.getElapsed(), err)
		} else if err != nil {
			w.run.countError(err)
		}
	}
}

// scanDuringLoad checks that a scan that runs beside writes returns no order
// twice, and records the orders that it skips as reads of "no row".
func (w *worker) scanDuringLoad(scanIndex uint32) error {
	r := w.run
	acknowledgedEnds := make([]uint32, len(r.generator.sellers))
	for seller := range acknowledgedEnds {
		acknowledgedEnds[seller] = r.generator.sellers[seller].acknowledgedEnd.Load()
	}
	start := r.getElapsed()
	isReturned := make(map[history.Key]bool)
	var reads []history.Operation
	w.client.SetDeadline(time.Now().Add(r.config.RequestTimeout))
	err := w.client.ScanOrders(r.config.Shard, func(order *Order) {
		switch key, isIssued := r.toIssuedKey(order.OrderKey); {
		case r.dataset.isForeign(order.OrderKey):
		case !isIssued:
			w.findings.Addf(history.Misplaced, "a scan at %s returned %+v, which was never written", start, order.OrderKey)
		case isReturned[key]:
			w.findings.Addf(history.Doubled, "%s: a scan at %s returned the order twice", key, start)
		default:
			isReturned[key] = true
			if w.checkContent(order) && (key.Seller+key.Sequence+scanIndex)%scanSampleInterval == 0 {
				reads = append(reads, history.Operation{Key: key, Version: int32(order.Version), Token: uint32(order.Token)})
			}
		}
	})
	end := r.getElapsed()
	for seller := 0; seller < len(acknowledgedEnds) && err == nil; seller++ {
		for sequence := range acknowledgedEnds[seller] {
			if key := (history.Key{Seller: uint32(seller), Sequence: sequence}); !isReturned[key] {
				reads = append(reads, history.Operation{Key: key, Version: history.Absent})
			}
		}
	}
	for _, read := range reads {
		read.Kind, read.Start, read.End = history.Read, start, end
		w.appendOperation(read)
	}
	return err
}
