package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
)

// minPresplitCount is the least number of partitions worth creating up front.
// Smaller groups start with the cluster's default and split as they fill.
const minPresplitCount = 16

// maxPresplitCountPerStore keeps a table within the initial replicas that the controller allows on a store.
const maxPresplitCountPerStore = 1024

// restoredTable is a table of the backup and its counterpart in the cluster, which has other ids.
type restoredTable struct{ source, target *rowcodec.Schema }

// Restore loads the backup in config.Directory into a cluster that has no
// tables, reads every row back, and then replaces the users and grants.
func Restore(ctx context.Context, config Config) (Summary, error) {
	manifest, err := Verify(ctx, config.Directory)
	if err != nil {
		return Summary{}, err
	}
	for position, table := range manifest.Catalog.Tables { // The rows may violate what a running ALTER TABLE was adding.
		manifest.Catalog.Tables[position] = catalog.RevertTransition(table)
	}
	source, err := catalog.NewSnapshot(manifest.Catalog, nil)
	if err != nil {
		return Summary{}, fmt.Errorf("compile the backup's catalog: %w", err)
	}
	s := newSession(config)
	defer s.rows.Close()
	existing, err := s.getCatalog(ctx)
	if err != nil {
		return Summary{}, err
	}
	if len(existing.Tables) > 0 {
		return Summary{}, fmt.Errorf("the cluster already has %s, such as %s; nothing was changed, restore into a cluster without tables",
			english.Plural(len(existing.Tables), "table", ""), existing.Tables[0].FormatName())
	}
	if required, actual := clusterversion.Decode(manifest.Catalog.ClusterVersion), clusterversion.Decode(existing.ClusterVersion); actual < required {
		return Summary{}, fmt.Errorf("the backup needs cluster version %d and the cluster has version %d; nothing was changed, finish its upgrade first", required, actual)
	}
	if clusterversion.Decode(existing.ClusterVersion) >= clusterversion.V4 {
		catalog.MarkUnknownKeyNames(manifest.Catalog)
	}
	if err := s.restoreInto(ctx, manifest, source, existing); err != nil {
		return Summary{}, fmt.Errorf("%w; the restore is incomplete: drop its databases before you try again", err)
	}
	return Summarize(manifest), nil
}

func (s *session) restoreInto(ctx context.Context, manifest *protocol.BackupManifest, source *catalog.Snapshot, existing *protocol.Catalog) error {
	if err := s.createNamespaces(ctx, manifest.Catalog, existing); err != nil {
		return err
	}
	tables, err := s.createTables(ctx, manifest, source)
	if err != nil {
		return err
	}
	if err := s.processRows(ctx, "loading", manifest, tables, s.loadBatch); err != nil {
		return err
	}
	if err := s.processRows(ctx, "verifying", manifest, tables, s.verifyBatch); err != nil {
		return err
	}
	for tableID, table := range tables {
		if err := s.verifyRowCount(ctx, table.target, manifest.RowCounts[tableID]); err != nil {
			return err
		}
	}
	return s.restorePrivileges(ctx, manifest.Catalog)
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

// createTables returns the created tables by their ids in the backup.
func (s *session) createTables(ctx context.Context, manifest *protocol.BackupManifest, source *catalog.Snapshot) (map[uint32]restoredTable, error) {
	status, err := s.Controller.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	groupBytes := map[uint32]uint64{}
	for _, file := range manifest.Files {
		groupBytes[file.GroupId] += file.SizeBytes
	}
	firstTables := map[uint32]*protocol.Table{} // By the ids of the backup's groups.
	for _, table := range manifest.Catalog.Tables {
		request := &protocol.CreateTable{Table: table.CloneVT(), AutoIncrementStart: manifest.NextAutoIncrements[table.Id]}
		if group := source.GetGroupByID(table.GroupId); !group.GetImplicit() {
			request.GroupName = group.GetName()
		} else if first := firstTables[group.Id]; first == nil {
			firstTables[group.Id] = table
		} else if request.GroupName, err = s.findGroupName(ctx, first); err != nil {
			return nil, err
		}
		halfFullCount := 2 * groupBytes[table.GroupId] / max(1, status.Settings.GetMaxPartitionBytes())
		if halfFullCount >= max(minPresplitCount, 4*uint64(len(status.Stores))) {
			request.PartitionCount = uint32(min(halfFullCount, maxPresplitCountPerStore*uint64(len(status.Stores)), 1<<16))
		}
		change := &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_CreateTable{CreateTable: request}}
		if err := s.changeSchema(ctx, "table "+table.FormatName(), change); err != nil {
			return nil, fmt.Errorf("create table %s: %w", table.FormatName(), err)
		}
	}
	definition, err := s.getCatalog(ctx)
	if err != nil {
		return nil, err
	}
	target, err := catalog.NewSnapshot(definition, nil)
	if err != nil {
		return nil, err
	}
	tables := map[uint32]restoredTable{}
	for _, table := range manifest.Catalog.Tables {
		restored := restoredTable{source: source.GetTableByID(table.Id), target: target.GetTable(table.Database, table.Name)}
		if restored.target == nil || len(restored.target.Columns) != len(table.Columns) {
			return nil, fmt.Errorf("table %s was changed during the restore", table.FormatName())
		}
		tables[table.Id] = restored
	}
	return tables, nil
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
