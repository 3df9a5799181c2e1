package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/changefeed"
)

// epochWriter writes an epoch whose times are whole seconds.
type epochWriter struct {
	Feed
	t           *testing.T
	position    *protocol.FeedPosition
	backupCount uint64
}

func toTimestamp(second int64) uint64 { return uint64(second * int64(time.Second)) }

func newEpochWriter(t *testing.T, root string, epoch uint64, second int64) *epochWriter {
	w := &epochWriter{Feed: Feed{directoryBucket{root}, 1, epoch}, t: t, position: &protocol.FeedPosition{}}
	require.NoError(t, w.CheckWritable(t.Context()))
	w.addChange(second, second)
	return w
}

func (w *epochWriter) addSegment(header *protocol.SegmentHeader, builder *SegmentBuilder) {
	header.Start, header.End.Sequence, header.End.SegmentId = w.position, w.position.Sequence+1, w.position.SegmentId+1
	_, err := w.CreateSegment(w.t.Context(), header, builder)
	require.NoError(w.t, err)
	w.position = header.End
}

// addChange adds the catalog of version wallSecond.
func (w *epochWriter) addChange(second, wallSecond int64) {
	require.NoError(w.t, w.CreateCatalog(w.t.Context(), &protocol.Catalog{Version: uint64(wallSecond)}))
	end := &protocol.FeedPosition{Timestamp: toTimestamp(second), CatalogVersion: uint64(wallSecond)}
	w.addSegment(&protocol.SegmentHeader{End: end, ChangeUnixNanoseconds: toTimestamp(wallSecond)}, &SegmentBuilder{})
}

func (w *epochWriter) addCommits(seconds ...int64) {
	builder, end := &SegmentBuilder{}, w.position.CloneVT()
	for _, second := range seconds {
		end.Timestamp = toTimestamp(second)
		builder.AddCommit(hlc.Timestamp(end.Timestamp), nil, []changefeed.Change{{Key: fmt.Append(nil, second), NewRow: []byte{}}})
	}
	w.addSegment(&protocol.SegmentHeader{End: end}, builder)
}

// addBackup runs during between the backup's start and its end.
func (w *epochWriter) addBackup(during func()) {
	w.backupCount++
	backup := Backup{w.Feed, w.backupCount}
	require.NoError(w.t, backup.Start(w.t.Context(), &protocol.BackupPlan{Start: w.position, UnixNanoseconds: 1}))
	during()
	completion := &protocol.BackupCompletion{End: &protocol.FeedCheckpoint{Position: w.position}, UnixNanoseconds: int64(w.position.Timestamp)}
	require.NoError(w.t, backup.Complete(w.t.Context(), completion))
}

func (w *epochWriter) addCheckpoint(previous *protocol.FeedCheckpoint, second int64, counter uint64) *protocol.FeedCheckpoint {
	w.position = w.position.CloneVT()
	w.position.Timestamp = toTimestamp(second)
	next := &protocol.FeedCheckpoint{Position: w.position, NextAutoIncrements: map[uint32]uint64{1: counter}}
	require.NoError(w.t, w.CreateCheckpoint(w.t.Context(), previous, next))
	return next
}

// describePoint is describeTarget for a wall time. Second zero is the newest.
func describePoint(t *testing.T, root string, second int64) string {
	var target Target
	if second != 0 {
		target.Time = time.Unix(second, 0)
	}
	return describeTarget(t, root, target)
}

// describeTarget returns the error, or the backup, the catalog version, the counter and the commits.
func describeTarget(t *testing.T, root string, target Target) string {
	feeds, err := ListFeeds(t.Context(), directoryBucket{root})
	require.NoError(t, err)
	point, err := FindRecoveryPoint(t.Context(), feeds, target)
	if err != nil {
		return err.Error()
	}
	text := fmt.Sprintf("backup %d.%d, catalog %d, counter %d, commits", point.Epoch, point.Number, point.Catalog.Version, point.NextAutoIncrements[1])
	err = point.VisitChanges(t.Context(), KeyFilter{}, func(change changefeed.Change) error {
		text += " " + string(change.Key)
		return nil
	}, func(uint64) {})
	if err != nil {
		return err.Error()
	}
	return text
}

