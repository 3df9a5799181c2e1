package changefeed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
	"github.com/hotsplit/hotsplit/internal/tool/testenv"
)

func TestDumpIsExactOrFailsAfterDisconnectionAtEachStatement(t *testing.T) {
	t.Parallel()
	f := startSmallFixture(t)
	f.Execute(f.db, "CREATE TABLE items (id INT PRIMARY KEY)", "CREATE VIEW report AS SELECT id FROM items")
	command := []string{testenv.FindProgram(t, "mysql-client-8.4", "mysqldump"), "--no-defaults", "--set-gtid-purged=OFF", "--single-transaction", "shop"}
	runWithDisconnection := func(failedIndex int) (dump string, isDisconnected bool, err error) {
		queryCount, disconnections := 0, make(chan struct{}, 1)
		dump, err = runDump(t, f.startQueryProxy(t, func(query string) string {
			if queryCount++; queryCount-1 != failedIndex {
				return query
			}
			disconnections <- struct{}{}
			return "KILL CONNECTION CONNECTION_ID()"
		}), command)
		return dump, len(disconnections) > 0, err
	}
	expected, _, err := runWithDisconnection(-1)
	require.NoError(t, err)
	knownissue.Expect(t, "disconnected_dump_omits_views", func() error {
		for index := 0; ; index++ {
			if dump, isDisconnected, err := runWithDisconnection(index); !isDisconnected {
				return err
			} else if err == nil && dump != expected {
				return knownissue.NewViolation("after a disconnection at statement %d, the exit status is 0 and the dump has %d of %d bytes", index, len(dump), len(expected))
			}
		}
	})
}
