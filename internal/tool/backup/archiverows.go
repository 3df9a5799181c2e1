package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sort"
	"sync"

	"github.com/hotsplit/hotsplit/internal/base/parallel"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/spill"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/archive"
	"github.com/hotsplit/hotsplit/internal/kv/changefeed"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

const (
	defaultSortBytes = 256 << 20
	// unitChangeBytes of changed rows make a unit of their own, so that a table that is newer than the backup loads in parallel.
	unitChangeBytes = 16 << 20
	// The first byte of a sorted change.
	deletedMark, presentMark = 0, 1
)

// pointRows reads the selected rows of a recovery point. Its memory does not depend on the number of rows or changes.
type pointRows struct {
	point     *archive.RecoveryPoint
	source    *catalog.Snapshot // Of point.
	selection *selection
	changes   *spill.Sorter
	// groupBytes estimates the size of the selected rows of each table group.
	groupBytes map[uint32]uint64
	// fileCount and readBytes count the backup's files that are read, and their compressed bytes.
	fileCount, readBytes uint64
	changeBytes          uint64
}

// selection is the part of a recovery point that one process restores.
type selection struct {
	tables map[uint32]*rowcodec.Schema
	// spans has the keys by table group.
	spans map[uint32]kvclient.KeySpan
	// filter only saves reads.
	filter archive.KeyFilter
	// value, unless it is NULL, is that of the first partition column. Other values may have its hash.
	value rowcodec.Value
}

// findTable returns the selected table of key, or nil. key may be outside the selected spans.
func (s *selection) findTable(layout *protocol.KeyLayout, key []byte) *rowcodec.Schema {
	tableID, _ := rowcodec.GetIndexID(layout, key)
	return s.tables[tableID]
}

// clipSpan returns the selected keys of span, which is inside one table group.
func (s *selection) clipSpan(span *protocol.KeySpan) (_ kvclient.KeySpan, isSelected bool) {
	selected := s.spans[hashvector.GetGroupID(span.Start)]
	clipped := kvclient.KeySpan{Start: max(selected.Start, string(span.Start)), End: min(selected.End, string(span.End))}
	return clipped, clipped.Start < clipped.End
}

func (s *selection) listLayouts() map[uint32]*protocol.KeyLayout {
	layouts := map[uint32]*protocol.KeyLayout{}
	for _, schema := range s.tables {
		layouts[schema.Table.GroupId] = schema.Table.Layout
	}
	return layouts
}

func overlaps(page *protocol.RowPage, span kvclient.KeySpan) bool {
	return string(page.Span.GetStart()) < span.End && span.Start < string(page.Span.GetEnd())
}

func describeMissingFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("a file of the archive is missing: %w", err)
	}
	return err
}

// readBlocks returns the selected blocks of file that overlap span.
func (r *pointRows) readBlocks(ctx context.Context, spanIndex int, file *protocol.RowFile, span kvclient.KeySpan) ([]archive.CompressedBlock, error) {
	blocks, err := r.point.ReadRowFile(ctx, spanIndex, file, func(page *protocol.RowPage, block *protocol.RowBlock) bool {
		return r.selection.tables[block.TableId] != nil && overlaps(page, span)
	})
	return blocks, describeMissingFile(err)
}

// verifyFiles checks the selected blocks of the backup, so that a damaged one changes nothing.
func (r *pointRows) verifyFiles(ctx context.Context, s *session) error {
	var spanIndexes []int
	for spanIndex, span := range r.point.Plan.Spans {
		if _, isSelected := r.selection.clipSpan(span); isSelected {
			spanIndexes = append(spanIndexes, spanIndex)
		}
	}
	var mu sync.Mutex
	return s.runPhase(ctx, "checking", "key ranges", len(spanIndexes), func(counter *progressCounter) error {
		return parallel.ForEach(ctx, spanIndexes, s.Parallelism, func(ctx context.Context, spanIndex int) error {
			index, err := r.point.ReadSpanIndex(ctx, r.point.Plan, spanIndex)
			if err != nil {
				return describeMissingFile(err)
			}
			span, _ := r.selection.clipSpan(index.Span)
			for _, file := range index.Files {
				blocks, err := r.readBlocks(ctx, spanIndex, file, span)
				if err != nil {
					return err
				}
				mu.Lock()
				r.fileCount += uint64(min(len(blocks), 1))
				for _, block := range blocks {
					r.groupBytes[hashvector.GetGroupID(index.Span.Start)] += uint64(block.RowBytes)
					r.readBytes += uint64(block.SizeBytes)
					counter.rowCount.Add(uint64(block.RowCount))
				}
				mu.Unlock()
			}
			counter.doneFiles.Add(1)
			return nil
		})
	})
}

