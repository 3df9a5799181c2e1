package importcopy

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
	"github.com/hotsplit/hotsplit/internal/tool/importer"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

func (f *fixture) createTypeTables() {
	for _, statement := range testmysql.ListTypeStatements() {
		if strings.HasSuffix(f.database, "mariadb") {
			statement = strings.ReplaceAll(statement, "utf8mb4_0900_bin", "utf8mb4_bin")
		}
		testmysql.Execute(f, f.source, statement)
	}
	testmysql.Execute(f, f.source,
		`CREATE TABLE counted (id BIGINT AUTO_INCREMENT PRIMARY KEY, price DECIMAL(8,2) DEFAULT 1.5, label ENUM('', '2', '1'), note VARBINARY(30),
			doubled DECIMAL(9,2) AS (price * 2) STORED, tripled DECIMAL(9,2) AS (price * 3) VIRTUAL, KEY (tripled))`,
		`INSERT INTO counted (price, label, note) VALUES (1, '', X'000A0D1A22275C255F'), (2, '1', '\\%'), (NULL, '2', '"'), (4, NULL, '')`,
		"DELETE FROM counted WHERE id = 4",
		"CREATE TABLE keyless (a INT, b TEXT, KEY (a))", "INSERT INTO keyless VALUES (1, 'x'), (1, 'x'), (NULL, NULL)",
		"CREATE TABLE empty_table (a INT PRIMARY KEY) PARTITION BY RANGE (a) (PARTITION p0 VALUES LESS THAN (5), PARTITION p1 VALUES LESS THAN MAXVALUE)")
}

func (f *fixture) compareTypeTables(database string) {
	for _, table := range []string{"types", "copies", "counted", "keyless"} {
		f.compareRows(database, "SELECT * FROM $."+table)
	}
	f.compareRows(database, "SELECT COUNT(*) FROM $.empty_table")
	f.compareRows(database, "SELECT id FROM $.counted WHERE tripled = 6")
	testmysql.Execute(f, f.target, "INSERT INTO "+database+".counted (note) VALUES ('new')")
	require.Equal(f, []string{"5 | 3.00"}, f.queryLines(f.target, "SELECT id, doubled FROM "+database+".counted WHERE note = 'new'"))
}

func testTypes(f *fixture) {
	f.createTypeTables()
	testmysql.Execute(f, f.source, "CREATE TABLE digits (id INT PRIMARY KEY, f FLOAT, d DOUBLE)",
		"INSERT INTO digits VALUES (1, 16777215, 0.1e0 + 0.2e0), (2, 1.2345678, 4.9e-324), (3, 3.4028234e38, 1.7976931348623157e308)")
	require.Contains(f, f.runImport("--from", f.getLocation()), "imported 6 tables and 20 rows")
	f.compareTypeTables(f.database)
	f.compareRows(f.database, "SELECT CAST(f AS DOUBLE), d FROM $.digits")
	require.Contains(f, f.runImport("--from", f.getLocation()), "had finished before")
	testmysql.Execute(f, f.target, "DROP DATABASE "+f.database)
	require.Contains(f, f.runImport("--from", f.getLocation()), "imported 6 tables and 20 rows")
}

// Each row must be in exactly one chunk, whatever its key's type.
func testKeyRanges(f *fixture) {
	keys := [][2]string{
		{"BIGINT UNSIGNED", "18446744073709551615 - n % 7"}, {"DECIMAL(40,30)", "1 + n % 50 * 0.000000000000000000000000000001"},
		{"VARCHAR(9)", "ELT(1 + n % 6, 'a', 'A ', 'ä', 'B', '''', '😀')"}, {"CHAR(3) CHARACTER SET latin1", "ELT(1 + n % 5, 'z', 'Å', '€', 'a', '')"},
		{"VARBINARY(4)", "UNHEX(HEX(n % 300))"}, {"TIMESTAMP(3)", "FROM_UNIXTIME(1e9 + n % 90 / 8)"}, {"ENUM('z', 'a')", "1 + n % 2"}, {"FLOAT", "n % 9 / 7"},
	}
	for index, key := range keys {
		testmysql.Execute(f, f.source, fmt.Sprintf("CREATE TABLE t%d (a %s NOT NULL, b INT, PRIMARY KEY (a, b))", index, key[0]),
			fmt.Sprintf("INSERT INTO t%d SELECT %s, n FROM %s WHERE n < 1500", index, key[1], numbersTable))
	}
	testmysql.Execute(f, f.source, "ALTER TABLE t0 DROP PRIMARY KEY, ADD UNIQUE KEY promoted (a, b)")
	require.Contains(f, f.runImport("--from", f.getLocation(), "--checkpoint-size", "200KiB", "--parallelism", "8"), "12000 rows")
	for index := range keys {
		f.compareRows(f.database, fmt.Sprintf("SELECT * FROM $.t%d", index))
	}
}

