package kvclient

import (
	"slices"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

const (
	// cursorRefreshPeriod is far below the time that a log of changes lasts.
	cursorRefreshPeriod = 50 * time.Millisecond
	maxRememberedLogs   = 16_384
	// maxCursorsPerLog covers over a minute, because the gaps grow with the cursors' age.
	maxCursorsPerLog = 24
)

// cursorHistory remembers cursors that a router has seen, for the partitions
// that a query reads only after its list. The zero value is ready to use.
type cursorHistory struct {
	mu      sync.Mutex
	byLogID map[uint64][]seenCursor // The newest first. Guarded by mu.
}

type seenCursor struct {
	position uint64
	time     time.Time // The cursor was returned before it.
}

// addCursors remembers the cursors of reads, which ended before now.
func (h *cursorHistory) addCursors(reads []recordedRead, now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for index := range reads {
		cursor := reads[index].cursor
		seen := h.byLogID[cursor.GetLogId()]
		if cursor == nil || len(seen) > 0 && now.Sub(seen[0].time) <= cursorRefreshPeriod {
			continue
		}
		if h.byLogID == nil || seen == nil && len(h.byLogID) >= maxRememberedLogs {
			h.byLogID = map[uint64][]seenCursor{}
		}
		h.byLogID[cursor.LogId] = pruneCursors(slices.Insert(seen, 0, seenCursor{cursor.Position, now}), now)
	}
}

// pruneCursors deletes each cursor whose older neighbor is at most twice as old as its newer one.
// A query that would have used it then gets a cursor that is at most twice as old as its list.
func pruneCursors(seen []seenCursor, now time.Time) []seenCursor {
	for index := 1; index < len(seen)-1; index++ {
		if now.Sub(seen[index+1].time) <= 2*now.Sub(seen[index-1].time) {
			seen = slices.Delete(seen, index, index+1)
		}
	}
	return seen[:min(len(seen), maxCursorsPerLog)]
}

// findCursor returns the newest remembered cursor of logID that was returned before limit, or nil.
func (h *cursorHistory) findCursor(logID uint64, limit time.Time) *protocol.ChangeCursor {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, cursor := range h.byLogID[logID] {
		if cursor.time.Before(limit) {
			return &protocol.ChangeCursor{LogId: logID, Position: cursor.position}
		}
	}
	return nil
}
