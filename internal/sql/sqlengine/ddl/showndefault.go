package ddl

import (
	"encoding/json"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// In MySQL 8, the default of a TEXT, BLOB or JSON column is always an expression, and frameworks parse the
// column metadata accordingly. Some then repeat that expression as a string literal, which MySQL refuses
// with 1101. hotsplit accepts literals for these types, so it must not store the expression's text as a value.
// A JSON literal is shown as its value, unlike in MySQL, because Rails copies it into models and schema dumps.

const stringIntroducer = "_utf8mb4"

var (
	literalEscaper    = strings.NewReplacer(`\`, `\\`, `'`, `\'`, "\x00", `\0`, "\n", `\n`, "\r", `\r`, "\x1a", `\Z`)
	expressionEscaper = strings.NewReplacer(`\`, `\\`, `'`, `\'`)
)

// DescribeDefault returns the COLUMN_DEFAULT of column, which must have a default, and whether it is DEFAULT_GENERATED.
func DescribeDefault(column *protocol.Column, location *time.Location) (text string, isGenerated bool) {
	text = LocalizeDefault(column, location)
	switch {
	case text == "X''": // Every framework reads and repeats an empty binary literal correctly.
		return "", false
	case strings.HasPrefix(text, "X'") && isLargeObject(column):
		return "0x" + strings.ToLower(strings.Trim(text, "X'")), true
	case strings.HasPrefix(text, "X'"):
		return "0x" + strings.Trim(text, "X'"), false
	case strings.HasPrefix(text, "b'"):
		return text, false
	case strings.HasPrefix(text, "("):
		return text[1 : len(text)-1], true
	}
	value, isString := parseStringLiteral(text)
	switch {
	case !isString:
		return text, strings.HasPrefix(text, currentTimestamp)
	case isLargeObject(column) && !isJSON(column):
		return expressionEscaper.Replace(stringIntroducer + "'" + literalEscaper.Replace(value) + "'"), true
	}
	return value, false
}

// formatDefault returns the default of column for SHOW CREATE TABLE. That of a large object is in parentheses,
// which MySQL requires, and which keep unwrapQuotedDefault from changing it.
func formatDefault(column *protocol.Column, location *time.Location) string {
	text := LocalizeDefault(column, location)
	if isLargeObject(column) && text != "" && !strings.HasPrefix(text, "(") {
		return "(" + text + ")"
	}
	return text
}

// unwrapQuotedDefault returns the original string if node is a result of DescribeDefault in quotes, and otherwise node.
func unwrapQuotedDefault(column *protocol.Column, node ast.Expr) ast.Expr {
	text, _ := getStringLiteral(node)
	if !isLargeObject(column) {
		return node
	}
	if strings.HasPrefix(text, stringIntroducer+`\'`) { // Sequelize escapes the text, while Knex and TypeORM only add quotes.
		text, _ = parseStringLiteral("'" + text + "'")
	}
	if strings.HasPrefix(text, stringIntroducer+"'") {
		if value, isString := parseStringLiteral(text[len(stringIntroducer):]); isString {
			return &ast.Literal{Value: rowcodec.NewString(value)}
		}
	}
	return node
}

// checkQuotedDefault refuses node as the default of changed if it is a framework's misquoted copy of current's default.
func checkQuotedDefault(current, changed *protocol.Column, node ast.Expr) error {
	text, isString := getStringLiteral(unwrapQuotedDefault(changed, node))
	if !isString || current.DefaultSql == "" {
		return nil
	}
	shown, isGenerated := DescribeDefault(current, time.UTC)
	unescaped, isQuotable := parseStringLiteral("'" + shown + "'")
	isRepeated := text == shown || isQuotable && text == unescaped
	var isMisquoted bool
	switch {
	case isGenerated:
		isMisquoted = isRepeated && isLargeObject(changed)
	case isJSON(current) && isJSON(changed):
		var decoded string
		isMisquoted = isRepeated && text != shown || json.Unmarshal([]byte(text), &decoded) == nil && decoded == shown
	case strings.HasPrefix(current.DefaultSql, "X'"):
		isMisquoted = isRepeated && shown != ""
	}
	if !isMisquoted {
		return nil
	}
	return sqlerror.New(sqlerror.BlobDefault,
		"The new default of column '%s' is its current default quoted or encoded again, which is another value; "+
			"write DEFAULT %.100s to keep the current default, or put the new one in parentheses", changed.Name, formatDefault(current, time.UTC))
}

func isJSON(column *protocol.Column) bool { return column.Type.Kind == protocol.TypeKind_TYPE_JSON }

func isLargeObject(column *protocol.Column) bool {
	columnType, err := rowcodec.NewType(column.Type)
	return err == nil && columnType.IsLargeObject()
}

func parseStringLiteral(sql string) (value string, isString bool) {
	node, err := syntax.ParseExpression(sql)
	if err != nil {
		return "", false
	}
	return getStringLiteral(node)
}

func getStringLiteral(node ast.Expr) (value string, isString bool) {
	if literal, ok := node.(*ast.Literal); ok && literal.Value.Kind().IsString() {
		return literal.Value.Text(), true
	}
	return "", false
}
