package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// The outage outlasts the dead timeout, so each replica also becomes a learner and then a voter again.
func TestStoreWithManyReplicasCatchesUpFromTheLog(t *testing.T) {
	t.Parallel()
	runSeeds(t, 1, func() {
		options := newDefaultOptions()
		options.partitionCount = 600
		config := &options.storeConfig
		config.LogRetentionBytes, config.CatchUpRetentionBytes, config.LogSegmentBytes = 0, 0, 256<<10
		c := startCluster(options)
		stopProbes := c.probeWrites(200*time.Millisecond, drawProbeID)
		absent := chooseOne(c.stores...)
		absent.stopGracefully()
		time.Sleep(chooseOne(time.Minute, 2*time.Minute, 10*time.Minute))
		stopProbes()

		stopProbes = c.probeWrites(20*time.Millisecond, drawProbeID)
		c.counts["snapshot-chunks"] = 0
		absent.start()
		waitUntil("catch up", recoveryTimeout, c.checkHealth)
		if longest := slices.Max(stopProbes()); longest > writeGate || c.counts["snapshot-chunks"] > 0 {
			failf("a write took %v and %d snapshot chunks were sent, expected at most %v and none",
				longest, c.counts["snapshot-chunks"], writeGate)
		}
		ctx, cancel := newCallContext()
		defer cancel()
		events, err := c.control.ListEvents(ctx, &protocol.ListEventsRequest{Latest: true})
		requireSuccess("list the events", err)
		for _, event := range events {
			if strings.Contains(event.Error, "no progress") {
				failf("%s: %s", event.Description, event.Error)
			}
		}
		c.verifyAndReport()
	})
}
