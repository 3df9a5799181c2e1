package query

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/loaddata"
)

var errAmbiguousHeader = sqlerror.New(sqlerror.IncorrectValue, "an ignored line ends within a quoted field, and the next lines "+
	"can be records; if they belong to the header, count them in IGNORE n LINES, and otherwise close the quote")

// unitPattern matches the end of a heading such as "Total (EUR)".
var unitPattern = regexp.MustCompile(`\s[(\[].*[)\]]\W*$`)

// normalizeHeading makes "Order ID", "order-id", "OrderId" and order_id equal.
func normalizeHeading(heading string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, heading)
}

// findHeadingColumns returns the index of the column that each field names, or -1.
func (l *Load) findHeadingColumns(fields []loaddata.Field) []int {
	exact, normalized := map[string]int{}, map[string]int{}
	for index, column := range l.schema.GetVisibleColumns() {
		exact[strings.ToLower(column.Name)], normalized[normalizeHeading(column.Name)] = index+1, index+1
	}
	delete(normalized, "")
	columnIndexes := make([]int, len(fields))
	for position, field := range fields {
		columnIndexes[position] = cmp.Or(exact[strings.ToLower(field.Text)], normalized[normalizeHeading(field.Text)],
			normalized[normalizeHeading(unitPattern.ReplaceAllString(field.Text, ""))]) - 1
	}
	return columnIndexes
}

func (l *Load) isHeader(fields []loaddata.Field) bool {
	return len(l.names) > 1 && !slices.Contains(l.findHeadingColumns(fields[:len(l.names)]), -1)
}

// checkHeaderOrder refuses a file with an ignored line that names a column in the position of
// another. The other headings need not name columns.
func (l *Load) checkHeaderOrder(fields []loaddata.Field) error {
	if l.hasColumnList || len(fields) < max(len(l.names), 2) || strings.TrimSpace(fields[1].Text) == "" {
		return nil // The column list gives the order, or the line is a title or a comment.
	}
	var names []string
	isReordered := false
	for position, index := range l.findHeadingColumns(fields[:len(l.names)]) {
		name := "<" + strings.TrimSpace(fields[position].Text) + ">"
		if index >= 0 {
			name, isReordered = l.schema.Columns[index].Name, isReordered || index != position
		}
		names = append(names, name)
	}
	if !isReordered {
		return nil
	}
	return sqlerror.New(sqlerror.IncorrectValue,
		"the header has the columns in another order than the table; add the column list (%s)",
		strings.Join(names, ", "))
}
