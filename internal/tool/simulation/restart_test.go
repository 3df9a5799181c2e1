package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// restartTimeout is the promised time from a start to the first answer.
const restartTimeout = 2 * time.Second

// moveToAnotherMachine restarts n without its marker. The returned function stops it, and puts
// back that marker together with the disk that matches it.
func (n *node) moveToAnotherMachine() (moveBack func()) {
	n.kill()
	oldDisk, oldMemory := n.disk.CloneAfterPowerLoss(1), n.memory
	logf("move the disk of %s to another machine", n.name)
	n.memory = nil
	n.start()
	return func() {
		n.restoreDisk(oldDisk)
		n.memory = oldMemory
	}
}

func (j *injector) returnToOldMarker() {
	j.withDataLoss(func(n *node) {
		holdFault(n.moveToAnotherMachine())
		holdFault(n.start)
	})
}

func (j *injector) rollBackTables() {
	j.withDataLoss(func(n *node) {
		if n.checkReady() != nil { // It may have no tables yet.
			return
		}
		oldDisk := n.disk.CloneAfterPowerLoss(0)
		holdFault(n.kill)
		logf("restore the old tables of %s", n.name)
		n.restoreTables(oldDisk)
		holdFault(n.start)
	})
}

func (j *injector) killAllProcesses() {
	j.interruptMany(func(n *node) func() {
		n.kill()
		return n.start
	})
}

// requireWithin runs action, which must end in timeout.
func requireWithin(description string, timeout time.Duration, action func()) {
	start := time.Now()
	action()
	elapsed := time.Since(start)
	if logf("%s took %v", description, elapsed); elapsed > timeout {
		failf("%s took %v, expected at most %v", description, elapsed, timeout)
	}
}

func (c *cluster) createDatabase() (name string) {
	ctx, cancel := context.WithTimeout(context.Background(), stepTimeout)
	defer cancel()
	database := &protocol.Database{Name: fmt.Sprint("database", rand.Uint32())}
	requireSuccess("create a database", c.control.ChangeSchema(ctx, &protocol.ChangeSchemaRequest{
		Operation: &protocol.ChangeSchemaRequest_CreateDatabase{CreateDatabase: database},
	}))
	return database.Name
}

func stopProcess(n *node) { chooseOne(n.kill, n.stopGracefully)() }

// The split is not flushed, so the child returns only by a replay of its parent's log.
func TestStoresRestartWhileAPeerIsDown(t *testing.T) {
	runScenario(t, 2, func(o *clusterOptions) { o.storeConfig.LogFlushBytes = 1 << 30 }, func(s *scenario) {
		restore := s.getStore(3).cutPower()
		s.splitAtWatchedRow()
		for range 6 {
			n := s.getStore(chooseOne[uint64](1, 2))
			stopProcess(n)
			time.Sleep(rand.N(3 * time.Second))
			n.start()
			requireWithin("a write after the restart", restartTimeout, s.writeWatchedRow)
		}
		restore()
	})
}

func TestControllersRestartWhileAPeerIsDown(t *testing.T) {
	runWithControllers(t, 2, nil, func(s *scenario) {
		s.controllers[2].kill()
		for range 4 {
			n := s.controllers[rand.IntN(2)]
			stopProcess(n)
			time.Sleep(rand.N(3 * time.Second))
			n.start()
			requireWithin("DDL after the restart", restartTimeout, func() { s.createDatabase() })
		}
	})
}

func TestClusterRestartsWithoutOneStoreAndOneController(t *testing.T) {
	runWithControllers(t, 2, nil, func(s *scenario) {
		missingStore, missingController := chooseOne(s.stores...), chooseOne(s.controllers...)
		for _, n := range s.listNodes() {
			n.kill()
		}
		for _, n := range s.listNodes() {
			if n != missingStore && n != missingController {
				n.start()
			}
		}
		requireWithin("serving everything", 5*time.Second, func() {
			s.workloads.requireProgress()
			s.createDatabase()
		})
		s.router = s.routers[0].current.router
	})
}

