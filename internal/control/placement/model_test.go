package placement

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/hotspot"
)

const (
	modelGroupID  = hashvector.FirstUserGroupID
	roundInterval = 250 * time.Millisecond
)

// model is a cluster without Raft or disks. It executes operators after a delay,
// checks that each is valid, and measures requests with real trackers.
type model struct {
	t       testing.TB
	planner *Planner
	random  *rand.Rand
	layout  *protocol.KeyLayout
	cluster Cluster
	// partitions is parallel to cluster.Partitions.
	partitions []*modelPartition
	// endTimes is parallel to cluster.Operators.
	endTimes        []time.Time
	nextPartitionID uint64
	// copyBytesPerSecond is the speed of one snapshot.
	copyBytesPerSecond float64
	// sendRequests records one round of traffic. If nil, the reported loads are
	// left as the test set them.
	sendRequests func()
	requestBytes int
	// interval is the duration of the current round.
	interval time.Duration
	// backgroundLoad is reported for a partition without requests.
	backgroundLoad *protocol.PartitionLoad
	// sellerBytes, if not nil, is indexed by seller and determines all sizes.
	sellerBytes []uint64
	// minReplicaCount, unless zero, is the lowest replication factor that setReplicaCount has replaced or set.
	minReplicaCount int
	// shouldFail makes an operator end without effect. It may be nil.
	shouldFail func(Operator) bool

	lastPlan     Plan
	slowestRound time.Duration
	copiedBytes  float64
	// started lists every operator since the last call of takeOperators.
	started []Operator
}

type modelPartition struct {
	tracker *hotspot.Tracker
	// offeredLoad counts the current round's requests, per second.
	offeredLoad load
}

type modelOptions struct {
	storeCount, zoneCount, storesPerMachine   int
	replicaCount, partitionCount, columnCount int
	config                                    Config
	seed                                      uint64
}

func newModel(t testing.TB, options modelOptions) *model {
	t.Helper()
	m := &model{
		t: t, planner: NewPlanner(options.config), random: rand.New(rand.NewPCG(options.seed, 1)),
		layout: hashvector.NewLayout(cmp.Or(options.columnCount, 2)), nextPartitionID: 100, copyBytesPerSecond: 100e6,
	}
	group := Group{
		ReplicaCount:          cmp.Or(options.replicaCount, 3),
		InitialPartitionCount: cmp.Or(options.partitionCount, GetDefaultPartitionCount(options.storeCount)),
	}
	m.cluster = Cluster{Now: time.Unix(1e9, 0), Groups: map[uint32]Group{modelGroupID: group}}
	for index := range options.storeCount {
		machineIndex := index / max(1, options.storesPerMachine)
		m.addStore(fmt.Sprint("zone", machineIndex%max(1, options.zoneCount)), fmt.Sprint("machine", machineIndex))
	}
	initial, err := PlaceGroup(&m.cluster, modelGroupID, m.layout, group)
	if err != nil {
		t.Fatal(err)
	}
	for _, p := range initial {
		descriptor := &protocol.Descriptor{PartitionId: m.allocatePartitionID(), Generation: 1, Start: p.Start, End: p.End, Layout: m.layout}
		setMembership(descriptor, p.StoreIDs, nil)
		m.cluster.Partitions = append(m.cluster.Partitions, Partition{Route: &protocol.Route{Partition: descriptor, LeaderStoreId: p.StoreIDs[0]}})
		m.partitions = append(m.partitions, m.newPartition())
	}
	return m
}

func (m *model) addStore(zone, machine string) {
	m.cluster.Stores = append(m.cluster.Stores, Store{ID: uint64(len(m.cluster.Stores) + 1), Zone: zone, Machine: machine})
}

func (m *model) getStore(storeID uint64) *Store {
	return &m.cluster.Stores[storeID-1]
}

func (m *model) allocatePartitionID() uint64 {
	m.nextPartitionID++
	return m.nextPartitionID
}

func (m *model) newPartition() *modelPartition {
	tracker := hotspot.NewTracker(m.layout)
	tracker.Report(m.cluster.Now)
	return &modelPartition{tracker: tracker}
}

func setMembership(descriptor *protocol.Descriptor, voters, learners []uint64) {
	descriptor.Replicas = nil
	for _, storeID := range voters {
		descriptor.Replicas = append(descriptor.Replicas, &protocol.Replica{StoreId: storeID})
	}
	for _, storeID := range learners {
		descriptor.Replicas = append(descriptor.Replicas, &protocol.Replica{StoreId: storeID, Role: protocol.ReplicaRole_ROLE_LEARNER})
	}
}

// makeKey returns the hash vector of the given leading column values.
func (m *model) makeKey(values ...uint64) []byte {
	key := hashvector.AppendGroupPrefix(make([]byte, 0, 48), modelGroupID)
	for index, value := range values[:min(len(values), int(m.layout.ColumnCount))] {
		key = hashvector.AppendHash(key, m.layout, index, hashvector.HashColumn(binary.BigEndian.AppendUint64(nil, value)))
	}
	return key
}

