package sqlengine

import (
	"bytes"
	"cmp"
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

var errUnconfirmedAccess = sqlerror.New(sqlerror.Retryable,
	"neither the controller nor a partition confirms that the router's accounts are current; not applied, retry")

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
//
// Invariant: what accounts below the confirmed version admitted began before its revocation had returned.
// That version rises only with the controller's proof, because a later revocation than the current
// accounts show may already have returned.
func (e *Engine) EnforceAccounts(ctx context.Context) {
	current, enforcedVersion := e.getAccounts(), e.enforcedVersion.Load()
	if current.version <= enforcedVersion {
		return
	}
	confirmedVersion := e.confirmedVersion.Load()
	var endings []func() (hasEnded bool)
	for _, entry := range e.sessions.Range {
		if ending := entry.(*Session).findRevokedAccess(current, confirmedVersion); ending != nil {
			endings = append(endings, ending)
		}
	}
	switch {
	case len(endings) == 0:
	case !e.watcher.MayHaveMissedRevocation(ctx, enforcedVersion):
		e.confirmedVersion.Store(current.version)
	default:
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
func (s *Session) hasDoubtfulLogin(current *accountsVersion, confirmedVersion uint64) bool {
	identity, passwordHash, _ := current.FindLogin(s.options.User, s.options.Host)
	return s.login.version >= confirmedVersion && (identity != s.account || !bytes.Equal(passwordHash, s.login.passwordHash))
}

// hasSameLogin reports whether both sessions were admitted to one account, from one host and with one password.
func (s *Session) hasSameLogin(other *Session) bool {
	return s.account == other.account && s.options.Host == other.options.Host && bytes.Equal(s.login.passwordHash, other.login.passwordHash)
}

// confirmAccess loads the current catalog and confirms the login, or fails without a controller. It
// precedes the privilege check of a statement whose requests no node checks for the enforced version.
func (x *execution) confirmAccess() error {
	snapshot, err := x.engine.watcher.Refresh(x.ctx)
	if err != nil {
		return err
	}
	x.snapshot = snapshot
	return x.finishConfirmation()
}

// confirmKnownAccess is confirmAccess for a statement that must work without a controller.
// It then needs a partition to confirm that the router has missed no revocation.
func (x *execution) confirmKnownAccess() error {
	if x.refreshCatalog(); x.isCatalogUnconfirmed {
		if err := x.engine.kv.ConfirmAccounts(x.ctx, x.snapshot); err != nil {
			x.engine.logger.Debug("cannot confirm the accounts", "error", err)
			return cmp.Or[error](x.ctx.Err(), errUnconfirmedAccess)
		}
		x.snapshot = x.getCatalog() // A store may have supplied a newer one.
	}
	return x.finishConfirmation()
}

// confirmRevocations succeeds once the router's catalog has every revocation that had returned before the statement began.
// It is on the path of rows, so it asks the controller only if no partition answers, and it leaves x.snapshot alone.
func (x *execution) confirmRevocations() error {
	if x.isAccessChecked {
		return x.accessErr
	}
	if err := x.engine.kv.ConfirmAccounts(x.ctx, x.engine.watcher.Get()); err != nil {
		if _, isCurrent := x.engine.tryRefresh(x.ctx); !isCurrent {
			x.engine.logger.Debug("cannot confirm the accounts", "error", err)
			x.isAccessChecked, x.accessErr = true, cmp.Or[error](x.ctx.Err(), errUnconfirmedAccess)
			return x.accessErr
		}
	}
	return x.finishConfirmation()
}

// finishConfirmation follows a proof that the router has missed no revocation.
func (x *execution) finishConfirmation() error {
	x.isAccessChecked, x.accessErr = true, x.confirmLogin(x.engine.getAccounts())
	return x.accessErr
}

// confirmLogin waits until EnforceAccounts has kept a doubtful login.
func (x *execution) confirmLogin(current *accountsVersion) error {
	for start := time.Now(); ; {
		if x.engine.enforcedVersion.Load() >= current.version || !x.hasDoubtfulLogin(current, x.engine.confirmedVersion.Load()) {
			return nil
		} else if time.Since(start) > loginConfirmationTimeout {
			return sqlerror.New(sqlerror.Retryable, "the account has changed since this login; not applied, retry")
		} else if err := wait.Sleep(x.ctx, revocationPollInterval); err != nil {
			return err
		}
	}
}

// findRevokedAccess returns nil if current allows what the session has been doing since confirmedVersion.
// Otherwise it returns a function to call until that has ended. Any goroutine may call both.
func (s *Session) findRevokedAccess(current *accountsVersion, confirmedVersion uint64) (ending func() (hasEnded bool)) {
	if s.hasDoubtfulLogin(current, confirmedVersion) {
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
		return used.version >= confirmedVersion && used.version < current.version && !grants.Includes(used.Grants)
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
		loaded, confirmedVersion := usedGrants{current.GetGrants(s.account), current.version}, s.engine.confirmedVersion.Load()
		a.mu.Lock()
		a.usedGrants = slices.DeleteFunc(a.usedGrants, func(used usedGrants) bool { return used.version < confirmedVersion })
		a.usedGrants = append(a.usedGrants, loaded)
		a.mu.Unlock()
	}
}

// dropUnusedGrants starts a statement. Unless a transaction has writes, it keeps only the current
// grants, whose answers callers may have cached.
func (s *Session) dropUnusedGrants() {
	a, version := &s.activity, s.engine.watcher.Get().Catalog.PrivilegesVersion
	if len(a.usedGrants) > 0 && a.usedGrants[0].version < version && !a.hasWrites.Load() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.usedGrants = slices.DeleteFunc(a.usedGrants, func(used usedGrants) bool { return used.version < version })
	}
}
