package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/tool/history"
)

const (
	preloadParallelism = 32
	preloadBatchOrders = 128
	preloadBatchBytes  = 256 << 10
	// setupTimeout limits each step outside the load, with its retries.
	setupTimeout    = 2 * time.Minute
	setupRetryDelay = 100 * time.Millisecond
	// loadDecayTime is eight time constants of the stores' load counters.
	loadDecayTime = 8 * time.Second
)

// preloadBatch is count consecutive orders, in seller order, from first.
type preloadBatch struct {
	first history.Key
	count int
}

// preloadWithoutHotSplits keeps hot splits suspended, if Config.SuspendHotSplits is
// set, until the load of every shard's preload has decayed.
func (r *Run) preloadWithoutHotSplits(ctx context.Context) error {
	if r.config.SuspendHotSplits == nil {
		return r.preloadOrders(ctx)
	}
	resume, err := r.config.SuspendHotSplits(ctx)
	if err != nil {
		return err
	}
	if err = r.preloadOrders(ctx); err == nil {
		err = wait.Sleep(ctx, max(loadDecayTime, time.Until(r.config.StartAt.Add(-r.config.Settle-time.Second))))
	}
	return errors.Join(err, resume())
}

// preloadOrders inserts batches in random order, so that no seller gets more
// than its share of the preload at any time.
func (r *Run) preloadOrders(ctx context.Context) error {
	start := time.Now()
	batches, orderCount := r.planPreload()
	rand.New(rand.NewPCG(r.config.Workload.Seed, 0)).Shuffle(len(batches), func(i, j int) { batches[i], batches[j] = batches[j], batches[i] })
	fmt.Fprintf(r.config.Output, "preloading %d orders\n", orderCount)
	workers := r.workers[:min(len(r.workers), preloadParallelism)]
	group, ctx := errgroup.WithContext(ctx)
	for offset, w := range workers {
		group.Go(func() error {
			for index := offset; index < len(batches); index += len(workers) {
				if err := w.insertBatch(ctx, batches[index]); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Fprintf(r.config.Output, "preloaded in %.1fs\n", time.Since(start).Seconds())
	return nil
}

func (r *Run) planPreload() (batches []preloadBatch, orderCount int) {
	batchLength := min(preloadBatchOrders, preloadBatchBytes/((r.dataset.NoteBytes+r.dataset.MaxNoteBytes)/2+1))
	for seller, count := range r.generator.preloadCounts {
		for sequence := range count {
			if orderCount%batchLength == 0 {
				batches = append(batches, preloadBatch{first: history.Key{Seller: uint32(seller), Sequence: sequence}})
			}
			batches[len(batches)-1].count++
			orderCount++
		}
	}
	return batches, orderCount
}

func (w *worker) insertBatch(ctx context.Context, batch preloadBatch) error {
	w.orders, w.items = w.orders[:0], w.items[:0]
	for key := batch.first; len(w.orders) < batch.count; key.Sequence++ {
		for key.Sequence >= w.run.generator.preloadCounts[key.Seller] {
			key = history.Key{Seller: key.Seller + 1}
		}
		orderKey := w.run.dataset.toOrderKey(key)
		w.orders, w.items = append(w.orders, w.run.dataset.buildOrder(orderKey)), w.run.dataset.appendItems(w.items, orderKey)
	}
	mayBeApplied := false
	return w.retrySetupStep(ctx, func() error {
		err := w.client.InsertOrders(w.orders, w.items)
		if mayBeApplied && errors.Is(err, ErrDuplicate) {
			return nil // The batch is atomic, and the final scan verifies it.
		}
		mayBeApplied = mayBeApplied || errors.Is(err, ErrUnknown)
		return err
	})
}

// retrySetupStep repeats step after ErrRetryable and ErrUnknown.
func (w *worker) retrySetupStep(ctx context.Context, step func() error) error {
	deadline := time.Now().Add(setupTimeout)
	for ctx.Err() == nil {
		w.client.SetDeadline(deadline)
		err := step()
		if !errors.Is(err, ErrRetryable) && !errors.Is(err, ErrUnknown) || time.Now().After(deadline) {
			return err
		}
		time.Sleep(rand.N(setupRetryDelay))
	}
	return ctx.Err()
}
