package simulation

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// fault injects one kind of failure, and returns after it has undone it.
type fault struct {
	name   string
	inject func(*injector)
}

var allFaults = []fault{
	{"kill", (*injector).killProcess},
	{"power-loss", (*injector).cutPower},
	{"total-power-loss", (*injector).cutAllPower},
	{"restart", (*injector).restartGracefully},
	{"pause", (*injector).pauseProcess},
	{"isolation", (*injector).isolateServer},
	{"partition", (*injector).partitionNetwork},
	{"one-way-cut", (*injector).cutOneWay},
	{"reset", (*injector).resetConnections},
	{"unreliable-network", (*injector).degradeNetwork},
	{"clock-jump", (*injector).jumpClock},
	{"slow-disk", (*injector).slowDisk},
	{"full-disk", (*injector).fillDisk},
	{"sync-error", (*injector).failSyncs},
	{"old-disk", (*injector).rollBackDisk},
	soleVoterDiskFault,
	{"old-marker", (*injector).returnToOldMarker},
	{"old-tables", (*injector).rollBackTables},
	{"total-kill", (*injector).killAllProcesses},
	{"empty-disk", (*injector).eraseDisk},
	{"damaged-disk", (*injector).damageDisk},
	{"cloned-disk", (*injector).runClone},
	{"zone-outage", (*injector).stopZone},
	{"zone-cut", (*injector).cutZones},
	{"crash-loop", (*injector).crashRepeatedly},
	{"reboot-beside-dead-store", (*injector).rebootBesideDeadStore},
	{"packet-loss", (*injector).losePackets},
}

// injector holds the state that concurrent faults share.
type injector struct {
	*cluster
	conditions simnet.Conditions // Without faults.
	isBusy     map[string]bool   // By node name: a process or disk fault is in progress.
	// dataLosses holds, by role, the node that has lost synced data. A second loss
	// before the first is repaired could exceed what three replicas tolerate.
	dataLosses map[string]*node
	// hasSoleVoters is set until every partition has grown from one replica to all of them.
	hasSoleVoters bool
}

// sleepDuringFault favors short faults, and sometimes outlasts the dead-store timeout.
func sleepDuringFault() {
	time.Sleep(rand.N(chooseOne(100*time.Millisecond, time.Second, 3*time.Second, 3*time.Second, 10*time.Second)))
}

func holdFault(undo func()) {
	sleepDuringFault()
	undo()
}

// withNode runs inject on a random idle node of candidates.
func (j *injector) withNode(candidates []*node, inject func(*node)) {
	if n := chooseOne(candidates...); !j.isBusy[n.name] {
		j.isBusy[n.name] = true
		inject(n)
		j.isBusy[n.name] = false
	}
}

// withDataLoss is withNode for a fault that destroys synced data.
func (j *injector) withDataLoss(inject func(*node)) {
	j.withDataLossAmong(j.listWeightedServers(), inject)
}

func (j *injector) withDataLossAmong(candidates []*node, inject func(*node)) {
	j.withNode(candidates, func(n *node) {
		role := strings.TrimRight(n.name, "0123456789")
		isTolerated := role == "store" && !j.mayDemoteVoters() || role == "controller" && len(j.controllers) > 1
		if role == "store" && j.dataLosses[role] != nil && j.options.settings.ReplicationFactor == 5 && !j.hasShortDeadTimeout() {
			role = "second store"
		}
		if isTolerated && !j.hasSoleVoters && j.dataLosses[role] == nil {
			j.dataLosses[role] = n
			j.counts["data-losses"]++
			inject(n)
		}
	})
}

// mayDemoteVoters reports whether the controller may reduce a partition's
// voters, which it does for a dead store when there is no spare one. Losing a
// disk would then be the second failure of that partition.
func (j *injector) mayDemoteVoters() bool {
	return len(j.stores) <= int(j.options.settings.ReplicationFactor) && j.hasShortDeadTimeout()
}

func (j *injector) hasShortDeadTimeout() bool {
	return time.Duration(j.options.settings.StoreDeadTimeoutNanoseconds) < faultPeriod
}

func (j *injector) listWeightedServers() []*node { return slices.Concat(j.listServers(), j.stores) }
func (j *injector) listWeightedNodes() []*node   { return slices.Concat(j.listNodes(), j.stores) }

func (j *injector) killProcess() {
	j.withNode(j.listWeightedNodes(), func(n *node) {
		n.kill()
		holdFault(n.start)
	})
}

func (j *injector) cutPower() {
	j.withNode(j.listWeightedNodes(), func(n *node) { holdFault(n.cutPower()) })
}

func (j *injector) cutAllPower() {
	survivalRate := drawSurvivalRate()
	j.interruptMany(func(n *node) func() { return n.cutPowerKeeping(survivalRate) })
}

// interruptMany stops the stores, the controllers or all nodes at once, and restores them one by one.
func (j *injector) interruptMany(interrupt func(*node) (restore func())) {
	var restores []func()
	for _, n := range chooseOne(j.stores, j.controllers, j.listNodes()) {
		if !j.isBusy[n.name] {
			j.isBusy[n.name] = true
			restores = append(restores, combineFunctions(interrupt(n), func() { j.isBusy[n.name] = false }))
		}
	}
	for _, index := range rand.Perm(len(restores)) {
		time.Sleep(rand.N(300 * time.Millisecond))
		restores[index]()
	}
}

func (j *injector) restartGracefully() {
	j.withNode(j.listWeightedNodes(), func(n *node) {
		n.stopGracefully()
		holdFault(n.start)
	})
}

