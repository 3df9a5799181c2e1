package statemachine

import (
	"bytes"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/blocksummary"
	"github.com/hotsplit/hotsplit/internal/kv/storage"
)

// maxSampledBlocks of summaries cost about as much CPU time as a seek under each of 256 hash vectors.
const maxSampledBlocks = 16384

// newTailCursor returns a cursor for the part of selection that probably holds its last keyCount keys
// in suffix order, and that part. It finds the part in the block summaries, and then reads about keyCount
// blocks instead of one for each hash vector. If the summaries do not help, the part is selection itself.
func newTailCursor(
	iterator *storage.Iterator, selection *protocol.Selection, keyCount int,
) (*cursor, *protocol.Selection, error) {
	sampler := &blocksummary.Sampler{Series: getSeries(selection), Count: keyCount, BlockBudget: maxSampledBlocks}
	c, err := newCursor(iterator, selection, maxPageVisitedKeys, sampler)
	if err != nil {
		return nil, nil, err
	}
	c.iterator.First() // Each level looks for a block that is not skipped.
	if err := c.close(); err != nil {
		return nil, nil, err
	}
	var filters []storage.BlockFilter
	if lower := sampler.GetLowerBound(); lower != nil {
		selection = selection.WithSpan(selection.Start, selection.End)
		selection.Lower = lower
		filters = append(filters, &blocksummary.SeriesFilter{Series: getSeries(selection)})
	}
	c, err = newCursor(iterator, selection, maxPageVisitedKeys, filters...)
	return c, selection, err
}

func getSeries(selection *protocol.Selection) blocksummary.Series {
	prefix := make([]byte, selection.VectorLength)
	copy(prefix, selection.Start) // A boundary has no trailing zeros.
	for len(prefix) > 0 && bytes.Compare(selection.End, hashvector.GetPrefixEnd(prefix)) > 0 {
		prefix = prefix[:len(prefix)-1]
	}
	return blocksummary.Series{
		Prefix: prefix, VectorLength: int(selection.VectorLength), Lower: selection.Lower, Upper: selection.Upper,
	}
}
