package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
)

// startCreation submits CREATE TABLE, and returns once r can send writes to the table.
func (c *cluster) startCreation(r *router, name string, partitionCount uint32) {
	create := &protocol.CreateTable{Table: newTable(name), PartitionCount: partitionCount}
	waitUntil("add table "+name+" to the catalog", recoveryTimeout, func() error {
		if r.getSchema(name) != nil {
			return nil
		}
		go func() {
			ctx, cancel := newCallContext()
			defer cancel()
			// The catalog shows whether it has succeeded.
			_ = c.control.ChangeSchema(ctx, &protocol.ChangeSchemaRequest{Operation: &protocol.ChangeSchemaRequest_CreateTable{CreateTable: create}})
		}()
		return errors.New("the router does not know the table")
	})
}

// writeDuringCreation moves the watched row to a new table whose job cannot finish, and kills all servers.
func (s *scenario) writeDuringCreation(isLost func(simnet.Frame) bool) {
	s.intercept = func(frame simnet.Frame) bool {
		return isLost(frame) || frame.Method == protocol.MethodAdmin && frame.Kind == transport.KindResponse
	}
	s.startCreation(s.router, "created", 1)
	s.watchedID.table = "created"
	s.writeWatchedRow()
	for _, n := range s.listServers() {
		n.kill()
	}
	s.intercept = nil
}

// Only stores 1 and 2 have the write. The next controller leader asks stores 1 and 3 to create the partition.
func TestRepeatedCreationOnAnOldDiskLosesNothing(t *testing.T) {
	runWithControllers(t, 2, nil, func(s *scenario) {
		s.workloads.stop()
		oldDisk := s.getStore(1).disk.CloneAfterPowerLoss(0)
		s.writeDuringCreation(func(frame simnet.Frame) bool {
			return isRaftTo("store3")(frame) || frame.To == "store3" && frame.Method == protocol.MethodAdmin
		})
		s.getStore(1).restoreDisk(oldDisk)
		s.startControllers()
		s.getStore(1).start()
		s.getStore(3).start()
		s.readDirectly(10*time.Second, 1, 3)
		s.getStore(2).start()
		s.waitForDirectRead(1, 2, 3)
	})
}

// The restart marker shows that the only copy is old.
func TestRepeatedCreationDoesNotEmptyASoleCopy(t *testing.T) {
	runWithControllers(t, 1, func(o *clusterOptions) { o.storeCount, o.settings.ReplicationFactor = 1, 1 }, func(s *scenario) {
		s.workloads.stop()
		only := s.getStore(1)
		oldDisk := only.disk.CloneAfterPowerLoss(0)
		s.writeDuringCreation(func(simnet.Frame) bool { return false })
		currentDisk := only.disk
		only.restoreDisk(oldDisk)
		s.startControllers()
		only.start()
		s.readDirectly(10*time.Second, 1)
		only.restoreDisk(currentDisk)
		only.start()
		s.waitForDirectRead(1)
	})
}

// The table is placed while store 2 restarts, so the next partition id does not show that store that the partition is new.
func TestTableCreatedDuringARestartBesideADownStoreServes(t *testing.T) {
	runWithControllers(t, 3, nil, func(s *scenario) {
		s.workloads.stop()
		s.getStore(3).kill()
		time.Sleep(5 * time.Second)
		s.getStore(2).kill()
		s.startCreation(s.router, "created", 1)
		time.Sleep(rand.N(3 * time.Second))
		s.getStore(2).start()
		s.watchedID.table = "created"
		s.writeWatchedRow()
	})
}

// Store 2 restarts after the first request, so nothing proves to it that the partition is new.
func TestRestartDuringACreationBesideADownStoreServes(t *testing.T) {
	runWithControllers(t, 2, nil, func(s *scenario) {
		s.interruptCreationBesideADownStore()
		s.getStore(2).start()
		s.writeWatchedRow()
	})
}

