package backup

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/archive"
	"github.com/hotsplit/hotsplit/internal/kv/changefeed"
)

const sellerCount = 40

type countingBucket struct {
	archive.Bucket
	byteCount atomic.Int64
}

func (b *countingBucket) Write(data []byte) (int, error) {
	b.byteCount.Add(int64(len(data)))
	return len(data), nil
}

func (b *countingBucket) Open(ctx context.Context, name string, offset int64) (io.ReadCloser, error) {
	object, err := b.Bucket.Open(ctx, name, offset)
	return struct {
		io.Reader
		io.Closer
	}{io.TeeReader(object, b), object}, err
}

// archiveModel writes an archive of the tables d.t1 and d.t2 in group 1, and d.t3 in group 2, which the backup lacks.
type archiveModel struct {
	t        *testing.T
	random   *rand.Rand
	bucket   *countingBucket
	feed     archive.Feed
	catalog  *catalog.Snapshot
	position *protocol.FeedPosition
	// states has the rows by key at each timestamp.
	states      []map[string][]byte
	backupCount uint64
}

func newArchiveModel(t *testing.T, seed uint64) *archiveModel {
	bucket, err := archive.OpenBucket(t.TempDir())
	require.NoError(t, err)
	return newArchiveModelIn(t, seed, bucket)
}

func newArchiveModelIn(t *testing.T, seed uint64, bucket archive.Bucket) *archiveModel {
	layout := hashvector.NewLayout(2)
	definition := &protocol.Catalog{Version: 1, Databases: []*protocol.Database{{Name: "d"}}, Groups: []*protocol.TableGroup{{Id: 1, Name: "g1", Layout: layout}, {Id: 2, Name: "g2", Layout: layout}}}
	for id := uint32(1); id <= 3; id++ {
		table := &protocol.Table{
			Id: id, Version: 1, Database: "d", Name: fmt.Sprint("t", id), GroupId: 1 + id/3, Layout: layout, NextColumnId: 4,
			PrimaryKeyColumnIds: []uint32{1, 2}, PartitionColumnIds: []uint32{1, 2},
		}
		for index, name := range []string{"seller", "id", "amount"} {
			table.Columns = append(table.Columns, &protocol.Column{Id: uint32(index + 1), Name: name, Type: &protocol.ColumnType{Kind: protocol.TypeKind_TYPE_BIGINT}})
		}
		definition.Tables = append(definition.Tables, table)
	}
	m := &archiveModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), bucket: &countingBucket{Bucket: bucket}, position: &protocol.FeedPosition{CatalogVersion: 1}, states: []map[string][]byte{{}}}
	m.feed = archive.Feed{Bucket: m.bucket, ClusterID: 1, Epoch: 1}
	require.NoError(t, m.feed.CheckWritable(t.Context()))
	m.setCatalog(definition)
	return m
}

func (m *archiveModel) setCatalog(definition *protocol.Catalog) {
	var err error
	m.catalog, err = catalog.NewSnapshot(definition, nil)
	require.NoError(m.t, err)
	require.NoError(m.t, m.feed.CreateCatalog(m.t.Context(), definition))
}

// addCatalogChange adds a segment with the next catalog, in which edit has changed d.t1.
func (m *archiveModel) addCatalogChange(edit func(*protocol.Table)) {
	definition := m.catalog.Catalog.CloneVT()
	definition.Version++
	edit(definition.Tables[0])
	m.setCatalog(definition)
	m.states = append(m.states, m.states[len(m.states)-1])
	m.publishSegment(&archive.SegmentBuilder{})
}

// addSegment adds two commits. Each has changeCount changes of the first tableCount tables, for the sellers from minSeller on.
func (m *archiveModel) addSegment(changeCount int, tableCount uint32, minSeller int64) {
	builder := &archive.SegmentBuilder{Catalog: m.catalog}
	for range 2 {
		rows := maps.Clone(m.states[len(m.states)-1])
		var changes []changefeed.Change
		for range changeCount {
			schema := m.catalog.GetTableByID(1 + m.random.Uint32N(tableCount))
			values := []rowcodec.Value{rowcodec.NewInt(minSeller + m.random.Int64N(sellerCount-minSeller)), rowcodec.NewInt(m.random.Int64N(50)), rowcodec.NewInt(m.random.Int64())}
			key := schema.AppendKey(nil, values)
			change := changefeed.Change{Key: key, OldRow: rows[string(key)]}
			if delete(rows, string(key)); change.OldRow == nil || m.random.IntN(2) == 0 {
				change.NewRow, _ = schema.AppendRow(nil, values)
				rows[string(key)] = change.NewRow
			}
			changes = append(changes, change)
		}
		builder.AddCommit(hlc.Timestamp(len(m.states)), nil, changes)
		m.states = append(m.states, rows)
	}
	m.publishSegment(builder)
}

