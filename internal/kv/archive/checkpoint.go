package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// checkpointDirectoryPeriod bounds a listing.
const checkpointDirectoryPeriod = uint64(time.Hour)

func (f Feed) getCheckpointDirectory(period uint64) string {
	return fmt.Sprintf("%s/%016d", f.getDirectory("checkpoints"), period)
}

func (f Feed) getCheckpointName(timestamp uint64) string {
	return fmt.Sprintf("%s/%020d", f.getCheckpointDirectory(timestamp/checkpointDirectoryPeriod), timestamp)
}

// CreateCheckpoint stores next, unless its timestamp has a checkpoint. It then deletes previous, which may be nil,
// if only their timestamps differ.
func (f Feed) CreateCheckpoint(ctx context.Context, previous, next *protocol.FeedCheckpoint) error {
	err := ignoreExisting(f.createMessage(ctx, f.getCheckpointName(next.Position.Timestamp), next))
	if err != nil || previous == nil || previous.Position.Timestamp >= next.Position.Timestamp {
		return err
	}
	advanced := previous.CloneVT()
	if advanced.Position.Timestamp = next.Position.Timestamp; !advanced.EqualVT(next) {
		return nil
	}
	return f.deleteObject(ctx, f.getCheckpointName(previous.Position.Timestamp))
}

// FindCheckpoints returns the last checkpoint below timestamp and the first other one. Either may be nil.
func (f Feed) FindCheckpoints(ctx context.Context, timestamp hlc.Timestamp) (before, after *protocol.FeedCheckpoint, err error) {
	const maxAttempts = 10
	for range maxAttempts { // A running collector may have replaced a listed checkpoint.
		if before, after, err = f.tryFindCheckpoints(ctx, uint64(timestamp)); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return before, after, err
}

func (f Feed) tryFindCheckpoints(ctx context.Context, timestamp uint64) (before, after *protocol.FeedCheckpoint, _ error) {
	periods, err := listNumbers(ctx, f.Bucket, f.getDirectory("checkpoints"), 10)
	ownIndex, hasOwn := slices.BinarySearch(periods, timestamp/checkpointDirectoryPeriod)
	if !hasOwn {
		periods = slices.Insert(periods, ownIndex, timestamp/checkpointDirectoryPeriod)
	}
	// The earlier one is read first, so a checkpoint that replaces it is found by the second search.
	for index := ownIndex; index >= 0 && before == nil && err == nil; index-- {
		before, err = f.readNeighbor(ctx, periods[index], timestamp, -1)
	}
	for index := ownIndex; index < len(periods) && after == nil && err == nil; index++ {
		after, err = f.readNeighbor(ctx, periods[index], timestamp, 0)
	}
	return before, after, err
}

// readNeighbor returns the checkpoint of period that is offset positions after the first from timestamp on, or nil.
func (f Feed) readNeighbor(ctx context.Context, period, timestamp uint64, offset int) (*protocol.FeedCheckpoint, error) {
	timestamps, err := listNumbers(ctx, f.Bucket, f.getCheckpointDirectory(period), 10)
	index, _ := slices.BinarySearch(timestamps, timestamp)
	if index += offset; err != nil || index < 0 || index == len(timestamps) {
		return nil, err
	}
	checkpoint := &protocol.FeedCheckpoint{}
	return checkpoint, f.loadMessage(ctx, f.getCheckpointName(timestamps[index]), checkpoint, func() bool {
		return checkpoint.Position.GetTimestamp() == timestamps[index]
	})
}
