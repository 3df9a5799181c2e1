package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/archive"
	"github.com/hotsplit/hotsplit/internal/kv/ingest"
)

// restoredTables has the cluster's table for each table id of a backup, or nil if its rows are skipped.
type restoredTables map[uint32]*rowcodec.Schema

// listSchemas returns the cluster's tables in the order of the backup's ids.
func (t restoredTables) listSchemas() (schemas []*rowcodec.Schema) {
	for _, tableID := range slices.Sorted(maps.Keys(t)) {
		if t[tableID] != nil {
			schemas = append(schemas, t[tableID])
		}
	}
	return schemas
}

// rowUnit is the rows of one key span of a backup, roughly in key order. Each call of read yields the same rows.
type rowUnit struct {
	name string
	read func(ctx context.Context, visit func(tableID uint32, row []byte) error) error
}

func (u rowUnit) newSource(tables restoredTables) ingest.Source {
	return ingest.Source{Name: u.name, IsClustered: true, Read: func(ctx context.Context, add func(*rowcodec.Schema, []byte) error) error {
		return u.read(ctx, func(tableID uint32, row []byte) error {
			switch schema, isKnown := tables[tableID]; {
			case !isKnown:
				return fmt.Errorf("a row belongs to table %d, which is not in the manifest", tableID)
			case schema == nil:
				return nil
			default: // Column ids are kept, so the stored bytes are valid in the new table too.
				return add(schema, row)
			}
		})
	}}
}

// tableLoad is the load of a job's units into the tables that the cluster has for it.
type tableLoad struct {
	*session
	job      *restoreJob
	tables   restoredTables
	config   ingest.Config
	sources  []ingest.Source
	rowCount uint64 // Set by loadRows.
	// addedKeyNames has the foreign keys that a partial job has added to its table.
	addedKeyNames []string
}

// errTableInUse ends a restore without the advice to drop its tables.
var errTableInUse = errors.New("was created or completed by another process, such as a client or a second run of this restore; this run has stopped")

// findRestoredTable returns the table of target that j is loading for its own table.
func (j *restoreJob) findRestoredTable(target *catalog.Snapshot, table *protocol.Table) (*rowcodec.Schema, error) {
	restored := target.GetTable(table.Database, table.Name)
	if restored != nil && restored.Table.LoadId == 0 {
		return nil, fmt.Errorf("table %s %w", table.FormatName(), errTableInUse)
	} else if restored == nil || restored.Table.LoadId != j.loadID {
		return nil, fmt.Errorf("table %s was changed during the restore", table.FormatName())
	}
	return restored, nil
}

// newTableLoad fails unless target has every table of job with its load id. It omits those that were being loaded at the time of the backup.
func (s *session) newTableLoad(job *restoreJob, target *catalog.Snapshot) (_ *tableLoad, err error) {
	l := &tableLoad{session: s, job: job, tables: restoredTables{}, config: ingest.Config{Client: s.rows.Reader, Catalog: target, Parallelism: s.Parallelism, OnWait: s.OnWait}}
	for _, table := range job.catalog.Tables {
		if l.tables[table.Id] = nil; table.LoadId != 0 {
			continue
		}
		if l.tables[table.Id], err = job.findRestoredTable(target, table); err != nil {
			return nil, err
		}
	}
	for _, unit := range job.units {
		l.sources = append(l.sources, unit.newSource(l.tables))
	}
	// Neighbouring units may share a partition of the new cluster.
	rand.Shuffle(len(l.sources), func(i, j int) { l.sources[i], l.sources[j] = l.sources[j], l.sources[i] })
	return l, nil
}

func (l *tableLoad) getShares() archive.SharedRestore {
	shares := l.job.shares
	shares.TargetClusterID, shares.TargetTableID = l.Pool.GetClusterID(), l.tables.listSchemas()[0].Table.Id
	return shares
}

func (l *tableLoad) loadRows(ctx context.Context) (counts ingest.Counts, _ error) {
	err := l.runPhase(ctx, "loading", "parts", len(l.sources), func(counter *progressCounter) (err error) {
		countSlots, stopWatching := l.Controller.WatchBackgroundSlots(ctx)
		defer stopWatching()
		config := l.config
		config.CountSlots = countSlots
		config.OnProgress = func(rowCount, sourceCount uint64) {
			counter.rowCount.Add(rowCount)
			counter.doneFiles.Add(sourceCount)
		}
		counts, err = ingest.NewLoader(config).Load(ctx, l.sources)
		l.rowCount = counter.rowCount.Load()
		return err
	})
	return counts, err
}

// verifyCounts counts the keys of each index.
func (l *tableLoad) verifyCounts(ctx context.Context, counts ingest.Counts) error {
	for tableID, expected := range l.job.rowCounts {
		if table := l.tables[tableID]; table != nil && counts[table.Table.Id] != expected {
			return fmt.Errorf("the files have %d rows of %s and the manifest has %d", counts[table.Table.Id], table.Table.FormatName(), expected)
		}
	}
	return l.runPhase(ctx, "verifying", "parts", len(l.sources), func(counter *progressCounter) error {
		defer counter.rowCount.Store(l.rowCount)
		defer counter.doneFiles.Store(uint64(len(l.sources)))
		return ingest.NewLoader(l.config).Verify(ctx, l.tables.listSchemas(), counts, l.sources)
	})
}

// checkTables fails unless current has the tables that l has loaded, unpublished and with the foreign keys that it has added.
func (l *tableLoad) checkTables(current *catalog.Snapshot) error {
	for _, loaded := range l.tables.listSchemas() {
		restored, err := l.job.findRestoredTable(current, loaded.Table)
		if err != nil {
			return err
		}
		isMissing := func(name string) bool {
			return !slices.ContainsFunc(restored.Table.ForeignKeys, func(key *protocol.ForeignKey) bool { return key.Name == name && !key.IsPending })
		}
		if restored.Table.Id != loaded.Table.Id || slices.ContainsFunc(l.addedKeyNames, isMissing) {
			return fmt.Errorf("table %s was changed during the restore, perhaps by a second run that has not ended", loaded.Table.FormatName())
		}
	}
	return nil
}

// publishTables makes all tables usable at once.
func (l *tableLoad) publishTables(ctx context.Context) error {
	publish := &protocol.PublishTables{}
	for _, schema := range l.tables.listSchemas() {
		publish.TableIds = append(publish.TableIds, schema.Table.Id)
	}
	request := &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_PublishTables{PublishTables: publish}}
	return l.changeSchemaIf(ctx, "the loaded tables", request, l.checkTables)
}
