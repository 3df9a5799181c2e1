package ingest

import "context"

// DivideKeys ends the input, and returns at most spanCount-1 ascending keys that divide the pairs into
// spans of similar size. Only VisitSpan and Close may follow.
func (s *Sorter) DivideKeys(spanCount int) ([][]byte, error) {
	if s.buffer.getSizeBytes() > 0 {
		if _, err := s.spill.writeRun(s.buffer.drain); err != nil {
			return nil, err
		}
	}
	s.buffer = pairBuffer{}
	bounds := s.spill.divideKeys(spanCount)
	return bounds[1 : len(bounds)-1], nil
}

// VisitSpan is Visit for the keys in [start, end). It may be called repeatedly and concurrently.
func (s *Sorter) VisitSpan(ctx context.Context, start, end []byte, visit func(key, value []byte) error) error {
	return s.spill.merge(ctx, start, end, visit)
}
