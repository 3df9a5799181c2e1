package accounts

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/syntax"
)

// DatabaseName is the read-only database that shows users and grants.
const DatabaseName = "mysql"

// ShowGrants returns the account that statement names, and the GRANT statements that describe it.
func (a *Accounts) ShowGrants(caller Identity, statement *syntax.ShowGrants) (name Name, lines []string, err error) {
	name = caller.resolveName(statement.Name)
	if name != caller.Name || !a.exists(caller) {
		if err := a.GetGrants(caller).Check(DatabaseName, "", PrivilegeSelect); err != nil {
			return name, nil, err
		}
	}
	account := a.getAccount(name)
	if account == nil {
		return name, nil, sqlerror.New(sqlerror.NoSuchGrant, "There is no such grant defined for user %s", name)
	}
	var roles []Name
	for _, role := range statement.Roles {
		if roles = append(roles, Name(role)); findRole(account, Name(role)) < 0 {
			return name, nil, sqlerror.New(sqlerror.RoleNotGranted, "%s is not granted to %s", Name(role), name)
		}
	}
	if statement.Name == (syntax.AccountName{}) && len(roles) == 0 {
		roles = []Name{name} // The session's own list includes all of its roles.
	}
	grants := a.collectGrants(name, roles...)
	grants.addPrivileges(account)
	return name, slices.Concat(grants.formatPrivileges(), formatRoles(account, false), formatRoles(account, true)), nil
}

func (g *Grants) formatPrivileges() (lines []string) {
	targets := append(slices.Collect(maps.Keys(g.privileges)), object{})
	slices.SortFunc(targets, func(left, right object) int {
		return cmp.Or(cmp.Compare(right.getAllPrivileges(), left.getAllPrivileges()),
			cmp.Compare(left.database, right.database), cmp.Compare(left.table, right.table))
	})
	for _, target := range slices.Compact(targets) {
		privileges := g.privileges[target] &^ privilegeGrantOption
		list, suffix := privileges.String(), ""
		if privileges == target.getAllPrivileges() {
			list = "ALL PRIVILEGES"
		}
		if privileges != g.privileges[target] {
			suffix = " WITH GRANT OPTION"
		}
		lines = append(lines, fmt.Sprintf("GRANT %s ON %s TO %s%s", list, target, g.name.quote(), suffix))
	}
	return lines
}

// formatRoles returns one line, or none if no role matches hasAdminOption.
func formatRoles(account *protocol.Account, hasAdminOption bool) []string {
	var names []string
	for _, role := range account.Roles {
		if role.AdminOption == hasAdminOption {
			names = append(names, getRoleName(role).quote())
		}
	}
	if len(names) == 0 {
		return nil
	}
	slices.Sort(names)
	line := "GRANT " + strings.Join(names, ",") + " TO " + getName(account).quote()
	if hasAdminOption {
		line += " WITH ADMIN OPTION"
	}
	return []string{line}
}

// ReadTable returns a table of the mysql database. columnNames is nil if there is no such table.
func (a *Accounts) ReadTable(name string) (columnNames []string, rows [][]any) {
	var describe func(*protocol.Account) [][]any
	switch strings.ToLower(name) {
	case "user":
		columnNames, describe = slices.Concat([]string{"Host", "User"}, listFlagColumns(globalPrivileges),
			strings.Fields("ssl_type plugin authentication_string password_expired account_locked max_user_connections max_statement_time max_store_share")), describeUser
	case "db":
		columnNames = append([]string{"Host", "Db", "User"}, listFlagColumns(databasePrivileges)...)
		describe = describeDatabaseGrants
	case "tables_priv":
		columnNames, describe = strings.Fields("Host Db User Table_name Table_priv Column_priv"), describeTableGrants
	case "role_edges":
		columnNames, describe = strings.Fields("FROM_HOST FROM_USER TO_HOST TO_USER WITH_ADMIN_OPTION"), describeRoles
	case "columns_priv":
		return strings.Fields("Host Db User Table_name Column_name Column_priv"), nil
	case "procs_priv":
		return strings.Fields("Host Db User Routine_name Routine_type Proc_priv"), nil
	case "global_grants":
		return strings.Fields("USER HOST PRIV WITH_GRANT_OPTION"), nil
	default:
		return nil, nil
	}
	for _, account := range a.sorted {
		rows = append(rows, describe(account)...)
	}
	return columnNames, rows
}

func listFlagColumns(all Privilege) (names []string) {
	for _, bit := range (all | privilegeGrantOption).listBits() {
		names = append(names, privilegeNames[bit].column+"_priv")
	}
	return names
}

func appendFlags(row []any, all, held Privilege) []any {
	for _, bit := range (all | privilegeGrantOption).listBits() {
		row = append(row, formatFlag(held&(1<<bit) != 0))
	}
	return row
}

func formatFlag(isSet bool) string {
	if isSet {
		return "Y"
	}
	return "N"
}

func describeUser(account *protocol.Account) [][]any {
	row := appendFlags([]any{account.Host, account.User}, globalPrivileges, getPrivileges(account, object{}))
	hash := formatPasswordHash(account.PasswordHash)
	return [][]any{append(row, "", nativePasswordPlugin, hash, "N", formatFlag(account.Locked),
		uint64(account.Limits.GetMaxConnectionCount()), float64(account.Limits.GetMaxStatementMicroseconds())/1e6, uint64(account.Limits.GetMaxStorePercent()))}
}

func describeDatabaseGrants(account *protocol.Account) (rows [][]any) {
	for _, grant := range account.Grants {
		if grant.Database != "" && grant.Table == "" {
			row := []any{account.Host, grant.Database, account.User}
			rows = append(rows, appendFlags(row, databasePrivileges, Privilege(grant.Privileges)))
		}
	}
	return rows
}

func describeTableGrants(account *protocol.Account) (rows [][]any) {
	for _, grant := range account.Grants {
		if grant.Table != "" {
			rows = append(rows, []any{account.Host, grant.Database, account.User, grant.Table, formatTablePrivileges(grant), ""})
		}
	}
	return rows
}

func formatTablePrivileges(grant *protocol.PrivilegeGrant) string {
	var names []string
	for _, bit := range Privilege(grant.Privileges).listBits() {
		names = append(names, strings.ReplaceAll(privilegeNames[bit].column, "_", " "))
	}
	return strings.Join(names, ",")
}

func describeRoles(account *protocol.Account) (rows [][]any) {
	for _, role := range account.Roles {
		rows = append(rows, []any{role.Host, role.User, account.Host, account.User, formatFlag(role.AdminOption)})
	}
	return rows
}
