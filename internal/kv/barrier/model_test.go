package barrier

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

var seedCount = flag.Uint64("seeds", 150, "the number of schedules of the barrier model")

const (
	modelStoreCount     = 6 // In three zones.
	modelPartitionCount = 2 // Each is a table group.
)

// model runs the production Coordinator against abstract stores, which can omit one rule of the protocol.
type model struct {
	mu          sync.Mutex // Held by each event.
	random      *rand.Rand
	omittedRule string
	eventRates  [7]float64 // For each case of injectEvent. Each seed stresses other faults.
	stores      map[uint64]*modelStore
	commits     []*modelEntry
	barriers    []modelEntry // proposalTime and commitTime are those of the request and the response.
}

type modelStore struct {
	model          *model
	id             uint64
	clock, ceiling uint64
	startCount     int
	replicas       [modelPartitionCount]*modelReplica
	pauseIDs       map[uint64]bool
	watches        map[uint64][]uint64 // The participants of each intact watch.
	// Messages between stores with different sides are lost. A store of a nonzero side does not hear the coordinator either.
	side int
	// A hidden store is reported as inactive, whatever it does, and does not hear the coordinator.
	isHidden bool
	maxDelay time.Duration
}

func (m *model) hasRule(name string) bool { return m.omittedRule != name }

func (m *model) scheduleEvent(delay time.Duration, event func()) {
	time.AfterFunc(delay, func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		event()
	})
}

func (m *model) drawDelay(limit time.Duration) time.Duration {
	return 1 + time.Duration(m.random.Int64N(int64(limit)))
}

func (m *model) drawStore() *modelStore { return m.stores[1+m.random.Uint64N(modelStoreCount)] }

func (m *model) sendMessage(from, to *modelStore, handle func()) {
	if clock := from.clock; from.side == to.side {
		m.scheduleEvent(m.drawDelay(max(from.maxDelay, to.maxDelay)), func() {
			to.clock = max(to.clock, clock)
			handle()
		})
	}
}

func (m *model) sendRound(target transport.Target, request *protocol.BarrierRoundRequest, done func(*protocol.BarrierRoundResponse, error)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	s := m.stores[target.NodeID]
	m.scheduleEvent(m.drawDelay(s.maxDelay), func() {
		if s.side != 0 || s.isHidden {
			done(nil, errors.New("unreachable"))
			return
		}
		response := &protocol.BarrierRoundResponse{}
		m.scheduleEvent(s.handleRound(request, response)+m.drawDelay(s.maxDelay), func() { done(response.CloneVT(), nil) })
	})
}

func (s *modelStore) recordContact(rule string, storeID uint64) {
	maps.DeleteFunc(s.watches, func(_ uint64, participantIDs []uint64) bool {
		return s.model.hasRule(rule) && !slices.Contains(participantIDs, storeID)
	})
}

// handleRound fills response within the duration that it returns.
func (s *modelStore) handleRound(request *protocol.BarrierRoundRequest, response *protocol.BarrierRoundResponse) time.Duration {
	m := s.model
	response.IsIntact = s.watches[request.WatchId] != nil
	switch request.Round {
	case protocol.BarrierRoundRequest_PROBE:
		for id := uint64(1); id <= modelStoreCount; id++ {
			response.UnknownStores = append(response.UnknownStores, &protocol.Replica{StoreId: id, Address: "address"})
			if m.stores[id].maxDelay > firstPauseTimeout {
				response.InactiveStoreIds = append(response.InactiveStoreIds, id)
			}
		}
	case protocol.BarrierRoundRequest_PAUSE:
		response.Clock, response.IsIntact = s.clock, response.IsIntact || !m.hasRule("report-new-watch")
		s.watches[request.WatchId], s.pauseIDs[request.PauseId] = request.StoreIds, true
		m.scheduleEvent(m.drawDelay(m.drawDelay(protocol.MaxBarrierPause)), func() { delete(s.pauseIDs, request.PauseId) }) // No timer is trusted.
	case protocol.BarrierRoundRequest_RESUME:
		response.IsIntact = response.IsIntact && (s.pauseIDs[request.PauseId] || !m.hasRule("report-expiry"))
		if delete(s.pauseIDs, request.PauseId); m.hasRule("raise-clock") {
			s.clock = max(s.clock, request.Timestamp)
		}
		if m.hasRule("durable-ceiling") {
			s.ceiling = s.clock
		}
	case protocol.BarrierRoundRequest_COVER:
		for _, r := range s.replicas {
			r.confirmCoverage(request, response)
		}
		return 30 * time.Millisecond
	case protocol.BarrierRoundRequest_CHECK:
		response.IsIntact = response.IsIntact || !m.hasRule("check-round")
	}
	return 0
}

func (r *modelReplica) confirmCoverage(request *protocol.BarrierRoundRequest, response *protocol.BarrierRoundResponse) {
	m, term, length := r.store.model, r.term, len(r.log)
	addSpan := func() {
		start, end := hashvector.GetGroupSpan(uint32(r.partition))
		response.Spans = append(response.Spans, &protocol.KeySpan{Start: start, End: end})
	}
	switch {
	case !m.hasRule("coverage"), r.isLeader && !m.hasRule("confirm-term"):
		addSpan()
	case r.isLeader:
		r.askVoters(func(voter *modelReplica) bool {
			voter.store.ceiling = voter.store.clock
			return voter.term <= term && (slices.Contains(request.StoreIds, voter.store.id) || !m.hasRule("quorum-of-participants"))
		}, func() {
			if r.commitLength >= length {
				addSpan()
			}
		})
	}
}

