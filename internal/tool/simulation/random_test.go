package simulation

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hotsplit/hotsplit/internal/control/controller"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

const faultPeriod = 15 * time.Second

func drawOptions() clusterOptions {
	options := newDefaultOptions()
	options.checksTimestamps = rand.IntN(4) != 0
	options.controllerCount, options.storeCount = chooseOne(1, 3, 3), chooseOne(3, 4, 4, 5, 6)
	options.partitionCount, options.reportsLatencies = chooseOne[uint32](1, 4), true
	options.syncDelay = chooseOne(100*time.Microsecond, time.Millisecond, 4*time.Millisecond)
	if options.storeCount >= 5 && rand.IntN(3) == 0 {
		options.settings.ReplicationFactor = 5
	} else if options.storeCount == 6 {
		options.zoneCount = chooseOne(0, 3)
	}
	options.settings.AutoSplitDisabled = rand.IntN(2) == 0
	options.settings.MaxPartitionBytes = chooseOne[uint64](32<<10, 1<<30)
	options.settings.StoreDeadTimeoutNanoseconds = int64(chooseOne(4*time.Second, 30*time.Second))
	options.storeConfig.LogFlushBytes = chooseOne[uint64](8<<10, 64<<10, 1<<20)
	// A copy can finish only if the log retains what is written meanwhile.
	if rand.IntN(2) == 0 {
		options.storeConfig.CatchUpRetentionBytes = 32 << 10
	} else {
		options.storeConfig.CatchUpRetentionBytes, options.storeConfig.SnapshotBytesPerSecond = 4<<20, 100<<10
	}
	return options
}

// runRandomFaults draws a cluster and a subset of the faults, because some bugs
// need many faults of few kinds. It injects up to three at a time, while clients
// run and partitions split, merge and move.
func runRandomFaults() {
	options := drawOptions()
	logf("%d controllers, %d stores, %v", options.controllerCount, options.storeCount, controller.FormatSettings(options.settings))
	startOptions := options
	if rand.IntN(4) == 0 {
		startOptions.settings = proto.CloneOf(options.settings)
		startOptions.settings.ReplicationFactor = 1
	}
	j := startInjector(startOptions)
	faults := drawFaults()
	if j.hasSoleVoters = startOptions.settings != options.settings; j.hasSoleVoters {
		j.growUnderFaults(options.settings, faults)
		faults = append(faults, soleVoterDiskFault)
	}
	j.injectFaults(faults, faultPeriod)
	j.forgetLostDisksIfBlocked()
	j.verifyAndReport()
}

// startInjector starts a cluster with a random network delay, and its clients.
func startInjector(options clusterOptions) *injector {
	j := &injector{cluster: startCluster(options), isBusy: map[string]bool{}, dataLosses: map[string]*node{}}
	j.conditions = simnet.Conditions{Delay: chooseOne(50*time.Microsecond, 500*time.Microsecond, 2*time.Millisecond)}
	j.network.SetConditions(j.conditions)
	j.workloads.start(chooseOne(30*time.Millisecond, 100*time.Millisecond))
	return j
}

func drawFaults() (faults []fault) {
	for _, index := range rand.Perm(len(allFaults))[:chooseOne(2, 4, 8, len(allFaults))] {
		faults = append(faults, allFaults[index])
	}
	return faults
}

// injectFaults starts faults and partition changes for period, and waits until they have ended.
func (j *injector) injectFaults(faults []fault, period time.Duration) {
	var tasks sync.WaitGroup
	deadline := time.Now().Add(period)
	repeat := func(maxGap time.Duration, action func()) {
		tasks.Go(func() {
			for time.Sleep(rand.N(maxGap)); time.Now().Before(deadline); time.Sleep(rand.N(maxGap)) {
				action()
			}
		})
	}
	for range 1 + rand.IntN(3) {
		repeat(400*time.Millisecond, j.reshapeRandomly)
	}
	repeat(4*time.Second, j.toggleIndex)
	for range 1 + rand.IntN(3) {
		repeat(2*time.Second, func() {
			chosen := chooseOne(faults...)
			j.counts["fault-"+chosen.name]++
			chosen.inject(j)
		})
	}
	tasks.Wait()
}

// listCounts returns, by name, the counts in the last lines of several runs.
func listCounts(summaries []string) map[string][]int {
	counts := map[string][]int{}
	for _, summary := range summaries {
		for field := range strings.FieldsSeq(summary) {
			if name, text, isCount := strings.Cut(field, "="); isCount {
				count, _ := strconv.Atoi(text)
				counts[name] = append(counts[name], count)
			}
		}
	}
	return counts
}

func TestRandomFaults(t *testing.T) {
	totals := map[string]int{}
	for name, counts := range listCounts(runSeeds(t, 16, runRandomFaults)) {
		for _, count := range counts {
			totals[name] += count
		}
	}
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%-26s %d", name, totals[name])
	}
	for _, name := range []string{"acknowledged", "refused", "unknown", "event-split", "event-merge", "event-move", "snapshot-chunks"} {
		if *seedCount == 0 && totals[name] == 0 {
			t.Errorf("count of %s is 0 over all seeds, expected the runs to exercise it", name)
		}
	}
}

// A run's last line has a hash of every frame's time, link and content.
func TestSeedReplaysExactly(t *testing.T) {
	first, second := runSeeds(t, 2, runRandomFaults), runSeeds(t, 2, runRandomFaults)
	for index := range first {
		if first[index] != second[index] {
			t.Errorf("seed %d ended with\n%s\nand then with\n%s", *firstSeed+uint64(index), first[index], second[index])
		}
	}
	if distinctCount := len(slices.Compact(slices.Sorted(slices.Values(first)))); distinctCount != len(first) {
		t.Errorf("%d seeds gave %d different traces", len(first), distinctCount)
	}
}
