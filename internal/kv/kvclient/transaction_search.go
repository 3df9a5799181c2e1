package kvclient

// RunSearch runs search, whose scans may visit any number of keys. If they pass a limit of the transaction, the
// commit validates none of those scans and isValidated is false. The caller must then read the rows that
// it uses again by key.
func (t *Transaction) RunSearch(search func() error) (isValidated bool, err error) {
	mark := t.markScans()
	if err = search(); t.size.scannedKeyCount <= MaxScannedKeys && !t.size.hasUnrecordedRanges {
		return true, err
	}
	t.forgetScans(mark) // Error 1197 would otherwise replace err, which one row has caused.
	return false, err
}

// TryScans runs scan, which the statement can do without. Unless that succeeds and visits at most
// maxKeyCount keys within the transaction's limits, the commit does not validate it, and the caller must discard its rows.
func (t *Transaction) TryScans(maxKeyCount int, scan func() error) (isKept bool, err error) {
	mark := t.markScans()
	err = scan()
	isKept = err == nil && t.size.check() == nil && t.size.scannedKeyCount <= mark.size.scannedKeyCount+uint64(maxKeyCount)
	if !isKept {
		t.forgetScans(mark)
	}
	return isKept, err
}

// IsReadCommitted returns TransactionOptions.IsReadCommitted.
func (t *Transaction) IsReadCommitted() bool { return t.options.IsReadCommitted }
