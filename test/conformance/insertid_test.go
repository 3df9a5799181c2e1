package conformance

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

const insertSetup = `CREATE DATABASE ~; USE ~;
	CREATE TABLE t0 (seller INT DEFAULT 1, id INT AUTO_INCREMENT, code INT, n INT,
		PRIMARY KEY (id, seller), UNIQUE (seller, code)) /*!99999 PARTITION BY KEY (seller) */;
	CREATE TABLE t1 (id INT AUTO_INCREMENT, code INT PRIMARY KEY, n INT, KEY (id));
	CREATE TABLE t2 (id INT AUTO_INCREMENT PRIMARY KEY, code INT, n INT);
	CREATE TABLE deliveries (item INT PRIMARY KEY, amount INT, n INT);
	INSERT INTO deliveries VALUES (1, 10, 1), (2, 0, 2), (3, 30, 3);
	ALTER TABLE t0 AUTO_INCREMENT = 100000; ALTER TABLE t1 AUTO_INCREMENT = 100000;
	ALTER TABLE t2 AUTO_INCREMENT = 100000`

// In insertGrammar "#" stands for the table.
var insertGrammar = grammar{
	"statement": {
		"INSERT INTO $rows ON DUPLICATE KEY UPDATE $assignment",
		"INSERT INTO $rows ON DUPLICATE KEY UPDATE $assignment",
		"INSERT IGNORE INTO $rows", "DELETE FROM # WHERE code = $code", "DELETE FROM # WHERE code > $code",
		"INSERT INTO # (id, code, n) VALUES $row ON DUPLICATE KEY UPDATE id = LAST_INSERT_ID(id), $assignment",
		"$control",
		"INSERT INTO # (code, n) SELECT item, 0 FROM deliveries d WHERE item <= $code ORDER BY amount " +
			"ON DUPLICATE KEY UPDATE n = $sourceValue",
	},
	"control":     {"BEGIN", "COMMIT", "COMMIT"},
	"rows":        {"# (id, code, n) VALUES $row", "# (id, code, n) VALUES $row, $row, $row"},
	"row":         {"($id, $code, $code)"},
	"id":          {"NULL", "NULL", "0", "$code"},
	"code":        {"1", "2", "3", "4", "5"},
	"assignment":  {"n = n + 1", "n = VALUES(n)", "n = n", "n = ABS(n) + 1"},
	"sourceValue": {"#.n + amount", "d.n", "n + 1", "VALUES(n) + d.amount", "(SELECT d.amount)"},
}

// generatedIDPattern matches the ids that differ between servers, because both leave gaps.
var generatedIDPattern = regexp.MustCompile(`\d{6,}$`)

func TestInsertIDsMatchMySQL(t *testing.T) {
	const stepCount = 200
	f := startFixture(t)
	runSeeds(t, func(t *testing.T, g generator) {
		c := f.startComparison(t, strconv.Itoa(g.seed), insertSetup)
		for range stepCount {
			table := fmt.Sprint("t", g.IntN(3))
			statement := strings.ReplaceAll(g.expand(insertGrammar, "statement"), "#", table)
			c.run("DO LAST_INSERT_ID(0)", false)
			isPrepared := g.IntN(2) == 0 && statement != "BEGIN"
			results := c.run(statement, isPrepared)
			if strings.Contains(statement, "SELECT") && strings.HasSuffix(results[0], "id 0") {
				// Only after INSERT ... VALUES does MySQL report the id of an updated row.
				for index, result := range results {
					results[index] = regexp.MustCompile(`id \d+`).ReplaceAllString(result, "id 0")
				}
			}
			for _, outcomes := range [][3]string{results, c.run("SELECT LAST_INSERT_ID()", false)} {
				for index, outcome := range outcomes {
					// Generated ids are compared by their rank, which is 0 if no row has the id.
					outcomes[index] = generatedIDPattern.ReplaceAllStringFunc(outcome, func(id string) string {
						const query = "SELECT CONCAT('rank ', SUM(id <= %s) * SUM(id = %[1]s)) FROM %s"
						return c.connections[index].run(fmt.Sprintf(query, id, table))
					})
				}
				c.requireEqual(outcomes)
			}
			c.requireEqual(c.run("SELECT LEAST(id, 100000), code, n FROM "+table+" ORDER BY id, code", false))
		}
	})
}
