package sqlengine

import (
	"time"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// sessionLimits are the limits of a session's account, which no statement of the session can override.
type sessionLimits struct {
	*protocol.AccountLimits // Nil without any.
	// version is that of the accounts.
	version uint64
	// storeShare is nil without MAX_STORE_SHARE.
	storeShare *cpushare.Share
	// timer is set during a statement with a time limit.
	timer *time.Timer
	// isReleased says that the session no longer counts as a connection.
	isReleased bool
}

// loadLimits keeps the limits of an account that was dropped or renamed.
func (s *Session) loadLimits(current *accountsVersion) {
	if limits, exists := current.GetLimits(s.account); exists {
		s.limits.AccountLimits = limits
	}
	s.limits.version, s.limits.storeShare = current.version, nil
	if percent := s.limits.GetMaxStorePercent(); percent > 0 {
		s.limits.storeShare = &cpushare.Share{AccountKey: formatAccountKey(s.account), Percent: percent}
	}
}

func (l *sessionLimits) getStatementTime() time.Duration {
	return time.Duration(l.GetMaxStatementMicroseconds()) * time.Microsecond
}

// applyLimits starts a statement. Its time limit acts as KILL QUERY does, so an unknown outcome stays unknown.
func (s *Session) applyLimits() {
	if s.limits.version != s.engine.watcher.Get().Catalog.PrivilegesVersion {
		s.loadLimits(s.engine.getAccounts())
	}
	if s.limits.AccountLimits == nil {
		return // An account never loses its AccountLimits, which can only become zero.
	}
	s.activity.cost.SetStoreShare(s.limits.storeShare)
	if limit := s.limits.getStatementTime(); limit > 0 {
		s.limits.timer = time.AfterFunc(limit, s.activity.cancel)
	}
}

// HasStatementTimeLimit reports whether MAX_STATEMENT_TIME can cancel the context of the running statement.
func (s *Session) HasStatementTimeLimit() bool { return s.limits.timer != nil }

func (s *Session) stopStatementTimer() {
	if timer := s.limits.timer; timer != nil {
		if s.limits.timer = nil; !timer.Stop() {
			s.activity.cancel() // The timer may be about to, so the next statement needs a new context.
		}
	}
}

// attributeInterruption names MAX_STATEMENT_TIME if that has caused err.
func (s *Session) attributeInterruption(err *sqlerror.Error) *sqlerror.Error {
	limit := s.limits.getStatementTime()
	if err.Code != sqlerror.Interrupted || !s.HasStatementTimeLimit() || time.Since(s.activity.startTime) < limit {
		return err
	}
	return sqlerror.New(sqlerror.QueryTimeout, "%s; the account's MAX_STATEMENT_TIME of %v is exceeded", err.Message, limit)
}
