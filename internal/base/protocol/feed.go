package protocol

// MethodSyncFeed takes a SyncFeedRequest and returns a SyncFeedResponse. It is a controller method.
const MethodSyncFeed Method = 120

// MethodReadStoreChanges takes a StoreChangesRequest and returns a StoreChangesResponse. It is a store method.
const MethodReadStoreChanges Method = 123

// GetTransactionCount returns the last GTID of a stream, or zero.
func (p *FeedPosition) GetTransactionCount(streamIndex int) uint64 {
	if counts := p.GetTransactionCounts(); streamIndex < len(counts) {
		return counts[streamIndex]
	}
	return 0
}
