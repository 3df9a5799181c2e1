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

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

// getStatementCount returns how many statements the first router ran on path.
func (f *fixture) getStatementCount(path string) (total int) {
	response, err := http.Get("http://" + f.Routers[0].HTTPAddress + "/metrics")
	requireNoError(f.t, err)
	defer response.Body.Close()
	pattern := regexp.MustCompile(`^hotsplit_router_statement_duration_seconds_count\{.*path="` + path + `"\} (\d+)$`)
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
