package txn

import (
	"bytes"
	"context"

	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

// RunSearch runs search, whose scans may visit any number of keys. If they pass a limit of the transaction, the
// commit validates none of those scans and isValidated is false. The caller must then read the rows that
// it uses again by key.
// If needsValidation holds after search, repeated ranges first count once.
func (t *Transaction) RunSearch(ctx context.Context, search func() error, needsValidation func() bool) (isValidated bool, err error) {
	mark := t.markScans()
	if err = t.runUngrouped(search); err == nil && needsValidation() {
		err = t.groupChecksAtLimit(ctx)
	}
	if !t.size.exceedsScanLimit() {
		return true, err
	}
	t.forgetScans(mark) // Error 1197 would otherwise replace err, which one row has caused.
	return false, err
}

// runUngrouped runs scans that their caller discards at the limit, which conflicts with fewer writes than a checkGroup.
func (t *Transaction) runUngrouped(scan func() error) error {
	defer func(previous bool) { t.skipsGrouping = previous }(t.skipsGrouping)
	t.skipsGrouping = true
	return scan()
}

// TryScans runs scan, which the statement can do without. Unless that succeeds and visits at most
// maxKeyCount keys within the transaction's limits, the commit does not validate it, and the caller must discard its rows.
func (t *Transaction) TryScans(maxKeyCount int, scan func() error) (isKept bool, err error) {
	mark := t.markScans()
	err = t.runUngrouped(scan)
	isKept = err == nil && t.size.check() == nil && t.size.scannedKeyCount <= mark.size.scannedKeyCount+uint64(maxKeyCount)
	if !isKept {
		t.forgetScans(mark)
	}
	return isKept, err
}

// GetRemainingKeyCount returns how many more keys the transaction may scan.
func (t *Transaction) GetRemainingKeyCount() int {
	return int(scan.MaxScannedKeys - min(t.size.scannedKeyCount, scan.MaxScannedKeys))
}

// IsReadCommitted returns TransactionOptions.IsReadCommitted.
func (t *Transaction) IsReadCommitted() bool { return t.options.IsReadCommitted }

// ScanAttempt is the scans of one read, which its caller can discard and repeat through another index.
type ScanAttempt struct {
	transaction *Transaction
	mark        scanMark
}

// StartScanAttempt precedes the scans. ok is false if a ReadSet records them too, because that would retain them,
// and in a snapshot that may lack the keys of another index.
func (t *Transaction) StartScanAttempt(ctx context.Context) (attempt ScanAttempt, ok bool) {
	return ScanAttempt{t, t.markScans()}, scan.FindReadSet(ctx) == nil || t.isInSnapshotQuery && t.snapshot.IsFixed()
}

// HasExceededLimit reports whether the scans of a are the reason that Commit would return error 1197.
func (a ScanAttempt) HasExceededLimit() bool {
	return a.transaction.size.exceedsScanLimit() && !a.mark.size.exceedsScanLimit()
}

// CanScanInstead reports whether the keys of ranges, of index, would be within MaxScannedKeys after Discard.
// The commit does not validate this count, so only a plan may depend on it.
func (a ScanAttempt) CanScanInstead(
	ctx context.Context, schema *rowcodec.Schema, index *rowcodec.Index, ranges []rowcodec.Range,
) (bool, error) {
	return a.transaction.client.CanScanWithin(ctx, schema, index, ranges, scan.MaxScannedKeys-min(a.mark.size.scannedKeyCount, scan.MaxScannedKeys))
}

// CanScanWithin reports whether scans of ranges, of index, would count as at most remainingCount keys in a transaction.
func (c *Client) CanScanWithin(
	ctx context.Context, schema *rowcodec.Schema, index *rowcodec.Index, ranges []rowcodec.Range, remainingCount uint64,
) (bool, error) {
	if index.Global != nil {
		schema = index.Global.Entries
	}
	for _, keys := range ranges {
		if bytes.Compare(keys.Lower, keys.Upper) >= 0 {
			continue
		}
		selection := scan.NewSelection(scan.Scan{Schema: schema, Range: keys})
		cost, err := c.ReadValidationCost(ctx, schema, selection, remainingCount)
		if err != nil || cost > remainingCount {
			return false, err
		}
		remainingCount -= cost
	}
	return true, nil
}

// Discard removes the scans of a from validation. The caller must have closed them, and no result may depend on their rows.
func (a ScanAttempt) Discard() { a.transaction.forgetScans(a.mark) }

func (s scanSize) exceedsScanLimit() bool {
	return s.scannedKeyCount > scan.MaxScannedKeys || s.hasUnrecordedRanges
}
