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

// findTimeOperands returns the operands in root of the differences of times, and of the comparisons with a column that has a date.
func findTimeOperands(table *protocol.Table, root ast.Expr) map[ast.Expr]bool {
	isReadAsTime := map[ast.Expr]bool{}
	hasDate := func(operand ast.Expr) bool {
		column, isColumn := ast.StripParentheses(operand).(*ast.Column)
		if !isColumn {
			return false
		}
		columnType, err := rowcodec.NewType(findColumn(table, column.Name).GetType())
		return err == nil && columnType.ValueKind.HasDate()
	}
	ast.Walk(root, func(node ast.Expr) {
		operands, readsTimes := ast.ListOperands(node), false
		switch node := node.(type) {
		case *ast.Call:
			readsTimes = slices.Contains([]string{"datediff", "timediff", "timestampdiff"}, node.Name)
		case *ast.Between:
			readsTimes = slices.ContainsFunc(operands, hasDate)
		case *ast.Comparison:
			readsTimes = node.Operator != "like" && node.Operator != "regexp" && slices.ContainsFunc(operands, hasDate)
			if list, isList := node.Right.(ast.Tuple); isList {
				operands = slices.Concat(operands, list)
			}
		}
		for _, operand := range operands {
			if literal, isUnary := ast.StripParentheses(operand).(*ast.Unary); isUnary && readsTimes {
				isReadAsTime[literal] = true
			}
		}
	})
	return isReadAsTime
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
