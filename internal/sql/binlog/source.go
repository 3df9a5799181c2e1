package binlog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/kv/archive"
	"github.com/hotsplit/hotsplit/internal/kv/changefeed"
)

const (
	pollInterval  = 40 * time.Millisecond
	statusTimeout = 10 * time.Second
	// positionTimeout is how long FindPosition waits for the collector, and a dump for a published segment to become visible.
	positionTimeout = 10 * time.Second
)

var (
	errFeedOff = newFatalError("the binary log is off; turn it on with hotsplit settings --archive")
	errPurged  = newFatalError("the archive no longer has the requested transactions; load a new dump, and continue from its position")
	// errFound ends the events of a segment early.
	errFound = errors.New("found")
)

// newFatalError returns the error after which a consumer must not reconnect with the same position.
func newFatalError(format string, arguments ...any) error {
	return sqlerror.New(sqlerror.BinlogUnavailable, format, arguments...)
}

// convertArchiveError converts the error of reading an object that must exist.
func convertArchiveError(err error) error {
	switch {
	case err == nil || errors.Is(err, context.Canceled):
		return err
	case errors.Is(err, fs.ErrNotExist):
		return newFatalError("a file of the archive has expired or is missing: %v", err)
	case errors.Is(err, archive.ErrDamaged):
		return newFatalError("%v", err)
	}
	return sqlerror.New(sqlerror.Retryable, "the archive is unavailable: %v; retry", err)
}

// Source is a router's access to the feed. It reads no store. It is safe for concurrent use.
type Source struct {
	// GetStatus is a linearizable read, which returns nil while the feed is off.
	GetStatus func(context.Context) (*protocol.FeedStatus, error)
	// TriggerCollection is GetStatus that also makes the collector start its next interval.
	TriggerCollection func(context.Context) (*protocol.FeedStatus, error)
	GetClusterID      func() uint64

	mu       sync.Mutex
	location string         // Guarded by mu.
	bucket   archive.Bucket // At location. Guarded by mu.
}

// epochView is an epoch that has had record.
type epochView struct {
	archive.Feed
	record *protocol.FeedRecord
}

func (v epochView) getIdentity(streamIndex int) Identity {
	return Identity{v.ClusterID, v.Epoch, streamIndex}
}

// confirmDeletion returns fatalErr if the segment sequence, which a request did not find, is gone for good, and otherwise a retryable error.
func (v epochView) confirmDeletion(ctx context.Context, sequence uint64, fatalErr error) error {
	isDeleted, err := v.IsSegmentDeleted(ctx, sequence)
	if isDeleted {
		return fatalErr
	}
	return convertArchiveError(cmp.Or(err, fmt.Errorf("segment %d is not visible on this router", sequence)))
}

// convertSegmentError is convertArchiveError for the error of reading the segment sequence.
func (v epochView) convertSegmentError(ctx context.Context, sequence uint64, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return v.confirmDeletion(ctx, sequence, convertArchiveError(err))
	}
	return convertArchiveError(err)
}

// findStream returns the first stream for streamNumber zero.
func (v epochView) findStream(streamNumber int) (Identity, error) {
	if streamNumber > int(v.record.StreamCount) {
		return Identity{}, newFatalError("the account's name selects stream %d, but the change feed has %d; after a change of that number, load a new dump", streamNumber, v.record.StreamCount)
	}
	return v.getIdentity(max(streamNumber-1, 0)), nil
}

// openEpoch waits until the archive has a segment, and all commits up to timestamp. isUrgent shortens that wait.
func (s *Source) openEpoch(ctx context.Context, timestamp hlc.Timestamp, isUrgent bool) (epochView, error) {
	getStatus := s.GetStatus
	if isUrgent {
		getStatus = s.TriggerCollection
	}
	for startTime := time.Now(); ; getStatus = s.GetStatus {
		status, err := readStatus(ctx, getStatus, statusTimeout)
		switch position := status.GetRecord().GetPosition(); {
		case err != nil:
			return epochView{}, err
		case status == nil:
			return epochView{}, errFeedOff
		case position.Sequence > 0 && hlc.Timestamp(position.Timestamp) >= timestamp:
			bucket, err := s.openBucket(status.Record.Location)
			return epochView{archive.Feed{Bucket: bucket, ClusterID: s.GetClusterID(), Epoch: status.Record.Epoch}, status.Record}, convertArchiveError(err)
		case time.Since(startTime) > positionTimeout:
			return epochView{}, sqlerror.New(sqlerror.Retryable, "the change feed has not reached the present within %v; see hotsplit status, and retry", positionTimeout)
		}
		if err := wait.Sleep(ctx, min(time.Millisecond+time.Since(startTime)/4, pollInterval)); err != nil {
			return epochView{}, err
		}
	}
}

