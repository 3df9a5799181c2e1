package conformance

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// TestMySQLTypesPlaceholdersByEarlierExecution shows that MySQL gives one prepared statement two results for the same
// strings, before and after an execution with numbers. So does hotsplit.
func TestMySQLTypesPlaceholdersByEarlierExecution(t *testing.T) {
	c := startFixture(t).startComparison(t, "history", "CREATE DATABASE ~; USE ~")
	for _, test := range []struct {
		query                      string
		stringValues, numberValues []any
		expectedFirst, expected    string
	}{
		{"SELECT GREATEST(?, ?, 2)", []any{"7", "10"}, []any{7, 10}, "7", "10"},
		{"SELECT CAST(9007199254740993 + ? / ? + 0.0 AS SIGNED)", []any{"9", "4"}, []any{9.0, 4.0}, "9007199254740995", "9007199254740994"},
	} {
		var first, last [3]string
		for index, current := range c.connections {
			statement, err := current.session.PrepareContext(t.Context(), test.query)
			require.NoError(t, err)
			first[index] = current.formatRows(statement.QueryContext(t.Context(), test.stringValues...))
			current.formatRows(statement.QueryContext(t.Context(), test.numberValues...))
			last[index] = current.formatRows(statement.QueryContext(t.Context(), test.stringValues...))
			require.NoError(t, statement.Close())
		}
		assert.Equal(t, [3]string{test.expectedFirst, test.expectedFirst, test.expectedFirst}, first, test.query)
		assert.Equal(t, [3]string{test.expected, test.expected, test.expected}, last, test.query)
	}
}
