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
	// digestText is the result of lexer.FormatDigestText.
	digestText string
	// parsed is nil if nothing can be cached. It has only the parameters if the tree is too large to keep.
	parsed *syntax.Statement
	// operation is nil if the statement has no template.
	operation operation
	// columns describes the result of an operation.
	columns []mysqlserver.Column
	// general is nil if the engine must parse the statement at each execution.
	general *sqlengine.Plan
}

// planSource is a statement to plan. Its text may alias a reused buffer.
type planSource struct {
	sqlengine.PreparedStatement
	isPrepared bool
}

// buildPlan parses source and compiles its template, and charges memory meanwhile.
func buildPlan(source *planSource, snapshot *catalog.Snapshot, memory *memorybudget.Account) *plan {
	p, text := &plan{catalogVersion: snapshot.GetPermanentVersion()}, strings.Clone(source.Text)
	admit := func(tokenCount int) error {
		// The caller has reserved memory for each comma of a long statement.
		const freeTokenCount, tokensPerValue = 4096, 4
		if tokenCount > freeTokenCount+tokensPerValue*strings.Count(text, ",") {
			return ErrUnsupported
		}
		return nil
	}
	options := syntax.Options{Mode: source.Mode, ExtractsLiterals: !source.isPrepared, Admit: admit}
	parsed, err := syntax.Parse(text, options)
	if err != nil {
		return p
	}
	general := sqlengine.NewPlan(parsed)
	if p.operation = findTransactionControl(parsed.Node); p.operation == nil && general == nil {
		return p
	}
	p.parsed = parsed
	if general != nil {
		p.compileTemplate(snapshot, source.Database, memory)
	}
	if treeBytes := len(text) + parsed.TokenCount*syntax.TreeBytesPerToken; p.EstimatedBytes+treeBytes <= maxPlanBytes/2 {
		p.general, p.EstimatedBytes = general, p.EstimatedBytes+treeBytes
	} else {
		p.parsed = &syntax.Statement{ParameterCount: parsed.ParameterCount, FixedValues: parsed.FixedValues}
	}
	return p
}

func (p *plan) compileTemplate(snapshot *catalog.Snapshot, database string, memory *memorybudget.Account) {
	budget := &scalar.MemoryBudget{StatementBytes: sqlengine.DefaultStatementMemoryBytes, Account: memory}
	template, err := query.CompileTemplate(p.parsed, snapshot, database, budget)
	// A template that is too large to keep pays only for an INSERT. For the others, the refusal is cached.
	if err != nil || template.Insert == nil && template.EstimatedBytes+len(p.parsed.Text) > maxPlanBytes/2 {
		return
	}
	switch p.Template = *template; {
	case p.Insert != nil:
		p.operation = &insertOperation{*p.Insert}
	case p.Change != nil:
		p.operation = &updateOperation{*p.Change}
	default:
		p.operation, p.columns = newSelectOperation(p.Select)
	}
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
