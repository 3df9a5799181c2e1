package query

import (
	"cmp"
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/exec"
	"github.com/hotsplit/hotsplit/internal/sql/sqlengine/scalar"
)

// A multi-key read holds one batch of rows in memory. Batches grow while their rows are small.
const (
	minLookupBatchSize = 256
	maxLookupBatchSize = 4096
	smallBatchBytes    = 1 << 20
)

// Each range, and each mutation, carries its own copy of the filter. A long IN list would make their sum quadratic.
const (
	smallFilterBytes    = 256
	maxTotalFilterBytes = 1 << 20
)

// maxValidatedFilterValues limits a filter that the commit evaluates again. Over kvclient.MaxScannedKeys rows,
// its constants take a quarter of kvclient.MaxReadBytes. The router evaluates the other conditions, and only once.
const maxValidatedFilterValues = 256

// splitKeyEqualities finds for each leading column of a local index a condition "column = operand"
// that every range implies. It returns their operands, and the other conditions. isKey decides
// whether an operand selects exactly one key of its column.
func (t *table) splitKeyEqualities(
	index *rowcodec.Index, conditions []*scalar.Expression, isKey func(*rowcodec.Column, *scalar.Expression) bool,
) (operands, remaining []*scalar.Expression) {
	remaining = slices.Clone(conditions)
	for _, columnIndex := range index.GetRangeColumns() {
		var operand *scalar.Expression
		position := slices.IndexFunc(remaining, func(condition *scalar.Expression) bool {
			if condition.Operator != expression.Equal || index.Global != nil {
				return false
			}
			column := condition.Operands[0]
			if operand = condition.Operands[1]; operand.IsIndexableColumnOf(t.source) {
				column, operand = operand, column
			}
			return column.IsIndexableColumnOf(t.source) && column.ColumnIndex == columnIndex &&
				operand.IsIndependentOf(t.source) && isKey(t.schema.Columns[columnIndex], operand)
		})
		if position < 0 || index.GetPrefixLength(columnIndex) != 0 {
			break
		}
		operands, remaining = append(operands, operand), slices.Delete(remaining, position, position+1)
	}
	return operands, remaining
}

func isKeyValue(column *rowcodec.Column, operand *scalar.Expression) bool {
	value, err := operand.Evaluate()
	_, match := column.ConvertKey(value)
	return err == nil && match == rowcodec.MatchKey
}

// compileFilter divides the conditions that the ranges of path do not imply. It returns the
// code of those that stores can evaluate exactly, and the others.
func (t *table) compileFilter(path *accessPath) (filter []byte, residual []*scalar.Expression, err error) {
	filter, _, residual, err = t.compileFilterNodes(path)
	return filter, residual, err
}

// compileFilterNodes is compileFilter that also returns the operands of the filter's conjunction.
func (t *table) compileFilterNodes(path *accessPath) (filter []byte, accepted []*expression.Node, residual []*scalar.Expression, err error) {
	conditions := path.conditions
	if !path.isBatch {
		_, conditions = t.splitKeyEqualities(path.index, conditions, isKeyValue)
	}
	isRepeated := !path.isLookup && t.isValidated()
	for _, condition := range conditions {
		node, err := t.compareStoredKey(condition, path.index).ToStoreNode(t.source, nil)
		if err != nil {
			return nil, nil, nil, err
		}
		if node != nil && len(accepted) < expression.MaxDepth {
			extended := append(slices.Clip(accepted), node)
			conjunction := expression.NewCall(expression.And, extended...)
			if isRepeated && conjunction.CountValues() > maxValidatedFilterValues {
				conjunction = conjunction.RewriteLongLists(t.schema)
			}
			if code, err := expression.CompileFilter(nil, t.schema, conjunction, nil); err == nil &&
				(!isRepeated || conjunction.CountValues() <= maxValidatedFilterValues) &&
				(len(code) <= smallFilterBytes || len(code)*len(path.ranges) <= maxTotalFilterBytes) {
				filter, accepted = code, extended
				continue
			}
		}
		residual = append(residual, condition)
	}
	return filter, accepted, residual, nil
}

// readStoredRows calls emit for each row of path that satisfies its conditions.
func (t *table) readStoredRows(path *accessPath, emit func() error) error {
	if path.isDescending {
		slices.Reverse(path.ranges)
	}
	if path.isLookup {
		return t.getRows(path, t.newConsumer(path.conditions, emit))
	}
	if t.extremeOperand != nil && path.isOrdered && t.isComputedColumnOf(t.extremeOperand, path.index) {
		defer func(previous bool) { t.readsStoredExtreme = previous }(t.readsStoredExtreme)
		t.readsStoredExtreme = true
	}
	if rows, isComplete, err := t.lockFirstRows(path); isComplete || err != nil {
		return cmp.Or(err, consumeRows(rows, t.newConsumer(nil, emit)))
	}
	scan, residual, err := t.newScan(path)
	if err != nil {
		return err
	}
	consume := t.newConsumer(residual, emit)
	if scan.Aggregation = t.planAggregation(path, scan, residual); scan.Aggregation != nil {
		path.aggregation.attachToScan(&scan, consume)
	} else if t.mayFallBack(path) {
		return t.scanWithFallback(path, scan, consume, emit)
	}
	return t.scanRanges(path, scan, consume)
}

