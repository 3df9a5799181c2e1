package ingest

import (
	"context"
	"errors"
)

// minRunCount is the least number of runs that one merge reads, however little memory it has.
const minRunCount = 16

// Sorter sorts keys with their values in bounded memory. It is not safe for concurrent use.
type Sorter struct {
	memoryBytes int
	buffer      pairBuffer
	spill       *spillFile
}

// NewSorter returns a Sorter that spills to directory, or if that is empty to the default
// one for temporary files. The caller must call Close.
func NewSorter(directory string, memoryBytes int) *Sorter {
	return &Sorter{memoryBytes: memoryBytes, spill: &spillFile{directory: directory}}
}

// Add copies key and value.
func (s *Sorter) Add(key, value []byte) error {
	if s.buffer.add(key, nil, value); s.buffer.getSizeBytes() < s.memoryBytes/2 {
		return nil
	}
	runCount, err := s.spill.writeRun(s.buffer.drain)
	if err != nil || runCount < max(s.memoryBytes/2/spillBlockBytes, minRunCount) {
		return err
	}
	previous := s.spill
	s.spill = &spillFile{directory: previous.directory}
	_, err = s.spill.writeRun(func(visit func(key, value []byte) error) error {
		return previous.merge(context.Background(), nil, nil, visit)
	})
	return errors.Join(err, previous.close())
}

// Visit calls visit, which must not retain its arguments, for each pair in key order.
// Equal keys come in the order of Add. Only Close may follow.
func (s *Sorter) Visit(ctx context.Context, visit func(key, value []byte) error) error {
	if len(s.spill.runs) == 0 {
		return s.buffer.drain(visit)
	}
	if _, err := s.spill.writeRun(s.buffer.drain); err != nil {
		return err
	}
	s.buffer = pairBuffer{}
	return s.spill.merge(ctx, nil, nil, visit)
}

// Close deletes the spill file.
func (s *Sorter) Close() error { return s.spill.close() }
