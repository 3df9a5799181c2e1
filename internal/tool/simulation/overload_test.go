package simulation

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
)

const overloadDuration = 3 * time.Second

// runOverloadedSeller calls offerLoad with the hot seller in its own partition, on slow disks.
// Meanwhile the other sellers must be served, and the partition must keep its leader.
func runOverloadedSeller(t *testing.T, offerLoad func(*scenario)) {
	runScenario(t, 1, func(o *clusterOptions) { o.storeConfig.LogSegmentBytes = 1 << 20 }, func(s *scenario) {
		s.workloads.stop()
		prefix := s.schema.AppendHashPrefix(nil, []rowcodec.Value{rowcodec.NewInt(hotSeller)})
		hotID := s.split(prefix, hashvector.GetPrefixEnd(prefix))[0]
		initialTerm := s.waitForLeader(hotID).LeaderTerm
		for _, n := range s.stores {
			n.setDiskFaults(simdisk.Faults{SyncDelay: 20 * time.Millisecond, BytesPerSecond: 4 << 20})
		}
		stopProbes := s.probeWrites(10*time.Millisecond, func() rowID { return rowID{"counters", hotSeller + 1 + rand.Int64N(sellerCount), -2, 0} })
		offerLoad(s)
		s.counts["longest-write-ms"] = int(slices.Max(stopProbes()).Milliseconds())
		if term := s.waitForLeader(hotID).LeaderTerm; term != initialTerm {
			failf("the term went from %d to %d; expected no election", initialTerm, term)
		}
	})
}

// runClosedLoopClients gives one seller more clients than its partition admits. Each waits for its answer.
// It calls checkOutcome after each order, which must report whether the outcome is valid.
func (s *scenario) runClosedLoopClients(checkOutcome func(outcome) bool) {
	var clients sync.WaitGroup
	for end, index := time.Now().Add(overloadDuration), 0; index < 1500; index++ {
		clients.Go(func() {
			for time.Now().Before(end) {
				o := s.workloads.orders.insertOrder(s.router, hotSeller)
				if !checkOutcome(o.insertion) {
					failf("the insertion of %v has outcome %v, expected an acknowledgement: %v", o.id, o.insertion, s.workloads.lastError)
				} else if o.insertion != acknowledged {
					return
				}
			}
		})
	}
	clients.Wait()
}

// The excess fits in a short queue, so no write may fail.
func TestOverloadedSellerStarvesNoOther(t *testing.T) {
	runOverloadedSeller(t, func(s *scenario) {
		s.runClosedLoopClients(func(result outcome) bool { return result == acknowledged })
	})
}

// A queue may be shed only after it has stood for a second in which the partition did not pause.
func TestPausesOfAnOverloadedSellerRefuseNoWrite(t *testing.T) {
	const minPause, minStandingDuration = 250 * time.Millisecond, time.Second
	runOverloadedSeller(t, func(s *scenario) {
		lastAnswer, pauseEnd, isShedding := time.Now(), time.Now(), false
		s.runClosedLoopClients(func(result outcome) bool {
			if result != acknowledged {
				isShedding = isShedding || time.Since(pauseEnd) >= minStandingDuration
				return result == refused && isShedding
			}
			if time.Since(lastAnswer) >= minPause {
				pauseEnd = time.Now()
			}
			lastAnswer = time.Now()
			return true
		})
	})
}

// Orders arrive at a fixed rate that the disks cannot write.
func TestSustainedOverloadIsRefusedEarly(t *testing.T) {
	const ordersPerMillisecond, onsetDuration = 24, 1500 * time.Millisecond
	maxLatencies := map[outcome]time.Duration{acknowledged: time.Second, refused: 10 * time.Millisecond}
	runOverloadedSeller(t, func(s *scenario) {
		var clients sync.WaitGroup
		counts := map[outcome]int{}
		for loadStart := time.Now(); time.Since(loadStart) < overloadDuration; time.Sleep(time.Millisecond) {
			for range ordersPerMillisecond {
				clients.Go(func() {
					start := time.Now()
					o := s.workloads.orders.insertOrder(s.router, hotSeller)
					if start.Sub(loadStart) < onsetDuration && o.insertion != unknown {
						return
					}
					if counts[o.insertion]++; time.Since(start) > maxLatencies[o.insertion] {
						failf("the insertion of %v had outcome %v after %v, expected one of %v", o.id, o.insertion, time.Since(start), maxLatencies)
					}
				})
			}
		}
		clients.Wait()
		s.counts["late-acknowledged"], s.counts["late-refused"] = counts[acknowledged], counts[refused]
		if counts[acknowledged] == 0 || counts[refused] < counts[acknowledged] {
			failf("%d orders were acknowledged and %d refused; expected both, and mostly refusals", counts[acknowledged], counts[refused])
		}
	})
}
