package simulation

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
)

// The partition has had no write since the setting, so its log does not say that it records.
func TestHistoryRetentionSurvivesARestartWithoutControllers(t *testing.T) {
	runWithControllers(t, 4, func(o *clusterOptions) { o.storeCount = 4 }, func(s *scenario) {
		s.workloads.stop()
		s.move(s.parentID, 1, 2, 3)
		first := s.getStore(1)
		oldDisk := first.disk.CloneAfterPowerLoss(0)
		s.options.settings.HistoryRetentionNanoseconds = int64(time.Hour)
		s.changeSettings(s.options.settings)
		time.Sleep(3 * time.Second)
		scan := newHistoricalScan(s.router, s.watchedID.table, s.watchedID.seller, hlc.Timestamp(time.Now().Add(-time.Second).UnixNano()))
		waitUntil("scan at the timestamp", stepTimeout, func() error { return scan.repeat(s.cluster) })
		for _, n := range s.listServers() {
			n.kill()
		}
		if rand.IntN(2) == 0 {
			first.restoreDisk(oldDisk)
		}
		s.cutAllStores(0)
		s.move(s.parentID, 1, 2, 3)
		s.writeWatchedRow()
		s.startControllers()
		waitUntil("repeat the historical scan", stepTimeout, func() error { return scan.repeat(s.cluster) })
	})
}
