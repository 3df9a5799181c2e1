package changefeed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/testenv"
)

func TestDumpBesideTableGroupsWithoutTables(t *testing.T) {
	t.Parallel()
	f := startSmallFixture(t)
	f.Execute(f.db, "CREATE TABLEGROUP unused", "CREATE TABLEGROUP emptied", "CREATE TABLE dropped (id INT PRIMARY KEY) TABLEGROUP = emptied",
		"DROP TABLE dropped", "CREATE TABLE items (id INT PRIMARY KEY)", "INSERT INTO items VALUES (424242)")
	f.readStatus(f.db)
	_, port := f.getHostAndPort(0)
	for _, command := range [][]string{
		{testenv.FindProgram(t, "mysql-client-8.4", "mysqldump"), "--no-defaults", "--single-transaction", "shop"}, {"mydumper"},
	} {
		dump, err := runDump(t, port, command)
		require.NoError(t, err, command)
		require.Contains(t, dump, "424242", command)
	}
}
