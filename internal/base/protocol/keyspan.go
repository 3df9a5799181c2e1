package protocol

import (
	"bytes"
	"slices"
	"sort"
)

// SubtractSpans returns the parts of spans, which are ascending and disjoint, that are in none of removed. It sorts removed.
func SubtractSpans(spans, removed []*KeySpan) (rest []*KeySpan) {
	slices.SortFunc(removed, func(left, right *KeySpan) int { return bytes.Compare(left.Start, right.Start) })
	var position []byte // All keys below it are handled.
	advance := func(key []byte) {
		if bytes.Compare(key, position) > 0 {
			position = key
		}
	}
	keepUpTo := func(end []byte) {
		if bytes.Compare(position, end) < 0 {
			rest = append(rest, &KeySpan{Start: position, End: end})
		}
	}
	for _, span := range spans {
		for advance(span.Start); len(removed) > 0 && bytes.Compare(removed[0].Start, span.End) < 0; removed = removed[1:] {
			keepUpTo(removed[0].Start)
			advance(removed[0].End)
		}
		keepUpTo(span.End)
	}
	return rest
}

// OverlapsSpans reports whether [start, end) has a key of spans, which are ascending and disjoint.
func OverlapsSpans(spans []*KeySpan, start, end []byte) bool {
	index := sort.Search(len(spans), func(index int) bool { return bytes.Compare(spans[index].End, start) > 0 })
	return index < len(spans) && bytes.Compare(spans[index].Start, end) < 0
}
