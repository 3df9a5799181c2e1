package query

import (
	"cmp"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

const (
	// maxViewUses bounds the expansion of views that use others several times.
	maxViewUses = 1000
	// maxReusedViewTreeBytes bounds the syntax trees in an idle plan, whose memory no session has reserved.
	maxReusedViewTreeBytes = 1 << 20
)

// View is a resolved view.
type View struct {
	Definition *protocol.View
	// Tables resolves the names in the view's query, with the privileges that apply there.
	Tables Tables
}

// NewInvalidViewError hides why a view cannot be compiled from an account that may not see its definition.
func NewInvalidViewError(name string) error {
	return sqlerror.New(sqlerror.InvalidView,
		"View '%s' references invalid table(s) or column(s) or function(s) or definer/invoker of view lack rights to use them", name)
}

// resolveViewPath returns the last of path, in which each view uses the next. The empty path gives the statement's own Tables.
func (s *Statement) resolveViewPath(path []ast.TableName) (view View, err error) {
	view.Tables = s.Tables
	for _, name := range path {
		if view, err = view.Tables.ResolveView(name); view.Definition == nil {
			return View{}, err
		}
	}
	return view, nil
}

// getTables returns what resolves the names that are being compiled.
func (s *Statement) getTables() Tables {
	if s.viewTables != nil {
		return s.viewTables
	}
	return s.Tables
}

// compileView returns false unless reference names a view, which it compiles as a derived table.
func (s *scope) compileView(reference *ast.Table) (_ fromClause, isView bool) {
	view, err := s.getTables().ResolveView(reference.Name)
	if err == nil && view.Definition == nil {
		return fromClause{}, false
	} else if s.viewUseCount++; err == nil && s.viewUseCount > maxViewUses {
		err = sqlerror.New(sqlerror.NestingTooDeep, "statement uses views more than %d times", maxViewUses)
	}
	if err != nil {
		s.Fail(err)
		return fromClause{}, true
	}
	outerPath, outerTables := s.viewPath, s.viewTables
	path := append(slices.Clip(outerPath), reference.Name)
	s.addAccessCheck(func() error {
		current, err := s.resolveViewPath(path)
		if err == nil && !current.Definition.EqualVT(view.Definition) {
			return kvclient.ErrStaleSchema
		}
		return err
	})
	clause := s.compileDerivedTable(reference.Alias, func() *scalar.Relation {
		s.viewPath, s.viewTables = path, view.Tables
		defer func() { s.viewPath, s.viewTables = outerPath, outerTables }()
		return s.compileViewQuery(view.Definition)
	})
	clause.tables[0].isView = true
	return clause, true
}

func (s *Statement) compileViewQuery(definition *protocol.View) *scalar.Relation {
	parsed, err := syntax.Parse(definition.Sql, syntax.Options{IsStored: true, Admit: func(tokenCount int) error {
		if s.viewTreeBytes += syntax.TreeBytesPerToken * tokenCount; s.viewTreeBytes > maxReusedViewTreeBytes {
			s.IsReusable = false
		}
		return cmp.Or(s.CheckCompilation(), s.NewReservation("the statement's size").AddEntry(syntax.TreeBytesPerToken*tokenCount+len(definition.Sql)))
	}})
	collation, collationErr := rowcodec.LookupCollation(definition.Collation)
	if err = cmp.Or(err, collationErr); err != nil {
		s.Fail(err)
		return scalar.NewTable(nil, nil)
	}
	outerParsed, outerCollation, outerView, outerDefiner := s.Parsed, s.Collation, s.view, s.ViewDefiner
	defer func() {
		s.Parsed, s.Collation, s.view, s.ViewDefiner = outerParsed, outerCollation, outerView, outerDefiner
	}()
	if !definition.IsInvokerSecurity {
		s.ViewDefiner = definition.DefinerUser + "@" + definition.DefinerHost
	}
	if s.Collation, s.view = collation, definition; outerParsed != nil {
		s.Parsed = parsed
	}
	block := s.newScope()
	return block.renameFields(block.compileQuery(parsed.Node.(ast.Query)), definition.ColumnNames)
}

// DescribeView compiles a view whose names s.Tables resolves. It returns its columns, and the stored tables that it reads.
func (s *Statement) DescribeView(definition *protocol.View) ([]scalar.Field, []*rowcodec.Schema, error) {
	s.IsPreparing = true
	relation := s.compileViewQuery(definition)
	if s.IsLocking {
		s.Fail(errLockedView)
	}
	return relation.Fields, s.resolvedSchemas, s.Err()
}

var errLockedView = syntax.NewUnsupportedError("FOR UPDATE or FOR SHARE in or on a view; name its tables")
