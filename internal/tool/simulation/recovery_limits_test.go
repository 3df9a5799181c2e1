package simulation

import (
	"context"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/deterministic"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
)

// The test of this file is runRecovery for every pair of a limit and a trigger. See journal/recovery-test.md.
const (
	limitedStoreCount   = 6
	limitedRequestRate  = 600
	limitedWriteShare   = 0.6 // Over half, so that the median latency is that of a write.
	limitedSellerCount  = 1000
	limitedPaddingBytes = 250
	limitedUtilization  = 0.7
	calibrationDuration = 3 * time.Second
	// outageDuration is long enough for the demotion of a store's voters.
	outageDuration = 12 * time.Second
)

// limitedRun is a recoveryRun in which the load takes limitedUtilization of one resource of the stores, on average.
type limitedRun struct {
	recoveryRun
	requests sync.WaitGroup
	// statementRowCount rows take each of their stores about a second, as the largest transaction does at full size.
	statementRowCount int64
}

var recoveryLimits = map[string]func(*limitedRun){
	"cpu":       func(r *limitedRun) { r.limitCPUs(true) },
	"run-queue": func(r *limitedRun) { r.limitCPUs(false) },
	"link": func(r *limitedRun) {
		r.statementRowCount = 6000
		r.limitResources(getLinkCost)
	},
	"disk": (*limitedRun).limitDisks,
}

// A trigger returns once it has ended.
var recoveryTriggers = map[string]func(*limitedRun){
	"store-delay":  func(r *limitedRun) { holdTrigger(r.delayStores(r.chooseStore()), triggerDuration) },
	"zone-delay":   func(r *limitedRun) { holdTrigger(r.delayStores(listZone(r.stores, "zone1")), triggerDuration) },
	"store-loss":   func(r *limitedRun) { holdTrigger(r.isolateStores(r.chooseStore()), triggerDuration) },
	"zone-loss":    func(r *limitedRun) { holdTrigger(r.isolateStores(listZone(r.stores, "zone1")), triggerDuration) },
	"store-return": func(r *limitedRun) { holdTrigger(cutPowerOf(r.chooseStore()), outageDuration) },
	"zone-return":  func(r *limitedRun) { holdTrigger(cutPowerOf(listZone(r.stores, "zone1")), outageDuration) },
	"noise":        (*limitedRun).pauseHosts,
	"statement":    (*limitedRun).writeLargestStatement,
	"burst": func(r *limitedRun) {
		r.rate *= 3
		holdTrigger(func() { r.rate /= 3 }, triggerDuration)
	},
}

// Only quickRecoveryPair runs unless -seeds or HOTSPLIT_FULL_SIZE is set.
const quickRecoveryPair = "cpu/store-loss"

func TestRecoveryAtTheLimits(t *testing.T) {
	t.Parallel()
	runsAll := deterministic.IsChild() || *seedCount != 0 || os.Getenv("HOTSPLIT_FULL_SIZE") != ""
	for _, limit := range slices.Sorted(maps.Keys(recoveryLimits)) {
		for _, trigger := range slices.Sorted(maps.Keys(recoveryTriggers)) {
			if name := limit + "/" + trigger; runsAll || name == quickRecoveryPair {
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					runSeeds(t, 1, func() { runLimitedRecovery(recoveryLimits[limit], recoveryTriggers[trigger]) })
				})
			}
		}
	}
}

// A late recovery shows in only some seeds. See journal/bugs/zone_return_recovers_late.md.
func TestZoneReturnRecoversInTime(t *testing.T) {
	if !deterministic.IsChild() && os.Getenv("HOTSPLIT_FULL_SIZE") == "" {
		t.Skip("runs 30 seeds; set HOTSPLIT_FULL_SIZE=1")
	}
	runSeeds(t, 30, func() { runLimitedRecovery(recoveryLimits["link"], recoveryTriggers["zone-return"]) })
}

func runLimitedRecovery(applyLimit, runTrigger func(*limitedRun)) {
	const measuredDuration = 3 * time.Second
	options := newDefaultOptions()
	options.storeCount, options.zoneCount, options.partitionCount = limitedStoreCount, 3, 10*limitedStoreCount
	options.routerCount, options.reportsLatencies = chooseOne(2, 12), true
	options.storeConfig.CatchUpRetentionBytes = 16 << 20
	r := &limitedRun{recoveryRun: recoveryRun{cluster: startCluster(options), rate: limitedRequestRate}}
	r.requests.Go(func() {
		for r.rate > 0 {
			r.requests.Go(r.sendRequest)
			time.Sleep(time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(r.rate)))
		}
	})
	time.Sleep(time.Second)
	applyLimit(r)
	time.Sleep(time.Second + measuredDuration)
	triggerTime := time.Now()
	runTrigger(r)
	endTime := time.Now()
	time.Sleep(recoveryLimit + measuredDuration)
	r.rate = 0
	r.requests.Wait()

	for second := triggerTime.Add(-measuredDuration); second.Before(endTime.Add(recoveryLimit + measuredDuration - time.Second/2)); second = second.Add(time.Second) {
		failureCount, median := r.summarizeRequests(second, time.Second)
		logf("%d routers, %v after the trigger: %d failures, median %v", options.routerCount, second.Sub(triggerTime), failureCount, median)
		r.counts["failed-requests"] += failureCount
	}
	_, earlierMedian := r.summarizeRequests(triggerTime.Add(-measuredDuration), measuredDuration)
	failureCount, median := r.summarizeRequests(endTime.Add(recoveryLimit), measuredDuration)
	if failureCount > 0 || median > 2*earlierMedian {
		failf("%v after the trigger's end, %d requests failed and the median latency is %v; expected none, and at most twice %v (%d failed in all)",
			recoveryLimit, failureCount, median, earlierMedian, r.counts["failed-requests"])
	}
	r.intercept = nil
	for _, n := range r.stores {
		n.setDiskFaults(simdisk.Faults{})
	}
	r.verifyAndReport()
}

