package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/kv/ingest"
)

const sharePollInterval = 250 * time.Millisecond

// waitForShare repeats isReached until it holds or fails. It has no timeout, because an operator can restart the other process.
func (s *session) waitForShare(ctx context.Context, message string, isReached func() (bool, error)) error {
	for reportTime := time.Now(); ; {
		if isDone, err := isReached(); isDone || err != nil {
			return err
		} else if err := wait.Sleep(ctx, sharePollInterval); err != nil {
			return err
		} else if time.Since(reportTime) > waitReportInterval && s.OnWait != nil {
			reportTime = time.Now()
			s.OnWait(message)
		}
	}
}

// loadLaterShare loads into the tables that the first process creates, and reports its counts to that process.
func (s *session) loadLaterShare(ctx context.Context, job *restoreJob) error {
	var load *tableLoad
	err := s.waitForShare(ctx, "waiting for share 1 to create the tables", func() (bool, error) {
		target, err := s.checkTarget(ctx, job)
		if err == nil {
			load, _ = s.newTableLoad(job, target)
		}
		return load != nil, err
	})
	if err != nil || len(load.tables.listSchemas()) == 0 {
		return err
	}
	counts, err := load.loadRows(ctx)
	if err != nil {
		return err
	}
	return load.getShares().CreateResult(ctx, job.shareIndex, &protocol.ShareResult{KeyCounts: counts})
}

// addLaterShares waits for the other processes, and adds their counts.
func (l *tableLoad) addLaterShares(ctx context.Context, counts ingest.Counts) error {
	for shareIndex := 1; shareIndex < l.job.shares.ShareCount && len(l.tables.listSchemas()) > 0; shareIndex++ {
		err := l.waitForShare(ctx, fmt.Sprintf("waiting for share %d/%d", shareIndex+1, l.job.shares.ShareCount), func() (bool, error) {
			result, err := l.getShares().ReadResult(ctx, shareIndex)
			if errors.Is(err, fs.ErrNotExist) {
				return false, nil
			}
			counts.Add(result.GetKeyCounts())
			return true, err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
