package archive

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
)

// temporaryPattern names the file of a Create in progress. The files that a crash leaves expire like segments.
const temporaryPattern = ".partial-*"

// releasingFS lets a store serve requests while its upload waits for the disk.
var releasingFS = osutil.NewReleasingFS()

// directoryBucket needs a file system with hard links.
type directoryBucket struct{ root string }

func (b directoryBucket) Create(_ context.Context, name string, content *io.SectionReader) error {
	path := filepath.Join(b.root, name)
	directory := filepath.Dir(path)
	if err := makeDurableDirectory(directory); err != nil {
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

func makeDurableDirectory(directory string) error {
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(directory)
	if err := makeDurableDirectory(parent); err != nil {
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
	if err != nil {
		return nil, err
	}
	_, err = file.Seek(offset, io.SeekStart)
	// The link is visible before its writer has synced it.
	if err := errors.Join(err, osutil.SyncDirectory(releasingFS, filepath.Dir(path))); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (b directoryBucket) List(_ context.Context, directory string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		entries, err := os.ReadDir(filepath.Join(b.root, directory))
		for _, entry := range entries {
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil && !yield(Entry{entry.Name(), info.ModTime()}, nil) {
				return
			} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
				break
			}
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			yield(Entry{}, err)
		}
	}
}

func (b directoryBucket) Delete(_ context.Context, name string) error {
	if err := os.Remove(filepath.Join(b.root, name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
