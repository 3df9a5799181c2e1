package sqlengine

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/metadata"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

const (
	performanceSchemaName   = "performance_schema"
	digestTableName         = "events_statements_summary_by_digest"
	clusterProcessTableName = "cluster_processlist"
)

var (
	digestColumnNames = []string{
		"SCHEMA_NAME", "DIGEST", "DIGEST_TEXT", "COUNT_STAR", "SUM_TIMER_WAIT", "AVG_TIMER_WAIT", "MAX_TIMER_WAIT",
		"SUM_ERRORS", "SUM_ROWS_AFFECTED", "SUM_ROWS_EXAMINED", "FIRST_SEEN", "LAST_SEEN", "USER", "HOST",
	}
	clusterProcessColumnNames = []string{"ID", "USER", "HOST", "DB", "COMMAND", "TIME", "STATE", "INFO", "ROUTER", "ROWS_EXAMINED"}
)

// getVisibleAccount returns nil if the session may see the activity of all accounts, and otherwise its own.
func (s *Session) getVisibleAccount() *protocol.AccountIdentity {
	if s.getGrants().Check("", "", accounts.PrivilegeProcess) == nil {
		return nil
	}
	return &protocol.AccountIdentity{User: s.account.User, Host: s.account.Host, Id: s.account.ID}
}

// listProcesses returns the connections of this router that the account may see.
func (s *Session) listProcesses() (rows []metadata.Row) {
	processes := s.engine.describeProcesses(s.getVisibleAccount())
	slices.SortFunc(processes, func(left, right *protocol.Process) int { return cmp.Compare(left.ConnectionId, right.ConnectionId) })
	for _, process := range processes {
		rows = append(rows, newProcessRow(process))
	}
	return rows
}

func newProcessRow(process *protocol.Process) metadata.Row {
	row := metadata.Row{
		"ID": process.ConnectionId, "USER": process.User, "HOST": process.ClientHost, "DB": convertEmptyToNull(process.Database),
		"COMMAND": "Sleep", "TIME": process.Seconds, "STATE": "", "ROUTER": process.RouterAddress, "ROWS_EXAMINED": process.ScannedKeyCount,
	}
	if process.Shape != "" {
		row["COMMAND"], row["STATE"], row["INFO"] = "Query", cmp.Or(process.State, "executing"), process.Text
	}
	return row
}

func convertEmptyToNull(text string) any {
	if text == "" {
		return nil
	}
	return text
}

// collectActivity asks all routers. A warning counts those that do not answer.
func (x *execution) collectActivity(kind protocol.ActivityKind, getGrants func() *accounts.Grants) (*protocol.Activity, error) {
	if err := x.confirmKnownAccess(); err != nil {
		return nil, err
	}
	request := &protocol.ActivityRequest{Kind: kind, Account: x.getVisibleAccount()}
	if grants := getGrants(); kind != protocol.ActivityKind_ACTIVITY_PROCESSES && grants != nil && grants.Check(performanceSchemaName, digestTableName, PrivilegeSelect) == nil {
		request.Account = nil
	}
	ctx, cancel := context.WithTimeout(x.ctx, controllerTimeout)
	defer cancel()
	activity, err := x.engine.controller.CollectActivity(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("collect the activity of the routers: %w", err)
	}
	if warning := activity.DescribeGaps(); warning != "" {
		x.diagnostics.addWarnings(1, sqlerror.New(sqlerror.Unknown, "%s", warning))
	}
	return activity, nil
}

func (x *execution) readClusterProcessTable() (*scalar.Relation, error) {
	activity, err := x.collectActivity(protocol.ActivityKind_ACTIVITY_PROCESSES, x.getGrants)
	if err != nil {
		return nil, err
	}
	rows := make([][]any, len(activity.Processes))
	for index, process := range activity.Processes {
		row := newProcessRow(process)
		for _, name := range clusterProcessColumnNames {
			rows[index] = append(rows[index], row[name])
		}
	}
	return scalar.NewTable(clusterProcessColumnNames, rows), nil
}

func (x *execution) readDigestTable(getGrants func() *accounts.Grants) (*scalar.Relation, error) {
	activity, err := x.collectActivity(protocol.ActivityKind_ACTIVITY_TOTAL_STATEMENTS, getGrants)
	if err != nil {
		return nil, err
	}
	rows := make([][]any, len(activity.Statements))
	for index, s := range activity.Statements {
		var hash any
		if s.Shape != "" {
			hash = fmt.Sprintf("%x", sha256.Sum256([]byte(s.Shape)))
		}
		rows[index] = []any{
			convertEmptyToNull(s.Database), hash, convertEmptyToNull(s.Shape), s.Count,
			convertToPicoseconds(s.TotalMicroseconds), convertToPicoseconds(s.TotalMicroseconds / s.Count), convertToPicoseconds(s.MaxMicroseconds),
			s.ErrorCount, s.AffectedRowCount, s.ScannedKeyCount,
			time.Unix(s.FirstSeen, 0).In(x.settings.location), time.Unix(s.LastSeen, 0).In(x.settings.location),
			s.Account.GetUser(), s.Account.GetHost(),
		}
	}
	return scalar.NewTable(digestColumnNames, rows), nil
}

// convertToPicoseconds returns a DECIMAL above 64 bits, which a large cluster's sum exceeds within hours.
func convertToPicoseconds(microseconds uint64) rowcodec.Value {
	value, _ := rowcodec.ParseNumber(fmt.Sprintf("%d000000", microseconds)) // Digits always parse.
	return value
}
