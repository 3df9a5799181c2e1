package archive

import (
	"context"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/changefeed"
)

// createSegments gives segment n one commit, and then the catalog version n.
func createSegments(t *testing.T, feed Feed, count uint64) {
	require.NoError(t, feed.CheckWritable(t.Context()))
	for sequence := uint64(1); sequence <= count; sequence++ {
		header := &protocol.SegmentHeader{
			Start: &protocol.FeedPosition{Sequence: sequence - 1, CatalogVersion: sequence - 1},
			End:   &protocol.FeedPosition{Sequence: sequence, CatalogVersion: sequence},
		}
		require.NoError(t, feed.CreateCatalog(t.Context(), &protocol.Catalog{Version: sequence}))
		builder := &SegmentBuilder{}
		builder.AddCommit(1, []byte("id"), []changefeed.Change{{Key: []byte("key"), NewRow: []byte("row")}})
		for _, expectedErr := range []error{nil, fs.ErrExist} {
			_, err := feed.CreateSegment(t.Context(), header, builder)
			require.ErrorIs(t, err, expectedErr)
		}
	}
}

// createBackupAt adds a backup that has long been complete, and starts after the segment sequence of createSegments.
func createBackupAt(t *testing.T, feed Feed, sequence uint64) {
	backup, position := Backup{feed, 1}, &protocol.FeedPosition{Sequence: sequence, CatalogVersion: sequence}
	require.NoError(t, backup.Start(t.Context(), &protocol.BackupPlan{Start: position}))
	require.NoError(t, backup.Complete(t.Context(), &protocol.BackupCompletion{End: &protocol.FeedCheckpoint{Position: position}}))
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

func TestDamagedSegmentsFailOnlySearchesThatNeedThem(t *testing.T) {
	const count = 20
	for firstDamaged := uint64(1); firstDamaged < count-1; firstDamaged += 2 {
		root := t.TempDir()
		feed := Feed{Bucket: directoryBucket{root}}
		createSegments(t, feed, count)
		for _, sequence := range []uint64{firstDamaged, firstDamaged + 1} {
			require.NoError(t, os.Truncate(filepath.Join(root, feed.getSegmentName(sequence)), 0))
		}
		for target := firstDamaged; target <= count; target++ {
			header, err := feed.FindSegment(t.Context(), count, func(header *protocol.SegmentHeader) bool { return header.End.Sequence >= target })
			if target <= firstDamaged+1 {
				require.ErrorIs(t, err, ErrDamaged)
			} else {
				require.NoError(t, err)
				require.Equal(t, target, header.End.Sequence)
			}
		}
	}
}

func TestLargeCommitIsReadInBoundedParts(t *testing.T) {
	feed, builder := Feed{Bucket: directoryBucket{t.TempDir()}}, &SegmentBuilder{}
	changes, random := make([]changefeed.Change, 40), rand.NewChaCha8([32]byte{})
	for index := range changes {
		changes[index] = changefeed.Change{Key: []byte{byte(index)}, OldRow: make([]byte, 300_000)}
		_, _ = random.Read(changes[index].OldRow)
	}
	builder.AddCommit(1, nil, changes)
	require.NoError(t, feed.CheckWritable(t.Context()))
	_, err := feed.CreateSegment(t.Context(), &protocol.SegmentHeader{Start: &protocol.FeedPosition{}, End: &protocol.FeedPosition{Sequence: 1}}, builder)
	require.NoError(t, err)
	segment, err := feed.ReadSegment(t.Context(), 1)
	require.NoError(t, err)
	require.Less(t, len(segment.firstBlocks), len(segment.Blocks)/2)
	for part, err := range segment.ListParts(t.Context()) {
		require.NoError(t, err)
		require.Less(t, len(part.Changes), 2*fullBlockBytes)
		decoded, err := part.AppendDecodedChanges(nil)
		require.NoError(t, err)
		require.Equal(t, changes[:len(decoded)], decoded)
		changes = changes[len(decoded):]
	}
	require.Empty(t, changes)
}

func TestRetentionKeepsWhatRetainedSegmentsNeed(t *testing.T) {
	root, ctx := t.TempDir(), t.Context()
	ended, feed, foreign := Feed{directoryBucket{root}, 1, 2}, Feed{directoryBucket{root}, 1, 3}, Feed{directoryBucket{root}, 9, 2}
	createSegments(t, ended, 2)
	createSegments(t, foreign, 1)
	createSegments(t, feed, 40)
	listFiles := func() []string {
		var paths []string
		require.NoError(t, fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && entry.Name() != "probe" && !strings.Contains(path, "/backups/") {
				paths = append(paths, path)
			}
			return err
		}))
		return paths
	}
	require.NoError(t, feed.DeleteExpired(ctx, time.Now().Add(time.Hour), 40))
	require.Len(t, listFiles(), 2*(2+1+40), "without a backup")
	createBackupAt(t, feed, 40)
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

func TestRetentionCrossesDirectories(t *testing.T) {
	root := t.TempDir()
	feed := Feed{Bucket: directoryBucket{root}, Epoch: 1}
	require.NoError(t, feed.CheckWritable(t.Context()))
	createBackupAt(t, feed, segmentsPerDirectory+1)
	for sequence := uint64(segmentsPerDirectory - 1); sequence <= segmentsPerDirectory+1; sequence++ {
		header := &protocol.SegmentHeader{Start: &protocol.FeedPosition{}, End: &protocol.FeedPosition{Sequence: sequence}}
		_, err := feed.CreateSegment(t.Context(), header, &SegmentBuilder{})
		require.NoError(t, err)
	}
	require.NoError(t, feed.DeleteExpired(t.Context(), time.Now().Add(time.Hour), segmentsPerDirectory+1))
	require.NoDirExists(t, filepath.Dir(filepath.Join(root, feed.getSegmentName(segmentsPerDirectory-1))))
	require.NoFileExists(t, filepath.Join(root, feed.getSegmentName(segmentsPerDirectory)))
	require.FileExists(t, filepath.Join(root, feed.getSegmentName(segmentsPerDirectory+1)))
}

type overwritingBucket struct{ Bucket }

func (overwritingBucket) Create(context.Context, string, *io.SectionReader) error { return nil }

func TestBucketWithoutConditionalWritesIsRefused(t *testing.T) {
	require.NoError(t, Feed{Bucket: directoryBucket{t.TempDir()}}.CheckWritable(t.Context()))
	require.ErrorContains(t, Feed{Bucket: overwritingBucket{}}.CheckWritable(t.Context()), "If-None-Match")
}
