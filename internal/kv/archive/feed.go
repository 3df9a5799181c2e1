package archive

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// An object is: magic | length of the message (4 bytes) | XXH3 hash of the message (8 bytes) | message | body.
// A segment's message is a SegmentHeader, and its body the blocks. A catalog's is a zstd frame, and it has no body.
const (
	magic           = "hotsplit archive 1\n"
	preambleLength  = len(magic) + 4 + 8
	maxMessageBytes = 64 << 20
	// RootDirectory holds all objects.
	RootDirectory = "changes"
	// segmentsPerDirectory bounds a listing. A busy week has three million segments.
	segmentsPerDirectory = 10_000
	// requestTimeout ends a request to an archive that accepts connections and does not answer.
	requestTimeout = time.Minute
	// An upload's timeout also grows with its size, at minUploadRate bytes per second, because a segment can have a gigabyte.
	minUploadRate = 512 << 10
	// maxEncoderCount bounds the memory of the encoders, which take about 3 MiB each.
	maxEncoderCount = 16
)

// ErrDamaged reports an object that is truncated, fails its checksum or belongs elsewhere.
var ErrDamaged = errors.New("the file is damaged")

// ErrCatalogConflict reports that the archive has a different catalog of the same version.
var ErrCatalogConflict = errors.New("the archive has another catalog of that version")

var getEncoder = sync.OnceValue(func() *zstd.Encoder {
	// The options are valid.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(min(runtime.GOMAXPROCS(0), maxEncoderCount)),
		zstd.WithWindowSize(fullBlockBytes), zstd.WithEncoderCRC(false))
	return encoder
})

var getDecoder = sync.OnceValue(func() *zstd.Decoder {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxMessageBytes)) // The options are valid.
	return decoder
})

// Feed is the segments and catalogs of one epoch.
type Feed struct {
	Bucket           Bucket
	ClusterID, Epoch uint64
}

func (f Feed) getClusterDirectory() string {
	return fmt.Sprintf("%s/%016x", RootDirectory, f.ClusterID)
}

func (f Feed) getDirectory(kind string) string {
	return fmt.Sprintf("%s/%020d/%s", f.getClusterDirectory(), f.Epoch, kind)
}

func (f Feed) getSegmentName(sequence uint64) string {
	return fmt.Sprintf("%s/%020d", f.getSegmentDirectory(sequence/segmentsPerDirectory), sequence)
}

func (f Feed) getSegmentDirectory(index uint64) string {
	return fmt.Sprintf("%s/%016d", f.getDirectory("segments"), index)
}

func (f Feed) getCatalogName(version uint64) string {
	return fmt.Sprintf("%s/%020d", f.getDirectory("catalogs"), version)
}

func appendPreamble(data, message []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(append(data, magic...), uint32(len(message))), xxh3.Hash(message))
}

func (f Feed) createObject(ctx context.Context, name string, message []byte, bodies ...[]byte) error {
	data := bytes.Join(append([][]byte{appendPreamble(nil, message), message}, bodies...), nil)
	return f.createEncodedObject(ctx, name, bytes.NewReader(data), len(data))
}

func (f Feed) createEncodedObject(ctx context.Context, name string, content io.ReaderAt, size int) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout+time.Duration(size/minUploadRate)*time.Second)
	defer cancel()
	return f.Bucket.Create(ctx, name, io.NewSectionReader(content, 0, int64(size)))
}

// readObject passes an object from offset on to decode.
func (f Feed) readObject(ctx context.Context, name string, offset int64, decode func(io.Reader) error) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	object, err := f.Bucket.Open(ctx, name, offset)
	if err != nil {
		return err
	}
	reader := &resumingReader{ReadCloser: object, offset: offset, open: func(offset int64) (io.ReadCloser, error) { return f.Bucket.Open(ctx, name, offset) }}
	defer func() { _ = reader.Close() }()
	if err := decode(reader); err != nil {
		return fmt.Errorf("read archive file %s: %w", name, err)
	}
	return nil
}

// resumingReader continues an object with a new request after a broken connection. A restore can need 400,000 of them.
type resumingReader struct {
	io.ReadCloser
	open        func(offset int64) (io.ReadCloser, error)
	offset      int64
	resumeCount int
}

func (r *resumingReader) Read(buffer []byte) (int, error) {
	const maxResumeCount = 3
	byteCount, err := r.ReadCloser.Read(buffer)
	if r.offset += int64(byteCount); err == nil || errors.Is(err, io.EOF) || r.resumeCount == maxResumeCount {
		return byteCount, err
	}
	r.resumeCount++
	rest, openErr := r.open(r.offset)
	if openErr != nil {
		return byteCount, err
	}
	_ = r.Close()
	r.ReadCloser = rest
	return byteCount, nil
}

func (f Feed) deleteObject(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return f.Bucket.Delete(ctx, name)
}

func readMessage(object io.Reader) ([]byte, error) {
	preamble, err := io.ReadAll(io.LimitReader(object, int64(preambleLength)))
	if err != nil {
		return nil, err
	} else if len(preamble) < preambleLength || !bytes.HasPrefix(preamble, []byte(magic)) {
		return nil, ErrDamaged
	}
	length := min(binary.BigEndian.Uint32(preamble[len(magic):]), maxMessageBytes)
	return readVerified(object, length, binary.BigEndian.Uint64(preamble[len(magic)+4:]))
}

func readVerified(object io.Reader, length uint32, checksum uint64) ([]byte, error) {
	data := bytes.NewBuffer(make([]byte, 0, min(length, maxMessageBytes)+bytes.MinRead))
	if _, err := data.ReadFrom(io.LimitReader(object, int64(length))); err != nil {
		return nil, err
	} else if data.Len() != int(length) || xxh3.Hash(data.Bytes()) != checksum {
		return nil, ErrDamaged
	}
	return data.Bytes(), nil
}

// CheckWritable fails unless the bucket accepts an object, and refuses to overwrite it. It precedes the first object of a cluster.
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

// CreateCatalog stores definition, unless the archive has it. It can return ErrCatalogConflict.
func (f Feed) CreateCatalog(ctx context.Context, definition *protocol.Catalog) error {
	encoded, err := definition.MarshalVT()
	if err == nil {
		err = f.createObject(ctx, f.getCatalogName(definition.Version), getEncoder().EncodeAll(encoded, nil), nil)
	}
	if !errors.Is(err, fs.ErrExist) {
		return err
	}
	stored, err := f.ReadCatalog(ctx, definition.Version)
	if err == nil && !stored.EqualVT(definition) {
		return ErrCatalogConflict
	}
	return err
}

// ReadCatalog returns a version of the catalog. Version zero, which precedes the epoch, is empty.
func (f Feed) ReadCatalog(ctx context.Context, version uint64) (*protocol.Catalog, error) {
	definition := &protocol.Catalog{}
	if version == 0 {
		return definition, nil
	}
	return definition, f.loadMessage(ctx, f.getCatalogName(version), definition, func() bool { return definition.Version == version })
}
