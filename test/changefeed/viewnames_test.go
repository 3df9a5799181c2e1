package changefeed

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

func TestReplicaKeepsNamesOfRewrittenDefinitions(t *testing.T) {
	t.Parallel()
	f, r := startFollowedFixture(t)
	longName := strings.Repeat("表", 50)
	f.Execute(f.db, "CREATE TABLE votes (id INT PRIMARY KEY, mark VARCHAR(4), KEY i (mark))", "INSERT INTO votes VALUES (1, '👍'), (2, '👎')",
		"CREATE VIEW named AS SELECT (SELECT MAX(id) FROM votes USE INDEX (i)), id IN (SELECT 1 LIMIT 1), id IN (SELECT 2 LIMIT 1) AS aliased FROM votes",
		"CREATE VIEW starred AS SELECT * FROM named",
		"CREATE VIEW derived AS SELECT * FROM (SELECT (SELECT MIN(id) FROM votes USE INDEX (i))) d",
		"CREATE VIEW pairs AS SELECT id FROM votes WHERE (SELECT 1, 1) IN (SELECT id, id FROM (SELECT id FROM votes ORDER BY id LIMIT 1) d)",
		"CREATE VIEW counted AS SELECT SUM(mark LIKE '👍'), SUM(mark LIKE '👎') FROM votes",
		"CREATE TABLE "+longName+" (id INT PRIMARY KEY)", "RENAME TABLE "+longName+" TO short")
	for _, definition := range []string{"(`👍`, `👎`) AS SELECT 1, 2", "AS SELECT '👍', '👎', ' '", "AS SELECT '👍', '👎', votes.* FROM votes"} {
		_, err := f.db.Exec("CREATE VIEW refused " + definition)
		require.ErrorContains(t, err, "1060", definition)
	}
	r.requireReplicated(f)

	// The dump restricts votes to its former columns.
	f.Execute(f.db, "CREATE VIEW shadowed AS SELECT (SELECT MAX(id) FROM votes), extra FROM (SELECT 1 AS extra) d", "ALTER TABLE votes ADD extra INT")
	require.Contains(t, listRows(t, f.db, "SHOW CREATE VIEW shadowed")[0], " AS `(SELECT MAX(id) FROM votes)`")

	f.Execute(f.db,
		"CREATE VIEW newest AS SELECT id FROM votes WHERE id IN (SELECT id FROM votes ORDER BY id DESC LIMIT 1)",
		"CREATE VIEW limited_pairs AS SELECT id FROM votes WHERE (SELECT 1, 1) IN (SELECT id, id FROM votes ORDER BY 1 LIMIT 1)",
		"CREATE VIEW stars AS SELECT id FROM votes WHERE (SELECT * FROM votes WHERE id = 1) IN (SELECT * FROM votes ORDER BY id LIMIT 1)",
		"CREATE VIEW qualified AS SELECT shop.votes.* FROM shop.votes JOIN newest USING (id)", "ALTER TABLE votes ADD later INT")
	r.requireReplicated(f)

	host, port := f.getHostAndPort(0)
	dump := runClient(t, "mysqldump", nil, "--host", host, "--port", port, "--single-transaction", "--set-gtid-purged=OFF", "--databases", "shop")
	testmysql.Execute(t, r.DB, "DROP DATABASE shop")
	runClient(t, "mysql", dump, "--socket", r.socket)
	r.requireReplicated(f)
	runClient(t, "mysql", dump, "--host", host, "--port", port)
	r.requireReplicated(f)

	_, err := f.db.Exec("CREATE VIEW clashing AS SELECT id AS Name_exp_2, CONCAT(id, '👍'), CONCAT(id, '👎') FROM votes")
	require.ErrorContains(t, err, "Duplicate column name 'name_exp_2'")

	f.Execute(f.db, "CREATE VIEW priced AS SELECT id, ' EUR' FROM votes", "CREATE VIEW listed AS SELECT * FROM priced")
	knownissue.Expect(t, "replica_stops_at_rare_definitions", func() error { return r.findViolation(f) })
}

func TestDumpKeepsLimitedSubqueryWithRepeatedNames(t *testing.T) {
	t.Parallel()
	f := startSmallFixture(t)
	f.Execute(f.db, "CREATE TABLE votes (id INT PRIMARY KEY)", "INSERT INTO votes VALUES (1)",
		"CREATE VIEW pairs AS SELECT id FROM votes WHERE (SELECT * FROM votes a, votes b) IN (SELECT * FROM votes a, votes b LIMIT 1)")
	host, port := f.getHostAndPort(0)
	dump := runClient(t, "mysqldump", nil, "--host", host, "--port", port, "--single-transaction", "--set-gtid-purged=OFF", "--databases", "shop")
	runClient(t, "mysql", dump, "--host", host, "--port", port)
	require.Len(t, listRows(t, f.db, "SELECT id FROM pairs"), 1)
}
