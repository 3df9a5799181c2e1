package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hotsplit/hotsplit/internal/control/fullbackup"
	"github.com/hotsplit/hotsplit/internal/kv/archive"
)

// CreateInArchive makes the stores write a full backup to the cluster's archive, or complete the one that is incomplete.
// config.Parallelism applies to each store.
func CreateInArchive(ctx context.Context, config Config) (Summary, error) {
	s := newSession(config)
	defer s.rows.Close()
	statusCtx, cancel := context.WithTimeout(ctx, controllerTimeout)
	defer cancel()
	status, err := s.Controller.GetFeedStatus(statusCtx)
	if err != nil {
		return Summary{}, err
	} else if status == nil {
		return Summary{}, errors.New(`the cluster has no archive; name a directory, or run "hotsplit settings --archive LOCATION"`)
	} else if status.Collector == "" && status.Record.Position.Sequence > 0 {
		return Summary{}, errors.New(`a backup in the archive needs the change feed, but no collector is running; start "hotsplit feed"`)
	}
	bucket, err := archive.OpenBucket(status.Record.Location)
	if err != nil {
		return Summary{}, err
	}
	runner := &fullbackup.Runner{
		Controller: s.Controller, Stores: s.rows.Client, Location: status.Record.Location, Parallelism: s.Parallelism, SharedSpanBytes: fullbackup.DefaultSharedSpanBytes,
		Feed: archive.Feed{Bucket: bucket, ClusterID: s.Pool.GetClusterID(), Epoch: status.Record.Epoch},
	}
	if _, err := runner.Feed.ListBackups(ctx); errors.Is(err, archive.ErrNotMounted) && status.Record.Position.Sequence > 0 {
		return Summary{}, err
	}
	var reportedError string
	stop := repeatUntilStopped(ctx, progressInterval, func(context.Context) {
		progress := runner.GetProgress()
		if progress.LastError != nil && progress.LastError.Error() != reportedError && s.OnWait != nil {
			reportedError = progress.LastError.Error()
			s.OnWait("retrying: " + reportedError)
		} else if s.OnProgress != nil {
			s.OnProgress(Progress{Phase: "uploading", Unit: "partitions", RowCount: progress.RowCount, DoneFiles: progress.DonePartitionCount, FileCount: progress.PartitionCount})
		}
	})
	completion, err := runner.Run(ctx)
	if stop(); err != nil {
		return Summary{}, fmt.Errorf("%w; the backup is incomplete, and the next one continues it", err)
	}
	definition, err := runner.Feed.ReadCatalog(ctx, completion.End.Position.CatalogVersion)
	return Summary{
		Time: GetRestorableTime(completion.UnixNanoseconds), TableCount: len(definition.GetTables()),
		RowCount: completion.RowCount, FileCount: int(completion.FileCount), SizeBytes: completion.RowBytes,
	}, err
}

// GetRestorableTime returns the first whole second that a backup which was completed at unixNanoseconds restores. Zero gives the zero time.
func GetRestorableTime(unixNanoseconds int64) time.Time {
	if unixNanoseconds == 0 {
		return time.Time{}
	}
	return time.Unix(0, unixNanoseconds).Add(time.Second - 1).Truncate(time.Second).UTC()
}
