package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

// A padded file has paddedFileBytes, and ends with a trailer in a sector of its own:
//
//	length of the content (8) | its complement (8) | paddedFileMagic
const (
	paddedFileBytes     = 1280 << 10
	paddedFileMagic     = "hspadded"
	paddedTrailerBytes  = 24
	maxPaddedFileLength = paddedFileBytes - 4096
	// Pebble's table files reach twice their target size.
	paddedTargetBytes = 512 << 10
	spareFileCount    = 32
)

var errSpareFileFull = fmt.Errorf("the content exceeds a spare file's %d bytes: %w", maxPaddedFileLength, syscall.ENOSPC)

// spareFileFS lets Pebble flush and compact on a disk without a free byte. Its table files and MANIFEST then
// overwrite spare files, and become spare files again, so no other program gets their space. A file cannot shrink
// without releasing space, so these keep their size. See journal/bugs/full_controllers_lose_leader.md.
//
// It is safe for concurrent use.
type spareFileFS struct {
	vfs.FS
	directory string // Of the tables.
	// needsSpareFile reports whether a new file must be a padded one.
	needsSpareFile func() bool

	mu          wait.Mutex // Guards the spare files and the fields below.
	isAllocated bool       // All spare files exist.
	// hasOverflowed holds the categories that get no spare file until the next allocation. Their file would not fit again.
	hasOverflowed map[vfs.DiskWriteCategory]bool
}

func newSpareFileFS(fileSystem vfs.FS, directory string, needsSpareFile func() bool) *spareFileFS {
	return &spareFileFS{FS: fileSystem, directory: directory, needsSpareFile: needsSpareFile, mu: wait.NewMutex(), hasOverflowed: map[vfs.DiskWriteCategory]bool{}}
}

func (f *spareFileFS) Unwrap() vfs.FS { return f.FS }

// limitFileSizes makes Pebble's files fit into spare files.
func limitFileSizes(options *pebble.Options) {
	options.MaxManifestFileSize = paddedTargetBytes
	for level, sizeBytes := range options.TargetFileSizes {
		options.TargetFileSizes[level] = min(sizeBytes, paddedTargetBytes)
	}
}

func (f *spareFileFS) getSparePath(index int) string {
	return f.PathJoin(f.directory, fmt.Sprintf("spare-%02d", index))
}

func (f *spareFileFS) mayBePadded(path string) bool {
	return strings.HasSuffix(path, ".sst") || isManifest(f, path)
}

func (f *spareFileFS) hasPaddedSize(path string) bool {
	info, err := f.FS.Stat(path)
	return err == nil && info.Size() == paddedFileBytes
}

