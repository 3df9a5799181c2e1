package collector

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/archive"
	"github.com/hotsplit/hotsplit/internal/kv/changefeed"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

const (
	fleetStoreCount, fleetPartitionCount = 300, 60_000
	// The first hotPartitionCount partitions have hotShare of the commits.
	hotPartitionCount, hotShare = 128, 0.35
	archiveBytesPerSecond       = 100 << 20
	// A zone falls silent at zoneLossTime, and its partitions elect leaders between one and two seconds later.
	zoneLossTime, fleetDuration = 6 * time.Second, 14 * time.Second
)

// fleet models the stores, the controller and the archive of a real session. Its commits follow from the time.
type fleet struct {
	archive.Bucket
	roundTrip  time.Duration // The median. The 99th percentile is twice that.
	commitRate float64
	startTime  time.Time
	catalog    *catalog.Snapshot
	boundaries [][]byte
	changes    [][]byte // Each is an order with two items.
	stores     []*protocol.Replica
	callCount  atomic.Int64

	mu       sync.Mutex // Guards the rest.
	position *protocol.FeedPosition
	header   []byte // The start of the last segment.
}

func newFleet(b *testing.B, roundTrip time.Duration, commitRate float64) *fleet {
	const groupID = hashvector.FirstUserGroupID
	layout := hashvector.NewLayout(2)
	table := &protocol.Table{Id: 1, GroupId: groupID, Layout: layout, Database: "shop", Name: "orders", PrimaryKeyColumnIds: []uint32{1, 2, 3}, PartitionColumnIds: []uint32{1, 2}}
	for index, kind := range []protocol.TypeKind{protocol.TypeKind_TYPE_BIGINT, protocol.TypeKind_TYPE_BIGINT, protocol.TypeKind_TYPE_BIGINT, protocol.TypeKind_TYPE_VARBINARY} {
		table.Columns = append(table.Columns, &protocol.Column{Id: uint32(index + 1), Name: fmt.Sprint("c", index), Type: &protocol.ColumnType{Kind: kind, Length: 255}})
	}
	known, err := catalog.NewSnapshot(&protocol.Catalog{
		Version: 1, ClusterVersion: uint32(clusterversion.V5), Databases: []*protocol.Database{{Name: "shop"}},
		Groups: []*protocol.TableGroup{{Id: groupID, Layout: layout}}, Tables: []*protocol.Table{table},
	}, nil)
	require.NoError(b, err)
	f, schema := &fleet{roundTrip: roundTrip, commitRate: commitRate, catalog: known}, known.GetTableByID(1)
	start, end := hashvector.GetGroupSpan(groupID)
	for index := range uint64(fleetPartitionCount) {
		f.boundaries = append(f.boundaries, binary.BigEndian.AppendUint64(slices.Clone(start), index*(math.MaxUint64/fleetPartitionCount)))
	}
	f.boundaries[0], f.boundaries = start, append(f.boundaries, end)
	for range 1 << 16 {
		var changes []byte
		for line, seller, order := int64(0), rand.Int64N(1e6), rand.Int64N(1e9); line < 3; line++ {
			row := []rowcodec.Value{rowcodec.NewInt(seller), rowcodec.NewInt(order), rowcodec.NewInt(line), rowcodec.NewBytes(fmt.Appendf(nil, "note %060x", rand.Uint64()))}
			encoded, err := schema.AppendRow(nil, row)
			require.NoError(b, err)
			changes = changefeed.AppendChange(changes, changefeed.Change{Key: schema.AppendKey(nil, row), NewRow: encoded})
		}
		f.changes = append(f.changes, changes)
	}
	return f
}

func (f *fleet) drawRoundTrips(count int) (duration time.Duration) {
	for range count {
		duration += time.Duration(float64(f.roundTrip) * math.Exp(0.3*rand.NormFloat64()))
	}
	return duration
}

// visitCommits passes the timestamps of a partition's commits in (after, until] to visit.
func (f *fleet) visitCommits(partitionIndex int, after, until uint64, visit func(timestamp uint64)) {
	rate := f.commitRate * (1 - hotShare) / (fleetPartitionCount - hotPartitionCount)
	if partitionIndex < hotPartitionCount {
		rate = f.commitRate * hotShare / hotPartitionCount
	}
	period := uint64(float64(time.Second) / rate)
	phase := uint64(partitionIndex) * 7_368_787 % period
	for timestamp := (after-phase)/period*period + period + phase; timestamp <= until; timestamp += period {
		visit(timestamp)
	}
}

