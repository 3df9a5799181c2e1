package clients

import (
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
)

func TestNotNullNeverAdmitsAConcurrentNull(t *testing.T) {
	requireMutualExclusion(t, "INSERT INTO orders (seller_id, order_id, total) VALUES (7, 1, 1), (8, 2, 1)",
		"ALTER TABLE orders MODIFY note TEXT NOT NULL", sqlerror.InvalidNull)
}

func TestTypeChangeNeverAdmitsAConcurrentValue(t *testing.T) {
	requireMutualExclusion(t, "INSERT INTO orders (seller_id, order_id, total, note) VALUES (7, 1, 1, 'text')",
		"ALTER TABLE orders MODIFY note INT", sqlerror.NotSupported)
}

// requireMutualExclusion races the two statements, of which exactly one must succeed.
func requireMutualExclusion(t *testing.T, insertStatement, alterStatement string, alterErrorCode sqlerror.Code) {
	const roundCount = 10
	f := startShop(t, cluster.Options{RouterCount: 2})
	writer := f.OpenDatabase(1, "shop")
	for round := range roundCount {
		var insert errgroup.Group
		insert.Go(func() error {
			time.Sleep(time.Duration(round*round) * time.Millisecond)
			return getError(writer.Exec(insertStatement))
		})
		if _, err := f.db.Exec(alterStatement); err != nil {
			requireErrorCode(t, err, alterErrorCode)
			requireNoError(t, insert.Wait())
		} else if insert.Wait() == nil {
			t.Fatalf("round %d: both statements were accepted", round)
		}
		f.Execute(f.db, "DELETE FROM orders", "ALTER TABLE orders MODIFY note TEXT")
	}
}

func TestChangedColumnsSurviveARestore(t *testing.T) {
	f := startShop(t, cluster.Options{})
	f.Execute(f.db, "CREATE TABLE t (id INT PRIMARY KEY, dropped TEXT, n TINYINT, e ENUM('a'), KEY (n))",
		"INSERT INTO t VALUES (1, 'x', 1, 'a')",
		"ALTER TABLE t DROP dropped, MODIFY n BIGINT NOT NULL FIRST, MODIFY e ENUM('a', 'b'), ADD dropped INT",
		"INSERT INTO t VALUES (1000, 2, 'b', 5)")
	backup, restored := filepath.Join(t.TempDir(), "backup"), clustertest.Start(t, cluster.Options{ControllerCount: 1})
	for _, command := range [][]string{
		{"backup", "--dir", f.Directory, backup},
		{"restore", "--dir", restored.Directory, backup},
		{"check", "--dir", restored.Directory},
	} {
		if output, err := clustertest.RunCommand(t, command...); err != nil {
			t.Fatalf("%s: %v\n%s", command[0], err, output)
		}
	}
	rows := queryText(t, restored.OpenDatabase(0, "shop"), "SELECT * FROM t WHERE n <= 1000 ORDER BY id")
	requireEqual(t, rows, "1|1|a|NULL\n1000|2|b|5")
}
