package query

import (
	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// storeAggregation lets a scan deliver, for each group of each page, its first row and the
// partial aggregates of all its rows. Stores group by bytes, and the router then by collation.
type storeAggregation struct {
	request *protocol.Aggregation
	// current is set while the table's row stands for a group.
	current *protocol.RowGroup
}

// pushAggregation offers the grouping to the stores if its keys and operands are columns of one table.
func (g *grouping) pushAggregation() {
	tables := g.scope.from.tables
	if len(tables) != 1 || tables[0].schema == nil {
		return
	}
	only, request := tables[0], &protocol.Aggregation{}
	for _, key := range g.keys {
		if !key.IsStoredColumnOf(only.source) {
			return
		}
		request.GroupColumns = append(request.GroupColumns, uint32(key.ColumnIndex))
	}
	for _, aggregate := range g.aggregates {
		partial := aggregate.ToStoreAggregate(only.source)
		if partial == nil {
			return
		}
		request.Aggregates = append(request.Aggregates, partial)
	}
	g.atStores.request, only.aggregation = request, &g.atStores
}

// aggregatesAtStores reports whether scan can return groups. A locking read needs each row.
func (t *table) aggregatesAtStores(path *accessPath, scan kvclient.Scan, residual []*scalar.Expression) bool {
	return path.aggregation != nil && len(residual) == 0 && scan.Order == kvclient.Unordered && scan.Limit == 0 &&
		path.index.Global == nil && t.readOptions.Lock == kvclient.NoLock
}

// attachToScan makes scan pass the first row of each group to consume.
func (a *storeAggregation) attachToScan(scan *kvclient.Scan, consume func([]byte) error) {
	scan.Aggregation = a.request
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