// readPartition returns nil while the partition changes its leader, which a thousand do each second.
func (f *fleet) readPartition(index int, request *protocol.StoreChangesRequest, elapsed time.Duration) *protocol.PartitionChanges {
	if (elapsed+time.Duration(index)*time.Millisecond)%time.Minute < f.roundTrip || !protocol.OverlapsSpans(request.Spans, f.boundaries[index], f.boundaries[index+1]) {
		return nil
	}
	changes := &protocol.PartitionChanges{Start: f.boundaries[index], End: f.boundaries[index+1]}
	var commits []byte
	id := binary.BigEndian.AppendUint64(nil, uint64(index))
	f.visitCommits(index, request.AfterTimestamp, request.UntilTimestamp, func(timestamp uint64) {
		commits = changefeed.BeginCommit(commits, hlc.Timestamp(timestamp), id)
		offset := len(commits)
		commits = append(commits, f.changes[timestamp*0x9e3779b97f4a7c15>>48]...)
		changefeed.EndCommit(commits, offset)
	})
	if commits != nil {
		changes.Page = &protocol.ChangePage{Commits: commits}
	}
	return changes
}

// serveStore leads every fleetStoreCount-th partition. Every third store is in the lost zone, and the next store takes its partitions.
func (f *fleet) serveStore(ctx context.Context, storeIndex int, request *protocol.StoreChangesRequest) (*protocol.StoreChangesResponse, error) {
	f.callCount.Add(1)
	response, byteCount := &protocol.StoreChangesResponse{Mark: &protocol.DiskMark{StoreId: uint64(storeIndex + 1), BootId: 1}}, uint64(0)
	elapsed := time.Since(f.startTime)
	if elapsed > zoneLossTime && storeIndex%3 == 0 {
		return nil, wait.Sleep(ctx, time.Hour)
	}
	for index := range fleetPartitionCount / fleetStoreCount * 2 {
		partitionIndex := index/2*fleetStoreCount + storeIndex - index%2
		if index%2 == 1 && (storeIndex%3 != 1 || elapsed < zoneLossTime+time.Second+time.Duration(partitionIndex)*time.Second/fleetPartitionCount) {
			continue
		} else if response.IsTruncated = byteCount > request.MaxBytes; response.IsTruncated {
			break
		} else if changes := f.readPartition(partitionIndex, request, elapsed); changes != nil {
			response.Partitions, byteCount = append(response.Partitions, changes), byteCount+uint64(len(changes.Page.GetCommits()))
		}
	}
	return response, wait.Sleep(ctx, f.drawRoundTrips(min(len(response.Partitions), 1)+1))
}

// syncFeed takes a round trip each for the call, the confirmation and the commit.
func (f *fleet) syncFeed(ctx context.Context, request *protocol.SyncFeedRequest) (*protocol.ControllerReply, error) {
	err := wait.Sleep(ctx, f.drawRoundTrips(3)+time.Duration(request.WaitNanoseconds))
	f.mu.Lock()
	defer f.mu.Unlock()
	if request.Epoch != 0 && request.Position != nil {
		f.position = request.Position.CloneVT()
	}
	record := &protocol.FeedRecord{Epoch: 1, Position: f.position, ReservedSegmentIds: []uint64{request.ReservedSegmentId}}
	payload, encodeErr := (&protocol.SyncFeedResponse{HasLease: true, Stores: f.stores, Status: &protocol.FeedStatus{Record: record}}).MarshalVT()
	return &protocol.ControllerReply{Payload: payload}, errors.Join(err, encodeErr)
}

func (f *fleet) Create(ctx context.Context, _ string, content *io.SectionReader) error {
	header, err := io.ReadAll(io.LimitReader(content, 1<<20))
	f.mu.Lock()
	f.header = header
	f.mu.Unlock()
	return errors.Join(err, wait.Sleep(ctx, f.drawRoundTrips(1)+time.Duration(content.Size())*time.Second/archiveBytesPerSecond))
}

func (f *fleet) Open(ctx context.Context, _ string, _ int64) (io.ReadCloser, error) {
	err := wait.Sleep(ctx, f.drawRoundTrips(1))
	f.mu.Lock()
	defer f.mu.Unlock()
	return io.NopCloser(bytes.NewReader(f.header)), err
}

// ListRoutes leaves all keys to the requests for each store.
func (*fleet) ListRoutes(ctx context.Context, _, _ []byte, _ int) ([]*protocol.Route, error) {
	return nil, wait.Sleep(ctx, time.Hour)
}

