package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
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
