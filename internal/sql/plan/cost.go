package plan

import "math"

// Costs are in units of one row that a scan delivers.
const (
	// KeyLookupCost and RangeLookupCost are those of one lookup in a batch, by a whole primary key or by any other range.
	KeyLookupCost   = 8
	RangeLookupCost = 32
	// ScatteredLookupCost is that of a range in each of the 256 hash vectors of a column, and FullSkipScanCost in those of a table.
	ScatteredLookupCost = 1024
	FullSkipScanCost    = AssumedRowCount / 2
	// PageCost is that of the most keys that one request visits.
	PageCost = 16_000
	// RoundTripCost is that of a request that nothing overlaps.
	RoundTripCost = 256

	secondaryIndexFactor = 2
)

// Without a count of a table's rows, these fractions rank its indexes.
const (
	// AssumedRowCount is so large that no product of the selectivities of a key falls below one row.
	AssumedRowCount = 1e12
	// FilterSelectivity is that of a condition which narrows no key range.
	FilterSelectivity = 0.5
	// JoinFanout is the number of rows that a join finds through a key that is not unique.
	JoinFanout = 10

	equalitySelectivity = 1e-3
	boundSelectivity    = 0.1
	// nullSelectivity is weak, because a column such as deleted_at is NULL in most rows.
	nullSelectivity = 0.2
	// joinedKeySelectivity ranks a key from another table above a constant, which is often a status or a flag.
	joinedKeySelectivity = 0.1
	// maxEstimate keeps the product of 61 tables finite.
	maxEstimate = 1e100
)

// KeyRange describes one range of an index.
type KeyRange struct {
	// FixedColumnCount counts the key and partition columns that have one value, and BoundCount the bounds on the next column.
	FixedColumnCount, BoundCount int
	// NullCount counts the fixed columns that are NULL.
	NullCount int
	// IsUnique says that the fixed columns include a unique key, and IsJoined that another table fixes one of them.
	IsUnique, IsJoined bool
}

// EstimateRowCount returns the rows of r in a table of AssumedRowCount rows.
func (r KeyRange) EstimateRowCount() float64 {
	if r.IsUnique {
		return 1
	}
	rowCount := AssumedRowCount * math.Pow(equalitySelectivity, float64(r.FixedColumnCount-r.NullCount))
	for range r.NullCount {
		rowCount *= nullSelectivity
	}
	for range r.BoundCount {
		rowCount *= boundSelectivity
	}
	if r.IsJoined {
		rowCount *= joinedKeySelectivity
	}
	return rowCount
}

// GetScanCost returns the cost of reading rowCount rows through an index.
func GetScanCost(rowCount float64, isPrimary bool) float64 {
	if isPrimary {
		return rowCount
	}
	return rowCount * secondaryIndexFactor
}

// Estimate describes the runs of a table or join, each for one row of the tables that precede it.
type Estimate struct {
	// RowCount and Cost are those of one run.
	RowCount, Cost float64
	// CacheCost is that of reading once the rows that any run can produce.
	CacheCost float64
}

// GetTotalCost returns the cost of runCount runs, with or without a cache.
func (e Estimate) GetTotalCost(runCount float64) float64 {
	return min(runCount*e.Cost, e.CacheCost+runCount*max(e.RowCount, 1), maxEstimate)
}

// joinWith returns the estimate of a join of e, as the outer side, with inner.
func (e Estimate) joinWith(kind JoinKind, inner Estimate) Estimate {
	runCount, fanout := max(e.RowCount, 1), inner.RowCount
	if kind == LeftJoin {
		fanout = max(fanout, 1)
	} else if kind != InnerJoin {
		fanout, inner.RowCount = FilterSelectivity, 1
	}
	rowCount := min(e.RowCount*fanout, maxEstimate)
	return Estimate{RowCount: rowCount, Cost: e.Cost + inner.GetTotalCost(runCount) + rowCount, CacheCost: e.CacheCost + inner.CacheCost}
}
