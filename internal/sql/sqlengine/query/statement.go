// Package query plans and runs SELECT, INSERT, UPDATE and DELETE.
//
// A statement is compiled for the types of its parameters, and can then be bound to other values.
// One that the stores can evaluate entirely also has a Template, which needs no state.
// Rows flow through callbacks: each table in FROM owns a scalar.Source that
// holds its current row, and expressions read from there. A row passed to a
// callback is valid only during the call.
//
// Invariant: key ranges only narrow a scan. Every condition, except an equality that is exactly a
// key prefix, is also evaluated at the stores or here, so a result never depends on the access path.
//
// Compilation records its first error in the scalar.Environment and continues
// with placeholders. See journal/sql-engine.md.
package query

import (
	"cmp"
	"context"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// Tables resolves table names for one session and checks its privileges.
type Tables interface {
	// ResolveTable returns a stored table.
	ResolveTable(name ast.TableName, privilege accounts.Privilege) (*rowcodec.Schema, error)
	// ResolveView returns a zero View and no error unless name is a view. It requires SELECT.
	ResolveView(name ast.TableName) (View, error)
	// ResolveSystemTable returns nil, nil unless name is in a system database.
	ResolveSystemTable(name ast.TableName) (*scalar.Relation, error)
	// RefreshTable returns the latest definition of a resolved table, or nil.
	RefreshTable(tableID uint32) *rowcodec.Schema
}

// AutoIncrement generates AUTO_INCREMENT values.
type AutoIncrement interface {
	AllocateAutoIncrement(ctx context.Context, table *protocol.Table, count int) (first uint64, err error)
	ObserveAutoIncrement(ctx context.Context, schema *rowcodec.Schema, columnIndex int, rows ...[]rowcodec.Value) error
	GetNearValueLimit(ctx context.Context, table *protocol.Table, high uint64, count int) (uint64, error)
	IsAboveGeneratedValues(ctx context.Context, table *protocol.Table, value uint64) (bool, error)
}

// RevokedError says that observing a value has changed the table's version, and
// nothing else of its definition.
type RevokedError struct{ Schema *rowcodec.Schema }

func (e *RevokedError) Error() string {
	return "the AUTO_INCREMENT blocks of table '" + e.Schema.Table.Name + "' were revoked"
}

// Unwrap makes the statement start again with the new version.
func (e *RevokedError) Unwrap() error { return kvclient.ErrStaleSchema }

// GeneratedKey is a primary key that contains a generated AUTO_INCREMENT value.
type GeneratedKey struct {
	Schema *rowcodec.Schema
	Key    []byte
}

// Statement is a compiled statement and the state of its current execution.
type Statement struct {
	*scalar.Environment
	Tables        Tables
	AutoIncrement AutoIncrement
	Client        *txn.Client
	// Transaction is nil only for a query whose reads are not validated.
	Transaction *txn.Transaction
	// SkipsValidation says that a query uses Transaction only to see its writes.
	SkipsValidation bool
	// Parsed, if set, limits the validation of a query to the columns that it can read.
	Parsed *syntax.Statement
	// HasSnapshotCatalog says that the definitions are those at the instant of the transaction's snapshot.
	HasSnapshotCatalog bool
	// IsAutocommit lets a write that reads nothing bypass Transaction.
	IsAutocommit bool
	// KeepsZeroID is the NO_AUTO_VALUE_ON_ZERO mode.
	KeepsZeroID bool
	// IsNonStrict accepts in VALUES what dumps have: a value for a generated column, as MariaDB does, and the printed limit of a FLOAT(M,D).
	IsNonStrict bool
	// RequiresFullGrouping is the ONLY_FULL_GROUP_BY mode.
	RequiresFullGrouping bool
	// MaxRecursionDepth limits the iterations of a recursive common table.
	MaxRecursionDepth int
	// InsertBatchRowCount is @@hotsplit_insert_batch_rows.
	InsertBatchRowCount int
	// Batch is set for a statement with the prefix BATCH.
	Batch *Batch
	// IsPreparing means that the parameters are placeholders and nothing will run.
	IsPreparing bool

	// FoundRowCount includes the rows before an OFFSET, and with SQL_CALC_FOUND_ROWS those after the LIMIT.
	FoundRowCount int64
	// GeneratedKeys belong to the rows that an insert wrote or tried to write last.
	GeneratedKeys []GeneratedKey
	// hasMatchedRow is set once a query block with a result table has a row or group, before HAVING and LIMIT.
	hasMatchedRow bool
	// hasReadDerivedRow is set once a derived table has produced a row.
	hasReadDerivedRow bool
	versionChecks     versionChecks

	compilation
}

// compilation is the part of a Statement that outlasts an execution.
type compilation struct {
	// checkedBlocks maps the result of each block that has a groupingCheck to that block.
	checkedBlocks map[*scalar.Relation]*scope

	// IsLocking is set for FOR UPDATE or FOR SHARE, and IsForUpdate for the former.
	IsLocking, IsForUpdate bool
	// hasSetOperation is set for UNION, INTERSECT or EXCEPT, and so for a recursive common table.
	hasSetOperation bool
	// insertsFromOtherTable is set for an insert that reads a table other than its target.
	insertsFromOtherTable bool

	// compiledQuery and compiledWrite are the results of CompileSelect and CompileWrite.
	compiledQuery       *scalar.Relation
	compiledWrite       Write
	storedTables        []*table
	derivedRelations    map[*scalar.Source]*scalar.Relation
	resolvedSchemas     []*rowcodec.Schema
	commonTableUseCount int
	// viewPath and viewTables are set while a view is compiled. See resolveViewPath.
	viewPath     []ast.TableName
	viewTables   Tables
	viewUseCount int
	// viewTreeBytes is the size of the syntax trees of all uses of views.
	viewTreeBytes int
	// accessChecks repeat the resolution of each name, with its privilege check.
	accessChecks []func() error
	// view is the innermost view that is being compiled, and newView the argument of BindView.
	view, newView      *protocol.View
	droppedViewColumns []*scalar.Expression
	// materializedCount counts the volatile derived tables that keep the rows of their first run.
	materializedCount int
	// definitions holds the blocks that produce the rows of each subquery or derived table, if those are plain SELECTs.
	definitions map[*scalar.Relation][]*scope
	// openBlockCount counts the blocks that are being compiled, and unplannedBlocks holds the finished ones within them.
	openBlockCount  int
	unplannedBlocks []*scope
	// joinOrder holds storedTables in the order in which each block reads them.
	joinOrder []*table
	// compiledChange is set for UPDATE and DELETE.
	compiledChange *change
	// firstSelect is the only block that may have SQL_CALC_FOUND_ROWS.
	firstSelect *ast.Select
	// buildTemplate is set by the compilation of a write that may have a Template.
	buildTemplate func(*templateBuilder)
}

// WriteResult describes a finished INSERT, UPDATE or DELETE.
type WriteResult struct {
	kvclient.Result
	// GeneratedID is the first AUTO_INCREMENT value generated, or zero.
	GeneratedID uint64
	// InsertID is GeneratedID, or else the last explicit AUTO_INCREMENT value.
	InsertID uint64
	Info     string
}

// Write runs a compiled INSERT, UPDATE or DELETE.
type Write func() (WriteResult, error)

// Unbind drops the state of an execution, and reports whether Rebind can follow.
func (s *Statement) Unbind() (isReusable bool) {
	*s = Statement{Environment: s.Environment, compilation: s.compilation}
	return s.Environment.Unbind()
}

// Rebind starts the execution that next describes, and reports whether the compiled plan is valid for it.
func (s *Statement) Rebind(next *Statement) bool {
	environment, compiled := s.Environment, s.compilation
	*s = *next
	s.Environment, s.compilation = environment, compiled
	return environment.Rebind(next.Environment)
}

// resolveTable makes the plan depend on the table's version, and on privilege.
func (s *Statement) resolveTable(name ast.TableName, privilege accounts.Privilege) (*rowcodec.Schema, error) {
	schema, err := s.getTables().ResolveTable(name, privilege)
	path := s.viewPath
	if err == nil && !slices.Contains(s.resolvedSchemas, schema) {
		s.resolvedSchemas = append(s.resolvedSchemas, schema)
	}
	s.addAccessCheck(func() error {
		view, err := s.resolveViewPath(path)
		if view.Tables == nil {
			return cmp.Or(err, kvclient.ErrStaleSchema)
		}
		current, err := view.Tables.ResolveTable(name, privilege)
		if err == nil && current != schema {
			return kvclient.ErrStaleSchema
		}
		return err
	})
	return schema, err
}

// addAccessCheck makes each reuse of the plan, and each batch that commits, depend on check.
func (s *Statement) addAccessCheck(check func() error) {
	s.accessChecks = append(s.accessChecks, check)
	s.AddGuard(func() bool { return check() == nil })
}

// CompileSelect compiles a query, unless s is compiled.
func (s *Statement) CompileSelect(node ast.Query) (*scalar.Relation, error) {
	if s.compiledQuery == nil {
		block := s.newScope()
		block.isOutermost, s.firstSelect = true, getFirstSelect(node)
		if s.compiledQuery = block.compileQuery(node); node.GetClauses().IsAssigned {
			for index := range s.compiledQuery.Fields {
				s.compiledQuery.ReplaceField(index, (*scalar.Expression).GetUnrounded)
			}
		}
	}
	return s.compiledQuery, s.Err()
}

// CompileWrite compiles a write, unless s is compiled.
func (s *Statement) CompileWrite(node ast.Write) (Write, error) {
	if s.IsWrite = true; s.compiledWrite != nil {
		return s.compiledWrite, s.Err()
	}
	switch node := node.(type) {
	case *ast.Insert:
		s.compiledWrite = s.newScope().compileInsert(node)
	case *ast.Update:
		s.compiledWrite = s.newScope().compileUpdate(node)
	case *ast.Delete:
		s.compiledWrite = s.newScope().compileDelete(node)
	}
	return s.compiledWrite, s.Err()
}

// Evaluate computes an expression that is outside any query.
func (s *Statement) Evaluate(node ast.Expr) (rowcodec.Value, scalar.Type, error) {
	compiled := s.newScope().compile(node)
	if err := s.Err(); err != nil {
		return rowcodec.Value{}, scalar.Type{}, err
	}
	value, err := compiled.GetUnrounded().Evaluate()
	return value, compiled.Type, err
}

// FilterRelation returns the rows of relation for which condition is true.
func (s *Statement) FilterRelation(relation *scalar.Relation, condition ast.Expr) (*scalar.Relation, error) {
	block, filtered := s.newScope(), s.newDerivedTable("", relation)
	block.from = newSingleTableClause(filtered)
	conditions := block.compileCondition(condition, "where clause")
	return &scalar.Relation{Fields: relation.Fields, Resolvers: relation.Resolvers, Run: func(emit rowCallback) error {
		return filtered.readRows(conditions, false, func() error { return emit(filtered.source.Row) })
	}}, s.Err()
}

// ReadsStoredTables reports whether the compiled statement reads from the stores.
func (s *Statement) ReadsStoredTables() bool { return len(s.storedTables) > 0 }

// retainForWrite appends a copy of row to rows. It refuses early a number of rows
// that no transaction could hold.
func retainForWrite(reservation *scalar.Reservation, rows [][]rowcodec.Value, row []rowcodec.Value) ([][]rowcodec.Value, error) {
	const encodedBytesPerValue = 16
	if len(rows) == scan.MaxScannedKeys {
		return nil, sqlerror.New(sqlerror.TransactionTooLarge, "statement writes more than %d rows; not applied, use smaller statements", len(rows))
	}
	retained, err := reservation.RetainRow(row, encodedBytesPerValue*len(row))
	return append(rows, retained), err
}

// mutateBlindly applies mutations that do not depend on a read. In autocommit
// mode the stores evaluate them, so concurrent statements do not conflict.
func (s *Statement) mutateBlindly(mutations []kvclient.Mutation) (kvclient.Result, error) {
	switch {
	case len(mutations) == 0:
		return kvclient.Result{}, nil
	case s.IsAutocommit:
		s.versionChecks.mayHaveCommitted = true
		return s.Client.Mutate(s.Context, mutations...)
	default:
		s.versionChecks.hasSentRequest = true
		return s.Transaction.Mutate(s.Context, mutations...)
	}
}
