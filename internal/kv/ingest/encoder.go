package ingest

import (
	"fmt"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// pairVisitor gets a key of schema's table or of one of its local indexes. It must not retain key or value.
type pairVisitor func(schema *rowcodec.Schema, key, value []byte) error

// rowEncoder derives the keys of rows and counts them. It is not safe for concurrent use.
type rowEncoder struct {
	schemas map[uint32]*rowcodec.Schema
	tables  map[*rowcodec.Schema]*tableCounts

	values           []rowcodec.Value
	rowKey, entryKey []byte
	entry            rowcodec.EntryBuffer
}

type tableCounts struct {
	rowCount    uint64
	entryCounts []uint64 // For Schema.GlobalIndexes, which omit some rows.
}

func (l *Loader) newRowEncoder() *rowEncoder {
	return &rowEncoder{schemas: l.schemas, tables: map[*rowcodec.Schema]*tableCounts{}}
}

// encodeRow visits the row, and then its index entries.
func (e *rowEncoder) encodeRow(schema *rowcodec.Schema, row []byte, visit pairVisitor) (err error) {
	counts := e.tables[schema]
	if counts == nil {
		if known := e.schemas[schema.Table.Id]; known == nil || known.Table.Version != schema.Table.Version {
			return fmt.Errorf("version %d of table %s is not being loaded", schema.Table.Version, schema.Table.FormatName())
		}
		counts = &tableCounts{entryCounts: make([]uint64, len(schema.GlobalIndexes))}
		e.tables[schema] = counts
	}
	if e.values, err = schema.DecodeRow(e.values[:0], row); err != nil {
		return fmt.Errorf("decode a row of %s: %w", schema.Table.FormatName(), err)
	}
	counts.rowCount++
	e.rowKey = schema.AppendKey(e.rowKey[:0], e.values)
	if err := visitIndexKey(schema, schema.Primary, e.rowKey, row, visit); err != nil {
		return err
	}
	for _, index := range schema.Indexes {
		e.entryKey, _ = schema.AppendIndexKey(e.entryKey[:0], index, e.values)
		if err := visitIndexKey(schema, index, e.entryKey, schema.GetIndexValue(e.rowKey), visit); err != nil {
			return err
		}
	}
	for position, index := range schema.GlobalIndexes {
		key, entry, err := schema.EncodeEntryInto(&e.entry, index, e.values)
		if err == nil && key != nil {
			counts.entryCounts[position]++
			err = visit(index.Global.Entries, key, entry)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func visitIndexKey(schema *rowcodec.Schema, index *rowcodec.Index, key, value []byte, visit pairVisitor) error {
	if len(key) > rowcodec.MaxKeyBytes {
		return sqlerror.New(sqlerror.KeyTooLong, "Specified key '%s' was too long; max key length is %d bytes", index.Name, rowcodec.MaxKeyBytes)
	}
	return visit(schema, key, value)
}

// takeCounts returns the counts since its last call.
func (e *rowEncoder) takeCounts() Counts {
	defer clear(e.tables)
	counts := Counts{}
	for schema, table := range e.tables {
		counts[schema.Table.Id] += table.rowCount
		for _, index := range schema.Indexes {
			counts[index.ID] += table.rowCount
		}
		for position, index := range schema.GlobalIndexes {
			counts[index.ID] += table.entryCounts[position]
		}
	}
	return counts
}
