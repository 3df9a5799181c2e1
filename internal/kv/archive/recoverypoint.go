package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/changefeed"
)

// prefetchedSegmentCount bounds the requests of VisitChanges, and its memory to that many times fullReadBytes.
const prefetchedSegmentCount = 32

// maxSegmentsPerCheckpoint exceeds the segments of the longest interval between two checkpoints.
const maxSegmentsPerCheckpoint = 64

// ErrNotReached reports a Target after the end of the archive's newest epoch.
var ErrNotReached = errors.New("the archive has not reached that time")

// ErrBeforeRetention reports a Target before the oldest complete backup.
var ErrBeforeRetention = errors.New("the time is outside the retention")

var errGap = errors.New("the change feed has a gap")

// Target selects a RecoveryPoint. The zero value selects the newest.
type Target struct {
	// At most one of Time and Timestamp is set.
	Time      time.Time
	Timestamp hlc.Timestamp
	// ExcludedBackups are not used.
	ExcludedBackups []Backup
}

func (t Target) isNewest() bool { return t.Time.IsZero() && t.Timestamp == 0 }

// getTimestamp ignores clock jumps.
func (t Target) getTimestamp() hlc.Timestamp {
	switch {
	case t.Time.IsZero() || t.Time.Year() > 2261: // UnixNano overflows in 2262.
		return cmp.Or(t.Timestamp, math.MaxInt64)
	case t.Time.Year() < 1970:
		return 0
	}
	return hlc.FromTime(t.Time)
}

// getFirstTimestamp returns the lowest value of getTimestamp that completion restores.
func (t Target) getFirstTimestamp(completion *protocol.BackupCompletion) hlc.Timestamp {
	if t.Timestamp != 0 {
		return hlc.Timestamp(completion.End.Position.Timestamp)
	}
	return hlc.Timestamp(completion.UnixNanoseconds)
}

// RecoveryPoint is a cluster's state at one timestamp: the rows of a backup, each replaced by its last change in VisitChanges.
type RecoveryPoint struct {
	Backup
	Plan      *protocol.BackupPlan
	Timestamp hlc.Timestamp
	Catalog   *protocol.Catalog
	// NextAutoIncrements has the counters of the checkpoints around Timestamp. Without a later checkpoint, the changed rows may exceed them.
	NextAutoIncrements map[uint32]uint64

	end          *protocol.FeedPosition // Of the backup.
	lastSequence uint64
}

func formatTime(timestamp hlc.Timestamp) string {
	return timestamp.ToTime().UTC().Format("2006-01-02T15:04:05.000Z")
}

// FindRecoveryPoint searches the epochs of one cluster, which are in ascending order. It reads neither rows nor changes.
func FindRecoveryPoint(ctx context.Context, feeds []Feed, target Target) (*RecoveryPoint, error) {
	sorted, err := sortByAge(ctx, feeds)
	if err != nil {
		return nil, err
	}
	if target.isNewest() || slices.Equal(sorted, feeds) {
		return searchEpochs(ctx, sorted, target)
	}
	// An epoch that has continued after a start from old disks also spans the times of the discarded ones, but lacks their rows.
	point, err := searchEpochs(ctx, feeds, target)
	if errors.Is(err, ErrNotReached) || errors.Is(err, errGap) {
		point, err = searchEpochs(ctx, sorted, target)
	}
	if err != nil {
		return nil, err
	}
	for _, older := range sorted[:slices.Index(sorted, point.Feed)] {
		if older.Epoch > point.Epoch {
			if err := point.checkDiscardedEpoch(ctx, older); err != nil {
				return nil, err
			}
		}
	}
	return point, nil
}