func TestReturningStoreCompletesAnInterruptedCreation(t *testing.T) {
	runWithControllers(t, 2, nil, func(s *scenario) {
		s.interruptCreationBesideADownStore()
		s.getStore(3).start()
		s.writeWatchedRow()
	})
}

// Store 2 restarts after the first request, and store 4 returns without the replica. Four of five stores then run.
func TestNewTableOfFiveReplicasServesWithoutOneStore(t *testing.T) {
	t.Parallel()
	expectSymptom(t, "new_table_of_five_awaits_all_stores", "write without store 5", func() {
		options := newDefaultOptions()
		options.storeCount, options.settings.ReplicationFactor = 5, 5
		newScenario(options).runScript(func(s *scenario) {
			s.workloads.stop()
			s.getStore(4).kill()
			s.getStore(5).kill()
			time.Sleep(5 * time.Second)
			s.intercept = func(frame simnet.Frame) bool {
				return isRaftTo("store2")(frame) || frame.To == "store2" && frame.Method == protocol.MethodAdmin
			}
			s.startCreation(s.router, "created", 1)
			time.Sleep(1500 * time.Millisecond)
			s.getStore(2).kill()
			s.intercept, s.watchedID.table = nil, "created"
			s.getStore(2).start()
			s.getStore(4).start()
			waitUntil("write without store 5", 5*time.Second, s.tryWriteWatchedRow)
		})
	})
}

// interruptCreationBesideADownStore moves the watched row to a new table that only store 1 has, and kills the other two.
func (s *scenario) interruptCreationBesideADownStore() {
	s.workloads.stop()
	s.getStore(3).kill()
	time.Sleep(5 * time.Second)
	s.intercept = func(frame simnet.Frame) bool {
		return isRaftTo("store2")(frame) || frame.To == "store2" && frame.Method == protocol.MethodAdmin
	}
	s.startCreation(s.router, "created", 1)
	time.Sleep(1500 * time.Millisecond)
	s.getStore(2).kill()
	s.intercept, s.watchedID.table = nil, "created"
}

var creationFaultNames = []string{
	"kill", "power-loss", "total-power-loss", "total-kill", "pause", "isolation", "partition", "reset",
	"slow-disk", "old-disk", "old-marker", "old-tables", "damaged-disk",
}

// A router that has no faults writes to each new table as soon as it is in the catalog.
func TestRandomFaultsDuringCreations(t *testing.T) {
	t.Parallel()
	runSeeds(t, 4, func() {
		j := startInjector(drawOptions())
		writer := j.createNode("writer", runRouter)
		writer.start()
		waitUntil("start the writer", recoveryTimeout, writer.checkReady)
		r, deadline := writer.current.router, time.Now().Add(faultPeriod)
		var written []rowID
		var tasks sync.WaitGroup
		tasks.Go(func() {
			for number := 0; time.Now().Before(deadline); number++ {
				name := fmt.Sprintf("created%d", number)
				j.startCreation(r, name, chooseOne[uint32](1, 3))
				for id := range int64(3) {
					tasks.Go(func() {
						row := rowID{table: name, seller: id, id: id}
						if _, err := r.client.Mutate(context.Background(), r.newMutation(kvclient.Replace, row, 1)); r.classify(err) == acknowledged {
							written = append(written, row)
						}
					})
				}
				time.Sleep(rand.N(2 * time.Second))
			}
		})
		j.injectFaults(slices.DeleteFunc(slices.Clone(allFaults), func(f fault) bool {
			return !slices.Contains(creationFaultNames, f.name)
		}), faultPeriod)
		j.forgetLostDisksIfBlocked()
		tasks.Wait()
		j.verifyMore = func() {
			for _, row := range written {
				if r.scanAll(row.table)[row] != 1 {
					failf("the acknowledged row %v is lost", row)
				}
			}
			j.counts["rows-of-new-tables"] = len(written)
		}
		j.verifyAndReport()
	})
}
