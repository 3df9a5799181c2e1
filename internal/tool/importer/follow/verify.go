package follow

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/ast"
)

const (
	rangeRowCount       = 4096
	verifyWorkerCount   = 8
	maxNamedDifferences = 1000
)

// verifier compares both sides without a common snapshot. A first pass finds the suspects: the rows that differ,
// perhaps only because they are being written. confirmSuspects then accounts for the writes.
type verifier struct {
	*job
	comparedCount, differenceCount atomic.Int64

	// mu is held during confirmSuspects, which bounds the suspects.
	mu       sync.Mutex
	suspects map[string][]rowcodec.Value // A row with the primary key of each, by its encoded key. Guarded by mu.
}

// Verify prints the rows that differ between the sources and the cluster, and returns an error if there are any.
// While Run applies the writes of the sources, in this process or another, those cause no differences.
func Verify(ctx context.Context, config Config) error {
	v := &verifier{job: &job{Config: config}, suspects: map[string][]rowcodec.Value{}}
	ctx, cancel := context.WithCancel(ctx)
	var reporting sync.WaitGroup
	defer reporting.Wait()
	defer cancel()
	reporting.Go(func() {
		for wait.Sleep(ctx, reportInterval) == nil {
			v.OnMessage(fmt.Sprintf("verify: compared %d rows so far", v.comparedCount.Load()))
		}
	})

	// A schema change must be applied before its table is compared.
	for _, source := range v.Sources {
		err := v.retryTransientErrors(ctx, "verify", func() error {
			_, _, err := v.waitForImporter(ctx, source)
			return err
		})
		if err != nil {
			return fmt.Errorf("verify: %w", err)
		}
	}
	tables, err := v.matchTables(ctx)
	if err != nil {
		return fmt.Errorf("verify: %w", err)
	}
	for _, shards := range tables {
		if err := v.verifyTable(ctx, shards); err != nil {
			return fmt.Errorf("verify table %s: %w", shards[0].schema.Table.Name, err)
		}
	}
	if count := v.differenceCount.Load(); count > 0 {
		return fmt.Errorf("verify: found %d differences in %d rows, and named the first %d", count, v.comparedCount.Load(), min(count, maxNamedDifferences))
	}
	v.OnMessage(fmt.Sprintf("verify: no differences in %d rows of %d tables", v.comparedCount.Load(), len(tables)))
	return nil
}

func (v *verifier) reportDifference(format string, arguments ...any) {
	if v.differenceCount.Add(1) <= maxNamedDifferences {
		v.OnMessage("difference: " + fmt.Sprintf(format, arguments...))
	}
}

// matchTables returns, for each table that has the same columns everywhere, its part in each source. It reports the definitions that differ.
func (v *verifier) matchTables(ctx context.Context) (tables [][]sourceTable, err error) {
	catalog, err := v.Target.Watcher.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	shardsByTable := map[*rowcodec.Schema][]sourceTable{}
	for _, source := range v.Sources {
		owned, err := v.Target.ReadOwnedTables(ctx, source)
		if err != nil {
			return nil, err
		}
		differences, err := v.listDefinitionDifferences(ctx, source, owned)
		if err != nil {
			return nil, err
		}
		for _, difference := range differences {
			v.reportDifference("%s", difference)
		}
		names, err := source.listTables(ctx)
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			schema := catalog.GetTable(v.Target.Database, name)
			if schema == nil {
				continue
			}
			table := sourceTable{source: source, schema: schema, name: ast.QuoteName(source.Database) + "." + ast.QuoteName(name)}
			columns, err := queryStrings(ctx, source.DB, "SHOW COLUMNS FROM "+table.name)
			if err != nil {
				return nil, err
			}
			if !slices.EqualFunc(columns, schema.GetVisibleColumns(), func(row []string, column *rowcodec.Column) bool { return strings.EqualFold(row[0], column.Name) }) {
				continue
			}
			shardsByTable[schema] = append(shardsByTable[schema], table)
		}
	}
	for _, schema := range catalog.ListTables(v.Target.Database) {
		if shards := shardsByTable[schema]; len(shards) == len(v.Sources) {
			tables = append(tables, shards)
		} else {
			v.OnMessage(fmt.Sprintf("verify: left out table %s, which not every source has with its columns", schema.Table.Name))
		}
	}
	return tables, nil
}

