package binlog

import (
	"encoding/binary"
	"fmt"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/archive"
	"github.com/hotsplit/hotsplit/internal/kv/changefeed"
)

// A rows event ends with the row that passes fullRowsEventBytes.
const fullRowsEventBytes = 32 << 10

var rowsEventTypes = [...]eventType{changefeed.Delete: deleteRowsEvent, changefeed.Update: updateRowsEvent, changefeed.Insert: writeRowsEvent}

// transactionWriter encodes the transactions of segments.
type transactionWriter struct {
	eventWriter
	catalog *catalog.Snapshot
	tables  map[uint32]*tableFormat // Those of catalog that have had a row.

	// changes are those of the current part that are sent. forms is empty for a segment without them.
	changes []changefeed.Change
	forms   []archive.ChangeForm
	// form has the time zone that the current transaction has last set.
	form archive.ChangeForm
	row  []rowcodec.Value
}

func (w *transactionWriter) setCatalog(definition *protocol.Catalog) (err error) {
	w.catalog, err = catalog.NewSnapshot(definition, w.catalog)
	w.tables = map[uint32]*tableFormat{}
	return err
}

func (w *transactionWriter) getTableFormat(schema *rowcodec.Schema) (table *tableFormat, err error) {
	if table = w.tables[schema.Table.Id]; table == nil {
		table, err = newTableFormat(schema, w.catalog.GetVersion())
		w.tables[schema.Table.Id] = table
	}
	return table, err
}

func (w *transactionWriter) writeStatement(number uint64, statement *protocol.SchemaStatement) error {
	if err := w.writeGTID(number, true); err != nil {
		return err
	} else if statement.Text != "" {
		variables, err := formatQueryVariables(statement)
		if err != nil {
			return err
		}
		return w.writeQuery(statement.Database, statement.Text, variables)
	} else if err := w.writeQuery("", "BEGIN", ""); err != nil {
		return err
	}
	return w.writeQuery("", "COMMIT", "")
}

// readPart sets w.changes and w.forms. reader may be nil.
func (w *transactionWriter) readPart(part changefeed.Commit, reader *archive.FormReader) (err error) {
	if w.changes, err = part.AppendDecodedChanges(w.changes[:0]); err != nil || reader == nil {
		w.forms = nil
		return err
	}
	w.forms = w.forms[:0]
	for _, change := range w.changes {
		if form, err := reader.ReadForm(); err != nil {
			return convertArchiveError(err)
		} else if form != archive.Hidden {
			w.changes[len(w.forms)] = change
			w.forms = append(w.forms, form)
		}
	}
	w.changes = w.changes[:len(w.forms)]
	return nil
}

// beginCommit follows readPart.
func (w *transactionWriter) beginCommit(number uint64) error {
	if err := w.writeGTID(number, false); err != nil {
		return err
	} else if len(w.forms) == 0 {
		return w.writeQuery("", "BEGIN", "")
	}
	w.form = w.forms[0]
	return w.writeQuery("", "BEGIN", formatOffsetVariable(w.form))
}

// writePartComment lets a consumer join the parts of a transaction that has rows in several streams.
func (w *transactionWriter) writePartComment(id []byte, partCount int) error {
	text := fmt.Sprintf("/* transaction=%v-%x parts=%d */", w.timestamp, id, partCount)
	return w.endEvent(rowsQueryEvent, ignorableFlag, append(append(w.beginEvent(), byte(len(text))), text...))
}

func (w *transactionWriter) endCommit(number uint64) error {
	return w.endEvent(xidEvent, 0, binary.LittleEndian.AppendUint64(w.beginEvent(), number))
}

// writeChanges writes each run of w.changes with one table, kind and form as a statement.
func (w *transactionWriter) writeChanges() (err error) {
	var runSchema, schema *rowcodec.Schema
	for start, index := 0, 0; index <= len(w.changes) && err == nil; index++ {
		if schema = nil; index < len(w.changes) {
			schema, err = changefeed.FindTable(w.catalog, w.changes[index].Key)
		}
		changesZone := index < len(w.forms) && w.forms[index] != w.form
		if err == nil && index > 0 && (schema != runSchema || changesZone || w.changes[index].GetKind() != w.changes[start].GetKind()) {
			err, start = w.writeRows(runSchema, w.changes[start:index]), index
		}
		if runSchema = schema; err == nil && changesZone { // Consumers ignore this statement, whose session a replica keeps.
			w.form = w.forms[index]
			err = w.writeQuery("", "SAVEPOINT `time_zone`", formatOffsetVariable(w.form))
		}
	}
	return err
}

func (w *transactionWriter) writeRows(schema *rowcodec.Schema, changes []changefeed.Change) error {
	// The feed has the rows that referential actions change, and a transaction's rows in key order.
	const noForeignKeyChecksFlag = 2
	const statementEndFlag, flagsOffset = 1, headerLength + 6
	if catalog.IsTemporaryName(schema.Table.Name) {
		return nil
	}
	table, err := w.getTableFormat(schema)
	if err != nil {
		return err
	}
	kind := rowsEventTypes[changes[0].GetKind()]
	err = w.endEvent(tableMapEvent, 0, append(w.beginEvent(), table.tableMap...))
	for err == nil && len(changes) > 0 {
		event := append(appendLittleEndian(w.beginEvent(), table.id, 6), noForeignKeyChecksFlag, 0, 2, 0) // No extra data.
		if event = append(appendLength(event, len(table.columns)), table.allColumns...); kind == updateRowsEvent {
			event = append(event, table.allColumns...)
		}
		for ; len(changes) > 0 && len(event) < fullRowsEventBytes; changes = changes[1:] {
			for _, encodedRow := range [...][]byte{changes[0].OldRow, changes[0].NewRow} {
				if encodedRow == nil {
					continue
				} else if w.row, err = table.DecodeRow(w.row[:0], encodedRow); err == nil {
					event, err = table.appendImage(event, w.row)
				}
				if err != nil { // After any other code, a consumer would reconnect and get the same error.
					return newFatalError("a row of table %s has no binlog format: %v; change or delete it, and load a new dump", schema.Table.FormatName(), err)
				}
			}
		}
		if len(changes) == 0 {
			event[flagsOffset] |= statementEndFlag
		}
		err = w.endEvent(kind, 0, event)
	}
	return err
}
