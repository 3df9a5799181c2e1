package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/kv/ingest"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
)

// minPresplitCount is the least number of partitions worth creating up front.
// Smaller groups start with the cluster's default and split as they fill.
const minPresplitCount = 16

// maxPresplitCountPerStore keeps a table within the initial replicas that the controller allows on a store.
const maxPresplitCountPerStore = 1024

// Restore loads the backup in config.Directory into a cluster that has no
// tables, or only those of an interrupted restore of that backup, and then replaces the users and grants.
func Restore(ctx context.Context, config Config) (Summary, error) {
	manifest, err := Verify(ctx, config.Directory)
	if err != nil {
		return Summary{}, err
	}
	s := newSession(config)
	defer s.rows.Close()
	var units []rowUnit
	for _, file := range manifest.Files {
		units = append(units, rowUnit{name: file.Name, read: func(_ context.Context, visit func(tableID uint32, row []byte) error) error {
			return ReadDataFile(config.Directory, file, visit)
		}})
	}
	err = s.restoreCluster(ctx, manifest, units)
	return Summarize(manifest), err
}

// restoreCluster creates the catalog of manifest, whose files give only the sizes of the groups, and loads units.
func (s *session) restoreCluster(ctx context.Context, manifest *protocol.BackupManifest, units []rowUnit) error {
	loadID := getLoadID(manifest)
	for position, table := range manifest.Catalog.Tables { // The rows may violate what a running ALTER TABLE was adding.
		manifest.Catalog.Tables[position] = catalog.RevertTransition(table)
	}
	source, err := catalog.NewSnapshot(manifest.Catalog, nil)
	if err != nil {
		return fmt.Errorf("compile the backup's catalog: %w", err)
	}
	existing, err := s.getCatalog(ctx)
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(existing.Tables, func(table *protocol.Table) bool { return table.LoadId != loadID }); index >= 0 {
		return fmt.Errorf("the cluster already has %s, such as %s; nothing was changed, restore into a cluster without tables",
			english.Plural(len(existing.Tables), "table", ""), existing.Tables[index].FormatName())
	}
	if err := ingest.CheckClusterVersion(existing); err != nil {
		return fmt.Errorf("%w; nothing was changed", err)
	}
	catalog.MarkUnknownKeyNames(manifest.Catalog)
	if err := s.restoreInto(ctx, manifest, source, existing, loadID, units); err != nil {
		return fmt.Errorf("%w; the restore is incomplete: run it again, or drop its databases", err)
	}
	return nil
}

// getLoadID is the same in each restore of one backup.
func getLoadID(manifest *protocol.BackupManifest) uint64 { return uint64(manifest.UnixNanoseconds) | 1 }

func (s *session) restoreInto(
	ctx context.Context, manifest *protocol.BackupManifest, source *catalog.Snapshot, existing *protocol.Catalog, loadID uint64, units []rowUnit,
) error {
	if len(existing.Tables) == 0 {
		if err := s.createNamespaces(ctx, manifest.Catalog, existing); err != nil {
			return err
		}
	}
	target, tables, err := s.createTables(ctx, manifest, source, existing, loadID)
	if err != nil {
		return err
	}
	counts, err := s.loadTables(ctx, target, tables, units)
	if err != nil {
		return err
	}
	for tableID, expected := range manifest.RowCounts {
		if table := tables[tableID]; table != nil && counts[table.Table.Id] != expected {
			return fmt.Errorf("the files have %d rows of %s and the manifest has %d", counts[table.Table.Id], table.Table.FormatName(), expected)
		}
	}
	// The publication comes last, because only a restore whose tables are still being loaded can be repeated.
	if err := s.restorePrivileges(ctx, manifest.Catalog); err != nil {
		return err
	}
	return s.publishTables(ctx, tables)
}

// changeSchema runs a request that creates subject, and reports its wait: the controller's job waits for the stores without a timeout.
func (s *session) changeSchema(ctx context.Context, subject string, request *protocol.ChangeSchemaRequest) error {
	defer repeatUntilStopped(ctx, waitReportInterval, func(ctx context.Context) {
		if s.OnWait == nil {
			return
		}
		statusContext, cancel := context.WithTimeout(ctx, waitReportInterval)
		defer cancel()
		status, err := s.Controller.GetStatus(statusContext)
		var downIDs []uint64
		for _, store := range status.GetStores() {
			if store.State == protocol.StoreState_STORE_DOWN || store.State == protocol.StoreState_STORE_DEAD {
				downIDs = append(downIDs, store.StoreId)
			}
		}
		message := "waiting for the cluster to create " + subject
		if err != nil {
			message += ": " + err.Error()
		} else if len(downIDs) > 0 {
			message += "; stores that are down: " + protocol.FormatIDs(downIDs)
		}
		if ctx.Err() == nil {
			s.OnWait(message)
		}
	})()
	return s.Controller.ChangeSchema(ctx, request)
}

