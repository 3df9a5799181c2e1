package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/changefeed"
)

// An object is: magic | length of the message (4 bytes) | XXH3 hash of the message (8 bytes) | message | body.
// A segment's message is a SegmentHeader, and its body a zstd frame. A catalog's is a zstd frame, and it has no body.
const (
	magic           = "hotsplit archive 1\n"
	preambleLength  = len(magic) + 4 + 8
	maxMessageBytes = 64 << 20
	windowBytes     = 1 << 20
	// requestTimeout ends a request to an archive that accepts connections and does not answer.
	requestTimeout = time.Minute
)

// ErrDamaged reports an object that is truncated, fails its checksum or belongs elsewhere.
var ErrDamaged = errors.New("the file is damaged")

var getEncoder = sync.OnceValue(func() *zstd.Encoder {
	// The options are valid.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithWindowSize(windowBytes), zstd.WithEncoderCRC(false), zstd.WithSingleSegment(false))
	return encoder
})

func newDecoder(compressed []byte) (*zstd.Decoder, error) {
	return zstd.NewReader(bytes.NewReader(compressed), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(windowBytes))
}

// Feed is the segments and catalogs of one epoch.
type Feed struct {
	Bucket           Bucket
	ClusterID, Epoch uint64
}

// Segment is a verified segment, whose commits are still compressed.
type Segment struct {
	*protocol.SegmentHeader
	body []byte
}

func (f Feed) getClusterDirectory() string { return fmt.Sprintf("changes/%016x", f.ClusterID) }

func (f Feed) getDirectory(kind string) string {
	return fmt.Sprintf("%s/%020d/%s", f.getClusterDirectory(), f.Epoch, kind)
}

func (f Feed) getSegmentName(sequence uint64) string {
	return fmt.Sprintf("%s/%020d", f.getDirectory("segments"), sequence)
}

func (f Feed) getCatalogName(version uint64) string {
	return fmt.Sprintf("%s/%020d", f.getDirectory("catalogs"), version)
}

func (f Feed) createObject(ctx context.Context, name string, message, body []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	data := append(make([]byte, 0, preambleLength+len(message)+len(body)), magic...)
	data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(data, uint32(len(message))), xxh3.Hash(message))
	return f.Bucket.Create(ctx, name, append(append(data, message...), body...))
}

// readObject passes the verified message and the body of an object to decode.
func (f Feed) readObject(ctx context.Context, name string, decode func(message []byte, body io.Reader) error) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	object, err := f.Bucket.Open(ctx, name)
	if err != nil {
		return err
	}
	defer object.Close()
	message, err := readMessage(object)
	if err == nil {
		err = decode(message, object)
	}
	if err != nil {
		return fmt.Errorf("read archive file %s: %w", name, err)
	}
	return nil
}

func readMessage(object io.Reader) ([]byte, error) {
	preamble, err := io.ReadAll(io.LimitReader(object, int64(preambleLength)))
	if err != nil {
		return nil, err
	} else if len(preamble) < preambleLength || !bytes.HasPrefix(preamble, []byte(magic)) {
		return nil, ErrDamaged
	}
	length := min(binary.BigEndian.Uint32(preamble[len(magic):]), maxMessageBytes)
	return readVerified(object, uint64(length), binary.BigEndian.Uint64(preamble[len(magic)+4:]))
}

func readVerified(object io.Reader, length, checksum uint64) ([]byte, error) {
	data := bytes.NewBuffer(make([]byte, 0, min(length, maxMessageBytes)+bytes.MinRead))
	if _, err := data.ReadFrom(io.LimitReader(object, int64(length))); err != nil {
		return nil, err
	} else if uint64(data.Len()) != length || xxh3.Hash(data.Bytes()) != checksum {
		return nil, ErrDamaged
	}
	return data.Bytes(), nil
}

