//go:build linux

package peers

import (
	"context"
	"database/sql"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"

	_ "github.com/go-sql-driver/mysql" // Registers the database/sql driver.
)

// buildThreadPoolArguments replaces MariaDB's default of one thread for each
// connection. journal/peers.md says which configuration gains from it.
func buildThreadPoolArguments(groupCount int) []string {
	return []string{"--thread-handling=pool-of-threads", fmt.Sprint("--thread-pool-size=", groupCount), "--thread-pool-stall-limit=10"}
}

// startMariaDB starts a primary and nodeCount-1 semi-synchronous replicas. A commit
// waits until one replica has received it. Replicas neither sync nor need to keep
// up, and reads go to the primary, which favours MariaDB.
func startMariaDB(ctx context.Context, s *System, nodeCount int, extraArguments ...string) error {
	account, err := user.Current()
	if err != nil {
		return err
	}
	for index := range nodeCount {
		directory := s.getDataDirectory(index)
		// A starting server deletes the temporary tables of any other that shares its --tmpdir.
		temporaryDirectory, err := os.MkdirTemp(s.Directory, "tmp")
		if err != nil {
			return err
		}
		common := []string{"--no-defaults", "--user=" + account.Username, "--datadir=" + directory, "--tmpdir=" + temporaryDirectory, "--innodb-log-file-size=1G"}
		install := exec.CommandContext(ctx, "mariadb-install-db", append(common, "--auth-root-authentication-method=normal", "--skip-test-db")...)
		if output, err := install.CombinedOutput(); err != nil {
			return fmt.Errorf("mariadb-install-db: %w: %s", err, output)
		}
		arguments := append(append([]string{"mariadbd"}, common...),
			"--bind-address=127.0.0.1", "--skip-name-resolve", fmt.Sprint("--port=", s.FirstPort+index), "--socket="+filepath.Join(directory, "socket"), fmt.Sprint("--server-id=", index+1),
			"--innodb-buffer-pool-size=4G", "--innodb-io-capacity=10000", "--max-connections=4096", "--max-prepared-stmt-count=1000000", "--character-set-server=utf8mb4")
		arguments = append(arguments, extraArguments...)
		role := "primary"
		if index > 0 {
			role, arguments = "replicas", append(arguments, "--rpl-semi-sync-slave-enabled", "--innodb-flush-log-at-trx-commit=0")
		} else if nodeCount > 1 {
			arguments = append(arguments, "--log-bin=binlog", "--sync-binlog=1", "--binlog-format=ROW", "--binlog-row-image=MINIMAL",
				"--rpl-semi-sync-master-enabled", "--rpl-semi-sync-master-wait-point=AFTER_SYNC", "--rpl-semi-sync-master-timeout=3600000")
		}
		if err := s.startProcess(role, index, arguments...); err != nil {
			return err
		}
	}
	for index := 1; index < nodeCount; index++ {
		connect := fmt.Sprintf("STOP SLAVE; CHANGE MASTER TO master_host='127.0.0.1', master_port=%d, master_user='root', master_connect_retry=1; START SLAVE", s.FirstPort)
		if err := s.retryStatement(ctx, index, connect); err != nil {
			return err
		}
	}
	s.Driver = s.newMySQLDriver(0)
	// The subquery returns two rows, which is an error, until all replicas are connected.
	return s.retryStatement(ctx, 0, fmt.Sprintf(`SELECT (SELECT 1 UNION ALL SELECT 1 FROM information_schema.global_status
		WHERE variable_name = 'rpl_semi_sync_master_clients' AND variable_value < %d)`, nodeCount-1))
}

func (s *System) retryStatement(ctx context.Context, index int, statement string) error {
	db, err := sql.Open("mysql", fmt.Sprintf("root@tcp(%s)/?multiStatements=true", s.getAddress(index)))
	if err != nil {
		return err
	}
	defer db.Close()
	return retryUntilSuccess(ctx, func() error {
		_, err := db.ExecContext(ctx, statement)
		return err
	})
}
