package protocol

// MethodSyncFeed takes a SyncFeedRequest and returns a SyncFeedResponse. It is a controller method.
const MethodSyncFeed Method = 120

// MethodReadStoreChanges takes a StoreChangesRequest and returns a StoreChangesResponse. It is a store method.
const MethodReadStoreChanges Method = 123
