package lexer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShapeReplacesLiterals(t *testing.T) {
	for _, test := range []struct{ statement, shape, values string }{
		{"SELECT a1 FROM `t``'2` WHERE k=7 # 'a", "SELECT a1 FROM `t``'2` WHERE k=? ", "[7]"},
		{"/* trace */ x\n=\t-7 - 1 -2--3", " x\n=\t? - ? -?-?", "[-7 1 2 -3]"},
		{"(NULL, 1.50, -2e3, .5, 1., 18446744073709551615, 99999999999999999999)", "(?, ?, ?, ?, ?, ?, ?)",
			"[NULL 1.50 -2000 0.5 1 18446744073709551615 99999999999999999999]"},
		{"a IS NULL OR a<=>null", "a IS NULL OR a<=>?", "[NULL]"},
		{`'it''s', "a\"b", 'a\tb\\\q\%\_\\', '', N'n'`, "?, ?, ?, ?, N?", "[it's a\"b a\tb\\q\\%\\_\\  n]"},
		{"x'4142', 0x43, _binary'\\'D', b'1000101', 0b1000110", "?, ?, ?, ?, ?", "[AB C 'D E F]"},
		{"1a, 1e, 0xZZ, t.5, t.null, t.and-1, @1, @'a', é", "1a, 1e, 0xZZ, t.5, t.null, t.and-?, @1, @'a', é", "[1]"},
		{"SELECT 1  + TRIM(2 FROM 3) FROM (SELECT 4) d LIMIT 5", "SELECT 1  + TRIM(2 FROM 3) FROM (SELECT 4) d LIMIT ?", "[5]"},
		{"a /*+ h(1) */ /*!40101 2 */ /*!90000 3 */ b", "a /*+ h(1) */ ? b", "[2]"},
	} {
		var shape Shape
		require.True(t, shape.AppendStatement(test.statement, false), test.statement)
		require.Equal(t, test.shape, string(shape.Text))
		require.Equal(t, test.values, fmt.Sprint(shape.Values))
	}
}

func TestInvalidStatementsHaveNoShape(t *testing.T) {
	for _, statement := range []string{
		"k = ?", "'open", `'open\'`, "`open", "/* open", "/*! open", "@'open", "x'4'", "b'2'", "1e999",
	} {
		require.False(t, new(Shape).AppendStatement(statement, false), statement)
	}
}

// FuzzShape checks that a shape has the tokens of its statement, so statements with one shape parse alike.
func FuzzShape(f *testing.F) {
	f.Add(`INSERT INTO t VALUES ('a''b\'', "c\n", -1.5e3, NULL) /* 'd' */`, false)
	f.Add("SELECT `a'b`, \"?\" FROM t WHERE k = x'41' AND b = _binary'\\0'", true)
	f.Fuzz(func(t *testing.T, statement string, hasANSIQuotes bool) {
		var shape Shape
		if !shape.AppendStatement(statement, hasANSIQuotes) {
			return
		}
		rest, valueCount := string(shape.Text), 0
		l := ShapeLexer{Lexer: Lexer{Text: statement, ANSIQuotes: hasANSIQuotes}}
		for l.ScanToken(); l.Kind != End; l.ScanToken() {
			token := l.GetToken()
			if l.IsParameter() {
				token = "?"
				valueCount++
			}
			var isFound bool
			_, rest, isFound = strings.Cut(rest, token)
			require.True(t, isFound && token != "", "shape %q lacks token %q", shape.Text, token)
		}
		require.Len(t, shape.Values, valueCount)
	})
}

// BenchmarkShape reads the statements of one order.
func BenchmarkShape(b *testing.B) {
	statements := []string{
		"BEGIN",
		"INSERT INTO orders (seller_id, order_id, buyer_id, status, total, note) VALUES (88, 1234567890123, 424242, 0, 19.90, 'please leave it at the door')",
		"INSERT INTO order_items (seller_id, order_id, item_id, quantity) VALUES (88, 1234567890123, 1, 2), (88, 1234567890123, 2, 1)",
		"COMMIT",
		"SELECT buyer_id, status, total, note FROM orders WHERE seller_id = 88 AND order_id = 1234567890123",
	}
	var shape Shape
	b.ReportAllocs()
	for b.Loop() {
		for _, statement := range statements {
			shape.Text, shape.Values = shape.Text[:0], shape.Values[:0]
			shape.AppendStatement(statement, false)
		}
	}
}
