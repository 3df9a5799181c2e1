package store

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	hugePageBytes = 2 << 20
	// committedBytesPerPage keeps the populated part ahead of a memtable's entries, which take up to three times their batches.
	committedBytesPerPage = hugePageBytes / 4
	// maxKnownArenas covers the memtables that Pebble reuses, and one that it has freed.
	maxKnownArenas = 3
)

// memTablePager backs the memtables with huge pages, because a search of their skip lists misses the TLB at nearly every step.
// The first use of such a page can take milliseconds, so it happens on a goroutine of its own, shortly before apply
// reaches the page. A store that writes little stays small. See journal/list-cost.md.
type memTablePager struct {
	committedBytes atomic.Int64
	wakeup         chan struct{}
	arenas         []*arena // Used only by run.
}

// arena is the memory of a memtable. It holds no pointer, so Pebble can free it; populating freed memory is harmless.
type arena struct {
	start, end uintptr
	nextPage   uintptr
	// dueBytes is the memTablePager.committedBytes from which nextPage is populated.
	dueBytes int64
}

func (p *memTablePager) recordCommit(byteCount int) {
	if total := p.committedBytes.Add(int64(byteCount)); total%committedBytesPerPage < int64(byteCount) {
		wait.Notify(p.wakeup)
	}
}

func (e *engine) runPager() {
	if !e.config.AllocatesMemTables {
		return
	}
	if err := e.pager.run(e.ctx, e.db, osutil.PopulateHugePage); err != nil {
		e.logger.Info("the memtables use no huge pages", "error", err)
	}
}

// run returns the first error of populate.
func (p *memTablePager) run(ctx context.Context, db *pebble.DB, populate func(address, byteCount uintptr) error) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-p.wakeup:
		}
		if err := p.populateDuePages(db, populate); err != nil {
			return err
		}
	}
}

func (p *memTablePager) populateDuePages(db *pebble.DB, populate func(address, byteCount uintptr) error) error {
	start, end, err := findMutableArena(db)
	if err != nil {
		return err
	}
	a := p.getArena(start, end)
	for ; a.nextPage+hugePageBytes <= a.end && a.dueBytes <= p.committedBytes.Load(); a.nextPage += hugePageBytes {
		if err := populate(a.nextPage, hugePageBytes); err != nil {
			return err
		}
		a.dueBytes += committedBytesPerPage
	}
	return nil
}

func (p *memTablePager) getArena(start, end uintptr) *arena {
	index := slices.IndexFunc(p.arenas, func(known *arena) bool { return known.start == start && known.end == end })
	if index >= 0 {
		return p.arenas[index]
	}
	// The memtable has begun to use its first megabyte.
	added := &arena{start: start, end: end, nextPage: (start + hugePageBytes*3/2) &^ (hugePageBytes - 1)}
	added.dueBytes = p.committedBytes.Load() - committedBytesPerPage
	p.arenas = append(p.arenas[max(0, len(p.arenas)+1-maxKnownArenas):], added)
	return added
}

// findMutableArena returns the addresses of the memtable that db writes to, from its private fields.
func findMutableArena(db *pebble.DB) (start, end uintptr, err error) {
	errChanged := errors.New("the private fields of Pebble's memtable have changed")
	mutexField := findPrivateField(db, "mu", "Mutex")
	if !mutexField.IsValid() || mutexField.Type() != reflect.TypeFor[sync.Mutex]() {
		return 0, 0, errChanged
	}
	mu := (*sync.Mutex)(mutexField.Addr().UnsafePointer())
	mu.Lock()
	defer mu.Unlock()
	data, length := findPrivateField(db, "mu", "mem", "mutable", "arenaBuf", "data"), findPrivateField(db, "mu", "mem", "mutable", "arenaBuf", "n")
	if data.Kind() != reflect.UnsafePointer || length.Kind() != reflect.Uintptr {
		return 0, 0, errChanged
	}
	return data.Pointer(), data.Pointer() + uintptr(length.Uint()), nil
}
