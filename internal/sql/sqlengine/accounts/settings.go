package accounts

import (
	"cmp"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// GetLimits returns nil limits for an account that never had any. The caller must not change them.
func (a *Accounts) GetLimits(identity Identity) (limits *protocol.AccountLimits, exists bool) {
	if !a.exists(identity) {
		return nil, false
	}
	return a.getAccount(identity.Name).Limits, true
}

// ListGlobalVariables returns the results of SET GLOBAL. The caller must not change them.
func (a *Accounts) ListGlobalVariables() []*protocol.GlobalVariable { return a.globalVariables }

// ChangesSessionSettings reports whether statement sets account limits or global variables.
func ChangesSessionSettings(statement syntax.AccountStatement) bool {
	switch statement := statement.(type) {
	case *syntax.CreateAccounts:
		return statement.Limits != syntax.AccountLimits{}
	case *syntax.AlterAccounts:
		return statement.Limits != syntax.AccountLimits{}
	case *syntax.SetGlobalVariables:
		return true
	}
	return false
}

func setLimits(account *protocol.Account, limits syntax.AccountLimits) {
	if limits == (syntax.AccountLimits{}) {
		return
	}
	old := cmp.Or(account.Limits, &protocol.AccountLimits{})
	account.Limits = &protocol.AccountLimits{
		MaxConnectionCount:       *cmp.Or(limits.MaxConnectionCount, &old.MaxConnectionCount),
		MaxStatementMicroseconds: *cmp.Or(limits.MaxStatementMicroseconds, &old.MaxStatementMicroseconds),
		MaxStorePercent:          *cmp.Or(limits.MaxStorePercent, &old.MaxStorePercent),
	}
}

func (c *change) setGlobalVariables(statement *syntax.SetGlobalVariables) error {
	c.globalVariables = slices.DeleteFunc(c.globalVariables, func(variable *protocol.GlobalVariable) bool {
		_, isAssigned := statement.Values[variable.Name]
		return isAssigned
	})
	for name, value := range statement.Values {
		if value != nil {
			c.globalVariables = append(c.globalVariables, &protocol.GlobalVariable{Name: name, Value: *value})
		}
	}
	slices.SortFunc(c.globalVariables, func(left, right *protocol.GlobalVariable) int { return cmp.Compare(left.Name, right.Name) })
	return c.callerGrants.Check("", "", PrivilegeSuper)
}
