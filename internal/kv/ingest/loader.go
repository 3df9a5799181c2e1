// Package ingest loads rows into tables that have a load id. It encodes the rows and their index
// entries, sorts them in bounded memory, and sends each partition table files through its Raft log.
//
// A load is: create the tables with Table.LoadId, call Load in any number of processes, call Verify
// with the sum of their Counts, and send PublishTables. Loading a source again changes nothing, so
// any step can be repeated after a failure. See journal/bulk-load.md.
package ingest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/hotsplit/hotsplit/internal/base/spill"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/backfill"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

const (
	// defaultWorkerBytes is the default of Config.MemoryBytes for each worker.
	defaultWorkerBytes = 64 << 20
	defaultFileBytes   = 8 << 20
	// spansPerWorker evens out the merges, whose spans differ in cost.
	spansPerWorker = 4
)

// Config configures a Loader. Only Client and Catalog are required.
type Config struct {
	Client *scan.Reader
	// Catalog has the tables to load.
	Catalog *catalog.Snapshot
	// Parallelism is the number of sources that are read at once.
	Parallelism int
	// MemoryBytes limits the buffers for sorting.
	MemoryBytes int
	// SpillDirectory gets at most MemoryBytes² / (128 KiB · Parallelism²) bytes, compressed.
	SpillDirectory string
	// FileBytes of keys and values end a table file.
	FileBytes int
	// CountSlots paces the requests like the steps of a backfill; see backfill.NewRunner.
	CountSlots func() int
	// OnProgress, if set, is called concurrently with the rows and the sources that were read since its last call.
	OnProgress func(rowCount, sourceCount uint64)
	// OnSent, if set, is called concurrently with the number of keys that were sent since its last call.
	OnSent func(keyCount uint64)
	// OnWait, if set, gets the reason for which a request is being repeated, at most once in waitReportInterval.
	OnWait func(message string)
}

// Source is a part of the input.
type Source struct {
	// Name identifies the source in errors.
	Name string
	// IsClustered says that the rows come roughly in the order of their keys, and that other sources have
	// other key ranges. Then only the entries of global indexes are spilled. It affects only the speed.
	IsClustered bool
	// TableID, unless zero, is the table of all rows. The search for another table's duplicates then skips the source.
	TableID uint32
	// Read calls add for each row, from Schema.AppendRow. Each call of Read must yield the same rows.
	Read func(ctx context.Context, add func(schema *rowcodec.Schema, row []byte) error) error
	// OnCounts, if set, gets the source's part of the result of Load, before its keys are saved.
	OnCounts func(Counts)
}

// Counts has the number of rows by table id, and the number of entries by index id.
type Counts map[uint32]uint64

// Add adds other to c.
func (c Counts) Add(other Counts) {
	for id, count := range other {
		c[id] += count
	}
}

// Loader loads sources into the tables of one catalog. It is safe for concurrent use.
type Loader struct {
	config Config
	pacer  backfill.Pacer
	// schemas has the tables that are being loaded, and their entry tables, by table id and by local index id.
	schemas map[uint32]*rowcodec.Schema
	// lastReportTime is the Unix time, in nanoseconds, of the last call of OnWait.
	lastReportTime atomic.Int64
}

// NewLoader returns a Loader.
func NewLoader(config Config) *Loader {
	config.Parallelism = cmp.Or(config.Parallelism, runtime.GOMAXPROCS(0))
	config.MemoryBytes = cmp.Or(config.MemoryBytes, config.Parallelism*defaultWorkerBytes)
	config.FileBytes = cmp.Or(config.FileBytes, defaultFileBytes)
	l := &Loader{config: config, pacer: backfill.NewPacer(config.CountSlots), schemas: map[uint32]*rowcodec.Schema{}}
	for _, table := range config.Catalog.Catalog.Tables {
		if table.LoadId == 0 {
			continue
		}
		schema := config.Catalog.GetTableByID(table.Id)
		l.schemas[table.Id] = schema
		for _, index := range schema.AllIndexes {
			if l.schemas[index.ID] = schema; index.Global != nil {
				l.schemas[index.ID] = index.Global.Entries
			}
		}
	}
	return l
}

// load is one call of Loader.Load.
type load struct {
	*Loader
	sources         []Source
	nextSourceIndex atomic.Int64
	sender          *sender
	// bufferBytes limits each of a worker's buffers. Together they get half of its memory.
	bufferBytes int

	// A worker holds one of spillSlots to write a run, and all of them to send and delete the runs.
	spillSlots *semaphore.Weighted
	spill      spill.File
}

// Load returns once the rows of sources and their index entries are saved. It returns a *DuplicateError for
// some duplicates; Verify finds the others.
func (l *Loader) Load(ctx context.Context, sources []Source) (Counts, error) {
	ld := &load{Loader: l, sources: sources, sender: l.newSender(ctx), spill: spill.File{Options: spill.Options{Directory: l.config.SpillDirectory}}}
	ld.spillSlots = semaphore.NewWeighted(int64(l.config.Parallelism))
	if ld.bufferBytes = l.config.MemoryBytes / l.config.Parallelism / 2; slices.ContainsFunc(sources, func(source Source) bool { return source.IsClustered }) {
		ld.bufferBytes /= 2
	}
	workers := make([]worker, min(l.config.Parallelism, len(sources)))
	group, workerContext := errgroup.WithContext(ld.sender.ctx)
	for index := range workers {
		workers[index] = worker{load: ld, ctx: workerContext, encoder: l.newRowEncoder(), counts: Counts{}}
		group.Go(workers[index].run)
	}
	err := group.Wait()
	if err == nil {
		err = ld.sendSpill(ld.sender.ctx)
	}
	if err = errors.Join(ld.sender.finish(err), ld.spill.Close()); err != nil {
		return nil, l.describeDuplicate(ctx, sources, err)
	}
	counts := Counts{}
	for index := range workers {
		counts.Add(workers[index].counts)
	}
	return counts, nil
}

