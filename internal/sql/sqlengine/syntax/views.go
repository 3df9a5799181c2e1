package syntax

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/sql/lexer"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// CreateView is CREATE [OR REPLACE] VIEW, or ALTER VIEW if MustExist.
type CreateView struct {
	Name                ast.TableName
	MayExist, MustExist bool
	Columns             []string
	// Definer is nil if it is absent, and empty for CURRENT_USER.
	Definer *AccountName
	// Algorithm, Security and CheckOption are in lower case, or empty.
	Algorithm, Security, CheckOption string
	// HasStar says that a star determines the columns, and HasOneTable that the query is one block without a join.
	HasStar, HasOneTable bool
	// fragments is the query without comments, for the default sql_mode. An unqualified table name starts each but the first.
	fragments       []string
	hasCommonTables bool
}

// DropViews is DROP VIEW.
type DropViews struct {
	Views    []ast.TableName
	IfExists bool
}

// FormatQuery returns the query, in which database, unless that is empty, qualifies the tables that had no qualifier.
func (v *CreateView) FormatQuery(database string) (string, error) {
	if database == "" {
		return strings.Join(v.fragments, ""), nil
	} else if v.hasCommonTables && len(v.fragments) > 1 {
		return "", NewUnsupportedError("WITH in a view outside the current database; USE the view's database first")
	}
	return strings.Join(v.fragments, ast.QuoteName(database)+"."), nil
}

// readViewDefinition reads what follows CREATE or ALTER, if that is a view.
func (p *parser) readViewDefinition(mustExist bool) any {
	view := &CreateView{MustExist: mustExist, MayExist: mustExist || p.accept("OR REPLACE")}
	if p.accept("ALGORITHM =") {
		view.Algorithm = p.readChoice("UNDEFINED", "MERGE", "TEMPTABLE")
	}
	if p.accept("DEFINER =") {
		view.Definer = new(p.readAccountName())
	}
	if p.accept("SQL SECURITY") {
		view.Security = p.readChoice("DEFINER", "INVOKER")
	}
	if !p.accept("VIEW") {
		return nil
	}
	view.Name, view.Columns = p.readTableName(), p.readOptionalColumns()
	p.expect("AS")
	start := p.Lexer
	p.tableOffsets, p.reservedNameOffsets, p.allowsInto = []int{}, map[int]bool{}, true
	query, isQuery := p.readQueryOrWrite().(ast.Query)
	if !isQuery {
		p.failAtToken("a query")
	} else if p.statement.Into != nil {
		p.fail(sqlerror.New(sqlerror.IntoInView, "View's SELECT contains a 'INTO' clause"))
	} else if p.statement.PastTimes != nil {
		p.fail(NewUnsupportedError("AS OF TIMESTAMP in a view"))
	}
	if p.err == nil {
		if block, isBlock := query.(*ast.Select); isBlock && len(block.From) == 1 {
			_, view.HasOneTable = block.From[0].(*ast.Table)
		}
		view.HasStar = hasStar(query)
		p.copyViewQuery(view, start, p.PreviousEnd)
	}
	if option := p.readChoice("WITH CHECK OPTION", "WITH CASCADED CHECK OPTION", "WITH LOCAL CHECK OPTION"); strings.Contains(option, "local") {
		view.CheckOption = "local"
	} else if option != "" {
		view.CheckOption = "cascaded"
	}
	return view
}

func hasStar(query ast.Query) bool {
	if operation, isOperation := query.(*ast.SetOperation); isOperation {
		return hasStar(operation.Left)
	}
	return slices.ContainsFunc(query.(*ast.Select).Items, func(item ast.SelectItem) bool { return item.Expr == nil })
}

// copyViewQuery sets the fragments of view to the tokens from that of tokens up to end.
func (p *parser) copyViewQuery(view *CreateView, tokens lexer.Lexer, end int) {
	var fragment strings.Builder
	for start, followsWith := tokens.Start, false; tokens.Start < end && tokens.Kind != lexer.End; tokens.ScanToken() {
		token := tokens.GetToken()
		switch {
		case tokens.Kind == lexer.Hint:
			token = " "
		case tokens.Kind == lexer.Variable || tokens.Kind == lexer.Placeholder:
			p.fail(sqlerror.New(sqlerror.VariableInView, "View's SELECT contains a variable or parameter"))
		case tokens.Kind == lexer.QuotedName || p.reservedNameOffsets[tokens.Start]:
			token = ast.QuoteName(lexer.DecodeName(token))
		case tokens.Is("||") && p.options.PipesAsConcat || !utf8.ValidString(token):
			p.fail(NewUnsupportedError("%.20q in a view; use CONCAT or a hexadecimal literal", token))
		}
		if tokens.Start > max(start, tokens.PreviousEnd) {
			fragment.WriteByte(' ')
		}
		if _, isTable := slices.BinarySearch(p.tableOffsets, tokens.Start); isTable && !tokens.Is("DUAL") {
			view.fragments = append(view.fragments, fragment.String())
			fragment.Reset()
		}
		fragment.WriteString(token)
		view.hasCommonTables, followsWith = view.hasCommonTables || followsWith && !tokens.Is("ROLLUP"), tokens.Is("WITH")
	}
	view.fragments = append(view.fragments, fragment.String())
}

// readReferencedName is readTableName in a FROM clause.
func (p *parser) readReferencedName() ast.TableName {
	offset := p.Start
	name := p.readTableName()
	if p.tableOffsets != nil && name.Database == "" {
		p.tableOffsets = append(p.tableOffsets, offset)
	}
	return name
}
