package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
)

// temporaryPattern names the file of a Create in progress. The files that a crash leaves expire like segments.
const temporaryPattern = ".partial-*"

// releasingFS lets a store serve requests while its upload waits for the disk.
var releasingFS = osutil.NewReleasingFS()

// ErrNotMounted reports a directory archive that lacks the directory of the cluster.
var ErrNotMounted = errors.New("the archive's file system must be mounted on this machine")

// directoryBucket needs a file system with hard links.
//
// Invariant: only Feed.CheckWritable creates the directory of a cluster. Without it, as under an empty mount point,
// every request for an epoch's object fails with ErrNotMounted.
type directoryBucket struct{ root string }

// getRequiredDirectory returns the cluster's directory for a name inside an epoch, and otherwise "".
func (b directoryBucket) getRequiredDirectory(name string) string {
	if components := strings.SplitN(name, "/", 4); len(components) == 4 {
		return filepath.Join(b.root, components[0], components[1])
	}
	return ""
}

func newNotMountedError(directory string) error {
	return fmt.Errorf("the directory %s is missing; %w", directory, ErrNotMounted)
}

// checkMounted follows a request that did not find name.
func (b directoryBucket) checkMounted(name string) (err error) {
	if directory := b.getRequiredDirectory(name); directory != "" {
		if _, err = os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
			return newNotMountedError(directory)
		}
	}
	return err
}

func (b directoryBucket) Create(_ context.Context, name string, content *io.SectionReader) error {
	path := filepath.Join(b.root, name)
	directory := filepath.Dir(path)
	if err := makeDurableDirectory(directory, b.getRequiredDirectory(name)); err != nil {
		return err
	}
	temporary, err := os.CreateTemp(directory, temporaryPattern)
	if err != nil {
		return err
	}
	if err = errors.Join(temporary.Close(), writeDurably(temporary.Name(), content)); err == nil {
		err = os.Link(temporary.Name(), path) // Unlike a rename, it fails if path exists.
	}
	return errors.Join(err, os.Remove(temporary.Name()), osutil.SyncDirectory(releasingFS, directory))
}

func writeDurably(path string, content io.Reader) error {
	file, err := releasingFS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Sync(), file.Close())
}

// makeDurableDirectory creates directory and its parents, except requiredDirectory.
func makeDurableDirectory(directory, requiredDirectory string) error {
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if directory == requiredDirectory {
		return newNotMountedError(directory)
	}
	parent := filepath.Dir(directory)
	if err := makeDurableDirectory(parent, requiredDirectory); err != nil {
		return err
	}
	if err := os.Mkdir(directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return osutil.SyncDirectory(releasingFS, parent)
}

func (b directoryBucket) Open(_ context.Context, name string, offset int64) (io.ReadCloser, error) {
	path := filepath.Join(b.root, name)
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, cmp.Or(b.checkMounted(name), err)
	} else if err != nil {
		return nil, err
	}
	_, err = file.Seek(offset, io.SeekStart)
	// The link is visible before its writer has synced it.
	syncErr := osutil.SyncDirectory(releasingFS, filepath.Dir(path))
	if errors.Is(syncErr, syscall.EINVAL) { // The file system has no fsync, like squashfs, so Create fails there.
		syncErr = nil
	}
	if err := errors.Join(err, syncErr); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (b directoryBucket) List(_ context.Context, directory string) iter.Seq2[Entry, error] {
	entries, err := os.ReadDir(filepath.Join(b.root, directory))
	return b.convertEntries(directory, entries, err)
}

// convertEntries takes the result of os.ReadDir.
func (b directoryBucket) convertEntries(directory string, entries []fs.DirEntry, err error) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		if errors.Is(err, fs.ErrNotExist) {
			entries, err = nil, b.checkMounted(directory)
		}
		if err != nil { // entries may have a part of the directory.
			yield(Entry{}, err)
			return
		}
		for _, entry := range entries {
			info, err := entry.Info()
			if errors.Is(err, fs.ErrNotExist) { // It has been deleted since, or its lookup is cached.
				info, err = nil, b.checkMounted(directory)
			}
			listed := Entry{Name: entry.Name()}
			if info != nil {
				listed.CreationTime = info.ModTime()
			}
			if !yield(listed, err) || err != nil {
				return
			}
		}
	}
}

func (b directoryBucket) Delete(_ context.Context, name string) error {
	if err := os.Remove(filepath.Join(b.root, name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
