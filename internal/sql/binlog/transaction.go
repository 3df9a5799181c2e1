package binlog

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/changefeed"
)

// A rows event ends with the row that passes fullRowsEventBytes.
const fullRowsEventBytes = 32 << 10

// rowChange is one row of a rows event.
type rowChange struct {
	table          *tableFormat
	oldRow, newRow []byte
}

func (c rowChange) getEventType() eventType {
	switch {
	case c.newRow == nil:
		return deleteRowsEvent
	case c.oldRow == nil:
		return writeRowsEvent
	}
	return updateRowsEvent
}

// compareRowChanges puts deletes before updates before inserts, so that a unique value is free before a row takes it.
func compareRowChanges(left, right rowChange) int {
	return cmp.Or(cmp.Compare(right.getEventType(), left.getEventType()), cmp.Compare(left.table.Table.Id, right.table.Table.Id))
}

// transactionWriter encodes the transactions of segments.
type transactionWriter struct {
	eventWriter
	catalog *catalog.Snapshot
	tables  map[uint32]*tableFormat // Those of catalog that have had a row.

	changes []rowChange
	row     []rowcodec.Value
}

func (w *transactionWriter) setCatalog(definition *protocol.Catalog) (err error) {
	w.catalog, err = catalog.NewSnapshot(definition, w.catalog)
	w.tables = map[uint32]*tableFormat{}
	return err
}

func (w *transactionWriter) findTable(key []byte) (table *tableFormat, err error) {
	var tableID uint32
	if len(key) >= hashvector.GroupPrefixLength {
		if layout := w.catalog.GetGroupByID(hashvector.GetGroupID(key)).GetLayout(); layout != nil {
			tableID, _ = rowcodec.GetIndexID(layout, key)
		}
	}
	if table = w.tables[tableID]; table != nil {
		return table, nil
	}
	schema := w.catalog.GetTableByID(tableID)
	if schema == nil {
		return nil, fmt.Errorf("row %x is in no table of catalog %d", key, w.catalog.GetVersion())
	}
	w.tables[tableID], err = newTableFormat(schema, w.catalog.GetVersion())
	return w.tables[tableID], err
}

func (w *transactionWriter) writeStatement(number uint64, statement *protocol.SchemaStatement) error {
	if err := w.writeGTID(number, true); err != nil {
		return err
	} else if statement.Text != "" {
		return w.writeQuery(statement.Database, statement.Text, queryVariables)
	} else if err := w.writeQuery("", "BEGIN", ""); err != nil {
		return err
	}
	return w.writeQuery("", "COMMIT", "")
}

func (w *transactionWriter) writeCommit(number uint64, commit changefeed.Commit) error {
	if err := w.listChanges(commit); err != nil {
		return err
	} else if err := w.writeGTID(number, false); err != nil {
		return err
	} else if err := w.writeQuery("", "BEGIN", ""); err != nil {
		return err
	}
	for changes := w.changes; len(changes) > 0; {
		count := 1
		for count < len(changes) && compareRowChanges(changes[0], changes[count]) == 0 {
			count++
		}
		if err := w.writeRows(changes[:count]); err != nil {
			return err
		}
		changes = changes[count:]
	}
	return w.endEvent(xidEvent, 0, binary.LittleEndian.AppendUint64(w.beginEvent(), number))
}

// listChanges sets w.changes to those of commit, in an order that violates no unique index.
func (w *transactionWriter) listChanges(commit changefeed.Commit) (err error) {
	w.changes = w.changes[:0]
	uniqueUpdateCount := 0
	for rest := commit.Changes; len(rest) > 0; {
		var change changefeed.Change
		if change, rest, err = changefeed.ReadChange(rest); err != nil {
			return err
		}
		table, err := w.findTable(change.Key)
		if err != nil {
			return err
		}
		if w.changes = append(w.changes, rowChange{table, change.OldRow, change.NewRow}); change.OldRow != nil && change.NewRow != nil && table.uniqueIndexes != nil {
			uniqueUpdateCount++
		}
	}
	if uniqueUpdateCount > 1 {
		err = w.splitExchanges()
	}
	slices.SortStableFunc(w.changes, compareRowChanges)
	return err
}

// splitExchanges replaces each update whose unique value another update takes with a delete and an insert.
func (w *transactionWriter) splitExchanges() error {
	oldOwners, newOwners := map[string]int{}, map[string]int{}
	for position, change := range w.changes {
		if change.getEventType() != updateRowsEvent {
			continue
		}
		if err := cmp.Or(w.addUniqueKeys(oldOwners, position, change.oldRow), w.addUniqueKeys(newOwners, position, change.newRow)); err != nil {
			return err
		}
	}
	isSplit := make([]bool, len(w.changes))
	for key, position := range oldOwners {
		if taker, isTaken := newOwners[key]; isTaken && taker != position {
			isSplit[position] = true
		}
	}
	for position, change := range w.changes {
		if isSplit[position] {
			w.changes[position].newRow = nil
			w.changes = append(w.changes, rowChange{table: change.table, newRow: change.newRow})
		}
	}
	return nil
}

func (w *transactionWriter) addUniqueKeys(owners map[string]int, position int, encodedRow []byte) (err error) {
	table := w.changes[position].table
	for _, index := range table.uniqueIndexes {
		if w.row, err = table.DecodeRow(w.row[:0], encodedRow); err != nil {
			return err
		}
		if key, isUnique := table.AppendUniqueValue(nil, index, w.row); isUnique {
			owners[string(key)] = position
		}
	}
	return nil
}

// writeRows writes changes, which have one table and event type, as one statement.
func (w *transactionWriter) writeRows(changes []rowChange) (err error) {
	const statementEndFlag, flagsOffset = 1, headerLength + 6
	table, kind := changes[0].table, changes[0].getEventType()
	err = w.endEvent(tableMapEvent, 0, append(w.beginEvent(), table.tableMap...))
	for err == nil && len(changes) > 0 {
		event := append(appendLittleEndian(w.beginEvent(), table.id, 6), 0, 0, 2, 0) // No flags and no extra data.
		if event = append(appendLength(event, len(table.columns)), table.allColumns...); kind == updateRowsEvent {
			event = append(event, table.allColumns...)
		}
		for ; len(changes) > 0 && len(event) < fullRowsEventBytes; changes = changes[1:] {
			for _, encodedRow := range [...][]byte{changes[0].oldRow, changes[0].newRow} {
				if encodedRow == nil {
					continue
				} else if w.row, err = table.DecodeRow(w.row[:0], encodedRow); err != nil {
					return err
				} else if event, err = table.appendImage(event, w.row); err != nil {
					return err
				}
			}
		}
		if len(changes) == 0 {
			event[flagsOffset] = statementEndFlag
		}
		err = w.endEvent(kind, 0, event)
	}
	return err
}