// newPaddedMutation replaces a row with one that does not compress.
func newPaddedMutation(router *router, id rowID) kvclient.Mutation {
	row, padding := id.buildRow(1), make([]byte, limitedPaddingBytes)
	for index := range padding {
		padding[index] = byte(rand.Uint32())
	}
	row[len(row)-1] = rowcodec.NewBytes(padding)
	m := router.newMutation(kvclient.Replace, id, 1)
	var err error
	m.Row, err = m.Schema.AppendRow(nil, row)
	requireSuccess("encode a row", err)
	return m
}

func (r *limitedRun) sendRequest() {
	router, id := chooseOne(r.routers...).current.router, rowID{"counters", 1000 + rand.Int64N(limitedSellerCount), -2, 0}
	startTime := time.Now()
	var err error
	if rand.Float64() < limitedWriteShare {
		_, err = router.client.Mutate(context.Background(), newPaddedMutation(router, id))
	} else {
		_, err = router.readValue(router.client, id)
	}
	r.outcomes = append(r.outcomes, requestOutcome{startTime, time.Since(startTime), err != nil})
}

// limitResources measures the cost of the load, and then sets the speed of the resources.
func (r *limitedRun) limitResources(getCost costFunction) map[string]*resource {
	resources, totalCost := r.addResources(getCost), 0
	time.Sleep(calibrationDuration)
	for _, n := range r.stores {
		totalCost += resources[n.name].totalCost
	}
	for _, n := range r.stores {
		resources[n.name].unitDuration = limitedUtilization * limitedStoreCount * float64(calibrationDuration) / float64(totalCost)
	}
	return resources
}

func (r *limitedRun) limitCPUs(prefersRaft bool) {
	r.statementRowCount = 1000
	resources := r.limitResources(getCPUCost)
	for _, n := range r.stores {
		n.cpu = resources[n.name]
		n.cpu.prefersRaft, n.cpu.drainsRaft = prefersRaft, !prefersRaft
	}
}

func (r *limitedRun) limitDisks() {
	countWrittenBytes := func() (byteCount int) {
		for _, n := range r.stores {
			byteCount += n.disk.GetWrittenBytes()
		}
		return byteCount
	}
	r.statementRowCount = 400
	r.addResources(getLinkCost) // Only for the delays.
	time.Sleep(calibrationDuration)
	initialBytes := countWrittenBytes()
	time.Sleep(calibrationDuration)
	rate := float64(countWrittenBytes()-initialBytes) / calibrationDuration.Seconds() / limitedStoreCount / limitedUtilization
	logf("limit the disks to %.0f bytes a second", rate)
	for _, n := range r.stores {
		n.setDiskFaults(simdisk.Faults{SyncDelay: r.options.syncDelay, BytesPerSecond: int(rate)})
	}
}

func holdTrigger(end func(), duration time.Duration) {
	time.Sleep(duration)
	end()
}

func (r *limitedRun) chooseStore() []*node { return []*node{chooseOne(r.stores...)} }

func cutPowerOf(nodes []*node) (restore func()) {
	var restores []func()
	for _, n := range nodes {
		restores = append(restores, n.cutPower())
	}
	return combineFunctions(restores...)
}

// pauseHosts stops each store for about a quarter of the time, for up to 400 ms at once.
func (r *limitedRun) pauseHosts() {
	const maxPause = 400 * time.Millisecond
	var hosts sync.WaitGroup
	endTime := time.Now().Add(triggerDuration)
	for _, n := range r.stores {
		hosts.Go(func() {
			for time.Sleep(rand.N(3 * maxPause)); time.Now().Before(endTime); time.Sleep(rand.N(3 * maxPause)) {
				holdTrigger(n.pause(), rand.N(maxPause))
			}
		})
	}
	hosts.Wait()
}

// writeLargestStatement writes to one partition or to all. Its outcome does not matter.
func (r *limitedRun) writeLargestStatement() {
	router, sellerStep := r.routers[1].current.router, rand.Int64N(2)
	var mutations []kvclient.Mutation
	for index := range r.statementRowCount {
		mutations = append(mutations, newPaddedMutation(router, rowID{"counters", 1e6 + index*sellerStep, -2, index}))
	}
	startTime := time.Now()
	_, err := router.client.Mutate(context.Background(), mutations...)
	logf("the statement with seller step %d took %v, and has error %v", sellerStep, time.Since(startTime), err)
}
