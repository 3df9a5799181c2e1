package syntax

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// CreateDatabase is CREATE DATABASE.
type CreateDatabase struct {
	Name        string
	IfNotExists bool
	Options     ObjectOptions
}

// DropDatabase is DROP DATABASE.
type DropDatabase struct {
	Name     string
	IfExists bool
}

// CreateTable is CREATE TABLE. It copies the table Like, unless that is empty.
type CreateTable struct {
	Table, Like ast.TableName
	IfNotExists bool
	Columns     []*ColumnDefinition
	Indexes     []*IndexDefinition
	Checks      []*Check
	ForeignKeys []*ForeignKeyDefinition
	Options     ObjectOptions
	Partitioning
	IsTemporary bool
	// IsFromDump is not set by the parser. It says that the primary key may have been added by ALTER TABLE.
	IsFromDump bool
	// Insert, unless nil, has the query of CREATE TABLE ... SELECT, and no table or columns.
	Insert *ast.Insert
}

// DropTables is DROP TABLE.
type DropTables struct {
	Tables                []ast.TableName
	IfExists, IsTemporary bool
}

// TruncateTable is TRUNCATE.
type TruncateTable struct{ Table ast.TableName }

// RenameTable is RENAME TABLE. As a clause of AlterTable it has no From.
type RenameTable struct{ From, To ast.TableName }

// AlterTable is ALTER TABLE, CREATE INDEX or DROP INDEX.
type AlterTable struct {
	Table ast.TableName
	// A clause is a pointer to one of the types below, or to an IndexDefinition, a ForeignKeyDefinition or a Check to add,
	// to AlterCheck, to ObjectOptions, or to RenameTable.
	Clauses []any
	// IsIndexStatement marks CREATE INDEX and DROP INDEX.
	IsIndexStatement bool
}

// ColumnPosition is FIRST, AFTER a column, or neither.
type ColumnPosition struct {
	IsFirst bool
	After   string
}

// AddColumn is ADD COLUMN.
type AddColumn struct {
	Column   *ColumnDefinition
	Position ColumnPosition
}

// ChangeColumn is MODIFY or CHANGE of the column Name.
type ChangeColumn struct {
	Name string
	AddColumn
}

// RenameColumn is RENAME COLUMN.
type RenameColumn struct{ From, To string }

// DropColumn is DROP COLUMN.
type DropColumn struct{ Name string }

// SetDefault is ALTER COLUMN ... SET DEFAULT, or DROP DEFAULT if Value is nil.
type SetDefault struct {
	Column string
	Value  ast.Expr
}

// RenameIndex is RENAME INDEX.
type RenameIndex struct{ From, To string }

// AlterIndex is ALTER INDEX. Visibility affects only plans, and is ignored.
type AlterIndex struct{ Name string }

// DropKind is the kind of object that a DropIndex names.
type DropKind int

// The kinds. AnyConstraint is a unique index, a foreign key or a CHECK.
const (
	AnyIndex DropKind = iota
	AnyConstraint
	CheckConstraint
	ForeignKey
)

// DropIndex drops an index or a constraint.
type DropIndex struct {
	Kind     DropKind
	Name     string
	IfExists bool
}

func parseCreate(p *parser) any {
	switch {
	case p.accept("TABLE"):
		return parseCreateTable(p, false)
	case p.accept("TEMPORARY TABLE"):
		return parseCreateTable(p, true)
	case p.accept("TABLEGROUP"):
		return parseCreateTableGroup(p)
	case p.acceptAny("DATABASE", "SCHEMA"):
		statement := &CreateDatabase{IfNotExists: p.accept("IF NOT EXISTS"), Name: p.readIdentifier()}
		for p.readObjectOption(&statement.Options) {
			continue
		}
		return statement
	}
	index := p.readIndexKind()
	if index == nil {
		return p.readViewDefinition(false)
	} else if index.IsPrimary {
		return nil
	}
	p.readIndexName(index)
	statement := p.readIndexTable(index)
	p.readIndexParts(index)
	return p.readIndexOptions(statement)
}

func (p *parser) readIndexTable(clause any) *AlterTable {
	p.expect("ON")
	return &AlterTable{Table: p.readTableName(), Clauses: []any{clause}, IsIndexStatement: true}
}

