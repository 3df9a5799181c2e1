package simulation

import (
	"context"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/archive"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

func (f *feedRun) getFeed(epoch uint64) archive.Feed {
	return archive.Feed{Bucket: f.bucket, ClusterID: f.pool.GetClusterID(), Epoch: epoch}
}

func (f *feedRun) requireSchemaChange(request *protocol.ChangeSchemaRequest) {
	requireSuccess("change the schema", f.control.ChangeSchema(context.Background(), request))
}

func (f *feedRun) setRetention(retention time.Duration) {
	f.changeArchiveSettings(func(settings *protocol.ClusterSettings) { settings.ArchiveRetentionNanoseconds = int64(retention) })
}

func TestCollectorKeepsItsLeaseBesideASlowArchive(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		f := startCluster(newDefaultOptions()).startFeed(2)
		f.waitForStart()
		f.workloads.start(2 * time.Second)
		for _, delay := range []time.Duration{3 * time.Second, 7 * time.Second} {
			f.bucket.getDelay = func(string) time.Duration { return delay }
			for range 5 {
				sequence := f.waitForStart().Record.Position.Sequence
				f.waitForFeed("publish a segment", func(status *protocol.FeedStatus) bool { return status.Record.Position.Sequence > sequence })
			}
		}
	})
}

func TestCutOffCollectorDeletesNothing(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		f := startCluster(newDefaultOptions()).startFeed(1)
		f.setRetention(5 * time.Second)
		f.workloads.start(time.Second)
		time.Sleep(8 * time.Second)
		f.cut(f.collectors, f.controllers)
		f.setRetention(time.Hour)
		time.Sleep(time.Second) // For a deletion that the controller has confirmed.
		names := slices.Collect(maps.Keys(f.bucket.objects))
		time.Sleep(10 * time.Second)
		for _, name := range names {
			if f.bucket.objects[name] == nil {
				failf("the collector has deleted %s", name)
			}
		}
	})
}

func TestCollectorPublishesNothingAfterAMissingSegment(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		f := startCluster(newDefaultOptions()).startFeed(1)
		sequence := f.waitForPresent().Record.Position.Sequence
		objects := f.bucket.objects
		f.bucket.objects = map[string][]byte{}
		f.workloads.start(time.Second)
		f.waitForFeed("report the missing segment", func(status *protocol.FeedStatus) bool {
			return status.Record.Position.Sequence == sequence && strings.Contains(status.CollectorError, "lacks its last segment")
		})
		f.bucket.objects = objects
		f.workloads.stop()
		f.verifyFeed()
	})
}

// An earlier release has left files of the current epoch and of an older one under the mount point.
func TestEpochAfterAGapIgnoresFilesUnderTheMountPoint(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		f := startCluster(newDefaultOptions()).startFeed(1)
		record := f.waitForPresent().Record
		f.bucket.objects = map[string][]byte{}
		for _, epoch := range []uint64{record.Epoch - 1, record.Epoch} {
			requireSuccess("store a checkpoint", f.getFeed(epoch).CreateCheckpoint(context.Background(), nil, &protocol.FeedCheckpoint{Position: record.Position}))
		}
		f.changeArchiveSettings(func(settings *protocol.ClusterSettings) { settings.ArchiveStreamCount = 7 })
		f.waitForFeed("report the missing epoch", func(status *protocol.FeedStatus) bool {
			return status.Record.Epoch > record.Epoch && strings.Contains(status.CollectorError, "lacks the previous epoch")
		})
	})
}

