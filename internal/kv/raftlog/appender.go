package raftlog

import (
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
)

const (
	minAppendBufferBytes = 16 << 10
	maxAppendBufferBytes = 4 << 20
	// During a bulk load, a buffer of up to maxBulkBufferBytes is kept until maxSmallWriteCount writes in a row have not needed it.
	maxBulkBufferBytes = 32 << 20
	maxSmallWriteCount = 16
)

// appender writes whole, aligned blocks to the end of one segment, as direct
// I/O requires. A write repeats the bytes that precede it in its first block,
// so a torn write cannot change them if the device writes sectors atomically.
type appender struct {
	smallWriteCount int
	file            vfs.File
	// buffer is aligned and holds the segment's bytes from offset to its end.
	buffer []byte
	offset int64
}

// openAppender continues a segment whose bytes from the aligned offset are tail.
func openAppender(fs vfs.FS, path string, offset int64, tail []byte) (*appender, error) {
	file, err := fs.OpenReadWrite(path, writeCategory)
	if err != nil {
		return nil, err
	}
	enableDirectIO(file)
	a := &appender{file: file, buffer: tail, offset: offset}
	a.reallocate(0)
	return a, nil
}

func (a *appender) reallocate(extraBytes int64) {
	size := max(roundUpToBlock(int64(len(a.buffer))+extraBytes), minAppendBufferBytes)
	a.buffer = append(allocateAligned(size)[:0], a.buffer...)
}

// reserve lets the caller append byteCount bytes to buffer without moving it.
func (a *appender) reserve(byteCount int64) {
	if byteCount > int64(cap(a.buffer)-len(a.buffer)) {
		a.reallocate(byteCount + min(byteCount, maxAppendBufferBytes)/2)
	}
}

// writeAndSync makes buffer durable and keeps only its incomplete last block.
func (a *appender) writeAndSync() error {
	blocks := a.buffer[:roundUpToBlock(int64(len(a.buffer)))]
	clear(blocks[len(a.buffer):])
	if err := osutil.WriteAtAndSync(a.file, blocks, a.offset); err != nil {
		return err
	}
	completeBytes := len(a.buffer) &^ (blockBytes - 1)
	a.offset += int64(completeBytes)
	a.buffer = append(a.buffer[:0], a.buffer[completeBytes:]...)
	if a.smallWriteCount++; len(blocks) > maxAppendBufferBytes/2 {
		a.smallWriteCount = 0
	}
	if cap(a.buffer) > maxBulkBufferBytes || cap(a.buffer) > maxAppendBufferBytes && a.smallWriteCount > maxSmallWriteCount {
		a.reallocate(0)
	}
	return nil
}

// allocateAligned returns size zero bytes whose address is a multiple of blockBytes.
func allocateAligned(size int64) []byte {
	memory := make([]byte, size+blockBytes)
	start := int64(-uintptr(unsafe.Pointer(&memory[0])) % blockBytes)
	return memory[start : start+size : start+size]
}
