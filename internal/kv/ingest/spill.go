package ingest

import (
	"bytes"
	"cmp"
	"container/heap"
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

// spillBlockBytes is about what a merge holds in memory for each run.
const spillBlockBytes = 64 << 10

// spillFile holds sorted runs in a temporary file without a name, so a killed process leaves nothing.
// The zero value is empty. writeRun is safe for concurrent use, and so is merge.
type spillFile struct {
	directory string
	sizeBytes atomic.Int64

	mu   sync.Mutex
	file *os.File       // Guarded by mu until the first run is written.
	runs [][]spillBlock // Guarded by mu while runs are written.
}

// spillBlock locates packed rows that S2 has compressed.
type spillBlock struct {
	firstKey []byte
	offset   int64
	length   uint32
	checksum uint32
}

// pairSequence calls visit for pairs in key order.
type pairSequence func(visit func(key, value []byte) error) error

func (f *spillFile) open() (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.file == nil {
		if f.file, err = os.CreateTemp(f.directory, "hotsplit-spill-"); err == nil {
			err = os.Remove(f.file.Name())
		}
	}
	return err
}

// writeRun adds a run and returns the number of runs.
func (f *spillFile) writeRun(pairs pairSequence) (runCount int, err error) {
	if err := f.open(); err != nil {
		return 0, fmt.Errorf("create a spill file: %w", err)
	}
	var run []spillBlock
	var packed, compressed []byte
	writeBlock := func() error {
		first, _, _ := protocol.ReadPackedRow(packed)
		compressed = s2.Encode(compressed[:cap(compressed)], packed) //nolint:staticcheck // MinLZ limits a block to 8 MiB, and a row can be larger.
		offset := f.sizeBytes.Add(int64(len(compressed))) - int64(len(compressed))
		run, packed = append(run, spillBlock{bytes.Clone(first.Key), offset, uint32(len(compressed)), crc32.ChecksumIEEE(compressed)}), packed[:0]
		if _, err := f.file.WriteAt(compressed, offset); err != nil {
			return fmt.Errorf("spill sorted rows: %w", err)
		}
		return nil
	}
	err = pairs(func(key, value []byte) error {
		if packed = protocol.AppendPackedRow(packed, protocol.PackedRow{Key: key, Value: value}); len(packed) < spillBlockBytes {
			return nil
		}
		return writeBlock()
	})
	if err == nil && len(packed) > 0 {
		err = writeBlock()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.runs = append(f.runs, run)
	return len(f.runs), err
}

// close deletes all runs. The spillFile can be used again.
func (f *spillFile) close() (err error) {
	if f.file != nil {
		err = f.file.Close()
	}
	f.file, f.runs = nil, nil
	f.sizeBytes.Store(0)
	return err
}

// divideKeys returns the bounds of at most spanCount spans of similar size. The first and the last bound are nil.
func (f *spillFile) divideKeys(spanCount int) [][]byte {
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

// merge visits the pairs in [start, end), where nil is no bound. Equal keys come in the order of their runs.
func (f *spillFile) merge(ctx context.Context, start, end []byte, visit func(key, value []byte) error) error {
	var cursors cursorHeap
	reader := &blockReader{ctx: ctx, file: f.file}
	for runIndex, run := range f.runs {
		blockIndex := sort.Search(len(run), func(index int) bool { return bytes.Compare(run[index].firstKey, start) >= 0 })
		cursor := &runCursor{runIndex: runIndex, blocks: run[max(blockIndex-1, 0):]}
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
	for heap.Init(&cursors); len(cursors) > 0 && (end == nil || bytes.Compare(cursors[0].pair.Key, end) < 0); {
		if err := visit(cursors[0].pair.Key, cursors[0].pair.Value); err != nil {
			return err
		}
		if isValid, err := cursors[0].advance(reader); err != nil {
			return err
		} else if isValid {
			heap.Fix(&cursors, 0)
		} else {
			heap.Pop(&cursors)
		}
	}
	return nil
}

type blockReader struct {
	ctx        context.Context
	file       *os.File
	compressed []byte
}

func (r *blockReader) readBlock(buffer []byte, block spillBlock) ([]byte, error) {
	r.compressed = slices.Grow(r.compressed[:0], int(block.length))[:block.length]
	_, err := r.file.ReadAt(r.compressed, block.offset)
	if err == nil && crc32.ChecksumIEEE(r.compressed) != block.checksum {
		err = errors.New("checksum mismatch")
	}
	if err != nil {
		return nil, fmt.Errorf("read the spill file at offset %d: %w", block.offset, err)
	} else if err := r.ctx.Err(); err != nil {
		return nil, err
	}
	return s2.Decode(buffer[:cap(buffer)], r.compressed)
}

type runCursor struct {
	runIndex      int
	pair          protocol.PackedRow
	blocks        []spillBlock // The unread ones.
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

// cursorHeap implements heap.Interface.
type cursorHeap []*runCursor

func (h *cursorHeap) Len() int             { return len(*h) }
func (h *cursorHeap) Swap(left, right int) { (*h)[left], (*h)[right] = (*h)[right], (*h)[left] }
func (h *cursorHeap) Push(cursor any)      { *h = append(*h, cursor.(*runCursor)) }

func (h *cursorHeap) Less(leftIndex, rightIndex int) bool {
	left, right := (*h)[leftIndex], (*h)[rightIndex]
	return cmp.Or(bytes.Compare(left.pair.Key, right.pair.Key), left.runIndex-right.runIndex) < 0
}

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
