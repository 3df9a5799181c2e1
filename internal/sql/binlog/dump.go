package binlog

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/wait"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/archive"
)

const (
	// statusInterval is how often a waiting dump asks whether its epoch has ended or its next segment is missing.
	statusInterval = time.Second
	// DumpBytes is the memory that a dump may need, with events of the widest rows.
	DumpBytes = archive.ReaderBytes + 8*rowcodec.MaxRowBytes
)

// EventSink is the connection of a consumer.
type EventSink interface {
	// WriteEvent may buffer event, but does not retain it.
	WriteEvent(event []byte) error
	Flush() error
}

// Consumer is the session of a dump.
type Consumer struct {
	EventSink
	// StreamNumber is a result of ParseStreamNumber.
	StreamNumber int
	// ExpectsChecksum says that the consumer knows of the checksums before the first format description.
	ExpectsChecksum bool
	// HeartbeatPeriod is zero for no heartbeats.
	HeartbeatPeriod time.Duration
	// CheckAccess is called before each segment and while the dump waits.
	CheckAccess func() error
	// ConfirmAccess is CheckAccess with a proof that no revocation is unknown. It is called between reading a segment and sending it.
	ConfirmAccess func() error
}

// dump is one consumer's position.
type dump struct {
	transactionWriter
	Consumer
	source  *Source
	view    epochView
	request Request
	// position precedes the current file.
	position *protocol.FeedPosition

	// The events up to startOffset are not sent. It is zero from then on.
	startOffset uint64
	executed    gtidSet
	// nextNumber is the first transaction from the current one on that the consumer lacks.
	nextNumber uint64
	isSkipping bool
}

// Dump sends the events that request asks for, until ctx ends or request.IsNonblocking ends it.
func (s *Source) Dump(ctx context.Context, request Request, consumer Consumer) error {
	view, err := s.openEpoch(ctx, 0, false)
	if err != nil {
		return err
	}
	d := &dump{Consumer: consumer, source: s, view: view, request: request}
	if count := view.record.StreamCount; consumer.StreamNumber == 0 && count > 1 {
		return newFatalError("the change feed has %d streams; read each with an account whose name ends in %s1 to %[2]s%[1]d", count, streamSuffix)
	} else if d.Identity, err = view.findStream(consumer.StreamNumber); err != nil {
		return err
	}
	d.send = d.sendEvent
	// The consumer may have read segments that the collector has not yet reported.
	end, err := view.FindEnd(ctx, view.record.Position)
	if err != nil {
		return convertArchiveError(err)
	}
	if d.view.record.Position = end; request.executed != nil {
		err = d.seekGTIDs(ctx, end)
	} else {
		err = d.seekFile(ctx, end)
	}
	for isFirst := true; err == nil; isFirst = false {
		if err = d.beginFile(!isFirst || consumer.ExpectsChecksum); err == nil {
			err = d.writeFile(ctx)
		}
	}
	if errors.Is(err, errFound) {
		return nil
	}
	return err
}

func (d *dump) seekGTIDs(ctx context.Context, end *protocol.FeedPosition) error {
	if d.executed = d.request.executed[d.GetUUID()]; len(d.executed) == 0 {
		for id := range d.request.executed {
			if d.isFromOtherEpoch(id) {
				return newFatalError("the GTID set is from another change feed than %s, which began after a gap or in a new cluster; load a new dump", d.GetUUID())
			}
		}
	}
	for _, executed := range d.executed {
		if executed.end > end.GetTransactionCount(d.StreamIndex)+1 {
			return newFatalError("the GTID set has transaction %d, but the change feed ends at %s", executed.end-1, d.FormatGTIDs(end.GetTransactionCount(d.StreamIndex)))
		}
	}
	if d.position, d.nextNumber = end, d.executed.findMissing(1); d.nextNumber > end.GetTransactionCount(d.StreamIndex) {
		return nil
	}
	header, err := d.view.FindSegment(ctx, end.Sequence, func(header *protocol.SegmentHeader) bool {
		return header.End.GetTransactionCount(d.StreamIndex) >= d.nextNumber
	})
	if err != nil {
		return convertArchiveError(err)
	} else if header == nil {
		return d.view.confirmDeletion(ctx, end.Sequence, errPurged)
	} else if header.Start.GetTransactionCount(d.StreamIndex) >= d.nextNumber {
		return d.view.confirmDeletion(ctx, header.Start.Sequence, errPurged)
	}
	d.position = header.Start
	return nil
}

func (d *dump) seekFile(ctx context.Context, end *protocol.FeedPosition) (err error) {
	var header *protocol.SegmentHeader
	d.position, d.startOffset = end, d.request.offset
	switch sequence := d.parseFileName(d.request.fileName); {
	case d.startOffset < firstOffset:
		return newFatalError("position %d is before the start of a file, which is %d", d.startOffset, firstOffset)
	case d.request.fileName == "":
		header, err = d.view.findFirstSegment(ctx)
	case sequence == 0 || sequence > end.Sequence+1:
		return newFatalError("the change feed has no file '%.200s'; its current file is %s. After a gap, load a new dump", d.request.fileName, d.formatFileName(end.Sequence+1))
	case sequence <= end.Sequence:
		header, err = d.view.ReadHeader(ctx, sequence)
		err = d.view.convertSegmentError(ctx, sequence, err)
	}
	if header != nil {
		d.position = header.Start
	}
	return err
}

