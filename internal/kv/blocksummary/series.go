package blocksummary

import (
	"bytes"
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// Series is the keys whose hash vectors have VectorLength bytes and start with Prefix, and
// whose suffixes are in [Lower, Upper). Those must lie inside one table or index.
type Series struct {
	Prefix       []byte
	VectorLength int
	Lower, Upper []byte
}

// visitBounds calls visit with each bound that may be the series' until it returns true. It
// returns false only if the summary lists all its series and visit accepted none.
func (s *Series) visitBounds(summary []byte, visit func(bound) bool) bool {
	if len(summary) <= summaryHeaderBytes || summary[0] == vectorFilterMarker ||
		int(summary[0]) > len(s.Prefix) || int(summary[1]) != s.VectorLength {
		return true
	}
	seriesHash := hashSeries(s.Prefix[:summary[0]], s.Lower[:rowcodec.IndexIDLength])
	return findBound(summary[summaryHeaderBytes:], seriesHash, visit)
}

// SeriesFilter is a pebble.BlockPropertyFilter that skips blocks without a key of the
// Series. An iterator with it is right only about those keys.
type SeriesFilter struct {
	property
	Series
}

// Intersects implements pebble.BlockPropertyFilter.
func (f *SeriesFilter) Intersects(summary []byte) (bool, error) {
	lower := f.Lower[rowcodec.IndexIDLength:]
	return f.visitBounds(summary, func(b bound) bool { return b.mayReach(lower) }), nil
}

// Sampler is a pebble.BlockPropertyFilter that learns the largest keys of a Series from
// the indexes, and skips every block that has a summary.
type Sampler struct {
	property
	Series
	// Count is how many suffixes to keep.
	Count int
	// BlockBudget is how many more summaries it may examine.
	BlockBudget int

	largest [][]byte // Distinct and ascending.
	suffix  []byte   // Reused buffer.
}

// Intersects implements pebble.BlockPropertyFilter.
func (s *Sampler) Intersects(summary []byte) (bool, error) {
	if len(summary) == 0 || s.BlockBudget == 0 {
		return true, nil
	}
	s.BlockBudget--
	s.visitBounds(summary, func(b bound) bool {
		s.suffix = append(append(s.suffix[:0], s.Lower[:rowcodec.IndexIDLength]...), b.getBytes()...)
		s.addSuffix()
		return false
	})
	return false, nil
}

func (s *Sampler) addSuffix() {
	lower, isFull := s.Lower, len(s.largest) == s.Count
	if isFull {
		lower = s.largest[0]
	}
	if bytes.Compare(s.suffix, lower) <= 0 || bytes.Compare(s.suffix, s.Upper) >= 0 {
		return
	}
	if index, isKnown := slices.BinarySearchFunc(s.largest, s.suffix, bytes.Compare); !isKnown {
		if s.largest, s.suffix = slices.Insert(s.largest, index, s.suffix), nil; isFull {
			s.suffix, s.largest = s.largest[0], s.largest[1:]
		}
	}
}

// GetLowerBound returns a suffix above Lower from which the series has Count keys or more, unless
// some are deleted. It returns nil if the series has too few blocks, or more than the budget.
func (s *Sampler) GetLowerBound() []byte {
	if len(s.largest) < s.Count || s.BlockBudget == 0 {
		return nil
	}
	return s.largest[0]
}
