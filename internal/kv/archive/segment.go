package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"

	"github.com/zeebo/xxh3"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/changefeed"
)

const (
	// A block ends with the change that passes fullBlockBytes, which may be inside a commit.
	fullBlockBytes = 1 << 20
	// A read of blocks ends with the one that passes fullReadBytes. No request stays open while a consumer is slow.
	fullReadBytes = 4 << 20
	// ReaderBytes bounds the memory of ListParts, whatever the size of a commit.
	ReaderBytes = 4*fullBlockBytes + 2*fullReadBytes
)

// SegmentBuilder compresses consecutive commits of one stream into blocks. The zero value is empty.
type SegmentBuilder struct {
	StreamIndex int
	// CommitCount is the number of added commits that the binary log sends.
	CommitCount uint64
	// Catalog, if it is set, has the tables of the commits, so that a KeyFilter can skip blocks.
	Catalog *catalog.Snapshot
	summary keySummary
	blocks  []*protocol.SegmentBlock
	body    []byte
	pending []byte
	// The runs of the pending block.
	runLengths []uint32
	runForms   []int32
	// unmatchedTables are those of the whole batch, in its first stream.
	unmatchedTables []*rowcodec.Schema
}

// AddCommit adds the next commit of the serial order. Either all changes of a segment have forms, or none.
func (b *SegmentBuilder) AddCommit(timestamp hlc.Timestamp, id []byte, changes []changefeed.Change, forms ...ChangeForm) {
	if isSent(forms) {
		b.CommitCount++
	}
	for len(changes) > 0 {
		b.pending = changefeed.BeginCommit(b.pending, timestamp, id)
		changesOffset := len(b.pending)
		for isFull := false; !isFull && len(changes) > 0; changes = changes[1:] {
			b.pending = changefeed.AppendChange(b.pending, changes[0])
			b.summary.addKey(b.Catalog, changes[0].Key)
			if len(forms) > 0 {
				b.addForm(forms[0])
				forms = forms[1:]
			}
			isFull = len(b.pending) >= fullBlockBytes
		}
		if changefeed.EndCommit(b.pending, changesOffset); len(b.pending) >= fullBlockBytes {
			b.endBlock()
		}
	}
}

func (b *SegmentBuilder) endBlock() {
	if start := len(b.body); len(b.pending) > 0 {
		b.body, b.pending = getEncoder().EncodeAll(b.pending, b.body), b.pending[:0]
		b.blocks = append(b.blocks, &protocol.SegmentBlock{
			SizeBytes: uint32(len(b.body) - start), Checksum: xxh3.Hash(b.body[start:]), StreamIndex: uint32(b.StreamIndex), RunLengths: b.runLengths, RunForms: b.runForms,
		})
		b.runLengths, b.runForms = nil, nil
		b.summary.moveTo(b.blocks[len(b.blocks)-1])
	}
}

// CreateSegment completes header, publishes it with the commits of builders, and returns their compressed size.
// builders are in the order of their streams, and then of their commits. It returns fs.ErrExist if another collector was first.
func (f Feed) CreateSegment(ctx context.Context, header *protocol.SegmentHeader, builders ...*SegmentBuilder) (byteCount int, err error) {
	header.ClusterId, header.Epoch, header.Blocks = f.ClusterID, f.Epoch, nil
	var bodies [][]byte
	for _, builder := range builders {
		builder.endBlock()
		header.Blocks, bodies, byteCount = append(header.Blocks, builder.blocks...), append(bodies, builder.body), byteCount+len(builder.body)
	}
	message, err := header.MarshalVT()
	if err != nil {
		return 0, err
	}
	return byteCount, f.createObject(ctx, f.getSegmentName(header.End.Sequence), message, bodies...)
}

// Segment is a segment's header and its first blocks.
type Segment struct {
	*protocol.SegmentHeader
	feed        Feed
	bodyOffset  int64
	firstBlocks [][]byte
}

// ReadHeader returns the header of a segment, or fs.ErrNotExist.
func (f Feed) ReadHeader(ctx context.Context, sequence uint64) (*protocol.SegmentHeader, error) {
	segment, err := f.readSegment(ctx, sequence, nil)
	return segment.SegmentHeader, err
}

// ReadSegment returns a segment, or fs.ErrNotExist.
func (f Feed) ReadSegment(ctx context.Context, sequence uint64) (Segment, error) {
	return f.ReadFilteredSegment(ctx, sequence, KeyFilter{})
}

// ReadStream is ReadSegment with only the blocks of one stream.
func (f Feed) ReadStream(ctx context.Context, sequence uint64, streamIndex int) (Segment, error) {
	return f.readSegment(ctx, sequence, func(block *protocol.SegmentBlock) bool { return int(block.StreamIndex) == streamIndex })
}

// ReadFilteredSegment is ReadSegment without the leading and trailing blocks that filter excludes.
func (f Feed) ReadFilteredSegment(ctx context.Context, sequence uint64, filter KeyFilter) (Segment, error) {
	return f.readSegment(ctx, sequence, filter.isSelected)
}

