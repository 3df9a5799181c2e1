package store

import (
	"testing"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

// The end of a flush or of a replica's destruction counts the whole log as flushed, and a full store's log may never grow again.
func TestFullStoreTruncatesItsLogWithoutFurtherGrowth(t *testing.T) {
	var disk *limitedDisk
	c := startTestCluster(t, 1, 1, func(config *Config) {
		disk = newLimitedDisk(config.Directory)
		config.FS = disk
	})
	s := c.stores[0]
	c.put(makeKey(0), "first")
	c.waitForTruncation(s)
	c.put(makeKey(0), "second")
	appliedIndex := s.replicas.get(1).appliedIndex.Load()
	wait.Notify(s.maintenanceWakeup)
	c.waitUntil("the maintainer wakes up", func() bool { return len(s.maintenanceWakeup) == 0 })
	disk.setFreeBytes(400 << 20)
	c.waitUntil("the log is truncated", func() bool {
		stored, _ := s.log.GetState(1)
		return stored.BaseIndex >= appliedIndex
	})
}
