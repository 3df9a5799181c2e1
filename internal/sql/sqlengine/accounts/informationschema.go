package accounts

import (
	"maps"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// namedRow maps column names to values. It may have more columns than its table.
type namedRow = map[string]any

// privilegesByTableName holds what ALL means at the level that a table of information_schema describes.
var privilegesByTableName = map[string]Privilege{
	"user_privileges": globalPrivileges, "schema_privileges": databasePrivileges, "table_privileges": tablePrivileges,
}

// ReadInformationSchemaTable returns the rows that viewer may see of a table about users, privileges or roles.
func (a *Accounts) ReadInformationSchemaTable(name string, viewer *Grants) (rows []map[string]any, found bool) {
	switch name {
	case "user_privileges", "schema_privileges", "table_privileges":
		for _, account := range a.listVisibleAccounts(viewer) {
			rows = append(rows, describePrivileges(account, privilegesByTableName[name])...)
		}
	case "user_attributes":
		for _, account := range a.listVisibleAccounts(viewer) {
			rows = append(rows, namedRow{"USER": account.User, "HOST": account.Host})
		}
	case "applicable_roles", "administrable_role_authorizations", "enabled_roles":
		for _, grantee := range a.listWithRoles(viewer.name) {
			isDirect := getName(grantee) == viewer.name
			for _, role := range grantee.Roles {
				if name == "enabled_roles" && !isDirect || name == "administrable_role_authorizations" && !role.AdminOption {
					continue
				}
				rows = append(rows, namedRow{
					"USER": viewer.name.User, "HOST": viewer.name.Host, "GRANTEE": grantee.User, "GRANTEE_HOST": grantee.Host,
					"ROLE_NAME": role.User, "ROLE_HOST": role.Host, "IS_GRANTABLE": formatYesOrNo(role.AdminOption),
					"IS_DEFAULT": formatYesOrNo(isDirect), "IS_MANDATORY": "NO",
				})
			}
		}
	case "role_table_grants":
		for _, role := range a.listWithRoles(viewer.name) {
			if getName(role) != viewer.name {
				rows = append(rows, describeRoleTableGrants(role)...)
			}
		}
	default:
		return nil, false
	}
	return rows, true
}

func (a *Accounts) listVisibleAccounts(viewer *Grants) []*protocol.Account {
	seesAll := viewer.Check(DatabaseName, "", PrivilegeSelect) == nil
	return slices.DeleteFunc(slices.Clone(a.sorted), func(account *protocol.Account) bool { return !seesAll && getName(account) != viewer.name })
}

// describePrivileges returns a row for each privilege of account at the level at which ALL means all.
func describePrivileges(account *protocol.Account, all Privilege) (rows []namedRow) {
	grants := account.Grants
	if all == globalPrivileges {
		grants = []*protocol.PrivilegeGrant{{Privileges: uint32(getPrivileges(account, object{}))}}
	}
	for _, grant := range grants {
		if getObject(grant).getAllPrivileges() != all {
			continue
		}
		row := describeGrant(grant)
		for keyword := range strings.SplitSeq((Privilege(grant.Privileges) &^ privilegeGrantOption).String(), ", ") {
			row["GRANTEE"], row["PRIVILEGE_TYPE"] = getName(account).String(), keyword
			rows = append(rows, maps.Clone(row))
		}
	}
	return rows
}

func describeRoleTableGrants(role *protocol.Account) (rows []namedRow) {
	for _, grant := range role.Grants {
		if grant.Table != "" {
			row := describeGrant(grant)
			row["GRANTEE"], row["GRANTEE_HOST"], row["PRIVILEGE_TYPE"] = role.User, role.Host, formatTablePrivileges(grant)
			rows = append(rows, row)
		}
	}
	return rows
}

func describeGrant(grant *protocol.PrivilegeGrant) namedRow {
	return namedRow{
		"TABLE_CATALOG": "def", "TABLE_SCHEMA": grant.Database, "TABLE_NAME": grant.Table,
		"IS_GRANTABLE": formatYesOrNo(Privilege(grant.Privileges)&privilegeGrantOption != 0),
	}
}

func formatYesOrNo(isSet bool) string {
	if isSet {
		return "YES"
	}
	return "NO"
}