func (m *archiveModel) publishSegment(builder *archive.SegmentBuilder) {
	end := &protocol.FeedPosition{Sequence: m.position.Sequence + 1, Timestamp: uint64(len(m.states) - 1), CatalogVersion: m.catalog.GetVersion(), SegmentId: m.random.Uint64()}
	_, err := m.feed.CreateSegment(m.t.Context(), &protocol.SegmentHeader{Start: m.position, End: end}, builder)
	require.NoError(m.t, err)
	m.position = end
}

// addBackup takes each page from a random state since start.
func (m *archiveModel) addBackup(start *protocol.FeedPosition) {
	const spanCount, filesPerSpan, pagesPerFile = 4, 2, 4
	const pageCount = spanCount * filesPerSpan * pagesPerFile
	getSpan := func(index, count int) *protocol.KeySpan {
		span := getShareSpan(1, index, count)
		return &protocol.KeySpan{Start: []byte(span.Start), End: []byte(span.End)}
	}
	m.backupCount++
	ctx, backup, plan := m.t.Context(), archive.Backup{Feed: m.feed, Number: m.backupCount}, &protocol.BackupPlan{Id: 1, Start: start}
	for spanIndex := range spanCount {
		index := &protocol.SpanIndex{PlanId: 1, Span: getSpan(spanIndex, spanCount)}
		for fileIndex := range filesPerSpan {
			builder := &archive.RowFileBuilder{}
			for pageIndex := range pagesPerFile {
				span := getSpan((spanIndex*filesPerSpan+fileIndex)*pagesPerFile+pageIndex, pageCount)
				rows := m.states[int(start.Timestamp)+m.random.IntN(len(m.states)-int(start.Timestamp))]
				var packed []byte
				for _, key := range slices.Sorted(maps.Keys(rows)) {
					if key >= string(span.Start) && key < string(span.End) {
						packed = protocol.AppendPackedRow(packed, protocol.PackedRow{Key: []byte(key), Value: rows[key]})
					}
				}
				require.NoError(m.t, builder.AddPage(span, m.catalog.GetGroupByID(1).Layout, packed, func() {}))
			}
			file, err := backup.CreateRowFile(ctx, spanIndex, builder, func() {})
			if require.NoError(m.t, err); file != nil {
				index.Files = append(index.Files, file)
			}
		}
		require.NoError(m.t, backup.CreateSpanIndex(ctx, spanIndex, index))
		plan.Spans = append(plan.Spans, index.Span)
	}
	require.NoError(m.t, backup.Start(ctx, plan))
	require.NoError(m.t, backup.Complete(ctx, &protocol.BackupCompletion{PlanId: 1, UnixNanoseconds: int64(m.position.Timestamp), End: &protocol.FeedCheckpoint{Position: m.position}}))
}

// readRows returns the rows of all shares by key, and the bytes that they read from the archive.
func (m *archiveModel) readRows(request ArchiveRequest) (_ map[string][]byte, byteCount int64) {
	rows, s := map[string][]byte{}, &session{Config: Config{Parallelism: 2}}
	request.Bucket, request.SortBytes = m.bucket, 16<<10
	m.bucket.byteCount.Store(0)
	for request.ShareIndex = range request.ShareCount {
		source, err := s.openRows(m.t.Context(), request, 0, func(*pointRows) error { return nil })
		require.NoError(m.t, err)
		units, err := source.listUnits()
		require.NoError(m.t, err)
		for _, unit := range units {
			require.NoError(m.t, unit.read(m.t.Context(), func(tableID uint32, row []byte) error {
				schema := m.catalog.GetTableByID(tableID)
				values, err := schema.DecodeRow(nil, row)
				key := string(schema.AppendKey(nil, values))
				require.Nil(m.t, rows[key], "a row is repeated")
				rows[key] = slices.Clone(row)
				return err
			}))
		}
		require.NoError(m.t, source.changes.Close())
	}
	return rows, m.bucket.byteCount.Load()
}

func (m *archiveModel) selectRows(timestamp hlc.Timestamp, prefix []byte, tableID uint32) map[string][]byte {
	rows := maps.Clone(m.states[timestamp])
	maps.DeleteFunc(rows, func(key string, _ []byte) bool {
		schema, _ := changefeed.FindTable(m.catalog, []byte(key))
		return schema.Table.Id != tableID || key[:len(prefix)] != string(prefix)
	})
	return rows
}

