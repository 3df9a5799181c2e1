package importer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/hotsplit/hotsplit/internal/base/parallel"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/ingest"
)

// parallelBatchCount lets one batch be read and sorted while the stores take the previous one.
const parallelBatchCount = 2

// tableFileBytes lets a partition admit two files at once, and keeps most log writes within a segment.
const tableFileBytes = 4 << 20

// chunkReader is input.readChunk, or the same for a snapshot.
type chunkReader func(ctx context.Context, schema *rowcodec.Schema, part *chunk, visit rowVisitor) error

// errTableRecreated says that copied inputs may have become incomplete.
var errTableRecreated = errors.New("a table was created again")

func (j *job) runCopy(ctx context.Context) (summary Summary, err error) {
	summary.Database = j.Database
	if summary.WasPublished, err = j.isPublished(ctx); err != nil || summary.WasPublished {
		summary.IsPublished = summary.WasPublished
		return summary, err
	} else if err := j.buildPlan(ctx); err != nil {
		return summary, err
	} else if len(j.plan.Problems) > 0 {
		return summary, &ProblemError{j.plan}
	}
	for _, note := range j.plan.Notes {
		j.report("note: %s", note)
	}
	if err = retryWhileUnavailable(ctx, func() error { return j.target.execute(ctx, createStateStatements...) }); err == nil {
		err = j.deleteEarlierCheckpoints(ctx)
	}
	if err == nil {
		for err = errTableRecreated; errors.Is(err, errTableRecreated); {
			if err = j.copyShare(ctx); err == nil {
				err = j.finishCopy(ctx, &summary)
			}
		}
	}
	if errors.Is(err, ingest.ErrTableChanged) { // Another process may have ended at the same time.
		if published, _, _ := j.findPublishedTables(ctx); published != nil {
			summary.WasPublished, err = j.isPublished(ctx)
			summary.IsPublished = summary.WasPublished
			return summary, err
		}
	}
	if err != nil {
		return summary, fmt.Errorf("%w; the import is incomplete and its tables are hidden: run it again, or drop them", j.dropDamagedTable(ctx, err))
	}
	return summary, nil
}

func (j *job) copyShare(ctx context.Context) error {
	if err := j.createTables(ctx); err != nil {
		return err
	}
	defer j.startProgress(ctx)()
	for index, opened := range j.inputs {
		var err error
		if source, isServer := opened.input.(*server); !isServer {
			err = j.copyDump(ctx, opened)
		} else if index%j.ShareCount == j.ShareIndex {
			err = j.copyServer(ctx, opened, source)
		}
		if err != nil {
			return wrapError(opened.getName(), err)
		}
	}
	return nil
}

func (j *job) copyDump(ctx context.Context, opened *openInput) error {
	state := j.newCopyState(opened.getName())
	tables, err := j.findLoadingTables(ctx)
	if err != nil {
		return err
	} else if err := state.loadChunks(ctx); err != nil {
		return err
	}
	all, _ := listAllChunks(opened, state, tables)
	var share []*chunk
	for index := j.ShareIndex; index < len(all); index += j.ShareCount {
		share = append(share, all[index])
	}
	return j.copyChunks(ctx, opened, state, share, opened.readChunk)
}

// listAllChunks returns the planned chunks of all tables, and whether the input has nothing left to do.
func listAllChunks(opened *openInput, state *copyState, tables loadingTables) (all []*chunk, isComplete bool) {
	isComplete = true
	for _, schema := range tables.schemas {
		chunks := opened.listChunks(state, schema)
		all, isComplete = append(all, chunks...), isComplete && chunks != nil
	}
	return all, isComplete && !slices.ContainsFunc(all, func(part *chunk) bool { return part.Counts == nil })
}

// copyChunks loads the chunks that are not copied yet, and saves their progress in batches.
func (j *job) copyChunks(ctx context.Context, opened *openInput, state *copyState, chunks []*chunk, read chunkReader) error {
	j.progress.startInput(opened, chunks)
	var batches [][]*chunk
	batchBytes := j.CheckpointBytes
	for _, part := range chunks {
		if part.IsCopied {
			continue
		} else if batchBytes >= j.CheckpointBytes {
			batches, batchBytes = append(batches, nil), 0
		}
		batches[len(batches)-1], batchBytes = append(batches[len(batches)-1], part), batchBytes+part.SizeBytes
	}
	countSlots, stopWatching := j.Controller.WatchBackgroundSlots(ctx)
	defer stopWatching()
	return parallel.ForEach(ctx, batches, parallelBatchCount, func(ctx context.Context, batch []*chunk) error {
		var failedVersion uint64
		for {
			tables, err := j.findOwnedTables(ctx, state)
			if err != nil {
				return err
			}
			config := j.newLoaderConfig(tables)
			config.CountSlots, config.OnProgress = countSlots, func(rowCount, _ uint64) { j.progress.rowCount.Add(rowCount) }
			config.OnSent = func(keyCount uint64) { j.progress.sentKeyCount.Add(keyCount) }
			sources, err := j.newSources(opened, tables, batch, read)
			if err != nil {
				return err
			} else if _, err = ingest.NewLoader(config).Load(ctx, sources); err == nil {
				return state.saveChunks(ctx, batch)
			} else if !errors.Is(err, ingest.ErrTableChanged) || tables.snapshot.GetVersion() == failedVersion {
				return err
			}
			failedVersion = tables.snapshot.GetVersion() // Another worker has resumed its copy.
		}
	})
}

