package spill

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/s2"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// BlockBytes is about what a merge holds in memory for each run.
const BlockBytes = 64 << 10

// maxIndexedKeyBytes limits the key that a Block keeps in memory.
const maxIndexedKeyBytes = 128

// blockEntryBytes estimates a Block in memory, without its key.
const blockEntryBytes = 48

// Options configure a File or a Sorter. All are optional.
type Options struct {
	// Directory defaults to the one for temporary files.
	Directory string
	Quota     *Quota
	// Compare replaces bytes.Compare, and excludes spans.
	Compare func(left, right []byte) int
	// OnStep is called for each small unit of sorting and writing. Its error ends that work.
	OnStep func() error
	// KeepsPairs says that visited keys and values stay valid. Otherwise their memory is reused.
	KeepsPairs bool
	// MergesInBackground lets Sorter.Visit read and merge large runs on a second goroutine.
	MergesInBackground bool
}

// File holds sorted runs in a temporary file without a name, so a killed process leaves nothing.
// The zero value is empty. WriteRun is safe for concurrent use, and so is Merge.
type File struct {
	Options
	// blockBytes replaces BlockBytes unless it is zero.
	blockBytes int
	sizeBytes  atomic.Int64

	mu   sync.Mutex
	file *os.File  // Guarded by mu until the first run is written.
	runs [][]Block // Guarded by mu while runs are written.
}

// Block locates bytes that S2 has compressed.
type Block struct {
	firstKey []byte // At most maxIndexedKeyBytes of it.
	offset   int64
	length   uint32
	checksum uint32
}

// PairSequence calls visit for pairs in key order.
type PairSequence func(visit func(key, value []byte) error) error

func (f *File) open() (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.file == nil {
		if f.file, err = os.CreateTemp(f.Directory, "hotsplit-spill-"); err == nil {
			err = os.Remove(f.file.Name())
		}
	}
	return err
}

// WriteBlock stores data outside the runs.
func (f *File) WriteBlock(data []byte) (Block, error) {
	var compressed []byte
	return f.writeBlock(data, &compressed)
}

func (f *File) writeBlock(data []byte, buffer *[]byte) (Block, error) {
	if err := f.open(); err != nil {
		return Block{}, fmt.Errorf("create a spill file: %w", err)
	}
	compressed := s2.Encode((*buffer)[:cap(*buffer)], data) //nolint:staticcheck // MinLZ limits a block to 8 MiB, and a row can be larger.
	*buffer = compressed
	length := int64(len(compressed))
	block := Block{offset: f.sizeBytes.Add(length) - length, length: uint32(length), checksum: crc32.ChecksumIEEE(compressed)}
	if err := f.Quota.addBytes(length); err != nil {
		return block, err
	}
	if _, err := f.file.WriteAt(compressed, block.offset); err != nil {
		return block, fmt.Errorf("write a spill file: %w", err)
	}
	return block, nil
}

// ReadBlock returns a new copy of the data of WriteBlock.
func (f *File) ReadBlock(ctx context.Context, block Block) ([]byte, error) {
	return (&blockReader{ctx: ctx, file: f}).readBlock(nil, block)
}

