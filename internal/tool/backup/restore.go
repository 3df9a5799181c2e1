package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/kv/archive"
	"github.com/hotsplit/hotsplit/internal/kv/ingest"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/accounts"
)

// Restore loads the backup in config.Directory into a cluster that has no
// tables, or only those of an interrupted restore of that backup, and then replaces the users and grants.
func Restore(ctx context.Context, config Config) (Summary, error) {
	manifest, err := Verify(ctx, config.Directory)
	if err != nil {
		return Summary{}, err
	}
	s := newSession(config)
	defer s.rows.Close()
	job := &restoreJob{
		catalog: manifest.Catalog, nextAutoIncrements: manifest.NextAutoIncrements, rowCounts: manifest.RowCounts,
		groupBytes: map[uint32]uint64{}, loadID: uint64(manifest.UnixNanoseconds) | 1,
	}
	for position, table := range job.catalog.Tables { // The rows may violate what a running ALTER TABLE was adding.
		job.catalog.Tables[position] = catalog.RevertTransition(table)
	}
	catalog.MarkUnknownKeyNames(job.catalog)
	omitTemporaryTables(job.catalog)
	for _, file := range manifest.Files {
		job.groupBytes[file.GroupId] += file.SizeBytes
		job.units = append(job.units, rowUnit{name: file.Name, read: func(_ context.Context, visit func(tableID uint32, row []byte) error) error {
			return ReadDataFile(config.Directory, file, visit)
		}})
	}
	return Summarize(manifest), s.runRestore(ctx, job)
}

// omitTemporaryTables marks those of a backup below cluster version 5 as being loaded, which a restore skips.
// Nothing could drop them after an interrupted restore.
func omitTemporaryTables(definition *protocol.Catalog) {
	for _, table := range definition.Tables {
		if catalog.IsTemporaryName(table.Name) {
			table.LoadId = 1
		}
	}
}

// restoreJob is what one process restores. Its ids are those of the backup.
type restoreJob struct {
	catalog            *protocol.Catalog
	nextAutoIncrements map[uint32]uint64
	rowCounts          map[uint32]uint64 // Nil if they are unknown.
	groupBytes         map[uint32]uint64
	units              []rowUnit
	// loadID is the same in each process and each attempt of one restore.
	loadID uint64
	// isPartial adds the tables to a cluster in use, and keeps its databases, table groups and accounts.
	isPartial  bool
	shareIndex int
	shares     archive.SharedRestore // Used only with a ShareCount above 1.
}

// checkTarget returns the cluster's catalog, or the reason why it cannot take job.
func (s *session) checkTarget(ctx context.Context, job *restoreJob) (*catalog.Snapshot, error) {
	existing, err := s.loadSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	// Older stores refuse a definition with a field that they do not know, or stop at it.
	if required, current := job.catalog.ClusterVersion, existing.Catalog.ClusterVersion; required > current {
		return nil, fmt.Errorf("the backup has cluster version %d and the cluster has version %d; finish its upgrade first", required, current)
	}
	isForeign := func(table *protocol.Table) bool { return table.LoadId != job.loadID }
	if tables := existing.Permanent.Tables; job.isPartial {
		table := job.catalog.Tables[0]
		if other := existing.GetTable(table.Database, table.Name); other != nil && isForeign(other.Table) && other.Table.LoadId != 0 {
			return nil, newUnfinishedRestoreError(other.Table)
		} else if other != nil && isForeign(other.Table) || existing.GetView(table.Database, table.Name) != nil {
			return nil, fmt.Errorf("the cluster already has the table %s; choose another name with --into", table.FormatName())
		}
	} else if index := slices.IndexFunc(tables, isForeign); index >= 0 && tables[index].LoadId != 0 {
		return nil, newUnfinishedRestoreError(tables[index])
	} else if index >= 0 {
		return nil, fmt.Errorf("the cluster already has %s, such as %s; restore into a cluster without tables",
			english.Plural(len(tables), "table", ""), tables[index].FormatName())
	}
	return existing, nil
}

func newUnfinishedRestoreError(table *protocol.Table) error {
	return fmt.Errorf("the cluster already has the table %s of an unfinished restore with another source or time; "+
		"repeat that restore with its --as-of, or drop the table", table.FormatName())
}