func (f *fleet) GetCatalog(context.Context) (*protocol.Catalog, error) { return f.catalog.Catalog, nil }

func startServer(b *testing.B) (*transport.Server, string) {
	listener, err := transport.TCP{}.Listen("127.0.0.1:0")
	require.NoError(b, err)
	server := transport.NewServer(nil)
	server.Serve(listener)
	b.Cleanup(server.Close)
	return server, listener.Addr().String()
}

func (f *fleet) startSession(b *testing.B) *session {
	for index := range fleetStoreCount {
		server, address := startServer(b)
		transport.HandleUnary(server, protocol.MethodReadStoreChanges, func(ctx context.Context, request *protocol.StoreChangesRequest) (*protocol.StoreChangesResponse, error) {
			return f.serveStore(ctx, index, request)
		})
		f.stores = append(f.stores, &protocol.Replica{StoreId: uint64(index + 1), Address: address})
	}
	server, address := startServer(b)
	transport.HandleUnary(server, protocol.MethodSyncFeed, f.syncFeed)
	pool := transport.NewClusterPool(transport.TCP{}, transport.Cluster{ID: 1})
	stores := kvclient.New(kvclient.Config{Pool: pool, Directory: f})
	b.Cleanup(pool.Close)
	b.Cleanup(stores.Close)
	f.startTime = time.Now()
	f.position = &protocol.FeedPosition{Timestamp: uint64(hlc.FromTime(f.startTime)), CatalogVersion: 1}
	s := &session{feed: archive.Feed{Bucket: f, ClusterID: 1, Epoch: 1}, position: f.position, catalog: f.catalog, streamCount: 4, marks: diskMarks{}, Collector: New(Config{
		Controller: controlclient.New(pool, []string{address}), Stores: stores, MaxSegmentBytes: DefaultSegmentBytes, Logger: slog.Default(),
		NewZoneFinder: func() archive.ZoneFinder { return func(*rowcodec.Schema, []byte, int) (int, bool) { return 0, true } },
	})}
	_, err := s.report(b.Context(), &protocol.SyncFeedRequest{})
	require.NoError(b, err)
	return s
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkFleet runs a session at the target's size through the loss of a zone. Its CPU time includes the model's. Use -benchtime 1x.
func BenchmarkFleet(b *testing.B) {
	for _, roundTrip := range []time.Duration{5 * time.Millisecond, 70 * time.Millisecond} {
		b.Run(roundTrip.String(), func(b *testing.B) {
			f := newFleet(b, roundTrip, 250_000)
			s, startCPUTime := f.startSession(b), getCPUTime(b)
			ctx, cancel := context.WithTimeout(b.Context(), fleetDuration)
			defer cancel()
			var tasks sync.WaitGroup
			var lags [3]time.Duration // The longest before the loss, in the 5 s after it, and later.
			tasks.Go(func() {
				for wait.Sleep(ctx, time.Millisecond) == nil {
					s.config.Stores.Config.Pool.GetClock().Raise(hlc.FromTime(time.Now()))
					f.mu.Lock()
					phase := min(max(time.Since(f.startTime)-zoneLossTime+5*time.Second, 0)/(5*time.Second), 2)
					lags[phase] = max(lags[phase], time.Since(hlc.Timestamp(f.position.Timestamp).ToTime()))
					f.mu.Unlock()
				}
			})
			err := s.archiveCatalogVersion(ctx)
			require.Error(b, ctx.Err(), "the session has ended with %v", err)
			tasks.Wait()
			cpuTime, expectedCount := getCPUTime(b)-startCPUTime, uint64(0)
			for index := range fleetPartitionCount {
				f.visitCommits(index, uint64(hlc.FromTime(f.startTime)), s.position.Timestamp, func(uint64) { expectedCount++ })
			}
			require.Equal(b, expectedCount, s.CommitCount.Load())
			for index, name := range []string{"steady", "failover", "outage"} {
				b.ReportMetric(lags[index].Seconds(), name+"-lag-s")
			}
			b.ReportMetric(float64(cpuTime.Microseconds())/float64(expectedCount), "µs/commit")
			b.ReportMetric(float64(s.ByteCount.Load())/float64(expectedCount), "bytes/commit")
			b.ReportMetric(float64(f.callCount.Load())/fleetStoreCount/fleetDuration.Seconds(), "calls/store/s")
		})
	}
}
