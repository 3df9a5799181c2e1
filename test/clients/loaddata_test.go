package clients

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

func writeFile(t *testing.T, content string) (path string) {
	path = filepath.Join(t.TempDir(), "orders.csv")
	requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestLoadDataLocal(t *testing.T) {
	const csv = `FIELDS TERMINATED BY ',' OPTIONALLY ENCLOSED BY '"' `
	f := startShop(t, cluster.Options{})
	for _, test := range []struct{ name, clauses, content, expected string }{
		{"tab-separated", "", "7\t1\t1.5\ta\\tb\n7\t2\t2\t\\N\n", "1|1.50|a\tb\n2|2.00|NULL"},
		{
			"spreadsheet export", csv + `ESCAPED BY '' LINES TERMINATED BY '\r\n' IGNORE 1 LINES`,
			"\ufeffseller,order,total,note\r\n7,1,1.50,\"comma, \"\"quotes\"\"\nand a line\"\r\n7,2,2,C:\\new é🎁\r\n7,3,3,\r\n",
			"1|1.50|comma, \"quotes\"\nand a line\n2|2.00|C:\\new é🎁\n3|3.00|",
		},
		{"byte order mark before data", csv, "\ufeff7,1,1,a\n", "1|1.00|a"},
		{"all fields quoted, no final newline", csv, "\"7\",\"1\",\"1\",\"a\"\n\"7\",\"2\",\"2\",\"\"", "1|1.00|a\n2|2.00|"},
		{"semicolons", `FIELDS TERMINATED BY ';'`, "7;1;1;a,b\n", "1|1.00|a,b"},
		{"header only", csv + "IGNORE 1 LINES", "seller,order,total,note\n", ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			f.Execute(f.db, "DELETE FROM orders")
			f.runTool(fmt.Sprintf("LOAD DATA LOCAL INFILE '%s' INTO TABLE orders CHARACTER SET utf8mb4 %s (seller_id, order_id, total, note)",
				writeFile(t, test.content), test.clauses), "mariadb", "--local-infile", "shop")
			requireEqual(t, queryText(t, f.db, "SELECT order_id, total, note FROM orders ORDER BY order_id"), test.expected)
		})
	}

	db := testmysql.Open(t, f.FormatDSN(0, "shop")+"?allowAllFiles=true")
	loadItems := func(content string) error {
		_, err := db.Exec("LOAD DATA LOCAL INFILE '" + writeFile(t, content) + "' INTO TABLE order_items " + csv)
		return err
	}
	requireErrorCode(t, loadItems("7,1,1,1\n7,2,1,many\n"), sqlerror.IncorrectValue)
	requireEqual(t, queryText(t, f.db, "SELECT COUNT(*) FROM order_items"), "0")
	var content strings.Builder
	for index := range 50_000 {
		fmt.Fprintf(&content, "%d,%d,1,2\n", index%10, index)
	}
	requireNoError(t, loadItems(content.String()))
	requireEqual(t, queryText(t, f.db, "SELECT COUNT(*), SUM(quantity) FROM order_items"), "50000|100000")
}
