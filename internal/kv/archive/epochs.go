package archive

import (
	"context"
	"errors"
	"io"
	"io/fs"
)

// Invariant: an epoch starts only with a number above all others of its cluster in the archive, so the highest is the newest.

// ListFeeds returns every epoch of every cluster in bucket, in ascending order.
func ListFeeds(ctx context.Context, bucket Bucket) (feeds []Feed, _ error) {
	clusterIDs, err := listNumbers(ctx, bucket, RootDirectory, 16)
	for _, clusterID := range clusterIDs {
		epochs, err := Feed{Bucket: bucket, ClusterID: clusterID}.listEpochs(ctx)
		if err != nil {
			return nil, err
		}
		for _, epoch := range epochs {
			feeds = append(feeds, Feed{bucket, clusterID, epoch})
		}
	}
	return feeds, err
}

func (f Feed) listEpochs(ctx context.Context) ([]uint64, error) {
	return listNumbers(ctx, f.Bucket, f.getClusterDirectory(), 10)
}

// FindHighestEpoch returns zero if the archive has no epoch of the cluster.
func (f Feed) FindHighestEpoch(ctx context.Context) (uint64, error) {
	epochs, err := f.listEpochs(ctx)
	if len(epochs) == 0 {
		return 0, err
	}
	return epochs[len(epochs)-1], nil
}

func (f Feed) getEndMarkerName() string { return f.getDirectory("ended") }

// MarkEnded records that a later epoch starts. A restore then needs no listing to know that f lacks the newest rows.
func (f Feed) MarkEnded(ctx context.Context) error {
	return ignoreExisting(f.createObject(ctx, f.getEndMarkerName(), nil))
}

func (f Feed) isMarkedEnded(ctx context.Context) (bool, error) {
	err := f.readObject(ctx, f.getEndMarkerName(), 0, func(io.Reader) error { return nil })
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}
