// Package spill sorts and stores pairs of a key and a value in temporary files.
//
// A file is unlinked as soon as it is created, so even a killed process leaves none.
// Each block has a checksum. See journal/spilling.md.
package spill

import (
	"context"
	"errors"
)

// minMergedRunCount is the least number of runs that one merge reads, however little memory it has.
const minMergedRunCount = 4

// Sorter sorts keys with their values in bounded memory. It is stable, and not safe for concurrent use.
type Sorter struct {
	options     Options
	memoryBytes int
	buffer      *Buffer
	// Each run of levels[i+1] is a merge of levels[i], and older than its runs. So a pair is rewritten once for each level.
	levels       []*File
	maxPairBytes int
	// While writer is set, its goroutine owns spare and levels, and *onStep is its countStep instead of callerOnStep.
	writer       *worker
	spare        *Buffer
	spareBytes   int
	onStep       *func() error
	callerOnStep func() error
}

// NewSorter returns an empty Sorter. The caller must call Close.
func NewSorter(options Options, memoryBytes int) *Sorter {
	onStep := options.OnStep
	s := &Sorter{options: options, memoryBytes: memoryBytes, onStep: &onStep, callerOnStep: onStep}
	s.options.OnStep = func() error {
		if onStep == nil {
			return nil
		}
		return onStep()
	}
	s.buffer, s.spare = &Buffer{compare: options.Compare, onStep: s.options.OnStep}, &Buffer{onStep: s.options.OnStep}
	return s
}

// Add copies key and value.
func (s *Sorter) Add(key, value []byte) error {
	if s.Append(key, value); s.buffer.GetSizeBytes() < s.memoryBytes/2 {
		return nil
	}
	return s.writeBuffer()
}

// Append is Add for a caller that decides when to call Flush. memoryBytes then limits only the merges.
func (s *Sorter) Append(key, value []byte) {
	s.maxPairBytes = max(s.maxPairBytes, len(key)+len(value))
	s.buffer.Add(key, nil, value)
}

// GetBufferedBytes returns the size of the pairs that the next flush would write.
func (s *Sorter) GetBufferedBytes() int { return s.buffer.GetSizeBytes() }

// GetMemoryBytes returns the memory of the buffers, or after the input has ended, of a merge.
func (s *Sorter) GetMemoryBytes() int {
	if s.writer != nil || s.buffer.GetSizeBytes() > 0 || len(s.levels) == 0 {
		return max(2*s.buffer.GetSizeBytes(), s.buffer.getCapacityBytes()) + s.spareBytes // Its slices grow by doubling.
	}
	byteCount := s.getLastLevel().getMemoryBytes(s.maxPairBytes)
	if s.mergesInBackground() {
		byteCount += backgroundMergeBytes
	}
	return byteCount
}

// Flush writes the buffer to disk and frees it.
func (s *Sorter) Flush() error {
	err := s.writeBuffer()
	s.freeBuffers()
	return err
}

func (s *Sorter) freeBuffers() {
	s.buffer.freeMemory()
	s.spare.freeMemory()
	s.spareBytes = 0
}

func (s *Sorter) writeBuffer() error {
	if err := s.waitForWriter(); err != nil {
		return err
	}
	return s.writeRun(s.buffer, s.maxPairBytes)
}

func (s *Sorter) writeRun(buffer *Buffer, maxPairBytes int) error {
	if buffer.GetSizeBytes() == 0 {
		return nil
	}
	_, err := s.getLevel(0).WriteRun(buffer.Drain)
	maxRunCount := max(s.memoryBytes/2/(BlockBytes+maxPairBytes), minMergedRunCount)
	for level := 0; err == nil && len(s.levels[level].runs) >= maxRunCount; level++ {
		err = s.mergeLevel(level)
	}
	return err
}

func (s *Sorter) isInMemory() bool { return s.writer == nil && len(s.levels) == 0 }

func (s *Sorter) getLevel(level int) *File {
	if level == len(s.levels) {
		s.levels = append(s.levels, &File{Options: s.options})
	}
	return s.levels[level]
}

func (s *Sorter) getLastLevel() *File { return s.getLevel(max(len(s.levels)-1, 0)) }

func (s *Sorter) mergeLevel(level int) error {
	source := s.levels[level]
	_, err := s.getLevel(level + 1).WriteRun(func(visit func(key, value []byte) error) error {
		return source.Merge(context.Background(), nil, nil, visit)
	})
	return errors.Join(err, source.Close())
}

// EndInput moves all pairs into the last level, unless none has been written to disk. Add must not follow.
func (s *Sorter) EndInput() error {
	if s.isInMemory() {
		return nil
	}
	err := s.Flush()
	for level := 0; level < len(s.levels)-1 && err == nil; level++ {
		if len(s.levels[level].runs) > 0 {
			err = s.mergeLevel(level)
		}
	}
	return err
}

// Visit calls visit for each pair in key order. Only Close may follow.
func (s *Sorter) Visit(ctx context.Context, visit func(key, value []byte) error) error {
	if s.isInMemory() {
		return s.buffer.Drain(visit)
	} else if err := s.EndInput(); err != nil {
		return err
	} else if s.mergesInBackground() {
		return s.getLastLevel().mergeInBackground(ctx, visit)
	}
	return s.VisitSpan(ctx, nil, nil, visit)
}

// DivideKeys ends the input, and returns at most spanCount-1 ascending keys that divide the pairs into
// spans of similar size. Only VisitSpan and Close may follow.
func (s *Sorter) DivideKeys(spanCount int) ([][]byte, error) {
	if s.isInMemory() {
		s.getLevel(0)
	}
	if err := s.EndInput(); err != nil {
		return nil, err
	}
	bounds := s.getLastLevel().DivideKeys(spanCount)
	return bounds[1 : len(bounds)-1], nil
}

// BuildIndex ends the input, and merges it into one run with blocks of blockBytes, so that VisitSpan reads little
// more than its span. Only VisitSpan and Close may follow.
func (s *Sorter) BuildIndex(ctx context.Context, blockBytes int) error {
	index := &File{Options: s.options, blockBytes: blockBytes}
	_, err := index.WriteRun(func(visit func(key, value []byte) error) error { return s.Visit(ctx, visit) })
	err = errors.Join(err, s.Close())
	s.levels = []*File{index}
	return err
}

// VisitSpan is Visit for the keys in [start, end). It may be called repeatedly and concurrently.
func (s *Sorter) VisitSpan(ctx context.Context, start, end []byte, visit func(key, value []byte) error) error {
	return s.getLastLevel().Merge(ctx, start, end, visit)
}

// Close deletes the pairs. The Sorter can be used again.
func (s *Sorter) Close() (err error) {
	if s.writer != nil {
		s.writer.cancel()
		_ = s.waitForWriter() // Its run is deleted anyway.
	}
	for _, level := range s.levels {
		err = errors.Join(err, level.Close())
	}
	s.levels = nil
	s.freeBuffers()
	return err
}
