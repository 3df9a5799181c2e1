package sqlengine

import (
	"context"
	"fmt"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// maxSwapAttempts limits the repeats of an account change that loses to others.
const maxSwapAttempts = 100

type accountsVersion struct {
	*accounts.Accounts
	version uint64
	// globalVariables holds operands of scalar.NewValue by name.
	globalVariables map[string]any
}

// initializeAccounts creates the root account in a new cluster, and checks the stored one.
func (e *Engine) initializeAccounts(ctx context.Context, config Config) error {
	if current := e.watcher.Get().Catalog; len(current.Privileges) == 0 {
		root := accounts.NewRoot(config.RootPassword, config.RootPassword != "" || config.AllowsRemoteRoot)
		// If another router wins the swap, its root account applies.
		if _, err := e.swapAccounts(ctx, current.PrivilegesVersion, root, false); err != nil {
			return fmt.Errorf("create the root account: %w", err)
		}
	}
	if name, found := e.getAccounts().FindUnprotectedRoot(); found && e.requiresRootPassword {
		return fmt.Errorf("the stored account %s has no password, and the initial password applies only to a new "+
			"cluster: run ALTER USER %[1]s IDENTIFIED BY '...' through a router on loopback", name)
	}
	return nil
}

func (e *Engine) swapAccounts(ctx context.Context, version uint64, changed *accounts.Accounts, revokesAccess bool) (bool, error) {
	encoded, err := changed.Encode()
	if err != nil {
		return false, err
	}
	if !revokesAccess {
		return e.watcher.ExtendPrivileges(ctx, version, encoded)
	}
	return e.watcher.SetPrivileges(ctx, version, encoded)
}

// getAccounts returns the accounts of the newest known catalog.
func (e *Engine) getAccounts() *accountsVersion {
	current := e.watcher.Get().Catalog
	if cached := e.accounts.Load(); cached != nil && cached.version == current.PrivilegesVersion {
		return cached
	}
	decoded, err := accounts.Decode(current)
	if err != nil {
		e.logger.Error("access is denied to all accounts", "version", current.PrivilegesVersion, "error", err)
		decoded = &accounts.Accounts{}
	}
	loaded := &accountsVersion{decoded, current.PrivilegesVersion, parseGlobalVariables(decoded)}
	e.accounts.Store(loaded)
	return loaded
}

// GetCredential returns SHA1(SHA1(password)) of the account that user gets from
// the IP address host. The hash is empty if the account has no password.
func (e *Engine) GetCredential(user, host string) (passwordHash []byte, found bool) {
	if _, passwordHash, found = e.getAccounts().FindLogin(user, host); !found {
		// Another router may just have created the account.
		e.tryRefresh(context.Background())
		_, passwordHash, found = e.getAccounts().FindLogin(user, host)
	}
	return passwordHash, found && (!e.requiresRootPassword || !accounts.IsUnprotectedRoot(user, passwordHash))
}

// changeAccounts runs statement by compare-and-swap.
func (x *execution) changeAccounts(statement syntax.AccountStatement) error {
	caller := accounts.Caller{
		Identity: x.account, Database: x.database,
		HasTable: func(database, table string) bool {
			return isSystemDatabase(database) || x.snapshot.GetTable(database, table) != nil || x.snapshot.GetView(database, table) != nil
		},
		AddNote: func(note *sqlerror.Error) { x.diagnostics.add("Note", 1, note) },
	}
	for range maxSwapAttempts {
		current := x.engine.getAccounts()
		if err := x.confirmLogin(current); err != nil {
			return err
		}
		changed, err := current.Apply(caller, statement)
		if accounts.ImpliesRevokedAccess(statement, err) {
			// An earlier attempt may have saved the revocation without its confirmation.
			isSwapped, swapErr := x.engine.swapAccounts(x.ctx, current.version, current.Accounts, true)
			if swapErr != nil {
				x.engine.logger.Warn("cannot confirm earlier revocations", "error", swapErr) // Its message describes a saved change.
				return sqlerror.New(sqlerror.Retryable, "%v; cannot confirm that earlier revocations are enforced; "+
					"not applied, retry when the controllers and all partitions are available and no upgrade is in progress", err)
			} else if !isSwapped {
				x.discardAttempt()
				continue
			}
		}
		if err != nil {
			return err
		}
		_, wasUnprotected := current.FindUnprotectedRoot()
		if name, found := changed.FindUnprotectedRoot(); found && !wasUnprotected && x.engine.requiresRootPassword {
			return sqlerror.New(sqlerror.AccountOperationFailed, "%s needs a password on a router off loopback", name)
		}
		changesSettings := accounts.ChangesSessionSettings(statement)
		revokesAccess := current.MayRevokeAccess(statement)
		if isSwapped, err := x.engine.swapAccounts(x.ctx, current.version, changed, revokesAccess); err != nil || isSwapped {
			if err == nil && changesSettings {
				x.waitForRouters()
			}
			return err
		}
		x.discardAttempt()
	}
	return sqlerror.New(sqlerror.Retryable,
		"the accounts changed concurrently %d times; not applied, retry", maxSwapAttempts)
}

// waitForRouters returns once all routers have this router's accounts, or adds a warning.
func (x *execution) waitForRouters() {
	ctx, cancel := context.WithTimeout(x.ctx, controllerTimeout)
	defer cancel()
	activity, err := x.engine.controller.CollectActivity(ctx, &protocol.ActivityRequest{
		Kind: protocol.ActivityKind_ACTIVITY_ACCOUNTS_VERSION, PrivilegesVersion: x.engine.getAccounts().version,
	})
	var reason string
	if err != nil {
		reason = err.Error()
	} else if reason = activity.DescribeGaps(); reason == "" {
		return
	}
	x.diagnostics.addWarnings(1, sqlerror.New(sqlerror.Unknown, "the change is saved, but a router may apply it later: %s", reason))
}

func (x *execution) showGrants(statement *syntax.ShowGrants) error {
	if err := x.confirmKnownAccess(); err != nil {
		return err
	}
	name, lines, err := x.engine.getAccounts().ShowGrants(x.account, statement)
	if err != nil {
		return err
	}
	var rows [][]any
	for _, line := range lines {
		rows = append(rows, []any{line})
	}
	return x.sendRelation(scalar.NewTable([]string{"Grants for " + name.User + "@" + name.Host}, rows))
}
