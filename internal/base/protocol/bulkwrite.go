package protocol

// A write with fewer mutations and fewer bytes of rows costs about as much as a single row.
const (
	minBulkMutationCount = 16
	minBulkRowBytes      = 32 << 10
)

// IsBulk reports whether a store admits the request by its cost. That excludes a transaction with
// locks, which was admitted with its lock requests, and the decision of a prepared one. r may be nil.
func (r *WriteRequest) IsBulk() bool {
	if r == nil || r.LockOwner != 0 || r.GetStep().GetAction() == TransactionStep_COMMIT {
		return false
	}
	if len(r.Mutations) >= minBulkMutationCount {
		return true
	}
	rowBytes := 0
	for _, mutation := range r.Mutations {
		rowBytes += len(mutation.Row)
	}
	return rowBytes >= minBulkRowBytes
}
