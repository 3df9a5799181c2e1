package sqlengine

import (
	"cmp"
	"fmt"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
)

// Privileges are always the router's newest, while definitions can be those of an earlier snapshot.
//
// Invariant: a grant on a name gives no access to a definition that the name had only before the grant.

// checkGrantedDefinition follows a privilege check of grants for a table or view of x.snapshot.
func (x *execution) checkGrantedDefinition(grants *accounts.Grants, database, name string) error {
	latest, planned := x.engine.watcher.Get(), x.snapshot.Catalog
	if latest.Catalog.PrivilegesVersion == planned.PrivilegesVersion || !isRedefined(x.snapshot, latest, database, name) {
		return nil
	}
	if x.plannedAccounts.version != planned.PrivilegesVersion {
		decoded, err := accounts.Decode(planned)
		if err != nil {
			return err
		}
		x.plannedAccounts = accountsVersion{Accounts: decoded, version: planned.PrivilegesVersion}
	}
	switch {
	case x.plannedAccounts.HadPrivileges(grants, database, name):
		return nil
	case x.hasFixedCatalog():
		return sqlerror.New(sqlerror.TableDefinitionChanged,
			"a definition and the privileges on it have changed since the start of this snapshot; retry the transaction")
	}
	return fmt.Errorf("a definition and the privileges on it have changed: %w", kvclient.ErrStaleSchema)
}

// checkGrantedDefinitions precedes a query of the metadata.
func (x *execution) checkGrantedDefinitions() (err error) {
	grants, planned := x.getGrants(), x.snapshot.Catalog
	if x.engine.watcher.Get().Catalog.PrivilegesVersion == planned.PrivilegesVersion {
		return nil
	}
	for _, table := range planned.Tables {
		err = cmp.Or(err, x.checkGrantedDefinition(grants, table.Database, table.Name))
	}
	for _, database := range planned.Databases {
		for _, view := range database.Views {
			err = cmp.Or(err, x.checkGrantedDefinition(grants, database.Name, view.Name))
		}
	}
	return err
}

// isRedefined reports whether name has a definition in earlier that it lacks in later.
func isRedefined(earlier, later *catalog.Snapshot, database, name string) bool {
	if view := earlier.GetView(database, name); view != nil {
		return !view.EqualVT(later.GetView(database, name))
	}
	previous, current := earlier.GetTable(database, name), later.GetTable(database, name)
	if previous == nil || current == nil {
		return previous != nil
	}
	return previous.Table.Id != current.Table.Id ||
		previous.Table.Version != current.Table.Version && !getSQLDefinition(previous.Table).EqualVT(getSQLDefinition(current.Table))
}

// hasFixedCatalog reports whether the statement resolves names as at the start of a consistent snapshot.
func (x *execution) hasFixedCatalog() bool { return x.usesSnapshotCatalog && x.hasConsistentSnapshot() }
