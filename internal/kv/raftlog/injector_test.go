package raftlog

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// powerLossInjector copies the disk at a scheduled modification, and fails that
// modification and all later ones.
type powerLossInjector struct {
	disk   *vfs.MemFS
	config vfs.CrashCloneCfg

	mu             sync.Mutex
	remainingCount int
	crashedDisk    *vfs.MemFS
}

func (p *powerLossInjector) String() string { return "power loss" }

func (p *powerLossInjector) MaybeError(operation errorfs.Op) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if operation.Kind.ReadOrWrite() == errorfs.OpIsRead {
		return nil
	}
	if p.remainingCount--; p.remainingCount == 0 {
		p.crashedDisk = p.disk.CrashClone(p.config)
	}
	if p.crashedDisk != nil {
		return errorfs.ErrInjected
	}
	return nil
}

func (p *powerLossInjector) schedulePowerLoss(operationCount int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.remainingCount = operationCount
}

func (p *powerLossInjector) getCrashedDisk() *vfs.MemFS {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.crashedDisk
}
