package syntax

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/sql/lexer"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// ColumnDefinition is a column of CREATE TABLE or ALTER TABLE.
type ColumnDefinition struct {
	Name       string
	Type       ast.Type
	EnumValues []string
	Collation  string
	// HasBinaryCollation is the attribute BINARY.
	IsUnsigned, HasBinaryCollation                  bool
	IsNotNull, IsAutoIncrement, IsPrimary, IsUnique bool
	Default, OnUpdate                               ast.Expr
	Comment                                         string
	Checks                                          []*Check
	// Generation and Reference may be nil.
	Generation *Generation
	Reference  *ForeignKeyDefinition
	// IsExplicitlyNullable is the attribute NULL.
	IsExplicitlyNullable bool
	// HasNoDefault has no syntax. CREATE TABLE ... SELECT copies it from a column after DROP DEFAULT.
	HasNoDefault bool
}

// GetIndex returns the index that the attribute PRIMARY KEY or UNIQUE declares.
func (c *ColumnDefinition) GetIndex() *IndexDefinition {
	return &IndexDefinition{Parts: []KeyPart{{Column: c.Name}}, IsPrimary: c.IsPrimary, IsUnique: c.IsUnique}
}

// IndexDefinition is a primary key or an index. Name may be empty.
type IndexDefinition struct {
	Name                                                string
	IsPrimary, IsUnique, IsGlobal, IsLocal, IfNotExists bool
	Parts                                               []KeyPart
	CoveringColumns                                     []string
}

// KeyPart is a column of an index. PrefixLength is zero for the whole column.
type KeyPart struct {
	Column       string
	PrefixLength uint64
}

// ObjectOptions holds the options of a table or database. The physical ones, such as ENGINE, are dropped.
type ObjectOptions struct {
	CharacterSet, Collation string
	// Algorithm is in lower case.
	Algorithm string
	// Comment, AutoIncrement and AutoIDCache are nil if they are absent.
	Comment                    *string
	AutoIncrement, AutoIDCache *uint64
}

// readTableElement returns a *ColumnDefinition, an *IndexDefinition, a *ForeignKeyDefinition or a *Check.
func (p *parser) readTableElement() any {
	var constraintName string
	isConstraint := p.accept("CONSTRAINT")
	if isConstraint && p.isIdentifier() {
		constraintName = p.readIdentifier()
	}
	if p.accept("FOREIGN KEY") {
		return p.readForeignKey(constraintName)
	} else if p.accept("CHECK") {
		return p.readCheck(constraintName)
	}
	index := p.readIndexKind()
	if index == nil {
		if isConstraint {
			p.failAtToken("PRIMARY KEY, UNIQUE, FOREIGN KEY or CHECK")
		}
		return p.readColumnDefinition()
	}
	p.readIndexName(index)
	index.Name = cmp.Or(index.Name, constraintName)
	p.readIndexParts(index)
	return index
}

// readIndexKind reads the words up to the name of an index. It returns nil if there are none.
func (p *parser) readIndexKind() *IndexDefinition {
	p.refuse("SPATIAL, FULLTEXT or VECTOR indexes", "SPATIAL", "FULLTEXT", "VECTOR INDEX", "VECTOR KEY")
	if p.accept("PRIMARY KEY") {
		return &IndexDefinition{IsPrimary: true}
	}
	index := &IndexDefinition{IsUnique: p.accept("UNIQUE")}
	phrase := p.readChoice("INDEX", "KEY", "GLOBAL INDEX", "GLOBAL KEY", "LOCAL INDEX", "LOCAL KEY")
	if phrase == "" && !index.IsUnique {
		return nil
	}
	index.IsGlobal, index.IsLocal = strings.HasPrefix(phrase, "global"), strings.HasPrefix(phrase, "local")
	return index
}

func (p *parser) readIndexName(index *IndexDefinition) {
	if index.IfNotExists = p.accept("IF NOT EXISTS"); p.isIdentifier() {
		index.Name = p.readIdentifier()
	}
	p.acceptAny("USING BTREE", "USING HASH")
}

