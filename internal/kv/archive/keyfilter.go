package archive

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/catalog"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/changefeed"
)

// prefixFilterPolicy has 1% of false positives.
const prefixFilterPolicy = bloom.FilterPolicy(10)

// KeyFilter selects the blocks of a segment that may change one table. The zero value selects all.
type KeyFilter struct {
	TableID uint32
	// Prefix, unless it is nil, is the group id and the first hash of the rows.
	Prefix []byte
}

func (f KeyFilter) isSelected(block *protocol.SegmentBlock) bool {
	return f.TableID == 0 || len(block.TableIds) == 0 || slices.Contains(block.TableIds, f.TableID) &&
		(f.Prefix == nil || prefixFilterPolicy.MayContain(pebble.TableFilter, block.PrefixFilter, f.Prefix))
}

// keySummary collects what a KeyFilter needs of one block. The zero value is empty.
type keySummary struct {
	tableIDs   []uint32
	prefixes   pebble.FilterWriter
	hasUnknown bool
}

func (s *keySummary) addKey(known *catalog.Snapshot, key []byte) {
	if known == nil {
		return
	}
	schema, err := changefeed.FindTable(known, key)
	if s.hasUnknown = s.hasUnknown || err != nil; err != nil {
		return
	} else if s.prefixes == nil {
		s.prefixes = prefixFilterPolicy.NewWriter(pebble.TableFilter)
	}
	if !slices.Contains(s.tableIDs, schema.Table.Id) {
		s.tableIDs = append(s.tableIDs, schema.Table.Id)
	}
	s.prefixes.AddKey(key[:hashvector.GetPrefixLength(schema.Table.Layout, 1)])
}

// moveTo leaves s empty.
func (s *keySummary) moveTo(block *protocol.SegmentBlock) {
	if s.prefixes != nil && !s.hasUnknown {
		block.TableIds, block.PrefixFilter = s.tableIDs, s.prefixes.Finish(nil)
	}
	*s = keySummary{}
}
