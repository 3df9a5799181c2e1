package collector

import (
	"context"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

const (
	// markTimeout is how long a pass waits for a store's first answer, which it needs for the mark, before it looks for other leaders.
	markTimeout = 500 * time.Millisecond
	// A store waits for its partitions as long as the pass has lasted, within these bounds.
	minStoreWait, maxStoreWait = 400 * time.Millisecond, 2 * time.Second
	// The keys without an answer are requested from all stores, after delays that double between these bounds.
	minPollInterval, maxPollInterval = 25 * time.Millisecond, 100 * time.Millisecond
	// After stallTimeout without a new answer, the remaining keys are also read singly.
	stallTimeout = 500 * time.Millisecond
	// Above maxListedGaps, a request names the keys that its store has not answered, which is a shorter list.
	maxListedGaps    = 256
	maxResponseBytes = 4 << 20
)

// readPass reads each key of some table groups at least once.
//
// It asks each store for the partitions that it leads, and needs no routes. A store with more changes than fit into a
// response is asked again at once, and all stores for the keys whose leaders are changing. See journal/feed-at-scale.md.
type readPass struct {
	*intervalRead
	groupIDs []uint32
	groups   []*protocol.KeySpan
	// gaps, without covered, are the keys that lack their last page.
	gaps, covered           []*protocol.KeySpan
	byStore                 map[*storeState]*storeProgress
	startTime, progressTime time.Time
	// awaitedCount stores have a call that the pass waits for until awaitDeadline, even if it has all keys.
	awaitedCount  int
	awaitDeadline time.Time
	singles       *singleReader // Nil unless it runs.
}

// storeProgress is one store's part of a readPass.
type storeProgress struct {
	answered             []*protocol.KeySpan
	continued            []*protocol.PartitionChanges
	previousBytes        int // storeState.byteCount of the previous pass.
	isAwaited, hasFailed bool
}

func (r *intervalRead) readGroups(ctx context.Context, groupIDs []uint32) error {
	ctx, cancel := context.WithCancel(ctx) // It ends the single reads.
	defer cancel()
	p := &readPass{intervalRead: r, groupIDs: groupIDs, byStore: map[*storeState]*storeProgress{}, startTime: time.Now(), progressTime: time.Now()}
	for _, groupID := range groupIDs {
		start, end := hashvector.GetGroupSpan(groupID)
		p.groups = append(p.groups, &protocol.KeySpan{Start: start, End: end})
	}
	p.gaps = p.groups
	for _, store := range r.stores.listed {
		p.byStore[store], store.byteCount = &storeProgress{previousBytes: store.byteCount}, 0
		p.askAndAwait(store)
	}
	if err := p.collectAnswers(ctx); err != nil {
		return err
	}
	for _, store := range r.stores.listed {
		if p.byStore[store].hasFailed { // One that has started meanwhile may have an old disk.
			p.askAndAwait(store)
		}
	}
	return p.collectAnswers(ctx)
}

// collectAnswers returns once every key has its last page, and no store is awaited.
func (p *readPass) collectAnswers(ctx context.Context) (err error) {
	timer := time.NewTimer(markTimeout)
	defer timer.Stop()
	var pollTime time.Time
	for pollInterval := minPollInterval; err == nil; {
		if !time.Now().Before(p.awaitDeadline) {
			p.stopAwaiting()
		}
		isPollDue := p.awaitedCount == 0 && !time.Now().Before(pollTime)
		// A subtraction visits all gaps, of which the loss of a zone leaves 20,000.
		if len(p.covered) > 0 && (isPollDue || 2*len(p.covered) >= len(p.gaps)) {
			p.gaps, p.covered = protocol.SubtractSpans(p.gaps, p.covered), p.covered[:0]
		}
		switch {
		case p.awaitedCount > 0:
			timer.Reset(time.Until(p.awaitDeadline))
		case len(p.gaps) == 0:
			return nil
		case isPollDue:
			p.pollGaps(ctx)
			pollTime, pollInterval = time.Now().Add(pollInterval), min(2*pollInterval, maxPollInterval)
			fallthrough
		default:
			timer.Reset(time.Until(pollTime))
		}
		select {
		case answer := <-p.stores.answers:
			err = p.takeAnswer(answer)
		case page := <-p.singles.getPages():
			err = p.takeSinglePage(page)
		case <-timer.C:
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

func (p *readPass) askAndAwait(store *storeState) {
	if progress := p.byStore[store]; !progress.isAwaited && !store.isLate {
		progress.isAwaited, p.awaitedCount, p.awaitDeadline = true, p.awaitedCount+1, time.Now().Add(markTimeout)
	}
	if !store.isBusy {
		p.askStore(store, p.listMissingSpans(store))
	}
}

func (p *readPass) stopAwaiting() {
	for index := 0; p.awaitedCount > 0; index++ {
		if store := p.stores.listed[index]; p.byStore[store].isAwaited {
			p.byStore[store].isAwaited, store.isLate, p.awaitedCount = false, true, p.awaitedCount-1
		}
	}
}

// listMissingSpans returns a superset of the keys for which store must still be asked.
func (p *readPass) listMissingSpans(store *storeState) []*protocol.KeySpan {
	if len(p.gaps) > maxListedGaps {
		return protocol.SubtractSpans(p.groups, p.byStore[store].answered)
	}
	return protocol.SubtractSpans(p.gaps, p.byStore[store].answered)
}

// askStore asks only for the mark if spans is empty.
func (p *readPass) askStore(store *storeState, spans []*protocol.KeySpan) {
	progress := p.byStore[store]
	request := &protocol.StoreChangesRequest{
		AfterTimestamp: uint64(p.after), UntilTimestamp: uint64(p.until), Epoch: p.epoch, Spans: spans, Continued: progress.continued,
		MaxBytes: uint64(min(2*max(p.maxBytes/len(p.stores.listed), progress.previousBytes, store.byteCount), maxResponseBytes)),
		WaitMs:   uint32(min(max(time.Since(p.startTime), minStoreWait), maxStoreWait).Milliseconds()),
	}
	if len(spans) > 0 {
		request.GroupIds = p.groupIDs
	}
	p.stores.startCall(store, p, request)
}

// pollGaps asks the idle stores for the gaps. Single reads also resolve abandoned transactions, wake partitions and return their refusals.
func (p *readPass) pollGaps(ctx context.Context) {
	canPoll := p.canRepeatRequests && len(p.stores.listed) > 0
	var continued []*protocol.KeySpan
	for _, store := range p.stores.listed {
		if canPoll && !store.isBusy {
			if spans := p.listMissingSpans(store); len(spans) > 0 {
				p.askStore(store, spans)
			}
		}
		for _, changes := range p.byStore[store].continued {
			continued = append(continued, &protocol.KeySpan{Start: changes.Start, End: changes.End})
		}
	}
	if p.singles != nil {
		p.singles.gaps.Store(new(p.gaps))
	} else if !canPoll {
		p.singles = p.startSingleReader(ctx, p.gaps)
	} else if time.Since(p.progressTime) > stallTimeout {
		p.singles = p.startSingleReader(ctx, protocol.SubtractSpans(p.gaps, continued))
	}
}

func (p *readPass) takeAnswer(answer storeAnswer) error {
	p.stores.endCall(answer)
	store, response, progress := answer.store, answer.response, p.byStore[answer.store]
	if progress == nil {
		return nil
	} else if answer.pass != p {
		p.askStore(store, p.listMissingSpans(store))
		return nil
	}
	if progress.isAwaited {
		progress.isAwaited, p.awaitedCount = false, p.awaitedCount-1
	}
	progress.continued, progress.hasFailed = nil, response == nil
	p.clockJumps = p.clockJumps.Merge(hlc.DecodeClockJumps(response))
	for _, changes := range response.GetPartitions() {
		if cursor := changes.Page.GetCursor(); len(cursor) > 0 {
			progress.continued = append(progress.continued, &protocol.PartitionChanges{Start: changes.Start, End: changes.End, Page: &protocol.ChangePage{Cursor: cursor}})
		} else {
			span := &protocol.KeySpan{Start: changes.Start, End: changes.End}
			progress.answered, p.covered = append(progress.answered, span), append(p.covered, span)
		}
		if store.byteCount += len(changes.Page.GetCommits()); changes.Page != nil {
			if err := p.addPage(hashvector.GetGroupID(changes.Start), changes.Page); err != nil {
				return err
			}
		}
	}
	if len(response.GetPartitions()) > 0 {
		p.progressTime = time.Now()
	}
	if response.GetIsTruncated() && p.canRepeatRequests {
		p.askAndAwait(store)
	}
	return nil
}

// takeSinglePage returns the error that has ended the single reads, unless other keys were answered meanwhile.
func (p *readPass) takeSinglePage(page singlePage) error {
	if page.response == nil {
		hasProgress := p.progressTime.After(p.singles.startTime)
		if p.singles = nil; hasProgress {
			return nil
		}
		return page.err
	}
	p.clockJumps, p.progressTime = p.clockJumps.Merge(hlc.DecodeClockJumps(page.response)), time.Now()
	if len(page.response.ChangePage.Cursor) == 0 {
		p.covered = append(p.covered, &protocol.KeySpan{Start: page.key, End: slices.Clone(page.response.ResumeKey)})
	}
	return p.addPage(hashvector.GetGroupID(page.key), page.response.ChangePage)
}
