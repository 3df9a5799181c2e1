//go:build !linux

package restartmarker

import "errors"

// PrepareLocation fails: only Linux tells whether a directory is in memory.
func PrepareLocation(string) (Location, error) {
	return Location{}, errors.New("restart markers need Linux")
}
