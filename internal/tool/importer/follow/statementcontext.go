package follow

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// The codes of the status variables of a query event.
const (
	flagsVariable            = 0
	sqlModeVariable          = 1
	characterSetVariable     = 4
	timeZoneVariable         = 5
	catalogVariable          = 6
	localeVariable           = 7
	invokerVariable          = 11
	databasesVariable        = 12
	explicitDefaultsVariable = 16
	// These are MariaDB's.
	microsecondsVariable = 128
	xidVariable          = 129
	alterPhaseVariable   = 130
	collationMapVariable = 131

	// The flags in alterPhaseVariable. The last two are followed by the sequence number of the start.
	startAlterFlag    = 2
	commitAlterFlag   = 4
	rollbackAlterFlag = 8

	// mariaDBExplicitDefaultsFlag is explicit_defaults_for_timestamp in flagsVariable.
	mariaDBExplicitDefaultsFlag = 1 << 24
)

var statusVariableSizes = map[byte]int{
	flagsVariable: 4, sqlModeVariable: 8, 3: 4, characterSetVariable: 6, localeVariable: 2, 8: 2, 9: 8, 10: 4, 13: 3, explicitDefaultsVariable: 1,
	microsecondsVariable: 3, xidVariable: 8,
}

// statementContext holds the variables of the source's session that can change what a statement means.
type statementContext struct {
	sqlMode           uint64
	clientCollationID uint16
	// timeZone is empty if the statement did not use it.
	timeZone string
	// hasImplicitTimestamps is explicit_defaults_for_timestamp = OFF.
	hasImplicitTimestamps bool
	// hasOtherLocale says that lc_time_names is not en_US.
	hasOtherLocale bool
	// isUncommittedAlter marks the start or the rollback of an ALTER TABLE under binlog_alter_two_phase. Its commit repeats the text.
	isUncommittedAlter bool
}

// parseStatementContext stops at the first unknown variable, since both servers write the needed ones before those.
func parseStatementContext(data []byte, isMariaDB bool) (session statementContext) {
	for len(data) > 1 {
		code, value := data[0], data[1:]
		size := statusVariableSizes[code]
		switch code {
		case timeZoneVariable, catalogVariable:
			size = 1 + int(value[0])
		case collationMapVariable:
			size = 1 + 4*int(value[0])
		case alterPhaseVariable:
			if size = 1; value[0]&(commitAlterFlag|rollbackAlterFlag) != 0 {
				size += 8
			}
		case invokerVariable:
			if size = 1 + int(value[0]); size < len(value) {
				size += 1 + int(value[size])
			}
		case databasesVariable:
			const maxCount = 16 // A larger count has no names.
			size = 1
			for count := value[0]; count > 0 && count <= maxCount; count-- {
				size += 1 + slices.Index(value[size:], 0)
			}
		}
		if size == 0 || size > len(value) {
			break
		}
		switch value, data = value[:size], value[size:]; code {
		case flagsVariable:
			session.hasImplicitTimestamps = isMariaDB && binary.LittleEndian.Uint32(value)&mariaDBExplicitDefaultsFlag == 0
		case sqlModeVariable:
			session.sqlMode = binary.LittleEndian.Uint64(value)
		case characterSetVariable:
			session.clientCollationID = binary.LittleEndian.Uint16(value)
		case timeZoneVariable:
			session.timeZone = string(value[1:])
		case localeVariable:
			session.hasOtherLocale = binary.LittleEndian.Uint16(value) != 0
		case alterPhaseVariable:
			session.isUncommittedAlter = value[0]&(startAlterFlag|rollbackAlterFlag) != 0
		case explicitDefaultsVariable:
			session.hasImplicitTimestamps = value[0] == 0
		}
	}
	return session
}

// significantModes has the bits of sql_mode under which a definition that matches the pattern can mean something else.
var significantModes = []struct {
	bit     uint
	name    string
	pattern *regexp.Regexp
}{
	{0, "REAL_AS_FLOAT", regexp.MustCompile(`(?i)\bREAL\b`)},
	{1, "PIPES_AS_CONCAT", regexp.MustCompile(`\|\|`)},
	{2, "ANSI_QUOTES", regexp.MustCompile(`"`)},
	{6, "NO_UNSIGNED_SUBTRACTION", regexp.MustCompile(`-`)},
	{9, "ORACLE", regexp.MustCompile(``)},
	{12, "MAXDB", regexp.MustCompile(``)},
	{20, "NO_BACKSLASH_ESCAPES", regexp.MustCompile(`\\`)},
	{29, "HIGH_NOT_PRECEDENCE", regexp.MustCompile(`(?is)\b(AS|CHECK)\b.*\bNOT\b`)},
	{31, "PAD_CHAR_TO_FULL_LENGTH", regexp.MustCompile(`(?i)\b(AS|CHECK)\b`)},
	{32, "TIME_TRUNCATE_FRACTIONAL or EMPTY_STRING_IS_NULL", regexp.MustCompile(`['"]`)},
}

