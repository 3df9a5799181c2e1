package store

import (
	"sync"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
)

// savedVersion is the cluster version in the store's data directory.
type savedVersion struct {
	clusterversion.Tracker
	writeMu sync.Mutex // Orders the writes of the file.
}

// GetClusterVersion returns the highest cluster version that the store has learned.
func (s *Store) GetClusterVersion() clusterversion.Version { return s.version.Get() }

// RaiseClusterVersion saves a version that the controller has committed, so that the
// store knows it after a restart without a controller.
func (s *Store) RaiseClusterVersion(version clusterversion.Version) {
	s.version.writeMu.Lock()
	defer s.version.writeMu.Unlock()
	if version <= s.version.Get() || !s.enter() {
		return
	}
	defer s.tasks.Done()
	identity := s.config.Identity.CloneVT()
	identity.ClusterVersion = uint32(version)
	if err := SaveIdentity(s.config.FS, s.config.Directory, identity); err != nil {
		s.logger.Warn("cannot save the cluster version; retrying", "version", version, "error", err)
		return
	}
	s.version.Raise(version)
}