// readIndexParts also reads the options after them.
func (p *parser) readIndexParts(index *IndexDefinition) {
	index.Parts = readParenthesizedList(p, func() KeyPart {
		p.refuse("indexes on expressions", "(")
		part := KeyPart{Column: p.readIdentifier()}
		if p.accept("(") {
			part.PrefixLength = p.readInteger(1, math.MaxUint32)
			p.expect(")")
		}
		p.acceptAny("ASC", "DESC")
		return part
	})
	for {
		switch {
		case p.accept("COVERING"):
			index.CoveringColumns = append(index.CoveringColumns, readParenthesizedList(p, p.readIdentifier)...)
		case !index.IsPrimary && !index.IsLocal && p.accept("GLOBAL"):
			index.IsGlobal = true
		case !index.IsPrimary && !index.IsGlobal && p.accept("LOCAL"):
			index.IsLocal = true
		case p.acceptAny("COMMENT", "KEY_BLOCK_SIZE", "ENGINE_ATTRIBUTE", "SECONDARY_ENGINE_ATTRIBUTE"):
			p.skipOptionValue()
		case !p.acceptAny("USING BTREE", "USING HASH", "VISIBLE", "INVISIBLE"):
			p.refuse("partial indexes", "WHERE")
			return
		}
	}
}

func (p *parser) readColumnDefinition() *ColumnDefinition {
	column := &ColumnDefinition{Name: p.readIdentifier()}
	name := p.readChoice("DOUBLE PRECISION", "CHAR VARYING", "CHARACTER VARYING", "NCHAR VARCHAR", "NCHAR VARYING",
		"NATIONAL CHAR VARYING", "NATIONAL CHARACTER VARYING", "NATIONAL CHAR", "NATIONAL CHARACTER", "NATIONAL VARCHAR",
		"LONG VARCHAR", "LONG VARBINARY")
	if name == "" {
		if !p.isWordIn(columnTypes) {
			p.failAtToken("a column type")
		}
		name = p.readKeyword()
	}
	switch name {
	case "enum", "set":
		column.EnumValues = readParenthesizedList(p, p.readString)
	case "serial":
		name, column.IsUnsigned, column.IsAutoIncrement, column.IsUnique = "bigint", true, true, true
	}
	for column.Type = p.readTypeSize(name); p.readTypeAttribute(column) || p.readColumnAttribute(column); {
		continue
	}
	if p.accept("REFERENCES") {
		column.Reference = p.readReference(&ForeignKeyDefinition{Columns: []string{column.Name}})
	}
	p.refuse("ZEROFILL or INVISIBLE (column '"+column.Name+"')", "ZEROFILL", "INVISIBLE")
	return column
}

var columnTypes = newWordSet(`bigint binary bit blob bool boolean char character date datetime dec decimal double enum
	fixed float float4 float8 geometry geometrycollection int int1 int2 int3 int4 int8 integer json linestring long
	longblob longtext mediumblob mediumint mediumtext middleint multilinestring multipoint multipolygon nchar numeric
	nvarchar point polygon real serial set smallint text time timestamp tinyblob tinyint tinytext
	varbinary varchar vector year`)

func (p *parser) readTypeAttribute(column *ColumnDefinition) (isFound bool) {
	switch {
	case p.accept("UNSIGNED"):
		column.IsUnsigned = true
	case p.accept("BINARY"):
		column.HasBinaryCollation = true
	case p.acceptCharacterSet():
		column.Type.CharacterSet = p.readName()
	case p.accept("COLLATE"):
		column.Collation = p.readName()
	default:
		return p.accept("SIGNED")
	}
	return true
}

func (p *parser) readColumnAttribute(column *ColumnDefinition) (isFound bool) {
	switch {
	case p.accept("NOT NULL"):
		column.IsNotNull, column.IsExplicitlyNullable = true, false
	case p.accept("NULL"):
		column.IsNotNull, column.IsExplicitlyNullable = false, true
	case p.accept("DEFAULT"):
		if sign := p.readChoice("-", "+"); sign != "" {
			column.Default = &ast.Unary{Operator: sign, Operand: p.readLiteral()}
		} else {
			column.Default = p.readPrimary()
		}
	case p.accept("ON UPDATE"):
		column.OnUpdate = p.readPrimary()
	case p.acceptAny("GENERATED ALWAYS AS", "AS"):
		column.Generation = p.readGeneration()
	case p.accept("AUTO_INCREMENT"):
		column.IsAutoIncrement = true
	case p.acceptAny("PRIMARY KEY", "KEY"):
		column.IsPrimary = true
	case p.acceptAny("UNIQUE KEY", "UNIQUE"):
		column.IsUnique = true
	case p.accept("COMMENT"):
		column.Comment = p.readString()
	case p.Is("CONSTRAINT") || p.Is("CHECK"):
		if check, isCheck := p.readTableElement().(*Check); isCheck {
			check.Column, column.Checks = column.Name, append(column.Checks, check)
		} else {
			p.failAtToken("a comma before the key")
		}
	default:
		return p.accept("VISIBLE")
	}
	return true
}

