package simulation

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/control/collector"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/archive"
	"github.com/hotsplit/hotsplit/internal/kv/changefeed"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

var errBucketFault = errors.New("injected fault of the archive")

// memoryBucket is an archive whose requests take time, and may fail before or after their effect.
type memoryBucket struct {
	objects     map[string][]byte
	times       map[string]time.Time
	failureRate float64
	maxDelay    time.Duration
	// Creations are served in order, and end no earlier than queueEndTime. getServiceTime may be nil.
	getServiceTime func(name string) time.Duration
	queueEndTime   time.Time
	// getDelay, which may be nil, delays a creation without delaying others.
	getDelay func(name string) time.Duration
}

func (b *memoryBucket) delayOrFail() error {
	if time.Sleep(rand.N(b.maxDelay + 1)); rand.Float64() < b.failureRate {
		return errBucketFault
	}
	return nil
}

func (b *memoryBucket) Create(_ context.Context, name string, content *io.SectionReader) error {
	data, _ := io.ReadAll(content) // The content is in memory.
	if b.getDelay != nil {
		time.Sleep(b.getDelay(name))
	}
	if b.getServiceTime != nil {
		b.queueEndTime = time.Now().Add(max(0, time.Until(b.queueEndTime)) + b.getServiceTime(name))
		time.Sleep(time.Until(b.queueEndTime))
	}
	if err := b.delayOrFail(); err != nil {
		return err
	} else if b.objects[name] != nil {
		return fs.ErrExist
	}
	b.objects[name], b.times[name] = data, time.Now()
	return b.delayOrFail()
}

func (b *memoryBucket) Open(_ context.Context, name string, offset int64) (io.ReadCloser, error) {
	if err := b.delayOrFail(); err != nil {
		return nil, err
	} else if b.objects[name] == nil {
		return nil, fs.ErrNotExist
	}
	return io.NopCloser(bytes.NewReader(b.objects[name][offset:])), nil
}

func (b *memoryBucket) List(_ context.Context, directory string) iter.Seq2[archive.Entry, error] {
	return func(yield func(archive.Entry, error) bool) {
		if err := b.delayOrFail(); err != nil {
			yield(archive.Entry{}, err)
			return
		}
		entries := map[string]time.Time{}
		for name := range b.objects {
			if rest, isInside := strings.CutPrefix(name, directory+"/"); isInside {
				first, _, _ := strings.Cut(rest, "/")
				entries[first] = b.times[directory+"/"+first]
			}
		}
		for _, name := range slices.Sorted(maps.Keys(entries)) {
			if !yield(archive.Entry{Name: name, CreationTime: entries[name]}, nil) {
				return
			}
		}
	}
}

func (b *memoryBucket) Delete(_ context.Context, name string) error {
	if err := b.delayOrFail(); err != nil {
		return err
	}
	delete(b.objects, name)
	return b.delayOrFail()
}

// feedRun is a cluster's archive and its collectors.
type feedRun struct {
	*cluster
	bucket     *memoryBucket
	collectors []*node
}

// startFeed sets the archive, and does not wait for the epoch to start.
func (c *cluster) startFeed(collectorCount int) *feedRun {
	f := &feedRun{cluster: c, bucket: &memoryBucket{objects: map[string][]byte{}, times: map[string]time.Time{}, maxDelay: 5 * time.Millisecond}}
	c.archiveBucket = f.bucket
	segmentBytes := cmp.Or(c.options.segmentBytes, chooseOne(4<<10, collector.DefaultSegmentBytes))
	f.collectors = c.createNodes("collector", collectorCount, func(i *instance) error {
		pool := transport.NewPool(i.host)
		control := controlclient.New(pool, c.listControllerAddresses())
		for control.DiscoverCluster(i.stopped) != nil {
			time.Sleep(100 * time.Millisecond)
		}
		collector.New(collector.Config{
			Name: i.name, Controller: control, Logger: i.logger, MaxSegmentBytes: segmentBytes,
			Stores:        kvclient.New(kvclient.Config{Pool: pool, Directory: controlclient.NewDirectory(control), Now: i.getTime, Logger: i.logger}),
			OpenBucket:    func(string) (archive.Bucket, error) { return f.bucket, nil },
			FormatChange:  func(_, _ *catalog.Snapshot) []*protocol.SchemaStatement { return []*protocol.SchemaStatement{{}, {}} },
			NewZoneFinder: func() archive.ZoneFinder { return func(*rowcodec.Schema, []byte, int) (int, bool) { return 0, true } },
		}).Run(i.stopped)
		return nil
	})
	f.changeArchiveSettings(func(settings *protocol.ClusterSettings) { settings.ArchiveStreamCount = chooseOne[uint32](1, 2, 5) })
	f.setArchive("/archive")
	for _, n := range f.collectors {
		n.start()
	}
	return f
}

