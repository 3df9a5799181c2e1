package ingest

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/spill"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// Origin identifies a row of the input.
type Origin struct {
	Source    string
	RowNumber uint64 // From 1.
}

// DuplicateError reports two rows with the same value in the primary key or in a unique index.
type DuplicateError struct {
	Err           error // Error 1062.
	Table         *protocol.Table
	First, Second Origin
}

func (e *DuplicateError) Error() string {
	return fmt.Sprintf("%v, in row %d of %s and row %d of %s", e.Err, e.First.RowNumber, e.First.Source, e.Second.RowNumber, e.Second.Source)
}

func (e *DuplicateError) Unwrap() error { return e.Err }

// origin is the compact form of an Origin, with which each sorted value begins.
type origin struct {
	sourceIndex int
	rowNumber   uint64
}

func (o origin) appendTo(buffer []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(o.sourceIndex)), o.rowNumber)
}

func cutOrigin(value []byte) (_ origin, rest []byte) {
	sourceIndex, indexLength := binary.Uvarint(value)
	rowNumber, numberLength := binary.Uvarint(value[indexLength:])
	return origin{int(sourceIndex), rowNumber}, value[indexLength+numberLength:]
}

// duplicateKeyError is what describeDuplicate turns into a DuplicateError.
type duplicateKeyError struct {
	key           []byte
	first, second origin
}

func (e *duplicateKeyError) Error() string { return fmt.Sprintf("two rows have the key %x", e.key) }

// duplicateDetector compares each of a sequence of sorted keys with the previous one.
type duplicateDetector struct {
	key    []byte
	origin origin
}

// checkPair returns value without its origin.
func (d *duplicateDetector) checkPair(key, value []byte) ([]byte, error) {
	first := d.origin
	if d.origin, value = cutOrigin(value); !bytes.Equal(key, d.key) {
		d.key = append(d.key[:0], key...)
		return value, nil
	}
	if second := d.origin; first.sourceIndex > second.sourceIndex {
		return nil, &duplicateKeyError{d.key, second, first}
	}
	return nil, &duplicateKeyError{d.key, first, d.origin}
}

// describeDuplicate returns err, unless that has a duplicateKeyError. Then it reads the row again, for its values.
func (l *Loader) describeDuplicate(ctx context.Context, sources []Source, err error) error {
	duplicate, isDuplicate := errors.AsType[*duplicateKeyError](err)
	if !isDuplicate {
		return err
	}
	indexID, _ := rowcodec.GetIndexID(l.config.Catalog.GetGroupByID(hashvector.GetGroupID(duplicate.key)).Layout, duplicate.key)
	first, second := duplicate.first, duplicate.second
	encoder := l.newRowEncoder()
	readErr := sources[first.sourceIndex].Read(ctx, func(schema *rowcodec.Schema, row []byte) error {
		hasKey := false
		err := encoder.encodeRow(schema, row, func(_ *rowcodec.Schema, key, _ []byte) error {
			hasKey = hasKey || bytes.Equal(key, duplicate.key)
			return nil
		})
		if err != nil || !hasKey {
			return err
		}
		index, values := schema.FindIndex(indexID), encoder.values
		if index == nil || !index.Unique || hasNull(index, values) { // The key includes the primary key.
			index = schema.Primary
		}
		return &DuplicateError{
			Err: schema.NewDuplicateError(index, values), Table: schema.Table,
			First: Origin{sources[first.sourceIndex].Name, first.rowNumber}, Second: Origin{sources[second.sourceIndex].Name, second.rowNumber},
		}
	})
	if described, isDescribed := errors.AsType[*DuplicateError](readErr); isDescribed {
		return described
	}
	return errors.Join(err, readErr)
}

func hasNull(index *rowcodec.Index, row []rowcodec.Value) bool {
	return slices.ContainsFunc(index.Columns, func(column int) bool { return row[column].IsNull() })
}

// findDuplicate sorts all keys that sources yield for a table or an index, and returns a DuplicateError or nil.
func (l *Loader) findDuplicate(ctx context.Context, sources []Source, table *rowcodec.Schema, indexID uint32) error {
	sorter, encoder := spill.NewSorter(spill.Options{Directory: l.config.SpillDirectory}, l.config.MemoryBytes), l.newRowEncoder()
	defer sorter.Close()
	for sourceIndex, source := range sources {
		if source.TableID != 0 && source.TableID != table.Table.Id {
			continue
		}
		position := origin{sourceIndex: sourceIndex}
		addKey := func(schema *rowcodec.Schema, key, _ []byte) error {
			if id, _ := rowcodec.GetIndexID(schema.Table.Layout, key); id != indexID {
				return nil
			}
			return cmp.Or(ctx.Err(), sorter.Add(key, position.appendTo(nil)))
		}
		err := source.Read(ctx, func(schema *rowcodec.Schema, row []byte) error {
			position.rowNumber++
			return encoder.encodeRow(schema, row, addKey)
		})
		if err != nil {
			return fmt.Errorf("search %s for duplicates: %w", source.Name, err)
		}
	}
	detector := &duplicateDetector{}
	return l.describeDuplicate(ctx, sources, sorter.Visit(ctx, func(key, value []byte) error {
		_, err := detector.checkPair(key, value)
		return err
	}))
}
