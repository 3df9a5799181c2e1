package changefeed

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
	"github.com/hotsplit/hotsplit/internal/tool/testenv"
	"github.com/hotsplit/hotsplit/internal/tool/testmysql"
)

// noQueryAttributes precedes a statement if the server is MySQL.
const noQueryAttributes = "\x00\x01"

// listUnnoticedDisconnections disconnects mysqldump at each of its statements in turn. It returns those after which the dump is wrong with exit status 0.
func listUnnoticedDisconnections(t *testing.T, network, address string) (statements []string) {
	command := []string{
		testenv.FindProgram(t, "mysql-client-8.4", "mysqldump"), "--no-defaults", "--ssl-mode=DISABLED", "--set-gtid-purged=OFF", "--single-transaction", "shop",
	}
	runWithDisconnection := func(failedIndex int) (dump string, failedStatements chan string, err error) {
		queryCount, failedStatements := 0, make(chan string, 1)
		dump, err = runDump(t, startQueryProxy(t, network, address, func(query string) string {
			if queryCount++; queryCount-1 != failedIndex {
				return query
			}
			text := strings.TrimPrefix(query, noQueryAttributes)
			failedStatements <- text
			return strings.TrimSuffix(query, text) + "KILL CONNECTION CONNECTION_ID()"
		}), command)
		return dump, failedStatements, err
	}
	expected, _, err := runWithDisconnection(-1)
	require.NoError(t, err)
	for index := 0; ; index++ {
		if dump, failedStatements, err := runWithDisconnection(index); len(failedStatements) == 0 {
			require.NoError(t, err)
			return statements
		} else if err == nil && dump != expected {
			statements = append(statements, <-failedStatements)
		}
	}
}

func TestDumpIsExactOrFailsAfterDisconnectionAtEachStatement(t *testing.T) {
	t.Parallel()
	f, reference := startSmallFixture(t), startReplica(t)
	definitions := []string{"CREATE TABLE shop.items (id INT PRIMARY KEY)", "CREATE VIEW shop.report AS SELECT id FROM shop.items"}
	f.Execute(f.db, definitions...)
	testmysql.Execute(t, reference.DB, append([]string{"CREATE DATABASE shop"}, definitions...)...)
	actual, ofMySQL := listUnnoticedDisconnections(t, "tcp", f.Routers[0].Address), listUnnoticedDisconnections(t, "unix", reference.socket)
	t.Logf("unnoticed with hotsplit: %q; with MySQL: %q", actual, ofMySQL)
	require.Subset(t, ofMySQL, actual)
	knownissue.Expect(t, "disconnected_dump_omits_views", func() error {
		if len(actual) > 0 {
			return knownissue.NewViolation("the dump is wrong with exit status 0 after a disconnection at %s", strings.Join(actual, "; "))
		}
		return nil
	})
}
