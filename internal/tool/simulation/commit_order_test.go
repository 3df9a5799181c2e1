package simulation

import (
	"bytes"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/barrier"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// commitOrderWorkload compares the timestamps of its writes with the times at which they ran.
// Each barrier must divide the writes at one instant, and correct wall clocks must date them.
type commitOrderWorkload struct {
	writes, barriers []*timedOperation
	clients          []*barrier.Client // One for each router process.
	routers          []*router
}

type timedOperation struct {
	start, end time.Time
	timestamp  hlc.Timestamp
	key, row   []byte // Of a write's first mutation.
}

func (w *commitOrderWorkload) runStep(r *router) bool {
	if rand.IntN(8) == 0 {
		return w.takeBarrier(r) == nil
	}
	return w.writeStamps(r, rand.Perm(4)[:1+rand.IntN(2)]...)
}

// writeStamps replaces one row of each seller, and reports whether that was acknowledged.
func (w *commitOrderWorkload) writeStamps(r *router, sellers ...int) bool {
	value := rand.Int64()
	var mutations []kvclient.Mutation
	for _, seller := range sellers {
		mutations = append(mutations, r.newMutation(kvclient.Replace, rowID{table: "stamps", seller: int64(seller), id: rand.Int64N(4)}, value))
	}
	write := &timedOperation{start: time.Now(), key: bytes.Clone(mutations[0].Key), row: bytes.Clone(mutations[0].Row)}
	if _, err := r.client.Mutate(context.Background(), mutations...); r.classify(err) != acknowledged {
		return false
	}
	write.end, w.writes = time.Now(), append(w.writes, write)
	return true
}

func (w *commitOrderWorkload) getBarrierClient(r *router) *barrier.Client {
	if index := slices.Index(w.routers, r); index >= 0 {
		return w.clients[index]
	}
	client := barrier.NewClient(r.client.Config.Pool, func() []transport.Target {
		if i := chooseOne(r.cluster.stores...).current; i != nil && i.identity != nil { // Several stores coordinate at once.
			return []transport.Target{{NodeID: i.identity.StoreId, Address: i.address}}
		}
		return nil
	})
	w.routers, w.clients = append(w.routers, r), append(w.clients, client)
	return client
}

func (w *commitOrderWorkload) takeBarrier(r *router) error {
	ctx, cancel := newCallContext()
	defer cancel()
	start := time.Now()
	timestamp, err := w.getBarrierClient(r).TakeTimestamp(ctx, []uint32{r.getSchema("stamps").Table.GroupId})
	if err != nil {
		r.cluster.counts["failed-barriers"]++
		r.cluster.workloads.lastError = err
		return err
	}
	r.cluster.counts["barriers"]++
	w.barriers = append(w.barriers, &timedOperation{start: start, end: time.Now(), timestamp: timestamp})
	return nil
}

// wrongClocks has the readings of wrong clocks that raised the largest error in either direction.
type wrongClocks []clockReading

type clockReading struct {
	time   time.Time
	offset time.Duration
}

func (c *wrongClocks) addReading(offset time.Duration) {
	now := time.Now()
	if earliest, latest := c.getTimeRange(now, now); now.Add(offset).Before(earliest) || now.Add(offset).After(latest) {
		*c = append(*c, clockReading{now, offset})
	}
}

// getTimeRange widens [start, end] by the errors of the clocks that were read until end.
func (c *wrongClocks) getTimeRange(start, end time.Time) (earliest, latest time.Time) {
	var minOffset, maxOffset time.Duration
	for _, reading := range *c {
		if !reading.time.After(end) {
			minOffset, maxOffset = min(minOffset, reading.offset), max(maxOffset, reading.offset)
		}
	}
	return start.Add(minOffset), end.Add(maxOffset)
}

func (w *commitOrderWorkload) verify(r *router) {
	waitUntil("take a barrier", recoveryTimeout, func() error { return w.takeBarrier(r) })
	r.scanAll("stamps") // It waits for the resolution of every acknowledged write.
	for _, write := range w.writes {
		versions := r.cluster.commits.versions[string(write.key)]
		timestamps := slices.Sorted(maps.Keys(versions))
		index := slices.IndexFunc(timestamps, func(timestamp hlc.Timestamp) bool { return bytes.Equal(versions[timestamp].NewValue, write.row) })
		if index < 0 {
			failf("no store has applied the write of key %x that was acknowledged at %s", write.key, formatTime(write.end))
		}
		write.timestamp = timestamps[index]
		earliest, latest := r.cluster.wrongClocks.getTimeRange(write.start, write.end)
		if wallTime := write.timestamp.ToTime(); wallTime.Before(earliest) || wallTime.After(latest) {
			failf("a write from %s to %s has the timestamp %s", formatTime(write.start), formatTime(write.end), formatTime(wallTime))
		}
	}
	for _, taken := range w.barriers {
		lastIncluded, firstExcluded := taken, taken
		for _, write := range w.writes {
			if write.timestamp <= taken.timestamp && write.start.After(lastIncluded.start) {
				lastIncluded = write
			} else if write.timestamp > taken.timestamp && write.end.Before(firstExcluded.end) {
				firstExcluded = write
			}
		}
		if lastIncluded.start.After(firstExcluded.end) {
			failf("the barrier from %s to %s orders what began at %s before what ended at %s",
				formatTime(taken.start), formatTime(taken.end), formatTime(lastIncluded.start), formatTime(firstExcluded.end))
		}
	}
}

// Two partitions share no store, and the clocks of one are ahead. A client writes them in turn through
// different routers, so only the pause keeps a barrier from having a write without its predecessor.
func TestBarrierOrdersWritesThatExchangeNoClock(t *testing.T) {
	runScenario(t, 2, func(o *clusterOptions) { o.storeCount = 6 }, func(s *scenario) {
		s.workloads.stop()
		childID := s.splitEvenly(2)[0]
		s.move(childID, 4, 5, 6)
		var sellers [2]int // One of the parent and one of the child.
		for seller := range sellerCount {
			if s.waitForLeader(childID).Partition.ContainsKey(s.router.encodeKey(rowID{table: "stamps", seller: int64(seller)})) {
				sellers[1] = seller
			} else {
				sellers[0] = seller
			}
		}
		time.Sleep(10 * time.Second) // The two sets of stores stop exchanging heartbeats.
		for _, n := range s.stores[:3] {
			n.clockOffset = 200 * time.Millisecond
		}
		s.hadWrongClock = true
		s.intercept = func(frame simnet.Frame) bool {
			isDelayed := frame.Method == protocol.MethodBarrierRound && frame.To == "store4"
			if isDelayed {
				frame.DeliverAfter(10 * time.Millisecond)
			}
			return isDelayed
		}
		w := new(commitOrderWorkload)
		stop := runInBackground(func() {
			for index, seller := range sellers {
				w.writeStamps(s.routers[index].current.router, seller)
			}
		})
		r := s.routers[2].current.router
		w.routers, w.clients = []*router{r}, []*barrier.Client{barrier.NewClient(r.client.Config.Pool, func() (targets []transport.Target) {
			for _, n := range s.stores {
				targets = append(targets, transport.Target{NodeID: n.current.identity.StoreId, Address: n.address})
			}
			return targets
		})}
		for range 10 {
			requireSuccess("take a barrier", w.takeBarrier(r))
		}
		stop()
		w.verify(r)
	})
}
