package txn

import (
	"context"
	"math"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// orderedRange is the check of an ordered scan, and what it counts against MaxScannedKeys.
//
// The keys that such a scan visits depend on the partition boundaries and on the stores' caches,
// and whether a transaction is accepted must not. So they give only an upper bound. If that
// passes the limit, the stores count what the commit will visit.
type orderedRange struct {
	schema   *rowcodec.Schema
	check    *protocol.RangeCheck
	keyCount uint64
	isExact  bool
}

// getMaxVectorCost bounds what the hash vectors of selection add to its validation cost.
func getMaxVectorCost(selection *protocol.Selection) uint64 {
	freeBytes := int(selection.VectorLength) - len(selection.Start)
	if freeBytes > 2 {
		return scan.MaxScannedKeys + 1
	}
	return protocol.SkippedVectorCost << (8 * freeBytes)
}

// addScannedKeys counts keyCount more keys against MaxScannedKeys. They are an upper bound
// for an extension of scanned, unless that is nil. It also ends a search whose watch has passed its limit.
func (t *Transaction) addScannedKeys(ctx context.Context, scanned *orderedRange, keyCount uint64) error {
	t.visitedKeyCount += keyCount
	if err := t.watch.checkRowLimit(); err != nil {
		return err
	}
	if t.size.scannedKeyCount > scan.MaxScannedKeys || t.size.hasFailedCount {
		return nil
	}
	if t.size.scannedKeyCount += keyCount; scanned != nil {
		scanned.keyCount, scanned.isExact = scanned.keyCount+keyCount, false
	}
	for index := len(t.orderedRanges) - 1; index >= 0 && t.size.scannedKeyCount > scan.MaxScannedKeys; index-- {
		if r := t.orderedRanges[index]; !r.isExact {
			cost, err := t.client.ReadValidationCost(ctx, r.schema, r.check.Selection, math.MaxUint64)
			if err != nil {
				t.size.scannedKeyCount, t.size.hasFailedCount = 0, true
				return err
			}
			t.size.scannedKeyCount, r.keyCount, r.isExact = t.size.scannedKeyCount-r.keyCount+cost, cost, true
		}
	}
	return t.groupChecksAtLimit(ctx)
}

func (t *Transaction) groupChecksAtLimit(ctx context.Context) error {
	if t.size.scannedKeyCount <= scan.MaxScannedKeys || t.size.hasUnrecordedRanges || t.skipsGrouping {
		return nil
	}
	err := t.countGroupedKeys(ctx, t.groupRangeChecks(), maxGroupedKeys)
	if err != nil || t.size.scannedKeyCount <= scan.MaxScannedKeys || t.size.groupsDisjointChecks {
		return err
	}
	previousSize := t.size
	t.size.groupsDisjointChecks = true
	if err = t.countGroupedKeys(ctx, t.groupRangeChecks(), maxGroupedKeys); t.size.scannedKeyCount > scan.MaxScannedKeys {
		t.size = previousSize
	}
	return err
}
