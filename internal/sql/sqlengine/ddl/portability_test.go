package ddl

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

func parseTable(t *testing.T, text string) *protocol.Table {
	parsed, err := syntax.Parse(text, syntax.Options{})
	require.NoError(t, err)
	request, err := NewTable(parsed.Node.(*syntax.CreateTable), &protocol.Database{Name: "d"}, nil)
	require.NoError(t, err)
	request.Table.Layout = hashvector.NewLayout(len(request.Table.PartitionColumnIds))
	return request.Table
}

func formatTable(t *testing.T, table *protocol.Table) string {
	schema, err := rowcodec.NewSchema(table)
	require.NoError(t, err)
	for _, key := range table.ForeignKeys {
		require.NoError(t, rowcodec.LinkForeignKey(key, schema, schema))
	}
	return FormatCreateTable(schema, &protocol.TableGroup{Implicit: true}, 0, time.UTC)
}

func TestPendingForeignKeyKeepsThePartitioningOfADump(t *testing.T) {
	table := parseTable(t, "CREATE TABLE t (id INT PRIMARY KEY, parent INT, FOREIGN KEY (parent) REFERENCES t (id))")
	require.NotContains(t, formatTable(t, table), "\n PARTITION BY")
	table.ForeignKeys[0].IsPending = true
	require.Contains(t, formatTable(t, table), "\n PARTITION BY")
}

func TestEscapedStringOfARuleHasNoIntroducer(t *testing.T) {
	text := formatTable(t, parseTable(t, `CREATE TABLE t (s TEXT NOT NULL CHECK (s IN ('a', 'men''s', 'a\\b')))`))
	require.Contains(t, text, `in (_utf8mb4'a','men''s','a\\b')`)
	require.Equal(t, text, formatTable(t, parseTable(t, text)))
}

func TestDefinitionsOfEarlierReleasesCanBeAlteredAndDumped(t *testing.T) {
	table := parseTable(t, "CREATE TABLE t (id INT UNSIGNED PRIMARY KEY CHECK (id >= 0), a INT NOT NULL CHECK (a > 0))")
	table.Columns[0].AutoIncrement, table.Checks[0].Sql = true, "if((`a` > 0),1,0)"
	parsed, err := syntax.Parse("ALTER TABLE t ADD b INT", syntax.Options{})
	require.NoError(t, err)
	final, err := AlterTable(table, parsed.Node.(*syntax.AlterTable).Clauses, nil)
	require.NoError(t, err)
	require.NoError(t, CheckPortability(table, final))
	require.Equal(t, []CheckText{{Name: "t_chk_2", Condition: "(if((`a` > 0),1,0) <> 0)"}}, ListChecks(parseTable(t, formatTable(t, table))))
	require.NotContains(t, FormatCreateView(&protocol.View{Sql: "select count(*) from t", CheckOption: "CASCADED"}), "CHECK OPTION")
}
