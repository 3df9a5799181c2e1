package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/control/collector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// startCountedFeed waits for the first backup, and then counts the collector's single reads and the bytes that it receives.
func (c *cluster) startCountedFeed() *feedRun {
	f := c.startFeed(1)
	f.waitForFeed("complete the first backup", func(status *protocol.FeedStatus) bool { return status.Backups.GetFirstUnixNanoseconds() != 0 })
	c.intercept = func(frame simnet.Frame) bool {
		if strings.HasPrefix(frame.From, "collector") && frame.Method == protocol.MethodRead && frame.Kind == transport.KindRequest {
			c.counts["single-reads"]++
		} else if strings.HasPrefix(frame.To, "collector") && strings.HasPrefix(frame.From, "store") {
			c.counts["received-bytes"] += len(frame.Payload)
		}
		return false
	}
	c.verifyMore = f.verifyFeed
	return f
}

// requireLag fails if the feed's lag exceeds maxLag during action.
func (f *feedRun) requireLag(name string, maxLag time.Duration, action func()) {
	var longestLag time.Duration
	stopSampling := runInBackground(func() {
		longestLag = max(longestLag, time.Duration(f.waitForStart().LagNanoseconds))
		time.Sleep(20 * time.Millisecond)
	})
	action()
	stopSampling()
	if f.counts[name+"-lag-ms"] = int(longestLag.Milliseconds()); longestLag > maxLag {
		failf("%s: the feed lagged by %v, expected at most %v", name, longestLag, maxLag)
	}
}

// startFeedOnSlowNetwork gives 64 partitions in three zones round trips of maxRoundTrip/2 to maxRoundTrip. write changes a random row.
func startFeedOnSlowNetwork(maxRoundTrip time.Duration) (_ *feedRun, write func()) {
	options := newDefaultOptions()
	useThreeZones(&options)
	options.partitionCount, options.segmentBytes = 64, collector.DefaultSegmentBytes
	c := startCluster(options)
	f := c.startCountedFeed()
	r := c.routers[0].current.router
	c.network.SetConditions(simnet.Conditions{Delay: maxRoundTrip / 4})
	return f, func() {
		_, _ = r.client.Mutate(context.Background(), r.newMutation(kvclient.Replace, rowID{"counters", saleSeller, -2 - rand.Int64N(4096), 0}, rand.Int64N(100)))
	}
}

func (f *feedRun) requireLagBesideTransfers(maxLag time.Duration, write func()) {
	transferLeader := func() {
		partition := chooseOne(f.listPartitions()...).Route.Partition
		_ = f.changePartitions(newMoveRequest(partition.PartitionId, f.stores[chooseOne(partition.Replicas...).StoreId-1]), stepTimeout)
	}
	f.requireLag("transfers", maxLag, func() {
		repeatFor(3*time.Second, map[time.Duration]func(){50 * time.Millisecond: write, 60 * time.Millisecond: transferLeader})
	})
}

// The collector reads no partition singly, also while leaders move.
// These limits only detect a regression. They exceed the promised lag, which requirePromisedLag checks.
func TestFeedKeepsUpOnASlowNetwork(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		f, write := startFeedOnSlowNetwork(100 * time.Millisecond)
		c := f.cluster
		f.requireLagBesideTransfers(1800*time.Millisecond, write)
		if count := c.counts["single-reads"]; count > 0 {
			failf("the collector has read %d partitions singly", count)
		}
		heal := c.cut(listZone(c.stores, "zone0"), append(c.listNodes(), f.collectors...))
		f.requireLag("failover", 3*time.Second, func() { repeatFor(3*time.Second, map[time.Duration]func(){50 * time.Millisecond: write}) })
		f.requireLag("outage", 1500*time.Millisecond, func() { repeatFor(2*time.Second, map[time.Duration]func(){50 * time.Millisecond: write}) })
		heal()
		c.network.SetConditions(simnet.Conditions{})
		c.workloads.start(100 * time.Millisecond)
		c.verifyAndReport()
	})
}

// requirePromisedLag allows 1 s and three round trips.
func requirePromisedLag(maxRoundTrip time.Duration) {
	f, write := startFeedOnSlowNetwork(maxRoundTrip)
	f.requireLagBesideTransfers(time.Second+3*maxRoundTrip, write)
}

func TestFeedHasThePromisedLagWithRoundTripsOf40ms(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() { requirePromisedLag(40 * time.Millisecond) })
}

func TestFeedHasThePromisedLagWithRoundTripsOf100ms(t *testing.T) {
	t.Parallel()
	expectSymptom(t, "feed_lag_grows_with_round_trips", "transfers: the feed lagged by", func() { requirePromisedLag(100 * time.Millisecond) })
}

// writeLargeCommit writes rowCount rows of one seller in one transaction.
func (r *router) writeLargeCommit(rowCount int64) {
	var mutations []kvclient.Mutation
	for index := range rowCount {
		mutations = append(mutations, r.newMutation(kvclient.Replace, rowID{"counters", saleSeller, -2 - index, 0}, 127))
	}
	_, err := r.client.Mutate(context.Background(), mutations...)
	requireSuccess("write the large commit", err)
}

