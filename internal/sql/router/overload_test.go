package router

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyStatementsWithATableAreSheddable(t *testing.T) {
	for text, expected := range map[string]bool{
		"SELECT LAST_INSERT_ID()":           false,
		"SELECT LAST_INSERT_ID() FROM dual": false,
		"SELECT 'FROM t' /* FROM t */":      false,
		"SELECT 1 FROM":                     false,
		"select a from t":                   true,
		"DELETE FROM t":                     true,
		"INSERT INTO t VALUES (1)":          true,

		"SELECT " + strings.Repeat("a,", 100) + "b FROM t": true,
	} {
		_, isSheddable := getStatementClass(classifyStatement([]byte(text)), text)
		require.Equal(t, expected, isSheddable, text)
	}
}

func TestClassIgnoresLiteralsAndComments(t *testing.T) {
	first, _ := getStatementClass(kindSelect, "/* trace=ab */ SELECT a FROM t WHERE id = 1 AND note = 'x'")
	second, _ := getStatementClass(kindSelect, "/* trace=cd */ SELECT a FROM t WHERE id = 2345 AND note = 'yz'")
	require.Equal(t, first, second)
}

type refusingShedder struct{}

func (refusingShedder) RecordStatement() bool { return true }
func (refusingShedder) Admits(uint8) bool     { return false }

func TestStatementAfterCommitInItsQueryIsAdmitted(t *testing.T) {
	for _, text := range []string{"SELECT id FROM t WHERE id = LAST_INSERT_ID()", "INSERT INTO t VALUES (1)"} {
		s := &session{shedder: refusingShedder{}, kind: classifyStatement([]byte(text)), followsCommit: true}
		require.NoError(t, s.admitStatement(text), text)
	}
}
