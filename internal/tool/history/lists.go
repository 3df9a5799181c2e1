package history

import (
	"math"
	"time"
)

// firstWrites bounds the times at which an order reached versions 0 and 1. Index 0 is its Place, and 1 its first Update.
type firstWrites struct {
	starts, ends [2]time.Duration // math.MaxInt64 if none has started, or was acknowledged.
	mayBeDeleted bool
}

func summarizeWrites(operations []*Operation) firstWrites {
	never := [2]time.Duration{math.MaxInt64, math.MaxInt64}
	writes := firstWrites{starts: never, ends: never}
	for _, operation := range operations {
		writes.mayBeDeleted = writes.mayBeDeleted || operation.Kind == Delete
		if kind := operation.Kind; kind == Place || kind == Update && mayHaveWritten(operation) {
			if writes.starts[kind] = min(writes.starts[kind], operation.Start); operation.Outcome == Acknowledged {
				writes.ends[kind] = min(writes.ends[kind], operation.End)
			}
		}
	}
	return writes
}

// checkLists finds the lists that show a write without one that was acknowledged before it started.
// The reads of one list are adjacent, and have the same seller and times.
func (h *Orders) checkLists(report *Report, index *keyIndex) {
	summaries := map[Key]firstWrites{}
	for _, chunk := range h.Operations {
		for start, end := 0, 0; start < len(chunk); start = end {
			first := &chunk[start]
			for end++; end < len(chunk) && first.Kind == Read && chunk[end].Kind == Read && chunk[end].Key.Seller == first.Key.Seller &&
				chunk[end].Start == first.Start && chunk[end].End == first.End; {
				end++
			}
			if end-start > 1 && !first.IsUnordered {
				h.checkList(report, chunk[start:end], func(key Key) firstWrites {
					if _, isKnown := summaries[key]; !isKnown {
						summaries[key] = summarizeWrites(index.listOperations(key))
					}
					return summaries[key]
				})
			}
		}
	}
}

func (h *Orders) checkList(report *Report, reads []Operation, getWrites func(Key) firstWrites) {
	var shown, omitted Key
	shownStart, omittedEnd := reads[0].Start, reads[0].End
	for _, read := range reads {
		writes := getWrites(read.Key)
		if h.GetInitialState(read.Key).Version > 0 {
			continue
		}
		if version := min(read.Version, 1); version >= 0 && writes.starts[version] <= read.End && writes.starts[version] > shownStart {
			shown, shownStart = read.Key, writes.starts[version]
		}
		// The check of each row reports a write that precedes the list.
		if next := read.Version + 1; (next == 1 || next == 0 && !writes.mayBeDeleted) && writes.ends[next] >= read.Start && writes.ends[next] < omittedEnd {
			omitted, omittedEnd = read.Key, writes.ends[next]
		}
	}
	if omittedEnd < shownStart {
		report.Addf(NotSerializable, "the list at %s shows a write of %s that started at %s, but none of %s that ended at %s",
			reads[0].Start, shown, shownStart, omitted, omittedEnd)
	}
}
