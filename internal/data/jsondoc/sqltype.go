package jsondoc

import (
	"strconv"
	"strings"
)

// SQLType is the type of a scalar that was made from an SQL value, where its spelling would
// suggest another: the decimal 19.99 is no double, and a date is no string.
//
// An encoded document follows such a scalar with SQLType tabs. It thus stays valid JSON with
// the same values for a release that does not know the marks. The numbers are part of the row format.
type SQLType uint8

// The types that a scalar can be marked with.
const (
	TypeInferred SQLType = iota
	TypeDecimal
	TypeSigned
	TypeUnsigned
	TypeDate
	TypeTime
	TypeDateTime
	TypeTimestamp
)

// typeMark occurs nowhere else in an encoded document, because a string escapes it.
const typeMark = "\t"

var sqlTypes = [...]struct {
	name string
	kind Kind
}{
	TypeDecimal: {"DECIMAL", Number}, TypeSigned: {"INTEGER", Number}, TypeUnsigned: {"UNSIGNED INTEGER", Number},
	TypeDate: {"DATE", Date}, TypeTime: {"TIME", Time},
	TypeDateTime: {"DATETIME", DateTime}, TypeTimestamp: {"TIMESTAMP", DateTime},
}

// NewTypedScalar returns the SQL value of sqlType that is spelled text.
func NewTypedScalar(sqlType SQLType, text string) Node {
	node := Node{Kind: sqlTypes[sqlType].kind, Text: text}
	if node.Kind != Number || node.GetTypeName() != sqlTypes[sqlType].name {
		node.SQLType = sqlType
	}
	return node
}

// GetTypeName returns JSON_TYPE.
func (n *Node) GetTypeName() string {
	switch {
	case n.SQLType != TypeInferred:
		return sqlTypes[n.SQLType].name
	case n.Kind != Number:
		return [...]string{Null: "NULL", String: "STRING", Object: "OBJECT", Array: "ARRAY", Boolean: "BOOLEAN"}[n.Kind]
	}
	if number, err := strconv.ParseUint(n.Text, 10, 64); err == nil && number >= 1<<32 {
		return sqlTypes[TypeUnsigned].name
	}
	if _, err := strconv.ParseInt(n.Text, 10, 64); err == nil {
		return sqlTypes[TypeSigned].name
	}
	return "DOUBLE"
}

// HasTypeMarks reports whether the result of Encode differs from that of String.
func HasTypeMarks(encoded string) bool { return strings.Contains(encoded, typeMark) }

// RemoveTypeMarks converts the result of Encode to that of String.
func RemoveTypeMarks(encoded string) string { return strings.ReplaceAll(encoded, typeMark, "") }

// applyTypeMark returns scalar with the type whose mark starts rest. It ignores a mark that does not fit.
func applyTypeMark(scalar Node, rest string) Node {
	count := len(rest) - len(strings.TrimLeft(rest, typeMark))
	if count == 0 || count >= len(sqlTypes) || (sqlTypes[count].kind == Number) != (scalar.Kind == Number) {
		return scalar
	}
	return NewTypedScalar(SQLType(count), scalar.Text)
}
