package ast

import (
	"fmt"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// FormatForDefinition is Format in the style of MySQL's SHOW CREATE TABLE: each operation is in parentheses,
// each string has an introducer, and no column is qualified.
func FormatForDefinition(node Expr) string { return FormatWithReplacements(node, nil) }

// FormatWithReplacements is FormatForDefinition with another text for some of its strings.
func FormatWithReplacements(node Expr, replacements map[*Unary]string) string {
	var text strings.Builder
	writeDefinitionParts(&text, parts{node}, replacements)
	return text.String()
}

func writeDefinitionParts(text *strings.Builder, elements parts, replacements map[*Unary]string) {
	for _, element := range elements {
		switch element := element.(type) {
		case Expr:
			if unary, _ := StripParentheses(element).(*Unary); replacements[unary] != "" {
				text.WriteString(replacements[unary])
			} else {
				writeDefinitionParts(text, listDefinitionParts(StripParentheses(element)), replacements)
			}
		case parts:
			writeDefinitionParts(text, element, replacements)
		default:
			fmt.Fprint(text, respellPart(element))
		}
	}
}

// respellPart returns MySQL's spelling of a separator or an operator.
func respellPart(element any) any {
	switch element {
	case ", ":
		return ","
	case "!=":
		return "<>"
	}
	return element
}

func listDefinitionParts(node Expr) parts {
	switch node := node.(type) {
	case *Column:
		return parts{QuoteName(node.Name)}
	case *Literal:
		if magnitude, isNegative := strings.CutPrefix(Format(node), "-"); isNegative {
			return parts{"-(", magnitude, ")"}
		}
		return parts{includeIf(node.Value.Kind() == rowcodec.KindString, "_utf8mb4"), node.listParts()}
	case *Unary:
		if strings.HasPrefix(node.Operator, "_") {
			literal := node.Operand.listParts()
			return parts{node.Operator, includeIf(!strings.HasPrefix(Format(node.Operand), "'"), " "), literal}
		}
		isKeyword := len(node.Operator) > 1
		return parts{includeIf(isKeyword, "("), node.Operator, "(", node.Operand, ")", includeIf(isKeyword, ")")}
	case *Binary:
		if strings.HasPrefix(node.Operator, "->") {
			isUnquoted := node.Operator == "->>"
			return parts{includeIf(isUnquoted, "json_unquote("), "json_extract(", node.Left, ",", node.Right, ")", includeIf(isUnquoted, ")")}
		}
	case *Comparison:
		if list, isList := node.Right.(Tuple); isList && node.Operator == "in" {
			return parts{"(", node.Left, includeIf(node.IsNegated, " not"), " in ", list.listParts(), ")"}
		}
	case *Logical, *Is, *Between, *Case, *Collate:
	default:
		return node.listParts()
	}
	return parts{"(", node.listParts(), ")"}
}

// ListColumnNames returns the distinct columns that Walk finds in root, in that order and in lower case.
func ListColumnNames(root Expr) (names []string) {
	Walk(root, func(node Expr) {
		if column, isColumn := node.(*Column); isColumn && !slices.Contains(names, strings.ToLower(column.Name)) {
			names = append(names, strings.ToLower(column.Name))
		}
	})
	return names
}
