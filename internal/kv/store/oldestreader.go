package store

import (
	"sync"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
)

// oldestReaderTimeout is how long a snapshot stays the oldest without a further page.
const oldestReaderTimeout = 500 * time.Millisecond

// oldestReader finds the oldest snapshot that sends bulk reads, which then run as cpushare.PreferredBulk. Its pages
// step over every key that was inserted since, so with an equal share among many scans it might never finish.
// It is safe for concurrent use. See journal/scheduling-classes.md.
type oldestReader struct {
	mu        sync.Mutex // Guards the fields below.
	timestamp hlc.Timestamp
	expiry    time.Duration
}

// recordRead reports whether timestamp, which is zero for the newest rows, is that of the oldest snapshot.
func (o *oldestReader) recordRead(timestamp hlc.Timestamp, now time.Duration) (isOldest bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if isOldest = timestamp != 0 && (timestamp <= o.timestamp || now >= o.expiry); isOldest {
		o.timestamp, o.expiry = timestamp, now+oldestReaderTimeout
	}
	return isOldest
}
