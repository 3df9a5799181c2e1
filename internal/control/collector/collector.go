// Package collector copies a cluster's commits and catalog changes to its archive, in their serial order.
//
// A Collector has no state of its own, and any number may run. The controller's lease only saves work: a segment is
// published by creating it if it is absent, after the controller has confirmed that the stores still had its records.
// See journal/change-feed.md.
package collector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/archive"
	"github.com/hotsplit/hotsplit/internal/kv/changefeed"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

const (
	// segmentInterval is how often a busy feed publishes. A commit waits for one to two of them.
	segmentInterval = 200 * time.Millisecond
	retryInterval   = 200 * time.Millisecond
	syncTimeout     = 10 * time.Second
	// The first shortAttemptCount attempts of a call to the controller, which outlast an election, get
	// three times the previous call's duration, and at least minAttemptTimeout.
	shortAttemptCount, minAttemptTimeout = 4, 500 * time.Millisecond
	maxSegmentScale                      = 8
	// storesPerSegmentScale stores write about as much as one stream carries.
	storesPerSegmentScale = 32
	// DefaultSegmentBytes is the default of Config.MaxSegmentBytes.
	DefaultSegmentBytes = 32 << 20
)

// errSuperseded reports that another collector or a new epoch has taken over.
var errSuperseded = errors.New("the feed has moved on")

// Config configures a Collector. All fields are required.
type Config struct {
	Name       string // For the status.
	Controller *controlclient.Client
	Stores     *kvclient.Client
	OpenBucket func(location string) (archive.Bucket, error)
	// FormatChange returns the statements that turn one catalog into the next.
	FormatChange  func(previous, next *catalog.Snapshot) []*protocol.SchemaStatement
	NewZoneFinder func() archive.ZoneFinder
	// FormatRuleRemoval returns the statements that precede a row of schema for which the ZoneFinder has no offset.
	FormatRuleRemoval func(schema *rowcodec.Schema) []*protocol.SchemaStatement
	// MaxSegmentBytes times the streams or the stores per storesPerSegmentScale, up to maxSegmentScale, limits a segment
	// before compression, apart from its largest commit. The Collector needs up to eight times the size of a segment in memory.
	MaxSegmentBytes int
	Logger          *slog.Logger
}

// Collector archives the changes of one cluster.
type Collector struct {
	config       Config
	id           uint64
	lastError    atomic.Pointer[string]
	leased       atomic.Pointer[leasedFeed] // Nil while the Collector stands by.
	backups      backupMonitor
	checkpoint   atomic.Pointer[epochCheckpoint] // The newest, or nil.
	segmentWrite atomic.Int64                    // See protocol.BackupStatus.SegmentWriteNanoseconds.
	syncDuration atomic.Int64                    // Of the last successful attempt of callController.
	lease        leaseRenewer
	// CommitCount and ByteCount count the published commits and their compressed bytes.
	CommitCount, ByteCount atomic.Uint64
}

// New returns a Collector.
func New(config Config) *Collector {
	c := &Collector{config: config, id: rand.Uint64() | 1, lease: leaseRenewer{maxStepDuration: initialMaxStepDuration}}
	c.lastError.Store(new(""))
	return c
}

// Run archives, or stands by, until ctx ends. It logs errors, reports them to the controller, and retries.
func (c *Collector) Run(ctx context.Context) {
	var maintenance sync.WaitGroup
	defer maintenance.Wait()
	maintenance.Go(func() { c.runMaintenance(ctx) })
	maintenance.Go(func() { c.renewLease(ctx) })
	for ctx.Err() == nil {
		if err := c.runSession(ctx); err != nil && !errors.Is(err, errSuperseded) && ctx.Err() == nil && err.Error() != *c.lastError.Load() {
			c.lastError.Store(new(err.Error()))
			c.config.Logger.Warn("the change feed is delayed", "error", err)
		}
		_ = wait.Sleep(ctx, retryInterval)
	}
}

func (c *Collector) getName() string { return strings.ToValidUTF8(c.config.Name, "?") }