func testCheck(f *fixture) {
	testmysql.Execute(f, f.source,
		"CREATE TABLE orders (seller_id INT, order_id INT, buyer_id INT, PRIMARY KEY (seller_id, order_id), KEY by_buyer (buyer_id))",
		"CREATE TABLE items (seller_id INT, order_id INT, n INT, PRIMARY KEY (seller_id, order_id, n), FOREIGN KEY (seller_id, order_id) REFERENCES orders (seller_id, order_id))",
		"INSERT INTO orders VALUES (1, 2, 3)", "INSERT INTO items VALUES (1, 2, 1)",
		"CREATE TABLE odd (id INT PRIMARY KEY, made YEAR, tags SET('a'), body TEXT, FULLTEXT KEY words (body))",
		"CREATE TABLE legacy (id INT PRIMARY KEY) ENGINE = MyISAM",
		"CREATE TRIGGER stamp BEFORE INSERT ON orders FOR EACH ROW SET NEW.buyer_id = 1", "CREATE PROCEDURE noop() SELECT 1")
	from := []string{"--from", f.getLocation()}
	problems := []string{"`made` year", "`tags` set", "FULLTEXT KEY `words`", "table legacy: only InnoDB", "trigger stamp", "procedure noop"}
	proposal := "--partition-key items=seller_id,order_id --table-group items=orders --table-group orders=orders"
	f.expectFailure(append(from, "--check"), append(problems, "seller_id,order_id,n", "by_buyer", proposal, "found 6 problems")...)
	f.expectFailure(from, problems...)
	from = append(from, strings.Fields("--exclude odd --exclude legacy --exclude stamp --exclude noop")...)
	f.expectFailure(append(from, "--check", "--partition-key", "orders=buyer_id", "--exclude", "typo"), "must include all partition columns", "typo: a flag names it")
	f.expectFailure(append(from, "--check", "--exclude", "orders"), "foreign key items_ibfk_1")
	f.expectFailure(append(from, "--check", "--table-group", "orders=g", "--table-group", "items=g"), "partition columns")
	f.runImport(append(from, "--check")...)
	require.Empty(f, f.queryLines(f.target, "SHOW DATABASES LIKE '"+f.database+"'"))

	require.Contains(f, f.runImport(append(from, strings.Fields(proposal)...)...), "trigger stamp is excluded")
	require.Contains(f, f.queryLines(f.target, "SHOW CREATE TABLE "+f.database+".items")[0], "TABLEGROUP")
	_, err := f.target.Exec("DELETE FROM " + f.database + ".orders")
	require.ErrorContains(f, err, "Error 1451")
}

func testRefusedValues(f *fixture) {
	f.source.SetMaxOpenConns(1)
	testmysql.Execute(f, f.source, "SET sql_mode = ''", "CREATE TABLE t (id INT PRIMARY KEY, d DATE, e ENUM('', 'a'), b LONGBLOB)",
		"INSERT INTO t VALUES (1, '0000-00-00', 'a', ''), (2, '2020-01-00', 'a', ''), (3, NULL, 'other', ''), (4, NULL, '', REPEAT('x', 2000000)), (5, NULL, '', '')")
	for index, expected := range []string{`"0000-00-00" in column d`, `"2020-01-00" in column d`, "in column e", "Row size too large"} {
		f.expectFailure([]string{"--from", f.getLocation()}, fmt.Sprintf(`the row with id = "%d"`, index+1), expected, "table t of")
		f.expectHidden(f.database + ".t")
		if index == 3 {
			testmysql.Execute(f, f.source, "UPDATE t SET b = 'short' WHERE id = 4")
		} else {
			testmysql.Execute(f, f.source, fmt.Sprintf("DELETE FROM t WHERE id = %d", index+1))
		}
	}
	f.runImport("--from", f.getLocation())
	f.compareRows(f.database, "SELECT * FROM $.t")
}