// readIndexOptions reads the end of CREATE INDEX or DROP INDEX.
func (p *parser) readIndexOptions(statement *AlterTable) *AlterTable {
	options := &ObjectOptions{}
	for p.readAlterOption(options) || p.skipPhysicalOption() {
		continue
	}
	if options.Algorithm != "" {
		statement.Clauses = append(statement.Clauses, options)
	}
	return statement
}

func parseCreateTable(p *parser, isTemporary bool) any {
	statement := &CreateTable{IsTemporary: isTemporary, IfNotExists: p.accept("IF NOT EXISTS"), Table: p.readTableName()}
	if phrase := p.readChoice("LIKE", "( LIKE"); phrase != "" {
		if statement.Like = p.readTableName(); phrase != "like" {
			p.expect(")")
		}
	} else if p.Is("(") && !p.isAtSubquery() {
		for _, element := range readParenthesizedList(p, p.readTableElement) {
			switch element := element.(type) {
			case *ColumnDefinition:
				statement.Columns = append(statement.Columns, element)
				statement.Checks = append(statement.Checks, element.Checks...)
				if element.IsPrimary || element.IsUnique {
					statement.Indexes = append(statement.Indexes, element.GetIndex())
				}
				if element.Reference != nil {
					statement.ForeignKeys = append(statement.ForeignKeys, element.Reference)
				}
			case *ForeignKeyDefinition:
				statement.ForeignKeys = append(statement.ForeignKeys, element)
			case *IndexDefinition:
				statement.Indexes = append(statement.Indexes, element)
			case *Check:
				statement.Checks = append(statement.Checks, element)
			}
		}
	}
	for statement.Like.IsEmpty() && p.readObjectOption(&statement.Options) || p.readPartitioning(&statement.Partitioning) {
		p.accept(",")
	}
	hasQuery := slices.ContainsFunc([]string{"IGNORE", "REPLACE", "AS", "SELECT", "WITH", "TABLE", "("}, p.Is)
	if hasQuery && statement.Like.IsEmpty() {
		mode := p.readChoice("IGNORE", "REPLACE")
		p.accept("AS")
		statement.Insert = &ast.Insert{IsIgnore: mode == "ignore", IsReplace: mode == "replace", Query: p.readQuery(p.readWith())}
	} else if statement.Columns == nil && statement.Like.IsEmpty() {
		p.failAtToken("a list of columns")
	}
	return statement
}

func parseDrop(p *parser) any {
	switch {
	case p.accept("TABLEGROUP"):
		return &DropTableGroup{IfExists: p.accept("IF EXISTS"), Name: p.readName()}
	case p.acceptAny("DATABASE", "SCHEMA"):
		return &DropDatabase{IfExists: p.accept("IF EXISTS"), Name: p.readIdentifier()}
	case p.Is("TABLE") || p.Is("TABLES") || p.Is("TEMPORARY"):
		isTemporary := p.accept("TEMPORARY")
		p.expectTables()
		defer p.acceptAny("RESTRICT", "CASCADE")
		return &DropTables{IsTemporary: isTemporary, IfExists: p.accept("IF EXISTS"), Tables: readList(p, p.readTableName)}
	case p.accept("VIEW"):
		defer p.acceptAny("RESTRICT", "CASCADE")
		return &DropViews{IfExists: p.accept("IF EXISTS"), Views: readList(p, p.readTableName)}
	case p.accept("INDEX"):
		return p.readIndexOptions(p.readIndexTable(p.readDropIndex(AnyIndex)))
	}
	return nil
}

func (p *parser) readDropIndex(kind DropKind) *DropIndex {
	return &DropIndex{Kind: kind, IfExists: p.accept("IF EXISTS"), Name: p.readName()}
}

func parseTruncate(p *parser) any {
	p.accept("TABLE")
	return &TruncateTable{p.readTableName()}
}

func parseRename(p *parser) any {
	p.expect("TABLE")
	from := p.readTableName()
	p.expect("TO")
	defer p.refuse("renaming several tables in one statement", ",")
	return &RenameTable{From: from, To: p.readTableName()}
}

func parseAlter(p *parser) any {
	if p.accept("TABLEGROUP") {
		statement := &AlterPartitions{GroupName: p.readName()}
		if !p.readPartitionAction(statement) {
			p.failAtToken("SPLIT, EXTRACT, MERGE or MOVE")
		}
		return statement
	} else if !p.accept("TABLE") {
		return p.readViewDefinition(true)
	}
	statement := &AlterTable{Table: p.readTableName()}
	if partitions := (&AlterPartitions{Table: statement.Table}); p.readPartitionAction(partitions) {
		return partitions
	} else if p.acceptAny("DISABLE KEYS", "ENABLE KEYS") {
		return &Maintenance{Kind: ToggleKeys, Tables: []ast.TableName{statement.Table}}
	}
	for more := true; more; more = p.accept(",") {
		p.refuseRepartitioning()
		statement.Clauses = append(statement.Clauses, p.readAlterClauses()...)
	}
	p.refuseRepartitioning()
	return statement
}

