package backup

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/globalindex"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

const (
	maxBatchRows  = 512
	maxBatchBytes = 256 << 10
	// retryTimeout is how long a restore waits for an unavailable partition.
	retryTimeout = 2 * time.Minute
)

// processRows calls process for batches of puts that cover all rows. A file's
// rows are in hash order, so nearly every batch falls in one partition.
func (s *session) processRows(ctx context.Context, phase string, manifest *protocol.BackupManifest, tables map[uint32]restoredTable,
	process func(context.Context, []kvclient.Mutation) error) error {
	// Neighbouring files may share a partition of the new cluster.
	files := slices.Clone(manifest.Files)
	rand.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
	return s.runPhase(ctx, phase, len(files), func(counter *progressCounter) error {
		return runInParallel(ctx, files, s.Parallelism, func(ctx context.Context, file *protocol.BackupFile) error {
			defer counter.doneFiles.Add(1)
			return readBatches(s.Directory, file, tables, func(batch []kvclient.Mutation) error {
				defer counter.rowCount.Add(uint64(len(batch)))
				return retryWhileUnavailable(ctx, func() error { return process(ctx, batch) })
			})
		})
	})
}

// readBatches encodes the rows of file for their new tables.
func readBatches(directory string, file *protocol.BackupFile, tables map[uint32]restoredTable, visit func([]kvclient.Mutation) error) error {
	var batch []kvclient.Mutation
	var values []rowcodec.Value
	byteCount := 0
	err := ReadDataFile(directory, file, func(tableID uint32, row []byte) (err error) {
		table, ok := tables[tableID]
		if !ok {
			return fmt.Errorf("a row belongs to table %d, which is not in the manifest", tableID)
		}
		if values, err = table.source.DecodeRow(values[:0], row); err != nil {
			return err
		}
		// Column ids are kept, so the stored bytes are valid in the new table too.
		batch = append(batch, kvclient.Mutation{Kind: kvclient.Put, Schema: table.target, Key: table.target.AppendKey(nil, values), Row: row})
		if byteCount += len(row); len(batch) < maxBatchRows && byteCount < maxBatchBytes {
			return nil
		}
		err, batch, byteCount = visit(batch), batch[:0], 0
		return err
	})
	if err != nil || len(batch) == 0 {
		return err
	}
	return visit(batch)
}

// retryWhileUnavailable repeats attempt, which must be idempotent.
func retryWhileUnavailable(ctx context.Context, attempt func() error) error {
	for start := time.Now(); ; {
		err := attempt()
		// A leader with a full disk refuses writes until it has handed over.
		mayPass := sqlerror.HasCode(err, sqlerror.Retryable) || sqlerror.HasCode(err, sqlerror.OutcomeUnknown) || sqlerror.HasCode(err, sqlerror.DiskFull)
		if !mayPass || time.Since(start) > retryTimeout {
			return err
		}
		if err := wait.Sleep(ctx, 100*time.Millisecond); err != nil {
			return err
		}
	}
}

// loadBatch halves a batch whose index entries exceed the limits of a transaction.
func (s *session) loadBatch(ctx context.Context, batch []kvclient.Mutation) error {
	_, err := s.rows.Mutate(ctx, batch...)
	if !sqlerror.HasCode(err, sqlerror.TransactionTooLarge) {
		return err
	}
	half := len(batch) / 2
	if half == 0 {
		return s.loadEntriesAndRow(ctx, batch[0])
	}
	if err := s.loadBatch(ctx, batch[:half]); err != nil {
		return err
	}
	return s.loadBatch(ctx, batch[half:])
}

// loadEntriesAndRow commits each global index entry of put by itself, as the builds of the indexes did, and then
// the row. No application uses the table during a restore, and verifyRowCount compares each index with it afterwards.
func (s *session) loadEntriesAndRow(ctx context.Context, put kvclient.Mutation) error {
	for _, index := range put.Schema.GlobalIndexes {
		key, entry, err := put.Schema.DeriveEntry(index, put.Row)
		if err == nil && key != nil {
			_, err = s.rows.Mutate(ctx, kvclient.Mutation{Kind: kvclient.Put, Schema: index.Global.Entries, Key: key, Row: entry})
		}
		if err != nil {
			return err
		}
	}
	localSchema := *put.Schema
	localSchema.GlobalIndexes, localSchema.AllIndexes = nil, localSchema.Indexes
	put.Schema = &localSchema
	_, err := s.rows.Mutate(ctx, put)
	return err
}

func (s *session) verifyBatch(ctx context.Context, batch []kvclient.Mutation) error {
	keys, expectedRows := map[*rowcodec.Schema][][]byte{}, map[*rowcodec.Schema][][]byte{}
	for _, m := range batch {
		keys[m.Schema], expectedRows[m.Schema] = append(keys[m.Schema], m.Key), append(expectedRows[m.Schema], m.Row)
	}
	for schema := range keys {
		rows, err := s.rows.GetMany(ctx, schema, keys[schema])
		if err != nil {
			return err
		}
		for index, row := range rows {
			if !bytes.Equal(row, expectedRows[schema][index]) {
				return fmt.Errorf("the row of %s at key %x is missing or differs from the backup", schema.Table.FormatName(), keys[schema][index])
			}
		}
	}
	return nil
}

// verifyRowCount proves that the table, and each of its indexes, has no further rows.
func (s *session) verifyRowCount(ctx context.Context, schema *rowcodec.Schema, expected uint64) error {
	for _, index := range append([]*rowcodec.Index{schema.Primary}, schema.Indexes...) {
		var rowCount uint64
		err := retryWhileUnavailable(ctx, func() (err error) {
			rowCount, err = s.rows.Count(ctx, scan.Scan{Schema: schema, Range: schema.NewRange(index, nil, rowcodec.Bound{}, rowcodec.Bound{})})
			return err
		})
		if err != nil {
			return err
		}
		if rowCount != expected {
			return fmt.Errorf("index %s of %s has %d rows and the backup has %d", index.Name, schema.Table.FormatName(), rowCount, expected)
		}
	}
	for _, index := range schema.GlobalIndexes {
		if err := retryWhileUnavailable(ctx, func() error { return globalindex.NewBuilder(s.rows, nil).VerifyGlobalIndex(ctx, schema, index) }); err != nil {
			return err
		}
	}
	return nil
}
