package simulation

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
)

const (
	// formationPeriod covers the growth of the controller group from one member to three.
	formationPeriod = 300 * time.Millisecond
	// growthPeriod is how long a random run that starts with one replica has sole voters under faults.
	growthPeriod = 4 * time.Second
)

var soleVoterDiskFault = fault{"sole-voter-disk", (*injector).restoreEarlyDisk}

// copyDiskWithin sets earlyDisk at a random time in period.
func (n *node) copyDiskWithin(period time.Duration) {
	time.Sleep(rand.N(period))
	logf("copy the disk of %s", n.name)
	disk := n.disk.CloneAfterPowerLoss(0)
	if _, err := disk.Stat(dataDirectory + "/identity.json"); err != nil { // An empty disk is another fault.
		n.copyDiskWithin(10 * time.Millisecond)
		return
	}
	n.earlyDisk = disk
}

// restoreDisk kills the process and puts back a copy of its disk.
func (n *node) restoreDisk(oldDisk *simdisk.Disk) {
	n.kill()
	logf("restore the old disk of %s", n.name)
	n.replaceDisk(oldDisk)
}

func (j *injector) restoreEarlyDisk() {
	candidates := slices.DeleteFunc(j.listServers(), func(n *node) bool { return n.earlyDisk == nil })
	if len(candidates) == 0 {
		return
	}
	j.withDataLossAmong(candidates, func(n *node) {
		j.counts["sole-voter-disks"]++
		n.restoreDisk(n.earlyDisk)
		holdFault(n.start)
	})
}

func (c *cluster) changeSettings(settings *protocol.ClusterSettings) {
	logf("set the replication factor to %d", settings.ReplicationFactor)
	c.options.settings = settings
	waitUntil("change the settings", recoveryTimeout, func() error {
		ctx, cancel := newCallContext()
		defer cancel()
		return c.control.SetSettings(ctx, settings)
	})
}

// growUnderFaults takes a cluster from one replica to settings, and copies each store's disk
// on the way. The faults lose no synced data meanwhile, since there is no second copy.
func (j *injector) growUnderFaults(settings *protocol.ClusterSettings, faults []fault) {
	for _, n := range j.stores {
		go n.copyDiskWithin(growthPeriod)
	}
	changed := make(chan struct{})
	time.AfterFunc(rand.N(growthPeriod), func() {
		j.changeSettings(settings)
		close(changed)
	})
	j.injectFaults(faults, growthPeriod)
	<-changed
	waitUntil("add the replicas", recoveryTimeout, j.checkReplication)
	j.hasSoleVoters = false
	for _, n := range j.listServers() {
		n.bootCount = 1 // These reboots justify no action of the operator.
	}
}

// runWithControllers is runScenario for a cluster whose controllers keep running and place the replicas.
func runWithControllers(t *testing.T, quickSeedCount uint64, configure func(*clusterOptions), script func(*scenario)) {
	t.Parallel()
	runSeeds(t, quickSeedCount, func() {
		options := newDefaultOptions()
		if configure != nil {
			configure(&options)
		}
		s := newScenario(options)
		s.writeWatchedRow()
		s.runScript(script)
	})
}

// waitForVoters waits until the first partition's leader has voterCount voters, and returns its store.
func (s *scenario) waitForVoters(voterCount int) (leader *node) {
	waitFor("reach "+strconv.Itoa(voterCount)+" voters", func() bool {
		route := s.findLeader(s.parentID)
		if route == nil || route.Partition.IsJoint() || len(route.Partition.ListVoterStoreIDs()) != voterCount {
			return false
		}
		leader = s.stores[slices.IndexFunc(s.stores, func(n *node) bool {
			return n.address == route.Partition.FindReplicaOnStore(route.LeaderStoreId).Address
		})]
		return true
	})
	return leader
}

// returnToSoleVoterDisk copies the disk of a sole voter at a random step of grow, and restores it once
// there are three voters. The store then reaches no other store, and perhaps no controller, for 6 s.
func (s *scenario) returnToSoleVoterDisk(grow func()) {
	voter := s.waitForVoters(1)
	route, _ := voter.getLocalRoute(s.parentID)
	disks, generation := []*simdisk.Disk{voter.disk.CloneAfterPowerLoss(0)}, route.Partition.Generation
	if voter.earlyDisk != nil {
		disks = append(disks, voter.earlyDisk)
	}
	stop := runInBackground(func() {
		if route, _ := voter.getLocalRoute(s.parentID); route.GetPartition().GetGeneration() > generation {
			disks, generation = append(disks, voter.disk.CloneAfterPowerLoss(0)), route.Partition.Generation
		}
	})
	grow()
	s.waitForVoters(3)
	stop()
	s.insertOrders(10)
	s.writeWatchedRow()
	heal := s.cut([]*node{voter}, chooseOne(s.stores, s.listServers()))
	if rand.IntN(2) == 0 { // The controllers lose the routes that they have not saved.
		for _, n := range s.controllers {
			n.cutPowerKeeping(0)()
		}
	}
	restore := voter.cutPower()
	voter.restoreDisk(chooseOne(disks[0], chooseOne(disks...)))
	restore()
	s.readDirectly(6*time.Second, uint64(slices.Index(s.stores, voter)+1))
	heal()
}

