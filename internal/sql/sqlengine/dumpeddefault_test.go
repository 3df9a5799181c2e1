package sqlengine

import (
	"strings"
	"testing"

	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
)

// MySQL 8.4 refuses the default of a TEXT column with 1101 unless it is in parentheses.
func TestShowCreateTableParenthesizesTextDefault(t *testing.T) {
	c := startFixture(t).connectToNewDatabase(t, "dumped")
	c.mustRun("CREATE TABLE t (id INT PRIMARY KEY, note TEXT DEFAULT ('x'))")
	knownissue.Expect(t, "mysql_refuses_dumped_text_default", func() error {
		if definition := c.mustRun("SHOW CREATE TABLE t"); !strings.Contains(definition, "`note` text DEFAULT (") {
			return knownissue.NewViolation("the default of note has no parentheses in %s", definition)
		}
		return nil
	})
}
