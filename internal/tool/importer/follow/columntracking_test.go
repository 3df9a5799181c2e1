package follow

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// trackingCases have the columns of table t after a skipped statement, or "" if they are unknown. Before, t has id a b, and u has id b a.
var trackingCases = map[string]string{
	"ALTER TABLE t ADD x INT DEFAULT (COALESCE(id, a))":                                                               "id a b x",
	"ALTER TABLE shop.`t` ADD COLUMN `X` INT AFTER ID, ADD y ENUM('a', 'b') FIRST":                                    "y id x a b",
	"ALTER TABLE t ADD (x INT, KEY (x), y INT), ADD INDEX i (a), DROP KEY a":                                          "id a b x y",
	"ALTER TABLE t ADD first INT, ADD after INT AFTER id, MODIFY b INT AFTER first":                                   "id after a first b",
	"ALTER TABLE t RENAME COLUMN a TO b, CHANGE b a INT, ADD x INT AFTER b":                                           "id b x a",
	"ALTER TABLE t ADD x INT AFTER b, MODIFY b INT FIRST":                                                             "b id a x",
	"ALTER TABLE t ADD a TEXT, DROP a":                                                                                "id b a",
	"ALTER TABLE t MODIFY a TEXT COMMENT 'x' AFTER b PARTITION BY KEY (id)":                                           "id b a",
	`SET STATEMENT a = 1 FOR ALTER ONLINE TABLE "t" WAIT 5 ADD IF NOT EXISTS a INT FIRST, DROP IF EXISTS x, DROP "b"`: "id a",
	"ALTER TABLE t ADD a INT":                    "",
	"ALTER TABLE t DROP x":                       "",
	"ALTER TABLE t ADD x INT AFTER y":            "",
	"ALTER TABLE other.t DROP a":                 "id a b",
	"CREATE FULLTEXT INDEX i ON t (a)":           "id a b",
	"ALTER TABLE u ADD x INT FIRST, RENAME TO t": "x id b a",
	"RENAME TABLE t TO old, u TO t":              "id b a",
	"RENAME TABLE t TO old, scratch TO t":        "",
	"CREATE TABLE IF NOT EXISTS t (x INT)":       "id a b",
	"CREATE OR REPLACE TABLE t (LIKE u)":         "id b a",
	"CREATE TABLE t (y DECIMAL(5, 2), PRIMARY KEY (y), x POINT) COMMENT 'c', ENGINE = InnoDB START TRANSACTION": "y x",
}

func newTrackedTables() trackedTables {
	return trackedTables{"t": {Names: []string{"id", "a", "b"}}, "u": {Names: []string{"id", "b", "a"}}}
}

func TestSkippedStatementGivesTheSourcesColumnOrder(t *testing.T) {
	for statement, expected := range trackingCases {
		previous := newTrackedTables()
		entry := previous.applyStatement(newTestChange("shop", statement), "first")["t"]
		require.Equal(t, expected, strings.Join(entry.Names, " "), statement)
		require.Equal(t, "first", entry.SkippedID, statement)
		require.Equal(t, newTrackedTables(), previous)
	}
}

func TestAppliedStatementKeepsOnlyUncheckedTables(t *testing.T) {
	tables := newTrackedTables()
	tables["t"] = trackedColumns{tables["t"].Names, "first"}
	for _, statement := range []string{"ALTER TABLE t MODIFY b INT FIRST", "CREATE TABLE v LIKE t", "DROP TABLE t", "RENAME TABLE v TO w", "ALTER TABLE u DROP a"} {
		tables = tables.applyStatement(newTestChange("shop", statement), "")
	}
	require.Equal(t, trackedTables{"w": {[]string{"b", "id", "a"}, "first"}}, tables)
}

func TestOtherTablesAreTrackedOnlyIfChanged(t *testing.T) {
	columns := map[string][]string{"t": {"id"}, "u": {"id", "a"}, "v": {"id", "b"}, "excluded": {"id"}}
	listNames := func(table string) []string { return columns[strings.ToLower(table)] }
	owned := OwnedTables{"t": 1, "U": 2, "v": 3, "excluded": ExcludedID}
	require.Len(t, trackedTables{}.addOtherTables(owned, listNames, 30), 1)
	saved := trackedTables{}.addOtherTables(owned, listNames, maxOtherTableBytes)
	require.Len(t, saved, 3)
	require.Empty(t, saved.removeSavedTables())

	columns["u"] = []string{"a", "id"}
	saved = saved.addOtherTables(owned, listNames, maxOtherTableBytes) // A run without the skip stops again.
	expected := trackedTables{"t": {Names: []string{"id"}}, "u": {Names: []string{"id", "a"}}}
	require.Equal(t, expected, saved.removeOtherTables(newTestChange("shop", "ALTER TABLE t FORCE"), listNames))
}

func FuzzColumnTracking(f *testing.F) {
	for statement := range trackingCases {
		f.Add(statement)
	}
	f.Fuzz(func(t *testing.T, statement string) {
		previous := newTrackedTables()
		previous.applyStatement(newTestChange("shop", statement), "first")
		require.Equal(t, newTrackedTables(), previous)
	})
}