func testMerge(f *fixture) {
	other := f.createDatabase("merge_other")
	for index, shard := range []*fixture{f, other} {
		testmysql.Execute(f, shard.source, "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, code INT, UNIQUE KEY by_code (code))",
			fmt.Sprintf("INSERT INTO t SELECT 2 * n + %[1]d, 2 * n + %[1]d FROM %s WHERE n < 500", 1+index, numbersTable))
	}
	flags := []string{"--from", f.getLocation(), "--from", other.getLocation()}
	f.expectFailure(flags, "--into")
	flags = append(flags, "--into", "merged")
	testmysql.Execute(f, other.source, "INSERT INTO t VALUES (7, NULL)")
	f.expectFailure(flags, "Duplicate entry '7'", "PRIMARY", "/"+f.database, "/"+other.database)
	f.expectHidden("merged.t")
	testmysql.Execute(f, other.source, "UPDATE t SET id = 2000, code = 9 WHERE id = 7")
	f.expectFailure(flags, "Duplicate entry '9'", "by_code", "/"+f.database, "/"+other.database)
	testmysql.Execute(f, other.source, "UPDATE t SET code = NULL WHERE id = 2000")
	require.Contains(f, f.runImport(append(flags, "--share", "2/2")...), "this share is copied")
	f.expectHidden("merged.t")
	require.Contains(f, f.runImport(append(flags, "--share", "1/2")...), "1001 rows")
	testmysql.Execute(f, f.target, "INSERT INTO merged.t VALUES ()")
	require.Equal(f, []string{"1002 | 2001 | 500500"}, f.queryLines(f.target, "SELECT COUNT(*), MAX(id), SUM(code) FROM merged.t"))
}

func testAccount(f *fixture) {
	testmysql.Execute(f, f.source, "CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)",
		"CREATE USER reader IDENTIFIED BY 'p@ss word' REQUIRE SSL", "GRANT SELECT ON "+f.database+".* TO reader")
	passwordFile := filepath.Join(f.TempDir(), "password")
	require.NoError(f, os.WriteFile(passwordFile, []byte("p@ss word\r\n"), 0o600))
	location := strings.Replace(f.getLocation(), "root", "reader", 1) + "?password-file=" + passwordFile
	authority := "&tls-ca=" + filepath.Join(f.queryLines(f.source, "SELECT @@datadir")[0], "ca.pem")
	f.expectFailure([]string{"--from", strings.Replace(location, "reader", "reader:secret", 1)}, "HOTSPLIT_SOURCE_PASSWORD")
	f.expectFailure([]string{"--from", location}, "Access denied")
	f.expectFailure([]string{"--from", location + authority}, "certificate")
	location += authority + "&tls=verify-ca"
	f.expectFailure([]string{"--from", location}, "GRANT RELOAD")
	testmysql.Execute(f, f.source, "GRANT LOCK TABLES ON "+f.database+".* TO reader", "GRANT PROCESS ON *.* TO reader")
	require.Contains(f, f.runImport("--from", location), "an interrupted copy starts over")
	f.compareRows(f.database, "SELECT * FROM $.t")
}