func (f *feedRun) setArchive(location string) {
	f.changeArchiveSettings(func(settings *protocol.ClusterSettings) { settings.ArchiveLocation = location })
}

func (f *feedRun) changeArchiveSettings(change func(*protocol.ClusterSettings)) {
	waitUntil("set the archive", recoveryTimeout, func() error {
		ctx, cancel := newCallContext()
		defer cancel()
		status, err := f.control.GetStatus(ctx)
		if err != nil {
			return err
		}
		change(status.Settings)
		return f.control.SetSettings(ctx, status.Settings)
	})
}

// waitForFeed returns the feed's status once that satisfies isReached.
func (f *feedRun) waitForFeed(description string, isReached func(*protocol.FeedStatus) bool) (status *protocol.FeedStatus) {
	waitUntil(description, recoveryTimeout, func() (err error) {
		ctx, cancel := newCallContext()
		defer cancel()
		if status, err = f.control.GetFeedStatus(ctx); err == nil && !isReached(status) {
			err = errors.New(status.String())
		}
		return err
	})
	return status
}

func (f *feedRun) waitForStart() *protocol.FeedStatus {
	return f.waitForFeed("start the feed", func(status *protocol.FeedStatus) bool { return status.Record.Position.Sequence > 0 })
}

func (f *feedRun) injectFeedFault() {
	switch n := chooseOne(f.collectors...); rand.IntN(5) {
	case 0:
		n.kill()
		holdFault(n.start)
	case 1:
		if i := n.current; i != nil {
			logf("pause %s", n.name)
			i.process.Pause()
			holdFault(i.process.Resume)
		}
	case 2:
		holdFault(f.cut([]*node{n}, []*node{chooseOne(f.listServers()...)}))
	default:
		f.bucket.failureRate, f.bucket.maxDelay = chooseOne(0, 0.2, 1), chooseOne(5*time.Millisecond, 4*time.Second)
		sleepDuringFault()
		f.bucket.failureRate, f.bucket.maxDelay = 0, 5*time.Millisecond
	}
}

