package simulation

import (
	"cmp"
	"slices"
	"time"
)

// listedWrite is one atomic write. endTime is zero unless it was acknowledged.
type listedWrite struct{ startTime, endTime time.Time }

type listedVersion struct {
	write *listedWrite
	value int64
}

// listHistory holds the versions of each row, by id. A row has one write at a time and
// none after an unknown outcome, so its versions are in order.
type listHistory struct{ rows [][]listedVersion }

func (h *listHistory) addRow() (id int) {
	h.rows = append(h.rows, []listedVersion{{&listedWrite{endTime: time.Unix(0, 1)}, absent}})
	return len(h.rows) - 1
}

func (h *listHistory) isBusy(id int) bool {
	return h.rows[id][len(h.rows[id])-1].write.endTime.IsZero()
}

// interval includes both ends.
type interval struct{ start, end time.Time }

func (i interval) isEmpty() bool { return i.end.Before(i.start) }

// narrowInterval returns the part of within in which a version of row id can have been current.
func (h *listHistory) narrowInterval(within interval, id, versionIndex int) interval {
	versions := h.rows[id]
	if start := versions[versionIndex].write.startTime; start.After(within.start) {
		within.start = start
	}
	if versionIndex+1 < len(versions) {
		if end := versions[versionIndex+1].write.endTime; !end.IsZero() && end.Before(within.end) {
			within.end = end
		}
	}
	return within
}

type listQuery struct {
	limit     int
	minValue  int64
	isByValue bool
}

type listedRow struct {
	id    int
	value int64
}

func (q listQuery) compareRows(left, right listedRow) int {
	if q.isByValue {
		return cmp.Compare(right.value, left.value)
	}
	return cmp.Compare(right.id, left.id)
}

type listResult struct {
	listQuery
	startTime      time.Time
	listed, others []listedRow
}

// coversRow reports whether row is in the range that the result has listed.
func (r listResult) coversRow(row listedRow) bool {
	return row.value >= r.minValue && (len(r.listed) < r.limit || r.compareRows(row, r.listed[r.limit-1]) <= 0)
}

// checkResult checks what docs/sql.md promises for a list that has just ended.
func (h *listHistory) checkResult(result listResult) {
	isOutside := func(row listedRow) bool { return !result.coversRow(row) }
	if len(result.listed) > result.limit || !slices.IsSortedFunc(result.listed, result.compareRows) ||
		slices.ContainsFunc(result.listed, isOutside) {
		failf("list %+v is too long, unsorted or unfiltered", result)
	}
	instants, versionIndexes := interval{result.startTime, time.Now()}, map[int]int{}
	isVisible := map[*listedWrite]bool{}
	for position, row := range slices.Concat(result.listed, result.others) {
		if row.value == absent { // Several versions have this value.
			continue
		}
		versionIndex := slices.IndexFunc(
			h.rows[row.id],
			func(version listedVersion) bool { return version.value == row.value },
		)
		if _, isDuplicate := versionIndexes[row.id]; versionIndex < 0 || isDuplicate && position < len(result.listed) {
			failf("list %+v has row %+v twice, or a value that was never written", result, row)
		}
		if position < len(result.listed) {
			versionIndexes[row.id] = versionIndex
		}
		if instants = h.narrowInterval(instants, row.id, versionIndex); instants.isEmpty() {
			failf("the rows of list %+v, up to %+v, were not current at one instant of it", result, row)
		}
		for index, version := range h.rows[row.id] {
			if wasVisible, isKnown := isVisible[version.write]; isKnown && wasVisible != (index <= versionIndex) {
				failf(
					"list %+v shows part of the transaction that wrote value %d of row %d",
					result,
					version.value,
					row.id,
				)
			}
			isVisible[version.write] = index <= versionIndex
		}
	}
	candidates := []interval{instants}
	for id := range h.rows {
		if _, isListed := versionIndexes[id]; !isListed {
			var remaining []interval
			for _, candidate := range candidates {
				remaining = h.appendOutsideIntervals(remaining, result, id, candidate, isVisible)
			}
			if candidates = uniteIntervals(remaining); len(candidates) == 0 {
				failf("list %+v lacks row %d", result, id)
			}
		}
	}
}

func uniteIntervals(intervals []interval) (united []interval) {
	slices.SortFunc(intervals, func(left, right interval) int { return left.start.Compare(right.start) })
	for _, next := range intervals {
		if last := len(united) - 1; last < 0 || united[last].end.Before(next.start) {
			united = append(united, next)
		} else if united[last].end.Before(next.end) {
			united[last].end = next.end
		}
	}
	return united
}

// appendOutsideIntervals adds the parts of instants in which row id can have been outside the listed range.
func (h *listHistory) appendOutsideIntervals(
	intervals []interval, result listResult, id int, instants interval, isVisible map[*listedWrite]bool,
) []interval {
	for index, version := range slices.Backward(h.rows[id]) {
		if wasVisible, isKnown := isVisible[version.write]; isKnown && !wasVisible {
			continue
		}
		if part := h.narrowInterval(instants, id, index); !result.coversRow(listedRow{id, version.value}) && !part.isEmpty() {
			intervals = append(intervals, part)
		}
		if isVisible[version.write] {
			break
		}
	}
	return intervals
}