func (c *Collector) syncFeed(ctx context.Context, request *protocol.SyncFeedRequest) (*protocol.SyncFeedResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	request.CollectorId, request.Collector, request.Error = c.id, c.getName(), strings.ToValidUTF8(*c.lastError.Load(), "?")
	if feed := c.leased.Load(); feed != nil {
		request.Backups = c.backups.getStatus(feed.Epoch)
		request.Backups.SegmentWriteNanoseconds = c.segmentWrite.Load()
	}
	response, err := c.callController(ctx, request)
	if feed := c.leased.Load(); err == nil && feed != nil && (!response.HasLease || response.Status.GetRecord().GetEpoch() != feed.Epoch) {
		c.leased.Store(nil)
	}
	if err == nil && (response.Status == nil || request.Epoch != 0 && response.Status.Record.Epoch != request.Epoch) {
		return nil, errSuperseded
	}
	return response, err
}

// callController leaves a silent controller sooner than the client would, because the feed stands still meanwhile.
func (c *Collector) callController(ctx context.Context, request *protocol.SyncFeedRequest) (response *protocol.SyncFeedResponse, err error) {
	for attempt := 0; ; attempt++ {
		timeout, startTime := syncTimeout, time.Now()
		if attempt < shortAttemptCount {
			timeout = max(minAttemptTimeout, 3*time.Duration(c.syncDuration.Load()))
		}
		attemptCtx, cancel := context.WithTimeout(ctx, timeout)
		response, err = c.config.Controller.SyncFeed(attemptCtx, request)
		isExpired := attemptCtx.Err() != nil && ctx.Err() == nil
		if cancel(); err == nil {
			c.syncDuration.Store(int64(time.Since(startTime)))
		}
		if err == nil || !isExpired {
			return response, err
		}
	}
}

// session is a Collector's work on one epoch, from one position on.
type session struct {
	*Collector
	feed        archive.Feed
	position    *protocol.FeedPosition
	catalog     *catalog.Snapshot // Of position.
	streamCount int
	// highestEpoch is the archive's at the start. Each report has it, because the controller acts on it only from cluster version 5.
	highestEpoch uint64
	// repeatedCheckpoint is the last one whose counters a segment of this session has, or nil.
	repeatedCheckpoint *protocol.FeedCheckpoint
	// membership is the last response with the lease, for its stores and their marks.
	membership atomic.Pointer[protocol.SyncFeedResponse]
	marks      diskMarks // Those of the taken reads that no call has reported.
	// isPositionReported is false if the next call must report position.
	isPositionReported bool
}

func (c *Collector) runSession(ctx context.Context) error {
	response, err := c.syncFeed(ctx, &protocol.SyncFeedRequest{})
	if err != nil || !response.HasLease {
		return err
	}
	c.lease.beginStep()
	defer c.lease.endSession()
	s := &session{Collector: c, streamCount: int(response.Status.Record.StreamCount), marks: diskMarks{}}
	s.membership.Store(response)
	if err := s.open(ctx, response.Status); err != nil {
		return err
	}
	for err == nil {
		err = s.archiveCatalogVersion(ctx)
	}
	return err
}

// open starts the epoch of status if necessary, and finds the end of its segments.
func (s *session) open(ctx context.Context, status *protocol.FeedStatus) error {
	bucket, err := s.config.OpenBucket(status.Record.Location)
	if err != nil {
		return err
	}
	s.feed = archive.Feed{Bucket: bucket, ClusterID: s.config.Stores.Config.Pool.GetClusterID(), Epoch: status.Record.Epoch}
	s.recordLease(status)
	if err := s.checkHistory(ctx, status.Record); err != nil {
		return err
	}
	// This follows that check, because it would create the cluster's directory under an empty mount point.
	if err := s.feed.CheckWritable(ctx); err != nil {
		return err
	}
	if status.Record.StartTimestamp == 0 {
		if status, err = s.startEpoch(ctx); err != nil {
			return err
		}
	}
	if s.position, err = s.feed.FindEnd(ctx, status.Record.Position); err != nil {
		return err
	}
	// Invariant: the controller has a segment's position before the next segment is published.
	if _, err := s.report(ctx, &protocol.SyncFeedRequest{}); err != nil {
		return err
	}
	definition, err := s.feed.ReadCatalog(ctx, s.position.CatalogVersion)
	if err == nil {
		s.catalog, err = catalog.NewSnapshot(definition, nil)
	}
	return err
}

