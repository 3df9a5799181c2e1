package syntax

import (
	"math"

	"github.com/hotsplit/hotsplit/internal/sql/lexer"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/loaddata"
)

// Load is LOAD DATA LOCAL INFILE.
type Load struct {
	FileName         string
	IsReplace        bool
	Table            ast.TableName
	Format           loaddata.Format
	HasEnclosedBy    bool
	IgnoredLineCount int
	// Targets holds an *ast.Column or an *ast.Variable for each field, or nothing.
	Targets     []ast.Expr
	Assignments []ast.Assignment
}

// readQueryOrWrite returns an ast.Query or an ast.Write.
func (p *parser) readQueryOrWrite() any {
	defer p.refuse("RETURNING", "RETURNING")
	switch with := p.readWith(); {
	case with == nil && (p.Is("INSERT") || p.Is("REPLACE")):
		return p.readInsert()
	case p.accept("UPDATE"):
		return p.readUpdate(with)
	case p.accept("DELETE"):
		return p.readDelete(with)
	default:
		p.allowsInto = true
		query := p.readQuery(with)
		query.GetClauses().IsAssigned = p.statement.Into != nil
		return query
	}
}

func (p *parser) readInsert() *ast.Insert {
	insert := &ast.Insert{IsReplace: p.Is("REPLACE")}
	p.skipToken()
	p.acceptAny("LOW_PRIORITY", "HIGH_PRIORITY", "DELAYED")
	insert.IsIgnore = !insert.IsReplace && p.accept("IGNORE")
	p.accept("INTO")
	insert.Table = p.readTableName()
	if p.refusePartitionList(); !p.accept("( )") && p.Is("(") && !p.isAtSubquery() {
		insert.Columns = readParenthesizedList(p, func() string {
			if p.isIdentifier() {
				return p.readColumn().Name
			}
			return p.readKeyword()
		})
	}
	switch {
	case p.acceptAny("VALUES", "VALUE"):
		insert.Rows = readList(p, p.readRow)
	case p.accept("SET"):
		insert.Columns, insert.Rows = nil, make([]ast.Tuple, 1)
		for _, assignment := range readList(p, p.readAssignment) {
			insert.Columns = append(insert.Columns, assignment.Column.Name)
			insert.Rows[0] = append(insert.Rows[0], assignment.Value)
		}
	default:
		insert.Query = p.readQuery(p.readWith())
	}
	if insert.Query == nil && p.accept("AS") {
		insert.RowAlias = p.readIdentifier()
		p.refuse("column aliases for the inserted row; write "+insert.RowAlias+".column", "(")
	}
	if !insert.IsReplace && p.accept("ON DUPLICATE KEY UPDATE") {
		p.readOnDuplicate(insert)
	}
	return insert
}

// ErrSharedInsertID refuses a query whose rows could depend on the update of an earlier row through LAST_INSERT_ID, or
// the reverse. The query ends before the first update, and the order of its rows depends on the partitioning.
var ErrSharedInsertID = NewUnsupportedError("LAST_INSERT_ID in both the query and ON DUPLICATE KEY UPDATE of an INSERT that calls " +
	"LAST_INSERT_ID(expression); use a query of one row that calls it only in its select list, without DISTINCT, HAVING or LIMIT")

func (p *parser) readOnDuplicate(insert *ast.Insert) {
	sourceCallCount, sourceReadsInsertID := p.insertIDCallCount, p.readsInsertID
	insert.OnDuplicate = readList(p, p.readAssignment)
	insert.ReadsAssignedInsertID = p.statement.AssignsLastInsertID && p.readsInsertID
	insert.SharesInsertID = p.statement.AssignsLastInsertID && sourceCallCount > 0 && p.insertIDCallCount > sourceCallCount
	if !insert.SharesInsertID || insert.Query == nil || p.err != nil {
		return
	}
	// Rows that LIMIT drops can evaluate the select list too, which matters if it reads the value.
	block, isSelect := insert.Query.(*ast.Select)
	if !isSelect || len(block.From) > 0 && (countSelectedInsertIDCalls(block) < sourceCallCount || block.Limit != nil && sourceReadsInsertID) {
		p.fail(ErrSharedInsertID)
	}
}

// countSelectedInsertIDCalls counts the calls of LAST_INSERT_ID that only the result rows of block evaluate: those of its
// select list, and of a derived table without FROM that is its only table.
func countSelectedInsertIDCalls(block *ast.Select) (callCount int) {
	if block.IsDistinct || block.Having != nil {
		return 0
	}
	for _, item := range block.Items {
		ast.Walk(item.Expr, func(node ast.Expr) {
			if call, isCall := node.(*ast.Call); isCall && call.Name == "last_insert_id" {
				callCount++
			}
		})
	}
	if len(block.From) == 1 {
		if table, isTable := block.From[0].(*ast.Table); isTable {
			if derived, isSelect := table.Query.(*ast.Select); isSelect && len(derived.From) == 0 {
				callCount += countSelectedInsertIDCalls(derived)
			}
		}
	}
	return callCount
}

func (p *parser) readRow() ast.Tuple {
	if p.accept("ROW"); p.accept("( )") {
		return nil
	}
	return readParenthesizedList(p, p.readValue)
}

// readValue reads an expression or DEFAULT.
func (p *parser) readValue() ast.Expr {
	if !p.isAt("DEFAULT (") && p.accept("DEFAULT") {
		return &ast.Default{}
	}
	return p.readExpression()
}

