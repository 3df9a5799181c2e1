package ast

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// QuoteName returns name as a quoted identifier.
func QuoteName(name string) string {
	return "`" + strings.ReplaceAll(name, "`", "``") + "`"
}

var stringEscaper = strings.NewReplacer(`\`, `\\`, `'`, `''`, "\x00", `\0`, "\n", `\n`, "\r", `\r`)

// QuoteString returns text as a string literal.
func QuoteString(text string) string {
	return "'" + stringEscaper.Replace(text) + "'"
}

// Format returns SQL that means the same as node under the default sql_mode. It abbreviates
// subqueries, parameters, and the clauses of aggregate and window functions.
func Format(node Expr) string {
	var text strings.Builder
	writeParts(&text, parts{node})
	return text.String()
}

// parts is the text of a node. Each element is an Expr, further parts, a string or a number.
type parts []any

func writeParts(text *strings.Builder, elements parts) {
	for _, element := range elements {
		switch element := element.(type) {
		case Expr:
			writeParts(text, element.listParts())
		case parts:
			writeParts(text, element)
		default:
			fmt.Fprint(text, element)
		}
	}
}

func joinExpressions(nodes []Expr, separator string) (joined parts) {
	for index, node := range nodes {
		joined = append(joined, includeIf(index > 0, separator), node)
	}
	return joined
}

func includeIf(isPresent bool, elements ...any) parts {
	if !isPresent {
		return nil
	}
	return elements
}

func (n *Literal) listParts() parts {
	switch value := n.Value; {
	case n.IsBoolean:
		return parts{strconv.FormatBool(value.IsTrue())}
	case value.IsNull():
		return parts{"null"}
	case value.Kind() == rowcodec.KindString:
		return parts{QuoteString(value.Text())}
	case value.Kind().IsString():
		return parts{includeIf(value.Kind() == rowcodec.KindBytes, "_binary "), fmt.Sprintf("X'%X'", value.Bytes())}
	case value.Kind() == rowcodec.KindDouble:
		return parts{strconv.FormatFloat(value.Float(), 'e', -1, 64)}
	}
	return parts{n.Value.String()}
}

var variablePrefixes = [...]string{
	ScopeDefault: "@@", ScopeSession: "@@session.", ScopeGlobal: "@@global.", ScopeUser: "@",
}

func (*Parameter) listParts() parts  { return parts{"?"} }
func (*Default) listParts() parts    { return parts{"default"} }
func (*Subquery) listParts() parts   { return parts{"(select ...)"} }
func (n *Exists) listParts() parts   { return parts{"exists ", n.Subquery} }
func (n *Inserted) listParts() parts { return parts{"values(", n.Column, ")"} }
func (n Tuple) listParts() parts     { return parts{"(", joinExpressions(n, ", "), ")"} }
func (n *Logical) listParts() parts  { return joinExpressions(n.Operands, " "+n.Operator+" ") }
func (n *Unary) listParts() parts {
	return parts{n.Operator, includeIf(len(n.Operator) > 1, " "), n.Operand}
}
func (n *Binary) listParts() parts { return parts{n.Left, " ", n.Operator, " ", n.Right} }
func (n *Is) listParts() parts {
	return parts{n.Operand, " is ", includeIf(n.IsNegated, "not "), n.Value}
}
func (n *Collate) listParts() parts  { return parts{n.Operand, " collate ", n.Collation} }
func (n *Interval) listParts() parts { return parts{"interval ", n.Count, " ", n.Unit} }
func (n *Variable) listParts() parts { return parts{variablePrefixes[n.Scope], QuoteName(n.Name)} }

func (n *Column) listParts() parts {
	return parts{includeIf(!n.Table.IsEmpty(), QuoteName(n.Table.Name), "."), QuoteName(n.Name)}
}

func (n *Comparison) listParts() parts {
	escape := includeIf(n.Escape != nil, " escape ", n.Escape)
	return parts{n.Left, includeIf(n.IsNegated, " not"), " ", n.Operator, " ", n.Quantifier, n.Right, escape}
}

func (n *Between) listParts() parts {
	return parts{n.Operand, includeIf(n.IsNegated, " not"), " between ", n.Lower, " and ", n.Upper}
}

func (n *Case) listParts() parts {
	result := parts{"case", includeIf(n.Subject != nil, " ", n.Subject)}
	for index, condition := range n.Conditions {
		result = append(result, " when ", condition, " then ", n.Results[index])
	}
	return append(result, includeIf(n.Else != nil, " else ", n.Else), " end")
}

func (n *Call) listParts() parts {
	arguments := joinExpressions(n.Arguments, ", ")
	switch {
	case n.Name == "trim":
		arguments = parts{n.Keyword, " ", n.Arguments[1], " from ", n.Arguments[0]}
	case n.Name == "extract":
		arguments = parts{n.Keyword, " from ", arguments}
	case n.Name == "char":
		arguments = append(arguments, includeIf(n.Keyword != "", " using ", n.Keyword))
	case n.Keyword != "":
		arguments = parts{n.Keyword, ", ", arguments}
	case n.Name == "count" && arguments == nil:
		arguments = parts{"*"}
	}
	return parts{n.Name, "(", includeIf(n.IsDistinct, "distinct "), arguments, ")"}
}

func (n *Cast) listParts() parts {
	if n.Type.Name == "" {
		return parts{"convert(", n.Operand, " using ", n.Type.CharacterSet, ")"}
	}
	return parts{
		"cast(", n.Operand, " as ", n.Type.Name,
		includeIf(n.Type.Length != NoSize, "(", n.Type.Length, includeIf(n.Type.Scale != NoSize, ", ", n.Type.Scale), ")"),
		includeIf(n.Type.CharacterSet != "", " character set ", n.Type.CharacterSet), ")",
	}
}
