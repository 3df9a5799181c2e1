package syntax

import (
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// mysqlReservedWords are reserved in MySQL 8.4, but are not in reservedWords. A view quotes
// such a name, so that MySQL can parse the view in a dump or in the change feed.
var mysqlReservedWords = newWordSet(`
	accessible analyze asensitive before bigint blob both call cascade change char character condition continue convert
	cume_dist cursor database databases day_hour day_microsecond day_minute day_second dec decimal declare delayed
	dense_rank describe deterministic double each elseif empty enclosed escaped exit explain fetch first_value float float4
	float8 function generated get grant grouping groups high_priority hour_microsecond hour_minute hour_second if infile
	inout insensitive int int1 int2 int3 int4 int8 integer io_after_gtids io_before_gtids iterate json_table keys kill lag
	last_value lateral lead leading leave linear lines load long longblob longtext loop low_priority match maxvalue
	mediumblob mediumint mediumtext middleint minute_microsecond minute_second modifies no_write_to_binlog nth_value ntile
	numeric of optimize optimizer_costs option optionally out outfile over percent_rank precision procedure purge range rank
	read read_write reads real recursive release rename repeat replace require resignal restrict return revoke row
	row_number rows schema schemas second_microsecond sensitive separator show signal smallint specific sql sql_big_result
	sql_calc_found_rows sql_small_result sqlexception sqlstate sqlwarning ssl starting stored system terminated tinyblob
	tinyint tinytext trailing trigger undo unlock unsigned usage varbinary varchar varcharacter varying virtual while window
	write year_month zerofill`)

// tableReference is a table with its alias and index hints, at the bytes from start to end of a statement.
type tableReference struct {
	table      *ast.Table
	start, end int
}

// RestrictTableColumns returns query, in which a derived table replaces each table whose columns have changed in a
// way that query could observe. listColumns returns the columns that query may see of a table, and its current columns.
func RestrictTableColumns(query string, listColumns func(ast.TableName) (visible, current []string)) (string, error) {
	p := newParser(query, Options{IsStored: true})
	p.tableReferences = []tableReference{}
	p.readStatement()
	if err := p.expectEnd(); err != nil {
		return "", err
	}
	var edits []textEdit
	var replacedAliases []string
	for _, reference := range p.tableReferences {
		visible, current := listColumns(reference.table.Name)
		observesChange := slices.ContainsFunc(current, func(name string) bool {
			return !containsName(visible, name) && containsName(p.statement.ColumnNames, name)
		}) || p.statement.ReadsAllColumns && !slices.EqualFunc(visible, current, strings.EqualFold)
		var columns []string
		for _, name := range visible {
			if containsName(current, name) {
				columns = append(columns, ast.QuoteName(name))
			}
		}
		if observesChange && columns != nil {
			derived := "(select " + strings.Join(columns, ", ") + " from " + query[reference.start:reference.end] + ") " + ast.QuoteName(reference.table.Alias)
			edits = append(edits, textEdit{reference.start, reference.end, derived})
			replacedAliases = append(replacedAliases, ast.QuoteName(reference.table.Alias))
		}
	}
	for _, star := range p.qualifiedStars { // In MySQL, such a star does not find a derived table.
		if containsName(replacedAliases, star.replacement) {
			edits = append(edits, star)
		}
	}
	return p.applyEdits(query, edits), nil
}

func containsName(names []string, name string) bool {
	return slices.ContainsFunc(names, func(candidate string) bool { return strings.EqualFold(candidate, name) })
}