func (m *model) findPartitionIndex(key []byte) int {
	return sort.Search(len(m.cluster.Partitions), func(index int) bool {
		return bytes.Compare(m.cluster.Partitions[index].Route.Partition.End, key) > 0
	})
}

func (m *model) sendRequest(key []byte, isWrite bool) {
	p := m.partitions[m.findPartitionIndex(key)]
	p.tracker.Record(key, isWrite, m.requestBytes)
	if isWrite {
		p.offeredLoad.write += 1 / m.interval.Seconds()
	} else {
		p.offeredLoad.read += hotspot.ReadCost / m.interval.Seconds()
	}
}

func (m *model) runRound() {
	m.t.Helper()
	m.runRoundAfter(roundInterval)
}

// runRoundAfter advances the clock, sends traffic, ends operators and plans.
func (m *model) runRoundAfter(interval time.Duration) {
	m.t.Helper()
	m.cluster.Now, m.interval = m.cluster.Now.Add(interval), interval
	if m.sendRequests != nil {
		for _, p := range m.partitions {
			p.offeredLoad = convertLoad(m.backgroundLoad)
		}
		m.sendRequests()
		for index, p := range m.partitions {
			m.cluster.Partitions[index].Load = cmp.Or(p.tracker.Report(m.cluster.Now), m.backgroundLoad)
		}
	}
	m.endOperators()
	m.electLeaders()
	if m.sellerBytes != nil {
		m.reportSellerSizes()
	}
	start := time.Now()
	m.lastPlan = m.planner.PlanRound(&m.cluster)
	m.slowestRound = max(m.slowestRound, time.Since(start))
	for _, partitionID := range m.lastPlan.Cancellations {
		m.cancelMove(partitionID)
	}
	for _, released := range m.lastPlan.ReleasedPins {
		m.cluster.Pins = slices.DeleteFunc(m.cluster.Pins, func(pin Pin) bool { return bytes.Equal(pin.Start, released.Start) })
	}
	m.startOperators(m.lastPlan.Operators)
}

func (m *model) runFor(duration time.Duration) {
	m.t.Helper()
	for range duration / roundInterval {
		m.runRound()
	}
}

// runUntil returns how long it took for isDone to hold, and fails after timeout.
func (m *model) runUntil(timeout time.Duration, description string, isDone func() bool) time.Duration {
	m.t.Helper()
	for elapsed := time.Duration(0); elapsed <= timeout; elapsed += roundInterval {
		if isDone() {
			return elapsed
		}
		m.runRound()
	}
	m.t.Fatalf("timeout of %v waiting until %s; %d partitions, store loads %.0f, last operators:%s",
		timeout, description, len(m.partitions), m.getStoreLoads(), formatOperators(m.started[max(0, len(m.started)-8):]))
	return 0
}

// runUntilQuiet returns the time until the last operator before quietDuration
// without any.
func (m *model) runUntilQuiet(timeout, quietDuration time.Duration) time.Duration {
	m.t.Helper()
	lastBusyTime := m.cluster.Now
	return m.runUntil(timeout+quietDuration, "no operator runs", func() bool {
		if len(m.cluster.Operators) > 0 {
			lastBusyTime = m.cluster.Now
		}
		return m.cluster.Now.Sub(lastBusyTime) >= quietDuration
	}) - quietDuration
}

// takeOperators returns the operators started since the previous call.
func (m *model) takeOperators() []Operator {
	operators := m.started
	m.started = nil
	return operators
}

func countOperators(operators []Operator, kind Kind) int {
	return len(slices.DeleteFunc(slices.Clone(operators), func(operator Operator) bool { return operator.Kind != kind }))
}

func formatOperators(operators []Operator) string {
	var text strings.Builder
	for _, operator := range operators {
		fmt.Fprintf(&text, "\n%v of partition %d from %v to %v: %s", operator.Kind, operator.Partition.PartitionId,
			listVoters(operator.Partition), operator.Voters, operator.Reason)
	}
	return text.String()
}

// electLeaders replaces each leader whose store is not up.
func (m *model) electLeaders() {
	if !slices.ContainsFunc(m.cluster.Stores, func(s Store) bool { return s.State != StoreUp }) {
		return
	}
	for index, p := range m.cluster.Partitions {
		for _, replica := range p.Route.Partition.Replicas {
			if m.getStore(p.Route.LeaderStoreId).State != StoreUp && replica.IsNewVoter() && m.getStore(replica.StoreId).State == StoreUp {
				m.cluster.Partitions[index].Route = &protocol.Route{Partition: p.Route.Partition, LeaderStoreId: replica.StoreId}
			}
		}
	}
}
