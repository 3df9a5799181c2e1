package spill

import (
	"context"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// This file sorts, writes and merges runs on a second goroutine, which is a task of the same scheduling class as the
// statement in its context. Options.Compare need not be safe for that, so a Sorter that has one uses no goroutine.

const (
	// queuedBlockCount is the number of merged blocks that wait for the consumer.
	queuedBlockCount = 2
	// backgroundMergeBytes covers those, the producer's and the consumer's. Each has at most two times BlockBytes.
	backgroundMergeBytes = (queuedBlockCount + 2) * 2 * BlockBytes
	// minBackgroundMergeBytes is the file size below which a goroutine saves too little.
	minBackgroundMergeBytes = 4 * BlockBytes
	stepsPerCheckpoint      = 64
)

// worker is a goroutine that works for a statement.
type worker struct {
	parent, statement *cpushare.Statement
	ctx               context.Context
	cancel            context.CancelFunc
	done              chan struct{}
	err               error // Valid once done is closed.
	stepCount         int
}

func newWorker(ctx context.Context) *worker {
	w := &worker{parent: cpushare.FindStatement(ctx), done: make(chan struct{})}
	w.statement = w.parent.Fork()
	w.ctx, w.cancel = context.WithCancel(ctx)
	return w
}

func (w *worker) start(run func() error) {
	go func() {
		defer close(w.done)
		defer w.statement.End()
		w.err = run()
	}()
}

// countStep is Options.OnStep for the goroutine of w.
func (w *worker) countStep() error {
	if w.stepCount++; w.stepCount%stepsPerCheckpoint != 0 {
		return nil
	}
	w.statement.CountSteps(stepsPerCheckpoint)
	return w.ctx.Err()
}

func (w *worker) waitForResult() error {
	defer w.cancel()
	w.parent.Pause()
	<-w.done
	return w.err
}

// StartFlush writes the buffer to disk in the background, while Append fills a second one.
// It first waits for the previous write. A later StartFlush, Flush or EndInput returns the error of this one.
func (s *Sorter) StartFlush(ctx context.Context) error {
	if s.options.Compare != nil {
		return s.Flush()
	} else if err := s.waitForWriter(); err != nil {
		return err
	}
	s.getLevel(0)
	s.buffer, s.spare = s.spare, s.buffer
	s.spareBytes, s.writer = s.spare.getCapacityBytes(), newWorker(ctx)
	*s.onStep = s.writer.countStep
	full, maxPairBytes := s.spare, s.maxPairBytes
	s.writer.start(func() error { return s.writeRun(full, maxPairBytes) })
	return nil
}

func (s *Sorter) waitForWriter() error {
	if s.writer == nil {
		return nil
	}
	err := s.writer.waitForResult()
	s.writer, *s.onStep = nil, s.callerOnStep
	return err
}

// mergesInBackground is valid after EndInput.
func (s *Sorter) mergesInBackground() bool {
	return s.options.MergesInBackground && s.options.Compare == nil && s.maxPairBytes < BlockBytes &&
		s.getLastLevel().sizeBytes.Load() >= minBackgroundMergeBytes
}

// mergeInBackground is Merge of all pairs, which stay valid. It calls visit on the caller's goroutine.
func (f *File) mergeInBackground(ctx context.Context, visit func(key, value []byte) error) error {
	producer, blocks := newWorker(ctx), make(chan []byte, queuedBlockCount)
	producer.start(func() error {
		defer close(blocks)
		return f.sendMergedBlocks(producer, blocks)
	})
	defer func() {
		producer.cancel()
		_ = producer.waitForResult() // It was returned, or follows from the cancellation.
	}()
	for {
		if len(blocks) == 0 {
			producer.parent.Pause()
		}
		block, isOpen := <-blocks
		if !isOpen {
			return producer.waitForResult()
		}
		for len(block) > 0 {
			pair, rest, err := protocol.ReadPackedRow(block)
			if err != nil {
				return err
			} else if err := visit(pair.Key, pair.Value); err != nil {
				return err
			}
			block = rest
		}
	}
}

// sendMergedBlocks sends all pairs in key order, as packed rows.
func (f *File) sendMergedBlocks(producer *worker, blocks chan<- []byte) error {
	const maxHeaderBytes = 16 // The lengths in a packed row.
	block := make([]byte, 0, BlockBytes)
	sendBlock := func() error {
		if len(blocks) == cap(blocks) {
			producer.statement.Pause()
		}
		select {
		case blocks <- block:
			block = make([]byte, 0, BlockBytes)
			return nil
		case <-producer.ctx.Done():
			return producer.ctx.Err()
		}
	}
	err := f.mergeSpan(&blockReader{ctx: producer.ctx, file: f}, nil, nil, func(key, value []byte) error {
		if len(block)+len(key)+len(value)+maxHeaderBytes > BlockBytes {
			if err := sendBlock(); err != nil {
				return err
			}
		}
		block = protocol.AppendPackedRow(block, protocol.PackedRow{Key: key, Value: value})
		return producer.countStep()
	})
	if err != nil {
		return err
	}
	return sendBlock()
}
