package fastpath

import (
	"context"

	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/mysqlserver"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/query"
)

// updateOperation updates one row by its primary key, or deletes it if there
// are no assignments. The store evaluates the filter and the assignments.
type updateOperation struct {
	query.ChangeTemplate
}

// updateSummaries is indexed by the matched plus the changed row count.
var updateSummaries = [...]string{
	"Rows matched: 0  Changed: 0  Warnings: 0",
	"Rows matched: 1  Changed: 0  Warnings: 0",
	"Rows matched: 1  Changed: 1  Warnings: 0",
}

func (u *updateOperation) run(ctx context.Context, e *execution) (result mysqlserver.Result, err error) {
	mutation := kvclient.Mutation{Kind: kvclient.Delete, Schema: e.schema}
	if mutation.Key, mutation.Filter, err = e.encodeKey(u.Key); err != nil {
		return result, err
	}
	if u.Assignments != nil {
		mutation.Kind, mutation.ClockColumns = kvclient.Update, u.ClockColumns
		if mutation.Assignments, err = e.compileAssignments(u.Assignments); err != nil {
			return result, err
		}
	}
	e.mutations = append(e.mutations, mutation)
	if e.startMutations() {
		return result, mysqlserver.ErrPending
	}
	counts, err := e.applyMutations(ctx)
	return u.finish(e, counts, err)
}

func (u *updateOperation) resume(ctx context.Context, e *execution) (mysqlserver.Result, error) {
	counts, err := e.pending.call.FinishMutate(ctx)
	return u.finish(e, counts, err)
}

func (u *updateOperation) finish(e *execution, counts kvclient.Result, err error) (result mysqlserver.Result, _ error) {
	if err != nil {
		return result, err
	}
	result.AffectedRowCount = e.getAffectedRowCount(counts)
	e.session.RecordFastStatement(int64(result.AffectedRowCount), 0, 0)
	if u.Assignments != nil {
		result.Info = updateSummaries[counts.FoundRows+counts.AffectedRows]
	}
	return result, nil
}

func (e *execution) compileAssignments(assignments []expression.Assignment) ([]byte, error) {
	return e.keepEncoded(expression.CompileAssignments(e.buffer, e.schema, assignments, e.values, e.getNow()))
}
