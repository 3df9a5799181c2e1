package raftlog

import (
	"errors"

	"github.com/hotsplit/hotsplit/internal/base/wait"
)

func (l *Log) getCurrentSegment() *segment { return l.segments[len(l.segments)-1] }

// ensureSpace makes the current segment one that can take a record of
// recordBytes. The caller holds writeLock.
func (l *Log) ensureSpace(recordBytes int64, class reserveClass) error {
	w, current := &l.writer, l.getCurrentSegment()
	freeBytes := current.size - current.endOffset - recordBytes
	if freeBytes >= l.getReserveBytes(current, class) {
		return nil
	}
	if l.collectNextSegment(); w.failure != nil {
		return w.failure
	}
	if w.next == nil {
		next, err := l.directory.prepareSegment(current.sequence+1, current.size)
		if err != nil {
			return err
		}
		w.next = next
	}
	if freeBytes < 0 {
		if err := l.rotateSegment(recordBytes, class); err != nil {
			return err
		}
	}
	w.isDiskFull = false
	return nil
}

func (l *Log) getReserveBytes(s *segment, class reserveClass) int64 {
	return min(s.size, l.directory.options.SegmentBytes) / 4 * int64(class)
}

// rotateSegment makes the next segment current, and first extends it if a
// record of recordBytes would not leave its reserve free.
func (l *Log) rotateSegment(recordBytes int64, class reserveClass) error {
	w := &l.writer
	path := l.directory.getPath(w.next.sequence)
	if size := roundUpToBlock(blockBytes + recordBytes + l.getReserveBytes(w.next, class)); size > w.next.size {
		if err := l.directory.writeZeros(path, w.next.size, size); err != nil {
			return err
		}
		w.next.size = size
	}
	appender, err := openAppender(l.directory.options.FS, path, blockBytes, nil)
	if err != nil {
		return err
	}
	previous := w.appender
	appender.buffer, appender.smallWriteCount = previous.buffer[:0], previous.smallWriteCount
	l.mu.Lock()
	l.segments = append(l.segments, w.next)
	l.mu.Unlock()
	w.appender, w.next = appender, nil
	wait.Notify(l.wakeReclaimer)
	return previous.file.Close()
}

func (l *Log) startPreparingNextSegment() {
	current := l.getCurrentSegment()
	sequence, previousSize := current.sequence+1, current.size
	result := make(chan preparedSegment, 1)
	l.writer.preparedNext = result
	go func() {
		next, err := l.directory.prepareSegment(sequence, previousSize)
		result <- preparedSegment{segment: next, err: err}
	}()
}

// collectNextSegment waits for the preparation in progress, if there is one.
func (l *Log) collectNextSegment() {
	w := &l.writer
	if w.preparedNext == nil {
		return
	}
	result := <-w.preparedNext
	w.next, w.preparedNext = result.segment, nil
	if result.err != nil && !errors.Is(result.err, ErrDiskFull) {
		_ = l.failWriter(result.err)
	}
}
