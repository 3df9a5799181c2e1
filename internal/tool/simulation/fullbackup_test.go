package simulation

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/control/collector"
	"github.com/hotsplit/hotsplit/internal/control/controlclient"
	"github.com/hotsplit/hotsplit/internal/control/fullbackup"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/kv/archive"
	"github.com/hotsplit/hotsplit/internal/kv/changefeed"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

// runBackup is the command "hotsplit backup", which is killed after timeout.
func (f *feedRun) runBackup(timeout time.Duration) error {
	return f.runBackupWithParallelism(timeout, 0)
}

// runBackupWithParallelism draws parallelism if it is 0.
func (f *feedRun) runBackupWithParallelism(timeout time.Duration, parallelism int) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	status, err := f.control.GetFeedStatus(ctx)
	if err != nil {
		return err
	}
	stores := kvclient.New(kvclient.Config{Pool: f.pool, Directory: controlclient.NewDirectory(f.control)})
	defer stores.Close()
	feed := archive.Feed{Bucket: f.bucket, ClusterID: f.pool.GetClusterID(), Epoch: status.GetRecord().GetEpoch()}
	if parallelism == 0 {
		parallelism = chooseOne(1, 4)
	}
	_, err = (&fullbackup.Runner{Controller: f.control, Stores: stores, Feed: feed, Parallelism: parallelism}).Run(ctx)
	return err
}

func (f *feedRun) tryBackup() {
	_ = f.runBackup(chooseOne(50*time.Millisecond, 200*time.Millisecond, 5*time.Second))
}

// verifyBackups restores the end of each backup, and a timestamp soon after it.
func (f *feedRun) verifyBackups() {
	waitUntil("complete a backup", recoveryTimeout, func() error { return f.runBackup(recoveryTimeout) })
	feeds, err := archive.ListFeeds(context.Background(), f.bucket)
	requireSuccess("list the epochs", err)
	for _, feed := range feeds {
		states, err := feed.ReadBackupStates(context.Background())
		requireSuccess("list the backups", err)
		for _, state := range states {
			if state.Completion == nil {
				continue
			}
			end := hlc.Timestamp(state.Completion.End.Position.Timestamp)
			requireSuccess("restore the end of a backup", f.verifyRestore(end))
			if err := f.verifyRestore(end + hlc.Timestamp(rand.N(2*time.Second))); len(feeds) == 1 && !errors.Is(err, archive.ErrNotReached) {
				requireSuccess("restore a timestamp after a backup", err)
			}
			f.counts["full-backups"]++
		}
	}
}

// verifyRestore compares the archive's rows at timestamp with what the stores have applied.
func (f *feedRun) verifyRestore(timestamp hlc.Timestamp) error {
	ctx, rows := context.Background(), map[string][]byte{}
	feeds, err := archive.ListFeeds(ctx, f.bucket)
	if err != nil {
		return err
	}
	point, err := archive.FindRecoveryPoint(ctx, feeds, archive.Target{Timestamp: timestamp})
	if err == nil {
		err = readBackupRows(point, rows)
	}
	if err == nil {
		err = point.VisitChanges(ctx, archive.KeyFilter{}, func(change changefeed.Change) error {
			rows[string(change.Key)] = bytes.Clone(change.NewRow)
			return nil
		}, func(uint64) {})
	}
	if err != nil {
		return err
	}
	known, err := catalog.NewSnapshot(point.Catalog, nil)
	requireSuccess("compile the catalog", err)
	for _, key := range slices.Sorted(maps.Keys(f.commits.versions)) {
		if schema, err := changefeed.FindTable(known, []byte(key)); err != nil || schema.Table.HoldsIndexEntries {
			continue
		}
		var expected []byte
		for _, version := range slices.Sorted(maps.Keys(f.commits.versions[key])) {
			if version <= timestamp {
				expected = f.commits.versions[key][version].NewValue
			}
		}
		if !bytes.Equal(rows[key], expected) {
			failf("backup %d restores key %x at %v as %x, expected %x", point.Number, key, timestamp, rows[key], expected)
		}
		f.counts["restored-rows"]++
	}
	return nil
}

func readBackupRows(point *archive.RecoveryPoint, rows map[string][]byte) error {
	for spanIndex := range point.Plan.Spans {
		index, err := point.ReadSpanIndex(context.Background(), point.Plan, spanIndex)
		if err != nil {
			return err
		}
		for _, file := range index.Files {
			blocks, err := point.ReadRowFile(context.Background(), spanIndex, file, func(*protocol.RowPage, *protocol.RowBlock) bool { return true })
			if err != nil {
				return err
			}
			for _, block := range blocks {
				packed, err := block.AppendRows(nil)
				for len(packed) > 0 && err == nil {
					var row protocol.PackedRow
					row, packed, err = protocol.ReadPackedRow(packed)
					rows[string(row.Key)] = row.Value
				}
				requireSuccess("decode a block", err)
			}
		}
	}
	return nil
}

