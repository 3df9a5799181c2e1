package backup

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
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

// loadTables loads units into tables, which target has with a load id, and counts the keys of each index.
func (s *session) loadTables(ctx context.Context, target *catalog.Snapshot, tables restoredTables, units []rowUnit) (counts ingest.Counts, err error) {
	var sources []ingest.Source
	for _, unit := range units {
		sources = append(sources, unit.newSource(tables))
	}
	// Neighbouring units may share a partition of the new cluster.
	rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	config := ingest.Config{Client: s.rows.Reader, Catalog: target, Parallelism: s.Parallelism}
	var rowCount uint64
	err = s.runPhase(ctx, "loading", len(sources), func(counter *progressCounter) (err error) {
		config.OnProgress = func(rowCount, sourceCount uint64) {
			counter.rowCount.Add(rowCount)
			counter.doneFiles.Add(sourceCount)
		}
		counts, err = ingest.NewLoader(config).Load(ctx, sources)
		rowCount = counter.rowCount.Load()
		return err
	})
	if err != nil {
		return nil, err
	}
	return counts, s.runPhase(ctx, "verifying", len(sources), func(counter *progressCounter) error {
		defer counter.rowCount.Store(rowCount)
		defer counter.doneFiles.Store(uint64(len(sources)))
		return ingest.NewLoader(config).Verify(ctx, tables.listSchemas(), counts, sources)
	})
}

// publishTables makes all tables usable at once.
func (s *session) publishTables(ctx context.Context, tables restoredTables) error {
	request := &protocol.PublishTables{}
	for _, schema := range tables.listSchemas() {
		request.TableIds = append(request.TableIds, schema.Table.Id)
	}
	return s.changeSchema(ctx, "the loaded tables", &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_PublishTables{PublishTables: request}})
}