func (s *session) runRestore(ctx context.Context, job *restoreJob) error {
	source, err := catalog.NewSnapshot(job.catalog, nil)
	if err != nil {
		return fmt.Errorf("compile the backup's catalog: %w", err)
	}
	existing, err := s.checkTarget(ctx, job)
	if err != nil {
		return fmt.Errorf("%w; nothing was changed", err)
	}
	if job.shareIndex > 0 {
		err = s.loadLaterShare(ctx, job)
	} else {
		err = s.restoreTables(ctx, job, source, existing)
	}
	if errors.Is(err, ingest.ErrTableChanged) {
		if current, loadErr := s.loadSnapshot(ctx); loadErr == nil {
			_, changeErr := s.newTableLoad(job, current)
			err = cmp.Or(changeErr, err)
		}
	}
	if errors.Is(err, errOmittedForeignKey) || errors.Is(err, errTableInUse) {
		return err
	} else if err != nil && job.isPartial {
		return fmt.Errorf("%w; the restore is incomplete: run it again, or drop %s", err, job.catalog.Tables[0].FormatName())
	} else if err != nil {
		return fmt.Errorf("%w; the restore is incomplete: run it again, or drop its databases", err)
	}
	return nil
}

func (s *session) restoreTables(ctx context.Context, job *restoreJob, source, existing *catalog.Snapshot) error {
	if job.isPartial || len(existing.Permanent.Tables) == 0 {
		if err := s.createNamespaces(ctx, job, existing); err != nil {
			return err
		}
	}
	if err := s.createTables(ctx, job, source, existing); err != nil {
		return err
	}
	if job.isPartial { // An interrupted attempt may have added some.
		if err := s.editForeignKeys(ctx, job, func([]*protocol.ForeignKey) []*protocol.ForeignKey { return nil }); err != nil {
			return err
		}
	}
	target, err := s.loadSnapshot(ctx)
	if err != nil {
		return err
	}
	load, err := s.newTableLoad(job, target)
	if err != nil {
		return err
	}
	counts, err := load.loadRows(ctx)
	if err == nil {
		err = load.addLaterShares(ctx, counts)
	}
	if err == nil {
		err = load.verifyCounts(ctx, counts)
	}
	if isResumed := job.isPartial && existing.GetTable(job.catalog.Tables[0].Database, job.catalog.Tables[0].Name) != nil; isResumed && hasExcessKeys(err) {
		return load.repeatInNewTable(ctx)
	}
	var omissions []error
	if err == nil && job.isPartial {
		load.addedKeyNames, omissions, err = s.addForeignKeys(ctx, job)
	} else if err == nil {
		err = load.restorePrivileges(ctx)
	}
	// The publication comes last, because only a restore whose tables are still being loaded can be repeated.
	if err == nil {
		err = load.publishTables(ctx)
	}
	if err == nil && job.shares.ShareCount > 1 && len(load.tables.listSchemas()) > 0 {
		_ = load.getShares().DeleteResults(ctx) // No later restore has the same table ids.
	}
	return cmp.Or(err, errors.Join(omissions...))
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
	request.SkipsForeignKeyChecks = request.GetAlterTable() == nil // A child may precede its parent.
	return s.Controller.ChangeSchema(ctx, request)
}

// changeSchemaIf is changeSchema that applies request only to a catalog that check has accepted.
// A process can stall for any time, while another one completes the restore and the tables come into use.
func (s *session) changeSchemaIf(ctx context.Context, subject string, request *protocol.ChangeSchemaRequest, check func(*catalog.Snapshot) error) (err error) {
	for {
		current, loadErr := s.loadSnapshot(ctx)
		if loadErr != nil || err != nil && current.GetVersion() == request.ExpectedCatalogVersion {
			return cmp.Or(loadErr, err)
		} else if err := check(current); err != nil {
			return err
		}
		request.ExpectedCatalogVersion = current.GetVersion()
		if err = s.changeSchema(ctx, subject, request); !sqlerror.HasCode(err, sqlerror.Retryable) {
			return err
		}
	}
}

func checkNoTables(current *catalog.Snapshot) error {
	if tables := current.Permanent.Tables; len(tables) > 0 {
		return newUsedClusterError(tables[0])
	}
	return nil
}

func newUsedClusterError(table *protocol.Table) error {
	return fmt.Errorf("a whole restore needs a cluster without tables, but table %s %w", table.FormatName(), errTableInUse)
}

