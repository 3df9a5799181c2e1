package archive

import (
	"context"
	"errors"
	"math"
	"path"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
)

const maxConcurrentDeletions = 16

// DeleteExpired deletes what neither a restore nor a consumer needs from limit on, in f and in the cluster's earlier epochs.
// It keeps the segments of f from keptSequence on.
//
// Invariant: the newest backup that was complete at limit stays, with all later backups and all segments after its start.
// Only a backup that has been read justifies a deletion, so whatever is unlisted or unreadable makes the archive keep more.
func (f Feed) DeleteExpired(ctx context.Context, limit time.Time, keptSequence uint64) error {
	epochs, err := f.listEpochs(ctx)
	if err != nil {
		return err
	}
	var earlierFeeds []Feed
	for _, epoch := range epochs {
		if epoch < f.Epoch {
			earlierFeeds = append(earlierFeeds, Feed{f.Bucket, f.ClusterID, epoch})
		}
	}
	hasBase, err := f.deleteExpiredOfEpoch(ctx, limit, keptSequence)
	sorted := earlierFeeds
	if err == nil && !hasBase {
		sorted, err = sortByAge(ctx, earlierFeeds)
	}
	isOrdered := slices.Equal(sorted, earlierFeeds) // Otherwise their times overlap, so each keeps its own base.
	for _, earlier := range slices.Backward(earlierFeeds) {
		switch {
		case err != nil:
		case hasBase && isOrdered:
			err = earlier.deleteEpoch(ctx, limit)
		default:
			hasBase, err = earlier.deleteExpiredOfEpoch(ctx, limit, math.MaxUint64)
		}
	}
	return err
}

// deleteExpiredOfEpoch reports whether a backup was complete at limit.
func (f Feed) deleteExpiredOfEpoch(ctx context.Context, limit time.Time, keptSequence uint64) (hasBase bool, _ error) {
	states, err := f.ReadBackupStates(ctx)
	if err != nil {
		return false, err
	}
	baseIndex := -1
	for index, state := range states {
		if state.Completion != nil && state.Completion.UnixNanoseconds <= limit.UnixNano() {
			baseIndex = index
		}
	}
	if baseIndex < 0 {
		return false, nil
	}
	keptVersion := uint64(math.MaxUint64)
	for index, state := range states {
		if index < baseIndex {
			if err := state.deleteFiles(ctx); err != nil {
				return false, err
			}
		} else if state.Start != nil {
			keptSequence, keptVersion = min(keptSequence, state.Start.Sequence+1), min(keptVersion, state.Start.CatalogVersion)
		}
	}
	return true, errors.Join(f.deleteCheckpoints(ctx, states[baseIndex].Completion.End.Position.Timestamp), f.deleteChanges(ctx, limit, keptSequence, keptVersion))
}

// deleteEpoch deletes the backups first, so that no restore chooses the epoch.
func (f Feed) deleteEpoch(ctx context.Context, limit time.Time) error {
	backups, err := f.ListBackups(ctx)
	for _, backup := range backups {
		err = errors.Join(err, backup.deleteFiles(ctx))
	}
	if err != nil {
		return err
	}
	return errors.Join(f.deleteCheckpoints(ctx, math.MaxUint64), f.deleteChanges(ctx, limit, math.MaxUint64, math.MaxUint64), f.deleteObject(ctx, f.getEndMarkerName()))
}

// deleteFiles deletes the completion first, so that no restore chooses the backup, and the plan next, so that no store adds a file.
func (b Backup) deleteFiles(ctx context.Context) error {
	for _, name := range []string{"completion", "plan"} {
		if err := b.deleteObject(ctx, b.getName(name)); err != nil {
			return err
		}
	}
	spanIndexes, err := listNumbers(ctx, b.Bucket, b.getName("spans"), 10)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentDeletions)
	for _, spanIndex := range spanIndexes {
		group.Go(func() error { return b.deleteDirectory(ctx, b.getSpanDirectory(int(spanIndex))) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return b.deleteDirectory(ctx, path.Clean(b.getName("")))
}

// deleteDirectory deletes the objects and the empty directories in directory, and then that.
func (f Feed) deleteDirectory(ctx context.Context, directory string) error {
	entries, err := listEntries(ctx, f.Bucket, directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if err := f.deleteObject(ctx, directory+"/"+entry.Name); err != nil {
			return err
		}
	}
	return f.deleteObject(ctx, directory)
}

// deleteCheckpoints deletes those below keptTimestamp.
func (f Feed) deleteCheckpoints(ctx context.Context, keptTimestamp uint64) error {
	periods, err := listNumbers(ctx, f.Bucket, f.getDirectory("checkpoints"), 10)
	for _, period := range periods {
		if keptPeriod := keptTimestamp / checkpointDirectoryPeriod; err == nil && period < keptPeriod {
			err = f.deleteDirectory(ctx, f.getCheckpointDirectory(period))
		} else if err == nil && period == keptPeriod {
			_, err = f.deleteLeadingObjects(ctx, f.getCheckpointDirectory(period), time.Now(), keptTimestamp)
		}
	}
	return err
}

// deleteChanges deletes the segments below keptSequence that were created before limit, oldest first,
// and then the catalogs below keptVersion that only they used.
func (f Feed) deleteChanges(ctx context.Context, limit time.Time, keptSequence, keptVersion uint64) error {
	firstSequence, err := f.deleteLeadingSegments(ctx, limit, keptSequence)
	if err != nil || firstSequence == 0 && keptSequence != math.MaxUint64 {
		return err
	} else if firstSequence != 0 {
		header, err := f.ReadHeader(ctx, firstSequence)
		if err != nil {
			return err
		}
		keptVersion = min(keptVersion, header.Start.CatalogVersion)
	}
	_, err = f.deleteLeadingObjects(ctx, f.getDirectory("catalogs"), limit, keptVersion)
	return err
}

// deleteLeadingSegments returns the sequence of the first segment that it keeps, or zero.
func (f Feed) deleteLeadingSegments(ctx context.Context, limit time.Time, keptSequence uint64) (uint64, error) {
	directories, err := listNumbers(ctx, f.Bucket, f.getDirectory("segments"), 10)
	for _, index := range directories {
		if sequence, err := f.deleteLeadingObjects(ctx, f.getSegmentDirectory(index), limit, keptSequence); sequence != 0 || err != nil {
			return sequence, err
		}
		_ = f.deleteObject(ctx, f.getSegmentDirectory(index)) // It stays while it has a foreign or partial file.
	}
	return 0, err
}

// deleteLeadingObjects returns the number of the first object that it keeps, or zero.
func (f Feed) deleteLeadingObjects(ctx context.Context, directory string, limit time.Time, keptNumber uint64) (uint64, error) {
	entries, err := listEntries(ctx, f.Bucket, directory)
	for _, entry := range entries {
		number, _ := strconv.ParseUint(entry.Name, 10, 64)
		isPartial, _ := path.Match(temporaryPattern, entry.Name)
		if isExpired := !entry.CreationTime.IsZero() && entry.CreationTime.Before(limit); isExpired && (isPartial || number != 0 && number < keptNumber) {
			if err := f.deleteObject(ctx, directory+"/"+entry.Name); err != nil {
				return 0, err
			}
		} else if number != 0 {
			return number, nil
		}
	}
	return 0, err
}
