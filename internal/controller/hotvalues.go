package controller

import (
	"context"
	"encoding/hex"
	"strings"
	"time"

	"github.com/hotsplit/hotsplit/internal/hashvector"
	"github.com/hotsplit/hotsplit/internal/protocol"
	"github.com/hotsplit/hotsplit/internal/rowcodec"
)

const (
	defaultHotValueCount = 20
	maxHotValueCount     = 200
	maxValueTextCount    = 4096
	// rowLookupTimeout bounds the reads that recover string values from rows.
	rowLookupTimeout = 500 * time.Millisecond
)

// valueText holds the names and values of leading partition columns.
type valueText struct {
	names, values []string
}

// String returns, for example, "seller_id=88".
func (t *valueText) String() string {
	pairs := make([]string, len(t.names))
	for index := range pairs {
		pairs[index] = t.names[index] + "=" + t.values[index]
	}
	return strings.Join(pairs, ", ")
}

func (s *service) listHotValues(ctx context.Context, request *protocol.ListHotValuesRequest) (*protocol.ListHotValuesResponse, error) {
	limit := defaultHotValueCount
	if request.Limit != 0 {
		limit = clampLimit(request.Limit, maxHotValueCount)
	}
	response := &protocol.ListHotValuesResponse{}
	var sampleKeys [][]byte
	var columnCounts []int
	s.mu.Lock()
	for _, hot := range s.hotValues {
		group := s.catalog.GetGroupByID(hashvector.GetGroupID(hot.Prefix))
		if group == nil || request.GroupId != 0 && request.GroupId != group.Id || len(response.Values) == limit {
			continue
		}
		value := &protocol.HotValue{
			GroupId: group.Id, GroupName: group.Name, Prefix: hot.Prefix, Load: hot.Load, Share: hot.Share,
			StoreCount: uint32(hot.StoreCount), Unsplittable: hot.IsUnsplittable,
		}
		start, end := hashvector.NormalizeBoundary(hot.Prefix), hashvector.NormalizeBoundary(hashvector.GetPrefixEnd(hot.Prefix))
		for _, entry := range s.directory.listSpan(start, end) {
			value.PartitionIds = append(value.PartitionIds, entry.route.Partition.PartitionId)
		}
		response.Values, sampleKeys, columnCounts = append(response.Values, value), append(sampleKeys, hot.SampleKey), append(columnCounts, hot.ColumnCount)
	}
	s.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, 2*rowLookupTimeout)
	defer cancel()
	for index, value := range response.Values {
		if text := s.decodeValue(ctx, sampleKeys[index], columnCounts[index]); text != nil {
			value.ColumnNames, value.ColumnValues = text.names, text.values
		}
	}
	return response, nil
}

// decodeValue returns the first columnCount partition column values of a row
// key, or nil. A string key holds only collation weights, so its row is read.
func (s *service) decodeValue(ctx context.Context, key []byte, columnCount int) *valueText {
	if len(key) < hashvector.GroupPrefixLength {
		return nil
	}
	s.mu.Lock()
	snapshot := s.catalog
	layout := snapshot.GetGroupByID(hashvector.GetGroupID(key)).GetLayout()
	if layout == nil || columnCount > int(layout.ColumnCount) || len(key) < hashvector.GetPrefixLength(layout, columnCount) {
		s.mu.Unlock()
		return nil
	}
	prefix := string(key[:hashvector.GetPrefixLength(layout, columnCount)])
	text := s.valueTexts[prefix]
	s.mu.Unlock()
	tableID, _ := rowcodec.GetIndexID(layout, key)
	schema := snapshot.GetTableByID(tableID)
	if text != nil || schema == nil {
		return text
	}

	values, ok := schema.DecodePartitionValues(key, nil)
	if !ok {
		ctx, cancel := context.WithTimeout(ctx, rowLookupTimeout)
		defer cancel()
		row, err := s.rows.Get(ctx, schema, key)
		if values, ok = schema.DecodePartitionValues(key, row); err != nil || !ok {
			return nil
		}
	}
	text = &valueText{}
	for index, column := range schema.PartitionColumns[:columnCount] {
		text.names, text.values = append(text.names, schema.Columns[column].Name), append(text.values, formatValue(values[index]))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.valueTexts) >= maxValueTextCount {
		clear(s.valueTexts)
	}
	s.valueTexts[prefix] = text
	return text
}

func formatValue(value rowcodec.Value) string {
	if value.Kind() == rowcodec.KindBytes {
		return "0x" + hex.EncodeToString(value.Bytes())
	}
	return strings.Clone(value.String())
}
