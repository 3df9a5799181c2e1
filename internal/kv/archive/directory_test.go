package archive

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func TestErrorInsideADirectoryFailsTheListing(t *testing.T) {
	bucket := directoryBucket{t.TempDir()}
	require.NoError(t, Feed{Bucket: bucket}.CheckWritable(t.Context()))
	entries, err := os.ReadDir(bucket.root)
	require.NoError(t, err)
	for _, err = range bucket.convertEntries("", entries, syscall.EIO) {
		continue
	}
	require.ErrorIs(t, err, syscall.EIO)
}

func TestEmptyMountPointIsNoArchive(t *testing.T) {
	root, ctx := t.TempDir(), t.Context()
	feed := Feed{directoryBucket{root}, 1, 1}
	createSegments(t, feed, 1)
	_, err := feed.ReadHeader(ctx, 2)
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NoError(t, os.RemoveAll(filepath.Join(root, RootDirectory)))

	_, createErr := feed.CreateSegment(ctx, &protocol.SegmentHeader{End: &protocol.FeedPosition{Sequence: 2}})
	_, readErr := feed.ReadHeader(ctx, 1)
	_, listErr := feed.ListBackups(ctx)
	for _, err := range []error{createErr, readErr, listErr} {
		require.ErrorIs(t, err, ErrNotMounted)
		require.NotErrorIs(t, err, fs.ErrNotExist)
	}
	require.NoDirExists(t, filepath.Join(root, RootDirectory))
}

func TestEndIsFoundAfterTheFirstSegmentsHaveExpired(t *testing.T) {
	feed := Feed{directoryBucket{t.TempDir()}, 1, 1}
	createSegments(t, feed, 3)
	require.NoError(t, feed.deleteObject(t.Context(), feed.getSegmentName(1)))
	end, err := feed.FindEnd(t.Context(), &protocol.FeedPosition{})
	require.NoError(t, err)
	require.EqualValues(t, 3, end.Sequence)
}
