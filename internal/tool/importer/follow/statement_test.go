package follow

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

func newTestChange(defaultDatabase, text string) *schemaChange {
	source := &Source{Database: "shop", ExcludedTables: []string{"scratch"}}
	return &schemaChange{tableFilter: tableFilter{source: source}, text: text, defaultDatabase: defaultDatabase}
}

var testSchema = sourceSchema{databaseCollation: "latin1_bin", clientCharacterSet: "utf8mb4", engines: map[string]string{"t": "InnoDB", "logs": "MyISAM"}}

var statementCases = []struct {
	defaultDatabase, text string
	kind                  statementKind
	// translation is empty if the import must stop.
	translation string
}{
	{"shop", "GRANT SELECT ON shop.* TO u", ignoredStatement, ""},
	{"shop", "ALTER USER u IDENTIFIED BY 'x'", ignoredStatement, ""},
	{"shop", "DROP /*!40005 TEMPORARY */ TABLE IF EXISTS t", ignoredStatement, ""},
	{"shop", "TRUNCATE other.t", ignoredStatement, ""},
	{"shop", "DROP TABLE scratch", ignoredStatement, ""},
	{"shop", "CREATE TABLE scratch (y YEAR, FULLTEXT (y)) WITH SYSTEM VERSIONING", ignoredStatement, ""},
	{"shop", "ALTER TABLE other.t DISCARD TABLESPACE", ignoredStatement, ""},
	{"other", "DROP DATABASE other", ignoredStatement, ""},
	{"other", "ALTER TABLE t ADD shop INT", ignoredStatement, ""},
	{"other", "UPDATE t SET n = 1", dataStatement, ""},
	{"shop", "SET STATEMENT max_statement_time = 1 FOR DELETE FROM t", dataStatement, ""},
	{"shop", "CREATE DEFINER=`root`@`%` TRIGGER r AFTER INSERT ON t FOR EACH ROW DO 1", programStatement, ""},
	{"shop", "TRUNCATE user", schemaStatement, "TRUNCATE user"},
	{"other", "/* c */ ALTER TABLE `shop` . t ADD note TEXT COMMENT 'shop.t'", schemaStatement, "/* c */ ALTER TABLE `sales` . t ADD note TEXT COMMENT 'shop.t'"},
	{"shop", "CREATE TABLE event (id INT) -- c", schemaStatement, "CREATE TABLE event (id INT) -- c\nCOLLATE = latin1_bin"},
	{"shop", "CREATE TABLE t (id INT) CHARSET=utf8mb4 START TRANSACTION", schemaStatement, "CREATE TABLE t (id INT) CHARSET=utf8mb4 COLLATE utf8mb4_0900_ai_ci"},
	{"shop", "CREATE TABLE t (id INT) CHARSET=utf8mb4 COMMENT 'c' COLLATE=utf8mb4_bin", schemaStatement, "CREATE TABLE t (id INT) CHARSET=utf8mb4 COMMENT 'c' COLLATE=utf8mb4_bin"},
	{"shop", "CREATE TABLE t (s TEXT CHARSET utf8mb4, u TEXT COLLATE ascii_bin) CHARSET ascii", schemaStatement,
		"CREATE TABLE t (s TEXT CHARSET utf8mb4 COLLATE utf8mb4_0900_ai_ci, u TEXT COLLATE ascii_bin) CHARSET ascii"},
	{"shop", "CREATE TABLE t (s TEXT CHARSET utf8mb4) COLLATE = utf8mb4_bin DEFAULT CHARSET = utf8mb4", schemaStatement,
		"CREATE TABLE t (s TEXT CHARSET utf8mb4 COLLATE utf8mb4_0900_ai_ci) COLLATE = utf8mb4_bin DEFAULT CHARSET = utf8mb4"},
	{"shop", "CREATE TABLE t (id INT) CHARSET utf8mb4, COLLATE utf8mb4_bin, COMMENT = 'utf8mb4'", schemaStatement, "CREATE TABLE t (id INT) CHARSET utf8mb4, COLLATE utf8mb4_bin, COMMENT = 'utf8mb4'"},
	{"shop", "ALTER TABLE t ADD s TEXT CHARACTER SET utf8mb4 BINARY", schemaStatement, "ALTER TABLE t ADD s TEXT CHARACTER SET utf8mb4 BINARY"},
	{"shop", "ALTER TABLE t DROP FOREIGN KEY t_ibfk_1, ADD FOREIGN KEY (id) REFERENCES t (id)", schemaStatement, ""},
	{"shop", "CREATE TABLE t SELECT 1", schemaStatement, ""},
	{"shop", "ALTER TABLE t ADD created TIMESTAMP DEFAULT CURRENT_TIMESTAMP", schemaStatement, ""},
	{"shop", "ALTER TABLE other.t EXCHANGE PARTITION p WITH TABLE t", schemaStatement, ""},
	{"shop", "RENAME TABLE scratch TO t", schemaStatement, ""},
	{"other", "RENAME TABLE t TO shop.t", schemaStatement, ""},
	{"other", "DROP TABLE t, shop.t", schemaStatement, ""},
	{"shop", "DROP TABLE IF EXISTS T", schemaStatement, ""},
	{"shop", "ALTER TABLE t ADD parent INT REFERENCES t (id) ON DELETE CASCADE", schemaStatement, ""},
	{"shop", "ALTER TABLE logs ADD FOREIGN KEY (id) REFERENCES t (id) ON DELETE CASCADE", schemaStatement, ""},
	{"shop", "CREATE TABLE u (id INT, FOREIGN KEY (id) REFERENCES t (id) ON DELETE CASCADE) ENGINE = MyISAM", schemaStatement, ""},
	{"shop", "DROP DATABASE shop", schemaStatement, ""},
}

