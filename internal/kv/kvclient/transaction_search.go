package kvclient

// RunSearch runs search, whose scans may visit any number of keys. If that passes MaxScannedKeys, the
// commit validates none of those scans and isValidated is false. The caller must then read the rows that
// it uses again by key.
func (t *Transaction) RunSearch(search func() error) (isValidated bool, err error) {
	mark := t.markScans()
	if err = search(); err != nil || t.size.scannedKeyCount <= MaxScannedKeys {
		return true, err
	}
	t.forgetScans(mark)
	return false, nil
}

// IsReadCommitted returns TransactionOptions.IsReadCommitted.
func (t *Transaction) IsReadCommitted() bool { return t.options.IsReadCommitted }
