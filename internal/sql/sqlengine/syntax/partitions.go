package syntax

import (
	"math"
	"strconv"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/sql/lexer"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// MaxPartitionCount limits the PARTITIONS clauses.
const MaxPartitionCount = 65536

// Partitioning holds the partition clauses of CREATE TABLE.
type Partitioning struct {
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

func parseCreateTableGroup(p *parser) any {
	statement := &CreateTableGroup{IfNotExists: p.accept("IF NOT EXISTS"), Name: p.readName()}
	if p.accept("LAST_HASH_BITS") {
		statement.LastHashBits = p.readLastHashBits()
	}
	return statement
}

func (p *parser) readLastHashBits() uint32 {
	p.accept("=")
	return uint32(p.readInteger(1, 64))
}

func (p *parser) readPartitioning(statement *Partitioning) (isFound bool) {
	switch {
	case p.accept("PARTITION BY"):
		parsePartitionBy(p, statement)
	case p.accept("TABLEGROUP"):
		statement.GroupName, statement.CreatesGroup = p.readOptionName(), p.accept("AUTO_CREATE")
	case p.accept("LAST_HASH_BITS"):
		statement.LastHashBits = p.readLastHashBits()
	default:
		return false
	}
	return true
}

func parsePartitionBy(p *parser, statement *Partitioning) {
	p.accept("LINEAR")
	if !p.acceptAny("KEY", "HASH") {
		p.fail(NewUnsupportedError("PARTITION BY %s; use PARTITION BY KEY (columns)", p.readText()))
	}
	if p.accept("ALGORITHM =") {
		p.readInteger(1, 2)
	}
	p.expect("(")
	if !p.accept(")") {
		statement.PartitionColumns = readList(p, p.readName)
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

func (p *parser) readPartitionAction(statement *AlterPartitions) (isFound bool) {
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
		if p.Kind == lexer.Number {
			statement.Store = p.readText()
		} else {
			statement.Store = p.readName()
		}
	default:
		return false
	}
	return true
}

// readPartitionIDs reads a list of partitions, each written as p7 or 7.
func (p *parser) readPartitionIDs() []uint64 {
	return readList(p, func() uint64 {
		if p.Kind == lexer.Number {
			return p.readInteger(0, math.MaxUint64)
		}
		name := p.readName()
		id, err := strconv.ParseUint(strings.TrimPrefix(strings.ToLower(name), "p"), 10, 64)
		if err != nil {
			p.fail(sqlerror.New(sqlerror.UnknownPartition,
				"unknown partition %q: expected a name from SHOW TOPOLOGY, such as p7", name))
		}
		return id
	})
}

func (p *parser) readHotValues() []ast.Expr {
	p.expect("BY HOT VALUE")
	return readParenthesizedList(p, p.readExpression)
}

func (p *parser) refuseRepartitioning() {
	p.refuse("changing the partitioning of a table; copy its rows to a new table",
		"PARTITION BY", "REMOVE PARTITIONING", "SET TABLEGROUP")
	if p.peekSecond().Is("PARTITION") {
		p.fail(NewUnsupportedError("MySQL's partition maintenance; use SPLIT, MERGE or MOVE PARTITIONS"))
	}
}
