package store

import (
	"cmp"

	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
)

// snapshotOverheadBytes is the log whose replay costs as much as a snapshot of an empty
// partition, which flushes, ingests and syncs.
const snapshotOverheadBytes = 16 << 20

// snapshotRetentionFactor lets a copy end unless the log grows that many times as fast as the
// copy proceeds. See journal/bugs/truncation_restarts_copy_without_end.md.
const snapshotRetentionFactor = 8

// retentionPolicy decides how much log the partitions keep for members that are behind.
// See journal/catch-up.md.
type retentionPolicy struct {
	config    *Config
	liveBytes uint64
	// deadShift is how often the retention for dead members has been halved. That drops first
	// the backlogs that save the least, which are the largest relative to their partitions.
	deadShift uint
	// snapshotFactor is multiraft.Retention.SnapshotFactor.
	snapshotFactor uint64
}

// update takes the size of the log's entries, and the size to which its files could grow.
func (p *retentionPolicy) update(logBytes, usableBytes uint64, isDiskFull bool) {
	const noRetentionShift = 64
	defaultBytes := p.config.getDefaultCatchUpRetentionBytes(usableBytes)
	p.liveBytes = cmp.Or(p.config.CatchUpRetentionBytes, defaultBytes)
	deadBudgetBytes := min(p.liveBytes/2, usableBytes/8)
	retainedBytes := logBytes - min(logBytes, 2*p.config.LogFlushBytes)
	// Copies lose their log last, at a quarter above the default budget, which follows the disk and the memory.
	p.snapshotFactor = 0
	if !isDiskFull && retainedBytes <= defaultBytes+defaultBytes/4 {
		p.snapshotFactor = snapshotRetentionFactor
	}
	switch {
	case isDiskFull:
		p.liveBytes, p.deadShift = 0, noRetentionShift
	case retainedBytes > p.liveBytes: // The partitions that hold the most give up their lagging members.
		p.liveBytes, p.deadShift = p.liveBytes/16, noRetentionShift
	case retainedBytes > deadBudgetBytes:
		p.deadShift++
	default:
		p.deadShift = 0
	}
}

// getRetention keeps a dead member's backlog while replaying it is cheaper than a copy of the
// partition. A byte of log costs about twice as much as a byte of a snapshot.
func (p *retentionPolicy) getRetention(partitionBytes int64) multiraft.Retention {
	deadBytes := cmp.Or(p.config.LogRetentionBytes, snapshotOverheadBytes+uint64(max(partitionBytes, 0))/2)
	return multiraft.Retention{LiveBytes: p.liveBytes, DeadBytes: deadBytes >> p.deadShift, SnapshotFactor: p.snapshotFactor}
}
