package controller

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/control/placement"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

const (
	defaultHotValueCount = 20
	maxHotValueCount     = 200
	maxValueTextCount    = 4096
	// rowLookupTimeout bounds the reads that recover string values from rows.
	rowLookupTimeout = 500 * time.Millisecond
	// rowSearchInterval spaces the scans for a value without rows, which add to its load.
	rowSearchInterval = 30 * time.Second
)

// hotValueTable holds the planner's hot values, and finds their column values.
type hotValueTable struct {
	state  *clusterState
	values []placement.HotValue  // Guarded by state.mu.
	texts  map[string]*valueText // Guarded by state.mu. By hash vector prefix.
}

// valueText holds the names and values of leading partition columns.
type valueText struct {
	names, values []string  // Empty if they are unknown.
	searchTime    time.Time // Of the last scan for a row of an unknown value.
}

func (t *valueText) isKnown() bool { return t != nil && len(t.names) > 0 }

// String returns, for example, "seller_id=88".
func (t *valueText) String() string {
	pairs := make([]string, len(t.names))
	for index := range pairs {
		pairs[index] = t.names[index] + "=" + t.values[index]
	}
	return strings.Join(pairs, ", ")
}

func (t *hotValueTable) listHotValues(ctx context.Context, request *protocol.ListHotValuesRequest) (*protocol.ListHotValuesResponse, error) {
	limit := defaultHotValueCount
	if request.Limit != 0 {
		limit = clampLimit(request.Limit, maxHotValueCount)
	}
	isSelected := func(groupID uint32) bool { return request.GroupId == 0 || request.GroupId == groupID }
	return &protocol.ListHotValuesResponse{Values: t.describeHotValues(ctx, limit, isSelected)}, nil
}

// describeHotValues returns the limit hottest values for whose group isSelected returns true.
func (t *hotValueTable) describeHotValues(
	ctx context.Context, limit int, isSelected func(groupID uint32) bool,
) (values []*protocol.HotValue) {
	var sampleKeys [][]byte
	var columnCounts []int
	t.state.mu.Lock()
	for _, hot := range t.values {
		group := t.state.catalog.GetGroupByID(hashvector.GetGroupID(hot.Prefix))
		if group == nil || len(values) == limit || !isSelected(group.Id) {
			continue
		}
		value := &protocol.HotValue{
			GroupId: group.Id, GroupName: group.Name, Prefix: hot.Prefix, Load: hot.Load, Share: hot.Share,
			StoreCount: uint32(hot.StoreCount), Unsplittable: hot.IsUnsplittable,
		}
		start, end := hashvector.NormalizeBoundary(hot.Prefix), hashvector.NormalizeBoundary(hashvector.GetPrefixEnd(hot.Prefix))
		for _, entry := range t.state.directory.listSpan(start, end) {
			value.PartitionIds = append(value.PartitionIds, entry.route.Partition.PartitionId)
		}
		values = append(values, value)
		sampleKeys, columnCounts = append(sampleKeys, hot.SampleKey), append(columnCounts, hot.ColumnCount)
	}
	t.state.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, 2*rowLookupTimeout)
	defer cancel()
	for index, value := range values {
		if text := t.findValueText(ctx, value.Prefix, sampleKeys[index], columnCounts[index]); text != nil {
			value.ColumnNames, value.ColumnValues = text.names, text.values
		}
	}
	return values
}

// isHotKey reports whether key belongs to a value that the planner treats as hot.
func (t *hotValueTable) isHotKey(key []byte) bool {
	t.state.mu.Lock()
	defer t.state.mu.Unlock()
	return slices.ContainsFunc(t.values, func(value placement.HotValue) bool {
		return value.IsHot && bytes.HasPrefix(key, value.Prefix)
	})
}

// findValueText is decodeValue with a fallback to any row of prefix. Stores report no sampleKey
// for a split value whose pieces are each lightly loaded.
func (t *hotValueTable) findValueText(ctx context.Context, prefix, sampleKey []byte, columnCount int) *valueText {
	if text := t.decodeValue(ctx, sampleKey, columnCount); text != nil {
		return text
	}
	t.state.mu.Lock()
	cached, tables := t.texts[string(prefix)], t.state.catalog.ListGroupTables(hashvector.GetGroupID(prefix))
	t.state.mu.Unlock()
	if cached.isKnown() || cached != nil && time.Since(cached.searchTime) < rowSearchInterval || ctx.Err() != nil {
		return cached
	}
	t.cacheValueText(string(prefix), &valueText{searchTime: time.Now()})
	for _, schema := range tables {
		scan := scan.Scan{Schema: schema, Limit: 1}
		scan.Range = schema.NewRange(schema.Primary, nil, rowcodec.Bound{}, rowcodec.Bound{})
		scan.Range.Prefix = prefix
		scanner := t.state.rows.Scan(ctx, scan)
		row, hasRow := scanner.Next()
		scanner.Close()
		if hasRow {
			return t.decodeValue(ctx, row.Key, columnCount)
		}
	}
	return nil
}

// decodeValue returns the first columnCount partition column values of a row
// key, or nil. A string key holds only collation weights, so its row is read.
func (t *hotValueTable) decodeValue(ctx context.Context, key []byte, columnCount int) *valueText {
	if len(key) < hashvector.GroupPrefixLength {
		return nil
	}
	t.state.mu.Lock()
	snapshot := t.state.catalog
	layout := snapshot.GetGroupByID(hashvector.GetGroupID(key)).GetLayout()
	if layout == nil || columnCount > int(layout.ColumnCount) || len(key) < hashvector.GetPrefixLength(layout, columnCount) {
		t.state.mu.Unlock()
		return nil
	}
	prefix := string(key[:hashvector.GetPrefixLength(layout, columnCount)])
	text := t.texts[prefix]
	t.state.mu.Unlock()
	tableID, _ := rowcodec.GetIndexID(layout, key)
	schema := snapshot.GetTableByID(tableID)
	if text.isKnown() {
		return text
	} else if schema == nil {
		return nil
	}

	values, ok := schema.DecodePartitionValues(key, nil)
	if !ok {
		ctx, cancel := context.WithTimeout(ctx, rowLookupTimeout)
		defer cancel()
		row, err := t.state.rows.Get(ctx, schema, key)
		if values, ok = schema.DecodePartitionValues(key, row); err != nil || !ok {
			return nil
		}
	}
	text = &valueText{}
	for index, column := range schema.PartitionColumns[:columnCount] {
		text.names, text.values = append(text.names, schema.Columns[column].Name), append(text.values, values[index].FormatLabel())
	}
	t.cacheValueText(prefix, text)
	return text
}

func (t *hotValueTable) cacheValueText(prefix string, text *valueText) {
	t.state.mu.Lock()
	defer t.state.mu.Unlock()
	if len(t.texts) >= maxValueTextCount {
		clear(t.texts)
	}
	t.texts[prefix] = text
}
