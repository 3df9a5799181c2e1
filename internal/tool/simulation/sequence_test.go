package simulation

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/sequence"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// sequenceWorkload checks that no AUTO_INCREMENT value repeats, and that each
// is above the generated and explicit values of all requests that ended before its own began.
type sequenceWorkload struct {
	clients map[*router]*sequence.Client
	isTaken map[uint64]bool
	next    uint64
}

func (w *sequenceWorkload) runStep(r *router) bool {
	schema := r.getSchema("tickets")
	if schema == nil {
		return false
	} else if w.clients[r] == nil {
		w.clients[r] = &sequence.Client{}
	}
	request := sequence.Request{Table: schema.Table, Count: chooseOne[uint64](0, 1, 1, 30), Limit: math.MaxInt64}
	if rand.IntN(8) == 0 {
		request.Minimum = w.next + rand.Uint64N(20)
	}
	minimum := max(w.next, request.Minimum)
	first, err := w.clients[r].Advance(context.Background(), r.client, request)
	if r.classify(err) != acknowledged {
		return false
	} else if first < minimum {
		failf("%s got value %d, expected at least %d", r.name, first, minimum)
	}
	for value := first; value < first+request.Count; value++ {
		if w.isTaken[value] {
			failf("%s got value %d, which was taken before", r.name, value)
		}
		w.isTaken[value] = true
	}
	w.next = max(w.next, first+request.Count)
	return true
}

func (w *sequenceWorkload) verify(r *router) {
	waitFor("take a last value", func() bool { return w.runStep(r) })
}

// runUnderRandomFaults replaces the default workloads by all, and ends the run.
func (c *cluster) runUnderRandomFaults(all ...workload) {
	c.workloads.all = all
	for _, n := range c.routers {
		n.kill()
		n.start()
	}
	c.workloads.start(30 * time.Millisecond)
	j := &injector{cluster: c, isBusy: map[string]bool{}, dataLosses: map[string]*node{}}
	j.conditions = simnet.Conditions{Delay: chooseOne(50*time.Microsecond, 2*time.Millisecond)}
	c.network.SetConditions(j.conditions)
	j.injectFaults(drawFaults(), faultPeriod)
	j.forgetLostDisksIfBlocked()
	c.verifyAndReport()
}

func TestSequencesUnderRandomFaults(t *testing.T) {
	t.Parallel()
	runSeeds(t, 3, func() {
		c := startCluster(drawOptions())
		ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
		defer cancel()
		create := &protocol.CreateTable{Table: newTable("tickets"), GroupName: groupName}
		create.Table.Columns[1].AutoIncrement = true
		request := &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_CreateTable{CreateTable: create}}
		requireSuccess("create the table", c.control.ChangeSchema(ctx, request))
		w := &sequenceWorkload{clients: map[*router]*sequence.Client{}, isTaken: map[uint64]bool{}}
		c.runUnderRandomFaults(slices.Repeat([]workload{w}, 4)...)
	})
}

// Random faults rarely bring a request to a leader that has unused values below its ceiling and has not noticed its successor.
func TestDeposedLeaderGeneratesNoValues(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		table := s.router.getSchema("counters").Table
		var next uint64
		// A router would first ask the deposed leader, and use up its values.
		tryTakeValues := func(storeID, count uint64) (isServed bool) {
			ctx, cancel := context.WithTimeout(context.Background(), time.Second)
			defer cancel()
			request := &protocol.SequenceRequest{GroupId: table.GroupId, TableId: table.Id, TableVersion: table.Version, Count: count, Limit: math.MaxInt64}
			var response protocol.SequenceResponse
			err := s.pool.Call(ctx, transport.Target{Address: s.getStore(storeID).address}, protocol.MethodAdvanceSequence, request, &response)
			if err != nil || response.Failure != nil {
				return false
			} else if response.First < next {
				failf("store %d generated value %d, expected at least %d", storeID, response.First, next)
			}
			next = response.First + count
			return true
		}
		takeValues := func(storeID uint64) {
			for range 2 { // The first request of a term leaves no reserve.
				waitFor("take values", func() bool { return tryTakeValues(storeID, 1000) })
			}
		}
		takeValues(1)
		s.move(s.parentID, 2, 1, 3)
		takeValues(2)
		s.move(s.parentID, 1, 2, 3) // Store 1 has the counter of its earlier term in memory.
		waitFor("take one value", func() bool { return tryTakeValues(1, 1) })
		childID := s.splitAtWatchedRow()
		takeValues(1)
		s.merge(childID)
		takeValues(1)

		heal := s.isolateUnnoticed("store1", func(simnet.Frame) bool { return true })
		takeValues(s.waitForLeader(s.parentID, 1).LeaderStoreId)
		s.requireStillLeading(1, s.parentID)
		tryTakeValues(1, 1)
		heal()
		s.move(s.parentID, 4, 2, 3)
		takeValues(4)
	})
}