func TestArchiveRowsMatchTheModel(t *testing.T) {
	for seed := range uint64(3) {
		m := newArchiveModel(t, seed)
		m.addSegment(1000, 2, 0)
		start := m.position
		m.addSegment(200, 3, 0)
		m.addSegment(200, 3, 0)
		m.addBackup(start)
		end := hlc.Timestamp(m.position.Timestamp)
		m.addSegment(200, 3, 0)
		m.addSegment(1, 3, 0)
		for timestamp := end; timestamp <= hlc.Timestamp(m.position.Timestamp); timestamp++ {
			request := ArchiveRequest{Target: archive.Target{Timestamp: timestamp}, ShareCount: 1 + m.random.IntN(3)}
			rows, _ := m.readRows(request)
			require.Equal(t, m.states[timestamp], rows)

			schema, seller := m.catalog.GetTableByID(1+m.random.Uint32N(3)), m.random.Int64N(sellerCount)
			request.Table = "D." + schema.Table.Name
			rows, _ = m.readRows(request)
			require.Equal(t, m.selectRows(timestamp, nil, schema.Table.Id), rows)

			request.Value = new(fmt.Sprint(seller))
			rows, _ = m.readRows(request)
			require.Equal(t, m.selectRows(timestamp, schema.AppendHashPrefix(nil, []rowcodec.Value{rowcodec.NewInt(seller)}), schema.Table.Id), rows)
		}
		_, err := archive.FindRecoveryPoint(t.Context(), []archive.Feed{m.feed}, archive.Target{Timestamp: end - 1})
		require.ErrorIs(t, err, archive.ErrBeforeRetention)
	}
}

func TestPartialRestoreReadsOnlyItsPart(t *testing.T) {
	m := newArchiveModel(t, 0)
	m.addSegment(3000, 2, 0)
	m.addBackup(m.position)
	m.addSegment(3000, 2, 1)
	_, wholeBytes := m.readRows(ArchiveRequest{ShareCount: 1})
	for _, request := range []ArchiveRequest{{ShareCount: 1, Table: "d.t3"}, {ShareCount: 1, Table: "d.t1", Value: new("0")}} {
		_, byteCount := m.readRows(request)
		require.Less(t, byteCount, wholeBytes/5, request.Table)
	}
}

func TestTableOfAnotherClusterNeedsItsID(t *testing.T) {
	other, own := newArchiveModel(t, 1), newArchiveModel(t, 2)
	own.bucket, own.feed = other.bucket, archive.Feed{Bucket: other.bucket, ClusterID: 2, Epoch: 1}
	require.NoError(t, own.feed.CheckWritable(t.Context()))
	require.NoError(t, own.feed.CreateCatalog(t.Context(), own.catalog.Catalog))
	for range 2 {
		own.addSegment(1, 2, 0)
	}
	own.addBackup(own.position)
	other.addSegment(1, 2, 0)
	other.addBackup(other.position)
	other.addSegment(1, 2, 0)

	request := ArchiveRequest{Bucket: other.bucket, Table: "d.t1", Target: archive.Target{Timestamp: 3}} // Before the retention of own.
	_, err := chooseCluster(t.Context(), request, own.feed.ClusterID)
	require.ErrorContains(t, err, "pass --cluster-id")
	request.ClusterID = other.feed.ClusterID
	feeds, err := chooseCluster(t.Context(), request, own.feed.ClusterID)
	require.NoError(t, err)
	require.Equal(t, other.feed.ClusterID, feeds[0].ClusterID)
}

func TestBackupThatIsBeingStartedIsNotDamaged(t *testing.T) {
	lost := newArchiveModel(t, 1)
	lost.addSegment(1, 2, 0)
	lost.addBackup(lost.position)
	// A directory archive creates the backup's directory before it links the plan.
	const ownClusterID = 2
	name := fmt.Sprintf("%s/%016x/%020d/backups/%020d/.partial-1", archive.RootDirectory, ownClusterID, 1, 1)
	require.NoError(t, archive.Feed{Bucket: lost.bucket, ClusterID: ownClusterID}.CheckWritable(t.Context()))
	require.NoError(t, lost.bucket.Create(t.Context(), name, io.NewSectionReader(nil, 0, 0)))

	feeds, err := chooseCluster(t.Context(), ArchiveRequest{Bucket: lost.bucket}, ownClusterID)
	require.NoError(t, err)
	require.Equal(t, []archive.Feed{lost.feed}, feeds)
}