func TestRecoveryPointsAndTheirRetention(t *testing.T) {
	root := t.TempDir()
	w := newEpochWriter(t, root, 1, 1)
	w.addBackup(func() {})
	w.addChange(2, 10) // Without tables, the timestamps lag.
	w.addCommits(11, 13)
	w.addBackup(func() { w.addCommits(15, 16) })
	w.addChange(18, 18)
	w.addCheckpoint(w.addCheckpoint(w.addCheckpoint(nil, 19, 5), 20, 7), 7200, 7)
	w.addCommits(7201)
	require.NoFileExists(t, filepath.Join(root, w.getCheckpointName(toTimestamp(20))))
	expected := map[int64]string{
		9:    "backup 1.1, catalog 1, counter 5, commits",
		10:   "backup 1.1, catalog 10, counter 5, commits",
		12:   "backup 1.1, catalog 10, counter 5, commits 11",
		15:   "backup 1.1, catalog 10, counter 5, commits 11 13 15",
		17:   "backup 1.2, catalog 10, counter 5, commits 15 16",
		100:  "backup 1.2, catalog 18, counter 7, commits 15 16",
		0:    "backup 1.2, catalog 18, counter 7, commits 15 16 7201",
		7202: "the archive has not reached that time: it ends at 1970-01-01T02:00:01.000Z",
	}
	requireExpected := func() {
		t.Helper()
		for second, text := range expected {
			require.Equal(t, text, describePoint(t, root, second), "second %d", second)
		}
	}
	requireExpected()

	next := newEpochWriter(t, root, 2, 7300)
	const gap = "the archive has not reached that time: it ends at 1970-01-01T02:00:01.000Z, where the change feed has a gap; "
	expected[0], expected[7202] = gap+"no full backup has been completed since", gap+"no full backup has been completed since"
	requireExpected()
	next.addBackup(func() { next.addCommits(7301) })
	expected[0], expected[7202] = "backup 2.1, catalog 7300, counter 0, commits 7301", gap+"it continues at 1970-01-01T02:01:41.000Z"
	requireExpected()

	require.NoError(t, filepath.WalkDir(root, func(path string, _ os.DirEntry, _ error) error { return os.Chtimes(path, time.Time{}, time.Unix(0, 0)) }))
	require.NoError(t, next.DeleteExpired(t.Context(), time.Unix(15, 0), next.position.Sequence))
	requireExpected()
	for _, step := range []struct {
		limit     int64
		firstTime string
	}{{16, "00:00:16"}, {7301, "02:01:41"}} {
		require.NoError(t, next.DeleteExpired(t.Context(), time.Unix(step.limit, 0), next.position.Sequence))
		for second := range expected {
			if second != 0 && second < step.limit {
				expected[second] = "the time is outside the retention: the archive starts at 1970-01-01T" + step.firstTime + ".000Z"
			}
		}
		requireExpected()
	}
	require.NoError(t, filepath.WalkDir(filepath.Join(root, w.getDirectory("")), func(path string, entry os.DirEntry, err error) error {
		require.True(t, entry.IsDir(), path)
		return err
	}))
}

func TestCommitTimestampRestoresATimeBeforeAClockJump(t *testing.T) {
	root := t.TempDir()
	w := newEpochWriter(t, root, 1, 1)
	w.addBackup(func() {})
	w.addCommits(11, 13)
	w.position = w.position.CloneVT()
	w.position.ClockJumpEnd = toTimestamp(9010)
	w.addCommits(9000)
	require.Contains(t, describePoint(t, root, 12), "or a commit timestamp: 12.000000000 is that time")
	require.Equal(t, "backup 1.1, catalog 1, counter 0, commits 11 13 9000", describePoint(t, root, 0))
	require.Equal(t, "backup 1.1, catalog 1, counter 0, commits 11", describeTarget(t, root, Target{Timestamp: hlc.Timestamp(toTimestamp(12))}))
}

