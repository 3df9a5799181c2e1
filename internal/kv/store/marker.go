package store

import (
	"errors"

	"github.com/hotsplit/hotsplit/internal/kv/raftlog"
	"github.com/hotsplit/hotsplit/internal/kv/restartmarker"
)

// raftFiles is the Raft log, with the marker that proves it current.
type raftFiles struct {
	engine *engine
	log    *raftlog.Log
	marker *restartmarker.Marker
}

// openMarker sets f.marker. A store without a usable file is as safe as one on another machine.
func (f *raftFiles) openMarker() {
	f.marker = restartmarker.NewVolatile()
	if f.engine.config.MarkerLocation.FS == nil {
		return
	}
	if marker, err := restartmarker.Open(f.engine.config.MarkerLocation, f.engine.config.Identity); err != nil {
		f.engine.logger.Warn("cannot open the restart marker; replicas wait for all their peers after a restart", "error", err)
	} else {
		f.marker = marker
	}
}

// beginIncarnation compares the log with the marker, and records this start in both.
func (f *raftFiles) beginIncarnation() error {
	found := restartmarker.LogPosition{
		Incarnation: f.log.GetIncarnation(), RecordNumber: f.log.GetRecoveredRecordNumber(),
	}
	started := restartmarker.LogPosition{Incarnation: f.marker.ChooseIncarnation(found), RecordNumber: found.RecordNumber}
	if err := f.log.SaveIncarnation(started.Incarnation); errors.Is(err, raftlog.ErrDiskFull) {
		started.Incarnation = 0 // The store must start to free space. The next start proves nothing.
	} else if err != nil {
		return err
	}
	isCurrent := f.marker.Begin(found, started)
	if !isCurrent && f.marker.HasLostRecords() {
		f.engine.logger.Warn("the Raft log lacks synced records, so a replica without another voter does not serve; to accept "+
			"the loss, stop the process and delete the marker", "marker", f.marker.GetPath())
	} else if found.RecordNumber > 0 {
		f.engine.logger.Info("compared the disk with the restart marker", "current", isCurrent)
	}
	return nil
}