// WriteRun adds a run and returns the number of runs.
func (f *File) WriteRun(pairs PairSequence) (runCount int, err error) {
	var run []Block
	var packed, compressed []byte
	writeBlock := func() error {
		block, err := f.writeBlock(packed, &compressed)
		if first, _, _ := protocol.ReadPackedRow(packed); f.Compare == nil {
			block.firstKey = bytes.Clone(first.Key[:min(len(first.Key), maxIndexedKeyBytes)])
		}
		run, packed = append(run, block), packed[:0]
		return err
	}
	err = pairs(func(key, value []byte) error {
		if packed = protocol.AppendPackedRow(packed, protocol.PackedRow{Key: key, Value: value}); len(packed) >= cmp.Or(f.blockBytes, BlockBytes) {
			if err := writeBlock(); err != nil {
				return err
			}
		}
		if f.OnStep != nil {
			return f.OnStep()
		}
		return nil
	})
	if err == nil && len(packed) > 0 {
		err = writeBlock()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.runs = append(f.runs, run)
	return len(f.runs), err
}

// Close deletes all runs. The File can be used again.
func (f *File) Close() (err error) {
	if f.file != nil {
		err = f.file.Close()
	}
	f.file, f.runs = nil, nil
	_ = f.Quota.addBytes(-f.sizeBytes.Swap(0)) // A release cannot fail.
	return err
}

// getMemoryBytes estimates the memory of a merge whose pairs have at most maxPairBytes.
func (f *File) getMemoryBytes(maxPairBytes int) (byteCount int) {
	for _, run := range f.runs {
		byteCount += cmp.Or(f.blockBytes, BlockBytes) + maxPairBytes
		if len(run) > 0 {
			byteCount += len(run) * (blockEntryBytes + len(run[0].firstKey))
		}
	}
	return byteCount
}

// DivideKeys returns the bounds of at most spanCount spans of similar size. The first and the last bound are nil.
func (f *File) DivideKeys(spanCount int) [][]byte {
	var keys [][]byte
	for _, run := range f.runs {
		for _, block := range run {
			keys = append(keys, block.firstKey)
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	bounds := [][]byte{nil}
	// Each span reads about one block too many from each run.
	spanCount = min(spanCount, len(keys)/max(1, 4*len(f.runs)))
	for index := 1; index < spanCount; index++ {
		bounds = append(bounds, keys[index*len(keys)/spanCount])
	}
	return append(bounds, nil)
}

// Merge visits the pairs in [start, end), where nil is no bound. Equal keys come in the order of their runs.
func (f *File) Merge(ctx context.Context, start, end []byte, visit func(key, value []byte) error) error {
	return f.mergeSpan(&blockReader{ctx: ctx, file: f, keepsPairs: f.KeepsPairs}, start, end, visit)
}

func (f *File) mergeSpan(reader *blockReader, start, end []byte, visit func(key, value []byte) error) error {
	var cursors []*runCursor
	indexedStart := start[:min(len(start), maxIndexedKeyBytes)]
	for _, run := range f.runs {
		blockIndex := sort.Search(len(run), func(index int) bool { return bytes.Compare(run[index].firstKey, indexedStart) >= 0 })
		cursor := &runCursor{blocks: run[max(blockIndex-1, 0):]}
		isValid, err := cursor.advance(reader)
		for isValid && bytes.Compare(cursor.pair.Key, start) < 0 {
			isValid, err = cursor.advance(reader)
		}
		if err != nil {
			return err
		} else if isValid {
			cursors = append(cursors, cursor)
		}
	}
	for tree := newLoserTree(cursors, f.Compare); ; {
		first := tree.getFirst()
		if first == nil || end != nil && bytes.Compare(first.pair.Key, end) >= 0 {
			return nil
		} else if err := visit(first.pair.Key, first.pair.Value); err != nil {
			return err
		}
		isValid, err := first.advance(reader)
		if err != nil {
			return err
		}
		tree.replaceFirst(isValid)
	}
}

type blockReader struct {
	ctx        context.Context
	file       *File
	keepsPairs bool
	compressed []byte
}

func (r *blockReader) readBlock(buffer []byte, block Block) ([]byte, error) {
	r.compressed = slices.Grow(r.compressed[:0], int(block.length))[:block.length]
	_, err := r.file.file.ReadAt(r.compressed, block.offset)
	if err == nil && crc32.ChecksumIEEE(r.compressed) != block.checksum {
		err = errors.New("checksum mismatch")
	}
	if err != nil {
		return nil, fmt.Errorf("read the spill file at offset %d: %w", block.offset, err)
	} else if err := r.ctx.Err(); err != nil {
		return nil, err
	}
	if r.keepsPairs {
		buffer = nil
	}
	return s2.Decode(buffer[:cap(buffer)], r.compressed)
}

type runCursor struct {
	pair          protocol.PackedRow
	blocks        []Block // The unread ones.
	block, unread []byte
}

func (c *runCursor) advance(reader *blockReader) (isValid bool, err error) {
	if len(c.unread) == 0 {
		if len(c.blocks) == 0 {
			return false, nil
		}
		if c.block, err = reader.readBlock(c.block, c.blocks[0]); err != nil {
			return false, err
		}
		c.unread, c.blocks = c.block, c.blocks[1:]
	}
	c.pair, c.unread, err = protocol.ReadPackedRow(c.unread)
	return err == nil, err
}