// checkHistory fails unless the archive has what record continues. It first reports what the archive has beyond record,
// so a cluster that has started from disks older than the retention begins a new epoch.
func (s *session) checkHistory(ctx context.Context, record *protocol.FeedRecord) (err error) {
	if s.highestEpoch, err = s.feed.FindHighestEpoch(ctx); err != nil {
		return err
	}
	report := &protocol.SyncFeedRequest{Epoch: s.feed.Epoch, HighestArchivedEpoch: s.highestEpoch}
	segmentErr := s.checkSegment(ctx, record.Position.Sequence)
	if errors.Is(segmentErr, fs.ErrNotExist) {
		if end, err := s.feed.FindEnd(ctx, &protocol.FeedPosition{}); err == nil && end.Sequence > record.Position.Sequence {
			report.Position = end
		}
	}
	if _, err = s.syncFeed(ctx, report); err != nil || segmentErr != nil || record.ContinuedEpoch == 0 || s.highestEpoch > record.ContinuedEpoch {
		return cmp.Or(err, segmentErr)
	}
	// The epoch's directory is no evidence: an earlier release wrote checkpoints under an empty mount point.
	end, err := archive.Feed{Bucket: s.feed.Bucket, ClusterID: s.feed.ClusterID, Epoch: record.ContinuedEpoch}.FindEnd(ctx, &protocol.FeedPosition{})
	if errors.Is(err, archive.ErrNotMounted) || err == nil && end.Sequence == 0 {
		return errors.New("the archive lacks the previous epoch; mount or restore it, or turn the archive off and on")
	} else if errors.Is(err, archive.ErrDamaged) { // The segment exists.
		return nil
	}
	return err
}

// checkSegment fails unless the archive has the segment that the next one continues. sequence is zero before the first.
func (s *session) checkSegment(ctx context.Context, sequence uint64) error {
	if sequence == 0 {
		return nil
	}
	_, err := s.feed.ReadHeader(ctx, sequence)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, archive.ErrNotMounted) || errors.Is(err, archive.ErrDamaged) {
		return fmt.Errorf("the archive lacks its last segment; restore that, or turn the archive off and on: %w", err)
	}
	return err
}

// startEpoch waits until the partitions record in all table groups that have or can get a table. A later group records from its first write.
func (s *session) startEpoch(ctx context.Context) (*protocol.FeedStatus, error) {
	catalogCtx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	definition, err := s.config.Controller.GetCatalog(catalogCtx)
	if err != nil {
		return nil, err
	}
	response, err := s.syncFeed(ctx, &protocol.SyncFeedRequest{Epoch: s.feed.Epoch})
	if err != nil || response.Status.Record.StartTimestamp != 0 {
		return response.GetStatus(), err
	}
	now := s.getClock()
	readCtx, cancelRead := context.WithCancel(ctx)
	defer cancelRead()
	read := &intervalRead{stores: newStoreSet(readCtx, s.config.Stores), after: now, until: now, epoch: s.feed.Epoch, maxBytes: s.config.MaxSegmentBytes}
	if read.canRepeatRequests = hasVersion5(definition); read.canRepeatRequests {
		read.stores.update(response)
	}
	if err := read.readTables(readCtx, catalog.GetPermanentPart(definition).Tables, response.NamedGroupIds...); err != nil {
		return nil, err
	} else if read.hasOtherEpoch {
		return nil, errSuperseded
	}
	if s.highestEpoch != 0 && s.highestEpoch < s.feed.Epoch && hasVersion5(definition) {
		if err := (archive.Feed{Bucket: s.feed.Bucket, ClusterID: s.feed.ClusterID, Epoch: s.highestEpoch}).MarkEnded(ctx); err != nil {
			return nil, err
		}
	}
	response, err = s.syncFeed(ctx, &protocol.SyncFeedRequest{Epoch: s.feed.Epoch, Starts: true, HighestArchivedEpoch: s.highestEpoch})
	return response.GetStatus(), err
}

func hasVersion5(definition *protocol.Catalog) bool {
	return clusterversion.Decode(definition.ClusterVersion) >= clusterversion.V5
}

func (s *session) getClock() hlc.Timestamp { return s.config.Stores.Config.Pool.GetClock().Get() }

