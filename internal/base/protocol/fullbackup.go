package protocol

// MethodUpload takes an UploadRequest and returns an UploadResponse. It is a store method.
const MethodUpload Method = 121

// MethodReadCounters takes and returns a FeedCheckpoint, whose next_auto_increments it fills. It is a controller method.
const MethodReadCounters Method = 122
