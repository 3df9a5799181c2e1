package controller

import (
	"fmt"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const (
	// See getStallTimeout.
	stallTimeout          = 15 * time.Second
	installBytesPerSecond = 100 << 20
	// queueTimeout applies while other copies to the target store advance.
	queueTimeout = 10 * time.Minute
	// catchUpTimeout, plus a second for each catchUpBytesPerSecond copied, bounds how
	// long a shrinking log lag counts as progress, because noise also makes it shrink
	// now and then. A longer copy leaves more log.
	catchUpTimeout        = 30 * time.Minute
	catchUpBytesPerSecond = 16 << 20
	// maxCopyRestartCount is how often a copy may start over and still count.
	maxCopyRestartCount = 2
)

// getStallTimeout returns how long a move that has copiedBytes may make no progress. It covers the installation
// of the copy, and outlasts the target's wait for its source.
func getStallTimeout(copiedBytes uint64) time.Duration {
	installTime := time.Duration(copiedBytes/installBytesPerSecond) * time.Second
	return max(stallTimeout+installTime, protocol.GetCopyResumeTimeout(copiedBytes)+stallTimeout/2)
}

// stallDetector follows one move. Its zero value is ready to use.
type stallDetector struct {
	generation, copiedBytes, lagEntries uint64
	restartCount                        int
	copyTime, progressTime              time.Time
}

// measureStall returns the time since the move last advanced.
func (d *stallDetector) measureStall(now time.Time, generation uint64, progress []*protocol.CopyProgress) time.Duration {
	var copiedBytes, lagEntries uint64
	for _, replica := range progress {
		copiedBytes, lagEntries = copiedBytes+replica.CopiedBytes, lagEntries+replica.LagEntries
	}
	switch {
	case generation > d.generation || copiedBytes > d.copiedBytes:
		d.generation, d.copiedBytes, d.copyTime, d.progressTime = generation, copiedBytes, now, now
	case copiedBytes < d.copiedBytes && d.restartCount < maxCopyRestartCount:
		d.copiedBytes = copiedBytes
		d.restartCount++
	case lagEntries < d.lagEntries && now.Sub(d.copyTime) < catchUpTimeout+time.Duration(copiedBytes/catchUpBytesPerSecond)*time.Second:
		d.progressTime = now
	}
	d.lagEntries = lagEntries
	return now.Sub(d.progressTime)
}

// recordProgress publishes a move's progress, and fails if the move is stuck.
func (r *operatorRunner) recordProgress(running *operator, stall *stallDetector, generation uint64, progress []*protocol.CopyProgress) error {
	r.state.mu.Lock()
	defer r.state.mu.Unlock()
	now := time.Now()
	stallDuration := stall.measureStall(now, generation, progress)
	timeout := getStallTimeout(stall.copiedBytes)
	for _, copied := range progress {
		target := r.state.stores.byID[copied.StoreId]
		if target == nil {
			continue
		}
		if slices.ContainsFunc(running.progress, func(previous *protocol.CopyProgress) bool {
			return previous.StoreId == copied.StoreId && previous.CopiedBytes < copied.CopiedBytes
		}) {
			target.copyTime = now
		} else if copied.CopiedBytes == 0 && now.Sub(target.copyTime) < stallTimeout {
			timeout = max(timeout, queueTimeout)
		}
	}
	running.progress = progress
	if stallDuration > timeout {
		return fmt.Errorf("no progress for %v", stallDuration.Round(time.Second))
	}
	return nil
}

// getMaxSilence returns how long the operator waits for a silent store that is not yet
// dead. It grows with the bytes that a cancellation would discard. The caller holds mu.
func (o *operator) getMaxSilence() time.Duration {
	maxSilence := storeDownTimeout
	if !o.record.Urgent && len(o.progress) > 0 {
		maxSilence = stallTimeout
	}
	for _, copied := range o.progress {
		maxSilence += time.Duration(copied.CopiedBytes/installBytesPerSecond) * time.Second
	}
	return maxSilence
}