// checkDiscardedEpoch refuses a time between the copying of the old disks and the end of discarded. The archive lacks the time
// of that copy, but a backup or segment of p that ends by then is from before it: the epoch of p continued only later.
func (p *RecoveryPoint) checkDiscardedEpoch(ctx context.Context, discarded Feed) error {
	discardedEnd, err := discarded.findReadableEnd(ctx)
	if err != nil || p.Timestamp > hlc.Timestamp(discardedEnd.Timestamp) {
		return err
	}
	end := p.end
	if p.lastSequence > end.Sequence {
		header, err := p.ReadHeader(ctx, p.lastSequence)
		if err != nil {
			return err
		}
		end = header.End
	}
	if p.Timestamp <= hlc.Timestamp(end.Timestamp) && end.Timestamp <= discardedEnd.Timestamp {
		return nil
	}
	return fmt.Errorf("%w at %s: a start from old disks has discarded epoch %d, which has no full backup of that time; restore a time after %s",
		errGap, formatTime(p.Timestamp), discarded.Epoch, formatTime(hlc.Timestamp(discardedEnd.Timestamp)+hlc.Timestamp(time.Millisecond)))
}

// searchEpochs uses the last of feeds that has a backup from before target.
func searchEpochs(ctx context.Context, feeds []Feed, target Target) (*RecoveryPoint, error) {
	var nextTimestamp hlc.Timestamp // The first restorable one after target.
	var damage error
	for index, feed := range slices.Backward(feeds) {
		backups, err := feed.ListBackups(ctx)
		for _, backup := range slices.Backward(backups) {
			state, err := backup.ReadState(ctx)
			if damage = cmp.Or(damage, state.Damage); err != nil {
				return nil, err
			} else if state.Completion == nil || slices.Contains(target.ExcludedBackups, backup) {
				continue
			} else if first := target.getFirstTimestamp(state.Completion); first > target.getTimestamp() {
				nextTimestamp = first
				continue
			}
			isEnded := index < len(feeds)-1
			if !isEnded {
				if isEnded, err = feed.isMarkedEnded(ctx); err != nil {
					return nil, err
				}
			}
			point, err := newRecoveryPoint(ctx, state, target)
			if err == nil && isEnded && target.isNewest() {
				err = fmt.Errorf("%w: it ends at %s", ErrNotReached, formatTime(point.Timestamp))
			}
			if errors.Is(err, ErrNotReached) && isEnded {
				return nil, describeGap(err, nextTimestamp, damage)
			}
			return point, err
		}
		if err != nil {
			return nil, err
		}
	}
	if damage != nil {
		return nil, damage
	} else if nextTimestamp == 0 {
		return nil, fmt.Errorf("%w: the archive has no complete full backup", ErrBeforeRetention)
	}
	return nil, fmt.Errorf("%w: the archive starts at %s", ErrBeforeRetention, formatTime(nextTimestamp+hlc.Timestamp(time.Millisecond-1)))
}

// describeGap does not wrap ErrNotReached, because the epoch has ended.
func describeGap(notReached error, nextTimestamp hlc.Timestamp, damage error) error {
	if damage != nil {
		return damage
	}
	next := "no full backup has been completed since"
	if nextTimestamp != 0 {
		next = "it continues at " + formatTime(nextTimestamp+hlc.Timestamp(time.Millisecond-1))
	}
	return fmt.Errorf("%s, where %w; %s", notReached.Error(), errGap, next)
}

func newRecoveryPoint(ctx context.Context, state BackupState, target Target) (_ *RecoveryPoint, err error) {
	p := &RecoveryPoint{Backup: state.Backup, Timestamp: target.getTimestamp(), end: state.Completion.End.Position, NextAutoIncrements: map[uint32]uint64{}}
	if p.Plan, err = p.ReadPlan(ctx); err != nil {
		return nil, err
	}
	last, err := p.findLastPosition(ctx)
	if err != nil {
		return nil, err
	}
	if !target.Time.IsZero() {
		if err := hlc.DecodeClockJumps(last).CheckWallTime(p.Timestamp); err != nil {
			return nil, fmt.Errorf("%w, or a commit timestamp: %v is that time if the clocks were still correct then", err, p.Timestamp)
		}
	} else if target.Timestamp == 0 {
		p.Timestamp = hlc.Timestamp(last.Timestamp)
	}
	if p.Timestamp > hlc.Timestamp(last.Timestamp) {
		return nil, fmt.Errorf("%w: it ends at %s", ErrNotReached, formatTime(hlc.Timestamp(last.Timestamp)))
	}
	before, after, err := p.FindCheckpoints(ctx, p.Timestamp)
	if err != nil {
		return nil, err
	} else if after != nil {
		last = after.Position
	}
	for _, checkpoint := range []*protocol.FeedCheckpoint{state.Completion.End, before, after} {
		p.raiseCounters(checkpoint.GetNextAutoIncrements())
	}
	version, err := p.findLastSegment(ctx, last)
	if err == nil {
		err = p.readLaterCounters(ctx, last.Sequence, after)
	}
	if err == nil && !target.Time.IsZero() {
		version, err = p.revertLaterChanges(ctx, version)
	}
	if err == nil {
		p.Catalog, err = p.ReadCatalog(ctx, version)
	}
	return p, err
}

