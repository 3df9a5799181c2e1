package kvclient

import (
	"slices"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// KeySpan is the half-open span [start, end).
type KeySpan struct{ Start, End string }

func (s KeySpan) ContainsKey(key []byte) bool { return s.Start <= string(key) && string(key) < s.End }

func NewPrefixSpan(prefix []byte) KeySpan {
	return KeySpan{string(prefix), string(hashvector.GetPrefixEnd(prefix))}
}

func NewGroupSpan(groupID uint32) KeySpan {
	return NewPrefixSpan(hashvector.AppendGroupPrefix(nil, groupID))
}

// UniteSpans sorts spans and joins those that overlap, in place.
func UniteSpans(spans []KeySpan) []KeySpan {
	slices.SortFunc(spans, func(left, right KeySpan) int { return strings.Compare(left.Start, right.Start) })
	united := spans[:0]
	for _, span := range spans {
		if last := len(united) - 1; last >= 0 && span.Start <= united[last].End {
			united[last].End = max(united[last].End, span.End)
		} else {
			united = append(united, span)
		}
	}
	return united
}

// SelectRows returns the selection of all rows of schema's table in [start, end).
func SelectRows(schema *rowcodec.Schema, start, end []byte) *protocol.Selection {
	table, bounds := schema.Table, schema.NewRange(schema.Primary, nil, rowcodec.Bound{}, rowcodec.Bound{})
	return &protocol.Selection{
		TableId: table.Id, TableVersion: table.Version, VectorLength: uint32(hashvector.GetVectorLength(table.Layout)),
		Start: start, End: end, Lower: bounds.Lower, Upper: bounds.Upper,
	}
}
