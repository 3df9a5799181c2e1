package store

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
)

const (
	maxPacedMemTables = 2
	// A bulk load leaves a deep level 0, and writes stop only at 100. See journal/apply.md.
	maxPacedSublevels = 40
)

// pacedFS paces the writers of Pebble's table files, unless Pebble falls behind.
type pacedFS struct {
	vfs.FS
	store *Store
}

func (f pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return &pacedFile{File: newBufferedFile(file), store: f.store, task: f.store.cpu.NewTask(cpushare.Interactive)}, nil
}

func (f pacedFS) Unwrap() vfs.FS { return f.FS }

type pacedFile struct {
	vfs.File
	store *Store
	task  cpushare.Task
}

func (f *pacedFile) Write(data []byte) (int, error) {
	if !f.store.isPebbleBehind.Load() {
		f.store.delayTableWrite()
		f.task.Checkpoint()
	}
	return f.File.Write(data)
}