// Below cluster version 5, a start from old disks has begun epoch 3 after epoch 9, or has continued it.
func TestDiscardedEpochOfAnEarlierReleaseIsNotTheNewest(t *testing.T) {
	for _, startSecond := range []int64{10, 30} {
		root := t.TempDir()
		discarded, current := newEpochWriter(t, root, 9, 20), newEpochWriter(t, root, 3, startSecond)
		discarded.addBackup(func() { discarded.addCommits(21) })
		current.addBackup(func() {})
		current.addCommits(35, 45)
		expected := fmt.Sprintf("backup 3.1, catalog %d, counter 0, commits 35", startSecond)
		require.Equal(t, expected+" 45", describePoint(t, root, 0))

		require.NoError(t, discarded.MarkEnded(t.Context()))
		next := newEpochWriter(t, root, 10, 50)
		next.addBackup(func() {})
		require.NoError(t, next.DeleteExpired(t.Context(), time.Unix(40, 0), next.position.Sequence))
		require.Equal(t, expected, describePoint(t, root, 40))
		require.Equal(t, "backup 9.1, catalog 20, counter 0, commits 21", describePoint(t, root, 21))
		require.Equal(t, "backup 10.1, catalog 50, counter 0, commits", describePoint(t, root, 0))
	}
}

func TestDiscardedEpochWithAClockJumpIsNotTheNewest(t *testing.T) {
	for _, isMarked := range []bool{false, true} {
		root := t.TempDir()
		discarded, current := newEpochWriter(t, root, 1, 10), newEpochWriter(t, root, 2, 20)
		discarded.addBackup(func() {})
		if isMarked {
			require.NoError(t, discarded.MarkEnded(t.Context()))
		} else {
			discarded.position.ClockJumpEnd = toTimestamp(9010)
		}
		discarded.addCommits(9000)
		current.addBackup(func() {})
		require.Equal(t, "backup 2.1, catalog 20, counter 0, commits", describePoint(t, root, 0))
	}
}

func TestCountersOutlastUnlistedCheckpoints(t *testing.T) {
	root := t.TempDir()
	w := newEpochWriter(t, root, 1, 1)
	w.addBackup(func() {})
	// Segment n ends at second 10 * n, and repeats the checkpoint at the end of its predecessor.
	for sequence := int64(2); sequence <= 6; sequence++ {
		header := &protocol.SegmentHeader{End: w.position.CloneVT(), CheckpointTimestamp: w.position.Timestamp}
		if header.End.Timestamp = toTimestamp(10 * sequence); sequence != 4 {
			header.NextAutoIncrements = map[uint32]uint64{1: uint64(100 * (sequence - 1))}
		}
		w.addSegment(header, &SegmentBuilder{})
	}
	for _, isLastListed := range []bool{false, true} {
		if isLastListed {
			require.NoError(t, w.CreateCheckpoint(t.Context(), nil, &protocol.FeedCheckpoint{Position: w.position})) // The table is dropped.
		}
		for second, counter := range map[int64]uint64{15: 200, 20: 200, 25: 200, 35: 400, 60: 500} {
			point, err := FindRecoveryPoint(t.Context(), []Feed{w.Feed}, Target{Time: time.Unix(second, 0)})
			require.NoError(t, err)
			require.NoError(t, point.VisitChanges(t.Context(), KeyFilter{}, nil, func(uint64) {}))
			require.Equal(t, counter, point.NextAutoIncrements[1], "second %d", second)
		}
	}
}

func FuzzRowBlock(f *testing.F) {
	builder := &RowFileBuilder{}
	require.NoError(f, builder.addStep(make([]byte, 100)))
	f.Add(builder.content)
	f.Fuzz(func(t *testing.T, content []byte) {
		if _, err := (CompressedBlock{RowBlock: &protocol.RowBlock{}, content: content}).AppendRows(nil); err != nil {
			require.ErrorIs(t, err, ErrDamaged)
		}
	})
}

// The disks are copied after second 12. The discarded history has an epoch from second 20, without a backup.
func TestContinuedEpochDoesNotAnswerForDiscardedTimes(t *testing.T) {
	root := t.TempDir()
	discarded, current := newEpochWriter(t, root, 9, 20), newEpochWriter(t, root, 3, 10)
	discarded.addCommits(21, 25)
	current.addBackup(func() {})
	current.addCommits(12)
	current.addCommits(35)
	require.Equal(t, "backup 3.1, catalog 10, counter 0, commits", describePoint(t, root, 11))
	require.Equal(t, "backup 3.1, catalog 10, counter 0, commits 12", describePoint(t, root, 12))
	for _, second := range []int64{13, 22, 25} {
		require.Contains(t, describePoint(t, root, second), "has discarded epoch 9", second)
	}
	require.Equal(t, "backup 3.1, catalog 10, counter 0, commits 12 35", describePoint(t, root, 35))
}
