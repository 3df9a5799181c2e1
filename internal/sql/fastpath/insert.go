package fastpath

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/mysqlserver"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/query"
)

// insertOperation is INSERT or REPLACE with a VALUES list.
type insertOperation struct {
	query.InsertTemplate
}

func (i *insertOperation) run(ctx context.Context, e *execution) (result mysqlserver.Result, err error) {
	mutation := kvclient.Mutation{Kind: i.Kind, Schema: e.schema}
	if i.Assignments != nil {
		if mutation.Assignments, err = e.compileAssignments(i.Assignments); err != nil {
			return result, err
		}
	}
	var generatedID uint64
	if i.AutoIncrementColumn >= 0 {
		if generatedID, result.LastInsertID, err = i.reserveIDs(ctx, e); err != nil {
			return result, err
		}
	}
	row := e.resetRow()
	for rowIndex, valueIndexes := range i.Rows {
		for columnIndex, column := range e.schema.Columns {
			value := e.values[valueIndexes[columnIndex]]
			if columnIndex == i.AutoIncrementColumn && generatedID != 0 {
				value = rowcodec.NewUint(generatedID + uint64(rowIndex))
			}
			if row[columnIndex], err = column.ConvertInput(value, time.UTC, rowIndex+1); err != nil {
				return result, ErrUnsupported
			}
		}
		if i.Assignments != nil && e.schema.HasTypedJSON(row) {
			return result, ErrUnsupported
		}
		if mutation.Row, err = e.keepEncoded(e.schema.AppendRow(e.buffer, row)); err != nil {
			return result, err
		}
		for _, filter := range i.ViolationFilters {
			if isViolated, err := e.evaluator.Match(e.schema, filter, mutation.Row); isViolated || err != nil {
				return result, ErrUnsupported
			}
		}
		mutation.Key = e.keepAppended(e.schema.AppendKey(e.buffer, row))
		e.mutations = append(e.mutations, mutation)
	}
	if generatedID == 0 && e.startMutations() {
		e.pending.lastInsertID = result.LastInsertID
		return result, mysqlserver.ErrPending
	}
	counts, err := e.applyMutations(ctx)
	if generatedID != 0 && (err != nil || e.session.InTransaction()) && slices.Contains(e.schema.Primary.Columns, i.AutoIncrementColumn) {
		keys := make([]query.GeneratedKey, len(e.mutations))
		for index := range keys {
			keys[index] = query.GeneratedKey{Schema: e.schema, Key: e.mutations[index].Key}
		}
		if err == nil {
			e.session.RecordGeneratedKeys(keys)
		} else if e.engine.DiscardUsedBlocks(ctx, err, keys) {
			return result, ErrUnsupported // The engine repeats the statement with new values.
		}
	}
	if err != nil {
		return result, err
	}
	return i.recordResult(e, counts, generatedID, result.LastInsertID), nil
}

func (i *insertOperation) resume(ctx context.Context, e *execution) (mysqlserver.Result, error) {
	counts, err := e.finishMutations(ctx)
	if err != nil {
		return mysqlserver.Result{}, err
	}
	return i.recordResult(e, counts, 0, e.pending.lastInsertID), nil
}

func (i *insertOperation) recordResult(e *execution, counts kvclient.Result, generatedID, reportedID uint64) mysqlserver.Result {
	result := mysqlserver.Result{AffectedRowCount: e.getAffectedRowCount(counts), LastInsertID: reportedID}
	e.session.RecordFastStatement(int64(result.AffectedRowCount), 0, generatedID)
	if len(i.Rows) > 1 || i.Kind == kvclient.InsertIgnore {
		result.Info, result.WarningCount = e.session.SummarizeFastInsert(i.Kind, e.schema.Table, len(i.Rows), counts)
	}
	return result
}

// reserveIDs generates the AUTO_INCREMENT values of all rows, or keeps routers
// from generating their explicit values. It returns the first generated
// id, or 0, and the id that the client is told: that one, or the last explicit one.
func (i *insertOperation) reserveIDs(ctx context.Context, e *execution) (generatedID, reportedID uint64, err error) {
	var generatedCount int
	minID, maxID := uint64(math.MaxUint64), uint64(0)
	for _, valueIndexes := range i.Rows {
		value := e.values[valueIndexes[i.AutoIncrementColumn]]
		switch {
		case value.IsNull() || value.Kind().IsInteger() && value.Int() == 0:
			generatedCount++
		case value.Kind().IsInteger() && value.Int() > 0:
			if _, err := e.schema.Columns[i.AutoIncrementColumn].Convert(value, 1); err != nil {
				return 0, 0, ErrUnsupported
			}
			reportedID, minID, maxID = value.Uint(), min(minID, value.Uint()), max(maxID, value.Uint())
		default:
			return 0, 0, ErrUnsupported
		}
	}
	switch {
	case generatedCount == 0:
		isObserved, err := e.engine.TryObserveAutoIncrement(ctx, e.schema, i.AutoIncrementColumn, minID, maxID, len(i.Rows))
		if err == nil && !isObserved {
			err = ErrUnsupported
		}
		return 0, reportedID, err
	// Another session may store a generated id first. INSERT then fails,
	// but REPLACE would overwrite that row; the engine guards against it.
	case generatedCount == len(i.Rows) && i.Kind == kvclient.Insert:
		generatedID, err = e.engine.AllocateAutoIncrement(ctx, e.schema.Table, generatedCount)
		if sqlerror.HasCode(err, sqlerror.AutoIncrementExhausted) {
			err = ErrUnsupported // The engine first checks that the column has not been widened.
		}
		return generatedID, generatedID, err
	default:
		return 0, 0, ErrUnsupported
	}
}
