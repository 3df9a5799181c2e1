package query

import (
	"cmp"
	"maps"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// As in MySQL, the duplicates in the input of INSERT ... SELECT and LOAD DATA do not take an AUTO_INCREMENT value each.
// Values cannot be given back, so the statement first predicts its duplicates. They share one spare value.
//
// Invariant: no row is inserted with the spare value, or updated to it. Otherwise the rows are written again without one.

// rowSet identifies buffered rows by the address of their first value.
type rowSet map[*rowcodec.Value]bool

// numberAndApplyRows gives the buffered rows their AUTO_INCREMENT values, and writes them.
func (b *rowBuilder) numberAndApplyRows(kind protocol.MutationKind, onDuplicate *upsert) (kvclient.Result, error) {
	duplicates := rowSet{}
	if err := b.predictSpareRows(kind, duplicates); err != nil {
		return kvclient.Result{}, err
	} else if err := b.predictRefusedValues(kind, duplicates); err != nil {
		return kvclient.Result{}, err
	}
	previousID, keyCount := b.result.GeneratedID, len(b.GeneratedKeys)
	attempt := func(duplicates rowSet) (kvclient.Result, error) {
		if err := b.assignAutoIncrement(kind, duplicates); err != nil {
			return kvclient.Result{}, err
		}
		if len(b.ids.distantRows) == 0 {
			return b.applyRows(kind, onDuplicate, previousID)
		}
		rollBack := b.beginAttempt(onDuplicate)
		counts, err := b.applyRows(kind, onDuplicate, previousID)
		if err == nil {
			if err = b.observeDistantValues(kind); err != nil {
				rollBack() // After a revocation, a batch is repeated in the same transaction.
			}
		}
		return counts, err
	}
	if len(duplicates) == 0 {
		return attempt(nil)
	}
	rollBack := b.beginAttempt(onDuplicate)
	counts, err := attempt(duplicates)
	if err == nil && kind == kvclient.Insert {
		err = b.Transaction.CheckInserts(b.Context)
	}
	isWrong := b.ids.isSpareAssigned || b.mayHaveGeneratedRefusedValue() ||
		len(b.ids.spareRows) > 0 && kvclient.MayDependOnRows(err) && !sqlerror.HasCode(err, sqlerror.AutoIncrementExhausted)
	predictedRows := slices.Concat(b.ids.spareRows, b.ids.refusedRows)
	for index := 0; index < len(predictedRows) && err == nil && !isWrong; index++ {
		isWrong, err = b.isInserted(predictedRows[index])
	}
	if !isWrong {
		return counts, err
	}
	rollBack()
	b.discardGeneratedValues(previousID)
	b.GeneratedKeys = b.GeneratedKeys[:keyCount]
	return attempt(nil)
}

// recordAssignedID follows the update of a duplicate by an upsert that assigns the AUTO_INCREMENT column.
func (b *rowBuilder) recordAssignedID(updated []rowcodec.Value) {
	_, isSpare := slices.BinarySearchFunc(b.ids.spareRows, updated[b.autoIncrementIndex].Uint(), func(row []rowcodec.Value, value uint64) int {
		return cmp.Compare(row[b.autoIncrementIndex].Uint(), value)
	})
	b.ids.isSpareAssigned = b.ids.isSpareAssigned || isSpare
}

// predictSpareRows adds the buffered duplicates without a value to predicted.
func (b *rowBuilder) predictSpareRows(kind protocol.MutationKind, predicted rowSet) error {
	if !b.isBulk && !b.IsLoad || len(b.rows) < 2 || kind != kvclient.InsertIgnore && kind != kvclient.Upsert || !b.hasKeyWithoutID() {
		return nil
	}
	duplicates, err := b.predictDuplicates(slices.DeleteFunc(slices.Clone(b.rows), func(row []rowcodec.Value) bool { return !b.needsValue(row) }))
	maps.Copy(predicted, duplicates)
	return err
}

// predictDuplicates returns those of rows that have a unique key of a stored or an earlier row.
// Its reads are no part of the transaction.
func (b *rowBuilder) predictDuplicates(rows [][]rowcodec.Value) (rowSet, error) {
	duplicates, keysByRow := rowSet{}, make([][]string, len(rows))
	for _, index := range listUniqueIndexes(b.schema) {
		if slices.Contains(index.Columns, b.autoIncrementIndex) {
			continue
		}
		var keys [][]byte
		var rowIndexes []int
		for rowIndex, row := range rows {
			if key := b.encodeUniqueKey(index, row); key != nil && !duplicates[&row[0]] {
				keys, rowIndexes = append(keys, key), append(rowIndexes, rowIndex)
				keysByRow[rowIndex] = append(keysByRow[rowIndex], string(key))
			}
		}
		holder := b.schema
		if index.Global != nil {
			holder = index.Global.Entries
		}
		stored, err := b.Client.GetMany(b.Context, holder, keys)
		if err != nil {
			return nil, err
		}
		for position, rowIndex := range rowIndexes {
			if stored[position] != nil || b.Transaction.PeekWrite(keys[position]) != nil {
				duplicates[&rows[rowIndex][0]] = true
			}
		}
	}
	isInserted := map[string]bool{}
	for rowIndex, row := range rows {
		if duplicates[&row[0]] || slices.ContainsFunc(keysByRow[rowIndex], func(key string) bool { return isInserted[key] }) {
			duplicates[&row[0]] = true
			continue
		}
		for _, key := range keysByRow[rowIndex] {
			isInserted[key] = true
		}
	}
	return duplicates, nil
}

// encodeUniqueKey returns the key of row in an index without the AUTO_INCREMENT column, or nil if it can have no duplicate.
func (b *rowBuilder) encodeUniqueKey(index *rowcodec.Index, row []rowcodec.Value) []byte {
	row = slices.Clone(row)
	_ = b.numberRows([][]rowcodec.Value{row}, 1) // The encoders need a value, and every integer column accepts this one.
	key, isUnique := b.schema.AppendIndexKey(nil, index, row)
	if !isUnique {
		return nil
	} else if index.Global != nil {
		key, _, _ = b.schema.EncodeEntry(index, row) // The write reports the error.
	}
	return key
}
