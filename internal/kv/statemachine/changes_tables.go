package statemachine

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// listedTable locates the row writes of one table in a changeLog, so that its
// lists and change checks keep their cursors while the writes of other tables fill the log.
//
// Invariant: the log has discarded no write of a row of the table at or after
// discardedEnd. Otherwise a list would return an old row.
type listedTable struct {
	table *protocol.Table
	// These positions are after the table's last write: in the whole log, before
	// the current segment, and before the previous one.
	end, previousEnd, discardedEnd uint64
}

func (t *listedTable) startSegment() { t.discardedEnd, t.previousEnd = t.previousEnd, t.end }

func isRowKey(table *protocol.Table, key []byte) bool {
	id, _ := rowcodec.GetIndexID(table.Layout, key)
	return id == table.Id
}

// skipDiscardedChanges advances position to the oldest entry of the log of changes, if no entry in between has
// written a row of table. That is known only for the entries after the first call for table.
func (s *State) skipDiscardedChanges(table *protocol.Table, position uint64) uint64 {
	l := s.changes
	l.mu.Lock()
	defer l.mu.Unlock()
	index := slices.IndexFunc(l.listedTables, func(listed listedTable) bool { return listed.table.Id == table.Id })
	if index < 0 {
		l.listedTables = slices.DeleteFunc(l.listedTables, func(listed listedTable) bool {
			_, exists := s.tables[listed.table.Id]
			return !exists
		})
		end := l.end.Load()
		l.listedTables = append(l.listedTables, listedTable{table: table, end: end, previousEnd: end, discardedEnd: end})
	} else if position >= l.listedTables[index].discardedEnd {
		return max(position, l.start)
	}
	return position
}
