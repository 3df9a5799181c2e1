package sqlengine

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShowCreateTableInSnapshotAfterSchemaChange(t *testing.T) {
	t.Parallel()
	f, reader := createClerk(t)
	writer := f.connect(t, 1, "root")
	writer.mustRun("USE shop")
	for optionIndex, option := range []string{"", "AUTO_ID_CACHE = 1024"} {
		for index, change := range []struct {
			statement    string
			keepsCounter bool
		}{
			{"ALTER TABLE %s ADD COLUMN note TEXT", true},
			{"CREATE INDEX by_amount ON %s (amount)", true},
			{"ALTER TABLE %s MODIFY amount BIGINT NOT NULL", true},
			{"RENAME TABLE %[1]s TO %[1]s_old", true},
			{"TRUNCATE %s", false},
			{"DROP TABLE %s", false},
		} {
			name := fmt.Sprintf("orders_%d_%d", optionIndex, index)
			writer.mustRunAll("CREATE TABLE "+name+" (id INT AUTO_INCREMENT PRIMARY KEY, amount INT) "+option, "INSERT INTO "+name+" (amount) VALUES (10)")
			reader.mustRun("START TRANSACTION WITH CONSISTENT SNAPSHOT")
			writer.mustRun(fmt.Sprintf(change.statement, name))
			definition := reader.mustRun("SHOW CREATE TABLE " + name)
			require.NotRegexp(t, "note|by_amount|_old", definition)
			if change.keepsCounter {
				require.Contains(t, definition, "AUTO_INCREMENT=")
			}
			reader.expect("SELECT amount FROM "+name, "10")
			reader.mustRun("ROLLBACK")
		}
	}
}

func TestDumpFailsWithoutCounterOfRemovedTable(t *testing.T) {
	t.Parallel()
	f, writer := createClerk(t)
	for optionIndex, option := range []string{"", "AUTO_ID_CACHE = 1024"} {
		for index, statement := range []string{"TRUNCATE ", "DROP TABLE "} {
			name := fmt.Sprintf("orders_%d_%d", optionIndex, index)
			writer.mustRun("CREATE TABLE " + name + " (id INT AUTO_INCREMENT PRIMARY KEY) " + option)
			dump := f.connect(t, 1, "root")
			dump.options.ProgramName = dumpProgramName
			dump.mustRunAll("USE shop", "START TRANSACTION WITH CONSISTENT SNAPSHOT")
			writer.mustRun(statement + name)
			dump.expect("SHOW CREATE TABLE "+name, "error 1412")
			dump.expect("SELECT * FROM "+name, "error 1213")
		}
	}
}

func TestDumpFailsWithoutCounterOfUnavailablePartition(t *testing.T) {
	t.Parallel()
	_, root := createClerk(t)
	x, finish := root.startExecution(t.Context(), "", new(error))
	defer finish()
	table := x.snapshot.GetTable("shop", "items").Table
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := x.peekOrderedCounter(expired, table)
	require.NoError(t, err)
	x.dump.tool = toolMysqldump
	_, err = x.peekOrderedCounter(expired, table)
	require.ErrorContains(t, err, "AUTO_INCREMENT counter")
}