func testDump(f *fixture) {
	f.createTypeTables()
	testmysql.Execute(f, f.source, "CREATE TABLE large (id INT PRIMARY KEY, body TEXT, KEY (body(8)))",
		`INSERT INTO large SELECT n, CONCAT(MD5(n), REPEAT('\nINSERT INTO x', 120)) FROM `+numbersTable,
		"CREATE TABLE `large.20240101` LIKE large", "INSERT INTO `large.20240101` VALUES (-1, 'its name ends like a chunk number')",
		"CREATE TABLE `large.sql` LIKE large", "INSERT INTO `large.sql` VALUES (-2, 'its name ends like a file')")
	plain := f.runMydumper("--statement-size", "70000")
	flags := []string{"--from", plain, "--into", "plain", "--checkpoint-size", "1MiB"}
	require.Contains(f, f.runImport(append(flags, "--share", "1/2")...), "this share is copied")
	f.expectHidden("plain.types")
	f.runImport(append(flags, "--share", "2/2")...)
	f.runImport("--from", f.runMydumper("--compress", "--rows", "3000", "--complete-insert"), "--into", "compressed")
	for _, database := range []string{"plain", "compressed"} {
		f.compareTypeTables(database)
		f.compareRows(database, "SELECT id, MD5(body) FROM $.large")
		f.compareRows(database, "SELECT * FROM $.`large.20240101`")
		f.compareRows(database, "SELECT * FROM $.`large.sql`")
	}
	path := filepath.Join(plain, f.database+".large.sql")
	require.NoError(f, os.Truncate(path, 9<<20))
	f.expectFailure([]string{"--from", plain, "--into", "truncated"}, ".large.sql has 9437184 bytes")
	f.writeSizes(plain)
	f.expectFailure([]string{"--from", plain, "--into", "truncated"}, f.database+".large.sql", "in the line at byte")
	f.expectHidden("truncated.types")
	require.NoError(f, os.Rename(path, path+".xz"))
	f.expectFailure([]string{"--from", plain, "--into", "unread"}, `.large.sql", which is missing`)
	f.writeSizes(plain)
	f.expectFailure([]string{"--from", plain, "--into", "unread"}, ".large.sql.xz has an unknown suffix")
	require.NoError(f, os.Remove(path+".xz"))
	require.NoError(f, os.WriteFile(path, nil, 0o600))
	f.writeSizes(plain)
	f.expectFailure([]string{"--from", plain, "--into", "unread"}, ".large.sql is empty")
	require.NoError(f, os.Remove(filepath.Join(plain, "sizes")))
	f.expectFailure([]string{"--from", plain, "--into", "unread"}, "wc -c * > sizes")
	require.NoError(f, os.Remove(filepath.Join(plain, "metadata")))
	f.expectFailure([]string{"--from", plain}, "the dump is incomplete")
}

// testStalledCreation has an import that stalls before it creates its table. Its rerun completes, and the table is renamed.
func testStalledCreation(f *fixture) {
	testmysql.Execute(f, f.source, "CREATE TABLE orders (id INT PRIMARY KEY)", "INSERT INTO orders VALUES (1)")
	pool := transport.NewPool(transport.TCP{})
	defer pool.Close()
	rerun := sync.OnceFunc(func() { // At the note about the source's sql_mode.
		f.runImport("--from", f.getLocation())
		f.cluster.Execute(f.target, "RENAME TABLE "+f.database+".orders TO "+f.database+".sales")
	})
	controller := controlclient.New(pool, f.cluster.ListAddresses(cluster.RoleController))
	_, err := importer.Run(f.Context(), importer.Config{Pool: pool, Controller: controller, Locations: []string{f.getLocation()}, OnMessage: func(string) { rerun() }})
	require.ErrorContains(f, err, "renamed or created again outside the import")
	f.cluster.Execute(f.target, "CREATE TABLE "+f.database+".orders (id INT PRIMARY KEY)")
}

// SHOW CREATE TABLE prints '?' for an emoji.
func testReplacedCharacters(f *fixture) {
	testmysql.Execute(f, f.source, "CREATE TABLE reviews (id INT PRIMARY KEY, reaction ENUM('none', 'liked 👍')) CHARSET utf8mb4", "INSERT INTO reviews VALUES (1, 2)",
		"CREATE TABLE polls (id INT PRIMARY KEY, answer ENUM('yes', 'why?'), link VARCHAR(9) NOT NULL DEFAULT '/?a') CHARSET utf8mb4", "INSERT INTO polls (id, answer) VALUES (1, 2)")
	if strings.HasSuffix(f.database, "mariadb") {
		testmysql.Execute(f, f.source, "CREATE TABLE moods (id INT PRIMARY KEY, mood VARCHAR(9) NOT NULL DEFAULT '👍') CHARSET utf8mb4")
	} else {
		testmysql.Execute(f, f.source, "CREATE TABLE moods (id INT PRIMARY KEY, mood VARCHAR(9), CHECK (mood <> '👍'))")
	}
	f.expectFailure([]string{"--from", f.getLocation()}, `column reaction has "liked 👍"`, "--exclude moods")
	f.runImport("--from", f.getLocation(), "--exclude", "reviews", "--exclude", "moods")
	f.compareRows(f.database, "SELECT * FROM $.polls")
}
