package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
)

// unreadableNamePrefix precedes the name of a table file in the name of its mark. The mark is empty, so that a full disk has room for it.
const unreadableNamePrefix = "UNREADABLE-"

// sectorProbeBytes is the size of the reads that tell a bad sector from an unreadable file.
const sectorProbeBytes = 16 << 10

// findUnreadableTable is findUnreadableFile for a table file.
func findUnreadableTable(err error) string {
	if path := findUnreadableFile(err); strings.HasSuffix(path, ".sst") {
		return path
	}
	return ""
}

// findUnreadableFile returns the path of the file whose read has failed with EIO, as on a bad sector, or "".
func findUnreadableFile(err error) string {
	pathErr, isPathError := errors.AsType[*fs.PathError](err)
	if isPathError && pathErr.Op == "read" && errors.Is(pathErr, syscall.EIO) {
		return pathErr.Path
	}
	return ""
}

// getUnreadableMark returns the name of the mark that makes the next start read err's table file again, or "".
func getUnreadableMark(fileSystem vfs.FS, err error) string {
	if path := findUnreadableTable(err); path != "" {
		return unreadableNamePrefix + fileSystem.PathBase(path)
	}
	return ""
}

// listUnreadableMarks returns the marks in the data directory.
func (l *lifecycle) listUnreadableMarks() (marks []string, err error) {
	names, err := l.config.FS.List(l.config.Directory)
	for _, name := range names {
		if strings.HasPrefix(name, unreadableNamePrefix) {
			marks = append(marks, name)
		}
	}
	return marks, err
}

// rereadMarkedTables fails if a marked file is still unreadable, and otherwise deletes its mark.
// So an outage of the whole volume, which may have hit every store, starts no salvage.
func (l *lifecycle) rereadMarkedTables() error {
	fileSystem := l.config.FS
	marks, err := l.listUnreadableMarks()
	if err != nil || len(marks) == 0 {
		return err
	}
	for _, mark := range marks {
		path := fileSystem.PathJoin(l.getPath(tablesDirectoryName), strings.TrimPrefix(mark, unreadableNamePrefix))
		if err := readWholeFile(fileSystem, path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := fileSystem.Remove(l.getPath(mark)); err != nil {
			return err
		}
	}
	return osutil.SyncDirectory(fileSystem, l.config.Directory)
}

// confirmBadSector returns an error that is no damage if damage is a read error that does not
// repeat, or that most table files have. Otherwise it returns nil.
func (l *lifecycle) confirmBadSector(damage error) error {
	path := findUnreadableTable(damage)
	if path == "" {
		return nil
	} else if readWholeFile(l.config.FS, path) == nil {
		return fmt.Errorf("a read of %s has failed only once, so no replica is set aside; start the store again", path)
	}
	return l.checkVolumeReadable()
}

// isBadSector reports whether err is a read error that repeats in a small part of its file, on a volume that
// works otherwise. It is for the log and the MANIFEST, whose loss costs all replicas of the store.
func (l *lifecycle) isBadSector(err error) bool {
	path := findUnreadableFile(err)
	if path == "" {
		return false
	}
	file, err := l.config.FS.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return false
	}
	buffer, failureCount, maxFailureCount := make([]byte, sectorProbeBytes), int64(0), max(1, info.Size()/sectorProbeBytes/10)
	for offset := int64(0); offset < info.Size() && failureCount <= maxFailureCount; offset += sectorProbeBytes {
		if _, err := file.ReadAt(buffer, offset); errors.Is(err, syscall.EIO) {
			failureCount++
		}
	}
	return failureCount > 0 && failureCount <= maxFailureCount && l.checkVolumeReadable() == nil
}

// checkVolumeReadable fails if several table files, and most, are unreadable.
func (l *lifecycle) checkVolumeReadable() error {
	fileSystem, directory := l.config.FS, l.getPath(tablesDirectoryName)
	names, err := fileSystem.List(directory)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") })
	unreadableCount := 0
	for _, name := range names {
		if readPrefix(fileSystem, fileSystem.PathJoin(directory, name), 1) != nil {
			unreadableCount++
		}
	}
	if unreadableCount > max(1, len(names)/2) {
		return fmt.Errorf("%d of the %d table files in %s are unreadable, so no replica is set aside; repair the volume or empty the data directory",
			unreadableCount, len(names), directory)
	}
	return err
}

func readWholeFile(fileSystem vfs.FS, path string) error {
	return readPrefix(fileSystem, path, math.MaxInt64)
}

func readPrefix(fileSystem vfs.FS, path string, byteCount int64) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, io.NewSectionReader(file, 0, byteCount))
	return errors.Join(err, file.Close())
}