func TestStatementsAreClassifiedAndTranslated(t *testing.T) {
	for _, test := range statementCases {
		change := newTestChange(test.defaultDatabase, test.text)
		require.Equal(t, test.kind, change.classify(), test.text)
		if test.kind == schemaStatement {
			translation, err := change.translate("sales", testSchema)
			require.Equal(t, test.translation, translation, "%s: %v", test.text, err)
			require.Equal(t, test.translation == "", err != nil, test.text)
		}
	}
}

func TestMentionedTablesAreListed(t *testing.T) {
	for text, expected := range map[string]string{
		"CREATE TABLE IF NOT EXISTS shop.a (b YEAR, c INT)": "a", "TRUNCATE a": "a", `TRUNCATE TABLE "a"`: "a", "DROP TABLE IF EXISTS a, `b`": "a b",
		"RENAME TABLE a TO b, c TO a": "a b c a", "ALTER TABLE a RENAME COLUMN b TO c": "a", "ALTER TABLE a ADD c INT, RENAME TO b": "a b",
	} {
		var names []string
		for _, name := range listMentionedTables(listTokens(text)) {
			names = append(names, name.Name)
		}
		require.Equal(t, expected, strings.Join(names, " "), text)
	}
}

func TestFullDiskIsTransient(t *testing.T) {
	require.True(t, isTransient(sqlerror.New(sqlerror.DiskFull, "store 1 is full")))
	require.False(t, isTransient(sqlerror.New(sqlerror.DuplicateKey, "duplicate")))
}

func FuzzStatement(f *testing.F) {
	for _, test := range statementCases {
		f.Add(test.text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		change := newTestChange("shop", text)
		change.session = parseStatementContext([]byte(text), false)
		change.source.IsMariaDB = len(text)%2 == 0
		if change.classify() == schemaStatement {
			listMentionedTables(listTokens(text))
			translation, err := change.translate("sales", testSchema)
			require.Equal(t, translation == "", err != nil)
		}
	})
}
