package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func TestTwoOfFiveControllersAcknowledgeNoSchemaChange(t *testing.T) {
	runWithControllers(t, 1, func(o *clusterOptions) { shortenDeadTimeout(o); o.controllerCount = 5 }, func(s *scenario) {
		s.workloads.stop()
		s.controllers[4].kill()
		s.controllers[3].kill()
		time.Sleep(15 * time.Second)
		s.createDatabase()
		s.controllers[2].kill()
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		defer cancel()
		creation := &protocol.ChangeSchemaRequest_CreateDatabase{CreateDatabase: &protocol.Database{Name: "unsafe"}}
		if s.control.ChangeSchema(ctx, &protocol.ChangeSchemaRequest{Operation: creation}) == nil {
			failf("two of five controllers have acknowledged a schema change")
		}
	})
}
