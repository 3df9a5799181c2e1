package conformance

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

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

func TestConstantWithMoreDigitsThanItsColumn(t *testing.T) {
	c := startFixture(t).startComparison(t, "unrounded", `CREATE DATABASE ~; USE ~;
		CREATE TABLE t (id INT PRIMARY KEY, opens TIME, created DATETIME); INSERT INTO t VALUES (1, 100000, 20240101100000)`)
	for _, condition := range []string{
		"opens = (SELECT '10:00:00.4')", "(SELECT '10:00:00.4') <= opens", "opens BETWEEN (SELECT CONCAT('10:00:00', '.4')) AND '11:00'",
		"created = (SELECT 20240101100000.4)", "opens = (SELECT 'invalid')", "opens = (SELECT '10:00:00.4' FROM t WHERE id = 2)",
	} {
		c.requireEqual(c.run("SELECT id FROM t WHERE "+condition, false))
	}
	for _, query := range []string{
		"SELECT id FROM t WHERE opens = (SELECT '10:00:00.4' FROM DUAL WHERE 1)",
		"SELECT id FROM t WHERE opens IN ((SELECT '10:00:00.4'), '8:00')",
	} {
		assert.NoError(t, c.checkRows(t, query))
	}
}

func TestResultTypeOfFunctionOfPlaceholders(t *testing.T) {
	c := startFixture(t).startComparison(t, "resulttype", "CREATE DATABASE ~; USE ~")
	for query, parameters := range map[string][]any{
		"SELECT GREATEST(?, ?, 2.50)":           {7, "10"},
		"SELECT DATE_ADD(?, INTERVAL ? MINUTE)": {"2024-03-05T10:20:30", "1e3"},
	} {
		assert.NoError(t, c.checkRows(t, query, parameters...))
	}
}

func TestRefusedUpdateKeepsCounter(t *testing.T) {
	f := startFixture(t)
	for index, statement := range []string{
		"UPDATE t SET id = 1000000, code = 1 WHERE code = 2",
		"UPDATE t SET id = 1000000",
		"UPDATE t a JOIN t b ON b.code = 1 SET a.id = 2147483647, a.code = b.code WHERE a.code = 2",
		"INSERT INTO t (code) VALUES (2) ON DUPLICATE KEY UPDATE id = 1000000, code = 1",
		"INSERT IGNORE INTO t (code) VALUES (2), (7) ON DUPLICATE KEY UPDATE id = 1000000, code = 1",
		"INSERT INTO t VALUES (2147483647, 1), (NULL, 7)",
		"INSERT INTO t VALUES (NULL, 1), (1000000, 6), (NULL, 7)",
		"INSERT IGNORE INTO t VALUES (NULL, 6), (1000000, 6), (NULL, 7), (2000000, 1)",
		"INSERT INTO t VALUES (1000000, 1), (NULL, 7) ON DUPLICATE KEY UPDATE code = 8",
		// These store their value.
		"UPDATE t SET id = 1000000 WHERE code = 2",
		"INSERT INTO t (code) VALUES (2) ON DUPLICATE KEY UPDATE id = 1000000",
		"INSERT IGNORE INTO t VALUES (2000000, 1), (1000000, 6), (NULL, 7)",
		"BEGIN; DELETE FROM t WHERE code = 1; INSERT INTO t VALUES (1000000, 1), (NULL, 7); COMMIT",
		"BEGIN; DELETE FROM t WHERE code = 1; INSERT IGNORE INTO t VALUES (1000000, 1), (NULL, 7); COMMIT",
	} {
		c := f.startComparison(t, fmt.Sprint("refusedupdate", index), `CREATE DATABASE ~; USE ~;
			CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, code INT, UNIQUE KEY (code)); INSERT INTO t (code) VALUES (1), (2)`)
		for part := range strings.SplitSeq(statement, "; ") {
			if outcomes := c.run(part, false); !strings.HasPrefix(part, "INSERT") { // The generated ids can differ.
				c.requireEqual(outcomes)
			}
		}
		c.run("INSERT INTO t (code) VALUES (3)", false)
		if statement == "UPDATE t SET id = 1000000" { // MySQL keeps the value of the first row, which it has undone.
			assert.Equal(t, [3]string{"1", "0", "0"}, c.run("SELECT id DIV 1000000 FROM t WHERE code = 3", false))
		} else {
			assert.NoError(t, c.checkRows(t, "SELECT code, id DIV 1000000 FROM t ORDER BY code"), statement)
		}
	}
}

func TestTimeColumnInListOfInvalidBoundNumbers(t *testing.T) {
	c := startFixture(t).startComparison(t, "invalidtimes", `CREATE DATABASE ~; USE ~;
		CREATE TABLE t (id INT PRIMARY KEY, opens TIME); INSERT INTO t VALUES (1, '10:20:30')`)
	for _, query := range []string{"SELECT id FROM t WHERE opens NOT IN (?, ?)", "SELECT opens IN (?, ?, '1:00') FROM t"} {
		assert.NoError(t, c.checkRows(t, query, 240305, 1714536000))
		assert.NoError(t, c.checkRows(t, query, 61.5, 9999999))
	}
}

func TestNestedPlaceholdersInLeast(t *testing.T) {
	c := startFixture(t).startComparison(t, "boundtext", "CREATE DATABASE ~; USE ~; CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (3)")
	assert.NoError(t, c.checkRows(t, "SELECT LEAST(? + ?, FLOOR(?), GREATEST(?, ?)) FROM t", 9007199254740993, "9007199254740993", 9007199254740993, "7", "1e1"))
}

func TestPlaceholderBesideNullIsBinary(t *testing.T) {
	c := startFixture(t).startComparison(t, "besidenull", "CREATE DATABASE ~; USE ~")
	knownissue.Expect(t, "residual_sweep_differences", func() error { return c.checkRows(t, "SELECT COALESCE(?, NULL) = 'ABC'", "abc") })
}

func TestComputedTimeInListOfPlaceholders(t *testing.T) {
	c := startFixture(t).startComparison(t, "timelist", "CREATE DATABASE ~; USE ~")
	knownissue.Expect(t, "residual_sweep_differences", func() error {
		return c.checkRows(t, "SELECT TIME(?) IN (?, CAST(? AS TIME))", "2024-03-05 10:00:00", "10:00:00", "09:30:45.5")
	})
}

func TestGroupConcatHasDefaultLengthOfMySQL(t *testing.T) {
	c := startFixture(t).startComparison(t, "defaultlength", "CREATE DATABASE ~; USE ~")
	knownissue.Expect(t, "group_concat_default_is_longer", func() error {
		return c.checkRows(t, "SELECT LENGTH(GROUP_CONCAT(REPEAT('a', 2000)))")
	})
}
