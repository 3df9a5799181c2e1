package sqlengine

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/control/controlclient"
)

// An importer pauses during or after its check of ownership. Its successor runs the same statement, and applies later rows.
func testSchemaChangeOfReplacedImporter(t *testing.T, f *fixture, c *client) {
	successor, errReplaced := f.connect(t, 0, "root"), errors.New("replaced")
	successor.mustRun("USE " + c.mustRun("SELECT DATABASE()"))
	const create = "CREATE TABLE t (id INT PRIMARY KEY, n INT)"
	for _, statements := range [][]string{
		{"TRUNCATE t"}, {"DROP TABLE t", create}, {"ALTER TABLE t DROP n", "ALTER TABLE t ADD n INT"}, {"RENAME TABLE t TO old", "DROP TABLE old", create},
	} {
		for _, firstResult := range []error{nil, errReplaced} {
			c.mustRun("DROP TABLE IF EXISTS t")
			c.mustRun(create)
			isReplaced := false
			ctx := controlclient.WithSchemaPrecondition(c.StartStatement(t.Context(), time.Now()), func() error {
				if isReplaced {
					return errReplaced
				}
				for _, statement := range append(statements, "INSERT INTO t VALUES (1, 2)") {
					successor.mustRun(statement)
				}
				isReplaced = true
				return firstResult
			})
			_, err := c.Execute(ctx, statements[0], nil, &textSink{})
			require.Error(t, err, statements[0])
			c.expect("SELECT * FROM t", "1 | 2")
		}
	}
}

// The successor has run the statement, and a later one that frees its name again.
func testDelayedChangeOfFreeName(t *testing.T, f *fixture, c *client) {
	successor := f.connect(t, 0, "root")
	successor.mustRun("USE " + c.mustRun("SELECT DATABASE()"))
	c.mustRun("CREATE TABLE t (id INT PRIMARY KEY)")
	for _, statements := range [][]string{
		{"CREATE TABLE u (id INT PRIMARY KEY)", "DROP TABLE u"}, {"RENAME TABLE t TO u", "RENAME TABLE u TO t"}, {"CREATE VIEW u AS SELECT 1", "DROP VIEW u"},
	} {
		ctx := controlclient.WithSchemaPrecondition(c.StartStatement(t.Context(), time.Now()), func() error {
			successor.mustRunAll(statements...)
			return nil
		})
		_, err := c.Execute(ctx, statements[0], nil, &textSink{})
		require.ErrorContains(t, err, "was planned for version", statements[0])
		c.expect("SHOW TABLES", "t")
	}
}
