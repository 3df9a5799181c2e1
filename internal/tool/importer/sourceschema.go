package importer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/go-sql-driver/mysql"

	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

// objectsQuery lists what a database has beside its tables and views.
const objectsQuery = `SELECT 'trigger', trigger_name FROM information_schema.triggers WHERE trigger_schema = DATABASE()
	UNION ALL SELECT LOWER(routine_type), routine_name FROM information_schema.routines WHERE routine_schema = DATABASE()
	UNION ALL SELECT 'event', event_name FROM information_schema.events WHERE event_schema = DATABASE()`

func (s *server) readDefinitions(ctx context.Context) (*definitions, error) {
	rows, err := s.queryTexts(ctx, "SELECT @@collation_database")
	if err != nil {
		return nil, err
	}
	result := &definitions{databaseName: s.Database, collation: rows[0][0]}
	rows, err = s.queryTexts(ctx, `SELECT table_name, table_type, engine, table_rows, data_length
		FROM information_schema.tables WHERE table_schema = DATABASE()`)
	if err != nil {
		return nil, err
	}
	for _, row := range rows {
		object := &sourceObject{name: row[0], kind: strings.ToLower(strings.TrimPrefix(row[1], "BASE "))}
		if result.objects = append(result.objects, object); object.kind != tableKind {
			continue
		}
		object.isTransactional = row[2] == "InnoDB"
		object.rowCount, _ = strconv.ParseUint(row[3], 10, 64) // Both are estimates, and may be NULL.
		object.sizeBytes, _ = strconv.ParseUint(row[4], 10, 64)
		object.statement, object.err = s.showCreateTable(ctx, object.name)
		if _, isRefusal := errors.AsType[*mysql.MySQLError](object.err); object.err != nil && !isRefusal {
			return nil, object.err
		}
	}
	rows, err = s.queryTexts(ctx, objectsQuery)
	for _, row := range rows {
		result.objects = append(result.objects, &sourceObject{kind: row[0], name: row[1]})
	}
	return result, err
}

func (s *server) showCreateTable(ctx context.Context, name string) (string, error) {
	rows, err := s.queryTexts(ctx, "SHOW CREATE TABLE "+ast.QuoteName(name))
	if err != nil {
		return "", err
	}
	return rows[0][1], nil
}

// checkSettings adds the server's settings and missing privileges to plan.
func (s *server) checkSettings(ctx context.Context, plan *Plan, follows bool) error {
	rows, err := s.queryTexts(ctx, "SHOW GLOBAL VARIABLES")
	if err != nil {
		return err
	}
	s.binlogProblems = nil
	variables := map[string]string{}
	for _, row := range rows {
		variables[row[0]] = row[1]
	}
	requireSetting := func(name, expected string) {
		if value, exists := variables[name]; exists && !strings.EqualFold(value, expected) {
			s.binlogProblems = append(s.binlogProblems, Problem{s.Name, fmt.Sprintf("%s is %s", name, value), fmt.Sprintf("set it to '%s'", expected)})
		}
	}
	requireSetting("log_bin", "ON")
	requireSetting("binlog_format", "ROW")
	requireSetting("binlog_row_image", "FULL")
	requireSetting("binlog_row_value_options", "")
	statusStatement := "SHOW BINARY LOG STATUS"
	if s.IsMariaDB || strings.HasPrefix(variables["version"], "8.0.") {
		statusStatement = "SHOW MASTER STATUS"
	}
	if rows, err = s.queryTexts(ctx, statusStatement); isAccessDenied(err) {
		s.binlogProblems = append(s.binlogProblems, s.newPrivilegeProblem("REPLICATION CLIENT, REPLICATION SLAVE ON *.*"))
	} else if err != nil {
		return err
	} else if len(rows) > 0 && rows[0][2]+rows[0][3] != "" { // Both filter DDL by the session's default database, whatever table it names.
		s.binlogProblems = append(s.binlogProblems, Problem{s.Name, "the binary log has a filter, which can omit DDL", "remove binlog-do-db and binlog-ignore-db"})
	}
	if variables["log_slave_updates"] == "OFF" {
		if isReplica, err := s.isReplica(ctx, variables); err != nil {
			return err
		} else if isReplica {
			s.binlogProblems = append(s.binlogProblems, Problem{s.Name, "it is a replica, and log_slave_updates is OFF",
				"set it to 'ON'; in a former replica, run RESET REPLICA ALL, and in MariaDB also SET GLOBAL gtid_slave_pos = ''"})
		}
	}
	if err := s.checkPrivileges(ctx, plan); err != nil {
		return err
	}
	for _, problem := range s.binlogProblems {
		if follows {
			plan.Problems = append(plan.Problems, problem)
		} else {
			plan.addNote("%s: %s, so --follow is refused and an interrupted copy starts over; %s", s.Name, problem.Reason, problem.Remedy)
		}
	}
	if mode := variables["sql_mode"]; !strings.Contains(mode, "NO_ZERO_DATE") || !strings.Contains(mode, "NO_ZERO_IN_DATE") {
		plan.addNote("%s: sql_mode allows zero dates; the import stops at one, and names its row", s.Name)
	}
	return nil
}

