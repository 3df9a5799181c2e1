package archive

import (
	"context"
	"math"
	"path"
	"strconv"
	"time"
)

// DeleteExpired deletes the segments of f and of the cluster's earlier epochs that were created before limit, oldest
// first, and then the catalogs that only they used. It keeps the segments of f from keptSequence on.
func (f Feed) DeleteExpired(ctx context.Context, limit time.Time, keptSequence uint64) error {
	for entry, err := range f.Bucket.List(ctx, f.getClusterDirectory()) {
		if err != nil {
			return err
		}
		if epoch, _ := strconv.ParseUint(entry.Name, 10, 64); epoch != 0 && epoch < f.Epoch {
			if err := (Feed{f.Bucket, f.ClusterID, epoch}).deleteExpiredOfEpoch(ctx, limit, math.MaxUint64); err != nil {
				return err
			}
		}
	}
	return f.deleteExpiredOfEpoch(ctx, limit, keptSequence)
}

func (f Feed) deleteExpiredOfEpoch(ctx context.Context, limit time.Time, keptSequence uint64) error {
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
