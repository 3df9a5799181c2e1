package importer

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
	"github.com/hotsplit/hotsplit/internal/tool/importer/follow"
)

// replacedLiteralPattern finds a string of an expression in which MySQL may have replaced the four bytes of a character.
var replacedLiteralPattern = regexp.MustCompile(`_utf8mb4\\?'(?:[^'\\]|\\.)*\?{4}`)

// checkDefinitionText returns a refusal unless each '?' that can change the meaning of a table's CREATE TABLE is a
// question mark. SHOW CREATE TABLE and information_schema also print it for the characters outside utf8mb3.
func (s *server) checkDefinitionText(ctx context.Context, table *sourceObject) (refusal, err error) {
	const reason = "the source prints '?' for a character outside utf8mb3, such as an emoji"
	if !strings.Contains(table.statement, "?") {
		return nil, nil
	} else if replacedLiteralPattern.MatchString(table.statement) {
		return fmt.Errorf("an expression has '????', and %s", reason), nil
	}
	node, refusal := parseTable(table.statement)
	if refusal != nil {
		return nil, nil //nolint:nilerr // The plan reports it.
	}
	for _, column := range node.Columns {
		for _, query := range s.listExactTextQueries(quoteName(table.name), column) {
			rows, err := s.queryTexts(ctx, query)
			if err != nil {
				return nil, err
			} else if len(rows) == 0 {
				return fmt.Errorf("column %s has a member with '?' that no row shows, and %s", column.Name, reason), nil
			} else if text := rows[0][0]; follow.ReplaceSupplementaryCharacters(text) != text {
				return fmt.Errorf("the definition of column %s has %q, and %s", column.Name, text, reason), nil
			}
		}
	}
	return nil, nil
}

// listExactTextQueries returns a query for the exact text of each ENUM member and default of column that has '?'.
func (s *server) listExactTextQueries(table string, column *syntax.ColumnDefinition) (queries []string) {
	name := quoteName(column.Name)
	for index, member := range column.EnumValues {
		if !strings.Contains(member, "?") {
			continue
		} else if s.IsMariaDB { // The column of the common table is an ENUM too.
			queries = append(queries, fmt.Sprintf("WITH RECURSIVE `exact member` (n, v) AS (SELECT 0, t.%s FROM (SELECT 1) d LEFT JOIN %s t ON FALSE "+
				"UNION ALL SELECT 1, %d FROM `exact member` WHERE n = 0) SELECT v FROM `exact member` WHERE n = 1", name, table, index+1))
		} else {
			queries = append(queries, fmt.Sprintf("SELECT %s FROM %s WHERE %[1]s = %[3]d LIMIT 1", name, table, index+1))
		}
	}
	// MySQL prints such a default in hexadecimal.
	if literal, isLiteral := column.Default.(*ast.Literal); isLiteral && s.IsMariaDB && strings.Contains(literal.Value.String(), "?") {
		queries = append(queries, fmt.Sprintf("SELECT DEFAULT(t.%s) FROM (SELECT %[1]s, COUNT(*) FROM %s WHERE FALSE) t", name, table))
	}
	return queries
}
