package protocol

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Compact sums the statements of equal shapes, sorts both lists, and shortens each to about rowLimit rows.
func (a *Activity) Compact(rowLimit int) {
	if a.Statements = mergeSummaries(a.Statements); len(a.Statements) > rowLimit {
		for _, light := range a.Statements[rowLimit:] {
			light.Database, light.Shape = "", ""
		}
		a.Statements = mergeSummaries(a.Statements)
	}
	slices.SortFunc(a.Processes, func(left, right *Process) int {
		return cmp.Or(cmp.Compare(min(len(right.Shape), 1), min(len(left.Shape), 1)),
			cmp.Compare(right.Seconds, left.Seconds), cmp.Compare(left.ConnectionId, right.ConnectionId))
	})
	if len(a.Processes) > rowLimit {
		a.OmittedProcessCount += uint32(len(a.Processes) - rowLimit)
		a.Processes = a.Processes[:rowLimit]
	}
}

// mergeSummaries reuses the elements of summaries.
func mergeSummaries(summaries []*StatementSummary) []*StatementSummary {
	type key struct {
		user, host, database, shape string
		accountID                   uint64
	}
	sums := map[key]*StatementSummary{}
	for _, next := range summaries {
		nextKey := key{next.Account.GetUser(), next.Account.GetHost(), next.Database, next.Shape, next.Account.GetId()}
		sum := sums[nextKey]
		if sum == nil {
			sums[nextKey] = next
			continue
		}
		sum.Count += next.Count
		sum.ErrorCount += next.ErrorCount
		sum.TotalMicroseconds += next.TotalMicroseconds
		sum.ScannedKeyCount += next.ScannedKeyCount
		sum.AffectedRowCount += next.AffectedRowCount
		sum.MaxMicroseconds = max(sum.MaxMicroseconds, next.MaxMicroseconds)
		sum.FirstSeen, sum.LastSeen = min(sum.FirstSeen, next.FirstSeen), max(sum.LastSeen, next.LastSeen)
	}
	return slices.SortedFunc(maps.Values(sums), func(left, right *StatementSummary) int {
		return cmp.Or(cmp.Compare(right.TotalMicroseconds, left.TotalMicroseconds), cmp.Compare(left.Shape, right.Shape))
	})
}

// DescribeGaps says what the sum of all routers lacks, or returns "" if it is complete.
func (a *Activity) DescribeGaps() string {
	var gaps []string
	if a.MissingRouterCount > 0 {
		gaps = append(gaps, fmt.Sprintf("%d of %d routers did not answer", a.MissingRouterCount, a.MissingRouterCount+a.RouterCount))
	}
	if a.OmittedProcessCount > 0 {
		gaps = append(gaps, fmt.Sprintf("%d idle or recent connections are omitted", a.OmittedProcessCount))
	}
	return strings.Join(gaps, "; ")
}
