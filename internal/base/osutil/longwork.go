package osutil

import "sync/atomic"

// minLongWorkBytes of rows or SQL text take a millisecond or more to process.
const minLongWorkBytes = 32 << 10

var longWorkHandler atomic.Pointer[func()]

// SetLongWorkHandler sets the function that AnnounceWork calls, for the whole process. It must not block.
func SetLongWorkHandler(handler func()) { longWorkHandler.Store(&handler) }

// AnnounceWork precedes the processing of byteCount bytes without a yield. If that
// is long, a process that runs on one Go processor takes another for its other requests.
func AnnounceWork(byteCount int) {
	if byteCount < minLongWorkBytes {
		return
	}
	if handler := longWorkHandler.Load(); handler != nil {
		(*handler)()
	}
}
