package follow

import (
	"context"
	"database/sql"
	"errors"
	"strings"

	"github.com/go-mysql-org/go-mysql/mysql"
	sqldriver "github.com/go-sql-driver/mysql"
)

const stopReplicaRemedy = "make its primary read-only, let it catch up, and run STOP REPLICA and RESET REPLICA ALL"

// replicaEvidenceQuery returns a row if a MariaDB server replicates, has applied a transaction of a primary, or has the settings of one.
const replicaEvidenceQuery = `SELECT 1 FROM information_schema.processlist WHERE command IN ('Slave_IO', 'Slave_SQL')
	UNION ALL SELECT 1 FROM information_schema.global_status
	WHERE variable_name = 'SLAVE_HEARTBEAT_PERIOD' AND (variable_value > 0 OR @@global.gtid_slave_pos <> '')`

// findReplicaObstacle returns the reason why the source may lack transactions of its own primary, or "".
// A stopped replica is an obstacle too, because backup tools and restarts stop one while its primary is written.
func (s *Source) findReplicaObstacle(ctx context.Context) (string, error) {
	statusQuery := "SHOW REPLICA STATUS"
	if s.IsMariaDB {
		statusQuery = "SHOW ALL REPLICAS STATUS"
	}
	channels, err := queryRecords(ctx, s, statusQuery)
	if refusal, ok := errors.AsType[*sqldriver.MySQLError](err); ok && s.IsMariaDB && refusal.Number == mysql.ER_SPECIFIC_ACCESS_DENIED_ERROR {
		rows, err := queryStrings(ctx, s.DB, replicaEvidenceQuery)
		if err != nil || len(rows) == 0 {
			return "", err
		}
		return s.Name + " is or was a replica, and the account cannot read its state; grant it SLAVE MONITOR ON *.*, and run the command again", nil
	}
	for _, status := range channels {
		hasUnapplied := status["Relay_Source_Log_File"] != status["Source_Log_File"] || status["Exec_Source_Log_Pos"] != status["Read_Source_Log_Pos"]
		if retrieved := status["Retrieved_Gtid_Set"]; retrieved != "" {
			rows, err := queryStrings(ctx, s.DB, "SELECT GTID_SUBSET(?, @@global.gtid_executed)", retrieved)
			if err != nil {
				return "", err
			}
			hasUnapplied = rows[0][0] != "1"
		}
		if status["Last_SQL_Errno"] != "0" {
			return s.Name + " is a replica that has stopped at error " + status["Last_SQL_Errno"] + "; repair it, " + stopReplicaRemedy, nil
		} else if status["Replica_IO_Running"] != "No" || status["Replica_SQL_Running"] != "No" {
			return s.Name + " is a running replica; " + stopReplicaRemedy, nil
		} else if hasUnapplied {
			return s.Name + " is a replica with transactions that it has not applied; start it, " + stopReplicaRemedy, nil
		}
	}
	if len(channels) > 0 {
		return s.Name + " is a stopped replica; if it has all transactions of its primary, and that is read-only, run RESET REPLICA ALL", nil
	}
	return "", err
}

// queryRecords returns each row by the names of its columns, which it spells as MySQL 8.4 does.
func queryRecords(ctx context.Context, source *Source, query string) (records []map[string]string, _ error) {
	spelling := strings.NewReplacer("Slave", "Replica", "Master", "Source")
	err := visitNamedRows(ctx, source.DB, query, nil, func(names []string, fields []sql.RawBytes) error {
		record := map[string]string{}
		for index, name := range names {
			record[spelling.Replace(name)] = string(fields[index])
		}
		records = append(records, record)
		return nil
	})
	return records, err
}