func TestEpochRisesAboveThoseOfADiscardedHistory(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		f := startCluster(newDefaultOptions()).startFeed(1)
		// The cluster meets a higher epoch after its own has started, and then one with the number of its next.
		for _, offset := range []uint64{100, 2} {
			discarded := f.getFeed(f.waitForStart().Record.Epoch + offset)
			f.collectors[0].kill()
			if offset == 2 {
				f.setArchive("")
				f.setArchive("/archive")
			}
			requireSuccess("store a catalog", discarded.CreateCatalog(context.Background(), &protocol.Catalog{Version: 1}))
			f.collectors[0].start()
			f.waitForFeed("start a higher epoch", func(status *protocol.FeedStatus) bool {
				return status.Record.Epoch > discarded.Epoch && status.Record.Position.Sequence > 0
			})
		}
		if count := len(slices.DeleteFunc(slices.Collect(maps.Keys(f.bucket.objects)), func(name string) bool { return !strings.HasSuffix(name, "/ended") })); count != 2 {
			failf("%d epochs are marked as ended, expected 2", count)
		}
		f.workloads.start(time.Second)
		f.workloads.requireProgress()
		f.workloads.stop()
		f.verifyFeed()
	})
}

// The archive has advanced in a history that the cluster lacks, and the retention has deleted the cluster's last segment.
func TestFeedHasAGapAfterAStartFromDisksOlderThanTheRetention(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		f := startCluster(newDefaultOptions()).startFeed(1)
		for _, epochOffset := range []uint64{0, 100} {
			record := f.waitForPresent().Record
			f.collectors[0].kill()
			maps.DeleteFunc(f.bucket.objects, func(name string, _ []byte) bool { return strings.Contains(name, "/segments/") })
			discarded := f.getFeed(record.Epoch + epochOffset)
			_, err := discarded.CreateSegment(context.Background(), &protocol.SegmentHeader{
				Start: &protocol.FeedPosition{}, End: &protocol.FeedPosition{Sequence: record.Position.Sequence + 100},
			})
			requireSuccess("store a segment", err)
			f.collectors[0].start()
			f.waitForFeed("start a higher epoch", func(status *protocol.FeedStatus) bool {
				return status.Record.Epoch > discarded.Epoch && status.Record.Position.Sequence > 0
			})
		}
	})
}

func TestFeedLagRisesBeforeTheEpochStarts(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		f := startCluster(newDefaultOptions()).startFeed(0)
		f.workloads.start(time.Second)
		time.Sleep(15 * time.Second)
		status := f.waitForFeed("read the status", func(*protocol.FeedStatus) bool { return true })
		if lag := time.Duration(status.LagNanoseconds); lag < 15*time.Second || lag > time.Minute {
			failf("the lag is %v after 15 s without a collector", lag)
		}
	})
}

func TestSchemaChangeFollowsEarlierCommitsInTheFeed(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		f := startCluster(newDefaultOptions()).startFeed(1)
		f.workloads.start(10 * time.Millisecond)
		for _, name := range []string{"first", "second", "third"} {
			status := f.waitForPresent()
			time.Sleep(130 * time.Millisecond)
			var lastCommit hlc.Timestamp
			for _, versions := range f.commits.versions {
				lastCommit = max(lastCommit, slices.Max(slices.Collect(maps.Keys(versions))))
			}
			f.requireSchemaChange(&protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_CreateDatabase{CreateDatabase: &protocol.Database{Name: name}}})
			header, err := f.getFeed(status.Record.Epoch).FindSegment(context.Background(), f.waitForPresent().Record.Position.Sequence, func(header *protocol.SegmentHeader) bool {
				return header.End.CatalogVersion > status.Record.Position.CatalogVersion
			})
			if requireSuccess("find the change", err); hlc.Timestamp(header.End.Timestamp) <= lastCommit {
				failf("the change has the timestamp %v, and an earlier commit %v", hlc.Timestamp(header.End.Timestamp), lastCommit)
			}
		}
	})
}

