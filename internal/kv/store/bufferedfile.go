package store

import (
	"bufio"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const tableBufferBytes = 64 << 10

// bufferedFS buffers the writes of table files.
type bufferedFS struct{ vfs.FS }

func (f bufferedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return newBufferedFile(file), nil
}

func (f bufferedFS) Unwrap() vfs.FS { return f.FS }

// bufferedFile is a table file that is only appended to. Pebble writes 4 KiB at a
// time, and those system calls were more than half of the cost of compacting wide rows.
// After a failed write, all later writes and syncs fail.
type bufferedFile struct {
	vfs.File
	writer *bufio.Writer
}

func newBufferedFile(file vfs.File) vfs.File {
	return bufferedFile{file, bufio.NewWriterSize(file, tableBufferBytes)}
}

func (f bufferedFile) Write(data []byte) (int, error) { return f.writer.Write(data) }

func (f bufferedFile) Sync() error { return errors.Join(f.writer.Flush(), f.File.Sync()) }

func (f bufferedFile) SyncData() error { return errors.Join(f.writer.Flush(), f.File.SyncData()) }

// SyncTo never reports a full sync, since that may not cover the buffer.
func (f bufferedFile) SyncTo(length int64) (bool, error) {
	_, err := f.File.SyncTo(length)
	return false, err
}

func (f bufferedFile) Close() error { return errors.Join(f.writer.Flush(), f.File.Close()) }
