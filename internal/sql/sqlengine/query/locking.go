package query

import (
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// recordLock applies a locking clause, which may be nil, to tables or to those that it names.
// As in MySQL, it does not reach the tables of subqueries.
func (s *scope) recordLock(lock *ast.Lock, tables []*table) {
	if lock == nil || lock.Type == "" {
		return
	}
	s.IsLocking = true
	options, names := kvclient.ReadOptions{Lock: kvclient.ForUpdate}, lock.Tables
	if len(names) > 0 && names[0].Name.String() == syntax.ForShareMarker {
		options.Lock, names = kvclient.ForShare, names[1:]
	}
	switch {
	case lock.Type == ast.ShareModeStr:
		options.Lock = kvclient.ForShare
	case strings.HasSuffix(lock.Type, " skip locked"):
		options.Policy = kvclient.SkipLocked
	case strings.HasSuffix(lock.Type, " nowait"):
		options.Policy = kvclient.NoWait
	}
	s.IsForUpdate = s.IsForUpdate || options.Lock == kvclient.ForUpdate
	if len(names) > 0 {
		tables = nil
	}
	for _, name := range names {
		if found := s.from.findTable(name); found != nil {
			tables = append(tables, found)
		} else {
			s.Fail(sqlerror.New(sqlerror.UnresolvedTableLock, "Unresolved table name `%s` in locking clause.", name.Name.String()))
		}
	}
	for _, locked := range tables {
		locked.readOptions = options
	}
}

// getRightOperand returns the last query of a set operation, to which a trailing locking clause belongs.
func getRightOperand(node *ast.SetOp) ast.SelectStatement {
	if node.Lock == nil || node.Lock.Type == "" {
		return node.Right
	}
	switch right := node.Right.(type) {
	case *ast.Select:
		locking := *right
		locking.Lock = node.Lock
		return &locking
	case *ast.SetOp:
		locking := *right
		locking.Lock = node.Lock
		return &locking
	case *ast.ParenSelect:
		return getRightOperand(&ast.SetOp{Right: right.Select, Lock: node.Lock})
	}
	return node.Right
}

// getExecutor returns what reads the table's rows.
func (t *table) getExecutor() kvclient.Executor {
	if t.Transaction == nil || t.isUnvalidated {
		return t.Client
	}
	if t.QueryText != "" && !t.hasUnusedColumns {
		t.readOptions.UnusedColumns, t.hasUnusedColumns = findUnusedColumns(t.schema, t.QueryText), true
	}
	return t.Transaction.NewReader(t.readOptions)
}

// findUnusedColumns returns columns on which the result of a query cannot depend. Omitting a used
// one from validation would break serializability, so this relies on the text alone, not on each
// clause's compiler: a query reads a column only through its name, a star or a natural join.
func findUnusedColumns(schema *rowcodec.Schema, text string) rowcodec.ColumnSet {
	const maxSearchedBytes = 1 << 20
	isNonASCII := func(character rune) bool { return character >= 0x80 }
	if len(text)*len(schema.Columns) > maxSearchedBytes || strings.ContainsFunc(text, isNonASCII) {
		return 0
	}
	if text = strings.ToLower(text); strings.Contains(text, "*") || strings.Contains(text, "natural") {
		return 0
	}
	var used rowcodec.ColumnSet
	for index, column := range schema.Columns {
		name := strings.ToLower(column.Name)
		if strings.Contains(text, name) || strings.ContainsAny(name, "`\"\\") ||
			strings.ContainsFunc(column.Name, isNonASCII) {
			used = used.With(index)
		}
	}
	return ^used
}
