package sqlengine

import (
	"context"
	"regexp"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/sql/digest"
	"github.com/hotsplit/hotsplit/internal/sql/lexer"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
)

const (
	binlogDumpText         = "Binlog Dump"
	maxShownStatementBytes = 1024
	defaultSlowQueryTime   = 10 * time.Second
	// In an outage every statement is slow, so the slow-query log has a rate limit.
	slowLogLinesPerSecond = 10
	slowLogBurst          = 100
)

// passwordPattern matches from the start of a password clause to the end.
var passwordPattern = regexp.MustCompile(`(?is)\b(IDENTIFIED|PASSWORD)\b.*`)

// RecordStatement adds the statement of the latest StartStatement to the router's summaries and its slow-query log.
func (s *Session) RecordStatement(digestText string, duration time.Duration, affectedRowCount uint64, err error) {
	e, execution := s.engine, digest.Execution{
		EndTime: s.activity.startTime.Add(duration), Duration: duration,
		ScannedKeyCount: s.activity.scannedKeyCount.Load(), AffectedRowCount: affectedRowCount, HasFailed: err != nil,
	}
	var code sqlerror.Code
	if err != nil {
		// A value whose quotes are missing or misplaced reads as names.
		if code = sqlerror.From(err).Code; code == sqlerror.Syntax {
			digestText = "(syntax error)"
		}
	}
	e.digests.Record(digest.Key{User: s.account.User, Host: s.account.Host, AccountID: s.account.ID, Database: s.database, Shape: digestText}, &execution)
	switch {
	case duration <= s.settings.slowQueryTime:
	case !e.slowLogLimiter.Allow():
		e.omittedSlowCount.Add(1)
	default:
		e.logger.Warn("slow statement", "duration", duration, "account", s.account.User+"@"+s.account.Host, "client", s.options.Host,
			"connection", s.options.ConnectionID, "database", s.database, "scanned_keys", execution.ScannedKeyCount,
			"affected_rows", affectedRowCount, "error_code", int(code), "omitted_lines", e.omittedSlowCount.Swap(0), "shape", digestText)
	}
}

// ReadActivity returns this router's answer to request, or nil if it has none.
func (e *Engine) ReadActivity(request *protocol.ActivityRequest) *protocol.Activity {
	activity := &protocol.Activity{RequestId: request.RequestId}
	switch request.Kind {
	case protocol.ActivityKind_ACTIVITY_ACCOUNTS_VERSION:
		if e.getAccounts().version < request.PrivilegesVersion {
			if _, isCurrent := e.tryRefresh(context.Background()); !isCurrent {
				return nil
			}
		}
	case protocol.ActivityKind_ACTIVITY_PROCESSES:
		activity.Processes = e.describeProcesses(request.Account)
	default:
		activity.Statements = e.digests.ListSummaries(request, time.Now())
	}
	activity.Compact(int(request.RowLimit))
	return activity
}

// CountRunningStatements returns the number of this router's connections that are running a statement.
func (e *Engine) CountRunningStatements() (count uint32) {
	for _, entry := range e.sessions.Range {
		if text := entry.(*Session).activity.text.Load(); text != nil && *text != binlogDumpText {
			count++
		}
	}
	return count
}

// describeProcesses returns this router's connections of account, or all if that is nil.
func (e *Engine) describeProcesses(account *protocol.AccountIdentity) (processes []*protocol.Process) {
	identity := accounts.Identity{Name: accounts.Name{User: account.GetUser(), Host: account.GetHost()}, ID: account.GetId()}
	for _, entry := range e.sessions.Range {
		if s := entry.(*Session); account == nil || s.account == identity {
			processes = append(processes, s.describeProcess())
		}
	}
	return processes
}

func (s *Session) describeProcess() *protocol.Process {
	a := &s.activity
	a.mu.Lock()
	defer a.mu.Unlock()
	process := &protocol.Process{
		ConnectionId: s.options.ConnectionID, RouterAddress: s.engine.address, User: s.options.User, ClientHost: s.options.Host,
		Database: a.database, Seconds: time.Now().Unix() - a.startSecond.Load(),
	}
	if state := a.state.Load(); state != nil {
		process.State = *state
	}
	if text := a.text.Load(); text != nil {
		process.Text = passwordPattern.ReplaceAllString((*text)[:min(len(*text), maxShownStatementBytes)], "$1 ...")
		// The session's sql_mode is not readable here, so a name in double quotes is hidden like a string.
		process.Shape, process.ScannedKeyCount = lexer.FormatDigestText(*text, false), a.scannedKeyCount.Load()
	}
	return process
}
