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
	firstSequence, err := f.deleteLeadingObjects(ctx, f.getDirectory("segments"), limit, keptSequence)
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
