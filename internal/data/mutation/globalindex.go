package mutation

import (
	"bytes"
	"errors"
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// ErrStaleEntry says that a row changed between the read of its index entry and its own.
var ErrStaleEntry = errors.New("the row of an index entry changed concurrently")

// HasAnyUniqueIndex reports whether the table has a unique local or global index.
func HasAnyUniqueIndex(schema *rowcodec.Schema) bool {
	return slices.ContainsFunc(schema.AllIndexes, func(index *rowcodec.Index) bool { return index.Unique })
}

// updateGlobalEntry replaces the entry of e.oldValues by that of e.newValues.
func (e *Evaluator) updateGlobalEntry(
	storage Storage, schema *rowcodec.Schema, index *rowcodec.Index, rowKey []byte, hasOldRow, hasNewRow bool,
) (err error) {
	if !e.MaintainsGlobalIndexes {
		return nil
	}
	var oldKey, oldEntry, newKey, newEntry []byte
	if hasOldRow {
		oldKey, oldEntry, err = schema.EncodeEntry(index, e.oldValues)
	}
	if hasNewRow && err == nil {
		newKey, newEntry, err = schema.EncodeEntry(index, e.newValues)
	}
	if err != nil || bytes.Equal(oldEntry, newEntry) {
		return err
	}
	if oldKey != nil && !bytes.Equal(oldKey, newKey) {
		owner := rowKey
		if index.Unique && !index.Public { // Until the backfill ends, the entry may belong to another row.
			owner, err = findOwner(storage, schema, index, oldKey)
		}
		if err == nil && bytes.Equal(owner, rowKey) {
			err = storage.Set(index.Global.Entries, oldKey, oldEntry, nil)
		}
	}
	if err != nil || newKey == nil {
		return err
	}
	return PutGlobalEntry(storage, schema, index, rowKey, newKey, newEntry)
}

// PutGlobalEntry writes the entry of the row at rowKey, or returns error 1062 if another row owns key.
func PutGlobalEntry(storage Storage, schema *rowcodec.Schema, index *rowcodec.Index, rowKey, key, entry []byte) error {
	if index.Unique {
		if owner, err := findOwner(storage, schema, index, key); err != nil {
			return err
		} else if owner != nil && !bytes.Equal(owner, rowKey) {
			return NewDuplicateError(index.Global.Entries, entry)
		}
	}
	return storage.Set(index.Global.Entries, key, nil, entry)
}

// findOwner returns the key of the row whose entry in index is at key, or nil.
func findOwner(storage Storage, schema *rowcodec.Schema, index *rowcodec.Index, key []byte) ([]byte, error) {
	holder := schema
	if index.Global != nil {
		holder = index.Global.Entries
	}
	switch entry, err := storage.Get(holder, key); {
	case err != nil || entry == nil:
		return nil, err
	case index.Global != nil:
		return schema.DeriveRowKey(entry)
	default:
		return schema.AppendRowKey(nil, key, entry), nil
	}
}

// findDuplicateInPublicIndexes is findUniqueDuplicate over the public local and global indexes, in declared order.
func findDuplicateInPublicIndexes(storage Storage, m *Mutation) (rowKey, row []byte, err error) {
	values, err := m.Schema.DecodeRow(nil, m.Row)
	if err != nil {
		return nil, nil, err
	}
	for _, index := range m.Schema.AllIndexes {
		key, isUnique := m.Schema.AppendIndexKey(nil, index, values)
		if !isUnique || !index.Public {
			continue
		}
		if index.Global != nil {
			if key, _, err = m.Schema.EncodeEntry(index, values); err != nil {
				return nil, nil, err
			}
		}
		if rowKey, err = findOwner(storage, m.Schema, index, key); err != nil {
			return nil, nil, err
		}
		if rowKey != nil && !bytes.Equal(rowKey, m.Key) {
			if row, err = storage.Get(m.Schema, rowKey); err == nil && row == nil {
				err = ErrStaleEntry
			}
			return rowKey, row, err
		}
	}
	return nil, nil, nil
}
