package store

import (
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// isDamage reports whether an error from reading the tables proves that a file is corrupt, truncated, unreadable or missing.
// Any other error, such as ENOSPC or an unknown format, says nothing about the files.
func isDamage(err error) bool {
	if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError {
		return errors.Is(err, fs.ErrNotExist) || findUnreadableTable(err) != ""
	}
	return pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, errTablesMissing) || errors.Is(err, ErrSoleCopyDamaged)
}

// newDamage returns an error for which isDamage is true.
func newDamage(format string, arguments ...any) error {
	return fmt.Errorf("%s: %w", fmt.Sprintf(format, arguments...), pebble.ErrCorruption)
}

// explainOpenError returns the damage that has caused openErr, for which Pebble often has no error type.
// If it finds none, isDamage is false of the result.
func explainOpenError(fileSystem vfs.FS, directory string, openErr error) error {
	if _, isSystemError := errors.AsType[syscall.Errno](openErr); isSystemError || isDamage(openErr) {
		return openErr
	}
	names, err := fileSystem.List(directory)
	if err != nil {
		return err
	}
	hasName := func(part string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return strings.Contains(name, part) })
	}
	switch isMissing := errors.Is(openErr, pebble.ErrDBDoesNotExist); {
	case isMissing && !hasName(".sst"):
		return errTablesMissing
	case isMissing, hasName("marker.manifest.") && !hasName("marker.format-version."):
		return newDamage("%s lacks a marker file (%v)", directory, openErr)
	}
	if err := checkManifest(nil, fileSystem, directory); pebble.IsCorruptionError(err) {
		return err
	}
	return newIncompatibleTablesError(directory, openErr)
}

func newIncompatibleTablesError(directory string, openErr error) error {
	return fmt.Errorf("the tables in %s show no corruption and are unchanged, but cannot be opened: %s; "+
		"run the hotsplit release that wrote them", directory, openErr.Error())
}

var mergerOptionPattern = regexp.MustCompile(`(?m)^  merger=([\w.-]+)\n`)

// hasForeignMerger reports whether the OPTIONS file names another merge operator. The MANIFEST names none.
func hasForeignMerger(fileSystem vfs.FS, directory string) bool {
	description, err := pebble.Peek(directory, fileSystem)
	if err != nil || description.OptionsFilename == "" {
		return false
	}
	text, err := readFile(fileSystem, description.OptionsFilename)
	match := mergerOptionPattern.FindSubmatch(text)
	return err == nil && match != nil && string(match[1]) != pebble.DefaultMerger.Name
}