// runFalseMarker commits a write on stores 1 and 2 only, lets undo roll store 1 back, and cuts off
// store 2. Stores 1 and 3 must not serve, however often store 1 restarts.
func runFalseMarker(t *testing.T, prepare func(*scenario) (undo func())) {
	runScenario(t, 1, nil, func(s *scenario) {
		first, undo := s.getStore(1), prepare(s)
		waitUntil("recover store 1", stepTimeout, first.checkReady)
		healThird := s.isolate(s.getStore(3))
		s.writeWatchedRow()
		s.outrunLog()
		healSecond := s.isolate(s.getStore(2))
		first.kill()
		undo()
		s.network.ResetConnections("store3") // The writes in flight must not arrive later.
		healThird()
		for range 3 {
			first.start()
			s.readDirectly(3*time.Second, 1, 3)
			stopProcess(first)
		}
		healSecond()
	})
}

func TestRolledBackDiskIsNotTrustedAfterASecondRestart(t *testing.T) {
	runFalseMarker(t, func(s *scenario) func() {
		oldDisk := s.getStore(1).disk.CloneAfterPowerLoss(0)
		return func() { s.getStore(1).restoreDisk(oldDisk) }
	})
}

func TestDiskThatRanElsewhereIsNotTrustedByItsOldMarker(t *testing.T) {
	runFalseMarker(t, func(s *scenario) func() { return s.getStore(1).moveToAnotherMachine() })
}

func TestCurrentLogWithOldTablesIsNotTrusted(t *testing.T) {
	runFalseMarker(t, func(s *scenario) func() {
		oldDisk := s.getStore(1).disk.CloneAfterPowerLoss(0)
		return func() { s.getStore(1).restoreTables(oldDisk) }
	})
}

// Recovery cannot tell a log that lacks its last records from one that a crash has cut short.
func TestSoleCopyBehindItsMarkerStops(t *testing.T) {
	configure := func(o *clusterOptions) { o.storeCount, o.settings.ReplicationFactor = 1, 1 }
	runWithControllers(t, 1, configure, func(s *scenario) {
		n := s.getStore(1)
		oldDisk := n.disk.CloneAfterPowerLoss(0)
		s.writeWatchedRow()
		currentDisk := n.disk
		n.restoreDisk(oldDisk)
		for range 2 {
			n.start()
			s.readDirectly(3*time.Second, 1)
			n.kill()
		}
		n.replaceDisk(currentDisk)
	})
}

// rebootWithout reboots every machine but the missing ones, which stay off until restore is called.
func (c *cluster) rebootWithout(missing ...*node) (restore func()) {
	var restores, missingRestores []func()
	for _, n := range c.listNodes() {
		if slices.Contains(missing, n) {
			missingRestores = append(missingRestores, n.cutPower())
		} else {
			restores = append(restores, n.cutPower())
		}
	}
	combineFunctions(restores...)()
	return combineFunctions(missingRestores...)
}

// Only controllers 1 and 3 had the last change. The first has lost it and the third is missing.
func TestRoutersStartAfterAPowerLossWithoutOneController(t *testing.T) {
	runWithControllers(t, 2, func(o *clusterOptions) { o.partitionCount = 4 }, func(s *scenario) {
		first := s.controllers[0]
		oldDisk := first.disk.CloneAfterPowerLoss(0)
		s.controllers[1].kill()
		name := s.createDatabase()
		first.restoreDisk(oldDisk)
		restore := s.rebootWithout(s.controllers[2])
		requireWithin("serving all rows", 10*time.Second, s.workloads.requireProgress)
		s.router = s.routers[0].current.router
		isCreated := func(database *protocol.Database) bool { return database.Name == name }
		if !slices.ContainsFunc(s.router.watcher.Get().Catalog.Databases, isCreated) {
			failf("the router's catalog lacks %s, whose creation was acknowledged", name)
		}
		restore()
	})
}
