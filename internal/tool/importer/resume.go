package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/parallel"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/ingest"
	"github.com/hotsplit/hotsplit/internal/tool/importer/follow"
)

// serverCopy is the copy of one server in one snapshot.
type serverCopy struct {
	*job
	*snapshot
	input  *openInput
	state  *copyState
	tables loadingTables
}

// copyServer completes the copy of source. A snapshot ends with its connections, so each attempt takes a new one.
func (j *job) copyServer(ctx context.Context, opened *openInput, source *server) (err error) {
	c := &serverCopy{job: j, input: opened, state: j.newCopyState(source.Name)}
	if err := c.state.claim(ctx); err != nil {
		return err
	} else if err := c.state.loadChunks(ctx); err != nil {
		return err
	} else if c.tables, err = j.findLoadingTables(ctx); err != nil {
		return err
	} else if chunks, isComplete := listAllChunks(opened, c.state, c.tables); isComplete {
		j.progress.startInput(opened, chunks)
		return nil
	}
	if c.snapshot, err = j.openSnapshot(ctx, opened, source); err != nil {
		return err
	}
	defer c.snapshot.close()
	defer context.AfterFunc(ctx, c.snapshot.close)()
	if err := c.catchUp(ctx); err != nil {
		return err
	} else if err := c.planMissingChunks(ctx); err != nil {
		return err
	}
	chunks, _ := listAllChunks(opened, c.state, c.tables)
	if err := j.copyChunks(ctx, opened, c.state, chunks, c.readChunk); err != nil {
		return err
	}
	chunks = slices.DeleteFunc(chunks, func(part *chunk) bool { return part.Counts != nil })
	if len(chunks) > 0 {
		j.report("%s: counting the rows that earlier runs have copied", source.Name)
	}
	for batch := range slices.Chunk(chunks, chunksPerTransaction) {
		err := parallel.ForEach(ctx, batch, j.Parallelism, func(ctx context.Context, part *chunk) error {
			return c.countChunk(ctx, c.tables.snapshot.GetTableByID(part.tableID), part)
		})
		if err != nil {
			return err
		} else if err := c.state.saveChunks(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

// planMissingChunks saves the snapshot's position, and the chunks of the tables that have none.
func (c *serverCopy) planMissingChunks(ctx context.Context) error {
	chunkCounts := map[uint32]int{}
	for _, schema := range c.tables.schemas {
		chunks := c.source.listChunks(c.state, schema)
		if chunks == nil {
			var err error
			if chunks, err = c.planChunks(ctx, c.input, c.source, schema); err != nil {
				return err
			} else if err := c.state.saveChunks(ctx, chunks); err != nil {
				return err
			}
		}
		c.state.chunks[schema.Table.Id], chunkCounts[schema.Table.Id] = chunks, len(chunks)
	}
	c.state.Position, c.state.ChunkCounts = c.position, chunkCounts
	return c.state.saveRecord(ctx)
}

// catchUp brings the keys of earlier attempts to the snapshot, and deletes those that it lacks.
// The chunks that are not copied may then still lack keys, but have no wrong one.
func (c *serverCopy) catchUp(ctx context.Context) (err error) {
	var startedIDs []uint32
	// restartReasons has the tables that cannot be corrected, and changedIDs the others that need it.
	restartReasons, changedIDs := map[uint32]string{}, map[uint32]bool{}
	for _, schema := range c.tables.schemas {
		chunks := c.source.listChunks(c.state, schema)
		if chunks == nil {
			continue
		} else if startedIDs = append(startedIDs, schema.Table.Id); c.position.File == "" || c.state.Position.File == "" {
			restartReasons[schema.Table.Id] = "no binary log shows what has changed since"
		} else if schema.Table.HasRowID() {
			restartReasons[schema.Table.Id] = "it has no primary key"
			c.addCascadedTables(schema, restartReasons, map[uint32]bool{})
		}
	}
	if len(startedIDs) == 0 {
		return nil
	} else if len(restartReasons) > 0 {
		return c.restartTables(ctx, restartReasons)
	}
	c.report("%s: resuming; reading the changes from %v to %v", c.source.Name, c.state.Position, c.position)
	if err := c.sendPublishTables(ctx, &protocol.PublishTables{TableIds: startedIDs, ContinuesLoad: true}); err != nil {
		return err
	}
	for previousVersion := uint64(0); ; previousVersion = c.tables.snapshot.GetVersion() {
		tableIDs := c.tables.listIDs()
		if c.tables, err = c.findOwnedTables(ctx, c.state); err != nil {
			return err
		} else if !slices.Equal(tableIDs, c.tables.listIDs()) {
			return errTableRecreated
		}
		err = c.applyChanges(ctx, restartReasons, changedIDs)
		if !errors.Is(err, ingest.ErrTableChanged) || previousVersion == c.tables.snapshot.GetVersion() {
			break
		}
	}
	if err != nil {
		return err
	}
	var changed []*chunk
	for tableID := range changedIDs {
		for _, part := range c.state.chunks[tableID] {
			if part.Counts != nil {
				part.Counts, changed = nil, append(changed, part)
			}
		}
	}
	return c.state.saveChunks(ctx, changed)
}

func (c *serverCopy) applyChanges(ctx context.Context, restartReasons map[uint32]string, changedIDs map[uint32]bool) error {
	corrections := ingest.NewLoader(c.newLoaderConfig(c.tables)).NewCorrections()
	defer corrections.Close()
	getSchema := func(name string) *rowcodec.Schema {
		if c.plan.findTable(name) == nil {
			return nil
		}
		return c.tables.snapshot.GetTable(c.Database, name)
	}
	source := *c.source.Source
	for _, schema := range c.tables.schemas {
		if schema.Table.HasRowID() { // It is not started.
			source.ExcludedTables = append(slices.Clip(source.ExcludedTables), schema.Table.Name)
		}
	}
	err := follow.ReadChanges(ctx, &source, c.state.Position, c.position, getSchema, func(change follow.Change) error {
		schema := change.Schema
		if change.HasReferentialAction() {
			c.addCascadedTables(schema, restartReasons, map[uint32]bool{})
		}
		if c.state.ChunkCounts[schema.Table.Id] == 0 {
			return nil
		}
		// Each file of corrections is a transaction of the feed, so a replica could get the new owner of a value first.
		if c.tables.snapshot.Catalog.FeedEpoch != 0 && change.ReleasesUniqueValue() {
			restartReasons[schema.Table.Id] = "its unique values have moved, and the change feed is on"
		}
		changedIDs[schema.Table.Id] = true
		var images [2][]byte
		for index, row := range [][]rowcodec.Value{change.Before, change.After} {
			if row != nil {
				// A row that cannot be stored has never been. If it remains, its chunk or the final count reports it.
				images[index], _ = schema.AppendRow(nil, row)
			}
		}
		return corrections.AddChange(schema, images[0], images[1])
	})
	if err != nil {
		return fmt.Errorf("read the changes since the interrupted copy: %w; if that persists, drop its tables in the cluster to start over", err)
	} else if len(restartReasons) > 0 {
		return c.restartTables(ctx, restartReasons)
	}
	return corrections.Apply(ctx)
}

// addCascadedTables adds the started tables that a referential action of parent can reach.
func (c *serverCopy) addCascadedTables(parent *rowcodec.Schema, restartReasons map[uint32]string, isVisited map[uint32]bool) {
	for _, key := range parent.References {
		childID := key.Child.Table.Id
		if isVisited[childID] || !catalog.ChangesChildren(key.Definition.OnDelete) && !catalog.ChangesChildren(key.Definition.OnUpdate) {
			continue
		} else if isVisited[childID] = true; c.state.ChunkCounts[childID] > 0 {
			restartReasons[childID] = "the binary log omits what its foreign key " + key.Definition.Name + " has changed"
		}
		c.addCascadedTables(key.Child, restartReasons, isVisited)
	}
}

func (c *serverCopy) restartTables(ctx context.Context, reasons map[uint32]string) error {
	for tableID, reason := range reasons {
		table := c.tables.snapshot.GetTableByID(tableID).Table
		c.report("%s: copying table %s from its start, because %s", c.source.Name, table.Name, reason)
		if err := c.dropTable(ctx, table); err != nil {
			return err
		}
	}
	return errTableRecreated
}
