package statemachine

import (
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

const (
	// rowVersions has 2^versionSlotBits slots once a list has examined more keys than minVersionSlotCount.
	// With few slots, the updates between two such lists would invalidate most of their cells.
	minVersionSlotCount = 1 << 10
	versionSlotBits     = 13
	cellBytes           = 16
)

// runColumn caches one column of the rows of a keyRun, so that a selective filter skips most keys without
// a lookup of their rows. Scans fill it, under keyRun.columnMu and either PlanRead's lock or changeLog.mu.
// See journal/ordered-scans.md.
//
// Invariant: a cell that rowVersions.isCurrent accepts has the number of its row in the applied
// state. Otherwise a list would miss a row that an update has made match.
type runColumn struct {
	schema      *rowcodec.Schema
	columnIndex int
	cells       []cell // One for each entry, or nil.
}

// cell is unknown if it is zero.
type cell struct {
	number int64
	// stamp is the rowVersions.updateCount at which number was read, above the row's slot.
	stamp uint64
}

// rowVersions tells which rows may have been updated or deleted since an instant. The run of an index could not
// find the entry of a row. Only Apply changes it. An inserted row needs no record, because its entries have no cells yet.
type rowVersions struct {
	updateCount uint64 // Starts at one.
	// lastUpdates holds the updateCount after the latest update of the keys of each slot.
	lastUpdates    []uint64 // Its length is a power of two.
	needsMoreSlots atomic.Bool
}

func getVersionSlot(key []byte) uint64 { return xxh3.Hash(key) % (1 << versionSlotBits) }

// recordUpdate does nothing if v is nil.
func (v *rowVersions) recordUpdate(key []byte) {
	if v == nil {
		return
	}
	if len(v.lastUpdates) == minVersionSlotCount && v.needsMoreSlots.Load() {
		v.lastUpdates = slices.Repeat(v.lastUpdates, 1<<versionSlotBits/minVersionSlotCount)
	}
	v.updateCount++
	*v.getLastUpdate(getVersionSlot(key)) = v.updateCount
}

func (v *rowVersions) getLastUpdate(slot uint64) *uint64 {
	return &v.lastUpdates[slot&uint64(len(v.lastUpdates)-1)]
}

// newCell takes the rowVersions.updateCount of the state from which number was read.
func newCell(updateCount uint64, rowKey []byte, number int64) cell {
	return cell{number, updateCount<<versionSlotBits | getVersionSlot(rowKey)}
}

func (v *rowVersions) isCurrent(c cell) bool {
	return c.stamp != 0 && *v.getLastUpdate(c.stamp) <= c.stamp>>versionSlotBits
}

// getVersions starts to record the updates at its first call.
func (k *cachedKeys) getVersions() *rowVersions {
	if k.versions.Load() == nil {
		k.versions.CompareAndSwap(nil, &rowVersions{updateCount: 1, lastUpdates: make([]uint64, minVersionSlotCount)})
	}
	return k.versions.Load()
}

// attachColumn marks those of keys, which are part of run, that precondition rejects, and lets the scan
// fill the cells of the others. The caller holds run.columnMu.
func (k *cachedKeys) attachColumn(keys *keySlice, run *keyRun, schema *rowcodec.Schema, precondition *expression.Precondition) {
	k.prepareColumn(run, schema, precondition)
	versions := k.getVersions()
	keys.cells, keys.isRejected = run.column.cells[keys.start:][:len(keys.entries)], make([]bool, len(keys.entries))
	for index, cached := range keys.cells {
		keys.isRejected[index] = precondition.Rejects(cached.number) && versions.isCurrent(cached)
	}
}

// lateCell is one that a scan has read after it released the State.
type lateCell struct {
	entry runEntry
	cell  cell
}

// storeCells adds cells, which are adjacent or nearly so, to the column of run. It skips those whose entries have been replaced.
func (k *cachedKeys) storeCells(changes *changeLog, run *keyRun, cells []lateCell, schema *rowcodec.Schema, precondition *expression.Precondition) {
	changes.mu.Lock()
	defer changes.mu.Unlock()
	if !run.columnMu.TryLock() {
		return
	}
	defer run.columnMu.Unlock()
	k.prepareColumn(run, schema, precondition)
	index := 0
	for _, late := range cells {
		if index > 0 && run.entries[index-1] == late.entry {
			index--
		} else if index++; index >= len(run.entries) || run.entries[index] != late.entry {
			index, _ = run.search(run.getSuffix(late.entry))
		}
		if index < len(run.entries) && run.entries[index] == late.entry {
			run.column.cells[index] = late.cell
		}
	}
}

func (k *cachedKeys) prepareColumn(run *keyRun, schema *rowcodec.Schema, precondition *expression.Precondition) {
	if column := &run.column; !column.servesPrecondition(schema, precondition) {
		c := k.cache.Load()
		c.mu.Lock()
		*column = runColumn{schema, precondition.ColumnIndex, make([]cell, len(run.entries), cap(run.entries))}
		if run.element != nil {
			c.chargeRun(run, run.getSizeBytes())
			c.evictRuns()
		}
		c.mu.Unlock()
	}
}

func (c *runColumn) servesPrecondition(schema *rowcodec.Schema, precondition *expression.Precondition) bool {
	return c.cells != nil && c.schema == schema && c.columnIndex == precondition.ColumnIndex
}

// copyCells gives parts, which divide run, its column. Only Apply may call it.
func copyCells(run *keyRun, parts []*keyRun) []*keyRun {
	for index, cells := 0, run.column.cells; cells != nil && index < len(parts); index++ {
		part, count := parts[index], len(parts[index].entries)
		part.column, cells = runColumn{run.column.schema, run.column.columnIndex, slices.Clone(cells[:count])}, cells[count:]
	}
	return parts
}

func (c *runColumn) insertCell(index int) {
	if c.cells != nil {
		c.cells = slices.Insert(c.cells, index, cell{})
	}
}

func (c *runColumn) deleteCell(index int) {
	if c.cells != nil {
		c.cells = slices.Delete(c.cells, index, index+1)
	}
}
