package main

import (
	"cmp"
	"fmt"
	"log/slog"

	"github.com/hotsplit/hotsplit/internal/kv/restartmarker"
)

// prepareMarkerLocation fails only for an explicit --runtime-dir.
func (f *nodeFlags) prepareMarkerLocation(logger *slog.Logger) (restartmarker.Location, error) {
	location, err := restartmarker.PrepareLocation(cmp.Or(f.runtimeDirectory, restartmarker.GetDefaultDirectory()))
	if err != nil && f.runtimeDirectory != "" {
		return location, fmt.Errorf("invalid --runtime-dir: %w", err)
	}
	if err != nil {
		logger.Warn("without a restart marker, replicas wait for all their peers after a restart; set --runtime-dir",
			"error", err)
	}
	return location, nil
}
