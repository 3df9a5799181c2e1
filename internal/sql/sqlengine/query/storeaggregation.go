package query

import (
	"slices"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// storeAggregation lets a scan deliver, for each group of each page, its first row and the
// partial aggregates of all its rows. Stores group by bytes, and the router then by collation.
type storeAggregation struct {
	groupColumns []uint32
	aggregates   []*scalar.Aggregate
	// countsOnly says that the query needs nothing but the number of rows.
	countsOnly bool
	// current is set while the table's row stands for a group.
	current *protocol.RowGroup
}

// pushAggregation offers the grouping to the stores if its keys are columns of one table.
func (g *grouping) pushAggregation(only *table) {
	if only.schema == nil {
		return
	}
	for _, key := range g.keys {
		if !key.IsStoredColumnOf(only.source) {
			return
		}
		g.atStores.groupColumns = append(g.atStores.groupColumns, uint32(key.ColumnIndex))
	}
	g.atStores.aggregates, only.aggregation = g.aggregates, &g.atStores
	g.atStores.countsOnly = len(g.keys) == 0 && len(g.retained) == 0 && (len(only.joinConditions) == 0 || only.isLookup) &&
		only.readOptions.Policy != txn.SkipLocked &&
		!slices.ContainsFunc(g.aggregates, func(aggregate *scalar.Aggregate) bool { return !aggregate.CountsRows })
}

// planAggregation returns nil unless scan can return groups. A locking read needs each row.
func (t *table) planAggregation(
	path *accessPath, tableScan scan.Scan, residual []*scalar.Expression,
) *protocol.Aggregation {
	if path.aggregation == nil || len(residual) > 0 || tableScan.Order != scan.Unordered || tableScan.Limit > 0 ||
		path.index.Global != nil && !tableScan.IsCoveredBy(path.index) || t.readOptions.Lock != txn.NoLock {
		return nil
	}
	return buildAggregation(scalar.StoredRow{Sources: []*scalar.Source{t.source}, Schema: t.schema}, path.aggregation.groupColumns, path.aggregation.aggregates)
}

// planJoinedAggregation returns nil unless the stores can compute the groups of their joined rows.
func (g *grouping) planJoinedAggregation(row scalar.StoredRow) *protocol.Aggregation {
	var groupColumns []uint32
	for _, key := range g.keys {
		columnIndex := row.FindColumn(key)
		if columnIndex < 0 {
			return nil
		}
		groupColumns = append(groupColumns, uint32(columnIndex))
	}
	return buildAggregation(row, groupColumns, g.aggregates)
}

func buildAggregation(row scalar.StoredRow, groupColumns []uint32, aggregates []*scalar.Aggregate) *protocol.Aggregation {
	request := &protocol.Aggregation{GroupColumns: groupColumns}
	for _, aggregate := range aggregates {
		partial := aggregate.ToStoreAggregate(row)
		if partial == nil {
			return nil
		}
		request.Aggregates = append(request.Aggregates, partial)
	}
	return request
}

// attachToScan makes scan pass the first row of each group to consume.
func (a *storeAggregation) attachToScan(scan *scan.Scan, consume func([]byte) error) {
	scan.OnGroup = func(group *protocol.RowGroup) error {
		a.current = group
		defer func() { a.current = nil }()
		return consume(group.FirstRow)
	}
}

// accumulateRow adds the table's row, or the group that it stands for.
func (a *storeAggregation) accumulateRow(accumulators []scalar.Accumulator) (err error) {
	for index, accumulator := range accumulators {
		if a.current == nil {
			err = accumulator.AddRow()
		} else {
			err = accumulator.AddGroup(a.current.RowCount, a.current.Partials[index])
		}
		if err != nil {
			return err
		}
	}
	return nil
}
