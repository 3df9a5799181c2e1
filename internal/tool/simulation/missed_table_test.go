package simulation

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simdisk"
)

// Store 3 receives the new partitions by snapshot. It need not wait for a report from the lost disk.
func TestTableThatAStoreMissedSurvivesALostDisk(t *testing.T) {
	runWithControllers(t, 2, func(options *clusterOptions) { options.storeCount = 3 }, func(s *scenario) {
		time.Sleep(time.Second)
		heal := s.isolate(s.getStore(3))
		ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
		defer cancel()
		create := &protocol.ChangeSchemaRequest_CreateTable{CreateTable: &protocol.CreateTable{Table: newTable("missed")}}
		requireSuccess("create the table", s.control.ChangeSchema(ctx, &protocol.ChangeSchemaRequest{Operation: create}))
		lost := s.getStore(2)
		lost.kill()
		lost.replaceDisk(simdisk.New())
		s.network.ResetConnections("store3") // The creation must not arrive later.
		heal()
		lost.start()
		waitUntil("replace the lost replicas", recoveryTimeout, s.checkReplication)
	})
}

// Store 4 learns the next partition id before it receives an older partition, whose writes its disk has lost.
func TestOlderPartitionRecoversAfterASnapshot(t *testing.T) {
	runScenario(t, 1, nil, func(s *scenario) {
		fourth := s.getStore(4)
		s.workloads.stop()
		oldDisk := fourth.disk.CloneAfterPowerLoss(0)
		s.move(s.parentID, 1, 2, 4)
		time.Sleep(time.Second)
		s.dropMessages(isAppendTo("store2"))
		s.writeWatchedRow()
		s.getStore(1).kill()
		fourth.kill()
		s.intercept = isRaftTo("store4")
		s.startControllers()
		fourth.replaceDisk(oldDisk)
		fourth.start()
		time.Sleep(3 * time.Second)
		s.intercept = nil
		waitFor("install the partition on store 4", func() bool {
			route, _ := fourth.getLocalRoute(s.parentID)
			return route != nil
		})
		s.readDirectly(5*time.Second, 2, 4)
	})
}

// As above, but store 3 was killed, and restarts with its disk and its restart marker.
func TestTableThatARestartedStoreMissedSurvivesALostDisk(t *testing.T) {
	const symptom = "the new table waits for the lost store"
	t.Parallel()
	output, err := runSeed(t, *firstSeed, func() {
		s := newScenario(newDefaultOptions())
		s.getStore(3).kill()
		ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
		defer cancel()
		create := &protocol.ChangeSchemaRequest_CreateTable{CreateTable: &protocol.CreateTable{Table: newTable("missed")}}
		requireSuccess("create the table", s.control.ChangeSchema(ctx, &protocol.ChangeSchemaRequest{Operation: create}))
		s.getStore(2).loseDisk()
		s.getStore(3).start()
		s.writeWatchedRow()
		s.workloads.stop()
		time.Sleep(stepTimeout)
		status, err := s.control.GetStatus(ctx)
		if requireSuccess("get the status", err); status.UnavailableCount > 0 {
			failf(symptom)
		}
	})
	knownissue.Expect(t, "restart_needs_forget", func() error {
		if strings.Contains(output, symptom) {
			return knownissue.NewViolation(symptom)
		}
		return err
	})
}
