package scan

import (
	"context"
	"encoding/binary"
	"iter"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// Demand says how many rows the caller of GroupRanges will read.
type Demand uint8

const (
	// NeedsFirstRows reads one range at a time.
	NeedsFirstRows Demand = iota
	// NeedsSomeRows reads the first range alone, because that may be enough.
	NeedsSomeRows
	// NeedsAllRows groups the ranges from the start.
	NeedsAllRows
	// NeedsAllLookups also groups the ranges of a global index. The commit then validates each entry of a unique one.
	NeedsAllLookups
)

// GroupRanges yields copies of s that together read ranges, which are disjoint, in their order. If s is unordered and
// has no limit, a copy has up to MaxPrefetchedBatches ranges, which then share a round trip. See journal/lock-handoff.md.
func (s Scan) GroupRanges(ranges []rowcodec.Range, demand Demand) iter.Seq[Scan] {
	return func(yield func(Scan) bool) {
		for start, end := 0, 0; start < len(ranges); start = end {
			s.Range, end = ranges[start], start+1
			readsAhead := demand == NeedsAllLookups || (demand == NeedsAllRows || demand == NeedsSomeRows && start > 0) && s.findGlobalIndex() == nil
			if readsAhead && s.Order == Unordered && s.Limit == 0 {
				end = min(start+MaxPrefetchedBatches, len(ranges))
			}
			if s.moreRanges = ranges[start+1 : end]; !yield(s) {
				return
			}
		}
	}
}

// findGlobalIndex returns nil unless s reads a global index.
func (s *Scan) findGlobalIndex() *rowcodec.Index {
	if len(s.Schema.GlobalIndexes) > 0 {
		if index := s.Schema.FindIndex(binary.BigEndian.Uint32(s.Range.Lower)); index != nil && index.Global != nil {
			return index
		}
	}
	return nil
}

// rangesSource concatenates the scans of several ranges. Each has requested its first batch, but records it for
// validation only when it delivers the rows. So a statement depends on the same reads as if it read one range at a time.
type rangesSource struct {
	scanners []*Scanner
	row      [1]scannedRow
}

func (c *Reader) newRangesScanner(ctx context.Context, transaction Transaction, scan Scan) *Scanner {
	source, ranges := &rangesSource{}, append([]rowcodec.Range{scan.Range}, scan.moreRanges...)
	scan.moreRanges = nil
	// All scanners exist before any reads, because creating one may wait for a lock.
	for _, scan.Range = range ranges {
		scanner := c.NewScanner(ctx, transaction, scan)
		if source.scanners = append(source.scanners, scanner); scanner.err != nil {
			return &Scanner{source: source}
		}
	}
	for _, scanner := range source.scanners[1:] {
		if unordered, isNonEmpty := scanner.source.(*storageOrderSource); isNonEmpty {
			unordered.startFirstBatch()
		}
	}
	return &Scanner{source: source}
}

// startFirstBatch leaves an error for fetchRows, which repeats the step.
func (s *storageOrderSource) startFirstBatch() {
	if s.windowSize = 1; s.addBatches() == nil {
		s.startBatches(0)
	}
}

func (s *rangesSource) fetchRows(int) (rows []scannedRow, isLast bool, err error) {
	for ; len(s.scanners) > 0; s.scanners = s.scanners[1:] {
		current := s.scanners[0]
		if row, hasRow := current.Next(); hasRow {
			s.row[0].Row = row
			return s.row[:], false, nil
		} else if err := current.Err(); err != nil {
			return nil, true, err
		}
		current.Close()
	}
	return nil, true, nil
}

func (s *rangesSource) close() {
	for _, scanner := range s.scanners {
		scanner.Close()
	}
}