// readAlterClauses returns several clauses for a list of elements to add.
func (p *parser) readAlterClauses() []any {
	if !p.acceptAny("ADD COLUMN", "ADD") {
		return []any{p.readAlterClause()}
	}
	readAddition := func() any {
		element := p.readTableElement()
		if column, isColumn := element.(*ColumnDefinition); isColumn {
			return &AddColumn{column, p.readColumnPosition()}
		}
		return element
	}
	if p.Is("(") {
		return readParenthesizedList(p, readAddition)
	}
	return []any{readAddition()}
}

func (p *parser) readAlterClause() any {
	readNewName := func() string {
		p.acceptAny("TO", "AS")
		return p.readIdentifier()
	}
	switch {
	case p.accept("ALTER CHECK"):
		return p.readAlterCheck(false)
	case p.accept("ALTER CONSTRAINT"):
		return p.readAlterCheck(true)
	case p.acceptAny("MODIFY COLUMN", "MODIFY"):
		column := p.readColumnDefinition()
		return &ChangeColumn{column.Name, AddColumn{column, p.readColumnPosition()}}
	case p.acceptAny("CHANGE COLUMN", "CHANGE"):
		return &ChangeColumn{p.readIdentifier(), AddColumn{p.readColumnDefinition(), p.readColumnPosition()}}
	case p.accept("ALTER INDEX"):
		clause := &AlterIndex{p.readIdentifier()}
		if !p.accept("INVISIBLE") {
			p.expect("VISIBLE")
		}
		return clause
	case p.acceptAny("ALTER COLUMN", "ALTER"):
		return p.readSetDefault()
	case p.accept("DROP PRIMARY KEY"):
		return &DropIndex{Name: "primary"}
	case p.acceptAny("DROP INDEX", "DROP KEY"):
		return p.readDropIndex(AnyIndex)
	case p.accept("DROP CONSTRAINT"):
		return p.readDropIndex(AnyConstraint)
	case p.accept("DROP CHECK"):
		return p.readDropIndex(CheckConstraint)
	case p.accept("DROP FOREIGN KEY"):
		return p.readDropIndex(ForeignKey)
	case p.acceptAny("DROP COLUMN", "DROP"):
		defer p.acceptAny("RESTRICT", "CASCADE")
		return &DropColumn{p.readIdentifier()}
	case p.accept("RENAME COLUMN"):
		return &RenameColumn{p.readIdentifier(), readNewName()}
	case p.acceptAny("RENAME INDEX", "RENAME KEY"):
		return &RenameIndex{p.readIdentifier(), readNewName()}
	case p.acceptAny("RENAME TO", "RENAME AS", "RENAME"):
		return &RenameTable{To: p.readTableName()}
	}
	return p.readAlterOptions()
}

func (p *parser) readAlterOptions() *ObjectOptions {
	options, start := &ObjectOptions{}, p.Start
	p.accept("CONVERT TO")
	for p.readAlterOption(options) || p.readObjectOption(options) || p.acceptAny("FORCE", "WITH VALIDATION", "WITHOUT VALIDATION") {
		continue
	}
	if p.Start == start {
		p.failAtToken("a clause of ALTER TABLE")
	} else if options.CharacterSet != "" || options.Collation != "" {
		p.fail(NewUnsupportedError("changing the character set or collation of a table"))
	}
	return options
}

func (p *parser) readSetDefault() *SetDefault {
	clause := &SetDefault{Column: p.readIdentifier()}
	p.refuse("this form of ALTER COLUMN; use MODIFY", "SET NOT", "DROP NOT", "TYPE", "SET INVISIBLE", "SET VISIBLE")
	if !p.accept("DROP DEFAULT") {
		p.expect("SET DEFAULT")
		clause.Value = p.readExpression()
	}
	return clause
}

func (p *parser) readColumnPosition() ColumnPosition {
	if p.accept("AFTER") {
		return ColumnPosition{After: p.readIdentifier()}
	}
	return ColumnPosition{IsFirst: p.accept("FIRST")}
}
