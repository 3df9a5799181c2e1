package query

import (
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// recordLock applies a locking clause to the tables that it names, or else to all of this block.
// As in MySQL, it does not reach the tables of subqueries.
func (s *scope) recordLock(lock ast.Lock) {
	options := txn.ReadOptions{Lock: txn.ForUpdate}
	if lock.IsShared {
		options.Lock = txn.ForShare
	}
	if lock.SkipsLocked {
		options.Policy = txn.SkipLocked
	} else if lock.IsNoWait {
		options.Policy = txn.NoWait
	}
	s.IsLocking, s.IsForUpdate = true, s.IsForUpdate || !lock.IsShared
	var tables []*table
	if len(lock.Tables) == 0 {
		tables = s.from.tables
	}
	for _, name := range lock.Tables {
		if found := s.from.findTables(name); found != nil {
			tables = append(tables, found...)
		} else {
			s.Fail(sqlerror.New(sqlerror.UnresolvedTableLock, "Unresolved table name `%s` in locking clause.", name.Name))
		}
	}
	for _, locked := range tables {
		if locked.isView {
			s.Fail(errLockedView)
		}
		locked.readOptions.Lock, locked.readOptions.Policy = options.Lock, options.Policy
		if !lock.IsShared && locked.schema != nil {
			s.checkLockPrivilege(ast.TableName{Database: locked.schema.Table.Database, Name: locked.schema.Table.Name})
		}
	}
}

// checkLockPrivilege requires one of the privileges that permit FOR UPDATE in MySQL.
// A template records the first, so the engine runs the statements of an account that has only another.
func (s *Statement) checkLockPrivilege(name ast.TableName) {
	permitting := []accounts.Privilege{accounts.PrivilegeUpdate, accounts.PrivilegeDelete, accounts.PrivilegeLockTables}
	index := slices.IndexFunc(permitting, func(privilege accounts.Privilege) bool {
		_, err := s.Tables.ResolveTable(name, privilege)
		return err == nil
	})
	if _, err := s.resolveTable(name, permitting[max(index, 0)]); err != nil {
		s.Fail(err)
	}
}

// getExecutor returns what reads the table's rows.
func (t *table) getExecutor() txn.Executor {
	t.versionChecks.hasSentRequest = true
	if t.rangeTransaction != nil {
		return t.rangeTransaction
	} else if t.Transaction == nil || t.isUnvalidated {
		return t.Client
	}
	options := t.readOptions
	options.IsUnvalidated = t.SkipsValidation
	return t.Transaction.NewReader(options)
}

// isValidated reports whether the commit repeats the reads of t.
func (t *table) isValidated() bool {
	return t.Transaction != nil && !t.isUnvalidated && !t.SkipsValidation
}

// findUnusedColumns returns columns on which the result of a query cannot depend. Omitting a used
// one from validation would break serializability, so this relies on the parser alone, not on each
// clause's compiler: a query reads a column only through its name, a star or a natural join.
func (s *Statement) findUnusedColumns(schema *rowcodec.Schema) rowcodec.ColumnSet {
	const maxComparisonCount = 1 << 18
	if s.Parsed == nil || s.IsWrite || s.Parsed.ReadsAllColumns ||
		len(s.Parsed.ColumnNames)*len(schema.Columns) > maxComparisonCount {
		return 0
	}
	var used rowcodec.ColumnSet
	for index, column := range schema.Columns {
		if slices.ContainsFunc(s.Parsed.ColumnNames, func(name string) bool { return strings.EqualFold(name, column.Name) }) {
			used = used.With(index)
		}
	}
	return ^used
}