// archiveCatalogVersion publishes segments until the position has the next catalog. The stores are read meanwhile.
func (s *session) archiveCatalogVersion(ctx context.Context) error {
	reader := s.startReader(ctx)
	defer reader.stop()
	for version := s.position.CatalogVersion; version == s.position.CatalogVersion; {
		s.lease.beginStep()
		read, err := reader.takeReads(ctx, s.marks)
		if s.marks.hasRolledBackStore() { // That may be why the read has failed.
			if _, err := s.report(ctx, &protocol.SyncFeedRequest{}); err != nil {
				return err
			}
		}
		if err == nil {
			err = s.archiveInterval(ctx, read)
		}
		// The first call of the next interval can report the position.
		if err == nil && (version != s.position.CatalogVersion || !reader.hasReads()) {
			_, err = s.report(ctx, &protocol.SyncFeedRequest{})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// report sends request with the position and the marks.
func (s *session) report(ctx context.Context, request *protocol.SyncFeedRequest) (*protocol.SyncFeedResponse, error) {
	request.Epoch, request.Position, request.DiskMarks, request.HighestArchivedEpoch = s.feed.Epoch, s.position, s.marks.list(), s.highestEpoch
	response, err := s.syncFeed(ctx, request)
	if err != nil {
		return nil, err
	} else if !response.HasLease { // The controller has ignored the marks.
		return nil, errSuperseded
	}
	clear(s.marks)
	s.isPositionReported = true
	s.membership.Store(response)
	s.recordLease(response.Status)
	return response, nil
}

// archiveInterval advances the position to the end of read, or to the first catalog change before that.
func (s *session) archiveInterval(ctx context.Context, read *intervalRead) error {
	request := &protocol.SyncFeedRequest{Epoch: s.feed.Epoch, UntilTimestamp: uint64(read.until), CatalogVersion: s.position.CatalogVersion}
	call := s.report
	if read.byteCount > 0 {
		request.ReservedSegmentId = newSegmentID()
	} else if s.isPositionReported { // The call then needs no commit.
		call = s.syncFeed
	}
	var builders []*archive.SegmentBuilder
	var buildErr error
	var building sync.WaitGroup
	building.Go(func() { builders, buildErr = s.buildStreams(read, read.until) }) // Most intervals have no catalog change.
	response, err := call(ctx, request)
	if building.Wait(); err != nil {
		return err
	}
	// Invariant: a read is published only if the controller has released none of its interval by now. Otherwise a store may have deleted a part of it.
	if released := response.Status.Record.Position; !response.HasLease || released.Timestamp > s.position.Timestamp || released.Sequence > s.position.Sequence {
		return errSuperseded
	}
	if slices.Contains(response.Status.Record.ReservedSegmentIds, request.ReservedSegmentId) {
		read.segmentID = request.ReservedSegmentId
	}
	if response.Change != nil {
		builders, buildErr = s.buildStreams(read, hlc.Timestamp(response.Change.Timestamp))
	}
	if read.pages = nil; buildErr != nil {
		return buildErr
	} else if err := s.publish(ctx, read, builders, response.Change); err != nil {
		return err
	}
	s.isPositionReported = false
	s.lastError.Store(new(""))
	return nil
}

func newSegmentID() uint64 { return rand.Uint64() | 1 }

// buildStreams orders and compresses the commits of read up to limit. It returns nil if there are none.
func (s *session) buildStreams(read *intervalRead, limit hlc.Timestamp) ([]*archive.SegmentBuilder, error) {
	// A batch has at least 1/128 of a segment for each stream, because smaller blocks compress less.
	batchBytes := s.config.MaxSegmentBytes / 128 * max(s.streamCount, 8)
	batches, err := changefeed.DivideParts(read.pages, limit, read.byteCount/batchBytes+1)
	if err != nil {
		return nil, err
	}
	newZoneFinder := s.config.NewZoneFinder
	if !hasVersion5(s.catalog.Catalog) { // A router of an earlier release would compute other positions.
		newZoneFinder = nil
	}
	return archive.BuildStreams(s.catalog, batches, s.streamCount, newZoneFinder)
}

// publish advances the position to change or, if that is nil, to the end of read. An empty interval needs no segment, unless it shows a clock jump.
func (s *session) publish(ctx context.Context, read *intervalRead, builders []*archive.SegmentBuilder, change *protocol.CatalogChange) (err error) {
	header, nextCatalog := &protocol.SegmentHeader{Start: s.position, End: s.position.CloneVT()}, s.catalog
	end := header.End
	jumps := hlc.DecodeClockJumps(end).Merge(read.clockJumps)
	end.ClockJumpEnd, end.RepeatedTimesStart, end.RepeatedTimesEnd = jumps.Encode()
	if end.Timestamp = uint64(read.until); change != nil {
		if nextCatalog, err = s.addChange(header, change); err != nil {
			return err
		}
	}
	for _, schema := range archive.ListUnmatchedTables(builders) {
		header.LeadingStatements = append(header.LeadingStatements, s.config.FormatRuleRemoval(schema)...)
	}
	var writeDuration time.Duration
	defer func() { s.segmentWrite.Store(int64(writeDuration)) }()
	if len(builders) > 0 || change != nil || jumps != hlc.DecodeClockJumps(s.position) {
		end.Sequence++
		commitCount := s.countTransactions(header, builders)
		s.addCounters(header)
		if end.SegmentId, err = s.reserveSegment(ctx, read); err == nil {
			err = s.checkSegment(ctx, s.position.Sequence)
		}
		if err == nil && change != nil {
			err = s.archiveCatalog(ctx, nextCatalog.Catalog)
		}
		if err != nil {
			return err
		}
		startTime := time.Now()
		byteCount, err := s.feed.CreateSegment(ctx, header, builders...)
		if writeDuration = time.Since(startTime); errors.Is(err, fs.ErrExist) {
			return errSuperseded
		} else if err != nil {
			return err
		}
		s.CommitCount.Add(commitCount)
		s.ByteCount.Add(uint64(byteCount))
	}
	s.position, s.catalog = end, nextCatalog
	return nil
}

// countTransactions sets the GTIDs of header.End, and returns the number of commits in all streams.
func (s *session) countTransactions(header *protocol.SegmentHeader, builders []*archive.SegmentBuilder) (commitCount uint64) {
	counts := make([]uint64, s.streamCount)
	for index := range counts {
		counts[index] = header.Start.GetTransactionCount(index) + uint64(len(header.LeadingStatements)+len(header.Statements))
	}
	for _, builder := range builders {
		counts[builder.StreamIndex] += builder.CommitCount
		commitCount += builder.CommitCount
	}
	header.End.TransactionCounts = counts
	return commitCount
}

// addCounters repeats the changed counters of the newest checkpoint in header. The session ends unless header is published.
func (s *session) addCounters(header *protocol.SegmentHeader) {
	newest := s.checkpoint.Load()
	if newest == nil || newest.epoch != s.feed.Epoch || newest.FeedCheckpoint == s.repeatedCheckpoint || !hasVersion5(s.catalog.Catalog) {
		return
	}
	header.CheckpointTimestamp, header.NextAutoIncrements = newest.Position.Timestamp, maps.Clone(newest.NextAutoIncrements)
	maps.DeleteFunc(header.NextAutoIncrements, func(tableID uint32, next uint64) bool {
		return next == s.repeatedCheckpoint.GetNextAutoIncrements()[tableID]
	})
	s.repeatedCheckpoint = newest.FeedCheckpoint
}

// reserveSegment returns an id that the controller has saved for the segment after the position.
func (s *session) reserveSegment(ctx context.Context, read *intervalRead) (uint64, error) {
	if read.segmentID != 0 {
		return read.segmentID, nil
	}
	request := &protocol.SyncFeedRequest{ReservedSegmentId: newSegmentID()}
	response, err := s.report(ctx, request)
	if err == nil && !slices.Contains(response.Status.Record.ReservedSegmentIds, request.ReservedSegmentId) {
		err = errSuperseded
	}
	return request.ReservedSegmentId, err
}

// archiveCatalog ends the epoch if a lost history of the cluster has left another catalog of that version.
func (s *session) archiveCatalog(ctx context.Context, definition *protocol.Catalog) error {
	err := s.feed.CreateCatalog(ctx, definition)
	if errors.Is(err, archive.ErrCatalogConflict) {
		_, syncErr := s.syncFeed(ctx, &protocol.SyncFeedRequest{Epoch: s.feed.Epoch, HasCatalogConflict: true})
		return cmp.Or(syncErr, err)
	}
	return err
}

// addChange ends header with change, and returns the resulting catalog.
func (s *session) addChange(header *protocol.SegmentHeader, change *protocol.CatalogChange) (*catalog.Snapshot, error) {
	next, err := catalog.NewSnapshot(catalog.ApplyChange(s.catalog.Catalog, change), s.catalog)
	if err != nil {
		return nil, err
	}
	header.End.Timestamp, header.End.CatalogVersion, header.ChangeUnixNanoseconds = change.Timestamp, next.GetVersion(), change.UnixNanoseconds
	if s.position.CatalogVersion != 0 {
		header.Statements = s.config.FormatChange(s.catalog, next)
		for index := 0; index < len(header.Statements) && !hasVersion5(next.Catalog); index++ {
			header.Statements[index].Collation = ""
		}
	} else { // With this empty transaction, every consumer's GTID set names its epoch.
		header.Statements = []*protocol.SchemaStatement{{}}
	}
	return next, nil
}