func (p *RecoveryPoint) raiseCounters(counters map[uint32]uint64) {
	for tableID, next := range counters {
		p.NextAutoIncrements[tableID] = max(p.NextAutoIncrements[tableID], next)
	}
}

// readLaterCounters takes the counters that the segments after p.lastSequence, up to lastSequence, repeat from checkpoints that
// the listing has omitted. listed is the first listed checkpoint from p.Timestamp on, or nil.
func (p *RecoveryPoint) readLaterCounters(ctx context.Context, lastSequence uint64, listed *protocol.FeedCheckpoint) error {
	if listed != nil && listed.Position.Sequence <= p.lastSequence {
		return nil
	}
	for sequence := p.lastSequence + 1; sequence <= p.lastSequence+maxSegmentsPerCheckpoint && (listed == nil || sequence <= lastSequence); sequence++ {
		header, err := p.ReadHeader(ctx, sequence)
		if errors.Is(err, ErrDamaged) { // The rows of p.Timestamp do not need it.
			continue
		} else if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		} else if p.raiseCounters(header.NextAutoIncrements); hlc.Timestamp(header.CheckpointTimestamp) >= p.Timestamp {
			break
		}
	}
	return nil
}

// findLastPosition returns the newest checkpoint's position if that has reached p.Timestamp, and otherwise the end of the archive.
func (p *RecoveryPoint) findLastPosition(ctx context.Context) (*protocol.FeedPosition, error) {
	last := p.end
	checkpoint, _, err := p.FindCheckpoints(ctx, math.MaxUint64)
	if checkpoint.GetPosition().GetTimestamp() > last.Timestamp {
		last = checkpoint.Position
	}
	if err != nil || hlc.Timestamp(last.Timestamp) >= p.Timestamp {
		return last, err
	}
	startTime := hlc.FromTime(time.Now())
	listedSequence, err := p.findLastListedSequence(ctx)
	if err != nil {
		return nil, err
	}
	// The archive ends only where neither the listing nor a request finds a later segment. startTime ends the pursuit of a running collector.
	for sequence := max(listedSequence, last.Sequence+1); ; sequence++ {
		header, err := p.ReadHeader(ctx, sequence)
		if errors.Is(err, fs.ErrNotExist) && sequence > listedSequence {
			return last, nil
		} else if err != nil {
			return nil, err
		} else if last = header.End; hlc.Timestamp(last.Timestamp) >= min(p.Timestamp, startTime) {
			return last, nil
		}
	}
}

// findLastSegment sets p.lastSequence, and returns the catalog version of p.Timestamp. last is at or after p.Timestamp.
func (p *RecoveryPoint) findLastSegment(ctx context.Context, last *protocol.FeedPosition) (catalogVersion uint64, _ error) {
	isAfter := func(header *protocol.SegmentHeader) bool { return hlc.Timestamp(header.End.Timestamp) > p.Timestamp }
	header, err := p.FindSegment(ctx, last.Sequence, isAfter)
	if err != nil {
		return 0, err
	} else if header != nil {
		last = header.Start
	}
	if p.lastSequence = last.Sequence; hlc.Timestamp(last.Timestamp) < p.Timestamp {
		p.lastSequence++
	} else if hlc.Timestamp(last.Timestamp) > p.Timestamp && last.Sequence > p.end.Sequence {
		// A segment that the search did not find has led it to a later one, unless the previous one ends in time.
		if previous, err := p.ReadHeader(ctx, last.Sequence); err != nil {
			return 0, err
		} else if isAfter(previous) {
			return 0, fmt.Errorf("a request did not find a segment up to %s", p.getSegmentName(last.Sequence))
		}
	}
	return last.CatalogVersion, nil
}

