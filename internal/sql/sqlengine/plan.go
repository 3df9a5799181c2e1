package sqlengine

import (
	"sync"

	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/query"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// Plan is a query or write that is parsed once, and compiled once for each of its concurrent executions.
// Any session can run it, whatever its account and settings: a compiled instance checks everything
// that it depends on. See journal/plan-reuse.md.
type Plan struct {
	parsed *syntax.Statement
	// idle holds *query.Statement. The garbage collector frees those that go unused.
	idle sync.Pool
}

// NewPlan returns nil unless parsed is a query or a write.
func NewPlan(parsed *syntax.Statement) *Plan {
	switch parsed.Node.(type) {
	case ast.Query, ast.Write:
		return &Plan{parsed: parsed}
	}
	return nil
}

// GetPlanReuseCount returns how many statements have run on an instance of a Plan without compiling it.
func (e *Engine) GetPlanReuseCount() uint64 { return e.planReuseCount.Load() }

// acquireStatement is newStatement for x.parsed.Node. The result of the first call can be compiled already.
func (x *execution) acquireStatement() *query.Statement {
	statement := x.newStatement()
	if statement.Parsed = x.parsed; x.plan == nil || x.instance != nil {
		return statement
	}
	statement.IsReusable = true
	if idle, isFound := x.plan.idle.Get().(*query.Statement); isFound && idle.Rebind(statement) {
		x.engine.planReuseCount.Add(1)
		statement, x.statements[len(x.statements)-1] = idle, idle
	} else if isFound {
		x.diagnostics.clear()
	}
	x.instance = statement
	return statement
}

// releaseInstance follows a successful execution.
func (x *execution) releaseInstance() {
	if x.instance != nil && x.instance.Unbind() {
		x.plan.idle.Put(x.instance)
	}
}