func (j *injector) pauseProcess() {
	j.withNode(j.listWeightedNodes(), func(n *node) { holdFault(n.pause()) })
}

// isolateServer leaves the server reachable for routers, which a deposed leader could mislead.
func (j *injector) isolateServer() {
	holdFault(j.cut([]*node{chooseOne(j.listWeightedServers()...)}, j.listServers()))
}

func (j *injector) drawSides() (left, right []*node) {
	for _, n := range j.listNodes() {
		switch rand.IntN(5) {
		case 0, 1:
			left = append(left, n)
		case 2, 3:
			right = append(right, n)
		}
	}
	return left, right
}

func (j *injector) partitionNetwork() { holdFault(j.cut(j.drawSides())) }

func (j *injector) cutOneWay() {
	left, right := j.drawSides()
	single := []*node{chooseOne(j.listWeightedNodes()...)}
	sides := chooseOne([2][]*node{left, right}, [2][]*node{single, j.listNodes()}, [2][]*node{j.listNodes(), single}, [2][]*node{j.stores, j.routers})
	holdFault(j.cluster.cutOneWay(sides[0], sides[1]))
}

func (j *injector) resetConnections() {
	for range 1 + rand.IntN(20) {
		j.network.ResetConnections(chooseOne(j.listNodes()...).name)
		time.Sleep(rand.N(100 * time.Millisecond))
	}
}

func (j *injector) degradeNetwork() {
	conditions := simnet.Conditions{
		Delay:       chooseOne(j.conditions.Delay, 20*time.Millisecond),
		ReorderRate: chooseOne(0, 0.02, 0.2), ReorderDelay: chooseOne(5*time.Millisecond, 200*time.Millisecond, 3*time.Second),
		DuplicateRate: chooseOne(0, 0.02, 0.3), LossRate: chooseOne(0, 0.02, 0.2),
	}
	logf("set the network conditions %+v", conditions)
	j.network.SetConditions(conditions)
	sleepDuringFault()
	logf("restore the network conditions")
	j.network.SetConditions(j.conditions)
}

func (j *injector) jumpClock() {
	n := chooseOne(j.listNodes()...)
	offset := chooseOne[time.Duration](-1, 1) * rand.N(chooseOne(time.Second, time.Minute, 48*time.Hour))
	logf("move the clock of %s by %v", n.name, offset)
	n.clockOffset, j.hadWrongClock = n.clockOffset+offset, true
	sleepDuringFault()
	logf("move the clock of %s back", n.name)
	n.clockOffset -= offset
}

func (n *node) holdDiskFaults(faults simdisk.Faults) {
	normal := n.diskFaults
	faults.SyncDelay += normal.SyncDelay
	logf("set the disk faults of %s to %+v", n.name, faults)
	n.setDiskFaults(faults)
	sleepDuringFault()
	logf("end the disk faults of %s", n.name)
	n.setDiskFaults(normal)
}

func (j *injector) slowDisk() {
	j.withNode(j.listWeightedServers(), func(n *node) {
		n.holdDiskFaults(simdisk.Faults{SyncDelay: chooseOne(20*time.Millisecond, 300*time.Millisecond, 2*time.Second)})
	})
}

func (j *injector) fillDisk() {
	j.withNode(j.listWeightedServers(), func(n *node) { n.holdDiskFaults(simdisk.Faults{IsFull: true}) })
}

func (j *injector) failSyncs() {
	j.withNode(j.listWeightedServers(), func(n *node) { n.holdDiskFaults(simdisk.Faults{SyncErrorRate: chooseOne(0.01, 0.1, 1)}) })
}

func (j *injector) rollBackDisk() {
	j.withDataLoss(func(n *node) {
		logf("copy the disk of %s", n.name)
		oldDisk := n.disk.CloneAfterPowerLoss(0)
		sleepDuringFault()
		n.restoreDisk(oldDisk)
		holdFault(n.start)
	})
}

func (j *injector) eraseDisk() {
	j.withDataLoss(func(n *node) {
		n.kill()
		logf("erase the disk of %s", n.name)
		n.replaceDisk(simdisk.New())
		holdFault(n.start)
	})
}

func (j *injector) damageDisk() {
	j.withDataLoss(func(n *node) {
		if rand.IntN(2) == 0 {
			n.kill()
		}
		n.damageFile(chooseOne("", ".sst", ".segment"))
		holdFault(n.start)
	})
}

func (n *node) damageFile(suffix string) {
	shouldTruncate := rand.IntN(4) == 0
	n.isDamaged = true
	path := n.disk.Damage(func(path string) bool { return strings.HasSuffix(path, suffix) }, shouldTruncate)
	logf("damage %q on %s, truncate = %t", path, n.name, shouldTruncate)
}

// runClone starts a copy of a server, with the same identity and advertised
// address, beside the original. The copy can send but is never dialed.
func (j *injector) runClone() {
	j.withNode(j.listWeightedServers(), func(original *node) {
		clone := j.createNode("clone-of-"+original.name, original.main)
		clone.address, clone.zone = original.address, original.zone
		clone.replaceDisk(original.disk.CloneAfterPowerLoss(0))
		// A copy without a usable identity would be a second machine that claims the
		// address, and a copy of a sole controller would be a quorum by itself.
		isSoleController := len(j.controllers) == 1 && original == j.controllers[0]
		if original.checkReady() == nil && !original.isDamaged && !isSoleController {
			clone.start()
			holdFault(clone.kill)
		}
	})
}