func readStatus(ctx context.Context, getStatus func(context.Context) (*protocol.FeedStatus, error), timeout time.Duration) (*protocol.FeedStatus, error) {
	callCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	status, err := getStatus(callCtx)
	if err != nil && ctx.Err() == nil {
		return nil, sqlerror.New(sqlerror.Retryable, "the controller has not reported the state of the change feed: %v; retry", err)
	}
	return status, err
}

func (s *Source) openBucket(location string) (_ archive.Bucket, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if location != s.location {
		bucket, err := archive.OpenBucket(location)
		if err != nil {
			return nil, err
		}
		s.location, s.bucket = location, bucket
	}
	return s.bucket, nil
}

// findFirstSegment returns the oldest retained segment.
func (v epochView) findFirstSegment(ctx context.Context) (*protocol.SegmentHeader, error) {
	header, err := v.FindSegment(ctx, v.record.Position.Sequence, func(*protocol.SegmentHeader) bool { return true })
	switch {
	case err != nil:
		return nil, convertArchiveError(err)
	case header == nil:
		return nil, convertArchiveError(fmt.Errorf("%s has no segment of the change feed, and every router must be able to read it", v.record.Location))
	case header.Start.Sequence > 0:
		return header, v.confirmDeletion(ctx, header.Start.Sequence, nil)
	}
	return header, nil
}

// GetPurgedGTIDs returns @@gtid_purged.
func (s *Source) GetPurgedGTIDs(ctx context.Context) (string, error) {
	view, err := s.openEpoch(ctx, 0, false)
	if err != nil {
		return "", err
	}
	first, err := view.findFirstSegment(ctx)
	return view.getIdentity(0).FormatGTIDSets(first.GetStart().GetTransactionCounts()), err
}

// Position is a point between two transactions: the file and offset of one stream, and the GTIDs of all.
type Position struct {
	FileName      string
	Offset        uint64
	ExecutedGTIDs string
	// CatalogVersion is that of the last schema change before it.
	CatalogVersion uint64
}

// FindPosition returns the position after the commits up to timestamp or, unless isExact, any later one.
func (s *Source) FindPosition(ctx context.Context, streamNumber int, timestamp hlc.Timestamp, isExact bool) (Position, error) {
	view, err := s.openEpoch(ctx, timestamp, isExact) // The client may hold a global read lock.
	if err != nil {
		return Position{}, err
	}
	identity, err := view.findStream(streamNumber)
	if err != nil {
		return Position{}, err
	}
	start, header := view.record.Position, (*protocol.SegmentHeader)(nil)
	if isExact {
		if header, err = view.findSegmentAfter(ctx, timestamp); err != nil {
			return Position{}, err
		} else if header != nil {
			start = header.Start
		}
	}
	position := Position{FileName: identity.formatFileName(start.Sequence + 1), CatalogVersion: start.CatalogVersion}
	counts := make([]uint64, view.record.StreamCount)
	for index := range counts {
		w := &transactionWriter{eventWriter: eventWriter{Identity: view.getIdentity(index), sequence: start.Sequence + 1, send: func([]byte) error { return nil }}}
		if counts[index], err = w.seekTimestamp(ctx, view.Feed, start, header != nil, timestamp); err != nil {
			return Position{}, err
		} else if index == identity.StreamIndex {
			position.Offset = w.offset
		}
	}
	position.ExecutedGTIDs = identity.FormatGTIDSets(counts)
	return position, nil
}

// seekTimestamp writes the header of the file after start and, if hasSegment, its transactions up to timestamp. It returns the last GTID.
func (w *transactionWriter) seekTimestamp(ctx context.Context, feed archive.Feed, start *protocol.FeedPosition, hasSegment bool, timestamp hlc.Timestamp) (uint64, error) {
	count := start.GetTransactionCount(w.StreamIndex)
	if err := w.writeFileHeader(count); err != nil || !hasSegment {
		return count, err
	}
	segment, err := feed.ReadStream(ctx, w.sequence, w.StreamIndex)
	if err != nil {
		return 0, convertArchiveError(err)
	}
	err = w.writeSegment(ctx, feed, segment, func(number uint64, commitTimestamp hlc.Timestamp) error {
		if commitTimestamp > timestamp {
			return errFound
		}
		count = number
		return nil
	})
	if errors.Is(err, errFound) {
		err = nil
	}
	return count, err
}