// verifyFeed compares the current epoch with what the stores have applied. No client may be running.
func (f *feedRun) verifyFeed() {
	lastTimestamp := hlc.Timestamp(0)
	for _, versions := range f.commits.versions {
		lastTimestamp = max(lastTimestamp, slices.Max(slices.Collect(maps.Keys(versions))))
	}
	record := f.waitForFeed("archive all changes and delete their records", func(status *protocol.FeedStatus) bool {
		return status.Record.Position.Sequence > 0 && hlc.Timestamp(status.Record.Position.Timestamp) >= lastTimestamp && status.BacklogBytes == 0
	}).Record
	v := &feedVerifier{monitor: f.commits, isArchived: map[string]map[hlc.Timestamp]bool{}, tableEnds: map[uint32]hlc.Timestamp{}}
	v.previous, v.missingPartCounts = make([]changefeed.Commit, record.StreamCount), map[string]int{}
	feed, ctx := archive.Feed{Bucket: f.bucket, ClusterID: f.pool.GetClusterID(), Epoch: record.Epoch}, context.Background()
	position := &protocol.FeedPosition{Timestamp: record.StartTimestamp}
	for position.Sequence < record.Position.Sequence {
		segment, err := feed.ReadSegment(ctx, position.Sequence+1)
		requireSuccess("read a segment", err)
		definition, err := feed.ReadCatalog(ctx, position.CatalogVersion)
		requireSuccess("read a catalog", err)
		if start := segment.Start; start.Timestamp < position.Timestamp || start.CatalogVersion != position.CatalogVersion || !slices.Equal(start.TransactionCounts, position.TransactionCounts) {
			failf("a segment starts at %v, but the previous one ends at %v", start, position)
		}
		for streamIndex := range v.previous {
			stream, err := feed.ReadStream(ctx, position.Sequence+1, streamIndex)
			requireSuccess("read a stream", err)
			v.verifySegment(stream, streamIndex, definition)
		}
		if len(v.missingPartCounts) > 0 {
			failf("segment %v lacks parts of the commits %v", segment.SegmentHeader, v.missingPartCounts)
		}
		position = segment.End
	}
	definition, err := feed.ReadCatalog(ctx, position.CatalogVersion)
	requireSuccess("read a catalog", err)
	for _, table := range definition.Tables {
		v.tableEnds[table.Id] = lastTimestamp
	}
	v.verifyCompleteness(hlc.Timestamp(record.StartTimestamp), f.schema.Table.Layout)
	f.counts["feed-segments"], f.counts["feed-streams"] = int(position.Sequence), len(position.TransactionCounts)
	for _, count := range position.TransactionCounts {
		f.counts["feed-transactions"] += int(count)
	}
}

type feedVerifier struct {
	monitor           *commitMonitor
	previous          []changefeed.Commit // By stream.
	missingPartCounts map[string]int      // By timestamp and commit id.
	isArchived        map[string]map[hlc.Timestamp]bool
	tableEnds         map[uint32]hlc.Timestamp // Until when each table is in the feed's catalog.
}

func (v *feedVerifier) verifySegment(segment archive.Segment, streamIndex int, definition *protocol.Catalog) {
	count, previous := segment.Start.GetTransactionCount(streamIndex)+uint64(len(segment.Statements)), &v.previous[streamIndex]
	known, err := catalog.NewSnapshot(definition, nil)
	requireSuccess("load a catalog", err)
	for _, table := range definition.Tables {
		v.tableEnds[table.Id] = hlc.Timestamp(segment.End.Timestamp)
	}
	for commit, err := range segment.ListParts(context.Background()) { // No commit here has several blocks.
		requireSuccess("decode a commit", err)
		var partCount int
		commit.ID, partCount = segment.CutStreamCount(commit)
		name := fmt.Sprintf("%v-%x", commit.Timestamp, commit.ID)
		if v.missingPartCounts[name] = cmp.Or(v.missingPartCounts[name], partCount) - 1; v.missingPartCounts[name] == 0 {
			delete(v.missingPartCounts, name)
		}
		if changefeed.Compare(*previous, commit) >= 0 || uint64(commit.Timestamp) <= segment.Start.Timestamp || uint64(commit.Timestamp) > segment.End.Timestamp {
			failf("commit %s follows commit %x at %v in segment %v", name, previous.ID, previous.Timestamp, segment.SegmentHeader)
		}
		*previous, count = changefeed.Commit{Timestamp: commit.Timestamp, ID: bytes.Clone(commit.ID)}, count+1
		changes, err := commit.AppendDecodedChanges(nil)
		requireSuccess("decode the changes", err)
		for _, change := range changes {
			if v.verifyChange(commit, change, definition); archive.GetStreamIndex(known, change.Key, len(v.previous)) != streamIndex {
				failf("stream %d has key %x", streamIndex, change.Key)
			}
		}
	}
	if count != segment.End.GetTransactionCount(streamIndex) {
		failf("the transactions of stream %d of segment %v end at %d", streamIndex, segment.SegmentHeader, count)
	}
}

