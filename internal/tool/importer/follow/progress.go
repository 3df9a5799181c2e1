package follow

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

// backlog is the part of a binlog that is not yet applied.
type backlog struct {
	lag time.Duration
	// byteCount is zero if the position has only GTIDs.
	byteCount uint64
}

// reportProgress prints a line at each reportInterval, until ctx ends.
func (f *sourceFollower) reportProgress(ctx context.Context) error {
	var previous followerStatus
	var previousBacklog backlog
	for previousTime, delay := time.Now(), time.Second; ; delay = reportInterval {
		if err := wait.Sleep(ctx, delay); err != nil {
			return err
		}
		status, seconds := f.getStatus(), time.Since(previousTime).Seconds()
		previousTime = time.Now()
		line := fmt.Sprintf("%s: applied %d transactions (%.0f/s) up to %s", f.source.Name, status.transactionCount,
			float64(status.transactionCount-previous.transactionCount)/seconds, status.checkpoint.Position)
		current, err := f.measureBacklog(ctx)
		if ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			line += fmt.Sprintf(", lag unknown: %v", err)
		} else {
			line += formatBacklog(current, previousBacklog, seconds)
		}
		f.OnMessage(line)
		previous, previousBacklog = status, current
	}
}

func formatBacklog(current, previous backlog, elapsedSeconds float64) string {
	text := fmt.Sprintf(", lag %.0f s", current.lag.Seconds())
	if current.lag <= time.Second || current.byteCount == 0 {
		return text
	}
	text += fmt.Sprintf(", %s of binlog behind", humanize.IBytes(current.byteCount))
	if current.byteCount < previous.byteCount {
		text += fmt.Sprintf(", about %.0f s to catch up", elapsedSeconds*float64(current.byteCount)/float64(previous.byteCount-current.byteCount))
	}
	return text
}

// measureBacklog takes the lag as the age, by the source's clock, of the last applied transaction, if there is a later one.
func (f *sourceFollower) measureBacklog(ctx context.Context) (result backlog, err error) {
	ctx, cancel := context.WithTimeout(ctx, reportInterval)
	defer cancel()
	end, err := readBinlogEnd(ctx, f.source, f.source.DB)
	if err == nil { // Without this, the first transaction after a pause would show that pause as its lag.
		err = wait.Sleep(ctx, heartbeatPeriod)
	}
	status := f.getStatus()
	applied := status.checkpoint.Position
	if err != nil || applied.hasReached(f.source, end) {
		return result, err
	}
	result.lag = time.Duration(end.FileTime-min(end.FileTime, max(status.lastCommitTime, f.source.Start.FileTime))) * time.Second
	if applied.Server != end.Server {
		return result, nil
	}
	files, err := queryStrings(ctx, f.source.DB, "SHOW BINARY LOGS")
	for _, file := range files {
		size, err := strconv.ParseUint(file[1], 10, 64)
		if err != nil {
			return result, err
		}
		if order := compareFiles(file[0], applied.File); order > 0 {
			result.byteCount += size
		} else if order == 0 {
			result.byteCount += size - min(size, uint64(applied.Offset))
		}
	}
	return result, err
}