// mariaDBComment opens a comment that MariaDB has executed, and that the cluster would not.
var mariaDBComment = regexp.MustCompile(`/\*(M!\d*|!\d{6})`)

// checkText refuses a text that the cluster would read otherwise than the source did.
func (c *schemaChange) checkText(clientCharacterSet string) error {
	for _, mode := range significantModes {
		if c.session.sqlMode&(1<<mode.bit) != 0 && mode.pattern.MatchString(c.text) {
			return fmt.Errorf("its meaning can depend on the sql_mode %s", mode.name)
		}
	}
	if !strings.HasPrefix(clientCharacterSet, "utf8") && strings.ContainsFunc(c.text, func(character rune) bool { return character > 127 }) {
		return errors.New("its text is not in UTF-8")
	}
	if c.source.IsMariaDB && mariaDBComment.MatchString(c.text) {
		return errors.New("it has a comment that only MariaDB executes")
	}
	return nil
}

var nonzeroFraction = regexp.MustCompile(`\.0*[1-9]`)

// checkColumn refuses a column whose definition, or value in the existing rows, depends on the source's session.
func (c *schemaChange) checkColumn(column definedColumn, current sourceSchema) error {
	typeName := strings.ToUpper(column.Type.Name)
	literal, isLiteral := column.Default.(*ast.Literal)
	_, isCall := column.Default.(*ast.Call)
	hasValue := isLiteral && !literal.Value.IsNull()
	isInUTC := slices.Contains([]string{"", "+00:00", "UTC"}, c.session.timeZone) || c.session.timeZone == "SYSTEM" && current.systemTimeZone == "UTC"
	var dependency string
	switch {
	case column.Reference != nil && !c.source.IsMariaDB:
		return fmt.Errorf("MySQL ignores the REFERENCES of column %s, which the cluster would enforce", column.Name)
	case column.fillsRows && isCall:
		dependency = "clock"
	case !isInUTC && (typeName == "TIMESTAMP" && hasValue || column.fillsRows && column.Generation != nil):
		dependency = "time_zone " + c.session.timeZone
	case typeName == "TIMESTAMP" && c.session.hasImplicitTimestamps && !column.IsExplicitlyNullable && (!column.IsNotNull || column.Default == nil):
		dependency = "explicit_defaults_for_timestamp"
	case c.source.IsMariaDB && strings.Contains(typeName, "TIME") && hasValue && nonzeroFraction.MatchString(literal.Value.String()):
		dependency = "rounding of fractional seconds"
	case c.source.IsMariaDB && column.fillsRows && column.Generation != nil:
		return fmt.Errorf("the cluster would compute column %s of the existing rows by MySQL's rules, which differ from MariaDB's; --verify compares the results", column.Name)
	case column.fillsRows && column.Generation != nil && column.Generation.IsStored:
		dependency = c.session.findDependency(column.Generation.Expression)
	case column.fillsRows && column.Default != nil:
		dependency = c.session.findDependency(column.Default)
	}
	if dependency == "" {
		return nil
	}
	return fmt.Errorf("column %s depends on the source's %s", column.Name, dependency)
}

// findDependency names a variable that may have changed the value of expression. The binlog has neither default_week_format nor div_precision_increment.
func (session statementContext) findDependency(expression ast.Expr) (variable string) {
	ast.Walk(expression, func(node ast.Expr) {
		switch node := node.(type) {
		case *ast.Binary:
			if node.Operator == "/" {
				variable = "div_precision_increment"
			}
		case *ast.Call:
			if node.Name == "week" && len(node.Arguments) == 1 || node.Name == "extract" && strings.EqualFold(node.Keyword, "week") {
				variable = "default_week_format"
			} else if session.hasOtherLocale && slices.Contains([]string{"date_format", "from_unixtime", "dayname", "monthname"}, node.Name) {
				variable = "lc_time_names"
			}
		}
	})
	return variable
}

func (c *schemaChange) checkColumns(node any, current sourceSchema) (err error) {
	for _, column := range listColumns(node) {
		err = cmp.Or(err, c.checkColumn(column, current))
	}
	return err
}

type definedColumn struct {
	*syntax.ColumnDefinition
	// fillsRows says that existing rows get their values from the definition.
	fillsRows bool
}

// listColumns returns the columns that a statement or a clause defines.
func listColumns(node any) (columns []definedColumn) {
	switch node := node.(type) {
	case *syntax.CreateTable:
		for _, column := range node.Columns {
			columns = append(columns, definedColumn{column, false})
		}
	case *syntax.AlterTable:
		for _, clause := range node.Clauses {
			columns = append(columns, listColumns(clause)...)
		}
	case *syntax.AddColumn:
		return []definedColumn{{node.Column, true}}
	case *syntax.ChangeColumn:
		return []definedColumn{{node.Column, node.Column.Generation != nil}}
	}
	return columns
}
