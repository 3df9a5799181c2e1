package syntax

import "github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"

func (p *parser) readTables() ast.TableList { return readList(p, p.readJoins) }

// readJoins reads a table and the joins that follow it. As in "a LEFT JOIN b JOIN c ON x ON y", each
// condition belongs to the nearest join that has none, and encloses the tables since then.
func (p *parser) readJoins() ast.TableExpr {
	// Each of open has its right operand but no left one. The first only holds the first table.
	open := []*ast.Join{{Right: p.readTable()}}
	for {
		if join := p.readJoinOperator(); join != nil {
			join.Right = p.readTable()
			open = append(open, join)
			continue
		}
		index := len(open) - 1
		for index > 0 && hasCondition(open[index]) {
			index--
		}
		if index == 0 || !p.Is("ON") && !p.Is("USING") || p.isAt("ON DUPLICATE KEY") {
			return p.linkJoins(open)
		}
		join := open[index]
		join.Right, open = p.linkJoins(open[index:]), open[:index+1]
		if join.On = p.readExpressionAfter("ON"); join.On == nil {
			p.expect("USING")
			join.Using = readParenthesizedList(p, p.readIdentifier)
			p.statement.ColumnNames = append(p.statement.ColumnNames, join.Using...)
		}
	}
}

func hasCondition(join *ast.Join) bool { return join.On != nil || join.Using != nil || join.IsNatural }

// linkJoins joins the right operands of joins from left to right.
func (p *parser) linkJoins(joins []*ast.Join) ast.TableExpr {
	result := joins[0].Right
	for _, join := range joins[1:] {
		if join.Side != "" && !hasCondition(join) {
			p.failAtToken("ON or USING")
		}
		join.Left, result = result, join
	}
	return result
}

// readJoinOperator returns nil if no join follows.
func (p *parser) readJoinOperator() *ast.Join {
	isStraight := p.Is("STRAIGHT_JOIN")
	isNatural, side := p.accept("NATURAL"), p.readChoice("LEFT", "RIGHT")
	if p.refuse("FULL JOIN", "FULL JOIN", "FULL OUTER"); side != "" {
		p.accept("OUTER")
		p.expect("JOIN")
	} else if !p.acceptAny("JOIN", "INNER JOIN") && (isNatural || !p.acceptAny("CROSS JOIN", "STRAIGHT_JOIN")) {
		if isNatural {
			p.failAtToken("JOIN")
		}
		return nil
	}
	p.statement.ReadsAllColumns = p.statement.ReadsAllColumns || isNatural
	return &ast.Join{IsNatural: isNatural, Side: side, IsStraight: isStraight}
}

func (p *parser) readTable() ast.TableExpr {
	p.refuse("LATERAL, JSON_TABLE or VALUES as a table", "LATERAL (", "JSON_TABLE (", "( VALUES")
	if p.isAtSubquery() {
		derived := &ast.Table{Query: p.readSubquery().Query}
		p.accept("AS")
		derived.Alias, derived.Columns = p.readIdentifier(), p.readOptionalColumns()
		return derived
	} else if p.Is("(") {
		return ast.TableList(readParenthesizedList(p, p.readJoins))
	}
	start := p.Start
	table := p.readNamedTable(p.readReferencedName())
	if p.tableReferences != nil {
		p.tableReferences = append(p.tableReferences, tableReference{table, start, p.PreviousEnd})
	}
	return table
}

// readNamedTable reads what follows the name of a table.
func (p *parser) readNamedTable(name ast.TableName) *ast.Table {
	table := &ast.Table{Name: name}
	p.refusePartitionList()
	if p.accept("AS OF TIMESTAMP") {
		instant := p.readExpression()
		p.statement.PastTimes = append(p.statement.PastTimes, instant)
	} else {
		p.statement.CurrentTables = append(p.statement.CurrentTables, name)
	}
	if table.Alias = table.Name.Name; p.accept("AS") || p.isAtAlias() {
		table.Alias, table.HasAlias = p.readIdentifier(), true
	}
	hintStart := p.PreviousEnd
	if p.skipIndexHints(); p.portableEdits != nil && p.PreviousEnd > hintStart {
		p.portableEdits = append(p.portableEdits, textEdit{hintStart, p.PreviousEnd, " "})
	}
	return table
}

func (p *parser) refusePartitionList() { p.refuse("selecting partitions by name", "PARTITION") }

func (p *parser) skipIndexHints() {
	for p.acceptAny("USE INDEX", "USE KEY", "FORCE INDEX", "FORCE KEY", "IGNORE INDEX", "IGNORE KEY") {
		if p.acceptAny("FOR JOIN", "FOR ORDER BY", "FOR GROUP BY"); !p.accept("( )") {
			readParenthesizedList(p, p.readName)
		}
	}
}