// CheckWritable fails unless the bucket accepts an object, and refuses to overwrite it.
func (f Feed) CheckWritable(ctx context.Context) error {
	name := f.getClusterDirectory() + "/probe"
	for range 2 {
		if err := f.createObject(ctx, name, nil, nil); errors.Is(err, fs.ErrExist) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return errors.New("the archive has overwritten an object; it must support conditional writes (If-None-Match)")
}

// CreateSegment completes header and publishes it with commits. It returns fs.ErrExist if another collector was first.
func (f Feed) CreateSegment(ctx context.Context, header *protocol.SegmentHeader, commits []changefeed.Commit) error {
	byteCount := 0
	for _, commit := range commits {
		byteCount += 16 + len(commit.ID) + len(commit.Changes)
	}
	encoded := make([]byte, 0, byteCount)
	for _, commit := range commits {
		encoded = changefeed.AppendCommit(encoded, commit)
	}
	body := getEncoder().EncodeAll(encoded, make([]byte, 0, byteCount/2))
	header.ClusterId, header.Epoch, header.BodyBytes, header.BodyChecksum = f.ClusterID, f.Epoch, uint64(len(body)), xxh3.Hash(body)
	message, err := header.MarshalVT()
	if err != nil {
		return err
	}
	return f.createObject(ctx, f.getSegmentName(header.End.Sequence), message, body)
}

// ReadHeader returns the header of a segment, or fs.ErrNotExist.
func (f Feed) ReadHeader(ctx context.Context, sequence uint64) (*protocol.SegmentHeader, error) {
	segment, err := f.readSegment(ctx, sequence, false)
	return segment.SegmentHeader, err
}

// ReadSegment returns a segment, or fs.ErrNotExist.
func (f Feed) ReadSegment(ctx context.Context, sequence uint64) (Segment, error) {
	return f.readSegment(ctx, sequence, true)
}

func (f Feed) readSegment(ctx context.Context, sequence uint64, readsBody bool) (Segment, error) {
	segment := Segment{SegmentHeader: &protocol.SegmentHeader{}}
	err := f.readObject(ctx, f.getSegmentName(sequence), func(message []byte, body io.Reader) (err error) {
		if segment.UnmarshalVT(message) != nil || segment.ClusterId != f.ClusterID || segment.Epoch != f.Epoch ||
			segment.End.GetSequence() != sequence || segment.Start == nil {
			return ErrDamaged
		} else if readsBody {
			segment.body, err = readVerified(body, segment.BodyBytes, segment.BodyChecksum)
		}
		return err
	})
	if err != nil {
		return Segment{}, err
	}
	return segment, nil
}

// ListCommits returns the commits in their serial order. Each is valid until the next.
func (s Segment) ListCommits() iter.Seq2[changefeed.Commit, error] {
	return func(yield func(changefeed.Commit, error) bool) {
		decoder, err := newDecoder(s.body)
		if err != nil {
			yield(changefeed.Commit{}, err)
			return
		}
		defer decoder.Close()
		for reader := changefeed.NewReader(decoder); ; {
			commit, err := reader.ReadCommit()
			if errors.Is(err, io.EOF) || !yield(commit, err) || err != nil {
				return
			}
		}
	}
}

// CreateCatalog stores definition, unless the archive has its version.
func (f Feed) CreateCatalog(ctx context.Context, definition *protocol.Catalog) error {
	encoded, err := definition.MarshalVT()
	if err == nil {
		err = f.createObject(ctx, f.getCatalogName(definition.Version), getEncoder().EncodeAll(encoded, nil), nil)
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// ReadCatalog returns a version of the catalog. Version zero, which precedes the epoch, is empty.
func (f Feed) ReadCatalog(ctx context.Context, version uint64) (*protocol.Catalog, error) {
	definition := &protocol.Catalog{}
	if version == 0 {
		return definition, nil
	}
	return definition, f.readObject(ctx, f.getCatalogName(version), func(message []byte, _ io.Reader) error {
		decoder, err := newDecoder(message)
		if err != nil {
			return err
		}
		defer decoder.Close()
		if encoded, err := io.ReadAll(decoder); err != nil || definition.UnmarshalVT(encoded) != nil || definition.Version != version {
			return ErrDamaged
		}
		return nil
	})
}

// FindEnd returns the position after the segments that follow position, if any.
func (f Feed) FindEnd(ctx context.Context, position *protocol.FeedPosition) (*protocol.FeedPosition, error) {
	for {
		header, err := f.ReadHeader(ctx, position.Sequence+1)
		if errors.Is(err, fs.ErrNotExist) {
			return position, nil
		} else if err != nil {
			return nil, err
		}
		position = header.End
	}
}

// FindSegment returns the first retained segment up to lastSequence that satisfies isReached, or nil.
// isReached must also hold for all segments after one for which it holds.
func (f Feed) FindSegment(ctx context.Context, lastSequence uint64, isReached func(*protocol.SegmentHeader) bool) (found *protocol.SegmentHeader, err error) {
	for low, high := uint64(1), lastSequence+1; low < high; {
		middle := low + (high-low)/2
		if high == lastSequence+1 { // Most searches end near the last segment.
			middle = max(middle, high-min(high, 16))
		}
		header, err := f.ReadHeader(ctx, middle)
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