// sortChanges reads the changes once. It also raises the AUTO_INCREMENT counters above their rows.
func (r *pointRows) sortChanges(ctx context.Context, s *session) error {
	layouts, counters := r.selection.listLayouts(), newCounterRaiser(r.point, r.selection)
	var value []byte
	return s.runPhase(ctx, "reading changes", "files", r.point.CountSegments(), func(counter *progressCounter) error {
		return r.point.VisitChanges(ctx, r.selection.filter, func(change changefeed.Change) error {
			groupID := hashvector.GetGroupID(change.Key)
			if layouts[groupID] == nil {
				return nil
			}
			schema := r.selection.findTable(layouts[groupID], change.Key)
			if schema == nil {
				return nil
			} else if err := counters.raiseCounter(ctx, schema, change.NewRow); err != nil || !r.selection.spans[groupID].ContainsKey(change.Key) {
				return err
			}
			if value = append(value[:0], deletedMark); change.NewRow != nil {
				value = append(append(value[:0], presentMark), change.NewRow...)
			}
			if change.OldRow == nil {
				r.groupBytes[groupID] += uint64(len(change.Key) + len(change.NewRow))
			}
			r.changeBytes += uint64(len(change.Key) + len(value))
			counter.rowCount.Add(1)
			return r.changes.Add(change.Key, value)
		}, func(catalogVersion uint64) {
			counters.catalogVersion = catalogVersion
			counter.doneFiles.Add(1)
		})
	})
}

// listUnits divides the selected keys at the backup's spans, and where many rows have changed.
func (r *pointRows) listUnits() (units []rowUnit, _ error) {
	cutKeys, err := r.changes.DivideKeys(int(r.changeBytes / unitChangeBytes))
	if err != nil {
		return nil, err
	}
	planned := r.point.Plan.Spans
	var cuts []string
	for _, key := range cutKeys {
		cuts = append(cuts, string(key))
	}
	for _, span := range planned {
		cuts = append(cuts, string(span.Start))
	}
	slices.Sort(cuts)
	cuts = slices.Compact(cuts)
	layouts := r.selection.listLayouts()
	for _, groupID := range slices.Sorted(maps.Keys(r.selection.spans)) {
		for rest := r.selection.spans[groupID]; rest.Start < rest.End; {
			span := rest
			if index := sort.Search(len(cuts), func(index int) bool { return cuts[index] > rest.Start }); index < len(cuts) {
				span.End = min(span.End, cuts[index])
			}
			cursor := backupCursor{pointRows: r, span: span}
			cursor.spanIndex = sort.Search(len(planned), func(index int) bool { return string(planned[index].End) > span.Start })
			cursor.hasSpan = cursor.spanIndex < len(planned) && string(planned[cursor.spanIndex].Start) <= span.Start
			units = append(units, rowUnit{name: fmt.Sprintf("the rows from key %x", span.Start), read: func(ctx context.Context, visit func(uint32, []byte) error) error {
				return r.mergeRows(ctx, new(cursor), func(key, row []byte) error { return r.visitRow(layouts[groupID], key, row, visit) })
			}})
			rest.Start = span.End
		}
	}
	return units, nil
}

func (r *pointRows) visitRow(layout *protocol.KeyLayout, key, row []byte, visit func(tableID uint32, row []byte) error) error {
	schema := r.selection.findTable(layout, key)
	if schema == nil {
		return fmt.Errorf("the row at key %x is in the block of another table: %w", key, archive.ErrDamaged)
	}
	if columnIndex := schema.PartitionColumns[0]; !r.selection.value.IsNull() {
		value, err := schema.DecodeColumn(row, columnIndex)
		if err != nil || value.IsNull() || schema.Columns[columnIndex].Compare(value, r.selection.value) != 0 {
			return err
		}
	}
	row, err := schema.EraseDroppedColumns(row)
	if err != nil {
		return err
	}
	return visit(schema.Table.Id, row)
}