// The collectors alone write the backups, and delete the expired files, while they and the archive fail.
func TestRetentionKeepsEveryTimestampRestorable(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		const retention = 5 * time.Second
		options := newDefaultOptions()
		options.partitionCount = 4
		c := startCluster(options)
		c.workloads.start(100 * time.Millisecond)
		f := c.startFeed(2)
		f.changeArchiveSettings(func(settings *protocol.ClusterSettings) { settings.ArchiveRetentionNanoseconds = int64(retention) })
		first := f.waitForFeed("complete the first backup", func(status *protocol.FeedStatus) bool { return status.Backups.GetFirstUnixNanoseconds() != 0 })
		for range 4 {
			repeatFor(2*time.Second, map[time.Duration]func(){500 * time.Millisecond: c.reshapeRandomly, time.Second: f.injectFeedFault})
			// The restore reads a copy without delays, so that its time stays inside the retention.
			frozen := &feedRun{cluster: c, bucket: &memoryBucket{objects: maps.Clone(f.bucket.objects), times: maps.Clone(f.bucket.times)}}
			oldest := max(hlc.FromTime(time.Now().Add(-retention)), hlc.Timestamp(first.Backups.FirstUnixNanoseconds))
			for _, timestamp := range []hlc.Timestamp{oldest, oldest + hlc.Timestamp(rand.N(retention))} {
				if err := frozen.verifyRestore(timestamp); !errors.Is(err, archive.ErrNotReached) {
					requireSuccess("restore a timestamp of the retention", err)
				}
			}
		}
		f.waitForFeed("delete the first backup", func(status *protocol.FeedStatus) bool {
			return status.Backups.GetFirstUnixNanoseconds() > first.Backups.FirstUnixNanoseconds
		})
		c.verifyAndReport()
	})
}

// The collector and the controllers are a day ahead for a while, which exceeds the retention.
func TestWrongClockOfCollectorNeitherExpiresNorStopsBackups(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		const retention, offset = 8 * time.Second, 24 * time.Hour
		c := startCluster(newDefaultOptions())
		c.hadWrongClock = true
		c.workloads.start(time.Second)
		f := c.startFeed(1)
		f.changeArchiveSettings(func(settings *protocol.ClusterSettings) { settings.ArchiveRetentionNanoseconds = int64(retention) })
		waitForLastBackup := func(description string, isExpected func(time.Time) bool) *protocol.BackupStatus {
			return f.waitForFeed(description, func(status *protocol.FeedStatus) bool {
				return status.Backups.GetLastUnixNanoseconds() != 0 && isExpected(time.Unix(0, status.Backups.LastUnixNanoseconds))
			}).Backups
		}
		first := waitForLastBackup("complete the first backup", func(time.Time) bool { return true })
		waitForLastBackup("complete the second backup", func(last time.Time) bool { return last.UnixNano() > first.LastUnixNanoseconds })
		stepClocks(slices.Concat(f.collectors, c.controllers), offset)
		waitForLastBackup("date a backup in the future", func(last time.Time) bool { return time.Until(last) > offset/2 })
		time.Sleep(retention / 5)
		stepClocks(slices.Concat(f.collectors, c.controllers), -offset)
		requireSuccess("restore the time of the first backup", f.verifyRestore(hlc.Timestamp(first.LastUnixNanoseconds)))
		waitForLastBackup("complete a later backup", func(last time.Time) bool { return time.Until(last) < offset/2 })
	})
}

// The archive serves one file at a time, and all stores together could keep 3 s of work in its queue.
func TestBackupYieldsToTheFeed(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		const fileDuration, maxLag = 100 * time.Millisecond, 2 * time.Second
		options := newDefaultOptions()
		options.storeCount, options.partitionCount, options.segmentBytes = 9, 128, collector.DefaultSegmentBytes
		c := startCluster(options)
		c.workloads.start(100 * time.Millisecond)
		f := c.startFeed(1)
		f.waitForFeed("complete the first backup", func(status *protocol.FeedStatus) bool { return status.Backups.GetFirstUnixNanoseconds() != 0 })
		var busyTime, longestLag time.Duration
		f.bucket.getServiceTime = func(name string) time.Duration {
			if !strings.Contains(name, "backups/") {
				return 0
			}
			busyTime += fileDuration
			return fileDuration
		}
		stopSampling := runInBackground(func() {
			longestLag = max(longestLag, time.Duration(f.waitForStart().LagNanoseconds))
			time.Sleep(50 * time.Millisecond)
		})
		startTime := time.Now()
		requireSuccess("write a backup", f.runBackupWithParallelism(recoveryTimeout, fullbackup.DefaultParallelism))
		elapsed := time.Since(startTime)
		stopSampling()
		c.counts["lag-ms"], c.counts["backup-ms"], c.counts["busy-ms"] = int(longestLag.Milliseconds()), int(elapsed.Milliseconds()), int(busyTime.Milliseconds())
		if f.bucket.getServiceTime = nil; longestLag > maxLag || elapsed > busyTime*5/4 {
			failf("the feed lagged by %v, and the backup took %v; expected at most %v and %v", longestLag, elapsed, maxLag, busyTime*5/4)
		}
		c.verifyAndReport()
	})
}
