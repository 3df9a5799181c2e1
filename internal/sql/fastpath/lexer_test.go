package fastpath

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

func TestNormalizeStatement(t *testing.T) {
	for _, test := range []struct{ statement, shape, values string }{
		{"SELECT a1 FROM `t 2` WHERE k=7", "SELECT a1 FROM `t 2` WHERE k = ?", "[7]"},
		{"/* trace */ x\n=\t-7 - 1", "x = ? - ?", "[-7 1]"},
		{"(NULL, 1.50, -2e3, 18446744073709551615, 99999999999999999999)", "( ? , ? , ? , ? , ? )", "[NULL 1.50 -2000 18446744073709551615 99999999999999999999]"},
		{"a IS NULL OR a<=>null", "a IS NULL OR a <=> ?", "[NULL]"},
		{`'it''s', "a\"b", 'a\tb\\\q\%\_', ''`, "? , ? , ? , ?", "[it's a\"b a\tb\\q\\%\\_ ]"},
		{"x'4142', 0x43, _binary'\\'D'", "? , ? , ?", "[AB C 'D]"},
	} {
		shape, values, isSupported := new(lexer).normalizeStatement([]byte(test.statement), nil, nil)
		if !isSupported || string(shape) != test.shape+" " || fmt.Sprint(values) != test.values {
			t.Errorf("%q: shape %q, values %q, supported %t; expected %q and %q", test.statement, shape, fmt.Sprint(values), isSupported, test.shape, test.values)
		}
	}
}

func TestNormalizeStatementLeavesOtherTokensToTheEngine(t *testing.T) {
	for _, statement := range []string{
		"k = ?", "'open", `'open\'`, "`open", "`a``b`", "/* open", "/*!40101 a */", "/*+ hint */", "/*M! a */", "a -- b", "a # b", "1a", "1e", "1.", ".5",
		"0x4", "0xZZ", "0b1", "x'4'", "b'1'", "N'a'", "_latin1'a'", "@a", "a->'$'", "é", "a; b", "a\x00",
	} {
		if shape, _, isSupported := new(lexer).normalizeStatement([]byte(statement), nil, nil); isSupported {
			t.Errorf("%q has shape %q, expected no support", statement, shape)
		}
	}
}

// FuzzNormalizeStatement checks that the lexer finds the same strings as the
// engine's tokenizer, so that no text is data on one path and SQL on the other.
func FuzzNormalizeStatement(f *testing.F) {
	f.Add(`INSERT INTO t VALUES ('a''b\'', "c\n", -1.5e3, NULL) /* 'd' */`)
	f.Add("SELECT `a'b` FROM t WHERE k = x'41' AND b = _binary'\\0'")
	f.Fuzz(func(t *testing.T, statement string) {
		shape, values, isSupported := new(lexer).normalizeStatement([]byte(statement), nil, nil)
		// Adjacent strings have no plan, and the tokenizer drops the backslash of \% and \_.
		if !isSupported || strings.Contains(string(shape), "? ?") || strings.Contains(statement, `\%`) || strings.Contains(statement, `\_`) {
			return
		}
		var actual, expected []string
		for _, value := range values {
			if value.Kind() == rowcodec.KindString || value.Kind() == rowcodec.KindBytes {
				actual = append(actual, value.Text())
			}
		}
		tokenizer := sqlparser.NewStringTokenizer(statement)
		for kind, text := tokenizer.Scan(); kind != 0; kind, text = tokenizer.Scan() {
			if kind == sqlparser.LEX_ERROR {
				return
			}
			if kind == sqlparser.STRING {
				expected = append(expected, string(text))
			}
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("%q has strings %q, expected %q", statement, actual, expected)
		}
	})
}