func TestDiskFromReplicationFactorOneLosesNothing(t *testing.T) {
	runWithControllers(t, 4, func(o *clusterOptions) { o.settings.ReplicationFactor = 1 }, func(s *scenario) {
		s.returnToSoleVoterDisk(func() { s.changeSettings(newDefaultOptions().settings) })
	})
}

func (c *cluster) forgetStore(name string) {
	ctx, cancel := context.WithTimeout(context.Background(), stepTimeout)
	defer cancel()
	waitUntil("forget store "+name, stepTimeout, func() error {
		return c.control.ChangeStore(ctx, name, protocol.StoreAction_STORE_ACTION_FORGET)
	})
}

// Store 3 is dead and demoted, and store 2 is lost and forgotten.
func TestDiskOfTheLastSurvivorLosesNothing(t *testing.T) {
	runWithControllers(t, 4, shortenDeadTimeout, func(s *scenario) {
		go s.getStore(1).copyDiskWithin(8 * time.Second)
		s.getStore(3).kill()
		s.waitForVoters(2)
		s.getStore(2).restoreDisk(simdisk.New())
		s.forgetStore("2")
		s.returnToSoleVoterDisk(func() {
			s.getStore(2).start()
			s.getStore(3).start()
		})
	})
}

func TestOldDiskFindsVotersThatReplacedAllItsPeers(t *testing.T) {
	runWithControllers(t, 2, nil, func(s *scenario) {
		s.workloads.stop() // A truncated log would send a snapshot, which names the new voters.
		survivor := s.getStore(3)
		oldDisk := survivor.disk.CloneAfterPowerLoss(0)
		for _, n := range s.stores {
			if n == survivor {
				n.restoreDisk(oldDisk)
			} else {
				n.restoreDisk(simdisk.New())
			}
			n.start()
			time.Sleep(2 * time.Second) // The controller learns of the start.
			waitUntil("restore the replicas of "+n.name, stepTimeout, s.checkReplication)
			s.writeWatchedRow()
		}
	})
}

func TestDiskOfTheFirstControllerUndoesNothing(t *testing.T) {
	runWithControllers(t, 6, nil, func(s *scenario) {
		var restores []func()
		for _, n := range s.controllers {
			restores = append(restores, n.cutPower())
		}
		first := s.controllers[0]
		first.restoreDisk(first.earlyDisk)
		first.onLog = func(message string) {
			if message == "leading the controller group" {
				failf("%s leads with the disk from its first moments", first.name)
			}
		}
		restores[0]()
		time.Sleep(3 * time.Second)
		first.onLog = nil
		combineFunctions(restores[1:]...)()
	})
}

func configureSoleCopy(o *clusterOptions) {
	o.controllerCount, o.storeCount, o.settings.ReplicationFactor = 1, 1, 1
}

// runDamagedSoleCopy requires that the only copy fails every start after damage, and that those
// starts change nothing: it has all writes again after repair.
func runDamagedSoleCopy(t *testing.T, damage func(s *scenario, n *node) (repair func())) {
	runWithControllers(t, 2, configureSoleCopy, func(s *scenario) {
		n := s.getStore(1)
		s.insertOrders(10)
		repair := damage(s, n)
		for range 2 {
			if err := n.runUntilExit(); !strings.Contains(err.Error(), "the only copy has lost acknowledged writes") {
				failf("start %s with a damaged disk: %v", n.name, err)
			}
		}
		repair()
	})
}

// runUntilExit starts the process without its supervisor.
func (n *node) runUntilExit() error {
	main, err := n.main, errors.New("the process keeps running")
	n.main = func(i *instance) error {
		err = main(i)
		return nil
	}
	n.start()
	time.Sleep(time.Second)
	n.main = main
	return err
}

func (n *node) renameFile(oldName, newName string) {
	requireSuccess("rename "+oldName, n.disk.Rename(oldName, newName))
}