// revertLaterChanges returns the catalog version before the changes that follow the last commit, and whose wall time is after
// p.Timestamp. Their own timestamps can be far lower, because only the stores of tables mix the wall time into the clocks.
func (p *RecoveryPoint) revertLaterChanges(ctx context.Context, catalogVersion uint64) (uint64, error) {
	for sequence := p.lastSequence; sequence > p.end.Sequence; sequence-- {
		segment, err := p.ReadSegment(ctx, sequence)
		if err != nil {
			return 0, err
		}
		if hlc.Timestamp(segment.End.Timestamp) <= p.Timestamp {
			if hlc.Timestamp(segment.ChangeUnixNanoseconds) <= p.Timestamp {
				break
			}
			catalogVersion = segment.Start.CatalogVersion
		}
		for part, err := range segment.ListParts(ctx) {
			if err != nil || part.Timestamp <= p.Timestamp {
				return catalogVersion, err
			}
		}
	}
	return catalogVersion, nil
}

// CountSegments returns the number of segments that VisitChanges reads.
func (p *RecoveryPoint) CountSegments() int {
	return int(max(p.lastSequence, p.Plan.Start.Sequence) - p.Plan.Start.Sequence)
}

// VisitChanges passes the changes from the backup's start to p.Timestamp to visit, each row's in their order, and calls beginSegment before
// those of each segment. filter only saves work, so visit also gets other rows. visit must not retain its argument.
// It also raises p.NextAutoIncrements to the counters of those segments.
func (p *RecoveryPoint) VisitChanges(
	ctx context.Context, filter KeyFilter, visit func(changefeed.Change) error, beginSegment func(catalogVersion uint64),
) error {
	position := p.Plan.Start
	for segment, err := range p.listSegments(ctx, filter) {
		if err != nil {
			return err
		}
		if segment.Start.SegmentId != position.SegmentId {
			return fmt.Errorf("archive file %s does not continue its predecessor: %w", p.getSegmentName(segment.End.Sequence), ErrDamaged)
		}
		p.raiseCounters(segment.NextAutoIncrements)
		beginSegment(segment.Start.CatalogVersion)
		for part, err := range segment.ListParts(ctx) {
			if err == nil && part.Timestamp > p.Timestamp {
				continue // Another stream may follow.
			}
			for rest := part.Changes; len(rest) > 0 && err == nil; {
				var change changefeed.Change
				if change, rest, err = changefeed.ReadChange(rest); err == nil {
					err = visit(change)
				}
			}
			if err != nil {
				return err
			}
		}
		position = segment.End
	}
	return nil
}

// listSegments reads ahead, because a day can have 400,000 small segments.
func (p *RecoveryPoint) listSegments(ctx context.Context, filter KeyFilter) iter.Seq2[Segment, error] {
	type result struct {
		segment Segment
		err     error
	}
	return func(yield func(Segment, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var pending []chan result
		for next := p.Plan.Start.Sequence + 1; next <= p.lastSequence || len(pending) > 0; pending = pending[1:] {
			for ; next <= p.lastSequence && len(pending) < prefetchedSegmentCount; next++ {
				done, sequence := make(chan result, 1), next
				pending = append(pending, done)
				go func() {
					segment, err := p.ReadFilteredSegment(ctx, sequence, filter)
					done <- result{segment, err}
				}()
			}
			if first := <-pending[0]; !yield(first.segment, cmp.Or(first.err, ctx.Err())) {
				return
			}
		}
	}
}