func (t *table) scanRanges(path *accessPath, tableScan scan.Scan, consume func([]byte) error) error {
	demand := scan.NeedsSomeRows
	if t.isReadWhole {
		demand = scan.NeedsAllRows
	} else if path.limit > 0 || t.readOptions.Lock != txn.NoLock { // A scan locks all its rows before it returns the first.
		demand = scan.NeedsFirstRows
	}
	for group := range tableScan.GroupRanges(path.listRanges(), demand) {
		if err := t.scanRange(group, consume); err != nil {
			return err
		}
	}
	return nil
}

// newConsumer returns a callback that makes an encoded row current and calls
// emit if conditions are true.
func (t *table) newConsumer(conditions []*scalar.Expression, emit func() error) func([]byte) error {
	var row []rowcodec.Value
	emit = exec.FilterRows(conditions, emit)
	return func(encoded []byte) (err error) {
		if err := t.CheckContext(); err != nil {
			return err
		}
		if row, err = t.decodeRow(row[:0], encoded); err != nil {
			return err
		}
		t.source.Row = row
		return emit()
	}
}

// consumeRows skips the nil entries of absent rows.
func consumeRows(rows [][]byte, consume func([]byte) error) error {
	for _, encoded := range rows {
		if encoded == nil {
			continue
		}
		if err := consume(encoded); err != nil {
			return err
		}
	}
	return nil
}

// newScan returns the scan of path, without its range, and the conditions left to check.
func (t *table) newScan(path *accessPath) (scan.Scan, []*scalar.Expression, error) {
	filter, residual, err := t.compileFilter(path)
	scan := t.newUnfilteredScan(path, len(residual) > 0)
	scan.Filter = filter
	return scan, residual, err
}

// newUnfilteredScan sets the order and the limit. hasResidual says that the router drops rows.
func (t *table) newUnfilteredScan(path *accessPath, hasResidual bool) scan.Scan {
	tableScan := scan.Scan{Schema: t.schema, Order: scan.Unordered}
	if path.index.Global != nil && t.readOptions.Lock == txn.NoLock {
		tableScan.UnusedColumns = t.readOptions.UnusedColumns
	}
	if !hasResidual && !t.isFilteredLater {
		tableScan.Limit = path.limit
	} else if !path.hasFewBuckets {
		path.isOrdered, t.isOrdered = false, false
	}
	switch {
	case path.isOrdered && path.isDescending:
		tableScan.Order = scan.Descending
	case path.isOrdered:
		tableScan.Order = scan.Ascending
	case len(t.order) > 0:
		tableScan.Limit = 0
	}
	return tableScan
}

func (t *table) scanRange(tableScan scan.Scan, consume func([]byte) error) error {
	return t.visitScannedRows(tableScan, func(row scan.Row) error { return consume(row.Value) })
}

func (t *table) visitScannedRows(tableScan scan.Scan, visit func(scan.Row) error) error {
	tableScan.Memory = t.Memory.Account
	scanner := t.getExecutor().Scan(t.Context, tableScan)
	defer scanner.Close()
	for row, ok := scanner.Next(); ok; row, ok = scanner.Next() {
		if err := visit(row); err != nil {
			return err
		}
	}
	return scanner.Err()
}

func (t *table) getRows(path *accessPath, consume func([]byte) error) error {
	reservation := t.NewReservation("a read by key")
	defer reservation.Release()
	ctx := scan.WithRowMeter(t.Context, reservation.AddEntry)
	for rest, batchSize := path.ranges, minLookupBatchSize; len(rest) > 0; reservation.Release() {
		batch := rest[:min(len(rest), batchSize)]
		keys := make([][]byte, len(batch))
		for index, current := range batch {
			keys[index] = current.rowKey
		}
		rows, err := t.getExecutor().GetMany(ctx, t.schema, keys)
		if err != nil {
			return err
		}
		if err := consumeRows(rows, consume); err != nil {
			return err
		}
		if rest = rest[len(batch):]; reservation.GetByteCount() < smallBatchBytes {
			batchSize = min(4*batchSize, maxLookupBatchSize)
		}
	}
	return nil
}

// countAtStores counts the table's matching rows without transferring them.
// ok is false if the stores cannot evaluate all conditions.
func (t *table) countAtStores() (rowCount uint64, ok bool, err error) {
	defer t.endReads(t.beginReads())
	path, err := t.planAccess(slices.Concat(t.localConditions, t.joinConditions), false)
	if err != nil || path.isLookup || path.union != nil || path.hasMovingEntries {
		return 0, false, err
	}
	scan, residual, err := t.newScan(path)
	if err != nil || len(residual) > 0 {
		return 0, false, err
	}
	for _, current := range path.ranges {
		scan.Range = current.Range
		count, err := t.getExecutor().Count(t.Context, scan)
		if err != nil {
			return 0, false, err
		}
		rowCount += count
	}
	return rowCount, true, nil
}
