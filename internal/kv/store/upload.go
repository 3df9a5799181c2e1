package store

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/archive"
)

const (
	// A file ends with the page that passes fullFileBytes or maxFileDuration.
	maxFileDuration   = 5 * time.Second
	planCheckInterval = time.Second
	// An upload needs up to memoryPerFileByte times the size of its file.
	memoryPerFileByte = 3
	// All uploads together use 1/uploadMemoryDivisor of Config.MemoryBytes.
	uploadMemoryDivisor = 8
)

var rowFileBuilders = sync.Pool{New: func() any { return &archive.RowFileBuilder{} }}

// uploader writes the files of full backups to the archive. It keeps no state of a backup. See journal/continuous-backup.md.
type uploader struct {
	store         *Store
	fullFileBytes int
	slots         *semaphore.Weighted

	// last is the backup of the last request. Its bucket keeps the connections.
	last atomic.Pointer[openedBackup]
}

// openedBackup is immutable.
type openedBackup struct {
	archive.Backup
	location string
	openTime time.Time
}

func newUploader(s *Store) *uploader {
	// One upload waits for the archive while the others use the CPUs.
	budgetBytes := s.config.MemoryBytes / uploadMemoryDivisor / memoryPerFileByte
	slotCount := min(int64(s.config.CPUCount)+1, max(budgetBytes/(archive.MaxRowFileBytes/2), 2))
	return &uploader{store: s, fullFileBytes: int(min(budgetBytes/slotCount, archive.MaxRowFileBytes)), slots: semaphore.NewWeighted(slotCount)}
}

// openBackup requires the backup's plan. A store whose directory is not the shared one
// would otherwise fill its own disk with files that nobody can read.
func (u *uploader) openBackup(ctx context.Context, request *protocol.UploadRequest) (_ archive.Backup, err error) {
	identity, last := u.store.config.Identity, u.last.Load()
	backup := archive.Backup{Feed: archive.Feed{ClusterID: identity.ClusterId, Epoch: request.Epoch}, Number: request.BackupNumber}
	if last == nil || last.location != request.Location {
		backup.Bucket, err = u.store.config.OpenBucket(request.Location)
	} else if backup.Bucket = last.Bucket; backup == last.Backup && time.Since(last.openTime) < planCheckInterval {
		return backup, nil
	}
	if err == nil {
		err = backup.CheckStarted(ctx)
	}
	if err != nil {
		return backup, fmt.Errorf("store %d cannot open the backup in the archive, which all stores must share: %w", identity.StoreId, err)
	}
	u.last.Store(&openedBackup{backup, request.Location, time.Now()})
	return backup, nil
}

// serveUpload reads pages as the leader until the file is full, or until another store leads the next key.
func (u *uploader) serveUpload(ctx context.Context, request *protocol.UploadRequest) (*protocol.UploadResponse, error) {
	s := u.store
	backup, err := u.openBackup(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := u.slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer u.slots.Release(1)
	builder, task := rowFileBuilders.Get().(*archive.RowFileBuilder), s.cpu.NewTask(cpushare.Background)
	key, end := request.Span.GetStart(), request.Span.GetEnd()
	for start := time.Now(); bytes.Compare(key, end) < 0 && builder.GetSize() < u.fullFileBytes && time.Since(start) < maxFileDuration; {
		page := s.Read(ctx, &protocol.ReadRequest{Key: key, IsBulk: true, Export: &protocol.ExportRequest{End: end, TableIds: request.TableIds}})
		if page.Failure != nil && bytes.Equal(key, request.Span.Start) {
			return nil, fmt.Errorf("store %d cannot read key %x: %v", s.config.Identity.StoreId, key, page.Failure.Code)
		} else if page.Failure != nil {
			break
		}
		err := builder.AddPage(&protocol.KeySpan{Start: key, End: page.ResumeKey}, request.Layout, page.Rows, task.Checkpoint)
		if task.Pause(); err != nil {
			return nil, err
		}
		key = page.ResumeKey
	}
	file, err := backup.CreateRowFile(ctx, int(request.SpanIndex), builder, func() { s.cpu.WaitForShortTurn(cpushare.Background) })
	if err == nil { // A failed request may still be reading the buffer.
		builder.Reset()
		rowFileBuilders.Put(builder)
	}
	return &protocol.UploadResponse{File: file, ResumeKey: key}, err
}
