package fastpath

import (
	"context"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/memorybudget"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/sql/mysqlserver"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/query"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// plan is a statement bound to one version of the catalog. It is immutable and shared between sessions.
type plan struct {
	// Template is zero if the statement uses no table.
	query.Template
	catalogVersion uint64
	// text is the statement with "?" for its parameters.
	text string
	// parsed is nil after a syntax error.
	parsed *syntax.Statement
	// operation is nil if the statement must be compiled for each execution.
	operation operation
	// columns describes the result of a SELECT.
	columns []mysqlserver.Column
}

// buildPlan compiles text with the engine's parser and compiler, and charges memory meanwhile.
func buildPlan(
	text string, isPrepared bool, database string, snapshot *catalog.Snapshot, memory *memorybudget.Account,
) *plan {
	p := &plan{catalogVersion: snapshot.GetVersion()}
	admit := func(tokenCount int) error {
		// The caller has reserved memory for each comma of a long statement.
		const freeTokenCount, tokensPerValue = 4096, 4
		if tokenCount > freeTokenCount+tokensPerValue*strings.Count(text, ",") {
			return ErrUnsupported
		}
		return nil
	}
	parsed, err := syntax.Parse(text, syntax.Options{ExtractsLiterals: !isPrepared, Admit: admit})
	if err != nil {
		return p
	}
	p.parsed = &syntax.Statement{ParameterCount: parsed.ParameterCount, FixedValues: parsed.FixedValues}
	if p.operation = findTransactionControl(parsed.Node); p.operation != nil {
		return p
	}
	budget := &scalar.MemoryBudget{StatementBytes: sqlengine.DefaultStatementMemoryBytes, Account: memory}
	template, err := query.CompileTemplate(parsed, snapshot, database, budget)
	// A template that is too large to keep pays only for an INSERT. For the others, the refusal is cached.
	if err != nil || template.Insert == nil && template.EstimatedBytes+len(text) > maxPlanBytes/2 {
		return p
	}
	switch p.Template = *template; {
	case p.Insert != nil:
		p.operation = &insertOperation{*p.Insert}
	case p.Change != nil:
		p.operation = &updateOperation{*p.Change}
	default:
		p.operation, p.columns = newSelectOperation(p.Select)
	}
	return p
}

// operation runs one kind of statement and records a success in the session. If
// it returns ErrUnsupported, it has changed no row.
type operation interface {
	run(ctx context.Context, e *execution) (mysqlserver.Result, error)
	// resume finishes, with another execution, a run that returned mysqlserver.ErrPending.
	resume(ctx context.Context, e *execution) (mysqlserver.Result, error)
}

// transactionControl is BEGIN, COMMIT or ROLLBACK.
type transactionControl int

const (
	beginTransaction transactionControl = iota
	commitTransaction
	rollBackTransaction
)

// findTransactionControl returns nil unless node is such a statement without options.
func findTransactionControl(node any) operation {
	if begin, ok := node.(*syntax.Begin); ok && *begin == (syntax.Begin{}) {
		return beginTransaction
	}
	switch end, ok := node.(*syntax.EndTransaction); {
	case !ok || end.Chain:
		return nil
	case end.IsCommit:
		return commitTransaction
	}
	return rollBackTransaction
}

func (t transactionControl) run(ctx context.Context, e *execution) (mysqlserver.Result, error) {
	if t == commitTransaction && e.session.InTransaction() && e.writer.AllowsPending() && e.pending.call.StartCommit(e.session.GetTransaction()) {
		return mysqlserver.Result{}, mysqlserver.ErrPending
	}
	return t.resume(ctx, e)
}

func (t transactionControl) resume(ctx context.Context, e *execution) (result mysqlserver.Result, err error) {
	switch t {
	case beginTransaction:
		err = e.session.Begin(ctx)
	case commitTransaction:
		err = e.session.Commit(ctx)
	case rollBackTransaction:
		e.session.Rollback()
	}
	if err == nil {
		e.session.RecordFastStatement(0, 0, 0)
	}
	return result, err
}