func (n *node) flipByte(path string, offset int64) {
	file, err := n.disk.OpenReadWrite(path, "")
	requireSuccess("open "+path, err)
	content := make([]byte, 1)
	_, readErr := file.ReadAt(content, offset)
	content[0] ^= 0xff
	_, writeErr := file.WriteAt(content, offset)
	requireSuccess("change "+path, errors.Join(readErr, writeErr, file.Close()))
}

func TestSoleCopyWithAChangedLogByteStops(t *testing.T) {
	runDamagedSoleCopy(t, func(_ *scenario, n *node) func() {
		n.cutPowerKeeping(0)()
		n.kill()
		flipFirstRecords := func() {
			for _, path := range listSegmentPaths(n.disk) {
				n.flipByte(path, 4096+20)
			}
		}
		flipFirstRecords()
		return flipFirstRecords
	})
}

// The power fails right after an acknowledgement, so the damage resembles a torn write.
func TestSoleCopyWithALostLogTailStops(t *testing.T) {
	runDamagedSoleCopy(t, func(s *scenario, n *node) func() {
		oldDisk := n.disk.CloneAfterPowerLoss(0)
		s.writeWatchedRow()
		n.cutPowerKeeping(0)()
		n.kill()
		currentDisk := n.disk.CloneAfterPowerLoss(0)
		n.restoreSegments(oldDisk)
		return func() { n.restoreSegments(currentDisk) }
	})
}

// restoreSegments replaces the segments of the Raft log with those of source.
func (n *node) restoreSegments(source *simdisk.Disk) {
	for _, path := range listSegmentPaths(n.disk) {
		requireSuccess("remove "+path, n.disk.Remove(path))
	}
	for _, path := range listSegmentPaths(source) {
		requireSuccess("copy "+path, vfs.CopyAcrossFS(source, path, n.disk, path))
	}
}

func listSegmentPaths(disk *simdisk.Disk) (paths []string) {
	names, err := disk.List(dataDirectory + "/log")
	requireSuccess("list the log", err)
	for _, name := range names {
		if strings.HasSuffix(name, ".segment") {
			paths = append(paths, dataDirectory+"/log/"+name)
		}
	}
	return paths
}

func TestSoleCopyFromAnEarlierStartStops(t *testing.T) {
	runWithControllers(t, 4, configureSoleCopy, func(s *scenario) {
		n := s.getStore(1)
		n.stopGracefully()
		oldDisk := n.disk.CloneAfterPowerLoss(0)
		n.start()
		s.writeWatchedRow()
		time.Sleep(2 * time.Second) // The controller learns the new term.
		n.kill()
		currentDisk := n.disk.CloneAfterPowerLoss(0)
		n.restoreDisk(oldDisk)
		// The first start has the restart marker, and the second only the controller.
		for range 2 {
			n.start()
			s.readDirectly(3*time.Second, 1)
			if _, isLeader := n.getLocalRoute(s.parentID); isLeader {
				failf("%s leads with a disk from its previous start", n.name)
			}
			n.cutPowerKeeping(0)()
		}
		n.restoreDisk(currentDisk)
	})
}

func TestSoleCopyWithoutItsLogStops(t *testing.T) {
	runDamagedSoleCopy(t, func(_ *scenario, n *node) func() {
		n.kill()
		n.renameFile(dataDirectory+"/log", "/log")
		return func() { n.renameFile("/log", dataDirectory+"/log") }
	})
}

// A truncated manifest has the same effect: the log no longer reaches back to the tables.
func TestSoleCopyWithOldTablesStops(t *testing.T) {
	runDamagedSoleCopy(t, func(s *scenario, n *node) func() {
		oldDisk := n.disk.CloneAfterPowerLoss(0)
		s.outrunLog()
		n.kill()
		currentDisk := n.disk.CloneAfterPowerLoss(0)
		n.restoreTables(oldDisk)
		return func() { n.restoreTables(currentDisk) }
	})
}

// The clone can reach the controller, but nobody reaches the clone.
func TestCloneOfASoleVoterDoesNotLead(t *testing.T) {
	runWithControllers(t, 1, func(o *clusterOptions) { o.settings.ReplicationFactor = 1 }, func(s *scenario) {
		original := s.waitForVoters(1)
		clone := s.createNode("clone", original.main)
		clone.address = original.address
		clone.replaceDisk(original.disk.CloneAfterPowerLoss(0))
		clone.start()
		time.Sleep(3 * time.Second)
		if route, isLeader := clone.getLocalRoute(s.parentID); route == nil || isLeader {
			failf("the clone has route %v, expected one without a leader", route)
		}
		clone.kill()
	})
}
