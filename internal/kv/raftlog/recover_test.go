package raftlog

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// badBlockFS fails the reads of one block.
type badBlockFS struct {
	vfs.FS
	path   string
	offset int64
}

type badBlockFile struct {
	vfs.File
	offset int64
}

func (f badBlockFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err == nil && path == f.path {
		file = badBlockFile{file, f.offset}
	}
	return file, err
}

func (f badBlockFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < f.offset+blockBytes && f.offset < offset+int64(len(buffer)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func TestOpenIgnoresOnlyUnusedUnreadableBlocks(t *testing.T) {
	unusedCount := 0
	runWithLongLogs(t, func(t *testing.T, _ *rand.Rand, fs *vfs.MemFS, closed *Log, expected model) {
		for _, s := range closed.segments[len(closed.segments)-2:] {
			for offset := int64(0); offset < s.size; offset += blockBytes {
				options := closed.directory.options
				options.FS = badBlockFS{fs, getSegmentPath(fs, s), offset}
				log, err := Open(options)
				if offset < s.endOffset+saltBytes {
					require.ErrorIs(t, err, syscall.EIO)
					continue
				}
				unusedCount++
				requireSuccess(t, err)
				requireSuccess(t, expected.compare(log))
				requireSuccess(t, log.Close())
			}
		}
	})
	require.NotZero(t, unusedCount)
}
