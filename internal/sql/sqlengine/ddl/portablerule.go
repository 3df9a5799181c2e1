package ddl

import (
	"regexp"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// In a row rule, MySQL gives a literal the reader's default collation of utf8mb4, and the text that a function
// produces the table's collation. It cannot open a table whose rule compares the two, unless the literal has a COLLATE.
var (
	// textFunctions ignore the collations of their arguments.
	textFunctions = strings.Fields(`dayname monthname date_format time_format from_unixtime hex md5 sha sha1 sha2 format conv bin oct
		space to_base64 inet_ntoa inet6_ntoa bin_to_uuid`)
	// stringFunctions produce text only from arguments that have none.
	stringFunctions = strings.Fields(`concat concat_ws left right substring substr mid lower upper lcase ucase trim ltrim rtrim reverse repeat
		lpad rpad insert replace substring_index quote elt`)
	comparingFunctions = strings.Fields("strcmp locate instr position find_in_set field nullif least greatest regexp_like regexp_instr")
)

// textSources is what determines the collation of an expression in MySQL.
type textSources struct {
	literals        []*ast.Unary
	columnCollation string
	hasProducedText bool
}

func isStringLiteral(node *ast.Unary) bool {
	literal, isLiteral := node.Operand.(*ast.Literal)
	return isLiteral && node.Operator == "_utf8mb4" && literal.Value.Kind() == rowcodec.KindString
}

// collateLiterals returns the sources of node, and adds the literals that need a COLLATE to collations.
func collateLiterals(table *protocol.Table, node ast.Expr, collations map[*ast.Unary]string) (sources textSources) {
	for _, operand := range ast.ListOperands(node) {
		if operand == nil {
			continue
		}
		inner := collateLiterals(table, operand, collations)
		sources.literals, sources.hasProducedText = append(sources.literals, inner.literals...), sources.hasProducedText || inner.hasProducedText
		if inner.columnCollation != "" {
			sources.columnCollation = inner.columnCollation
		}
	}
	compares := false
	switch node := node.(type) {
	case *ast.Column:
		if columnType := findColumn(table, node.Name).GetType(); columnType.GetKind() == protocol.TypeKind_TYPE_JSON {
			sources.columnCollation = "utf8mb4_bin"
		} else if compiled, err := rowcodec.NewType(columnType); err == nil && compiled.Collation != nil {
			sources.columnCollation = compiled.Collation.Name
		}
	case *ast.Collate:
		return textSources{columnCollation: node.Collation}
	case *ast.Unary:
		if isStringLiteral(node) {
			sources.literals = []*ast.Unary{node}
		}
	case *ast.Call:
		if slices.Contains(textFunctions, node.Name) || slices.Contains(stringFunctions, node.Name) && sources.literals == nil && sources.columnCollation == "" {
			return textSources{hasProducedText: true}
		}
		compares = slices.Contains(comparingFunctions, node.Name)
	case *ast.Case:
		compares = node.Subject != nil
	case *ast.Comparison, *ast.Between:
		compares = true
	}
	if !compares {
		return sources
	} else if sources.hasProducedText && sources.columnCollation == "" {
		for _, literal := range sources.literals {
			collations[literal] = rowcodec.DefaultCollationName
		}
	} else if sources.hasProducedText && strings.HasPrefix(sources.columnCollation, "utf8mb4_") {
		for _, literal := range sources.literals {
			collations[literal] = sources.columnCollation
		}
	}
	return textSources{}
}

// utcLiteralPattern matches a datetime with the suffix Z, which MySQL ignores in a query and refuses in a rule.
var utcLiteralPattern = regexp.MustCompile(`^'[\d-]+[T ][\d:.]+[Zz]'$`)

// findTimeOperands returns the operands in root that are read as dates: by a function or cast, or in a comparison with a date.
func findTimeOperands(table *protocol.Table, root ast.Expr) map[ast.Expr]bool {
	isReadAsTime := map[ast.Expr]bool{}
	var markOperands func(operands ...ast.Expr)
	markOperands = func(operands ...ast.Expr) {
		for _, operand := range operands {
			if literal, isUnary := ast.StripParentheses(operand).(*ast.Unary); isUnary {
				isReadAsTime[literal] = true
			}
			markOperands(listBranches(operand)...)
		}
	}
	ast.Walk(root, func(node ast.Expr) {
		markOperands(listDateArguments(node)...)
		var comparands []ast.Expr
		switch node := node.(type) {
		case *ast.Call:
			if node.Name == "greatest" || node.Name == "least" {
				comparands = node.Arguments
			}
		case *ast.Between:
			comparands = ast.ListOperands(node)
		case *ast.Comparison:
			if node.Operator != "like" && node.Operator != "regexp" {
				list, _ := node.Right.(ast.Tuple)
				comparands = slices.Concat(ast.ListOperands(node), list)
			}
		}
		if slices.ContainsFunc(comparands, func(comparand ast.Expr) bool { return hasDate(table, comparand) }) {
			markOperands(comparands...)
		}
	})
	return isReadAsTime
}

// dateArgumentCounts holds the number of leading arguments that each function reads as dates.
var dateArgumentCounts = func() map[string]int {
	counts := map[string]int{"datediff": 2, "timediff": 2, "timestampdiff": 2}
	for name := range strings.FieldsSeq(`adddate addtime convert_tz date date_add date_format date_sub day dayname dayofmonth dayofweek dayofyear
		last_day month monthname quarter subdate subtime timestamp to_days to_seconds week weekday weekofyear year yearweek`) {
		counts[name] = 1
	}
	return counts
}()

// listDateArguments returns the operands that node converts to dates.
func listDateArguments(node ast.Expr) []ast.Expr {
	switch node := node.(type) {
	case *ast.Call:
		if node.Name == "timestampadd" {
			return node.Arguments[min(1, len(node.Arguments)):]
		}
		return node.Arguments[:min(dateArgumentCounts[node.Name], len(node.Arguments))]
	case *ast.Cast:
		if node.Type.Name == "date" || node.Type.Name == "datetime" {
			return []ast.Expr{node.Operand}
		}
	case *ast.Binary:
		if _, isInterval := node.Right.(*ast.Interval); isInterval {
			return []ast.Expr{node.Left}
		} else if _, isInterval := node.Left.(*ast.Interval); isInterval {
			return []ast.Expr{node.Right}
		}
	}
	return nil
}

// listBranches returns the operands of which a conditional selects one.
func listBranches(node ast.Expr) []ast.Expr {
	switch node := ast.StripParentheses(node).(type) {
	case *ast.Call:
		switch node.Name {
		case "coalesce", "ifnull":
			return node.Arguments
		case "if":
			return node.Arguments[min(1, len(node.Arguments)):]
		}
	case *ast.Case:
		if node.Else != nil {
			return append(slices.Clip(node.Results), node.Else)
		}
		return node.Results
	}
	return nil
}

// hasDate reports whether node is a column of table that has a date, or is computed as a date whatever its values.
func hasDate(table *protocol.Table, node ast.Expr) bool {
	node = ast.StripParentheses(node)
	isDate := func(operand ast.Expr) bool { return hasDate(table, operand) }
	switch node := node.(type) {
	case *ast.Column:
		columnType, err := rowcodec.NewType(findColumn(table, node.Name).GetType())
		return err == nil && columnType.ValueKind.HasDate()
	case *ast.Cast:
		return listDateArguments(node) != nil
	case *ast.Call:
		if slices.Contains([]string{"convert_tz", "date", "last_day", "timestamp"}, node.Name) {
			return true
		} else if !slices.Contains([]string{"adddate", "addtime", "date_add", "date_sub", "subdate", "subtime", "timestampadd"}, node.Name) {
			return false
		}
	}
	return slices.ContainsFunc(listDateArguments(node), isDate)
}

// formatPortableRule returns the stored text of a rule of table in a form that means the same to MySQL and MariaDB.
func formatPortableRule(table *protocol.Table, sql string) string {
	if !strings.Contains(sql, "_utf8mb4'") {
		return sql
	}
	root, err := syntax.ParseExpression(sql)
	if err != nil {
		return sql
	}
	collations, replacements := map[*ast.Unary]string{}, map[*ast.Unary]string{}
	collateLiterals(table, root, collations)
	isReadAsTime := findTimeOperands(table, root)
	ast.Walk(root, func(node ast.Expr) {
		literal, isUnary := node.(*ast.Unary)
		if !isUnary || !isStringLiteral(literal) {
			return
		}
		text := ast.Format(literal.Operand)
		if isReadAsTime[node] && utcLiteralPattern.MatchString(text) {
			replacements[literal] = literal.Operator + text[:len(text)-len("Z'")] + "'"
			return
		}
		hasEscape := strings.ContainsAny(text[1:len(text)-1], `'\`)
		if !hasEscape { // MariaDB stores a string after an introducer without its escapes.
			text = literal.Operator + text
		}
		if collation := collations[literal]; collation != "" {
			replacements[literal] = "(" + text + " collate " + collation + ")"
		} else if hasEscape {
			replacements[literal] = text
		}
	})
	if len(replacements) == 0 {
		return sql
	}
	return ast.FormatWithReplacements(root, replacements)
}

// listPortableChecks is ListChecks for a dump or a replica. Earlier releases accepted some constraints that MySQL refuses.
func listPortableChecks(table *protocol.Table) []CheckText {
	checks := ListChecks(table)
	for _, column := range table.Columns {
		for _, check := range column.Checks {
			if check.Kind == protocol.ColumnCheck_NOT_NEGATIVE && checkTypeConstraint(table, column, check) != nil { // The type implies it.
				checks = slices.DeleteFunc(checks, func(other CheckText) bool { return other.Name == check.Name })
			}
		}
	}
	for index, check := range checks {
		checks[index].Condition = formatPortableRule(table, check.Condition)
		if node, err := syntax.ParseExpression(check.Condition); err == nil && !isBoolean(node) {
			checks[index].Condition = "(" + checks[index].Condition + " <> 0)"
		}
	}
	return checks
}
