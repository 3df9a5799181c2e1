package syntax

import (
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

// MaxPartitionCount limits the PARTITIONS clauses.
const MaxPartitionCount = 65536

// CreateTable is CREATE TABLE with its partitioning.
type CreateTable struct {
	Definition *ast.DDL
	// PartitionColumns is empty if the table is partitioned by its primary key.
	PartitionColumns []string
	// PartitionCount and LastHashBits are zero if the statement omits them.
	PartitionCount, LastHashBits uint32
	GroupName                    string
	// CreatesGroup is set by AUTO_CREATE, which lets a dump load into a new cluster.
	CreatesGroup bool
}

// CreateTableGroup is CREATE TABLEGROUP.
type CreateTableGroup struct {
	Name         string
	IfNotExists  bool
	LastHashBits uint32
}

// DropTableGroup is DROP TABLEGROUP.
type DropTableGroup struct {
	Name     string
	IfExists bool
}

// ChangeIndex is CREATE INDEX IF NOT EXISTS or DROP INDEX IF EXISTS.
type ChangeIndex struct {
	Change *ast.AlterTable
}

// PartitionAction selects the operation of AlterPartitions.
type PartitionAction uint8

// The manual partition operations.
const (
	SplitHotValue PartitionAction = iota
	SplitPartition
	MergePartitions
	MovePartitions
)

// AlterPartitions is a manual split, extraction, merge or move in the table
// group that GroupName names, or else in the group of Table.
type AlterPartitions struct {
	GroupName string
	Table     ast.TableName
	Action    PartitionAction
	// HotValues and PieceCount belong to SplitHotValue. EXTRACT has one piece.
	HotValues    []ast.Expr
	PieceCount   uint32
	PartitionIDs []uint64
	Store        string
}

func parseCreate(p *parser) any {
	switch {
	case p.accept("TABLEGROUP"):
		statement := &CreateTableGroup{IfNotExists: p.accept("IF NOT EXISTS"), Name: p.readName()}
		if p.accept("LAST_HASH_BITS") {
			statement.LastHashBits = p.readLastHashBits()
		}
		return statement
	case p.accept("TABLE"):
		return parseCreateTable(p)
	case p.acceptAny("INDEX IF NOT EXISTS", "UNIQUE INDEX IF NOT EXISTS"):
		return parseConditionalIndex(p, 3)
	}
	return nil
}

func parseDrop(p *parser) any {
	switch {
	case p.accept("TABLEGROUP"):
		return &DropTableGroup{IfExists: p.accept("IF EXISTS"), Name: p.readName()}
	case p.accept("INDEX IF EXISTS"):
		return parseConditionalIndex(p, 2)
	}
	return nil
}

// parseConditionalIndex parses the statement without the conditionTokenCount
// tokens before the current one.
func parseConditionalIndex(p *parser, conditionTokenCount int) any {
	head := p.text[:p.tokens[p.index-conditionTokenCount].start]
	change, _ := p.parseStandard(head + p.readRest()).(*ast.AlterTable)
	if change == nil {
		p.failAtToken("an index definition")
	}
	return &ChangeIndex{Change: change}
}

func (p *parser) readLastHashBits() uint32 {
	p.accept("=")
	return uint32(p.readInteger(1, 64))
}

// parseCreateTable reads the partition clauses and passes the rest of the
// statement to the library, whose grammar accepts but drops PARTITION BY.
func parseCreateTable(p *parser) any {
	statement := &CreateTable{}
	standardText := []byte(p.text)
	p.accept("IF NOT EXISTS")
	p.readTableName()
	for next := p.peek(); next.kind != tokenEnd; next = p.peek() {
		switch {
		case p.text[next.start] == '(':
			p.readParenthesized()
			continue
		case p.accept("PARTITION BY"):
			parsePartitionBy(p, statement)
		case p.accept("TABLEGROUP"):
			p.accept("=")
			statement.GroupName, statement.CreatesGroup = p.readName(), p.accept("AUTO_CREATE")
		case p.accept("LAST_HASH_BITS"):
			statement.LastHashBits = p.readLastHashBits()
		default:
			p.index++
			continue
		}
		copy(standardText[next.start:], slices.Repeat([]byte{' '}, p.peek().start-next.start))
	}
	statement.Definition, _ = p.parseStandard(string(standardText)).(*ast.DDL)
	if statement.Definition == nil {
		p.failAtToken("a table definition")
	}
	return statement
}

func parsePartitionBy(p *parser, statement *CreateTable) {
	p.accept("LINEAR")
	if !p.acceptAny("KEY", "HASH") {
		p.fail(NewUnsupportedError("PARTITION BY %s; use PARTITION BY KEY (columns)", p.readText()))
	}
	p.acceptAny("ALGORITHM = 1", "ALGORITHM = 2")
	p.expect("(")
	if !p.accept(")") {
		statement.PartitionColumns = p.readNameList()
		if !p.accept(")") {
			p.fail(NewUnsupportedError("partitioning by an expression; use PARTITION BY KEY (columns)"))
		}
	}
	if p.accept("PARTITIONS") {
		statement.PartitionCount = uint32(p.readInteger(1, MaxPartitionCount))
	}
	if p.acceptAny("(", "SUBPARTITION") {
		p.fail(NewUnsupportedError("named partitions or subpartitions; use PARTITIONS n"))
	}
}

func parseAlter(p *parser) any {
	statement := &AlterPartitions{}
	switch {
	case p.accept("TABLEGROUP"):
		statement.GroupName = p.readName()
	case p.accept("TABLE"):
		statement.Table = p.readTableName()
	default:
		return nil
	}
	switch {
	case p.accept("SPLIT INTO PARTITIONS"):
		statement.PieceCount = uint32(p.readInteger(1, MaxPartitionCount))
		statement.HotValues = p.readHotValues()
	case p.accept("EXTRACT TO PARTITION"):
		statement.PieceCount, statement.HotValues = 1, p.readHotValues()
	case p.accept("SPLIT PARTITION"):
		statement.Action, statement.PartitionIDs = SplitPartition, p.readPartitionIDs()
	case p.accept("MERGE PARTITIONS"):
		statement.Action, statement.PartitionIDs = MergePartitions, p.readPartitionIDs()
	case p.acceptAny("MOVE PARTITIONS", "MOVE PARTITION"):
		statement.Action, statement.PartitionIDs = MovePartitions, p.readPartitionIDs()
		p.expect("TO")
		statement.Store = p.readName()
	case statement.Table.IsEmpty():
		p.failAtToken("SPLIT, EXTRACT, MERGE or MOVE")
	case p.acceptAny("DISABLE KEYS", "ENABLE KEYS"):
		return &ToggleKeys{Table: statement.Table}
	default:
		return refuseRepartitioning(p)
	}
	return statement
}

func (p *parser) readHotValues() []ast.Expr {
	p.expect("BY HOT VALUE")
	return p.parseExpressionList(p.readParenthesized())
}

func refuseRepartitioning(p *parser) any {
	for ; p.peek().kind != tokenEnd; p.index++ {
		if p.acceptAny("PARTITION BY", "REMOVE PARTITIONING", "SET TABLEGROUP") {
			p.fail(NewUnsupportedError("changing the partitioning of a table; copy its rows to a new table"))
		}
	}
	return nil
}
