package controller

import (
	"context"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

// A snapshot or a backup needs a catalog that is the same before and after its instant. One that schema changes keep
// disturbing asks for a pause, in which none starts. No outcome depends on it: the caller still compares the versions.
const (
	maxCatalogPause = time.Second
	// minCatalogPauseGap lets the waiting changes start between two pauses.
	minCatalogPauseGap = 200 * time.Millisecond
	// jobDrainTimeout bounds the wait for the changes that have just started. It precedes the requested duration.
	jobDrainTimeout = 300 * time.Millisecond
)

// isCatalogPaused requires mu.
func (s *clusterState) isCatalogPaused() bool { return time.Now().Before(s.catalogPauseEnd) }

// waitForCatalogPause returns at the end of the current pause, if any. It does not wait for a later one.
func (s *clusterState) waitForCatalogPause(ctx context.Context) error {
	s.mu.Lock()
	remaining := time.Until(s.catalogPauseEnd)
	s.mu.Unlock()
	if remaining > 0 && wait.Sleep(ctx, remaining) != nil {
		return errNotLeader
	}
	return nil
}

// pauseCatalog returns once the catalog will probably not change for duration.
func (s *clusterState) pauseCatalog(ctx context.Context, duration time.Duration) error {
	for {
		delay := s.tryPauseCatalog(min(duration, maxCatalogPause))
		if delay == 0 {
			break
		} else if err := wait.Sleep(ctx, delay); err != nil {
			return errNotLeader
		}
	}
	for deadline := time.Now().Add(jobDrainTimeout); s.hasRecentJob() && time.Now().Before(deadline); {
		if wait.Sleep(ctx, busyRetryInterval) != nil {
			return errNotLeader
		}
	}
	return nil
}

// tryPauseCatalog starts or joins a pause, or returns the delay until the next can start.
func (s *clusterState) tryPauseCatalog(duration time.Duration) (delay time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch remaining := time.Until(s.catalogPauseEnd); {
	case remaining >= duration:
	case remaining > -minCatalogPauseGap:
		return remaining + minCatalogPauseGap
	default:
		s.catalogPauseEnd = time.Now().Add(jobDrainTimeout + duration)
	}
	return 0
}

// hasRecentJob ignores older jobs, such as the build of an index, which rarely change the catalog.
func (s *clusterState) hasRecentJob() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.listRunningJobs(), func(running *job) bool {
		return !running.record.Done && s.getUnixNanoseconds()-running.record.StartUnixNanoseconds < int64(maxCatalogPause)
	})
}
