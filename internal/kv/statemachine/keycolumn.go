package statemachine

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

const (
	versionSlotBits = 10
	cellBytes       = 16
)

// runColumn caches one column of the rows of a keyRun, so that a selective filter skips most keys without
// a lookup of their rows. PlanRead fills it, under keyRun.columnMu. See journal/ordered-scans.md.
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
	lastUpdates [1 << versionSlotBits]uint64
}

func getVersionSlot(key []byte) uint64 { return xxh3.Hash(key) % (1 << versionSlotBits) }

// recordUpdate does nothing if v is nil.
func (v *rowVersions) recordUpdate(key []byte) {
	if v != nil {
		v.updateCount++
		v.lastUpdates[getVersionSlot(key)] = v.updateCount
	}
}

func (v *rowVersions) newCell(rowKey []byte, number int64) cell {
	return cell{number, v.updateCount<<versionSlotBits | getVersionSlot(rowKey)}
}

func (v *rowVersions) isCurrent(c cell) bool {
	return c.stamp != 0 && v.lastUpdates[c.stamp%(1<<versionSlotBits)] <= c.stamp>>versionSlotBits
}

// getVersions starts to record the updates at its first call.
func (k *cachedKeys) getVersions() *rowVersions {
	if k.versions.Load() == nil {
		k.versions.CompareAndSwap(nil, &rowVersions{updateCount: 1})
	}
	return k.versions.Load()
}

// attachColumn marks those of keys, which are part of run, that precondition rejects, and lets the scan
// fill the cells of the others. The caller holds run.columnMu.
func (k *cachedKeys) attachColumn(keys *keySlice, run *keyRun, schema *rowcodec.Schema, precondition *expression.Precondition) {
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
	versions := k.getVersions()
	keys.cells, keys.isRejected = run.column.cells[keys.start:][:len(keys.entries)], make([]bool, len(keys.entries))
	for index, cached := range keys.cells {
		keys.isRejected[index] = precondition.Rejects(cached.number) && versions.isCurrent(cached)
	}
}

func (c *runColumn) servesPrecondition(schema *rowcodec.Schema, precondition *expression.Precondition) bool {
	return c.cells != nil && c.schema == schema && c.columnIndex == precondition.ColumnIndex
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