// The commit has several pages, and hundreds of times the size of a segment.
func TestFeedReadsALargeCommitOnce(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		options := newDefaultOptions()
		options.segmentBytes = 4 << 10
		c := startCluster(options)
		f := c.startCountedFeed()
		c.network.SetConditions(simnet.Conditions{Delay: 5 * time.Millisecond})
		f.requireLag("commit", time.Second, func() {
			c.routers[0].current.router.writeLargeCommit(5000)
			f.waitForPresent()
		})
		if byteCount := c.counts["received-bytes"]; byteCount < 800<<10 || byteCount > 1200<<10 {
			failf("the collector has received %d bytes, expected 800 to 1,200 KiB", byteCount)
		}
		c.workloads.start(100 * time.Millisecond)
		c.verifyAndReport()
	})
}

// The partition is split, merged or moved between the pages of the commit.
func TestFeedContinuesALargeCommitWhilePartitionsChange(t *testing.T) {
	t.Parallel()
	runSeeds(t, 2, func() {
		options := newDefaultOptions()
		options.storeCount, options.partitionCount, options.segmentBytes = 4, 2, 4<<10
		c := startCluster(options)
		f := c.startCountedFeed()
		c.intercept = func(frame simnet.Frame) bool {
			if strings.HasPrefix(frame.To, "collector") && len(frame.Payload) > 100<<10 {
				frame.StallConnection(rand.N(time.Second))
			}
			return false
		}
		c.routers[0].current.router.writeLargeCommit(5000)
		repeatFor(2*time.Second, map[time.Duration]func(){200 * time.Millisecond: c.reshapeRandomly, 2 * time.Second: f.injectFeedFault})
		c.workloads.start(100 * time.Millisecond)
		c.verifyAndReport()
	})
}

// One partition is too large for the collector to read, so its store's file lies between two of the collector's.
func TestBackupOfSmallPartitionsWritesFewFiles(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		options := newDefaultOptions()
		options.partitionCount = 64
		c := startCluster(options)
		large := c.schema.AppendHashPrefix(nil, []rowcodec.Value{rowcodec.NewInt(saleSeller)})
		c.routers[0].current.router.writeLargeCommit(2000)
		c.workloads.start(100 * time.Millisecond)
		waitUntil("report the size", recoveryTimeout, func() error {
			if partitions, err := c.control.ListPartitionsInSpan(context.Background(), large, append(large, 1)); err != nil || partitions[0].SizeBytes < 300<<10 {
				return fmt.Errorf("the partitions are %v: %w", partitions, err)
			}
			return nil
		})
		f := c.startCountedFeed()
		for name := range f.bucket.objects {
			if strings.Contains(name, "/spans/") {
				c.counts["backup-files"]++
			}
		}
		if count := c.counts["backup-files"]; count != 4 {
			failf("the backup has %d files, expected an index and 3 files of rows", count)
		}
		c.verifyMore = f.verifyBackups
		c.verifyAndReport()
	})
}

// The collector has read commits while its archive was slow. The stores then lose them, before the controller has the marks of that read.
func TestFeedReportsGapWhenStoresLoseWhatWasReadAhead(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		options := newDefaultOptions()
		options.segmentBytes = collector.DefaultSegmentBytes
		c := startCluster(options)
		f := c.startCountedFeed()
		epoch, publishTime := f.waitForStart().Record.Epoch, time.Now().Add(10*time.Second)
		f.bucket.getDelay = func(string) time.Duration { return time.Until(publishTime) }
		c.writeDatedRow(1)
		time.Sleep(time.Second)
		var disks []*simdisk.Disk
		for _, n := range c.stores {
			disks = append(disks, n.disk.CloneAfterPowerLoss(0))
		}
		c.writeDatedRow(2)
		time.Sleep(time.Second)
		c.commits = nil // The cluster loses the second row.
		for index, n := range c.stores {
			n.restoreDisk(disks[index])
			n.memory = nil
		}
		c.elections = newElectionMonitor()
		for _, n := range c.stores {
			n.start()
		}
		time.Sleep(time.Until(publishTime))
		if status := f.waitForPresent(); status.Record.Epoch == epoch {
			failf("the feed continues with %v", status)
		}
	})
}

func TestFeedLeavesASilentController(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		options := newDefaultOptions()
		options.segmentBytes = collector.DefaultSegmentBytes
		c := startCluster(options)
		f := c.startCountedFeed()
		c.workloads.start(30 * time.Millisecond)
		time.Sleep(time.Second)
		var lastTime time.Time
		f.bucket.getDelay = func(name string) time.Duration {
			if strings.Contains(name, "/segments/") {
				c.counts["pause-ms"], lastTime = max(c.counts["pause-ms"], int(time.Since(lastTime).Milliseconds())), time.Now()
			}
			return 0
		}
		lastTime = time.Now()
		resume := c.findLeadingController().pause()
		time.Sleep(5 * time.Second)
		if resume(); c.counts["pause-ms"] > 2500 || time.Since(lastTime) > time.Second {
			failf("the feed has paused for %d ms, and last published at %v; expected at most 2,500 ms", c.counts["pause-ms"], lastTime)
		}
		f.bucket.getDelay = nil
		c.verifyAndReport()
	})
}