func (v *feedVerifier) verifyChange(commit changefeed.Commit, change changefeed.Change, definition *protocol.Catalog) {
	key, versions := string(change.Key), v.monitor.versions[string(change.Key)]
	applied, isApplied := versions[commit.Timestamp]
	var oldRow []byte
	oldTimestamp := hlc.Timestamp(0)
	for timestamp, version := range versions {
		if timestamp < commit.Timestamp && timestamp >= oldTimestamp {
			oldTimestamp, oldRow = timestamp, version.NewValue
		}
	}
	if !isApplied || applied.commitID != string(commit.ID) || !bytes.Equal(applied.NewValue, change.NewRow) || !bytes.Equal(oldRow, change.OldRow) || v.isArchived[key][commit.Timestamp] {
		failf("the feed has %x in commit %x at %v, but the stores have applied %+v after %x", change, commit.ID, commit.Timestamp, applied, oldRow)
	}
	if !slices.ContainsFunc(definition.Tables, func(table *protocol.Table) bool {
		id, _ := rowcodec.GetIndexID(table.Layout, change.Key)
		return id == table.Id
	}) {
		failf("the feed has key %x at %v, which is in no table of catalog %d", change.Key, commit.Timestamp, definition.Version)
	}
	if v.isArchived[key] == nil {
		v.isArchived[key] = map[hlc.Timestamp]bool{}
	}
	v.isArchived[key][commit.Timestamp] = true
}

// verifyCompleteness requires every change of a row, except the purge of a dropped table. All tables have layout.
func (v *feedVerifier) verifyCompleteness(startTimestamp hlc.Timestamp, layout *protocol.KeyLayout) {
	for key, versions := range v.monitor.versions {
		tableID, _ := rowcodec.GetIndexID(layout, []byte(key))
		tableEnd, isRow := v.tableEnds[tableID]
		var oldRow []byte
		for _, timestamp := range slices.Sorted(maps.Keys(versions)) {
			row := versions[timestamp].NewValue
			if isRow && timestamp > startTimestamp && !bytes.Equal(oldRow, row) && (row != nil || timestamp <= tableEnd) && !v.isArchived[key][timestamp] {
				failf("the feed lacks the change of key %x at %v to %x", key, timestamp, row)
			}
			oldRow = row
		}
	}
}

// runFeedUnderFaults starts the feed under load, in some runs while the faults are already injected.
func runFeedUnderFaults(c *cluster, actions map[time.Duration]func()) {
	j, faults := &injector{cluster: c, isBusy: map[string]bool{}, dataLosses: map[string]*node{}}, drawFaults()
	c.workloads.start(30 * time.Millisecond)
	time.Sleep(rand.N(time.Second))
	f := c.startFeed(2)
	if rand.IntN(3) > 0 {
		f.waitForStart()
	}
	maps.Copy(actions, map[time.Duration]func(){
		300 * time.Millisecond: c.reshapeRandomly, 400 * time.Millisecond: c.reshapeRandomly, 4 * time.Second: f.injectFeedFault,
		1500 * time.Millisecond: f.tryBackup,
		2 * time.Second:         func() { chooseOne(faults...).inject(j) }, 3 * time.Second: func() { chooseOne(faults...).inject(j) },
	})
	repeatFor(faultPeriod, actions)
	j.forgetLostDisksIfBlocked()
	c.verifyMore = func() {
		f.verifyFeed()
		f.verifyBackups()
	}
}

func TestChangeFeedUnderRandomFaults(t *testing.T) {
	t.Parallel()
	counts := listCounts(runSeeds(t, 4, func() {
		c := startCluster(drawOptions())
		c.intercept = chooseOne(nil, delayCommitSteps)
		runFeedUnderFaults(c, map[time.Duration]func(){5 * time.Second: c.toggleIndex})
		c.verifyAndReport()
	}))
	if !slices.ContainsFunc(counts["feed-transactions"], func(count int) bool { return count >= 100 }) {
		t.Errorf("the runs archived %v transactions, expected one with at least 100", counts["feed-transactions"])
	}
}

func TestChangeFeedBesideSchemaChanges(t *testing.T) {
	t.Parallel()
	runSeeds(t, 2, func() {
		c := startFenceCluster()
		runFeedUnderFaults(c, map[time.Duration]func(){600 * time.Millisecond: c.changeStaging, time.Second: c.splitStaging})
		waitUntil("create the staging table", recoveryTimeout, c.ensureStaging)
		c.verifyAndReport()
	})
}

