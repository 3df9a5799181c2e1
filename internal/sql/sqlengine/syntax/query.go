package syntax

import (
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/lexer"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

var errServerFile = sqlerror.New(sqlerror.OptionPreventsStatement,
	"SQL has no access to the router's files; use LOAD DATA LOCAL INFILE, or write the result on the client")

// isAtSubquery reports whether the next token opens a query, not a tuple or a list of tables.
func (p *parser) isAtSubquery() bool {
	next, depth := p.ShapeLexer, 0
	for ; next.Is("("); scanPastHints(&next) {
		depth++
	}
	if depth == 0 || !next.Is("SELECT") && !next.Is("WITH") && !next.Is("TABLE") {
		return false
	}
	// At each level, only a clause of a query may follow the query in the inner parentheses.
	for queryDepth := depth; queryDepth > 1 && next.Kind != lexer.End; {
		if next.Is("(") {
			depth++
		} else if next.Is(")") {
			depth--
		}
		if scanPastHints(&next); depth < queryDepth {
			if queryDepth--; !slices.ContainsFunc([]string{")", "UNION", "EXCEPT", "INTERSECT", "ORDER", "LIMIT"}, next.Is) {
				return false
			}
		}
	}
	return true
}

func (p *parser) readSubquery() *ast.Subquery {
	defer func(allowsInto bool) { p.allowsInto = allowsInto }(p.allowsInto)
	p.allowsInto = false
	p.expect("(")
	defer p.expect(")")
	return &ast.Subquery{Query: p.readQuery(p.readWith())}
}

func (p *parser) readWith() []ast.CommonTable {
	if !p.accept("WITH") {
		return nil
	}
	isRecursive := p.accept("RECURSIVE")
	return readList(p, func() ast.CommonTable {
		table := ast.CommonTable{Name: p.readIdentifier(), Columns: p.readOptionalColumns(), IsRecursive: isRecursive}
		p.expect("AS")
		table.Query = p.readSubquery().Query
		return table
	})
}

func (p *parser) readOptionalColumns() []string {
	if !p.Is("(") {
		return nil
	}
	return readParenthesizedList(p, p.readIdentifier)
}

// readQuery reads what follows the WITH clause, which may be nil.
func (p *parser) readQuery(with []ast.CommonTable) ast.Query {
	startsWithParenthesis := p.Is("(")
	query := p.readSetOperations(func() ast.Query { return p.readSetOperations(p.readQueryBlock, "INTERSECT") },
		"UNION", "EXCEPT")
	outer := p.readOrderAndLimit(with)
	p.readInto()
	if locks := p.readLocks(); locks != nil {
		last := getLastSelect(query)
		last.Locks = append(last.Locks, locks...)
		p.readInto()
	}
	inner := query.GetClauses()
	// An ORDER BY outside the parentheses of a block sees only the columns of its result.
	_, isBlock := query.(*ast.Select)
	if outer.OrderBy != nil && (inner.Limit != nil || isBlock && startsWithParenthesis) ||
		outer.Limit != nil && inner.Limit != nil || inner.With != nil && with != nil {
		return &ast.SetOperation{QueryClauses: outer, Left: query}
	}
	if inner.With = append(inner.With, with...); outer.OrderBy != nil {
		inner.OrderBy = outer.OrderBy
	}
	if outer.Limit != nil {
		inner.Limit, inner.Offset = outer.Limit, outer.Offset
	}
	return query
}

func getLastSelect(query ast.Query) *ast.Select {
	switch operation, isOperation := query.(*ast.SetOperation); {
	case !isOperation:
		return query.(*ast.Select)
	case operation.Right == nil:
		return getLastSelect(operation.Left)
	default:
		return getLastSelect(operation.Right)
	}
}

func (p *parser) readSetOperations(readOperand func() ast.Query, operators ...string) ast.Query {
	query := readOperand()
	for operator := p.readChoice(operators...); operator != ""; operator = p.readChoice(operators...) {
		operation := &ast.SetOperation{Operator: operator, IsAll: p.readChoice("ALL", "DISTINCT") == "all", Left: query}
		operation.Right = readOperand()
		query = operation
	}
	return query
}

func (p *parser) readQueryBlock() ast.Query {
	if p.Is("(") {
		return p.readSubquery().Query
	} else if p.accept("TABLE") {
		p.statement.ReadsAllColumns = true
		return &ast.Select{Items: make([]ast.SelectItem, 1), From: ast.TableList{p.readNamedTable(p.readTableName())}}
	}
	p.expect("SELECT")
	block := &ast.Select{}
	for p.readSelectOption(block) {
		continue
	}
	block.Items = readList(p, p.readSelectItem)
	if p.readInto(); p.accept("FROM") {
		block.From = p.readTables()
	}
	if block.Where = p.readExpressionAfter("WHERE"); p.accept("GROUP BY") {
		if block.HasRollup = p.isAt("ROLLUP ("); block.HasRollup {
			p.skipToken()
			block.GroupBy = readParenthesizedList(p, p.readSortKey)
		} else {
			block.GroupBy = readList(p, p.readSortKey)
			block.HasRollup = p.accept("WITH ROLLUP")
		}
	}
	if block.Having = p.readExpressionAfter("HAVING"); p.accept("WINDOW") {
		block.Windows = readList(p, func() *ast.Window {
			name := p.readIdentifier()
			p.expect("AS")
			window := p.readWindow()
			window.Name = name
			return window
		})
	}
	if block.Locks = p.readLocks(); block.Locks != nil && (p.Is("ORDER") || p.Is("LIMIT")) {
		p.failAtToken("ORDER BY and LIMIT before the locking clause")
	}
	return block
}

func (p *parser) readSelectOption(block *ast.Select) (isFound bool) {
	switch {
	case p.acceptAny("DISTINCT", "DISTINCTROW"):
		block.IsDistinct = true
	case p.accept("SQL_CALC_FOUND_ROWS"):
		block.CountsAllRows = true
	default:
		return p.acceptAny("ALL", "HIGH_PRIORITY", "STRAIGHT_JOIN", "SQL_NO_CACHE", "SQL_CACHE",
			"SQL_SMALL_RESULT", "SQL_BIG_RESULT", "SQL_BUFFER_RESULT")
	}
	return true
}

// isAtStar reports whether "*" follows, with or without a table's name.
func (p *parser) isAtStar() bool {
	next := p.ShapeLexer
	for next.Kind == lexer.Word || next.Kind == lexer.QuotedName {
		if scanPastHints(&next); !next.Is(".") {
			return false
		}
		scanPastHints(&next)
	}
	return next.Is("*")
}

func (p *parser) readSelectItem() (item ast.SelectItem) {
	if p.isAtStar() {
		if p.statement.ReadsAllColumns = true; !p.accept("*") {
			start := p.Start
			if item.Table = p.readTableName(); p.tableReferences != nil && item.Table.Database != "" {
				p.qualifiedStars = append(p.qualifiedStars, textEdit{start, p.PreviousEnd, ast.QuoteName(item.Table.Name)})
			}
			p.expect(". *")
		}
		return item
	}
	start := p.Start
	item.Expr = p.readExpression()
	item.Name = p.Text[start:p.PreviousEnd]
	switch node := ast.StripParentheses(item.Expr).(type) {
	case *ast.Column:
		item.Name = node.Name
	case *ast.Literal:
		if node.Value.Kind() == rowcodec.KindString || node.Value.IsNull() {
			item.Name = node.Value.String()
		}
	}
	if hasKeyword := p.accept("AS"); p.Kind == lexer.String {
		item.Name, item.HasAlias = p.readString(), true
	} else if hasKeyword || p.isAtAlias() {
		item.Name, item.HasAlias = p.readIdentifier(), true
	} else if p.portableEdits != nil || p.tableReferences != nil {
		p.unaliasedItems = append(p.unaliasedItems, textEdit{start, p.PreviousEnd, item.Name})
	}
	const maxNameLength = 255
	if len(item.Name) > maxNameLength {
		item.Name = strings.ToValidUTF8(item.Name[:maxNameLength], "")
	}
	return item
}

// isAtAlias reports whether the next token is an alias without AS.
func (p *parser) isAtAlias() bool {
	if p.Is("WINDOW") {
		third := p.peekSecond()
		scanPastHints(third)
		return !third.Is("AS")
	}
	return p.isIdentifier() && !p.Is("RETURNING") && !p.isAt("FULL JOIN") && !p.isAt("FULL OUTER")
}

// readSortKey keeps a lone literal in the tree, because it can be the position of a select item.
func (p *parser) readSortKey() ast.Expr {
	first := p.ShapeLexer
	for first.Is("(") || first.Is("+") {
		scanPastHints(&first)
	}
	key := p.readExpression()
	if parameter, ok := ast.StripParentheses(key).(*ast.Parameter); ok && parameter.IsLiteral {
		value, _ := first.DecodeLiteral(&p.decoded) // The literals of a shape are valid.
		p.statement.FixedValues = append(p.statement.FixedValues, FixedValue{parameter.Index, value})
		return &ast.Literal{Value: value}
	}
	return key
}

func (p *parser) readOrderBy() []ast.SortItem {
	if !p.accept("ORDER BY") {
		return nil
	}
	return readList(p, func() ast.SortItem {
		return ast.SortItem{Expr: p.readSortKey(), IsDescending: p.readChoice("ASC", "DESC") == "desc"}
	})
}

func (p *parser) readOrderAndLimit(with []ast.CommonTable) ast.QueryClauses {
	clauses := ast.QueryClauses{With: with, OrderBy: p.readOrderBy()}
	if !p.accept("LIMIT") {
		return clauses
	}
	if clauses.Limit = p.readLiteral(); p.accept("OFFSET") {
		clauses.Offset = p.readLiteral()
	} else if p.accept(",") {
		clauses.Offset = clauses.Limit
		clauses.Limit = p.readLiteral()
	}
	return clauses
}

func (p *parser) readInto() {
	if !p.allowsInto || p.statement.Into != nil || !p.accept("INTO") {
		return
	}
	if p.acceptAny("OUTFILE", "DUMPFILE") {
		p.fail(errServerFile)
	}
	p.statement.Into = readList(p, p.readUserVariable)
}

func (p *parser) readLocks() (locks []ast.Lock) {
	for {
		phrase := p.readChoice("FOR UPDATE", "FOR SHARE", "LOCK IN SHARE MODE")
		if phrase == "" {
			return locks
		}
		lock := ast.Lock{IsShared: phrase != "for update"}
		if p.accept("OF") {
			lock.Tables = readList(p, p.readTableName)
		}
		lock.IsNoWait = p.accept("NOWAIT")
		lock.SkipsLocked = !lock.IsNoWait && p.accept("SKIP LOCKED")
		locks = append(locks, lock)
	}
}
