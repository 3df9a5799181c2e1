package collector

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/wait"
)

// intervalReader reads consecutive intervals with one catalog, while its session publishes the earlier ones.
type intervalReader struct {
	session      *session
	stop         func()
	added, taken chan struct{}

	mu    sync.Mutex
	reads []*intervalRead // Guarded by mu. Only the last can have an error.
}

// startReader starts at the session's position. The caller stops the reader.
func (s *session) startReader(ctx context.Context) *intervalReader {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	r := &intervalReader{session: s, added: make(chan struct{}, 1), taken: make(chan struct{}, 1), stop: func() {
		cancel()
		running.Wait()
	}}
	after, definition := hlc.Timestamp(s.position.Timestamp), s.catalog.Catalog
	running.Go(func() { r.readIntervals(ctx, after, definition) })
	return r
}

func (r *intervalReader) readIntervals(ctx context.Context, after hlc.Timestamp, definition *protocol.Catalog) {
	s := r.session
	s.config.Stores.Config.Pool.GetClock().Raise(after) // Only another collector may have seen that timestamp so far.
	stores := newStoreSet(ctx, s.config.Stores)
	maxLength := hlc.Timestamp(time.Second) // It limits an interval while the feed catches up.
	for ctx.Err() == nil {
		stores.update(s.membership.Load())
		startTime, now := time.Now(), s.getClock()
		maxBytes := s.config.MaxSegmentBytes * min(max(s.streamCount, len(stores.listed)/storesPerSegmentScale), maxSegmentScale)
		var read *intervalRead
		for until := after + min(now-after, maxLength); read == nil; {
			read = &intervalRead{stores: stores, after: after, until: until, maxBytes: maxBytes, canRepeatRequests: hasVersion5(definition)}
			if read.err = read.readTables(ctx, definition.Tables); errors.Is(read.err, errTooLarge) {
				until = read.findShorterEnd()
				read, maxLength = nil, max(until-after, min(now-after, maxLength)/4)
			}
		}
		if read.byteCount < maxBytes/3 && read.until-after == maxLength {
			maxLength *= 2
		}
		after, read.marks, read.commitBytes = read.until, stores.takeMarks(), nil
		isFailed := read.err != nil
		if r.addRead(ctx, read); isFailed {
			return
		} else if after == now {
			r.waitForInterval(ctx, after, startTime.Add(segmentInterval))
		}
	}
}

// addRead gives read to the session, and returns once the reads that it has not taken fill less than half of a segment.
func (r *intervalReader) addRead(ctx context.Context, read *intervalRead) {
	maxBytes := read.maxBytes
	r.mu.Lock()
	r.reads = append(r.reads, read)
	r.mu.Unlock()
	for wait.Notify(r.added); ctx.Err() == nil && r.countBytes() > maxBytes/2; {
		select {
		case <-r.taken:
		case <-ctx.Done():
		}
	}
}

func (r *intervalReader) countBytes() (byteCount int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, read := range r.reads {
		byteCount += read.byteCount
	}
	return byteCount
}

func (r *intervalReader) hasReads() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.reads) > 0 && r.reads[0].err == nil
}

// waitForInterval returns at dueTime, or once a router waits for a timestamp above after. The controller's
// response also raises the clock, which only messages do. A short wait follows a slow network, on which that call would delay the read.
func (r *intervalReader) waitForInterval(ctx context.Context, after hlc.Timestamp, dueTime time.Time) {
	if duration := time.Until(dueTime); duration > segmentInterval/2 {
		callCtx, cancel := context.WithCancel(ctx) // After a deadline, the client would look for another leader.
		defer cancel()
		defer time.AfterFunc(duration+segmentInterval, cancel).Stop()
		// Without an id, the call renews no lease for a session that hangs.
		request := &protocol.SyncFeedRequest{Position: &protocol.FeedPosition{Timestamp: uint64(after)}, WaitNanoseconds: int64(duration)}
		if _, err := r.session.config.Controller.SyncFeed(callCtx, request); err == nil {
			return
		}
	}
	_ = wait.Sleep(ctx, time.Until(dueTime))
}

// takeReads waits for the next read, and extends it by the later ones that fit into a segment. It adds their marks to marks, also after an error.
func (r *intervalReader) takeReads(ctx context.Context, marks diskMarks) (*intervalRead, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(r.reads) == 0 {
		r.mu.Unlock()
		select {
		case <-r.added:
		case <-ctx.Done():
		}
		if r.mu.Lock(); ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	first, takenCount := r.reads[0], 1
	marks.add(first.marks.list()...)
	for _, next := range r.reads[1:] {
		if next.err != nil || first.byteCount+next.byteCount > first.maxBytes {
			break
		}
		first.extend(next)
		marks.add(next.marks.list()...)
		takenCount++
	}
	r.reads = slices.Delete(r.reads, 0, takenCount)
	wait.Notify(r.taken)
	return first, first.err
}
