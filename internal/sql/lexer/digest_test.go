package lexer

import (
	"strconv"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

func TestFormatDigestText(t *testing.T) {
	for text, expected := range map[string]string{
		"SELECT 'a', o.id,COUNT(*) FROM  o WHERE x=-1 /* b */ AND y IS NULL -- c": "SELECT ?, o.id, COUNT(*) FROM o WHERE x = ? AND y IS NULL",
		"select /*+ HINT('a') */ * from t where id in(1,-2,?) limit 5":            "select * from t where id in (...) limit ?",
		"INSERT INTO t VALUES(1,\"a\",NULL),(2,x'ff',TRUE),(3,_binary'a',1e3)":    "INSERT INTO t VALUES (...)",
		"INSERT INTO t VALUES (1, NOW()), (2, NOW())":                             "INSERT INTO t VALUES (?, NOW())",
		"INSERT INTO t VALUES (0, 'a')" + strings.Repeat(", (1, 'abc')", 9999):    "INSERT INTO t VALUES (...) ...",
		"CREATE USER 'a' IDENTIFIED BY secret":                                    "CREATE USER ? ...",
		"SELECT 'secret":                                                          "SELECT ...",
		" /* a */ ":                                                               EmptyDigestText,
	} {
		require.Equal(t, expected, FormatDigestText(text, false))
	}
	require.Equal(t, `SELECT "a"`, FormatDigestText(`SELECT "a"`, true))
}

func FuzzFormatDigestText(f *testing.F) {
	f.Add("SELECT (1, (2)), `a)` FROM t WHERE a = ", 5)
	f.Add("((?,"+strings.Repeat("1 ", 2000), -1)
	f.Fuzz(func(t *testing.T, text string, number int) {
		digest := FormatDigestText(text, false)
		require.True(t, digest != "" && utf8.ValidString(digest) && len(digest) < 4*maxDigestBytes, digest)
		require.Equal(t, "DO f(...)", FormatDigestText("DO f("+strconv.Itoa(number)+", "+strconv.Quote(text[:min(len(text), 99)])+")", false))
	})
}
