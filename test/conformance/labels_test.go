package conformance

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestColumnLabelsMatchMySQL(t *testing.T) {
	c := startFixture(t).startComparison(t, "labels", `CREATE DATABASE ~; USE ~; CREATE TABLE o (id INT PRIMARY KEY, Region INT, total INT); `+
		`CREATE VIEW merged AS SELECT id, Region, total + 1 AS Total FROM o; CREATE VIEW grouped AS SELECT id, SUM(total) AS Total FROM o GROUP BY id; `+
		`CREATE VIEW nested AS SELECT ID, region FROM merged; CREATE VIEW deep AS SELECT * FROM (SELECT ID FROM merged) d; `+
		`CREATE VIEW table_names AS SELECT table_name FROM information_schema.tables`)
	for _, query := range []string{
		"SELECT region, REGION, o.region, (region) FROM o",
		"SELECT region, TOTAL, merged.REGION, (region), region AS region, region 'region' FROM merged",
		"SELECT ID, TOTAL FROM grouped",
		"SELECT * FROM nested, deep",
		"SELECT id, REGION FROM nested",
		"SELECT * FROM table_names LIMIT 0",
		"SELECT region FROM (SELECT Region FROM o) d",
		"SELECT region FROM (SELECT Region FROM o LIMIT 5) d",
		"WITH c AS (SELECT Region FROM o) SELECT region FROM c",
		"SELECT table_name, t.table_schema, table_type AS table_type FROM information_schema.tables t LIMIT 0",
		"SELECT table_name, ordinal_position FROM information_schema.table_constraints LEFT JOIN information_schema.key_column_usage USING (table_name) LIMIT 0",
		"SELECT id, user FROM information_schema.processlist LIMIT 0",
		"SELECT engine FROM information_schema.engines",
	} {
		var labels [len(c.connections)][]string
		for index, current := range c.connections {
			rows, err := current.session.QueryContext(t.Context(), query)
			require.NoError(t, err, query)
			labels[index], err = rows.Columns()
			require.NoError(t, err)
			require.NoError(t, rows.Close())
			require.Equal(t, labels[0], labels[index], query)
		}
	}
}