func (p *parser) readAssignment() ast.Assignment {
	column := p.readColumn()
	p.expectAssignmentOperator()
	return ast.Assignment{Column: column, Value: p.readValue()}
}

func (p *parser) expectAssignmentOperator() {
	if !p.accept(":=") {
		p.expect("=")
	}
}

func (p *parser) readUpdate(with []ast.CommonTable) *ast.Update {
	p.accept("LOW_PRIORITY")
	p.refuse("UPDATE IGNORE", "IGNORE")
	tables := p.readTables()
	p.expect("SET")
	searchAssignsInsertID := p.searchAssignsInsertID
	assignments := readList(p, p.readAssignment)
	p.searchAssignsInsertID = searchAssignsInsertID // SET is not part of the search.
	return &ast.Update{Assignments: assignments, Matches: p.readMatches(with, tables)}
}

func (p *parser) readDelete(with []ast.CommonTable) *ast.Delete {
	p.skipAll("LOW_PRIORITY", "QUICK")
	p.refuse("DELETE IGNORE", "IGNORE")
	readTarget := func() ast.TableName {
		defer p.accept(". *")
		return p.readTableName()
	}
	hasFrom := p.accept("FROM")
	targets := readList(p, readTarget)
	switch {
	case !hasFrom:
		p.expect("FROM")
	case len(targets) > 1 || p.Is("USING"):
		p.expect("USING")
	default:
		return &ast.Delete{Matches: p.readMatches(with, ast.TableList{p.readNamedTable(targets[0])})}
	}
	return &ast.Delete{Targets: targets, Matches: p.readMatches(with, p.readTables())}
}

func (p *parser) readMatches(with []ast.CommonTable, tables ast.TableList) ast.Matches {
	matches := ast.Matches{From: tables, Where: p.readExpressionAfter("WHERE"), Clauses: p.readOrderAndLimit(with)}
	if matches.Clauses.Offset != nil {
		p.failAtToken("a LIMIT without an offset in UPDATE or DELETE")
	}
	p.refuseOrderDependentInsertID()
	return matches
}

// refuseOrderDependentInsertID ends an UPDATE or DELETE. Its search precedes SET, visits the rows in an order that depends
// on the partitioning, and can be repeated. So if the search calls LAST_INSERT_ID(expression), no clause may read the value.
func (p *parser) refuseOrderDependentInsertID() {
	if p.searchAssignsInsertID && p.readsInsertID {
		p.fail(NewUnsupportedError("LAST_INSERT_ID() in an UPDATE or DELETE that calls LAST_INSERT_ID(expression) outside SET"))
	}
}

func parseLoad(p *parser) any {
	p.expect("DATA")
	if p.acceptAny("LOW_PRIORITY", "CONCURRENT"); p.Is("INFILE") {
		p.fail(errServerFile)
	}
	p.expect("LOCAL INFILE")
	load := &Load{FileName: p.readString(), IsReplace: p.readChoice("REPLACE", "IGNORE") == "replace"}
	p.expect("INTO TABLE")
	load.Table = p.readTableName()
	p.refusePartitionList()
	if p.readLoadFormat(load); p.accept("IGNORE") {
		if load.IgnoredLineCount = int(p.readInteger(0, math.MaxInt64)); !p.accept("ROWS") {
			p.expect("LINES")
		}
	}
	if !p.accept("( )") && p.Is("(") {
		load.Targets = readParenthesizedList(p, func() ast.Expr {
			if p.Kind == lexer.Variable {
				return &ast.Variable{Name: p.readUserVariable(), Scope: ast.ScopeUser}
			}
			return p.readColumn()
		})
	}
	if p.accept("SET") {
		load.Assignments = readList(p, p.readAssignment)
	}
	return load
}

func (p *parser) readLoadFormat(load *Load) {
	format := &load.Format
	*format = loaddata.Format{FieldTerminator: "\t", LineTerminator: "\n", Escape: `\`}
	if p.acceptCharacterSet() {
		format.CharacterSet = p.readName()
	}
	readOption := func(text *string, phrases ...string) (isFound bool) {
		if isFound = p.acceptAny(phrases...); isFound {
			*text = p.readString()
		}
		return isFound
	}
	for more := p.acceptAny("FIELDS", "COLUMNS"); more; {
		more = readOption(&format.Enclosure, "ENCLOSED BY", "OPTIONALLY ENCLOSED BY")
		load.HasEnclosedBy = load.HasEnclosedBy || more
		more = more || readOption(&format.FieldTerminator, "TERMINATED BY") || readOption(&format.Escape, "ESCAPED BY")
	}
	for more := p.accept("LINES"); more; {
		more = readOption(&format.LinePrefix, "STARTING BY") || readOption(&format.LineTerminator, "TERMINATED BY")
	}
}

// BatchedChange is BATCH [LIMIT RowCount] before Write, which is an UPDATE or a DELETE.
type BatchedChange struct {
	RowCount int
	Write    ast.Write
}

func parseBatchedChange(p *parser) any {
	const defaultRowCount, maxRowCount = 1000, 10_000
	statement := &BatchedChange{RowCount: defaultRowCount}
	if p.accept("LIMIT") {
		statement.RowCount = int(p.readInteger(1, maxRowCount))
	}
	defer p.refuse("RETURNING", "RETURNING")
	switch with := p.readWith(); {
	case p.accept("UPDATE"):
		statement.Write = p.readUpdate(with)
	case p.accept("DELETE"):
		statement.Write = p.readDelete(with)
	default:
		p.failAtToken("UPDATE or DELETE")
	}
	return statement
}