// createNamespaces creates the databases and the named table groups, replacing empty ones.
func (s *session) createNamespaces(ctx context.Context, source, existing *protocol.Catalog) error {
	current, err := catalog.NewSnapshot(existing, nil)
	if err != nil {
		return err
	}
	var requests []*protocol.ChangeSchemaRequest
	for _, database := range source.Databases {
		if current.GetDatabase(database.Name) != nil {
			requests = append(requests, &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_DropDatabase{DropDatabase: database.Name}})
		}
		requests = append(requests, &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_CreateDatabase{CreateDatabase: database}})
	}
	for _, group := range source.Groups {
		if group.Implicit {
			continue
		}
		if group.Layout == nil {
			group = &protocol.TableGroup{Name: group.Name, Layout: &protocol.KeyLayout{LastHashBits: group.RequestedLastHashBits}}
		}
		if current.GetGroup(group.Name) != nil {
			requests = append(requests, &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_DropTableGroup{DropTableGroup: group.Name}})
		}
		requests = append(requests, &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_CreateTableGroup{CreateTableGroup: group}})
	}
	for _, request := range requests {
		if err := s.changeSchema(ctx, "databases and table groups", request); err != nil {
			return fmt.Errorf("create databases and table groups: %w", err)
		}
	}
	return nil
}

// createTables creates the tables that existing lacks, with loadID, and returns the catalog that has them.
// It omits those that were being loaded at the time of the backup.
func (s *session) createTables(
	ctx context.Context, manifest *protocol.BackupManifest, source *catalog.Snapshot, existing *protocol.Catalog, loadID uint64,
) (*catalog.Snapshot, restoredTables, error) {
	status, err := s.Controller.GetStatus(ctx)
	if err != nil {
		return nil, nil, err
	}
	groupBytes := map[uint32]uint64{}
	for _, file := range manifest.Files {
		groupBytes[file.GroupId] += file.SizeBytes
	}
	firstTables := map[uint32]*protocol.Table{} // By the ids of the backup's groups.
	for _, table := range manifest.Catalog.Tables {
		if table.LoadId != 0 {
			continue
		}
		request := &protocol.CreateTable{Table: table.CloneVT(), AutoIncrementStart: manifest.NextAutoIncrements[table.Id]}
		request.Table.LoadId = loadID
		if group := source.GetGroupByID(table.GroupId); !group.GetImplicit() {
			request.GroupName = group.GetName()
		} else if first := firstTables[group.Id]; first == nil {
			firstTables[group.Id] = table
		} else if request.GroupName, err = s.findGroupName(ctx, first); err != nil {
			return nil, nil, err
		}
		if slices.ContainsFunc(existing.Tables, func(other *protocol.Table) bool { return other.FormatName() == table.FormatName() }) {
			continue
		}
		halfFullCount := 2 * groupBytes[table.GroupId] / max(1, status.Settings.GetMaxPartitionBytes())
		if halfFullCount >= max(minPresplitCount, 4*uint64(len(status.Stores))) {
			request.PartitionCount = uint32(min(halfFullCount, maxPresplitCountPerStore*uint64(len(status.Stores)), 1<<16))
		}
		change := &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_CreateTable{CreateTable: request}}
		if err := s.changeSchema(ctx, "table "+table.FormatName(), change); err != nil {
			return nil, nil, fmt.Errorf("create table %s: %w", table.FormatName(), err)
		}
	}
	definition, err := s.getCatalog(ctx)
	if err != nil {
		return nil, nil, err
	}
	target, err := catalog.NewSnapshot(definition, nil)
	if err != nil {
		return nil, nil, err
	}
	tables := restoredTables{}
	for _, table := range manifest.Catalog.Tables {
		if tables[table.Id] = nil; table.LoadId != 0 {
			continue
		}
		restored := target.GetTable(table.Database, table.Name)
		if tables[table.Id] = restored; restored == nil || restored.Table.LoadId != loadID {
			return nil, nil, fmt.Errorf("table %s was changed during the restore", table.FormatName())
		}
	}
	return target, tables, nil
}

// findGroupName returns the name that the cluster has generated for the group of a restored table.
func (s *session) findGroupName(ctx context.Context, table *protocol.Table) (string, error) {
	definition, err := s.getCatalog(ctx)
	if err != nil {
		return "", err
	}
	for _, restored := range definition.Tables {
		isGroup := func(group *protocol.TableGroup) bool { return group.Id == restored.GroupId }
		if restored.Database == table.Database && restored.Name == table.Name {
			return definition.Groups[slices.IndexFunc(definition.Groups, isGroup)].Name, nil
		}
	}
	return "", fmt.Errorf("table %s was changed during the restore", table.FormatName())
}

func (s *session) restorePrivileges(ctx context.Context, saved *protocol.Catalog) error {
	// A cluster that never changed its users has none stored.
	for isDone := len(saved.Privileges) == 0; !isDone; {
		watcher, err := s.Controller.StartWatcher(ctx, controlclient.WatcherConfig{})
		if err != nil {
			return err
		}
		current := watcher.Get().Catalog
		restored, err := accounts.KeepRootPassword(saved, current)
		if err == nil {
			isDone, err = watcher.SetPrivileges(ctx, current.PrivilegesVersion, restored)
		}
		if watcher.Close(); err != nil {
			return fmt.Errorf("restore users and grants: %w", err)
		}
	}
	return nil
}
