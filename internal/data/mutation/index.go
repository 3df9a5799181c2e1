package mutation

import (
	"bytes"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// WriteRow replaces oldRow by newRow at key, where nil means absent, and
// updates the secondary indexes.
func (e *Evaluator) WriteRow(storage Storage, schema *rowcodec.Schema, key, oldRow, newRow []byte) (err error) {
	if err := storage.Set(schema, key, oldRow, newRow); err != nil || len(schema.AllIndexes) == 0 {
		return err
	}
	if oldRow != nil {
		if e.oldValues, err = schema.DecodeRow(e.oldValues[:0], oldRow); err != nil {
			return sqlerror.From(err)
		}
	}
	if newRow != nil {
		if e.newValues, err = schema.DecodeRow(e.newValues[:0], newRow); err != nil {
			return sqlerror.From(err)
		}
	}
	indexValue := schema.GetIndexValue(key)
	for _, index := range schema.AllIndexes {
		if index.Global != nil {
			if err := e.updateGlobalEntry(storage, schema, index, key, oldRow != nil, newRow != nil); err != nil {
				return e.convertIndexError(index, err)
			}
			continue
		}
		if e.UniqueIndexesOnly && !index.Unique {
			continue
		}
		var isUnique bool
		e.oldKey, e.newKey = e.oldKey[:0], e.newKey[:0]
		if oldRow != nil {
			e.oldKey, _ = schema.AppendIndexKey(e.oldKey, index, e.oldValues)
		}
		if newRow != nil {
			e.newKey, isUnique = schema.AppendIndexKey(e.newKey, index, e.newValues)
		}
		if bytes.Equal(e.oldKey, e.newKey) {
			continue
		}
		if oldRow != nil {
			if err := deleteIndexEntry(storage, schema, index, bytes.Clone(e.oldKey), indexValue); err != nil {
				return err
			}
		}
		if newRow != nil {
			if err := e.addIndexEntry(storage, schema, index, indexValue, isUnique); err != nil {
				return e.convertIndexError(index, err)
			}
		}
	}
	return nil
}

// convertIndexError applies DefersUnfinishedIndexes to an error from the maintenance of index.
func (e *Evaluator) convertIndexError(index *rowcodec.Index, err error) error {
	if !e.DefersUnfinishedIndexes || index.Public || !sqlerror.HasCode(err, sqlerror.DuplicateKey) {
		return err
	}
	return newUnfinishedIndexError(err)
}

// ConvertStoreError applies DefersUnfinishedIndexes to a store's error for a write to the tables of schemas.
func ConvertStoreError(schemas []*rowcodec.Schema, err error) error {
	for _, schema := range schemas {
		for _, index := range schema.Indexes {
			if !index.Public && schema.IsDuplicateError(index, err) {
				return newUnfinishedIndexError(err)
			}
		}
	}
	return err
}

// UnfinishedIndexError is the retryable error for Cause, a duplicate in an index that is not public.
type UnfinishedIndexError struct {
	error
	Cause *sqlerror.Error
}

// Unwrap returns the error for the client.
func (e UnfinishedIndexError) Unwrap() error { return e.error }

func newUnfinishedIndexError(err error) error {
	cause := sqlerror.From(err)
	return UnfinishedIndexError{sqlerror.New(sqlerror.Retryable, "%s, which is being built or dropped; not applied, retry", cause.Message), cause}
}

// FillIndex adds the entry of an existing row to index, if it is missing.
func (e *Evaluator) FillIndex(storage Storage, schema *rowcodec.Schema, index *rowcodec.Index, key, row []byte) (err error) {
	if e.newValues, err = schema.DecodeRow(e.newValues[:0], row); err != nil {
		return sqlerror.From(err)
	}
	e.newKey, _ = schema.AppendIndexKey(e.newKey[:0], index, e.newValues)
	return e.addIndexEntry(storage, schema, index, schema.GetIndexValue(key), true)
}

// addIndexEntry writes the entry at e.newKey for the row in e.newValues.
func (e *Evaluator) addIndexEntry(storage Storage, schema *rowcodec.Schema, index *rowcodec.Index, indexValue []byte, mayExist bool) error {
	if len(e.newKey) > rowcodec.MaxKeyBytes {
		return sqlerror.New(sqlerror.KeyTooLong, "Specified key '%s' was too long; max key length is %d bytes", index.Name, rowcodec.MaxKeyBytes)
	}
	indexKey := bytes.Clone(e.newKey)
	if mayExist {
		existing, err := storage.Get(schema, indexKey)
		if err != nil || existing != nil && bytes.Equal(existing, indexValue) {
			return err
		}
		if existing != nil {
			return schema.NewDuplicateError(index, e.newValues)
		}
	}
	return storage.Set(schema, indexKey, nil, indexValue)
}

func deleteIndexEntry(storage Storage, schema *rowcodec.Schema, index *rowcodec.Index, indexKey, indexValue []byte) error {
	// Until the backfill ends, the entry may be missing or, in a unique index, belong to another row.
	if !index.Public {
		if existing, err := storage.Get(schema, indexKey); err != nil || !bytes.Equal(existing, indexValue) {
			return err
		}
	}
	return storage.Set(schema, indexKey, indexValue, nil)
}
