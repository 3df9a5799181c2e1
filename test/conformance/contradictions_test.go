package conformance

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// TestMySQLTruncatesQuotientOfPlaceholders shows that MySQL gives two results for 7 / 2, and that hotsplit does too.
// The cases of one query also rebind its cached plan between quotients with and without a remainder.
func TestMySQLTruncatesQuotientOfPlaceholders(t *testing.T) {
	c := startFixture(t).startComparison(t, "truncated", "CREATE DATABASE ~; USE ~")
	const query = "SELECT CAST(9007199254740993 + ? / ? AS DECIMAL(20,1))"
	const withoutFraction, withFraction = "9007199254740996.0", "9007199254740996.5"
	for _, test := range []struct {
		dividend                  any
		expectedInMySQL, expected string
	}{
		{"6", withoutFraction, withoutFraction},
		{"6", withoutFraction, withoutFraction},
		{"7.0", withFraction, withFraction},
		{6, withoutFraction, withoutFraction},
	} {
		assert.Equal(t, [3]string{test.expectedInMySQL, test.expected, test.expected},
			c.runWithParameters(query, test.dividend, "2"), "dividend %#v", test.dividend)
	}
	assert.Equal(t, [3]string{withoutFraction, withoutFraction, withoutFraction}, c.runWithParameters(query, 7, 2))
	for range 2 {
		assert.Equal(t, [3]string{"300", "300", "300"}, c.runWithParameters("SELECT 100 * (? / ?)", "6", "2"))
		assert.Equal(t, [3]string{"300", "300", "300"}, c.runWithParameters("SELECT 100 * (? / ?)", "7", "2"))
	}
}

// TestMySQLRoundsPreciseConstantInconsistently shows that MySQL's result for one value and one constant depends on
// the index and on the spelling, and that hotsplit compares these exactly.
func TestMySQLRoundsPreciseConstantInconsistently(t *testing.T) {
	c := startFixture(t).startComparison(t, "precise", `CREATE DATABASE ~; USE ~;
		CREATE TABLE times (id INT PRIMARY KEY, plain TIME, indexed TIME, unique_key TIME, KEY (indexed), UNIQUE (unique_key));
		CREATE TABLE dates (id INT PRIMARY KEY, plain DATETIME, indexed DATETIME, unique_key DATETIME, KEY (indexed), UNIQUE (unique_key));
		INSERT INTO times VALUES (1, 100000, 100000, 100000);
		INSERT INTO dates VALUES (1, 20240101100000, 20240101100000, 20240101100000)`)
	for _, test := range []struct {
		source     string
		parameters []any
		// countsInMySQL has one digit for each column that replaces "@".
		countsInMySQL string
	}{
		{"times WHERE @ = ?", []any{"10:00:00.4"}, "011"},
		{"times WHERE @ = TIME '10:00:00.4'", nil, "010"},
		{"times WHERE @ >= ?", []any{"10:00:00.4"}, "011"},
		{"times WHERE (@, id) IN (('10:00:00.4', 1), ('11:00:00', 2))", nil, "000"},
		{"dates WHERE @ = '2024-01-01 10:00:00.4'", nil, "010"},
		{"dates WHERE @ >= '2024-01-01 10:00:00.4'", nil, "000"},
	} {
		for index, column := range []string{"plain", "indexed", "unique_key"} {
			query := "SELECT COUNT(*) FROM " + strings.ReplaceAll(test.source, "@", column)
			assert.Equal(t, [3]string{test.countsInMySQL[index : index+1], "0", "0"}, c.runWithParameters(query, test.parameters...), query)
		}
	}
}
