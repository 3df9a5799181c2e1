package protocol

import (
	"bytes"
	"slices"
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
