package store

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/kv/blocksummary"
)

const (
	maxPacedMemTables = 2
	// A bulk load leaves a deep level 0, and writes stop only at 100. See journal/apply.md.
	maxPacedSublevels = 40
	// stepsPerTableKey includes the merge, and the obsolete versions that precede the key.
	stepsPerTableKey = 4
)

// pacedCollector runs a flush or a compaction in slices, unless Pebble falls behind. A collector is
// the only code of the store that Pebble calls for each key, on the goroutine that merges them.
type pacedCollector struct {
	pebble.BlockPropertyCollector
	store *Store
	task  cpushare.Task
	// pacedCost is the part of the task's cost that the store's tableWritePacer has counted.
	pacedCost time.Duration
}

func (s *Store) newCollector() pebble.BlockPropertyCollector {
	return blocksummary.NewCollector(s.layouts.getLayout)
}

func (s *Store) newPacedCollector() pebble.BlockPropertyCollector {
	return &pacedCollector{BlockPropertyCollector: s.newCollector(), store: s, task: s.cpu.NewTask(cpushare.Interactive)}
}

func (s *Store) yieldUnlessBehind() {
	if !s.isPebbleBehind.Load() {
		s.config.YieldToNetwork()
	}
}

func (c *pacedCollector) AddPointKey(key pebble.InternalKey, value []byte) error {
	if !c.store.isPebbleBehind.Load() {
		c.task.CountSteps(stepsPerTableKey)
		c.waitAfterSlice()
	}
	return c.BlockPropertyCollector.AddPointKey(key, value)
}

func (c *pacedCollector) FinishDataBlock(summary []byte) ([]byte, error) {
	c.store.droppedKeys.recordOutputBlock()
	if !c.store.isPebbleBehind.Load() {
		c.store.delayTableWrite()
		c.task.Checkpoint()
		c.waitAfterSlice()
	}
	return c.BlockPropertyCollector.FinishDataBlock(summary)
}

// waitAfterSlice does nothing unless a slice has just ended. With several CPUs, long work gets a processor of its own.
func (c *pacedCollector) waitAfterSlice() {
	s, cost := c.store, c.task.GetCost()-c.pacedCost
	if cost == 0 || s.config.CPUCount > 1 {
		return
	}
	if delay := s.tableWrites.endSlice(time.Now(), cost, s.requestCount.Load()); delay > 0 {
		c.task.Pause()
		time.Sleep(delay)
	}
	c.pacedCost = c.task.GetCost()
}
