package clients

import (
	"bufio"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

// getStatementCount returns how many statements the first router ran on path.
func (f *fixture) getStatementCount(path string) int {
	return f.sumMetric(`hotsplit_router_statement_duration_seconds_count\{.*path="` + path + `"\}`)
}

// sumMetric adds the first router's samples whose names and labels match namePattern.
func (f *fixture) sumMetric(namePattern string) (total int) {
	response, err := http.Get("http://" + f.Routers[0].HTTPAddress + "/metrics")
	requireNoError(f.t, err)
	defer response.Body.Close()
	pattern := regexp.MustCompile("^" + namePattern + ` (\d+)$`)
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if match := pattern.FindStringSubmatch(lines.Text()); match != nil {
			count, _ := strconv.Atoi(match[1])
			total += count
		}
	}
	return total
}

// TestCachedPlansMatchTheEngine compares everything that the client shows: rows,
// column metadata, affected rows, summaries, warning counts and errors.
func TestCachedPlansMatchTheEngine(t *testing.T) {
	script, err := os.ReadFile("testdata/cached_statements.sql")
	requireNoError(t, err)
	runScript := func(setting string) (output string, cachedCount int) {
		f := startShop(t, cluster.Options{})
		command := exec.CommandContext(t.Context(), "mariadb", "--no-defaults", "--default-character-set=utf8mb4", "-h", f.host, "-P", f.port, "-u", "root",
			"--init-command=SET hotsplit_plan_cache = "+setting, "--force", "--unbuffered", "--table", "--column-type-info", "-vv", "shop")
		command.Stdin = strings.NewReader(string(script))
		combined, err := command.CombinedOutput()
		requireNoError(t, err)
		return string(combined), f.getStatementCount("cached")
	}
	expected, cachedCount := runScript("OFF")
	requireEqual(t, cachedCount, 0)
	actual, cachedCount := runScript("ON")
	actualResults, expectedResults := strings.Split(actual, "--------------\n"), strings.Split(expected, "--------------\n")
	requireEqual(t, len(actualResults), len(expectedResults))
	for index, result := range actualResults {
		if result != expectedResults[index] {
			t.Errorf("%scached plan:\n%sengine:\n%s", actualResults[max(index-1, 0)], result, expectedResults[index])
		}
	}
	requireEqual(t, cachedCount, strings.Count(string(script), ";\n")-strings.Count(string(script), "/* engine */"))
}

func TestPreparedStatementsFollowTheCatalog(t *testing.T) {
	f := startShop(t, cluster.Options{RouterCount: 2})
	other := f.OpenDatabase(1, "shop")
	f.db.SetMaxOpenConns(1)
	insert, err := f.db.Prepare("INSERT INTO order_items (seller_id, order_id, item_id, quantity) VALUES (7, 1, ?, 1)")
	requireNoError(t, err)
	selectItems, err := f.db.Prepare("SELECT * FROM order_items WHERE seller_id = 7 AND order_id = ?")
	requireNoError(t, err)
	countItems, err := f.db.Prepare("SELECT COUNT(*) FROM order_items")
	requireNoError(t, err)
	insertAndSelect := func(itemID int) string {
		_, err := insert.Exec(itemID)
		requireNoError(t, err)
		rows, err := selectItems.Query(1)
		requireNoError(t, err)
		text, err := formatRows(rows)
		requireNoError(t, err)
		return text
	}
	requireEqual(t, insertAndSelect(1), "7|1|1|1")
	f.Execute(other, "ALTER TABLE order_items ADD COLUMN color VARCHAR(8) NOT NULL DEFAULT 'red'")
	requireEqual(t, insertAndSelect(2), "7|1|1|1|red\n7|1|2|1|red")
	f.Execute(other, "TRUNCATE order_items")
	requireEqual(t, insertAndSelect(3), "7|1|3|1|red")

	// Both paths resolve table names in the database that was current at PREPARE.
	f.Execute(f.db, "CREATE DATABASE archive", "CREATE TABLE archive.order_items (id INT PRIMARY KEY)", "USE archive")
	requireEqual(t, insertAndSelect(4), "7|1|3|1|red\n7|1|4|1|red")
	var itemCount int
	requireNoError(t, countItems.QueryRow().Scan(&itemCount))
	requireEqual(t, itemCount, 2)
	requireEqual(t, queryText(t, f.db, "SELECT DATABASE()"), "archive")
}

// TestReusedPlansFollowEachExecution repeats each statement, so that it meets the plan that the previous one left.
func TestReusedPlansFollowEachExecution(t *testing.T) {
	f := startShop(t, cluster.Options{})
	f.db.SetMaxOpenConns(1)
	f.Execute(f.db, "CREATE TABLE t (id INT PRIMARY KEY, n INT, created TIMESTAMP DEFAULT '2024-01-01 00:00:00')",
		"INSERT INTO t (id, n) VALUES (1, 30), (2, 20), (3, 10)", "CREATE USER clerk", "GRANT SELECT ON shop.orders TO clerk")
	const hashJoin = "SELECT COUNT(*) FROM t a JOIN t b ON a.n = b.n WHERE a.n = (SELECT MAX(n) FROM t)"
	const repeatCount = 20
	steps := []struct{ change, query, expected string }{
		{"DO 0", "SELECT id FROM t WHERE id IN (1, 2) ORDER BY n LIMIT 1 OFFSET 0", "2"},
		{"DO 0", "SELECT id FROM t WHERE id IN (3, 1) ORDER BY n LIMIT 5 OFFSET 1", "1"},
		{"DO 0", "SELECT id, n + 0 FROM t ORDER BY 1 LIMIT 1", "1|30"},
		{"DO 0", "SELECT id, n + 0 FROM t ORDER BY 1 LIMIT 2", "1|30\n2|20"},
		{"DO 0", "SELECT id, n + 0 FROM t ORDER BY 2 LIMIT 1", "3|10"},
		{"DO 0", hashJoin, "1"},
		{"UPDATE t SET n = 40 WHERE n < 30", hashJoin, "4"},
		{"SET @v = 1", "SELECT @v, created FROM t WHERE id = 1", "1|2024-01-01 00:00:00"},
		{"SET @v = 2", "SELECT @v, created FROM t WHERE id = 1", "2|2024-01-01 00:00:00"},
		{"SET @v = 'a'", "SELECT @v, created FROM t WHERE id = 1", "a|2024-01-01 00:00:00"},
		{"SET time_zone = '+08:00'", "SELECT @v, created FROM t WHERE id = 1", "a|2024-01-01 08:00:00"},
		{"ALTER TABLE t DROP n", "SELECT @v, created FROM t WHERE id = 1", "a|2024-01-01 08:00:00"},
	}
	for _, step := range steps {
		f.Execute(f.db, step.change)
		for range repeatCount {
			requireEqual(t, queryText(t, f.db, step.query), step.expected)
		}
	}
	clerk := testmysql.Open(t, "clerk@tcp("+f.Routers[0].Address+")/shop?time_zone='%2B08:00'")
	for range repeatCount {
		requireEqual(t, queryText(t, f.db, "SELECT SUM(id) FROM t"), "6")
		_, err := clerk.Exec("SELECT SUM(id) FROM t")
		require.ErrorContains(t, err, "1142")
	}
	require.Greater(t, f.sumMetric("hotsplit_router_plan_reuses_total"), len(steps)*repeatCount/4)
}