// A partition that does not record yet would take the purge's writes for commits that the feed lacks.
func TestEpochStartsOnlyOnceEmptyTableGroupsRecord(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		f := &feedRun{cluster: startFenceCluster()}
		f.requireSchemaChange(&protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_CreateTableGroup{CreateTableGroup: &protocol.TableGroup{Name: "emptied"}}})
		creation := newStagingCreation("emptied")
		creation.GetCreateTable().Table.Name = "dropped"
		f.requireSchemaChange(creation)
		known, err := f.loadCatalog()
		requireSuccess("load the catalog", err)
		table := known.GetTable(scratchDatabaseName, "dropped").Table
		f.requireSchemaChange(&protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_DropTableId{DropTableId: table.Id}})
		isRead := false
		f.intercept = func(frame simnet.Frame) bool {
			if frame.Method == protocol.MethodRead && frame.Kind == transport.KindRequest && strings.HasPrefix(frame.From, "collector") {
				isRead = isRead || hashvector.GetGroupID(decodePayload[protocol.ReadRequest](frame).Key) == table.GroupId
			} else if frame.Method == protocol.MethodReadStoreChanges && frame.Kind == transport.KindRequest {
				request := decodePayload[protocol.StoreChangesRequest](frame)
				isRead = isRead || request.Epoch != 0 && slices.Contains(request.GroupIds, table.GroupId)
			}
			return false
		}
		if f.startFeed(1).waitForStart(); !isRead {
			failf("the epoch has started without the partitions of group %d", table.GroupId)
		}
	})
}

func TestBackupOutlastsSlowUploads(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		f := startCluster(newDefaultOptions()).startFeed(1)
		f.waitForFeed("complete the first backup", func(status *protocol.FeedStatus) bool { return status.Backups.GetFirstUnixNanoseconds() != 0 })
		var slowDirectory string
		f.bucket.getDelay = func(name string) time.Duration {
			if strings.HasSuffix(name, ".rows") && (slowDirectory == "" || slowDirectory == path.Dir(name)) {
				slowDirectory = path.Dir(name)
				return 50 * time.Second
			}
			return 0
		}
		requireSuccess("write a backup", f.runBackup(5*time.Minute))
	})
}

func TestEpochAfterAGapWaitsForTheArchiveOfItsPredecessor(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		f := startCluster(newDefaultOptions()).startFeed(1)
		epoch, objects := f.waitForPresent().Record.Epoch, f.bucket.objects
		f.bucket.objects = map[string][]byte{}
		f.changeArchiveSettings(func(settings *protocol.ClusterSettings) { settings.ArchiveStreamCount = 7 })
		f.waitForFeed("report the missing epoch", func(status *protocol.FeedStatus) bool {
			return status.Record.Epoch > epoch && strings.Contains(status.CollectorError, "lacks the previous epoch")
		})
		f.bucket.objects = objects
		f.waitForStart()
	})
}

func TestArchiveThatIsTurnedOnAgainWaitsForItsEarlierEpoch(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		f := startCluster(newDefaultOptions()).startFeed(1)
		location, objects := f.waitForPresent().Record.Location, f.bucket.objects
		turnOffAndOn := func(objects map[string][]byte) {
			f.changeArchiveSettings(func(settings *protocol.ClusterSettings) { settings.ArchiveLocation = "" })
			time.Sleep(3 * time.Second)
			f.bucket.objects = objects
			f.changeArchiveSettings(func(settings *protocol.ClusterSettings) { settings.ArchiveLocation = location })
		}
		waitForError := func(text string) {
			f.waitForFeed("report that the archive "+text, func(status *protocol.FeedStatus) bool { return strings.Contains(status.CollectorError, text) })
		}
		turnOffAndOn(map[string][]byte{})
		waitForError("lacks the previous epoch")
		if len(f.bucket.objects) > 0 {
			failf("%d objects were written under the mount point", len(f.bucket.objects))
		}
		f.bucket.objects = objects
		f.waitForPresent()
		// After either error, the operator can abandon the archive.
		turnOffAndOn(map[string][]byte{})
		waitForError("lacks the previous epoch")
		turnOffAndOn(map[string][]byte{})
		f.waitForPresent()
		f.bucket.objects = map[string][]byte{}
		f.replaceDatedRow(1)
		waitForError("lacks its last segment")
		turnOffAndOn(map[string][]byte{})
		f.waitForPresent()
	})
}
