package accounts

// HadPrivileges reports whether the account of later had in a every privilege that later gives on a table.
func (a *Accounts) HadPrivileges(later *Grants, database, table string) bool {
	target, earlier := newObject(database, table), a.FindGrants(later.name)
	if earlier == nil {
		earlier = &Grants{}
	}
	return later.getEffective(target)&^earlier.getEffective(target) == 0
}