// allocateSpareFiles also repeats the allocation of those that it finds, which a copy of the directory loses.
func (f *spareFileFS) allocateSpareFiles() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for index := 0; index < spareFileCount && !f.isAllocated; index++ {
		file, err := f.OpenReadWrite(f.getSparePath(index), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err = file.Preallocate(0, paddedFileBytes); err == nil {
			err = writePaddedTrailer(file, 0)
		}
		if err = errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	f.isAllocated = true
	clear(f.hasOverflowed)
	return nil
}

func (f *spareFileFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if f.mayBePadded(path) && f.PathDir(path) == f.directory && f.needsSpareFile() {
		if file, err := f.takeSpareFile(path, category); file != nil || err != nil {
			return file, err
		}
	}
	file, err := f.FS.Create(path, category)
	if err == nil && isManifest(f, path) {
		_ = file.Preallocate(0, paddedFileBytes) // Without it, appends wait for free space.
	}
	return file, err
}

// takeSpareFile returns nil if there is none.
func (f *spareFileFS) takeSpareFile(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for index := range spareFileCount {
		sparePath := f.getSparePath(index)
		if f.hasOverflowed[category] || !f.hasPaddedSize(sparePath) {
			continue
		}
		file, err := f.OpenReadWrite(sparePath, category)
		if err != nil {
			return nil, err
		}
		// The earlier content must never appear under the new name.
		if err = errors.Join(writePaddedTrailer(file, 0), file.Sync()); err == nil {
			f.isAllocated, err = false, f.renameDurably(sparePath, path)
		}
		if err != nil {
			return nil, errors.Join(err, file.Close())
		}
		return &paddedFile{File: file, recordOverflow: func() {
			f.mu.Lock()
			defer f.mu.Unlock()
			f.hasOverflowed[category] = true
		}}, nil
	}
	return nil, nil
}

// renameDurably keeps a crash from leaving one file with two names.
func (f *spareFileFS) renameDurably(oldPath, newPath string) error {
	if err := f.Rename(oldPath, newPath); err != nil {
		return err
	}
	return osutil.SyncDirectory(f.FS, f.directory)
}

// Remove keeps a padded file as a spare file, so a reader that still has it open can see other content.
func (f *spareFileFS) Remove(path string) error {
	if f.mayBePadded(path) && f.PathDir(path) == f.directory && f.hasPaddedSize(path) {
		f.mu.Lock()
		defer f.mu.Unlock()
		for index := range spareFileCount {
			if sparePath := f.getSparePath(index); !f.hasPaddedSize(sparePath) {
				return f.renameDurably(path, sparePath)
			}
		}
	}
	return f.FS.Remove(path)
}

// Open returns the whole file if its trailer is invalid. Pebble reports such a table file as corrupt.
func (f *spareFileFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil || !f.mayBePadded(path) {
		return file, err
	}
	var trailer [paddedTrailerBytes]byte
	info, err := file.Stat()
	if err == nil && info.Size() == paddedFileBytes {
		_, err = file.ReadAt(trailer[:], paddedFileBytes-paddedTrailerBytes)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	length := binary.LittleEndian.Uint64(trailer[:])
	if string(trailer[16:]) != paddedFileMagic || binary.LittleEndian.Uint64(trailer[8:]) != ^length || length > maxPaddedFileLength {
		return file, nil
	}
	return &paddedFile{File: file, length: int64(length), savedLength: int64(length)}, nil
}

func (f *spareFileFS) Stat(path string) (vfs.FileInfo, error) {
	if !f.mayBePadded(path) || !f.hasPaddedSize(path) {
		return f.FS.Stat(path)
	}
	file, err := f.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	return info, errors.Join(err, file.Close())
}

func writePaddedTrailer(file vfs.File, length int64) error {
	trailer := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(length)), ^uint64(length))
	_, err := file.WriteAt(append(trailer, paddedFileMagic...), paddedFileBytes-paddedTrailerBytes)
	return err
}

// paddedFile is either read or appended to.
type paddedFile struct {
	vfs.File
	length, savedLength, readOffset int64
	recordOverflow                  func() // Nil for a reader.
}

// Fd hides the descriptor, through which a read would pass the end of the content.
func (*paddedFile) Fd() uintptr { return vfs.InvalidFd }

func (f *paddedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return io.NewSectionReader(f.File, 0, f.length).ReadAt(buffer, offset)
}

func (f *paddedFile) Read(buffer []byte) (int, error) {
	byteCount, err := io.NewSectionReader(f.File, f.readOffset, f.length-f.readOffset).Read(buffer)
	f.readOffset += int64(byteCount)
	return byteCount, err
}

func (f *paddedFile) Write(data []byte) (int, error) {
	if f.length+int64(len(data)) > maxPaddedFileLength {
		f.recordOverflow()
		return 0, errSpareFileFull
	}
	byteCount, err := f.WriteAt(data, f.length)
	f.length += int64(byteCount)
	return byteCount, err
}

// Sync makes the content durable before its length, since the padding holds the records of earlier files.
func (f *paddedFile) Sync() error {
	if f.length == f.savedLength {
		return nil
	}
	if err := f.File.SyncData(); err != nil {
		return err
	}
	if err := errors.Join(writePaddedTrailer(f.File, f.length), f.File.SyncData()); err != nil {
		return err
	}
	f.savedLength = f.length
	return nil
}

func (f *paddedFile) SyncData() error { return f.Sync() }

func (*paddedFile) SyncTo(int64) (fullSync bool, err error) { return false, nil }

func (f *paddedFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	if err != nil {
		return nil, err
	}
	return paddedFileInfo{info, f.length}, nil
}

type paddedFileInfo struct {
	vfs.FileInfo
	length int64
}

func (i paddedFileInfo) Size() int64 { return i.length }
