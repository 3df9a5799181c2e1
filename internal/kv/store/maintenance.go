package store

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
)

const (
	maintenanceInterval = 500 * time.Millisecond
	// idleFlushInterval bounds how long a quiet store keeps its log.
	idleFlushInterval     = 5 * time.Minute
	fullDiskFlushInterval = 2 * time.Second
	// truncationInterval applies when no flush has made more of the log obsolete.
	truncationInterval = 10 * time.Second
)

// maintainer is the state of the maintenance goroutine.
type maintainer struct {
	*Store
	lastFlush      time.Time
	lastTruncation time.Time
	// flushedLogBytes is the least size of the log since the last flush.
	flushedLogBytes uint64
	// hasUnflushedEntries is set on a full disk if the last truncation found an applied entry that no table file has.
	hasUnflushedEntries bool

	availableBytes  uint64 // The free space of the log's disk at the last tick.
	retention       retentionPolicy
	ballastWarnings rate.Sometimes
}

// newMaintainer measures the free space. It precedes the first Raft message, which may ask a full store to copy a snapshot.
func (s *Store) newMaintainer() *maintainer {
	m := &maintainer{Store: s, lastFlush: time.Now(), retention: retentionPolicy{config: &s.config}}
	m.ballastWarnings.Interval = time.Hour
	m.checkDiskSpace()
	return m
}

func (m *maintainer) runMaintenance() {
	s := m.Store
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for {
		var err error
		select {
		case <-s.ctx.Done():
			s.node.Halt()
			return
		case <-s.maintenanceWakeup:
			m.lastFlush = time.Now()
			m.flushedLogBytes, _ = s.log.GetUsage()
			err = m.truncateLogs()
		case <-ticker.C:
			err = m.tick()
		}
		if err != nil {
			s.fail(err)
		}
	}
}

func (m *maintainer) tick() error {
	if err := m.log.SealIfIdle(); err != nil {
		return err
	}
	m.checkDiskSpace()
	m.recordSoleVoter()
	m.sources.closeIdle(snapshotIdleTimeout)
	m.exports.closeIdle(exportIdleTimeout)

	logBytes, _ := m.log.GetUsage()
	m.flushedLogBytes = min(m.flushedLogBytes, logBytes)
	if logBytes-m.flushedLogBytes > uint64(m.config.getMemTableBytes()/2) {
		m.recordPebbleMetrics(m.db.Metrics())
	}
	flushDelay, truncationDelay := idleFlushInterval, truncationInterval
	if m.diskFull.Load() { // Only a flush and a truncation free the log's space.
		flushDelay, truncationDelay = fullDiskFlushInterval, 0
		m.releaseSpareLogFiles()
	}
	if m.node.IsLogFull() && m.config.KeepsSpareFiles || m.hasUnflushedEntries && time.Since(m.lastFlush) > flushDelay {
		// A full log has no growth, but the entries that were applied during the last flush still occupy it.
		m.spawn(func() {
			ctx, cancel := context.WithTimeout(m.ctx, maintenanceInterval)
			defer cancel()
			_ = m.flush(ctx) // The next tick repeats it.
		})
	}
	growth := logBytes - m.flushedLogBytes
	if growth > m.config.LogFlushBytes || (growth > 0 && time.Since(m.lastFlush) > flushDelay) {
		m.lastFlush, m.flushedLogBytes = time.Now(), logBytes
		m.spawn(func() { _ = m.flush(m.ctx) }) // Fails only when the store stops.
	}
	if time.Since(m.lastTruncation) > truncationDelay {
		return m.truncateLogs()
	}
	return nil
}

