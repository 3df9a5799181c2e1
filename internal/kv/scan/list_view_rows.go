package scan

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"unsafe"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/expression"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
)

// viewRow is one version of a row. Lists share its slices, which never change. It has no sortKey if the row is outside the view.
type viewRow struct {
	// number caches Precondition.ReadNumber for the column numberColumn-1.
	number       int64
	numberColumn int32
	isNumber     bool
	scannedRow
}

// newViewRow copies its arguments, so that the row keeps no response in memory.
func newViewRow(key, sortKey, value []byte) *viewRow {
	data := slices.Concat(key, sortKey, value)
	row := &viewRow{scannedRow: scannedRow{Row: Row{Key: data[:len(key):len(key)]}}}
	if end := len(key) + len(sortKey); len(sortKey) > 0 {
		row.sortKey, row.Value = data[len(key):end:end], slices.Clip(data[end:])
	}
	return row
}

// viewRowOverheadBytes covers a viewRow and its entries in viewRows.
const viewRowOverheadBytes = int(unsafe.Sizeof(viewRow{})) + 48

func (r *viewRow) getSizeBytes() int {
	return viewRowOverheadBytes + len(r.Key) + len(r.sortKey) + len(r.Value)
}

// getMapKey aliases Key.
func (r *viewRow) getMapKey() string { return unsafe.String(unsafe.SliceData(r.Key), len(r.Key)) }

// compareViewRows also compares the keys, because two rows can have one entry of a unique index between the writes of a commit.
func compareViewRows(left, right *viewRow) int {
	if order := bytes.Compare(left.sortKey, right.sortKey); order != 0 {
		return order
	}
	return bytes.Compare(left.Key, right.Key)
}

// viewRows is all rows of a view's range whose sort keys are at least frontier.
type viewRows struct {
	schema    *rowcodec.Schema
	index     *rowcodec.Index
	frontier  []byte     // It only rises.
	sorted    []*viewRow // Ascending, so that new rows move few others.
	byKey     map[string]*viewRow
	byteCount int
	evaluator expression.Evaluator
}

// searchRows returns the number of rows below sortKey.
func (r *viewRows) searchRows(sortKey []byte) int {
	return sort.Search(len(r.sorted), func(index int) bool { return bytes.Compare(r.sorted[index].sortKey, sortKey) >= 0 })
}

func (r *viewRows) containsSortKey(row *viewRow) bool {
	return row.sortKey != nil && bytes.Compare(row.sortKey, r.frontier) >= 0
}

func (r *viewRows) addToMap(row *viewRow) {
	r.byKey[row.getMapKey()], r.byteCount = row, r.byteCount+row.getSizeBytes()
}

func (r *viewRows) removeFromMap(row *viewRow) {
	delete(r.byKey, row.getMapKey())
	r.byteCount -= row.getSizeBytes()
}

// putRow replaces the earlier version of row.
func (r *viewRows) putRow(row *viewRow) {
	if old := r.byKey[row.getMapKey()]; old != nil {
		index, _ := slices.BinarySearchFunc(r.sorted, old, compareViewRows)
		if r.removeFromMap(old); bytes.Equal(old.sortKey, row.sortKey) {
			r.sorted[index] = row
			r.addToMap(row)
			return
		}
		r.sorted = slices.Delete(r.sorted, index, index+1)
	}
	if r.containsSortKey(row) {
		index, _ := slices.BinarySearchFunc(r.sorted, row, compareViewRows)
		r.sorted = slices.Insert(r.sorted, index, row)
		r.addToMap(row)
	}
}

// replacePiece replaces the rows of one piece by those of load.
func (r *viewRows) replacePiece(load *viewLoad) {
	r.raiseFrontier(load.frontier)
	r.sorted = slices.DeleteFunc(r.sorted, func(row *viewRow) bool {
		isReplaced := bytes.Compare(load.start, row.Key) <= 0 && bytes.Compare(row.Key, load.end) < 0
		if isReplaced {
			r.removeFromMap(row)
		}
		return isReplaced
	})
	for _, row := range load.rows {
		r.putRow(row)
	}
}

func (r *viewRows) raiseFrontier(frontier []byte) {
	if bytes.Compare(frontier, r.frontier) <= 0 {
		return
	}
	count := r.searchRows(frontier)
	for _, row := range r.sorted[:count] {
		r.removeFromMap(row)
	}
	r.sorted, r.frontier = slices.Delete(r.sorted, 0, count), bytes.Clone(frontier)
}

// trimRows keeps depth rows and about maxBytes, once there are an eighth more.
func (r *viewRows) trimRows(depth, maxBytes int) {
	if r.byteCount > maxBytes {
		depth = min(depth, max(1, int(int64(len(r.sorted))*int64(maxBytes)/int64(r.byteCount))))
	}
	if len(r.sorted) > depth+depth/8 {
		r.raiseFrontier(r.sorted[len(r.sorted)-depth].sortKey)
	}
}

// collectRows sets l.rows to the first rows of its selection. They are its result if isComplete.
func (r *viewRows) collectRows(l *list) (isComplete bool, err error) {
	selection := l.selection
	candidates := r.sorted[:r.searchRows(selection.Upper)]
	candidates = candidates[min(r.searchRows(selection.Lower), len(candidates)):]
	precondition := expression.FindPrecondition(r.schema, selection.Filter, r.index.KeyColumns)
	l.rows = slices.Grow(l.rows[:0], min(l.limit, len(candidates)))
	for _, row := range slices.Backward(candidates) {
		if precondition != nil && row.isRejectedBy(precondition) {
			continue
		}
		if isMatch, err := r.evaluator.Match(r.schema, selection.Filter, row.Value); err != nil {
			return false, err
		} else if !isMatch {
			continue
		}
		if l.rows = append(l.rows, row.scannedRow); len(l.rows) == l.limit {
			return true, nil
		}
	}
	return bytes.Compare(r.frontier, selection.Lower) <= 0, nil
}

func (r *viewRow) isRejectedBy(precondition *expression.Precondition) bool {
	if column := int32(precondition.ColumnIndex) + 1; r.numberColumn != column {
		r.number, r.isNumber = precondition.ReadNumber(r.Value)
		r.numberColumn = column
	}
	return r.isNumber && precondition.Rejects(r.number)
}

// estimateDepth returns the number of rows that l needs, after collectRows has found too few.
func (r *viewRows) estimateDepth(l *list) int {
	skippedCount := len(r.sorted) - r.searchRows(l.selection.Upper)
	examinedCount := len(r.sorted) - skippedCount
	return skippedCount + max(l.limit, l.limit*examinedCount/cmp.Or(len(l.rows), 1))
}

// containsSuffix reports whether sortKey, which may be nil, is within the bounds of selection.
func containsSuffix(selection *protocol.Selection, sortKey []byte) bool {
	return sortKey != nil && bytes.Compare(selection.Lower, sortKey) <= 0 && bytes.Compare(sortKey, selection.Upper) < 0
}
