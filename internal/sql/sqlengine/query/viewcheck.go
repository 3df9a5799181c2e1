package query

import (
	"cmp"
	"context"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/namedlock"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// catalogTables resolves names in one catalog, without privileges and system tables.
type catalogTables struct {
	known    *catalog.Snapshot
	database string
}

func (t catalogTables) ResolveTable(name ast.TableName, _ accounts.Privilege) (*rowcodec.Schema, error) {
	if schema := t.known.GetTable(cmp.Or(name.Database, t.database), name.Name); schema != nil {
		return schema, nil
	}
	return nil, sqlerror.New(sqlerror.UnknownTable, "Table '%s' doesn't exist", name.Name)
}

func (t catalogTables) ResolveView(name ast.TableName) (View, error) {
	t.database = cmp.Or(name.Database, t.database)
	return View{t.known.GetView(t.database, name.Name), t}, nil
}

func (catalogTables) ResolveSystemTable(ast.TableName) (*scalar.Relation, error) { return nil, nil }
func (t catalogTables) RefreshTable(id uint32) *rowcodec.Schema                  { return t.known.GetTableByID(id) }

// viewSession is the session of a view that is compiled outside a statement. A view has no variables.
type viewSession struct{ ruleSession }

func (viewSession) ListAssignedVariables() []string        { return nil }
func (viewSession) AssignsLastInsertID() bool              { return false }
func (viewSession) SetLastInsertID(uint64)                 {}
func (viewSession) GetNamedLocks() (*namedlock.Set, error) { return nil, sqlerror.ErrInterrupted }

// HasCollationConflict reports whether view, one of database, fails on the tables of known because of their collations.
func HasCollationConflict(known *catalog.Snapshot, database string, view *protocol.View) bool {
	const memoryBytes = 256 << 20
	s := newRuleStatement(context.Background(), time.UTC, time.Now(), memoryBytes)
	defer s.ReleaseMemory()
	s.Session, s.Tables, s.IsWrite = viewSession{}, catalogTables{known, database}, false
	_, _, err := s.DescribeView(view)
	return sqlerror.HasCode(err, sqlerror.IllegalCollationMix)
}