func (v *verifier) verifyTable(ctx context.Context, shards []sourceTable) error {
	if checkPrimaryKey(shards[0].schema) != nil {
		return v.compareDigests(ctx, shards)
	}
	workers, workerCtx := errgroup.WithContext(ctx)
	workers.SetLimit(verifyWorkerCount + len(shards) + 1)
	startTask := func(findSuspects func() ([][]rowcodec.Value, error)) {
		workers.Go(func() error {
			var suspects [][]rowcodec.Value
			err := v.retryTransientErrors(workerCtx, "verify", func() (err error) {
				suspects, err = findSuspects()
				return refuseStaleSchema(err)
			})
			if err != nil {
				return err
			}
			return v.addSuspects(workerCtx, shards, suspects, maxSuspectCount)
		})
	}
	for _, table := range shards {
		workers.Go(func() error {
			return v.visitSourceRanges(workerCtx, table, func(clause string) {
				startTask(func() ([][]rowcodec.Value, error) { return v.compareRange(workerCtx, table, clause) })
			})
		})
	}
	workers.Go(func() error {
		for _, span := range listTargetSpans(shards[0].schema) {
			err := v.retryTransientErrors(workerCtx, "verify", func() error {
				return v.visitTargetRows(workerCtx, shards[0].schema, span, func(rows [][]rowcodec.Value) {
					startTask(func() ([][]rowcodec.Value, error) { return findExtraRows(workerCtx, shards, rows) })
				})
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err := workers.Wait(); err != nil {
		return err
	}
	return v.addSuspects(ctx, shards, nil, 1)
}

// visitSourceRanges calls visit with the WHERE clause of each range of table.
func (v *verifier) visitSourceRanges(ctx context.Context, table sourceTable, visit func(clause string)) error {
	for start := []rowcodec.Value(nil); ; {
		var end []rowcodec.Value
		err := v.retryTransientErrors(ctx, "verify", func() (err error) {
			end, err = table.findRangeEnd(ctx, start, rangeRowCount)
			return err
		})
		if err != nil {
			return err
		}
		if visit(table.formatRange(start, end)); end == nil {
			return nil
		}
		start = end
	}
}

// listTargetSpans divides a table by the first byte of its hash, so that a failure repeats only one span.
func listTargetSpans(schema *rowcodec.Schema) (spans []*protocol.KeySpan) {
	prefix := slices.Clip(schema.AppendHashPrefix(nil, nil))
	for first := range 256 {
		start := append(prefix, byte(first))
		spans = append(spans, &protocol.KeySpan{Start: start, End: hashvector.GetPrefixEnd(start)})
	}
	return spans
}

// visitTargetRows calls visit with the cluster's rows in span, or all if that is nil, some at a time. They are no snapshot.
func (v *verifier) visitTargetRows(ctx context.Context, schema *rowcodec.Schema, span *protocol.KeySpan, visit func(rows [][]rowcodec.Value)) error {
	scanner := v.Target.KV.Scan(ctx, scan.Scan{Schema: schema, Span: span, Range: schema.NewRange(schema.Primary, nil, rowcodec.Bound{}, rowcodec.Bound{})})
	defer scanner.Close()
	var rows [][]rowcodec.Value
	for stored, ok := scanner.Next(); ok; stored, ok = scanner.Next() {
		row, err := schema.DecodeRow(nil, stored.Value)
		if err != nil {
			return err
		}
		if rows = append(rows, row); len(rows) == keysPerQuery {
			visit(rows)
			rows = nil
		}
	}
	visit(rows)
	return refuseStaleSchema(scanner.Err())
}

// compareRange returns the rows of a source's range that the cluster lacks, or has with other values.
func (v *verifier) compareRange(ctx context.Context, table sourceTable, clause string) (suspects [][]rowcodec.Value, err error) {
	var rows []sourceRow
	var keys [][]byte
	err = table.visitRows(ctx, listVisibleColumnIndexes(table.schema), clause, func(row sourceRow) error {
		rows, keys = append(rows, row), append(keys, table.schema.AppendKey(nil, row.values))
		return nil
	})
	if err != nil {
		return nil, err
	}
	storedRows, err := v.readTargetRows(ctx, table.schema, keys)
	if err != nil {
		return nil, err
	}
	for index, row := range rows {
		if row.err != nil || !areRowsIdentical(row.values, storedRows[index]) {
			suspects = append(suspects, row.values)
		}
	}
	v.comparedCount.Add(int64(len(rows)))
	return suspects, nil
}

// readTargetRows returns a row or nil for each key.
func (v *verifier) readTargetRows(ctx context.Context, schema *rowcodec.Schema, keys [][]byte) ([][]rowcodec.Value, error) {
	encodedRows, err := v.Target.KV.GetMany(ctx, schema, keys)
	rows := make([][]rowcodec.Value, len(keys))
	for index := 0; index < len(keys) && err == nil; index++ {
		if encodedRows[index] != nil {
			rows[index], err = schema.DecodeRow(make([]rowcodec.Value, 0, len(schema.Columns)), encodedRows[index])
		}
	}
	return rows, err
}

func areRowsIdentical(left, right []rowcodec.Value) bool {
	return slices.EqualFunc(left, right, areValuesIdentical)
}

// findExtraRows returns those of the cluster's rows whose keys no source has.
func findExtraRows(ctx context.Context, shards []sourceTable, rows [][]rowcodec.Value) ([][]rowcodec.Value, error) {
	schema, foundKeys := shards[0].schema, map[string]bool{}
	for _, table := range shards {
		err := table.visitRowsByKey(ctx, schema.Primary.Columns, rows, func(row sourceRow) error {
			foundKeys[string(schema.AppendKey(nil, row.values))] = true
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(slices.Clone(rows), func(row []rowcodec.Value) bool { return foundKeys[string(schema.AppendKey(nil, row))] }), nil
}

// compareDigests compares a table without a primary key, which is never followed, as a multiset.
func (v *verifier) compareDigests(ctx context.Context, shards []sourceTable) error {
	type summary struct{ rowCount, digest uint64 }
	schema := shards[0].schema
	addRow := func(total *summary, row []rowcodec.Value) {
		var text []byte
		for _, value := range row[:len(schema.GetVisibleColumns())] {
			text = fmt.Appendf(text, "%t%q", value.IsNull(), value)
		}
		total.rowCount, total.digest = total.rowCount+1, total.digest+xxh3.Hash(text)
	}
	var expected, stored summary
	for _, table := range shards {
		if err := table.visitRows(ctx, listVisibleColumnIndexes(schema), "", func(row sourceRow) error { addRow(&expected, row.values); return row.err }); err != nil {
			return err
		}
	}
	err := v.visitTargetRows(ctx, schema, nil, func(rows [][]rowcodec.Value) {
		for _, row := range rows {
			addRow(&stored, row)
		}
	})
	if v.comparedCount.Add(int64(expected.rowCount)); err == nil && stored != expected {
		v.reportDifference("table %s, which has no key to name a row by, has %d rows in the sources and %d in the cluster, and they are not the same",
			schema.Table.Name, expected.rowCount, stored.rowCount)
	}
	return err
}
