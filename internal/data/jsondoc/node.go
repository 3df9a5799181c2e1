// Package jsondoc parses, prints, compares, searches and modifies JSON documents
// by the rules of MySQL 8.4. All errors are sqlerror values.
package jsondoc

import (
	"cmp"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// MaxDepth limits the nesting of arrays and objects.
const MaxDepth = 100

// ErrTooDeep reports a document that exceeds MaxDepth.
var ErrTooDeep = sqlerror.New(sqlerror.JSONTooDeep, "The JSON document exceeds the maximum depth of %d", MaxDepth)

// MaxKeyBytes limits the keys of a stored document, as MySQL's binary format does.
const MaxKeyBytes = 1<<16 - 1

// Kind is the type of a Node. Nodes of different kinds compare in this order.
type Kind uint8

// The kinds of nodes.
const (
	Null Kind = iota
	Number
	String
	Object
	Array
	Boolean
	Date
	Time
	DateTime
)

// Node is a JSON value. The zero Node is null.
type Node struct {
	Kind    Kind
	SQLType SQLType
	// Text is the spelling of a scalar other than null, without quotes or escapes.
	Text string
	// Name is the key of a member of an Object.
	Name string
	// Children are the elements of an Array, or the members of an Object in the order of compareNames.
	Children []Node
}

func compareNames(left, right string) int {
	return cmp.Or(len(left)-len(right), strings.Compare(left, right))
}

// NewObject sorts members in place. The last one with each name is kept.
func NewObject(members []Node) Node {
	slices.Reverse(members)
	slices.SortStableFunc(members, func(left, right Node) int { return compareNames(left.Name, right.Name) })
	members = slices.CompactFunc(members, func(left, right Node) bool { return left.Name == right.Name })
	return Node{Kind: Object, Children: members}
}

// IsScalar reports whether n is neither an array nor an object.
func (n *Node) IsScalar() bool { return n.Kind != Array && n.Kind != Object }

// findMember returns the index that the member called name has, or would have.
func (n *Node) findMember(name string) (index int, found bool) {
	return slices.BinarySearchFunc(n.Children, name, func(member Node, name string) int {
		return compareNames(member.Name, name)
	})
}

// GetDepth returns JSON_DEPTH, which is 1 for a node without children.
func (n *Node) GetDepth() int {
	depth := 0
	for index := range n.Children {
		depth = max(depth, n.Children[index].GetDepth())
	}
	return depth + 1
}

// CheckKeyLengths fails if a key at any depth exceeds MaxKeyBytes.
func (n *Node) CheckKeyLengths() (err error) {
	if len(n.Name) > MaxKeyBytes {
		return sqlerror.New(sqlerror.JSONKeyTooLong, "The JSON object contains a key name that is too long: %d bytes, expected at most %d", len(n.Name), MaxKeyBytes)
	}
	for index := 0; index < len(n.Children) && err == nil; index++ {
		err = n.Children[index].CheckKeyLengths()
	}
	return err
}

// String returns the document as MySQL prints it.
func (n *Node) String() string { return RemoveTypeMarks(n.Encode()) }

// Encode returns the document as it is stored, for Decode.
func (n *Node) Encode() string { return string(n.appendText(nil, "")) }

// FormatIndented returns JSON_PRETTY.
func (n *Node) FormatIndented() string { return RemoveTypeMarks(string(n.appendText(nil, "\n"))) }

// MeasureIndentation returns a lower bound on the spaces that FormatIndented adds.
func (n *Node) MeasureIndentation() int { return n.sumIndentation(0) }

func (n *Node) sumIndentation(width int) int {
	total := width
	for index := range n.Children {
		total += n.Children[index].sumIndentation(width + 2)
	}
	return total
}

// appendText writes one line if lineStart, a line break and the indentation, is empty.
func (n *Node) appendText(text []byte, lineStart string) []byte {
	brackets, mark := "[]", strings.Repeat(typeMark, int(n.SQLType))
	switch n.Kind {
	case Null:
		return append(text, "null"...)
	case Number, Boolean:
		return append(append(text, n.Text...), mark...)
	case String, Date, Time, DateTime:
		return append(AppendQuoted(text, n.Text), mark...)
	case Object:
		brackets = "{}"
	}
	separator, childLineStart := ", ", ""
	if lineStart != "" {
		separator, childLineStart = ",", lineStart+"  "
	}
	text = append(text, brackets[0])
	for index := range n.Children {
		child := &n.Children[index]
		if text = append(text, childLineStart...); n.Kind == Object {
			text = append(AppendQuoted(text, child.Name), ": "...)
		}
		if index == len(n.Children)-1 {
			separator = lineStart
		}
		text = append(child.appendText(text, childLineStart), separator...)
	}
	return append(text, brackets[1])
}

// AppendQuoted appends content as a JSON string.
func AppendQuoted(text []byte, content string) []byte {
	const hexDigits = "0123456789abcdef"
	text = append(text, '"')
	for _, code := range []byte(content) {
		if code >= ' ' && code != '"' && code != '\\' {
			text = append(text, code)
		} else if index := strings.IndexByte("\"\\\b\f\n\r\t", code); index >= 0 {
			text = append(text, '\\', `"\bfnrt`[index])
		} else {
			text = append(text, '\\', 'u', '0', '0', hexDigits[code>>4], hexDigits[code&15])
		}
	}
	return append(text, '"')
}
