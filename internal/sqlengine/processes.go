package sqlengine

import (
	"cmp"
	"context"
	"math"
	"regexp"
	"slices"
	"sync"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sqlengine/metadata"
	"github.com/hotsplit/hotsplit/internal/sqlerror"
)

const maxShownStatementBytes = 1024

// passwordPattern matches from the start of a password clause to the end.
var passwordPattern = regexp.MustCompile(`(?is)\bIDENTIFIED\b.*`)

// activity is what other sessions may see of a session. Statements on the
// cached-plan path are too short to be recorded.
type activity struct {
	mu        sync.Mutex
	database  string             // Guarded by mu.
	text      string             // Guarded by mu.
	startTime time.Time          // Guarded by mu.
	cancel    context.CancelFunc // Guarded by mu. Nil between statements.
}

func (a *activity) setStatement(text string, cancel context.CancelFunc) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.text, a.cancel, a.startTime = text, cancel, time.Now()
}

// listProcesses returns the connections of this router that the account may see.
func (s *Session) listProcesses() []metadata.Row {
	seesAll := s.getGrants().Check("", "", accounts.PrivilegeProcess) == nil
	var rows []metadata.Row
	for _, entry := range s.engine.sessions.Range {
		if other := entry.(*Session); seesAll || other.account == s.account {
			rows = append(rows, other.describeProcess())
		}
	}
	slices.SortFunc(rows, func(left, right metadata.Row) int { return cmp.Compare(left["ID"].(uint32), right["ID"].(uint32)) })
	return rows
}

func (s *Session) describeProcess() metadata.Row {
	a := &s.activity
	a.mu.Lock()
	defer a.mu.Unlock()
	row := metadata.Row{
		"ID": s.options.ConnectionID, "USER": s.options.User, "HOST": s.options.Host,
		"COMMAND": "Sleep", "TIME": int(time.Since(a.startTime).Seconds()), "STATE": "",
	}
	if a.database != "" {
		row["DB"] = a.database
	}
	if a.cancel != nil {
		row["COMMAND"], row["STATE"] = "Query", "executing"
		row["INFO"] = passwordPattern.ReplaceAllLiteralString(a.text[:min(len(a.text), maxShownStatementBytes)], "IDENTIFIED ...")
	}
	return row
}

func (x *execution) kill(node *ast.Kill) error {
	id, err := x.evaluate(node.ConnID)
	if err != nil {
		return err
	}
	entry, found := x.engine.sessions.Load(uint32(id.Uint()))
	if !found || !id.Kind().IsInteger() || id.Uint() > math.MaxUint32 {
		return sqlerror.New(sqlerror.UnknownConnection, "Unknown thread id: %s", id)
	}
	target := entry.(*Session)
	if target.account != x.account && x.getGrants().Check("", "", accounts.PrivilegeSuper) != nil {
		return sqlerror.New(sqlerror.KillDenied, "You are not owner of thread %s", id)
	}
	target.activity.mu.Lock()
	cancel := target.activity.cancel
	target.activity.mu.Unlock()
	if cancel != nil {
		cancel()
	}
	if node.Connection && target.options.CloseConnection != nil {
		target.options.CloseConnection()
	}
	return nil
}
