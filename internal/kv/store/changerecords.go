package store

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	recordMaintenanceInterval = 500 * time.Millisecond
	// maxRecordDeletions limits the rate of range deletions, like maxStepsPerCollection.
	maxRecordDeletions = 16
	// A pass over all anchors steps over each deleted record of the memtable, so it starts at most once in recordDeletionInterval.
	recordDeletionInterval = 3 * time.Second
)

// changeRecords is the store's part of the change feed. See journal/change-feed.md.
type changeRecords struct {
	order     atomic.Pointer[protocol.RecordingOrder] // Nil in a cluster that has never had a feed.
	sizeBytes atomic.Uint64
	boots     bootHistory
}

func (s *Store) serveChangeFeed(server *transport.Server) {
	s.recordBoot()
	handleTask(s, server, protocol.MethodReadStoreChanges, s.serveStoreChanges)
}

// setRecordingOrder takes order, which may be nil or stale, from a heartbeat.
func (s *Store) setRecordingOrder(order *protocol.RecordingOrder) {
	if order != nil && s.changeRecords.order.Swap(order.CloneVT()) == nil {
		s.spawn(s.runRecordMaintenance)
	}
}

// runRecordMaintenance starts and stops the recording of the partitions that the store leads, and deletes released records.
func (s *Store) runRecordMaintenance() {
	var resumeKey []byte
	var passTime time.Time
	for ; s.ctx.Err() == nil; _ = wait.Sleep(s.ctx, recordMaintenanceInterval) {
		order := s.changeRecords.order.Load()
		if s.writeHistorySteps(s.ctx, s.listRecordingSteps(order.Step)); resumeKey == nil {
			if time.Since(passTime) < recordDeletionInterval {
				continue
			}
			passTime = time.Now()
		}
		var err error
		var sizeBytes uint64
		if resumeKey, err = s.database.DeleteChangeRecords(resumeKey, hlc.Timestamp(order.ReleasedTimestamp), maxRecordDeletions); err == nil {
			sizeBytes, err = s.database.MeasureChangeRecords()
		}
		if err != nil {
			s.fail(fmt.Errorf("delete the released change records: %w", err))
			return
		}
		s.changeRecords.sizeBytes.Store(sizeBytes)
	}
}

func (s *Store) listRecordingSteps(step *protocol.RecordingStep) (requests []*protocol.WriteRequest) {
	for _, r := range s.replicas.list() {
		if !r.group.GetStatus().Leading {
			continue
		}
		r.mu.RLock()
		recording := r.machine.GetRecording()
		r.mu.RUnlock()
		if recording.GetEpoch() < step.GetEpoch() && (step.IsRecording || recording.GetIsRecording()) {
			requests = append(requests, &protocol.WriteRequest{Key: r.start, Command: &protocol.WriteRequest_Recording{Recording: step}})
		}
	}
	return requests
}
