package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// An insert reports the first generated AUTO_INCREMENT value that it stored. If it stored none but
// changed a row, it reports the value of the row that its last input row became or updated.

func listUniqueIndexes(schema *rowcodec.Schema) []*rowcodec.Index {
	indexes := []*rowcodec.Index{schema.Primary}
	for _, index := range schema.AllIndexes {
		if index.Unique {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// hasKeyWithoutID reports whether a row can be the duplicate of one with another AUTO_INCREMENT
// value. Otherwise the id to report follows from the input rows alone.
func (b *rowBuilder) hasKeyWithoutID() bool {
	return b.autoIncrementIndex >= 0 && slices.ContainsFunc(listUniqueIndexes(b.schema), func(i *rowcodec.Index) bool {
		return !slices.Contains(i.Columns, b.autoIncrementIndex)
	})
}

func (b *rowBuilder) recordLastRow(row []rowcodec.Value) {
	if b.autoIncrementIndex >= 0 {
		b.result.InsertID = row[b.autoIncrementIndex].Uint()
	}
}

// findFirstInsertedID corrects GeneratedID after the transaction has applied the rows. The
// transaction has read or written each of their keys, so this sends no request.
func (b *rowBuilder) findFirstInsertedID() error {
	b.result.GeneratedID = 0
	for _, row := range b.generatedRows {
		encoded, err := b.Transaction.Get(b.Context, b.schema, b.schema.AppendKey(nil, row))
		if err != nil {
			return err
		} else if encoded == nil {
			continue
		}
		stored, err := b.schema.DecodeRow(nil, encoded)
		if id := row[b.autoIncrementIndex].Uint(); err != nil || stored[b.autoIncrementIndex].Uint() == id {
			b.result.GeneratedID = id
			return err
		}
	}
	return nil
}