// spillBuffer empties buffer. Once a merge would need all of the memory, it sends all runs.
// Each further round overlaps the earlier ones, which the stores then have to compact.
func (l *load) spillBuffer(ctx context.Context, buffer *spill.Buffer) error {
	if err := l.spillSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	runCount, err := l.spill.WriteRun(buffer.Drain)
	l.spillSlots.Release(1)
	if err != nil || runCount != max(l.config.MemoryBytes/l.config.Parallelism/spill.BlockBytes, minRunCount) {
		return err
	}
	return l.sendSpill(ctx)
}

func (l *load) sendSpill(ctx context.Context) error {
	if err := l.spillSlots.Acquire(ctx, int64(l.config.Parallelism)); err != nil {
		return err
	}
	defer l.spillSlots.Release(int64(l.config.Parallelism))
	bounds := l.spill.DivideKeys(spansPerWorker * l.config.Parallelism)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(l.config.Parallelism)
	for _, index := range rand.Perm(len(bounds) - 1) { // Adjacent spans share a partition, which takes one file at a time.
		group.Go(func() error {
			return l.sender.sendPairs(func(visit func(key, value []byte) error) error {
				return l.spill.Merge(ctx, bounds[index], bounds[index+1], visit)
			})
		})
	}
	return errors.Join(group.Wait(), l.spill.Close())
}

// rowsPerReport keeps Config.OnProgress and the context out of the cost of a row.
const rowsPerReport = 1024

// worker reads one source at a time.
type worker struct {
	*load
	ctx     context.Context
	encoder *rowEncoder
	counts  Counts
	// clustered is sent as it is, and scattered is spilled.
	clustered, scattered spill.Buffer
	lastVector           []byte // Of the last key in clustered.
}

func (w *worker) run() error {
	defer func() { w.clustered, w.scattered = spill.Buffer{}, spill.Buffer{} }() // The merge needs their memory.
	for index := int(w.nextSourceIndex.Add(1) - 1); index < len(w.sources); index = int(w.nextSourceIndex.Add(1) - 1) {
		if err := w.readSource(index); err != nil {
			return err
		}
	}
	if w.scattered.GetSizeBytes() == 0 {
		return nil
	}
	return w.spillBuffer(w.ctx, &w.scattered)
}

func (w *worker) readSource(sourceIndex int) error {
	source, position := w.sources[sourceIndex], origin{sourceIndex: sourceIndex}
	var header []byte
	addPair := func(schema *rowcodec.Schema, key, value []byte) error {
		if source.IsClustered && !schema.Table.HoldsIndexEntries {
			return w.addClustered(key[:hashvector.GetVectorLength(schema.Table.Layout)], key, header, value)
		}
		if w.scattered.Add(key, header, value); w.scattered.GetSizeBytes() < w.bufferBytes {
			return nil
		}
		return w.spillBuffer(w.ctx, &w.scattered)
	}
	err := source.Read(w.ctx, func(schema *rowcodec.Schema, row []byte) error {
		if position.rowNumber++; position.rowNumber%rowsPerReport == 0 {
			if err := w.reportProgress(rowsPerReport, 0); err != nil {
				return err
			}
		}
		header = position.appendTo(header[:0])
		return w.encoder.encodeRow(schema, row, addPair)
	})
	if err == nil {
		err = w.sender.sendPairs(w.clustered.Drain)
	}
	if err != nil {
		return fmt.Errorf("load %s: %w", source.Name, err)
	}
	counts := w.encoder.takeCounts()
	if w.counts.Add(counts); source.OnCounts != nil {
		source.OnCounts(counts)
	}
	return w.reportProgress(position.rowNumber%rowsPerReport, 1)
}

func (w *worker) reportProgress(rowCount, sourceCount uint64) error {
	if w.config.OnProgress != nil {
		w.config.OnProgress(rowCount, sourceCount)
	}
	return w.ctx.Err()
}

// addClustered sends the buffer between two hash vectors if it can. Otherwise the index entries
// in one file overlap the rows in the next, and the stores have to compact them.
func (w *worker) addClustered(vector, key, header, value []byte) (err error) {
	sizeBytes, maxBytes := w.clustered.GetSizeBytes(), w.bufferBytes
	if isNewVector := !bytes.Equal(vector, w.lastVector); sizeBytes >= maxBytes || isNewVector && sizeBytes >= min(w.config.FileBytes, maxBytes/2) {
		err = w.sender.sendPairs(w.clustered.Drain)
	}
	w.clustered.Add(key, header, value)
	w.lastVector = append(w.lastVector[:0], vector...)
	return err
}

// minRunCount is the least number of runs that one merge reads, however little memory it has.
const minRunCount = 16
