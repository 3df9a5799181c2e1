package archive

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/changefeed"
)

// createSegments gives segment n one commit at timestamp n, and then the catalog version n.
func createSegments(t *testing.T, feed Feed, count uint64) {
	for sequence := uint64(1); sequence <= count; sequence++ {
		header := &protocol.SegmentHeader{
			Start: &protocol.FeedPosition{Sequence: sequence - 1, CatalogVersion: sequence - 1},
			End:   &protocol.FeedPosition{Sequence: sequence, CatalogVersion: sequence},
		}
		require.NoError(t, feed.CreateCatalog(t.Context(), &protocol.Catalog{Version: sequence}))
		require.NoError(t, feed.CreateSegment(t.Context(), header, []changefeed.Commit{{Timestamp: 1, ID: []byte("id"), Changes: []byte("\x01k\x00\x02v")}}))
		require.ErrorIs(t, feed.CreateSegment(t.Context(), header, nil), fs.ErrExist)
	}
}

func TestEveryChangedOrMissingByteIsDetected(t *testing.T) {
	root := t.TempDir()
	feed := Feed{Bucket: directoryBucket{root}, ClusterID: 1, Epoch: 2}
	createSegments(t, feed, 2)
	for name, read := range map[string]func() error{
		feed.getSegmentName(1): func() error { _, err := feed.ReadSegment(t.Context(), 1); return err },
		feed.getCatalogName(1): func() error { _, err := feed.ReadCatalog(t.Context(), 1); return err },
	} {
		path := filepath.Join(root, name)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		other, err := os.ReadFile(path[:len(path)-1] + "2")
		require.NoError(t, err)
		require.NoError(t, read())
		variants := [][]byte{other}
		for index := range content {
			changed := append([]byte{}, content...)
			changed[index] ^= 0x10
			variants = append(variants, changed, content[:index])
		}
		for _, variant := range variants {
			require.NoError(t, os.WriteFile(path, variant, 0o600))
			require.ErrorIs(t, read(), ErrDamaged)
		}
	}
}

func TestRetentionKeepsWhatRetainedSegmentsNeed(t *testing.T) {
	root, ctx := t.TempDir(), t.Context()
	ended, feed, foreign := Feed{directoryBucket{root}, 1, 2}, Feed{directoryBucket{root}, 1, 3}, Feed{directoryBucket{root}, 9, 2}
	createSegments(t, ended, 2)
	createSegments(t, foreign, 1)
	createSegments(t, feed, 40)
	listFiles := func() []string {
		paths, err := filepath.Glob(filepath.Join(root, "changes/*/*/*/*"))
		require.NoError(t, err)
		for index := range paths {
			paths[index] = paths[index][len(root)+1:]
		}
		return paths
	}
	require.NoError(t, feed.DeleteExpired(ctx, time.Now().Add(-time.Hour), 40))
	require.Len(t, listFiles(), 2*(2+1+40))
	for _, keptSequence := range []uint64{1, 7, 40} {
		require.NoError(t, feed.DeleteExpired(ctx, time.Now().Add(time.Hour), keptSequence))
		for target := uint64(1); target <= 41; target++ {
			header, err := feed.FindSegment(ctx, 40, func(header *protocol.SegmentHeader) bool { return header.End.Sequence >= target })
			require.NoError(t, err)
			require.Equal(t, max(target, keptSequence)%41, header.GetEnd().GetSequence())
		}
	}
	require.Equal(t, []string{
		feed.getCatalogName(39), feed.getCatalogName(40), feed.getSegmentName(40), foreign.getCatalogName(1), foreign.getSegmentName(1),
	}, listFiles())
}

type overwritingBucket struct{ Bucket }

func (overwritingBucket) Create(context.Context, string, []byte) error { return nil }

func TestBucketWithoutConditionalWritesIsRefused(t *testing.T) {
	require.NoError(t, Feed{Bucket: directoryBucket{t.TempDir()}}.CheckWritable(t.Context()))
	require.ErrorContains(t, Feed{Bucket: overwritingBucket{}}.CheckWritable(t.Context()), "If-None-Match")
}
