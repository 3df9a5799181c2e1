package store

import (
	"errors"
	"math/rand/v2"

	"github.com/hotsplit/hotsplit/internal/kv/raftlog"
	"github.com/hotsplit/hotsplit/internal/kv/restartmarker"
)

// openMarker sets s.marker. A store without a usable file is as safe as one on another machine.
func (s *Store) openMarker() {
	s.marker = restartmarker.NewVolatile()
	if s.config.MarkerLocation.FS == nil {
		return
	}
	if marker, err := restartmarker.Open(s.config.MarkerLocation, s.config.Identity); err != nil {
		s.logger.Warn("cannot open the restart marker; replicas wait for all their peers after a restart", "error", err)
	} else {
		s.marker = marker
	}
}

// beginIncarnation compares the log with the marker, and records this start in both.
func (s *Store) beginIncarnation() error {
	found := restartmarker.LogPosition{
		Incarnation: s.log.GetIncarnation(), RecordNumber: s.log.GetRecoveredRecordNumber(),
	}
	started := restartmarker.LogPosition{Incarnation: rand.Uint64() | 1, RecordNumber: found.RecordNumber}
	if err := s.log.SaveIncarnation(started.Incarnation); errors.Is(err, raftlog.ErrDiskFull) {
		started.Incarnation = 0 // The store must start to free space. The next start proves nothing.
	} else if err != nil {
		return err
	}
	isCurrent := s.marker.Begin(found, started)
	if !isCurrent && s.marker.HasLostRecords() {
		s.logger.Warn("the Raft log lacks synced records, so a replica without another voter does not serve; to accept "+
			"the loss, stop the process and delete the marker", "marker", s.marker.GetPath())
	} else if found.RecordNumber > 0 {
		s.logger.Info("compared the disk with the restart marker", "current", isCurrent)
	}
	return nil
}