// findSegmentAfter returns the first segment that ends after timestamp, or nil.
func (v epochView) findSegmentAfter(ctx context.Context, timestamp hlc.Timestamp) (*protocol.SegmentHeader, error) {
	if timestamp < hlc.Timestamp(v.record.StartTimestamp) {
		return nil, sqlerror.New(sqlerror.Retryable, "the change feed started after this snapshot; retry the transaction")
	}
	header, err := v.FindSegment(ctx, v.record.Position.Sequence, func(header *protocol.SegmentHeader) bool {
		return hlc.Timestamp(header.End.Timestamp) > timestamp
	})
	// The search skips absent segments, so the one before the result must be present.
	previousSequence := v.record.Position.Sequence
	if header != nil {
		previousSequence = header.Start.Sequence
	}
	if err == nil && (header == nil || hlc.Timestamp(header.Start.Timestamp) > timestamp) {
		_, err = v.ReadHeader(ctx, previousSequence)
	}
	return header, v.convertSegmentError(ctx, previousSequence, err)
}

// writeSegment writes the transactions of segment. Before each it calls beginTransaction with the number of its GTID and its timestamp.
func (w *transactionWriter) writeSegment(
	ctx context.Context, feed archive.Feed, segment archive.Segment, beginTransaction func(number uint64, timestamp hlc.Timestamp) error,
) error {
	if w.catalog == nil || w.catalog.GetVersion() != segment.Start.CatalogVersion {
		definition, err := feed.ReadCatalog(ctx, segment.Start.CatalogVersion)
		if err != nil {
			return convertArchiveError(err)
		} else if err := w.setCatalog(definition); err != nil {
			return err
		}
	}
	number := segment.Start.GetTransactionCount(w.StreamIndex)
	writeStatements := func(statements []*protocol.SchemaStatement, timestamp uint64) error {
		for _, statement := range statements {
			number++
			if err := beginTransaction(number, hlc.Timestamp(timestamp)); err != nil {
				return err
			} else if err := w.writeStatement(number, statement); err != nil {
				return err
			}
		}
		return nil
	}
	w.timestamp = hlc.Timestamp(segment.Start.Timestamp)
	err := writeStatements(segment.LeadingStatements, segment.Start.Timestamp+1)
	if err == nil {
		number, err = w.writeCommits(ctx, segment, number, beginTransaction)
	}
	if err == nil {
		w.timestamp = hlc.Timestamp(max(segment.End.Timestamp, segment.ChangeUnixNanoseconds))
		err = writeStatements(segment.Statements, segment.End.Timestamp)
	}
	if err != nil {
		return err
	} else if expected := segment.End.GetTransactionCount(w.StreamIndex); number != expected {
		return newFatalError("segment %d ends at transaction %d, expected %d", segment.End.Sequence, number, expected)
	}
	return nil
}

// writeCommits returns the number of the last commit of segment. Its first one follows number.
func (w *transactionWriter) writeCommits(ctx context.Context, segment archive.Segment, number uint64, beginTransaction func(uint64, hlc.Timestamp) error) (uint64, error) {
	current := changefeed.Commit{}
	endCurrent := func() error {
		if current.Timestamp == 0 {
			return nil
		}
		return w.endCommit(number)
	}
	forms := segment.NewFormReader()
	for part, err := range segment.ListParts(ctx) {
		if err != nil {
			return 0, convertArchiveError(err)
		} else if err := w.readPart(part, forms); err != nil {
			return 0, err
		} else if len(w.changes) == 0 {
			continue
		}
		if changefeed.Compare(current, part) != 0 {
			if err = endCurrent(); err == nil {
				number, w.timestamp, current.Timestamp, current.ID = number+1, part.Timestamp, part.Timestamp, append(current.ID[:0], part.ID...)
				err = beginTransaction(number, part.Timestamp)
			}
			if err == nil {
				err = w.beginCommit(number)
			}
			if id, streamCount := segment.CutStreamCount(part); err == nil && streamCount > 1 {
				err = w.writePartComment(id, streamCount)
			}
		}
		if err == nil {
			err = w.writeChanges()
		}
		if err != nil {
			return 0, err
		}
	}
	return number, endCurrent()
}
