package protocol

// IsFirstOfTransaction reports whether refusing r discards neither a lock nor a position in a queue.
func (r *LockRequest) IsFirstOfTransaction() bool {
	return r.Action == LockRequest_ACQUIRE && !r.HasOtherLocks && !r.IsRepeatedPoll
}