func newModel(seed uint64, omittedRule string) *model {
	m := &model{random: rand.New(rand.NewPCG(seed, 0)), omittedRule: omittedRule, stores: map[uint64]*modelStore{}}
	firstEntries := [modelPartitionCount]*modelEntry{{voterIDs: []uint64{1, 2, 3}}, {voterIDs: []uint64{3, 4, 5}}}
	for id := uint64(1); id <= modelStoreCount; id++ {
		s := &modelStore{model: m, id: id, pauseIDs: map[uint64]bool{}, watches: map[uint64][]uint64{}, maxDelay: time.Millisecond}
		for partition, entry := range firstEntries {
			s.replicas[partition] = &modelReplica{store: s, partition: partition, log: []*modelEntry{entry}}
		}
		m.stores[id], s.isHidden = s, m.random.IntN(5) == 0
	}
	for index, maxRate := range []float64{1, 1, 0.5, 0.2, 0.1, 0.02, 0.05} {
		m.eventRates[index] = maxRate / float64(int(1)<<(2*m.random.IntN(4)))
	}
	return m
}

func (m *model) injectEvent() {
	s := m.drawStore()
	r := s.replicas[m.random.IntN(modelPartitionCount)]
	switch choice := m.random.IntN(len(m.eventRates)); {
	case m.random.Float64() > m.eventRates[choice]:
		for id := uint64(1); id <= modelStoreCount; id++ {
			m.stores[id].replicas[r.partition].proposeWrite()
		}
	case choice == 0:
		s.clock += m.random.Uint64N(1000)
	case choice == 1:
		r.toggleVoter(m.drawStore().id)
	case choice == 2:
		r.startCampaign()
	case choice == 3:
		s.clock, s.pauseIDs, s.watches = s.ceiling, map[uint64]bool{}, map[uint64][]uint64{}
		s.startCount++
		for _, restarted := range s.replicas {
			restarted.isLeader = false
		}
	case choice == 4:
		s.maxDelay = []time.Duration{1, 1, 1, 10, 10, 100}[m.random.IntN(6)] * time.Millisecond
	case choice == 5: // A zone is lost, or returns.
		for id, other := range m.stores {
			other.side = 0
			if id%3 == s.id%3 && r.partition == 0 {
				other.side = 1
			}
		}
	default:
		s.isHidden = m.random.IntN(4) == 0
	}
}

func (m *model) requestBarriers(ctx context.Context, coordinator *Coordinator) {
	for ctx.Err() == nil {
		m.mu.Lock()
		hint, delay := &protocol.Replica{StoreId: m.drawStore().id, Address: "address"}, m.drawDelay(20*time.Millisecond)
		m.mu.Unlock()
		time.Sleep(delay)
		start := time.Now()
		response, err := coordinator.ServeRequest(ctx, &protocol.TakeBarrierRequest{TableGroupIds: []uint32{0, 1}, Stores: []*protocol.Replica{hint}})
		if synctest.Wait(); err == nil && response.Timestamp != 0 {
			m.barriers = append(m.barriers, modelEntry{timestamp: response.Timestamp, proposalTime: start, commitTime: time.Now()})
		}
	}
}

// checkBarriers fails unless each barrier has an instant that follows the start of every commit
// at or below its timestamp, and precedes the end of every other.
func (m *model) checkBarriers() error {
	for _, barrier := range m.barriers {
		earliest, latest := barrier.proposalTime, barrier.commitTime
		for _, commit := range m.commits {
			if commit.timestamp <= barrier.timestamp && commit.proposalTime.After(earliest) {
				earliest = commit.proposalTime
			} else if commit.timestamp > barrier.timestamp && commit.commitTime.Before(latest) {
				latest = commit.commitTime
			}
		}
		if earliest.After(latest) {
			return fmt.Errorf("the barrier at timestamp %d reverses two operations that are %v apart", barrier.timestamp, earliest.Sub(latest))
		}
	}
	return nil
}

func runModel(t *testing.T, seed uint64, omittedRule string) *model {
	m := newModel(seed, omittedRule)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		coordinator := NewCoordinator(m.sendRound)
		go coordinator.Run(ctx)
		time.AfterFunc(time.Millisecond/2, func() { m.requestBarriers(ctx, coordinator) })
		m.mu.Lock()
		m.stores[1].replicas[0].startCampaign()
		m.stores[4].replicas[1].startCampaign()
		m.mu.Unlock()
		for range 1000 {
			time.Sleep(time.Millisecond)
			m.mu.Lock()
			m.injectEvent()
			m.mu.Unlock()
		}
		cancel()
		time.Sleep(time.Minute)
	})
	return m
}

func TestModelBarriersAreStrict(t *testing.T) {
	var barrierCount, commitCount uint64
	for seed := range *seedCount {
		m := runModel(t, seed, "")
		require.NoError(t, m.checkBarriers(), "seed %d", seed)
		barrierCount, commitCount = barrierCount+uint64(len(m.barriers)), commitCount+uint64(len(m.commits))
	}
	t.Logf("%d barriers beside %d commits", barrierCount, commitCount)
	require.Greater(t, barrierCount, 2**seedCount)
}

func TestModelFindsEachOmittedRule(t *testing.T) {
	// Each search starts at a seed that has shown the violation.
	for rule, firstSeed := range map[string]uint64{
		"raise-clock":      3,
		"coverage":         36,
		"watch-appends":    2,
		"check-round":      2,
		"report-expiry":    16,
		"pause":            0,
		"report-new-watch": 2,
		"confirm-term":     2827,
	} {
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			for seed := firstSeed; seed < firstSeed+5000; seed++ {
				if err := runModel(t, seed, rule).checkBarriers(); err != nil {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			t.Error("no schedule shows a violation")
		})
	}
}
