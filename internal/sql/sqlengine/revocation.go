package sqlengine

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
)

const (
	revocationPollInterval   = time.Millisecond
	loginConfirmationTimeout = 2 * time.Second
	// interruptTimeout ends a statement that waits for its client, by closing the connection.
	interruptTimeout = 500 * time.Millisecond
)

// login is immutable. version is that of the accounts which admitted the session.
type login struct {
	passwordHash []byte
	version      uint64
}

// usedGrants are privileges against which a session has checked statements.
type usedGrants struct {
	*accounts.Grants
	version uint64
}

// GetEnforcedAccountsVersion returns the version that the router reports to the stores.
//
// Invariant: no request is sent under that version for a statement or a login that older accounts
// admitted after their revocation had returned. EnforceAccounts maintains it.
func (e *Engine) GetEnforcedAccountsVersion() uint64 { return e.enforcedVersion.Load() }

// EnforceAccounts raises the enforced version to the current one, unless ctx ends. Calls must not overlap.
//
// A router that learns of a revocation in time leaves running statements and open connections
// alone, as MySQL does. One that is late cannot tell which of them began after the revocation
// had returned, and first ends all that the current accounts would not admit.
func (e *Engine) EnforceAccounts(ctx context.Context) {
	current, enforcedVersion := e.getAccounts(), e.enforcedVersion.Load()
	if current.version <= enforcedVersion {
		return
	}
	var endings []func() (hasEnded bool)
	for _, entry := range e.sessions.Range {
		if ending := entry.(*Session).findRevokedAccess(current, enforcedVersion); ending != nil {
			endings = append(endings, ending)
		}
	}
	if len(endings) > 0 && e.watcher.MayHaveMissedRevocation(ctx, enforcedVersion) {
		e.logger.Warn("ending statements and connections whose access was revoked", "count", len(endings))
		for len(endings) > 0 {
			endings = slices.DeleteFunc(endings, func(ending func() bool) bool { return ending() })
			if wait.Sleep(ctx, revocationPollInterval) != nil {
				return
			}
		}
	}
	e.enforcedVersion.Store(current.version)
}

// hasDoubtfulLogin reports whether current would not admit the session, and that may have begun after the change.
func (s *Session) hasDoubtfulLogin(current *accountsVersion, enforcedVersion uint64) bool {
	identity, passwordHash, _ := current.FindLogin(s.options.User, s.options.Host)
	return s.login.version >= enforcedVersion && (identity != s.account || !bytes.Equal(passwordHash, s.login.passwordHash))
}

// confirmLogin waits until EnforceAccounts has kept a doubtful login. It must precede a change at the
// controllers, which, unlike the stores, do not know the version that the router enforces.
func (x *execution) confirmLogin(current *accountsVersion) error {
	for start := time.Now(); ; {
		if enforced := x.engine.enforcedVersion.Load(); enforced >= current.version || !x.hasDoubtfulLogin(current, enforced) {
			return nil
		} else if time.Since(start) > loginConfirmationTimeout {
			return sqlerror.New(sqlerror.Retryable, "the account has changed since this login; not applied, retry")
		} else if err := wait.Sleep(x.ctx, revocationPollInterval); err != nil {
			return err
		}
	}
}

// findRevokedAccess returns nil if current allows what the session has been doing since enforcedVersion.
// Otherwise it returns a function to call until that has ended. Any goroutine may call both.
func (s *Session) findRevokedAccess(current *accountsVersion, enforcedVersion uint64) (ending func() (hasEnded bool)) {
	if s.hasDoubtfulLogin(current, enforcedVersion) {
		return s.disconnect
	}
	a := &s.activity
	statementNumber := a.runningNumber.Load()
	if statementNumber == 0 && !a.hasWrites.Load() {
		return nil
	}
	grants := current.GetGrants(s.account)
	a.mu.Lock()
	defer a.mu.Unlock()
	if !slices.ContainsFunc(a.usedGrants, func(used usedGrants) bool {
		return used.version >= enforcedVersion && used.version < current.version && !grants.Includes(used.Grants)
	}) {
		return nil
	}
	var interruptTime time.Time
	return func() bool {
		if statementNumber == 0 || a.runningNumber.Load() != statementNumber {
			// A transaction can buffer a write without asking a store.
			return !a.hasWrites.Load() || s.disconnect()
		} else if interruptTime.IsZero() {
			interruptTime = time.Now()
		}
		s.interrupt(time.Since(interruptTime) > interruptTimeout)
		return false
	}
}

// disconnect closes the connection, and reports whether the session has ended. Any goroutine may call it.
func (s *Session) disconnect() (hasEnded bool) {
	s.interrupt(true)
	entry, _ := s.engine.sessions.Load(s.options.ConnectionID)
	return entry != s
}

// getGrants makes the current privileges visible to EnforceAccounts before it returns them.
func (s *Session) getGrants() *accounts.Grants {
	a := &s.activity
	for {
		// Only the session's own goroutine changes usedGrants.
		current, count := s.engine.getAccounts(), len(a.usedGrants)
		if count > 0 && a.usedGrants[count-1].version == current.version {
			return a.usedGrants[count-1].Grants
		}
		loaded, enforcedVersion := usedGrants{current.GetGrants(s.account), current.version}, s.engine.enforcedVersion.Load()
		a.mu.Lock()
		a.usedGrants = slices.DeleteFunc(a.usedGrants, func(used usedGrants) bool { return used.version < enforcedVersion })
		a.usedGrants = append(a.usedGrants, loaded)
		a.mu.Unlock()
	}
}
