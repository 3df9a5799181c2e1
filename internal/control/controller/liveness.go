package controller

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const (
	// firstHeartbeatTimeout is how long a running store may take to find a new leader.
	firstHeartbeatTimeout = 4 * time.Second
	// firstReportTimeout is how long the full reports of all stores may take after that.
	firstReportTimeout = 10 * time.Second
	// routerDownTimeout is a little over two report intervals of an idle router.
	routerDownTimeout = 7 * time.Second
	// downRouterRetention ends the listing of a router. It has no data, and may never return.
	downRouterRetention = time.Hour
	// downProbeCount is the number of consecutive unanswered probes after which a controller is down.
	downProbeCount = 2
)

// isCollectingReports reports whether a new leader has yet to hear from a store that may be
// running. Until then its counts of leaderless partitions mean nothing. The caller holds mu.
func (t *storeTable) isCollectingReports(servingSince time.Time) bool {
	age := time.Since(servingSince)
	for _, state := range t.byID {
		isAwaited := age < firstHeartbeatTimeout || state.isRunning() && age < firstReportTimeout
		if isAwaited && !isLost(state.record) && state.fullReportTime.IsZero() {
			return true
		}
	}
	return false
}

type nodeCondition int

const (
	nodeUnknown nodeCondition = iota // The leader has not listened for long enough.
	nodeUp
	nodeDown
)

// classifySilence returns the condition of a node that was last heard at heardTime, which may be zero.
func classifySilence(heardTime, listeningSince time.Time, timeout time.Duration) nodeCondition {
	switch {
	case time.Since(heardTime) < timeout:
		return nodeUp
	case heardTime.Before(listeningSince) && time.Since(listeningSince) < max(timeout, firstHeartbeatTimeout):
		return nodeUnknown
	default:
		return nodeDown
	}
}

// livenessTable turns observations of nodes into events. It has a record for each node, so that a
// new leader notices a router that died during the election and repeats no event.
type livenessTable struct {
	nodes map[string]*protocol.NodeLiveness // By name. The messages are immutable.
	// The fields below belong to the current round.
	isObserved map[string]bool
	writes     []recordWrite
	events     []*protocol.ClusterEvent
}

func newLivenessTable() *livenessTable {
	return &livenessTable{nodes: map[string]*protocol.NodeLiveness{}, isObserved: map[string]bool{}}
}

func newNode(kind, address string) *protocol.NodeLiveness {
	return &protocol.NodeLiveness{Kind: kind, Address: address, Name: kind + " " + address}
}

func newStoreNode(storeID uint64, address string) *protocol.NodeLiveness {
	name := fmt.Sprintf("store %d at %s", storeID, address)
	return &protocol.NodeLiveness{Kind: "store", Address: address, Name: name}
}

func (t *livenessTable) isDown(node *protocol.NodeLiveness) bool {
	return t.nodes[node.Name].GetDownUnixNanoseconds() != 0
}

// observeNode records the condition of node, and returns for how long it has been down.
func (t *livenessTable) observeNode(
	node *protocol.NodeLiveness, condition nodeCondition, now time.Time,
) time.Duration {
	t.isObserved[node.Name] = true
	previous := t.nodes[node.Name]
	switch downTime := previous.GetDownUnixNanoseconds(); {
	case condition == nodeDown && downTime == 0:
		node.DownUnixNanoseconds = now.UnixNano()
		t.addEvent(node, "is down")
	case condition == nodeUp && downTime != 0:
		t.addEvent(node, "is up again")
	case downTime != 0:
		return now.Sub(time.Unix(0, downTime))
	case previous != nil:
		return 0
	}
	t.nodes[node.Name] = node
	t.writes = append(t.writes, recordWrite{newKey(livenessTag, []byte(node.Name)...), node})
	return 0
}

func (t *livenessTable) observeRouters(reports *routerReports, listeningSince, now time.Time) {
	routers := reports.listRouters()
	for _, address := range slices.Sorted(maps.Keys(routers)) {
		node, state := newNode("router", address), routers[address]
		condition := classifySilence(state.reportTime, listeningSince, routerDownTimeout)
		if state.hasStopped {
			t.addEvent(node, "was stopped")
		}
		if state.hasStopped || t.observeNode(node, condition, now) > downRouterRetention {
			reports.removeRouter(address, state)
		}
	}
}

func (t *livenessTable) addEvent(node *protocol.NodeLiveness, outcome string) {
	t.events = append(t.events, &protocol.ClusterEvent{Kind: node.Kind, Description: node.Name + " " + outcome})
}

// endRound deletes the nodes that the round did not observe, and returns its results.
func (t *livenessTable) endRound() (
	downNodes []*protocol.NodeLiveness, writes []recordWrite, events []*protocol.ClusterEvent,
) {
	writes, events, t.writes, t.events = t.writes, t.events, nil, nil
	for _, name := range slices.Sorted(maps.Keys(t.nodes)) {
		if !t.isObserved[name] {
			delete(t.nodes, name)
			writes = append(writes, recordWrite{key: newKey(livenessTag, []byte(name)...)})
		} else if node := t.nodes[name]; node.DownUnixNanoseconds != 0 {
			downNodes = append(downNodes, node)
		}
	}
	clear(t.isObserved)
	return downNodes, writes, events
}
