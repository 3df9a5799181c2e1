package clients

import (
	"testing"

	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

// Each program lets 8 callers race for each of 20 keys, and prints how many were told that they created the row.
func TestORMsCreateEachRowOnce(t *testing.T) {
	f := startShop(t, cluster.Options{})
	f.Execute(f.db, "CREATE TABLE tags (name VARCHAR(32) PRIMARY KEY)",
		`CREATE TABLE coupons (seller_id BIGINT, id BIGINT, code VARCHAR(32) NOT NULL,
			PRIMARY KEY (seller_id, id), UNIQUE KEY by_code (seller_id, code)) PARTITION BY KEY (seller_id)`)

	output := runProgram(t, "", "/usr/bin/python3", "testdata/django/get_or_create.py", f.host, f.port)
	requireEqual(t, output, "20\n20\n20\n")
	requireEqual(t, queryText(t, f.db, "SELECT (SELECT COUNT(*) FROM tags), COUNT(*) FROM coupons"), "180|40")

	f.Execute(f.db, "DELETE FROM coupons")
	requireEqual(t, runProgram(t, "", "node", "testdata/node/find_or_create.js", f.host, f.port), "20\n20\n")
	requireEqual(t, queryText(t, f.db, "SELECT COUNT(*) FROM coupons"), "40")
}