// mergeRows visits the rows of the cursor's span in key order. A key's last change replaces the backup's row.
func (r *pointRows) mergeRows(ctx context.Context, cursor *backupCursor, visit func(key, row []byte) error) error {
	if err := cursor.open(ctx); err != nil {
		return err
	}
	var changedKey, change []byte // The last change so far, which a later one may replace.
	finishChange := func() error {
		if changedKey == nil {
			return nil
		} else if err := cursor.visitUntil(ctx, changedKey, visit); err != nil || change[0] == deletedMark {
			return err
		}
		return visit(changedKey, change[1:])
	}
	err := r.changes.VisitSpan(ctx, []byte(cursor.span.Start), []byte(cursor.span.End), func(key, value []byte) (err error) {
		if !bytes.Equal(key, changedKey) {
			err = finishChange()
		}
		changedKey, change = append(changedKey[:0], key...), append(change[:0], value...)
		return err
	})
	if err == nil {
		err = finishChange()
	}
	if err != nil {
		return err
	}
	return cursor.visitUntil(ctx, []byte(cursor.span.End), visit)
}

// backupCursor reads the backup's selected rows of span in key order. It holds one compressed file and one decoded page.
type backupCursor struct {
	*pointRows
	span      kvclient.KeySpan
	spanIndex int
	hasSpan   bool // False for a table group that is newer than the backup.

	files  []*protocol.RowFile       // The unread ones.
	blocks []archive.CompressedBlock // The undecoded ones of the current file.
	heads  []blockHead               // Those of the current page that have rows left.
	buffer []byte
}

type blockHead struct {
	row  protocol.PackedRow
	rest []byte
}

func (c *backupCursor) open(ctx context.Context) error {
	if !c.hasSpan {
		return nil
	}
	index, err := c.point.ReadSpanIndex(ctx, c.point.Plan, c.spanIndex)
	c.files = index.GetFiles()
	return describeMissingFile(err)
}

// visitUntil visits the rows below end, and skips the one at end.
func (c *backupCursor) visitUntil(ctx context.Context, end []byte, visit func(key, row []byte) error) (err error) {
	for err == nil {
		if len(c.heads) == 0 {
			if len(c.blocks)+len(c.files) == 0 {
				return nil
			}
			err = c.decodePage(ctx)
			continue
		}
		lowest := 0
		for index := 1; index < len(c.heads); index++ {
			if bytes.Compare(c.heads[index].row.Key, c.heads[lowest].row.Key) < 0 {
				lowest = index
			}
		}
		head := &c.heads[lowest]
		if order := bytes.Compare(head.row.Key, end); order > 0 {
			return nil
		} else if order < 0 && string(head.row.Key) >= c.span.Start {
			err = visit(head.row.Key, head.row.Value)
		}
		if len(head.rest) == 0 {
			c.heads = slices.Delete(c.heads, lowest, lowest+1)
		} else if err == nil {
			head.row, head.rest, err = protocol.ReadPackedRow(head.rest)
		}
	}
	return err
}

// decodePage fills heads from the next page, or blocks from the next file.
func (c *backupCursor) decodePage(ctx context.Context) (err error) {
	if len(c.blocks) == 0 {
		c.blocks, err = c.readBlocks(ctx, c.spanIndex, c.files[0], c.span)
		c.files = c.files[1:]
		return err
	}
	c.buffer = c.buffer[:0]
	for page := c.blocks[0].Page; len(c.blocks) > 0 && c.blocks[0].Page == page && err == nil; c.blocks = c.blocks[1:] {
		start := len(c.buffer)
		if c.buffer, err = c.blocks[0].AppendRows(c.buffer); err == nil {
			var head blockHead
			head.row, head.rest, err = protocol.ReadPackedRow(c.buffer[start:])
			c.heads = append(c.heads, head)
		}
	}
	return err
}