// beginFile sends the events of the next file that do not depend on its segment, which may not exist yet.
func (d *dump) beginFile(hasChecksum bool) error {
	d.sequence, d.timestamp = d.position.Sequence+1, hlc.Timestamp(d.position.Timestamp)
	if err := d.WriteEvent(d.encodeAnnouncement(max(d.startOffset, firstOffset), hasChecksum)); err != nil {
		return err
	}
	if d.startOffset == firstOffset {
		d.startOffset = 0
	} else if d.startOffset != 0 { // The offset of zero keeps the consumer's position.
		if err := d.WriteEvent(d.completeEvent(formatDescriptionEvent, 0, d.beginFormatDescription(), uint32(d.timestamp.ToTime().Unix()), 0)); err != nil {
			return err
		}
	}
	return d.writeFileHeader(d.position.GetTransactionCount(d.StreamIndex))
}

func (d *dump) sendEvent(event []byte) error {
	switch {
	case d.startOffset != 0 && d.offset > d.startOffset:
		return d.newOffsetError()
	case d.startOffset != 0 && d.offset == d.startOffset:
		d.startOffset = 0
	case d.startOffset == 0 && !d.isSkipping:
		return d.WriteEvent(event)
	}
	return nil
}

func (d *dump) newOffsetError() error {
	return newFatalError("no event of file %s starts at position %d", d.formatFileName(d.sequence), d.startOffset)
}

// setSkipping tells the consumer its position after skipped events.
func (d *dump) setSkipping(isSkipping bool) error {
	wasSkipping := d.isSkipping
	if d.isSkipping = isSkipping; wasSkipping && !isSkipping && d.offset <= math.MaxUint32 {
		return d.WriteEvent(d.encodeHeartbeat())
	}
	return nil
}

// writeFile sends the rest of the current file, and advances d.position.
func (d *dump) writeFile(ctx context.Context) error {
	segment, err := d.waitForSegment(ctx)
	if err == nil {
		err = d.ConfirmAccess()
	}
	if err != nil {
		return err
	} else if segment.Start.GetTransactionCount(d.StreamIndex) != d.position.GetTransactionCount(d.StreamIndex) {
		return newFatalError("segment %d follows transaction %d, expected %d", d.sequence, segment.Start.GetTransactionCount(d.StreamIndex), d.position.GetTransactionCount(d.StreamIndex))
	}
	err = d.writeSegment(ctx, d.view.Feed, segment, func(number uint64, _ hlc.Timestamp) error {
		if number > d.nextNumber {
			d.nextNumber = d.executed.findMissing(number)
		}
		return d.setSkipping(number < d.nextNumber)
	})
	if d.changes, d.forms, d.row = nil, nil, nil; err == nil {
		err = d.setSkipping(false)
	}
	if err == nil {
		err = d.endEvent(rotateEvent, 0, d.beginRotation(d.sequence+1, firstOffset))
	}
	if err == nil && d.startOffset != 0 {
		return d.newOffsetError()
	}
	d.position = segment.End
	return err
}

// waitForSegment returns errFound at the end of a nonblocking dump.
func (d *dump) waitForSegment(ctx context.Context) (archive.Segment, error) {
	// absenceErr, once set, says that the segment will not appear later.
	var absenceErr error
	var invisibleTime time.Time // Since when the segment is known to be published, and is not found.
	for statusTime, heartbeatTime := time.Now(), time.Now(); ; {
		if err := cmp.Or(ctx.Err(), d.CheckAccess()); err != nil {
			return archive.Segment{}, err
		}
		segment, err := d.view.ReadStream(ctx, d.sequence, d.StreamIndex)
		switch {
		case !errors.Is(err, fs.ErrNotExist):
			return segment, convertArchiveError(err)
		case d.sequence <= d.view.record.Position.Sequence:
			if invisibleTime.IsZero() || time.Since(invisibleTime) > positionTimeout {
				if err = d.view.convertSegmentError(ctx, d.sequence, err); !invisibleTime.IsZero() || !sqlerror.HasCode(err, sqlerror.Retryable) {
					return segment, err
				}
				invisibleTime = time.Now()
			}
		case d.startOffset != 0:
			return segment, d.newOffsetError()
		case absenceErr != nil:
			return segment, absenceErr
		case d.request.IsNonblocking:
			return segment, errFound
		}
		if err = nil; d.HeartbeatPeriod != 0 && time.Since(heartbeatTime) >= d.HeartbeatPeriod {
			heartbeatTime, err = time.Now(), d.WriteEvent(d.encodeHeartbeat())
		}
		if err := errors.Join(err, d.Flush(), wait.Sleep(ctx, pollInterval)); err != nil {
			return segment, err
		}
		if time.Since(statusTime) > statusInterval {
			// Without the controller no segment is published either, so the dump keeps waiting.
			if status, err := readStatus(ctx, d.source.GetStatus, statusInterval); err == nil && status.GetRecord().GetEpoch() == d.Epoch {
				d.view.record = status.Record
			} else if err == nil {
				absenceErr = newFatalError("the change feed %s has ended, because it was turned off or changed, or has a gap; load a new dump", d.GetUUID())
			}
			statusTime = time.Now()
		}
	}
}