// isReplica reports whether the server applies, or has applied, the transactions of another.
func (s *server) isReplica(ctx context.Context, variables map[string]string) (bool, error) {
	query := "SHOW REPLICA STATUS"
	if s.IsMariaDB { // That statement needs a further privilege.
		query = "SELECT 1 FROM information_schema.processlist WHERE command IN ('Slave_IO', 'Slave_SQL')"
	}
	rows, err := s.queryTexts(ctx, query)
	if isAccessDenied(err) {
		s.binlogProblems, err = append(s.binlogProblems, s.newPrivilegeProblem("REPLICATION CLIENT ON *.*")), nil
	}
	return len(rows) > 0 || variables["gtid_slave_pos"] != "" || variables["wsrep_on"] == "ON", err
}

func (s *server) checkPrivileges(ctx context.Context, plan *Plan) error {
	rows, err := s.queryTexts(ctx, "SHOW GRANTS")
	if _, isRefusal := errors.AsType[*mysql.MySQLError](err); isRefusal { // --skip-grant-tables.
		return nil
	} else if err != nil {
		return err
	}
	isGranted := func(privilege string) bool {
		return slices.ContainsFunc(rows, func(row []string) bool {
			privileges, object, _ := strings.Cut(row[0], " ON ")
			object, _, _ = strings.Cut(object, " TO ")
			return strings.HasSuffix(object, ".*") && (strings.Contains(privileges, privilege) || strings.Contains(privileges, "ALL PRIVILEGES"))
		})
	}
	// Tables without a grant of their own would be invisible. Only a grant on the whole database covers an absent table.
	const noSuchTable = 1146
	_, err = s.queryTexts(ctx, "SELECT 1 FROM "+ast.QuoteName(rand.Text()))
	if refusal, isRefusal := errors.AsType[*mysql.MySQLError](err); isAccessDenied(err) {
		plan.Problems = append(plan.Problems, s.newPrivilegeProblem("SELECT ON "+ast.QuoteName(s.Database)+".*"))
	} else if !isRefusal || refusal.Number != noSuchTable {
		return err
	}
	if !isGranted("PROCESS") || !isGranted("RELOAD") && !isGranted("FLUSH_TABLES") && !isGranted("LOCK TABLES") {
		plan.Problems = append(plan.Problems, s.newPrivilegeProblem("RELOAD, PROCESS ON *.*"))
	}
	if len(s.binlogProblems) == 0 && !isGranted("REPLICATION SLAVE") {
		s.binlogProblems = append(s.binlogProblems, s.newPrivilegeProblem("REPLICATION SLAVE ON *.*"))
	}
	if !isGranted("TRIGGER") || !isGranted("EVENT") || !isGranted("EXECUTE") {
		plan.addNote("%s: without the privileges TRIGGER, EVENT and EXECUTE, triggers, events and routines cannot be listed; none is imported", s.Name)
	}
	return nil
}

func (s *server) newPrivilegeProblem(privileges string) Problem {
	return Problem{s.Name, "the account " + s.User + " lacks a privilege", "GRANT " + privileges}
}

func isAccessDenied(err error) bool {
	const databaseAccessDenied, tableAccessDenied, privilegeRequired = 1044, 1142, 1227
	refusal, isRefusal := errors.AsType[*mysql.MySQLError](err)
	return isRefusal && slices.Contains([]uint16{databaseAccessDenied, tableAccessDenied, privilegeRequired}, refusal.Number)
}
