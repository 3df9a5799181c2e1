package blocksummary

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
)

const (
	// maxBodyBytes keeps the indexes small enough to stay cached.
	maxBodyBytes   = 128
	maxSeriesCount = 12
	bitsPerVector  = 10
)

// Collector is a pebble.BlockPropertyCollector that summarizes the data blocks of one table file.
type Collector struct {
	getLayout func(groupID uint32) *protocol.KeyLayout
	format    keyFormat // Of the first key of the block.
	series    [maxSeriesCount]series
	// seriesCount is zero before the first key, and above maxSeriesCount if the series are not listed.
	seriesCount  int
	lastVector   []byte
	vectorHashes []uint64 // Empty if the layout is unknown.
}

type series struct{ prefix, indexID, bound []byte }

// NewCollector returns a Collector. getLayout returns nil for an unknown table group.
func NewCollector(getLayout func(groupID uint32) *protocol.KeyLayout) *Collector {
	return &Collector{getLayout: getLayout}
}

// Name implements pebble.BlockPropertyCollector.
func (*Collector) Name() string { return propertyName }

// AddPointKey implements pebble.BlockPropertyCollector. It also counts deletions, because
// skipping one would expose the deleted row in a lower level.
func (c *Collector) AddPointKey(key pebble.InternalKey, _ []byte) error {
	if c.seriesCount == 0 {
		c.startBlock(key.UserKey)
	}
	vector := truncateBytes(key.UserKey, c.format.vectorLength)
	if !bytes.Equal(vector, c.lastVector) {
		c.lastVector, c.vectorHashes = append(c.lastVector[:0], vector...), append(c.vectorHashes, c.format.hashVector(vector))
	}
	if c.seriesCount > maxSeriesCount {
		return nil
	}
	prefix, indexID, columns := c.format.splitKey(key.UserKey)
	columns = truncateBytes(columns, maxBoundBytes)
	for index := c.seriesCount - 1; index >= 0; index-- {
		if s := &c.series[index]; bytes.Equal(s.indexID, indexID) && bytes.Equal(s.prefix, prefix) {
			if bytes.Compare(columns, s.bound) > 0 {
				s.bound = append(s.bound[:0], columns...)
			}
			return nil
		}
	}
	if c.seriesCount++; c.seriesCount <= maxSeriesCount {
		s := &c.series[c.seriesCount-1]
		s.prefix, s.indexID = append(s.prefix[:0], prefix...), append(s.indexID[:0], indexID...)
		s.bound = append(s.bound[:0], columns...)
	}
	return nil
}

func (c *Collector) startBlock(key []byte) {
	var layout *protocol.KeyLayout
	if len(key) >= hashvector.GroupPrefixLength {
		layout = c.getLayout(hashvector.GetGroupID(key))
	}
	if columnCount := int(layout.GetColumnCount()); columnCount > 0 {
		c.format = keyFormat{hashvector.GetPrefixLength(layout, columnCount-1), hashvector.GetVectorLength(layout)}
	} else {
		c.format, c.seriesCount = keyFormat{}, maxSeriesCount+1
	}
}

// FinishDataBlock implements pebble.BlockPropertyCollector.
func (c *Collector) FinishDataBlock(summary []byte) ([]byte, error) {
	switch {
	case len(c.vectorHashes) == 0:
	case c.seriesCount > maxSeriesCount:
		summary = c.appendVectorFilter(summary)
	default:
		summary = c.appendSeries(summary)
	}
	c.seriesCount, c.lastVector, c.vectorHashes = 0, c.lastVector[:0], c.vectorHashes[:0]
	return summary, nil
}

func (c *Collector) appendVectorFilter(summary []byte) []byte {
	var buffer [maxBodyBytes]byte
	bits := buffer[:min(len(c.vectorHashes)*bitsPerVector/8+1, len(buffer))]
	for _, hash := range c.vectorHashes {
		for probeIndex := range vectorProbeCount {
			byteIndex, mask := locateBit(hash, probeIndex, len(bits))
			bits[byteIndex] |= mask
		}
	}
	return append(append(summary, vectorFilterMarker, byte(c.format.vectorLength)), bits...)
}

// appendSeries falls back on a vector filter if the bounds are too long.
func (c *Collector) appendSeries(summary []byte) []byte {
	start := len(summary)
	summary = append(summary, byte(c.format.prefixLength), byte(c.format.vectorLength))
	var previous []byte
	for _, s := range c.series[:c.seriesCount] {
		for !bytes.HasPrefix(s.bound, previous) {
			previous = previous[:len(previous)-1]
		}
		rest := s.bound[len(previous):]
		summary = append(summary, hashSeries(s.prefix, s.indexID), byte(len(previous)), byte(len(rest)))
		summary, previous = append(summary, rest...), s.bound
	}
	if len(summary)-start > summaryHeaderBytes+maxBodyBytes {
		return c.appendVectorFilter(summary[:start])
	}
	return summary
}

// AddPrevDataBlockToIndexBlock implements pebble.BlockPropertyCollector.
func (*Collector) AddPrevDataBlockToIndexBlock() {}

// FinishIndexBlock implements pebble.BlockPropertyCollector with an empty summary.
func (*Collector) FinishIndexBlock(summary []byte) ([]byte, error) { return summary, nil }

// FinishTable implements pebble.BlockPropertyCollector with an empty summary.
func (*Collector) FinishTable(summary []byte) ([]byte, error) { return summary, nil }

// AddRangeKeys implements pebble.BlockPropertyCollector.
func (*Collector) AddRangeKeys(sstable.Span) error { return nil }

// SupportsSuffixReplacement implements pebble.BlockPropertyCollector.
func (*Collector) SupportsSuffixReplacement() bool { return false }

// AddCollectedWithSuffixReplacement implements pebble.BlockPropertyCollector.
func (*Collector) AddCollectedWithSuffixReplacement(_, _, _ []byte) error {
	return errors.ErrUnsupported
}
