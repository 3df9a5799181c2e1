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
func (f Feed) DeleteExpired(ctx context.Context, limit time.Time, keptSequence uint64) error {
	epochs, err := listNumbers(ctx, f.Bucket, f.getClusterDirectory(), 10)
	if err != nil {
		return err
	}
	hasBase, err := f.deleteExpiredOfEpoch(ctx, limit, keptSequence)
	for _, epoch := range slices.Backward(epochs) {
		earlier := Feed{f.Bucket, f.ClusterID, epoch}
		switch {
		case err != nil || epoch >= f.Epoch:
		case hasBase:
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
	baseIndex := 0
	for index, state := range states {
		if state.Completion != nil && state.Completion.UnixNanoseconds <= limit.UnixNano() {
			baseIndex, hasBase = index, true
		}
	}
	for index, state := range states {
		if index < baseIndex {
			if err := state.deleteFiles(ctx); err != nil {
				return false, err
			}
		} else if state.Start != nil {
			keptSequence = min(keptSequence, state.Start.Sequence+1)
		}
	}
	if hasBase {
		err = f.deleteCheckpoints(ctx, states[baseIndex].Completion.End.Position.Timestamp)
	}
	return hasBase, errors.Join(err, f.deleteChanges(ctx, limit, keptSequence))
}

func (f Feed) deleteEpoch(ctx context.Context, limit time.Time) error {
	backups, err := f.ListBackups(ctx)
	for _, backup := range backups {
		err = errors.Join(err, backup.deleteFiles(ctx))
	}
	return errors.Join(err, f.deleteCheckpoints(ctx, math.MaxUint64), f.deleteChanges(ctx, limit, math.MaxUint64))
}

// deleteFiles deletes the completion first, so that no restore chooses the backup, and the plan next, so that no store adds a file.
func (b Backup) deleteFiles(ctx context.Context) error {
	for _, name := range []string{"completion", "plan"} {
		if err := b.Bucket.Delete(ctx, b.getName(name)); err != nil {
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
	for entry, err := range f.Bucket.List(ctx, directory) {
		if err == nil {
			err = f.Bucket.Delete(ctx, directory+"/"+entry.Name)
		}
		if err != nil {
			return err
		}
	}
	return f.Bucket.Delete(ctx, directory)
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

// deleteChanges deletes the segments that were created before limit, oldest first, and then the catalogs that only they used.
func (f Feed) deleteChanges(ctx context.Context, limit time.Time, keptSequence uint64) error {
	firstSequence, err := f.deleteLeadingSegments(ctx, limit, keptSequence)
	keptVersion := uint64(0)
	switch {
	case err != nil:
		return err
	case firstSequence != 0:
		header, err := f.ReadHeader(ctx, firstSequence)
		if err != nil {
			return err
		}
		keptVersion = header.Start.CatalogVersion
	case keptSequence == math.MaxUint64:
		keptVersion = math.MaxUint64
	}
	_, err = f.deleteLeadingObjects(ctx, f.getDirectory("catalogs"), limit, keptVersion)
	return err
}

// deleteLeadingSegments returns the sequence of the first segment that it keeps, or zero.
func (f Feed) deleteLeadingSegments(ctx context.Context, limit time.Time, keptSequence uint64) (uint64, error) {
	for entry, err := range f.Bucket.List(ctx, f.getDirectory("segments")) {
		if err != nil {
			return 0, err
		} else if _, err := strconv.ParseUint(entry.Name, 10, 64); err != nil {
			continue
		}
		directory := f.getDirectory("segments") + "/" + entry.Name
		if sequence, err := f.deleteLeadingObjects(ctx, directory, limit, keptSequence); sequence != 0 || err != nil {
			return sequence, err
		}
		if keptSequence != 0 { // Otherwise the first segment may be on its way.
			_ = f.Bucket.Delete(ctx, directory) // It stays while it has a foreign or partial file.
		}
	}
	return 0, nil
}

// deleteLeadingObjects returns the number of the first object that it keeps, or zero.
func (f Feed) deleteLeadingObjects(ctx context.Context, directory string, limit time.Time, keptNumber uint64) (uint64, error) {
	for entry, err := range f.Bucket.List(ctx, directory) {
		if err != nil {
			return 0, err
		}
		number, _ := strconv.ParseUint(entry.Name, 10, 64)
		isPartial, _ := path.Match(temporaryPattern, entry.Name)
		if isExpired := entry.CreationTime.Before(limit); isExpired && (isPartial || number != 0 && number < keptNumber) {
			if err := f.Bucket.Delete(ctx, directory+"/"+entry.Name); err != nil {
				return 0, err
			}
		} else if number != 0 {
			return number, nil
		}
	}
	return 0, nil
}
