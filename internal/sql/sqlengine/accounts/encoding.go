package accounts

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// formatHeader precedes a protocol.AccountList. Read as the first format, it is an
// offset beyond any catalog, so the two formats cannot be confused.
const formatHeader = "hotsplit accounts 2\n"

// Encode returns the accounts in the current format.
func (a *Accounts) Encode() ([]byte, error) {
	encoded, err := (&protocol.AccountList{Accounts: a.sorted, GlobalVariables: a.globalVariables}).MarshalVT()
	return append([]byte(formatHeader), encoded...), err
}

// Decode parses the accounts of catalog, in any format.
func Decode(catalog *protocol.Catalog) (_ *Accounts, err error) {
	var list protocol.AccountList
	if content, isCurrent := bytes.CutPrefix(catalog.Privileges, []byte(formatHeader)); isCurrent {
		err = list.UnmarshalVT(content)
	} else {
		list.Accounts, err = decodeFirstFormat(catalog.Privileges)
		// A subnet matched no login at cluster version 1, and must not begin to. Version 2 has activated it.
		if catalog.SkippedVersion_2 || clusterversion.Decode(catalog.ClusterVersion) < clusterversion.V2 {
			for _, account := range list.Accounts {
				account.IsDormant = parseSubnet(account.Host).IsValid()
				account.Locked = account.Locked || account.IsDormant
			}
		}
	}
	if err != nil {
		return nil, fmt.Errorf("decode accounts: %w", err)
	}
	decoded := &Accounts{globalVariables: list.GlobalVariables}
	for _, account := range list.Accounts {
		decoded.addAccount(account)
	}
	decoded.removeDanglingRoles()
	return decoded, nil
}

// KeepRootPassword returns the accounts of restored, with the root accounts of current if restored
// has a root without a password. A restore must not unprotect a cluster.
func KeepRootPassword(restored, current *protocol.Catalog) ([]byte, error) {
	result, restoredErr := Decode(restored)
	existing, currentErr := Decode(current)
	if err := errors.Join(restoredErr, currentErr); err != nil {
		return nil, err
	}
	kept := existing.listAccountsOfUser(rootUser)
	if _, isUnprotected := result.FindUnprotectedRoot(); isUnprotected && len(kept) > 0 {
		result.sorted = slices.DeleteFunc(result.sorted, func(account *protocol.Account) bool {
			return account.User == rootUser
		})
		for _, account := range kept {
			result.addAccount(account)
		}
		result.removeDanglingRoles()
	}
	return result.Encode()
}
