package protocol

import "time"

// MaxCopyResumeTimeout is how long the source of a copy keeps an idle session.
const MaxCopyResumeTimeout = time.Minute

// GetCopyResumeTimeout returns how long a copy that has copiedBytes waits for its source.
// Starting over elsewhere is cheaper than waiting, unless much was copied.
func GetCopyResumeTimeout(copiedBytes uint64) time.Duration {
	return min(2*time.Second+time.Duration(copiedBytes>>20)*100*time.Millisecond, MaxCopyResumeTimeout)
}
