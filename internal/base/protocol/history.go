package protocol

import "time"

// MethodRetainHistory takes a RetainHistoryRequest and returns a RetainHistoryResponse.
const MethodRetainHistory Method = 26

// HistoryLeaseDuration is how long a store keeps history for a reader after its last RetainHistoryRequest.
const HistoryLeaseDuration = time.Minute
