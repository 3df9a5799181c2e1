package blocksummary

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/hotsplit/hotsplit/internal/hashvector"
	"github.com/hotsplit/hotsplit/internal/protocol"
)

// maxSeriesCount keeps the indexes small enough to stay cached. A block with more series,
// which holds many tiny sellers, gets an empty summary.
const maxSeriesCount = 12

// Collector is a pebble.BlockPropertyCollector that summarizes the data blocks of one table file.
type Collector struct {
	getLayout func(groupID uint32) *protocol.KeyLayout
	format    keyFormat // Of the first key of the block.
	series    [maxSeriesCount]series
	// seriesCount is zero before the first key, and above maxSeriesCount if the block gets no summary.
	seriesCount int
}

type series struct {
	prefix, indexID []byte
	maxColumns      []byte
	sharedLength    int // Of the columns of all its keys.
}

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
	if c.seriesCount > maxSeriesCount {
		return nil
	}
	prefix, indexID, columns := c.format.splitKey(key.UserKey)
	columns = truncateBytes(columns, maxSharedBytes+maxBoundBytes)
	for index := c.seriesCount - 1; index >= 0; index-- {
		if s := &c.series[index]; bytes.Equal(s.indexID, indexID) && bytes.Equal(s.prefix, prefix) {
			s.addColumns(columns)
			return nil
		}
	}
	if c.seriesCount++; c.seriesCount <= maxSeriesCount {
		s := &c.series[c.seriesCount-1]
		s.prefix, s.indexID = append(s.prefix[:0], prefix...), append(s.indexID[:0], indexID...)
		s.maxColumns, s.sharedLength = append(s.maxColumns[:0], columns...), min(len(columns), maxSharedBytes)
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
		c.seriesCount = maxSeriesCount + 1
	}
}

func (s *series) addColumns(columns []byte) {
	for !bytes.HasPrefix(columns, s.maxColumns[:s.sharedLength]) {
		s.sharedLength--
	}
	if bytes.Compare(columns, s.maxColumns) > 0 {
		s.maxColumns = append(s.maxColumns[:0], columns...)
	}
}

// FinishDataBlock implements pebble.BlockPropertyCollector.
func (c *Collector) FinishDataBlock(summary []byte) ([]byte, error) {
	seriesCount := c.seriesCount
	if c.seriesCount = 0; seriesCount == 0 || seriesCount > maxSeriesCount {
		return summary, nil
	}
	summary = append(summary, byte(c.format.prefixLength), byte(c.format.vectorLength))
	for _, s := range c.series[:seriesCount] {
		shared, bound := s.maxColumns[:s.sharedLength], truncateBytes(s.maxColumns[s.sharedLength:], maxBoundBytes)
		summary = append(summary, computeFingerprint(s.prefix, s.indexID, shared), byte(len(shared)), byte(len(bound)))
		summary = append(summary, bound...)
	}
	return summary, nil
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