// The left partition answers first. The right one waits for a prepared commit, which
// is resolved after their merge, and so recorded under the anchor that was already read.
func TestChangeFeedFindsCommitResolvedAfterMerge(t *testing.T) {
	t.Parallel()
	runSeeds(t, 3, func() {
		options := newDefaultOptions()
		options.partitionCount = 2
		c := startCluster(options)
		f := c.startFeed(1)
		f.waitForStart()
		var heldFrames []simnet.Frame
		c.intercept = func(frame simnet.Frame) bool {
			isHeld := frame.Method == protocol.MethodWrite && frame.Kind == transport.KindRequest &&
				decodePayload[protocol.WriteRequest](frame).GetStep().GetAction() == protocol.TransactionStep_RESOLVE_COMMITTED
			if isHeld {
				heldFrames = append(heldFrames, frame)
			}
			return isHeld
		}
		c.workloads.start(10 * time.Millisecond)
		time.Sleep(time.Second)
		partitions := c.listPartitions()
		requireSuccess("merge", c.changePartitions(newMergeRequest(partitions[0].Route.Partition.PartitionId, partitions[1].Route.Partition.PartitionId), stepTimeout))
		c.intercept = nil
		for _, frame := range heldFrames {
			frame.DeliverAfter(0)
		}
		c.verifyMore = f.verifyFeed
		c.verifyAndReport()
	})
}

// A lost history of the cluster has archived the next version of the catalog, but no segment that names it.
func TestChangeFeedReportsGapAtForeignCatalog(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		c := startCluster(newDefaultOptions())
		f := c.startFeed(1)
		record := f.waitForStart().Record
		feed := archive.Feed{Bucket: f.bucket, ClusterID: c.pool.GetClusterID(), Epoch: record.Epoch}
		for offset := range uint64(20) {
			requireSuccess("store a catalog", feed.CreateCatalog(context.Background(), &protocol.Catalog{Version: record.Position.CatalogVersion + 1 + offset}))
		}
		create := &protocol.ChangeSchemaRequest_CreateDatabase{CreateDatabase: &protocol.Database{Name: "later"}}
		requireSuccess("create a database", c.control.ChangeSchema(context.Background(), &protocol.ChangeSchemaRequest{Operation: create}))
		f.waitForFeed("end the epoch", func(status *protocol.FeedStatus) bool { return status.Record.Epoch > record.Epoch })
	})
}

func TestChangeFeedReportsGapWhenStoresRunOutOfSpace(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		c := startCluster(newDefaultOptions())
		f := c.startFeed(1)
		epoch := f.waitForStart().Record.Epoch
		f.bucket.failureRate = 1
		c.workloads.start(2 * time.Second)
		c.workloads.requireProgress()
		f.waitForFeed("report the outage", func(status *protocol.FeedStatus) bool {
			return status.Record.Epoch == epoch && status.BacklogBytes > 0 && strings.Contains(status.CollectorError, errBucketFault.Error())
		})
		full := c.stores[c.listPartitions()[0].Route.LeaderStoreId-1]
		normal := full.diskFaults
		full.setDiskFaults(simdisk.Faults{IsFull: true})
		f.waitForFeed("end the epoch", func(status *protocol.FeedStatus) bool { return status.Record.Epoch > epoch })
		full.setDiskFaults(normal)
		f.bucket.failureRate = 0
		f.waitForStart()
		c.workloads.requireProgress()
		c.workloads.stop()
		f.verifyFeed()
		f.setArchive("")
		c.workloads.requireProgress()
		waitUntil("delete the records", recoveryTimeout, func() error {
			ctx, cancel := newCallContext()
			defer cancel()
			time.Sleep(3 * time.Second)
			status, err := c.control.GetStatus(ctx)
			if slices.ContainsFunc(status.GetStores(), func(store *protocol.StoreStatus) bool { return store.Statistics.GetChangeRecordBytes() > 0 }) {
				return errors.New("a store has change records")
			}
			return err
		})
		c.verifyAndReport()
	})
}
