package migration

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/cluster/clustertest"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

const setReadOnly = "SET GLOBAL /*!80000 super_read_only = ON, GLOBAL */ read_only = ON"

// whileReadOnly calls body with a read-only first source.
func (m *migration) whileReadOnly(body func()) {
	m.execute(setReadOnly)
	defer m.execute("SET GLOBAL read_only = OFF")
	body()
}

func (m *migration) requireCutover(flags ...string) {
	m.t.Helper()
	m.whileReadOnly(func() { require.NoError(m.t, m.startImporter(append(flags, "--cutover")...).waitForExit()) })
}

func (m *migration) requireRefusedCutover(texts ...string) (flags []string) {
	m.t.Helper()
	m.whileReadOnly(func() { flags = m.startImporter("--cutover").requireFailure(texts...) })
	return flags
}

func checkReplacedTables(m *migration, _ bool) {
	const reason = "lacks the copied rows"
	m.execute("INSERT INTO notes (id) VALUES (1)", "CREATE TABLE words (id INT PRIMARY KEY)")
	require.NoError(m.t, m.startImporter().waitForExit())
	m.cluster.Execute(m.target, "DROP TABLE notes", createNotes)
	m.startImporter().requireFailure(reason)
	m.requireRefusedCutover(reason)

	m.cluster.Execute(m.target, "DROP TABLE notes, words")
	follower := m.startFollowing()
	m.requireApplied(follower, "TRUNCATE notes", "INSERT INTO notes (id) VALUES (2)", "RENAME TABLE words TO terms")
	m.requireCutover()
	m.cluster.Execute(m.target, "TRUNCATE notes")
	m.requireRefusedCutover(reason)
}

func checkUnownedTables(m *migration, _ bool) {
	follower := m.startFollowing()
	m.cluster.Execute(m.target, "CREATE TABLE reviews (id INT PRIMARY KEY)", "INSERT INTO reviews VALUES (1)", "CREATE VIEW report AS SELECT id FROM reviews")
	m.execute("CREATE TABLE words (id INT PRIMARY KEY)", "DROP TABLE IF EXISTS reviews", "DROP VIEW IF EXISTS report", "DROP TABLE IF EXISTS words, reviews",
		"CREATE TABLE IF NOT EXISTS reviews (id INT PRIMARY KEY)", "INSERT INTO reviews VALUES (2)", "TRUNCATE reviews")
	follower.requireFailure("has not created the cluster's reviews")
	m.requireCutover("--exclude", "reviews")
	ids, err := listRows("SELECT id FROM report", m.target)
	require.NoError(m.t, err)
	require.Equal(m.t, []string{"1"}, ids)
	require.Error(m.t, m.target.QueryRow("SELECT COUNT(*) FROM words").Scan(new(int)))
}

// checkOmittedExclusion leaves a table out for a time, in which it misses a row.
func checkOmittedExclusion(m *migration, isMariaDB bool) {
	const createWords = "CREATE TABLE IF NOT EXISTS words (id INT PRIMARY KEY)"
	m.execute(createWords, "INSERT INTO words VALUES (1)")
	require.NoError(m.t, m.startImporter("--exclude", "words").waitForExit())
	m.requireRefusedCutover("table words", "is not imported")
	if !isMariaDB { // Only MySQL logs the statement if the table exists.
		m.execute(createWords)
		m.requireRefusedCutover("pass --exclude words again")
	}

	m.execute("INSERT INTO notes (id) VALUES (1)", "CREATE TABLE marks (id INT PRIMARY KEY)")
	follower := m.startFollowing("--exclude", "words", "--exclude", "notes")
	follower.waitForOutput("applied \"CREATE TABLE marks")
	m.whileReadOnly(func() {
		m.startImporter("--cutover", "--exclude", "words").requireFailure("table notes", "is not imported")
	})
}

func checkDefinitions(m *migration, isMariaDB bool) {
	m.execute("CREATE TABLE users (id INT PRIMARY KEY)", "INSERT INTO users VALUES (1), (2)")
	follower := m.startFollowing()
	generatedName := "orders_ibfk_2"
	if isMariaDB {
		generatedName = "orders_ibfk_1"
	}
	m.requireApplied(follower, `CREATE TABLE orders (id INT PRIMARY KEY, seller_id INT, buyer_id INT, token VARCHAR(9) DEFAULT 'a', FOREIGN KEY by_seller (seller_id) REFERENCES users (id),
		FOREIGN KEY (buyer_id) REFERENCES users (id) ON DELETE CASCADE) COLLATE = utf8mb4_bin DEFAULT CHARSET = utf8mb4`,
		"INSERT INTO orders VALUES (1, 1, 2, 'a')", "ALTER TABLE orders DROP FOREIGN KEY "+generatedName, "DELETE FROM users WHERE id = 2")
	m.requireVerified()

	m.execute("SET sql_log_bin = 0", "ALTER TABLE notes MODIFY text VARCHAR(30), ADD UNIQUE KEY (day)", "SET sql_log_bin = 1")
	m.startImporter("--verify").requireFailure("found 1 differences")
	m.requireRefusedCutover("only the source has column 2 (text VARCHAR(30", "only the source has a unique key (day)")
	m.cluster.Execute(m.target, "ALTER TABLE notes MODIFY text VARCHAR(30)", "CREATE UNIQUE INDEX by_day ON notes (day)", "CREATE INDEX by_token ON orders (token)")
	m.requireCutover()
}

func checkSkippedCreateSelect(m *migration, _ bool) {
	follower := m.startFollowing()
	m.execute("CREATE TABLE words (id INT PRIMARY KEY, word TEXT, FULLTEXT (word)) SELECT 1 AS id, 'a' AS word")
	flags := follower.requireFailure("leaves the table's rows to the importer")
	m.cluster.Execute(m.target, "CREATE TABLE words (id INT PRIMARY KEY, word TEXT)")
	follower = m.startFollowing(flags...)
	m.requireApplied(follower)

	m.execute("SET sql_mode = ''", "CREATE TABLE days (id INT PRIMARY KEY, day DATE) SELECT 1 AS id, '0000-00-00' AS day", "SET sql_mode = DEFAULT")
	follower = m.startFollowing(follower.requireFailure("0000-00-00")...)
	m.requireApplied(follower, "UPDATE days SET day = NULL")
}

func TestRestoredClusterCopiesAgain(t *testing.T) {
	t.Parallel()
	original, restored := startSmallCluster(t), startSmallCluster(t)
	m := newMigration(t, original, "shop", []*testmysql.Source{testmysql.StartMariaDBSource(t)}, createNotes, "INSERT INTO notes (id) VALUES (1)")
	require.NoError(t, m.startImporter().waitForExit())
	// The restore gives the empty table the id that the copy had.
	original.Execute(m.target, "DROP TABLE notes", createNotes)
	directory := filepath.Join(t.TempDir(), "backup")
	for _, arguments := range [][]string{{"backup", directory, "--dir", original.Directory}, {"restore", directory, "--dir", restored.Directory}} {
		output, err := clustertest.RunCommand(t, arguments...)
		require.NoError(t, err, output)
	}
	m.cluster, m.target = restored, testmysql.Open(t, restored.FormatDSN(0, "shop"))
	m.requireRefusedCutover("drop it there")
	restored.Execute(m.target, "DROP TABLE notes")
	m.requireCutover()
	require.NoError(t, m.compareTables())
}