// checkDiskSpace sets diskFull. The log's directory may be on a disk of its own.
func (m *maintainer) checkDiskSpace() {
	fileSystem := m.config.FS
	tableUsage, tableErr := fileSystem.GetDiskUsage(m.config.Directory)
	logUsage, logErr := fileSystem.GetDiskUsage(fileSystem.PathJoin(m.config.Directory, logDirectoryName))
	if tableErr != nil || logErr != nil {
		return
	}
	m.availableBytes = logUsage.AvailBytes
	availableBytes := min(tableUsage.AvailBytes, m.availableBytes)
	if m.node.IsLogFull() {
		m.diskSpace.recordFailedWrite()
	}
	var unflushedBytes uint64
	if m.diskFull.Load() { // Otherwise the log also keeps flushed entries for lagging members.
		unflushedBytes, _ = m.log.GetUsage()
	}
	isExhausted, err := m.diskSpace.update(tableUsage.AvailBytes, unflushedBytes)
	if err != nil {
		m.ballastWarnings.Do(func() { m.logger.Warn("cannot keep disk space for deletions", "error", err) })
	}
	isFull := availableBytes < m.config.DiskReserveBytes || m.node.IsLogFull() || isExhausted
	if m.config.KeepsSpareFiles && !isFull {
		if err := m.diskSpace.spareFiles.allocateSpareFiles(); err != nil {
			m.ballastWarnings.Do(func() { m.logger.Warn("cannot keep disk space for flushes", "error", err) })
		}
	}
	m.node.SetDiskState(multiraft.DiskState{IsFull: isFull, IsExhausted: isExhausted})
	if m.diskFull.Swap(isFull) != isFull {
		m.logger.Warn("free disk space crossed the reserve", "refusing_writes", isFull, "available_bytes", availableBytes)
	}
}

// releaseSpareLogFiles gives the space of truncated entries back, unless the log waits for it.
func (m *maintainer) releaseSpareLogFiles() {
	if m.node.IsLogFull() {
		return
	}
	if err := m.log.RemoveSpareFiles(); err != nil {
		m.logger.Warn("cannot remove the spare files of the Raft log", "error", err)
	}
}

// truncateLogs discards the entries, and the logs of destroyed replicas, that
// Pebble's files have made unnecessary.
func (m *maintainer) truncateLogs() error {
	m.lastTruncation, m.hasUnflushedEntries = time.Now(), false
	m.recordPebbleMetrics(m.db.Metrics())
	durable, err := m.db.NewIter(&pebble.IterOptions{OnlyReadGuaranteedDurable: true})
	if err != nil {
		return err
	}
	seek := func(key []byte) bool { return durable.SeekGE(key) && bytes.Equal(durable.Key(), key) }
	logBytes, logFileBytes := m.log.GetUsage()
	m.retention.update(logBytes, m.availableBytes+logFileBytes, m.diskFull.Load())
	for _, partitionID := range slices.Concat(m.log.ListGroups(), m.node.ListUnusedClaims()) {
		if r := m.replicas.get(partitionID); r != nil {
			var applied protocol.AppliedState
			stored, _ := m.log.GetState(partitionID)
			hasEntries := stored.LastIndex > stored.BaseIndex
			if hasEntries && seek(r.appliedKey) && applied.UnmarshalVT(durable.Value()) == nil && applied.ReplicaId == r.replicaID && m.ctx.Err() == nil {
				r.group.TruncateLog(applied.Index, m.retention.getRetention(r.sizeBytes.Load()))
			}
			m.hasUnflushedEntries = m.hasUnflushedEntries || m.diskFull.Load() && hasEntries && applied.Index < r.appliedIndex.Load()
		} else if seek(getRecordKey(partitionID, kindTombstone)) {
			err = errors.Join(err, m.dropLog(partitionID))
		}
	}
	return errors.Join(err, durable.Close())
}

func (s *Store) dropLog(partitionID uint64) error {
	return s.node.RunOnApplier(func() error {
		if s.replicas.get(partitionID) == nil && !s.replicas.isReserved(partitionID) && s.ctx.Err() == nil {
			s.node.DropLog(partitionID)
		}
		return nil
	})
}
