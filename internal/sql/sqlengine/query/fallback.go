package query

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
	"github.com/hotsplit/hotsplit/internal/kv/txn"
	"github.com/hotsplit/hotsplit/internal/sql/plan"
)

var errScanReplaced = errors.New("scan is replaced by one of another index")

// mayFallBack reports whether path was chosen in the expectation that its limit ends
// the scan early, and whether the transaction gets error 1197 if the scan is long instead.
func (t *table) mayFallBack(path *accessPath) bool {
	return len(path.otherPaths) > 0 && t.isValidated() && !t.maySearchUnvalidated
}

// scanWithFallback is scanRanges, unless the scan exceeds the transaction's limit before it delivers a row and
// another index does not. It then reads that index. If the stores apply the limit, no row is delivered before the last, or before smallBatchBytes.
//
// Invariant: the scan is discarded only before the first call of consume. Otherwise a row could be
// emitted twice, or a result could depend on a row that the commit does not validate.
func (t *table) scanWithFallback(path *accessPath, scan scan.Scan, consume func([]byte) error, emit func() error) error {
	attempt, canDiscard := t.Transaction.StartScanAttempt(t.Context)
	var fallback *accessPath
	var err error
	if canDiscard && !path.isOrdered {
		if fallback, err = t.findFallbackForUnordered(path, attempt); err != nil {
			return err
		}
		canDiscard = false
	}
	checkLimit := func() (err error) {
		if canDiscard && attempt.HasExceededLimit() {
			if fallback, err = t.findFallback(path, attempt); fallback != nil {
				return errScanReplaced
			}
		}
		canDiscard = false
		return err
	}
	var heldRows [][]byte
	heldBytes := 0
	deliverHeldRows := func() error {
		if err := checkLimit(); err != nil {
			return err
		}
		defer func() { heldRows = nil }()
		return consumeRows(heldRows, consume)
	}
	if fallback == nil {
		err = t.scanRanges(path, scan, func(encoded []byte) error {
			if heldBytes += len(encoded); canDiscard && len(heldRows)+1 < scan.Limit && heldBytes < smallBatchBytes {
				heldRows = append(heldRows, bytes.Clone(encoded))
				return nil
			} else if err := deliverHeldRows(); err != nil {
				return err
			}
			return consume(encoded)
		})
	}
	if err == nil {
		err = deliverHeldRows()
	}
	if fallback == nil {
		return err
	}
	attempt.Discard()
	t.isOrdered = fallback.isOrdered
	return t.readStoredRows(fallback, emit)
}

// findFallback returns the narrowest of path.otherPaths that the transaction can validate instead of attempt, or nil.
func (t *table) findFallback(path *accessPath, attempt txn.ScanAttempt) (*accessPath, error) {
	slices.SortStableFunc(path.otherPaths, func(left, right *accessPath) int {
		return cmp.Compare(left.estimatedRowCount, right.estimatedRowCount)
	})
	for _, other := range path.otherPaths {
		if !other.index.Public || other.estimatedRowCount == plan.AssumedRowCount {
			continue
		}
		if canScan, err := t.canScanWhole(other, attempt); err != nil {
			return nil, err
		} else if canScan {
			return other, nil
		}
	}
	return nil, nil
}

// findFallbackForUnordered is findFallback for a path that has lost its order to a filter at the router, or nil if path fits.
// Such a scan reads its whole ranges and delivers rows at once, so they are counted before it starts.
func (t *table) findFallbackForUnordered(path *accessPath, attempt txn.ScanAttempt) (*accessPath, error) {
	if !slices.ContainsFunc(path.otherPaths, func(other *accessPath) bool { return other.estimatedRowCount < path.estimatedRowCount }) {
		return nil, nil
	}
	if canScan, err := t.canScanWhole(path, attempt); canScan || err != nil {
		return nil, err
	}
	return t.findFallback(path, attempt)
}

func (t *table) canScanWhole(path *accessPath, attempt txn.ScanAttempt) (bool, error) {
	canScan, err := attempt.CanScanInstead(t.Context, t.schema, path.index, path.listRanges())
	if t.HasSnapshotCatalog { // The table may no longer exist. The query needs no count unless the transaction later writes.
		return canScan, nil
	}
	return canScan, err
}

func (p *accessPath) listRanges() []rowcodec.Range {
	ranges := make([]rowcodec.Range, len(p.ranges))
	for index, current := range p.ranges {
		ranges[index] = current.Range
	}
	return ranges
}
