package archive

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"math"
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// Invariant: from cluster version 5, an epoch starts only with a number above all others of its cluster in the archive,
// and after the highest of those is marked as ended. For earlier epochs, see sortByAge.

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

// sortByAge takes the epochs of one cluster in ascending order, and returns them with the oldest first.
//
// Below cluster version 5, a start from old disks leaves the current epoch below those of the discarded history. Such an epoch
// has no marker, and ends after a higher one. No other does, because the timestamps of one history rise.
func sortByAge(ctx context.Context, feeds []Feed) ([]Feed, error) {
	feeds = slices.Clone(feeds)
	ends := map[uint64]*protocol.FeedPosition{}
	for index := len(feeds) - 2; index >= 0; index-- {
		feed := feeds[index]
		if isEnded, err := feed.isMarkedEnded(ctx); err != nil {
			return nil, err
		} else if isEnded {
			continue
		}
		newIndex := index
		for otherIndex := index; otherIndex < len(feeds); otherIndex++ {
			other := feeds[otherIndex]
			if ends[other.Epoch] == nil {
				end, err := other.findReadableEnd(ctx)
				if err != nil {
					return nil, err
				}
				ends[other.Epoch] = end
			}
			// After a jump of the clocks, the timestamps are ahead of the wall time until its end.
			if end, otherEnd := ends[feed.Epoch], ends[other.Epoch].Timestamp; max(end.ClockJumpEnd, end.RepeatedTimesEnd) < otherEnd && otherEnd < end.Timestamp {
				newIndex = otherIndex
			}
		}
		feeds = slices.Insert(slices.Delete(feeds, index, index+1), newIndex, feed)
	}
	return feeds, nil
}

// findReadableEnd returns the latest position of the last segment, the last checkpoint and the last backup, or the zero value.
// It skips those that are damaged or have just expired.
func (f Feed) findReadableEnd(ctx context.Context) (*protocol.FeedPosition, error) {
	end := &protocol.FeedPosition{}
	var failure error
	addPosition := func(position *protocol.FeedPosition, err error) {
		if err == nil && position.GetTimestamp() > end.Timestamp {
			end = position
		} else if !errors.Is(err, ErrDamaged) && !errors.Is(err, fs.ErrNotExist) {
			failure = errors.Join(failure, err)
		}
	}
	sequence, err := f.findLastListedSequence(ctx)
	if addPosition(nil, err); sequence != 0 {
		header, err := f.ReadHeader(ctx, sequence)
		addPosition(header.GetEnd(), err)
	}
	checkpoint, _, err := f.FindCheckpoints(ctx, math.MaxUint64)
	addPosition(checkpoint.GetPosition(), err)
	backups, err := f.ListBackups(ctx)
	if addPosition(nil, err); len(backups) > 0 {
		state, err := backups[len(backups)-1].ReadState(ctx)
		addPosition(state.Completion.GetEnd().GetPosition(), err)
	}
	return end, failure
}
