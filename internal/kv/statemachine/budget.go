package statemachine

import (
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/mutation"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// maxWrittenBytes is the only limit of a request without a budget, as in cluster version 2.
const maxWrittenBytes = 128 << 20

// chargeWrite counts a write of a row or of an index entry. schema is nil for a raw key.
func (e *evaluation) chargeWrite(schema *rowcodec.Schema, key, value []byte) error {
	e.memory.addBytes(len(key) + len(value) + writeMemoryBytes)
	if e.budget == nil {
		return nil
	}
	counter := &e.cost.RowBytes
	if isIndexEntry(schema, key) {
		counter = &e.cost.IndexBytes
	}
	*counter += uint64(len(key) + len(value) + protocol.KeyOverheadBytes)
	return e.checkBudget()
}

func isIndexEntry(schema *rowcodec.Schema, key []byte) bool {
	if schema == nil {
		return false
	}
	id, _ := rowcodec.GetIndexID(schema.Table.Layout, key)
	return id != schema.Table.Id
}

// chargeProbes counts the entries of unique indexes that a mutation has read before it found a duplicate.
// A prepare locks them, and no write accounts for them.
func (e *evaluation) chargeProbes(kind protocol.MutationKind, result mutation.Result) error {
	isSearch := kind == protocol.MutationKind_MUTATION_INSERT_IGNORE || kind == protocol.MutationKind_MUTATION_UPSERT
	if e.budget == nil || !isSearch || result.AffectedRows == 1 {
		return nil
	}
	e.cost.IndexBytes += e.probedBytes
	return e.checkBudget()
}

// chargeRead counts a stored value that the request has read, or an operand of one of its expressions.
func (e *evaluation) chargeRead(byteCount int) error {
	if e.budget == nil {
		return nil
	}
	e.cost.ReadBytes += uint64(byteCount)
	return e.checkBudget()
}

func (e *evaluation) checkBudget() error {
	if !e.cost.Exceeds(e.budget) {
		return nil
	}
	refused := toRefusal(sqlerror.New(sqlerror.TransactionTooLarge, "request exceeds its budget; not applied"))
	refused.detail.ExceedsBudget, refused.cost = true, e.cost.CloneVT()
	return refused
}
