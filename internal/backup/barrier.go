package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/hashvector"
	"github.com/hotsplit/hotsplit/internal/kvclient"
	"github.com/hotsplit/hotsplit/internal/protocol"
	"github.com/hotsplit/hotsplit/internal/wait"
)

const (
	maxBarrierAttempts = 8
	notifyTimeout      = 2 * time.Second
	maxParallelNotices = 256
)

// snapshot is the cluster's state at one instant, pinned on the stores.
type snapshot struct {
	backupID uint64
	time     time.Time
	pause    time.Duration
	catalog  *protocol.Catalog
	pieces   []kvclient.BarrierPiece
}

// pinSnapshot repeats the barrier until no partition has broken it.
func (s *session) pinSnapshot(ctx context.Context) (*snapshot, error) {
	for attempt := 1; ; attempt++ {
		pinned := &snapshot{}
		err := s.tryBarrier(ctx, pinned)
		if err == nil {
			return pinned, nil
		}
		s.notifyStores(context.WithoutCancel(ctx), pinned, true)
		if attempt == maxBarrierAttempts {
			return nil, fmt.Errorf("no consistent snapshot after %d attempts: %w", attempt, err)
		}
		// The held writes get time to drain before they are held again.
		if err := wait.Sleep(ctx, 2*s.MaxPause); err != nil {
			return nil, err
		}
	}
}

func (s *session) tryBarrier(ctx context.Context, pinned *snapshot) (err error) {
	if pinned.catalog, err = s.getCatalog(ctx); err != nil {
		return err
	}
	// A rehearsal holds nothing. It finds the boundaries and the leaders, wakes
	// idle groups, and fails if a partition is unavailable.
	spans, err := s.listSpans(ctx, pinned.catalog)
	if err != nil {
		return err
	}
	rehearsed, err := s.rows.SendBarrierStep(ctx, spans, &protocol.BarrierStep{})
	if err != nil {
		return fmt.Errorf("reach all partitions: %w", err)
	}
	pinned.backupID = uint64(max(1, time.Now().UnixNano()))
	for _, piece := range rehearsed {
		pinned.backupID = max(pinned.backupID, piece.State.GetBackupId()+1)
	}
	if err := s.holdAndRelease(ctx, pinned, getSpans(rehearsed)); err != nil {
		return err
	}
	for _, piece := range pinned.pieces {
		for _, groupID := range piece.PrimaryGroupIds {
			if !slices.ContainsFunc(pinned.catalog.Groups, func(group *protocol.TableGroup) bool { return group.Id == groupID }) {
				return fmt.Errorf("partition %d has a transaction whose outcome is in table group %d, which is being dropped", piece.Partition.PartitionId, groupID)
			}
		}
	}
	current, err := s.getCatalog(ctx)
	if err == nil && current.Version != pinned.catalog.Version {
		err = errors.New("the catalog changed during the barrier")
	}
	return err
}

func (s *session) holdAndRelease(ctx context.Context, pinned *snapshot, spans []*protocol.KeySpan) error {
	start := time.Now()
	holdContext, cancel := context.WithTimeout(ctx, s.MaxPause)
	defer cancel()
	var holdErr error
	pinned.pieces, holdErr = s.rows.SendBarrierStep(holdContext, spans, &protocol.BarrierStep{BackupId: pinned.backupID, HoldNanoseconds: int64(s.MaxPause)})
	pinned.time = time.Now()
	released, releaseErr := s.rows.SendBarrierStep(context.WithoutCancel(ctx), spans, &protocol.BarrierStep{BackupId: pinned.backupID})
	pinned.pause = time.Since(start)
	if holdErr != nil {
		return fmt.Errorf("hold all partitions within %v: %w", s.MaxPause, holdErr)
	}
	return cmp.Or(releaseErr, checkPhase(pinned.pieces, pinned.backupID, protocol.BarrierState_HELD), checkPhase(released, pinned.backupID, protocol.BarrierState_RELEASED))
}

func checkPhase(pieces []kvclient.BarrierPiece, backupID uint64, expected protocol.BarrierState_Phase) error {
	for _, piece := range pieces {
		if piece.State.GetBackupId() != backupID || piece.State.Phase != expected {
			return fmt.Errorf("the barrier of partition %d expired, or a merge or another backup replaced it", piece.Partition.PartitionId)
		}
	}
	return nil
}

// listSpans returns spans that cover every table group that has partitions. A
// group without tables may still hold commit records.
func (s *session) listSpans(ctx context.Context, catalog *protocol.Catalog) (spans []*protocol.KeySpan, err error) {
	for _, group := range catalog.Groups {
		if group.Layout == nil {
			continue
		}
		start, end := hashvector.GetGroupSpan(group.Id)
		groupSpans, err := s.rows.DivideSpan(ctx, start, end)
		if err != nil {
			return nil, fmt.Errorf("list the partitions of table group %s: %w", group.Name, err)
		}
		spans = append(spans, groupSpans...)
	}
	return spans, nil
}

func getSpans(pieces []kvclient.BarrierPiece) (spans []*protocol.KeySpan) {
	for _, piece := range pieces {
		spans = append(spans, piece.Span)
	}
	return spans
}

// notifyStores keeps the pins alive, or drops them. A store that misses this
// drops its pins after a timeout.
func (s *session) notifyStores(ctx context.Context, pinned *snapshot, isFinished bool) {
	addresses := map[string]bool{}
	for _, piece := range pinned.pieces {
		for _, replica := range piece.Partition.Replicas {
			addresses[replica.Address] = true
		}
	}
	ctx, cancel := context.WithTimeout(ctx, notifyTimeout)
	defer cancel()
	_ = runInParallel(ctx, slices.Collect(maps.Keys(addresses)), maxParallelNotices, func(ctx context.Context, address string) error {
		_ = s.Pool.Call(ctx, address, protocol.MethodExport, &protocol.ExportRequest{BackupId: pinned.backupID, IsFinished: isFinished}, &protocol.ExportResponse{})
		return nil
	})
}
