package sqlengine

import (
	"cmp"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/hotsplit/hotsplit/internal/sqlengine/accounts"
	"github.com/hotsplit/hotsplit/internal/sqlengine/scalar"
	"github.com/hotsplit/hotsplit/internal/sqlerror"
)

// maxSwapAttempts limits the repeats of an account change that loses to others.
const maxSwapAttempts = 100

// runAccountStatement changes the accounts by compare-and-swap, or shows grants.
func (x *execution) runAccountStatement(statement ast.Statement) error {
	if show, ok := statement.(*ast.ShowGrants); ok {
		return x.showGrants(show)
	}
	return x.runSchemaChange(func() error {
		for range maxSwapAttempts {
			current := x.engine.watcher.Get().Catalog
			outcome, err := accounts.Run(x.ctx, current.Privileges, x.account, x.database, statement)
			if err != nil || outcome.Encoded == nil {
				return err
			}
			if isSwapped, err := x.engine.watcher.SetPrivileges(x.ctx, current.PrivilegesVersion, outcome.Encoded); err != nil || isSwapped {
				return err
			}
		}
		return sqlerror.New(sqlerror.Retryable, "the accounts changed concurrently %d times; not applied, retry", maxSwapAttempts)
	})
}

func (x *execution) showGrants(statement *ast.ShowGrants) error {
	x.refreshCatalog()
	outcome, err := accounts.Run(x.ctx, x.snapshot.Catalog.Privileges, x.account, x.database, statement)
	if err != nil {
		return err
	}
	name := x.account
	if statement.For != nil {
		name = accounts.Name{User: statement.For.Name, Host: cmp.Or(statement.For.Host, "%")}
	}
	var rows [][]any
	for _, line := range outcome.Lines {
		rows = append(rows, []any{line})
	}
	return x.sendRelation(scalar.NewTable([]string{"Grants for " + name.User + "@" + name.Host}, rows))
}