// readEngine refuses the engines whose tables do not hold the rows that are written to them.
func (p *parser) readEngine() {
	switch name := p.readOptionName(); strings.ToLower(name) {
	case "innodb", "innobase", "myisam", "aria", "memory", "heap", "archive", "csv", "rocksdb", "tokudb", "ndb", "ndbcluster":
	case "blackhole", "merge", "mrg_myisam", "federated", "connect", "spider", "performance_schema":
		p.fail(NewUnsupportedError("ENGINE = %s", name))
	default:
		p.fail(sqlerror.New(sqlerror.UnknownEngine, "Unknown storage engine '%.64s'", name))
	}
}

// readAlterOption reads ALGORITHM or LOCK. Every change is online, and a write
// that runs meanwhile precedes it as it would precede a lock, so LOCK has no effect.
func (p *parser) readAlterOption(options *ObjectOptions) (isFound bool) {
	switch {
	case p.accept("ALGORITHM"):
		options.Algorithm = strings.ToLower(p.readOptionName())
		if !slices.Contains([]string{"default", "instant", "nocopy", "inplace", "copy"}, options.Algorithm) {
			p.fail(sqlerror.New(sqlerror.UnknownAlgorithm, "Unknown ALGORITHM '%.64s'", options.Algorithm))
		}
	case p.accept("LOCK"):
		if name := p.readOptionName(); !slices.Contains([]string{"default", "none", "shared", "exclusive"}, strings.ToLower(name)) {
			p.fail(sqlerror.New(sqlerror.UnknownLockType, "Unknown LOCK type '%.64s'", name))
		}
	default:
		return false
	}
	return true
}

// skipPhysicalOption reports whether it consumed an option that has no effect on results.
func (p *parser) skipPhysicalOption() (isFound bool) {
	if isFound = p.acceptAny("AUTOEXTEND_SIZE", "AVG_ROW_LENGTH", "CHECKSUM", "COMPRESSION", "CONNECTION",
		"DATA DIRECTORY", "DELAY_KEY_WRITE", "ENGINE_ATTRIBUTE", "INDEX DIRECTORY", "INSERT_METHOD",
		"KEY_BLOCK_SIZE", "MAX_ROWS", "MIN_ROWS", "PACK_KEYS", "PAGE_CHECKSUM", "PAGE_COMPRESSED",
		"PAGE_COMPRESSION_LEVEL", "PASSWORD", "ROW_FORMAT", "SECONDARY_ENGINE", "SECONDARY_ENGINE_ATTRIBUTE",
		"STATS_AUTO_RECALC", "STATS_PERSISTENT", "STATS_SAMPLE_PAGES", "STORAGE", "TABLE_CHECKSUM", "TABLESPACE",
		"TRANSACTIONAL"); isFound {
		p.skipOptionValue()
	}
	return isFound
}

func (p *parser) skipOptionValue() {
	if p.accept("="); p.Kind == lexer.Number || p.Kind == lexer.Null {
		p.skipToken()
	} else {
		p.readName()
	}
}

func (p *parser) readOptionName() string {
	p.accept("=")
	return p.readName()
}

func (p *parser) readObjectOption(options *ObjectOptions) (isFound bool) {
	switch isDefault := p.accept("DEFAULT"); {
	case p.acceptCharacterSet():
		options.CharacterSet = p.readOptionName()
	case p.accept("COLLATE"):
		options.Collation = p.readOptionName()
	case p.acceptAny("ENCRYPTION", "ENCRYPTED"):
		if value := strings.ToLower(p.readOptionName()); value != "n" && value != "no" {
			p.fail(NewUnsupportedError("ENCRYPTION; encrypt the stores' disks instead"))
		}
	case isDefault:
		p.failAtToken("CHARACTER SET or COLLATE")
	case p.accept("ENGINE"):
		p.readEngine()
	case p.acceptAny("COMMENT =", "COMMENT"):
		options.Comment = new(p.readString())
	case p.acceptAny("AUTO_INCREMENT =", "AUTO_INCREMENT"):
		options.AutoIncrement = new(p.readInteger(0, math.MaxUint64))
	case p.acceptAny("AUTO_ID_CACHE =", "AUTO_ID_CACHE"):
		options.AutoIDCache = new(p.readInteger(0, math.MaxUint32))
	default:
		return p.skipPhysicalOption()
	}
	return true
}
