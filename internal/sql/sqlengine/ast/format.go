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

func joinExpressions(nodes []Expr, separator string) string {
	texts := make([]string, len(nodes))
	for index, node := range nodes {
		texts[index] = node.String()
	}
	return strings.Join(texts, separator)
}

// formatIf returns "" unless isPresent.
func formatIf(isPresent bool, parts ...any) string {
	if !isPresent {
		return ""
	}
	return fmt.Sprint(parts...)
}

func (n *Literal) String() string {
	switch value := n.Value; {
	case n.IsBoolean:
		return strconv.FormatBool(value.IsTrue())
	case value.IsNull():
		return "null"
	case value.Kind() == rowcodec.KindString:
		return QuoteString(value.Text())
	case value.Kind().IsString():
		return formatIf(value.Kind() == rowcodec.KindBytes, "_binary ") + fmt.Sprintf("X'%X'", value.Bytes())
	case value.Kind() == rowcodec.KindDouble:
		return strconv.FormatFloat(value.Float(), 'e', -1, 64)
	}
	return n.Value.String()
}

func (*Parameter) String() string  { return "?" }
func (*Default) String() string    { return "default" }
func (*Subquery) String() string   { return "(select ...)" }
func (n *Exists) String() string   { return "exists " + n.Subquery.String() }
func (n *Inserted) String() string { return "values(" + n.Column.String() + ")" }
func (n Tuple) String() string     { return "(" + joinExpressions(n, ", ") + ")" }
func (n *Logical) String() string  { return joinExpressions(n.Operands, " "+n.Operator+" ") }
func (n *Binary) String() string   { return fmt.Sprintf("%v %s %v", n.Left, n.Operator, n.Right) }
func (n *Collate) String() string  { return fmt.Sprintf("%v collate %s", n.Operand, n.Collation) }
func (n *Interval) String() string { return fmt.Sprintf("interval %v %s", n.Count, n.Unit) }

func (n *Column) String() string {
	return formatIf(!n.Table.IsEmpty(), QuoteName(n.Table.Name), ".") + QuoteName(n.Name)
}

func (n *Variable) String() string {
	return [...]string{ScopeDefault: "@@", ScopeSession: "@@session.", ScopeGlobal: "@@global.", ScopeUser: "@"}[n.Scope] +
		QuoteName(n.Name)
}

func (n *Unary) String() string {
	return n.Operator + formatIf(len(n.Operator) > 1, " ") + n.Operand.String()
}

func (n *Comparison) String() string {
	return fmt.Sprintf("%v %s%s %s%v%s", n.Left, formatIf(n.IsNegated, "not "), n.Operator,
		n.Quantifier, n.Right, formatIf(n.Escape != nil, " escape ", n.Escape))
}

func (n *Is) String() string {
	return fmt.Sprintf("%v is %s%s", n.Operand, formatIf(n.IsNegated, "not "), n.Value)
}

func (n *Between) String() string {
	return fmt.Sprintf("%v %sbetween %v and %v", n.Operand, formatIf(n.IsNegated, "not "), n.Lower, n.Upper)
}

func (n *Case) String() string {
	var text strings.Builder
	for index, condition := range n.Conditions {
		fmt.Fprintf(&text, " when %v then %v", condition, n.Results[index])
	}
	return "case" + formatIf(n.Subject != nil, " ", n.Subject) + text.String() +
		formatIf(n.Else != nil, " else ", n.Else) + " end"
}

func (n *Call) String() string {
	switch n.Name {
	case "trim":
		return fmt.Sprintf("trim(%s %v from %v)", n.Keyword, n.Arguments[1], n.Arguments[0])
	case "extract":
		return fmt.Sprintf("extract(%s from %v)", n.Keyword, n.Arguments[0])
	}
	arguments := joinExpressions(n.Arguments, ", ")
	switch {
	case n.Name == "char":
		arguments += formatIf(n.Keyword != "", " using ", n.Keyword)
	case n.Keyword != "":
		arguments = n.Keyword + ", " + arguments
	case n.Name == "count" && arguments == "":
		arguments = "*"
	}
	return n.Name + "(" + formatIf(n.IsDistinct, "distinct ") + arguments + ")"
}

func (n *Cast) String() string {
	if n.Type.Name == "" {
		return fmt.Sprintf("convert(%v using %s)", n.Operand, n.Type.CharacterSet)
	}
	size := formatIf(n.Type.Length != NoSize, "(", n.Type.Length, formatIf(n.Type.Scale != NoSize, ", ", n.Type.Scale), ")")
	return fmt.Sprintf("cast(%v as %s%s%s)", n.Operand, n.Type.Name, size,
		formatIf(n.Type.CharacterSet != "", " character set ", n.Type.CharacterSet))
}
