package follow

import (
	"context"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/lexer"
)

// The binlog identifies columns by position, and the operator may have given a table another order for a skipped statement.
// The source's order is derived from that statement (trackedTables). It is also compared with the source's present
// definition, from which the statements that the reader has yet to reach are discounted.

// checkColumnOrder returns an error if the source's table name has, in the open transaction, its columns in another order than schema.
func (r *reader) checkColumnOrder(ctx context.Context, name string, schema *rowcodec.Schema) error {
	if version, isChecked := r.checkedVersions[schema.Table.Id]; r.checkedVersions == nil || isChecked && version == schema.Table.Version && !r.isTracked(name) {
		return nil
	}
	rows, err := queryStrings(ctx, r.source.DB, "SELECT table_name, LOWER(column_name) FROM information_schema.columns "+
		"WHERE table_schema = ? AND table_name = ? ORDER BY ordinal_position", r.source.Database, name)
	if err != nil {
		return err
	}
	order := columnOrder{table: name, clusterNames: listColumnNames(schema)}
	for _, row := range rows {
		if r.stream.areNamesEqual(row[0], name) {
			order.sourceNames = append(order.sourceNames, row[1])
		}
	}
	key := strings.ToLower(name)
	tracked, isTracked := r.trackedTables[key]
	derivedColumn := (&columnOrder{sourceNames: tracked.Names, clusterNames: order.clusterNames}).findMisplacedColumn()
	confirmation := tracked.SkippedID + "/order/" + key // One statement can leave the orders of several tables unknown.
	// Then only the source's present definition can prove the order.
	needsProof := derivedColumn != "" || isTracked && tracked.Names == nil && !slices.Contains(r.skippedIDs, confirmation)
	if needsProof || order.findMisplacedColumn() != "" {
		err = r.visitLaterStatements(ctx, func(change *schemaChange) error {
			if order.discountStatement(change.text); !needsProof && order.findMisplacedColumn() == "" {
				return errEndOfRange
			}
			return nil
		})
	}
	column := order.findMisplacedColumn()
	if column == "" && order.isIncomplete {
		column = derivedColumn
	}
	switch {
	case err != nil:
		return err
	case column != "":
		return newPermanentError("column %s of table %s has another position in the cluster than in the source, and the binlog identifies columns by position; "+
			"alter the cluster's table to match, and run the command again with the same flags", column, name)
	case needsProof && order.isIncomplete:
		return newPermanentError("the order of the columns of table %s after the skipped transaction %s is unknown, because the source has changed that table again, "+
			"and the binlog identifies columns by position. If it was (%s), as in the cluster, run the command again with --skip-transaction '%s'; else alter the cluster's table first",
			name, tracked.SkippedID, strings.Join(order.clusterNames, ", "), confirmation)
	case isTracked:
		r.trackedTables = r.trackedTables.clone()
		delete(r.trackedTables, key)
	}
	r.checkedVersions[schema.Table.Id] = schema.Table.Version
	return nil
}

func (r *reader) isTracked(name string) bool {
	return len(r.trackedTables) > 0 && r.trackedTables[strings.ToLower(name)].SkippedID != ""
}

// listColumnNames returns the names in lower case, or nil if schema is nil.
func listColumnNames(schema *rowcodec.Schema) (names []string) {
	if schema != nil {
		for _, column := range schema.GetVisibleColumns() {
			names = append(names, strings.ToLower(column.Name))
		}
	}
	return names
}

// visitLaterStatements calls visit for the schema changes from the open transaction to the present end of the binlog.
func (r *reader) visitLaterStatements(ctx context.Context, visit func(*schemaChange) error) error {
	end, err := ReadPosition(ctx, r.source, r.source.DB)
	if err != nil {
		return err
	}
	later := &reader{source: r.source, start: checkpoint{Position: r.getResumePosition()}, visitStatement: visit, report: func(string, ...any) {}}
	return later.readUntil(ctx, end, func(Change) error { return nil })
}

// columnOrder has the names of a table's columns in lower case.
type columnOrder struct {
	table                     string
	sourceNames, clusterNames []string
	// isAltered says that the source has since run a statement that may have shifted columns that it does not name.
	isAltered bool
	// isIncomplete says that a later statement may have moved, renamed or dropped one of clusterNames.
	isIncomplete bool
}

// findMisplacedColumn returns a column that both tables have, at different positions, or "".
func (o *columnOrder) findMisplacedColumn() string {
	sourceNames, clusterNames := o.sourceNames, o.clusterNames
	if o.isAltered {
		sourceNames = slices.DeleteFunc(slices.Clone(sourceNames), func(name string) bool { return !slices.Contains(o.clusterNames, name) })
		clusterNames = slices.DeleteFunc(slices.Clone(clusterNames), func(name string) bool { return !slices.Contains(o.sourceNames, name) })
	}
	for index, name := range clusterNames {
		if sourceIndex := slices.Index(sourceNames, name); sourceIndex >= 0 && sourceIndex != index {
			return name
		}
	}
	return ""
}

// discountStatement removes from sourceNames the columns that a later statement may have moved. The cluster may be unable to parse it.
func (o *columnOrder) discountStatement(text string) {
	tokens := listTokens(mariaDBComment.ReplaceAllString(text, "/*!"))
	var names []string
	for _, token := range tokens {
		if token.Kind == lexer.Word || token.Kind == lexer.QuotedName || token.Kind == lexer.String { // A string is a name under ANSI_QUOTES.
			names = append(names, strings.ToLower(lexer.DecodeName(token.GetToken())))
		}
	}
	hasKeyword := func(keywords ...string) bool {
		return slices.ContainsFunc(tokens, func(token lexer.Lexer) bool { return isAnyKeyword(&token, keywords...) })
	}
	isAlter := len(tokens) > 0 && tokens[0].Is("ALTER")
	switch {
	case !slices.Contains(names, strings.ToLower(o.table)) || !isAlter && hasKeyword("TRUNCATE", "VIEW") || !isAlter && !hasKeyword("TABLE", "TABLES"):
	case !isAlter || hasTableRename(tokens): // Another table may have the name now.
		o.sourceNames, o.isIncomplete = nil, true
	case hasKeyword("FIRST", "AFTER", "DROP", "CHANGE", "RENAME"):
		o.isIncomplete = o.isIncomplete || slices.ContainsFunc(o.clusterNames, func(name string) bool { return slices.Contains(names, name) })
		o.sourceNames, o.isAltered = slices.DeleteFunc(o.sourceNames, func(name string) bool { return slices.Contains(names, name) }), true
	}
}

// hasTableRename reports whether any clause in the tokens of an ALTER TABLE renames the table.
func hasTableRename(tokens []lexer.Lexer) bool {
	for index := 1; index < len(tokens); index++ {
		if tokens[index-1].Is("RENAME") && !isAnyKeyword(&tokens[index], "COLUMN", "INDEX", "KEY") {
			return true
		}
	}
	return false
}
