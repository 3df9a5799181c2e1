package fullbackup

import (
	"context"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

const (
	feedPollInterval = 250 * time.Millisecond
	// The archive is congested if a segment's write takes segmentDelayMargin longer than twice the baseline.
	segmentDelayMargin = 200 * time.Millisecond
	// Each completed upload adds firstGrowth to a full window, and slowGrowth after the first congestion.
	firstGrowth = 0.5
	slowGrowth  = 0.125
)

// uploadWindow limits the uploads of all stores and the Runner's own requests together, so that the change feed's writes to the same archive stay quick.
// It starts with one, because uploads that have begun cannot yield. See journal/backup-beside-feed.md.
type uploadWindow struct {
	mu           sync.Mutex // Guards the fields below.
	size, growth float64
	uploadCount  int
	waiters      []chan struct{} // The oldest first.
	maxSize      float64         // Until the next poll.
	baseline     time.Duration   // The shortest write of a segment since there was at most one upload.
}

func newUploadWindow() *uploadWindow { return &uploadWindow{size: 1, growth: firstGrowth, maxSize: 1} }

// runUpload calls upload once the window has room. upload must return at once if its context has ended.
func (w *uploadWindow) runUpload(upload func() error) error {
	admitted := make(chan struct{})
	w.mu.Lock()
	w.waiters = append(w.waiters, admitted)
	w.admitWaiters()
	w.mu.Unlock()
	<-admitted
	err := upload()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.uploadCount--; err == nil && len(w.waiters) > 0 {
		w.size = min(w.size+w.growth, w.maxSize)
	}
	w.admitWaiters()
	return err
}

func (w *uploadWindow) admitWaiters() {
	for ; len(w.waiters) > 0 && w.uploadCount < int(w.size); w.waiters = w.waiters[1:] {
		w.uploadCount++
		close(w.waiters[0])
	}
}

// recordPoll takes the duration of the collector's last write, which is valid only if the feed has advanced since the previous poll.
func (w *uploadWindow) recordPoll(hasAdvanced bool, segmentWrite time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if hasAdvanced && (w.uploadCount <= 1 || segmentWrite > 0 && segmentWrite < w.baseline) {
		w.baseline = segmentWrite // An archive that is slow by itself must not stop the backup.
	}
	isCongested := hasAdvanced && segmentWrite > 2*w.baseline+segmentDelayMargin
	if isCongested && w.uploadCount <= int(w.size) { // Otherwise the previous reduction has not taken effect.
		w.size, w.growth = float64(max(w.uploadCount/2, 1)), slowGrowth
	}
	if w.maxSize = w.size; hasAdvanced && !isCongested {
		w.maxSize *= 1 + w.growth
	}
}

// followFeed adjusts the window until ctx ends.
func (w *backupWork) followFeed(ctx context.Context) {
	for position := uint64(0); ; {
		callCtx, cancel := context.WithTimeout(ctx, controllerTimeout)
		status, _ := w.Controller.GetFeedStatus(callCtx) // The window keeps its size without a status.
		cancel()
		current := status.GetRecord().GetPosition().GetTimestamp()
		w.window.recordPoll(current > position, time.Duration(status.GetBackups().GetSegmentWriteNanoseconds()))
		if position = max(position, current); wait.Sleep(ctx, feedPollInterval) != nil {
			return
		}
	}
}