// findOwnedTables returns the tables, unless another process has claimed state.
//
// Invariant: only the owner's keys are saved. A new owner gives the tables new versions after its claim and before
// its first key. The check here follows the catalog, so a former owner never sends keys with those versions.
func (j *job) findOwnedTables(ctx context.Context, state *copyState) (loadingTables, error) {
	tables, err := j.findLoadingTables(ctx)
	if err != nil {
		return tables, err
	}
	return tables, state.runAsOwner(ctx, func(targetSession) error { return nil })
}

func (j *job) newLoaderConfig(tables loadingTables) ingest.Config {
	return ingest.Config{
		Client: j.target.kv.Reader, Catalog: tables.snapshot, Parallelism: j.Parallelism, FileBytes: tableFileBytes, SpillDirectory: j.SpillDirectory, OnWait: j.OnMessage,
	}
}

func (j *job) newSources(opened *openInput, tables loadingTables, chunks []*chunk, read chunkReader) (sources []ingest.Source, _ error) {
	for _, part := range chunks {
		schema := tables.snapshot.GetTableByID(part.tableID)
		if schema == nil {
			return nil, errTableRecreated
		}
		name := fmt.Sprintf("table %s of %s%s", schema.Table.Name, opened.getName(), part.describe())
		sources = append(sources, ingest.Source{
			Name: name, TableID: part.tableID,
			Read: func(ctx context.Context, add func(*rowcodec.Schema, []byte) error) error {
				return read(ctx, schema, part, newRowEncoder(schema, part, xxh3.HashString(name), add))
			},
			OnCounts: func(counts ingest.Counts) {
				j.progress.addReadChunk(part, counts)
				part.IsCopied, part.Counts = true, counts
			},
		})
	}
	return sources, nil
}

func (c *chunk) describe() string {
	switch {
	case c.File != "":
		return fmt.Sprintf(" (%s from byte %d)", c.File, c.Start)
	case c.Condition != "":
		return fmt.Sprintf(" (part %d)", c.index+1)
	}
	return ""
}

// newRowEncoder returns a visitor that calls add. A table without a key gets the same row ids in each attempt.
func newRowEncoder(schema *rowcodec.Schema, part *chunk, chunkHash uint64, add func(*rowcodec.Schema, []byte) error) rowVisitor {
	counterIndex := slices.IndexFunc(schema.Table.Columns, (*protocol.Column).GetAutoIncrement)
	hasRowID := schema.Table.HasRowID()
	var encoded, rowID []byte
	var rowNumber uint64
	return func(row []rowcodec.Value) (err error) {
		if rowNumber++; hasRowID {
			rowID = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(rowID[:0], chunkHash), rowNumber)
			row = append(row, rowcodec.NewBytes(rowID))
		}
		if counterIndex >= 0 && (row[counterIndex].Kind() == rowcodec.KindUint || row[counterIndex].Int() > 0) {
			part.NextAutoIncrement = max(part.NextAutoIncrement, min(row[counterIndex].Uint(), math.MaxUint64-1)+1)
		}
		if encoded, err = schema.AppendRow(encoded[:0], row); err != nil {
			return fmt.Errorf("%s: %w", describeRow(schema, row), err)
		}
		return add(schema, encoded)
	}
}

// finishCopy verifies and publishes the tables, unless another share is incomplete.
func (j *job) finishCopy(ctx context.Context, summary *Summary) error {
	tables, err := j.findLoadingTables(ctx)
	if err != nil {
		return err
	}
	counts, nextAutoIncrements := ingest.Counts{}, map[uint32]uint64{}
	var sources []ingest.Source
	for index, opened := range j.inputs {
		state := j.newCopyState(opened.getName())
		if err := state.loadRecord(ctx); err != nil {
			return err
		} else if err := state.loadChunks(ctx); err != nil {
			return err
		}
		chunks, isComplete := listAllChunks(opened, state, tables)
		if !isComplete {
			shareIndex := index % j.ShareCount
			if _, isServer := opened.input.(*server); !isServer {
				shareIndex = slices.IndexFunc(chunks, func(part *chunk) bool { return part.Counts == nil }) % j.ShareCount
			}
			if shareIndex == j.ShareIndex {
				return errTableRecreated
			}
			j.report("share %d/%d has yet to copy from %s; run it again if it has ended", shareIndex+1, j.ShareCount, opened.getName())
			return nil
		}
		for _, schema := range tables.schemas {
			_, declared := cutAutoIncrement(opened.definitions.findTable(schema.Table.Name).statement)
			nextAutoIncrements[schema.Table.Id] = max(nextAutoIncrements[schema.Table.Id], declared)
		}
		for _, part := range chunks {
			counts.Add(part.Counts)
			nextAutoIncrements[part.tableID] = max(nextAutoIncrements[part.tableID], part.NextAutoIncrement)
		}
		added, err := j.newSources(opened, tables, chunks, opened.readChunk)
		if sources = append(sources, added...); err != nil {
			return err
		}
	}
	j.report("counting the keys of all tables and indexes")
	if err := ingest.NewLoader(j.newLoaderConfig(tables)).Verify(ctx, tables.schemas, counts, sources); err != nil {
		return err
	}
	for _, schema := range tables.schemas {
		if summary.RowCount += counts[schema.Table.Id]; nextAutoIncrements[schema.Table.Id] > 1 {
			err := retryWhileUnavailable(ctx, func() error {
				return j.target.engine.SetMinAutoIncrement(ctx, schema.Table, nextAutoIncrements[schema.Table.Id])
			})
			if err != nil {
				return fmt.Errorf("set the AUTO_INCREMENT value of %s: %w", schema.Table.Name, err)
			}
		}
	}
	err = j.publishTables(ctx, tables)
	summary.TableCount, summary.IsPublished = len(tables.schemas), err == nil
	return err
}
