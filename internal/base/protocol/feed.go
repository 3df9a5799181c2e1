package protocol

// MethodSyncFeed takes a SyncFeedRequest and returns a SyncFeedResponse. It is a controller method.
const MethodSyncFeed Method = 120