// readSegment reads no block if isSelected is nil.
func (f Feed) readSegment(ctx context.Context, sequence uint64, isSelected func(*protocol.SegmentBlock) bool) (Segment, error) {
	segment := Segment{SegmentHeader: &protocol.SegmentHeader{}, feed: f}
	err := f.readObject(ctx, f.getSegmentName(sequence), 0, func(object io.Reader) error {
		message, err := readMessage(object)
		if err != nil {
			return err
		} else if segment.UnmarshalVT(message) != nil || segment.ClusterId != f.ClusterID || segment.Epoch != f.Epoch ||
			segment.End.GetSequence() != sequence || segment.Start == nil {
			return ErrDamaged
		} else if segment.bodyOffset = int64(preambleLength + len(message)); isSelected == nil {
			return nil
		}
		for len(segment.Blocks) > 0 && !isSelected(segment.Blocks[len(segment.Blocks)-1]) {
			segment.Blocks = segment.Blocks[:len(segment.Blocks)-1]
		}
		if len(segment.Blocks) > 0 && isSelected(segment.Blocks[0]) {
			segment.firstBlocks, err = readBlocks(object, segment.Blocks)
		}
		for len(segment.Blocks) > 0 && !isSelected(segment.Blocks[0]) {
			segment.bodyOffset, segment.Blocks = segment.bodyOffset+int64(segment.Blocks[0].SizeBytes), segment.Blocks[1:]
		}
		return err
	})
	if err != nil {
		return Segment{}, err
	}
	return segment, nil
}

// readBlocks returns the first of blocks, verified and still compressed.
func readBlocks(object io.Reader, blocks []*protocol.SegmentBlock) (contents [][]byte, err error) {
	for byteCount := 0; len(contents) < len(blocks) && byteCount < fullReadBytes; {
		block := blocks[len(contents)]
		content, err := readVerified(object, block.SizeBytes, block.Checksum)
		if err != nil {
			return nil, err
		}
		contents, byteCount = append(contents, content), byteCount+len(content)
	}
	return contents, nil
}

// ListParts returns the commits of each stream in turn, in their serial order, with
// their changes in the order of a changefeed.Sorter.
// A commit can have several consecutive parts. Each part is valid until the next.
func (s Segment) ListParts(ctx context.Context) iter.Seq2[changefeed.Commit, error] {
	return func(yield func(changefeed.Commit, error) bool) {
		name, contents, offset := s.feed.getSegmentName(s.End.Sequence), s.firstBlocks, s.bodyOffset
		var decoded []byte
		var err error
		for index := 0; index < len(s.Blocks) && err == nil; index++ {
			if len(contents) == 0 {
				err = s.feed.readObject(ctx, name, offset, func(object io.Reader) (err error) {
					contents, err = readBlocks(object, s.Blocks[index:])
					return err
				})
			}
			if err != nil {
				break
			}
			decoded, err = getDecoder().DecodeAll(contents[0], decoded[:0])
			offset, contents[0], contents = offset+int64(len(contents[0])), nil, contents[1:]
			for rest := decoded; len(rest) > 0 && err == nil; {
				var part changefeed.Commit
				if part, rest, err = changefeed.ReadCommit(rest); err == nil && !yield(part, nil) {
					return
				}
			}
			if err != nil {
				err = fmt.Errorf("read archive file %s: %w: %w", name, ErrDamaged, err)
			}
		}
		if err != nil {
			yield(changefeed.Commit{}, err)
		}
	}
}

// FindEnd returns the position after the segments that follow position, if any.
func (f Feed) FindEnd(ctx context.Context, position *protocol.FeedPosition) (_ *protocol.FeedPosition, err error) {
	sequence := position.Sequence
	if sequence == 0 { // The first segments may have expired.
		if sequence, err = f.findLastListedSequence(ctx); err != nil {
			return nil, err
		}
	}
	for sequence = max(sequence, position.Sequence+1); ; sequence++ {
		header, err := f.ReadHeader(ctx, sequence)
		if errors.Is(err, fs.ErrNotExist) {
			return position, nil
		} else if err != nil {
			return nil, err
		}
		position = header.End
	}
}

// FindSegment returns the first retained segment up to lastSequence that satisfies isReached, or nil.
// isReached must also hold for all segments after one for which it holds, and may read only End.
func (f Feed) FindSegment(ctx context.Context, lastSequence uint64, isReached func(*protocol.SegmentHeader) bool) (found *protocol.SegmentHeader, err error) {
	for low, high := uint64(1), lastSequence+1; low < high; {
		middle := low + (high-low)/2
		if high == lastSequence+1 { // Most searches end near the last segment.
			middle = max(middle, high-min(high, 16))
		}
		header, err := f.ReadHeader(ctx, middle)
		// A damaged segment ends where the next starts, so a search for a later one can pass it.
		for sequence := middle + 1; errors.Is(err, ErrDamaged) && sequence <= lastSequence; sequence++ {
			next, nextErr := f.ReadHeader(ctx, sequence)
			if nextErr == nil && !isReached(&protocol.SegmentHeader{End: next.Start}) {
				middle, err = sequence-1, fs.ErrNotExist
			} else if !errors.Is(nextErr, ErrDamaged) {
				break
			}
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		} else if err == nil && isReached(header) {
			found, high = header, middle
		} else {
			low = middle + 1
		}
	}
	return found, nil
}
