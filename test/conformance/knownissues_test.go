package conformance

import (
	"testing"

	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
)

// checkRows returns a violation if hotsplit's rows for query differ from MySQL's.
func (c *comparison) checkRows(t *testing.T, query string, parameters ...any) error {
	var outcomes [3]string
	for index, current := range c.connections {
		rows, err := current.session.QueryContext(t.Context(), query, parameters...)
		if outcomes[index] = current.formatRows(rows, err); current.lastError != nil {
			return current.lastError
		}
	}
	if difference := c.describeDifference(outcomes); difference != "" {
		return knownissue.NewViolation("%s", difference)
	}
	return nil
}

func TestQuotientOfPlaceholdersBesideBigint(t *testing.T) {
	c := startFixture(t).startComparison(t, "quotient", "CREATE DATABASE ~; USE ~")
	knownissue.Expect(t, "placeholder_quotient_rounds_bigint", func() error {
		return c.checkRows(t, "SELECT CAST(9007199254740993 + ? / ? AS SIGNED)", "4", "2")
	})
}

func TestConstantWithMoreDigitsThanItsColumn(t *testing.T) {
	c := startFixture(t).startComparison(t, "precise", `CREATE DATABASE ~; USE ~;
		CREATE TABLE t (id INT PRIMARY KEY, opens TIME); INSERT INTO t VALUES (1, '10:00:00')`)
	c.run("SELECT id FROM t WHERE (opens, id) IN (('10:00:00.4', 1), ('11:00:00', 2))", false)
	knownissue.Expect(t, "precise_constant_misses_time", func() error {
		return c.checkRows(t, "SELECT id FROM t WHERE opens = '10:00:00.4'")
	})
}