// createObject is changeSchema that fails once a whole restore has been completed by another process. A partial one has only its name as a fence.
func (s *session) createObject(ctx context.Context, job *restoreJob, subject string, request *protocol.ChangeSchemaRequest) error {
	if job.isPartial {
		return s.changeSchema(ctx, subject, request)
	}
	return s.changeSchemaIf(ctx, subject, request, func(current *catalog.Snapshot) error {
		tables := current.Permanent.Tables
		// All tables are published at once, so one that is still being loaded shows that any usable one is unrelated.
		isLoading := slices.ContainsFunc(tables, func(table *protocol.Table) bool { return table.LoadId == job.loadID })
		if index := slices.IndexFunc(tables, func(table *protocol.Table) bool { return table.LoadId == 0 }); index >= 0 && !isLoading {
			return newUsedClusterError(tables[index])
		}
		return nil
	})
}

// createNamespaces creates the databases and the named table groups, replacing empty ones. A partial job creates only a missing database.
func (s *session) createNamespaces(ctx context.Context, job *restoreJob, current *catalog.Snapshot) error {
	var requests []*protocol.ChangeSchemaRequest
	for _, database := range job.catalog.Databases {
		if exists := current.GetDatabase(database.Name) != nil; exists && job.isPartial {
			continue
		} else if exists {
			requests = append(requests, &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_DropDatabase{DropDatabase: database.Name}})
		}
		requests = append(requests, &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_CreateDatabase{CreateDatabase: database}})
	}
	for _, group := range job.catalog.Groups {
		if group.Implicit || job.isPartial {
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
	const subject = "databases and table groups"
	for _, request := range requests {
		var err error
		if request.GetDropDatabase() != "" || request.GetDropTableGroup() != "" {
			err = s.changeSchemaIf(ctx, subject, request, checkNoTables)
		} else {
			err = s.createObject(ctx, job, subject, request)
		}
		if err != nil {
			return fmt.Errorf("create databases and table groups: %w", err)
		}
	}
	return nil
}

// createTables creates the tables that existing lacks, with the job's load id.
func (s *session) createTables(ctx context.Context, job *restoreJob, source, existing *catalog.Snapshot) error {
	status, err := s.Controller.GetStatus(ctx)
	if err != nil {
		return err
	}
	firstTables := map[uint32]*protocol.Table{} // By the ids of the backup's groups.
	for _, table := range job.catalog.Tables {
		if table.LoadId != 0 {
			continue
		}
		request := &protocol.CreateTable{Table: table.CloneVT(), AutoIncrementStart: job.nextAutoIncrements[table.Id]}
		if request.Table.LoadId = job.loadID; job.isPartial {
			request.Table.ForeignKeys = nil
		}
		if group := source.GetGroupByID(table.GroupId); !group.GetImplicit() {
			request.GroupName = group.GetName()
		} else if first := firstTables[group.Id]; first == nil {
			firstTables[group.Id] = table
		} else if request.GroupName, err = s.findGroupName(ctx, first); err != nil {
			return err
		}
		if existing.GetTable(table.Database, table.Name) != nil {
			continue
		}
		request.PartitionCount = ingest.ChoosePartitionCount(job.groupBytes[table.GroupId], status)
		change := &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_CreateTable{CreateTable: request}}
		if err := s.createObject(ctx, job, "table "+table.FormatName(), change); err != nil {
			return fmt.Errorf("create table %s: %w", table.FormatName(), err)
		}
	}
	return nil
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

// restorePrivileges replaces only accounts that were current while the tables were being loaded. Another run replaces them before it publishes.
func (l *tableLoad) restorePrivileges(ctx context.Context) error {
	saved := l.job.catalog
	// A cluster that never changed its users has none stored.
	for isDone := len(saved.Privileges) == 0; !isDone; {
		watcher, err := l.Controller.StartWatcher(ctx, controlclient.WatcherConfig{})
		if err != nil {
			return err
		}
		current := watcher.Get()
		restored, err := accounts.KeepRootPassword(saved, current.Catalog)
		if err = cmp.Or(err, l.checkTables(current)); err == nil {
			isDone, err = watcher.SetPrivileges(ctx, current.Catalog.PrivilegesVersion, restored)
		}
		if watcher.Close(); err != nil {
			return fmt.Errorf("restore users and grants: %w", err)
		}
	}
	return nil
}
