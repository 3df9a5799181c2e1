package store

import (
	"bytes"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/hotspot"
)

// getTracker creates the leader's load tracker at its first request.
func (r *replica) getTracker() *hotspot.Tracker {
	tracker := r.tracker.Load()
	if tracker == nil {
		tracker = hotspot.NewTracker(r.getPartition().Layout)
		tracker.Report(time.Now()) // Starts the first measurement interval.
		r.tracker.Store(tracker)
	}
	return tracker
}

func (r *replica) recordWrite(request *protocol.WriteRequest, byteCount int) {
	tracker := r.getTracker()
	tracker.Record(request.Key, true, byteCount)
	if tracker.RecordBatchedRows(request.Mutations); request.IsUrgent {
		tracker.RecordUrgency()
	}
}

// recordRead counts a request that spans a whole first-column value as a scan, since
// every piece of that value receives it. A step of a list is one even on a piece of a single hash.
func (r *replica) recordRead(request *protocol.ReadRequest, scannedKeyCount, byteCount int) {
	if request.Scan == nil {
		r.getTracker().Record(request.Key, false, byteCount)
	} else if prefix, columnCount := getScanPrefix(r.getPartition().Layout, request); columnCount > 1 && request.List == nil {
		r.getTracker().Record(prefix, false, byteCount)
	} else {
		r.getTracker().RecordScan(prefix, scannedKeyCount, byteCount)
	}
}

// getScanPrefix returns the hashes that all keys of a scan share.
func getScanPrefix(layout *protocol.KeyLayout, request *protocol.ReadRequest) (prefix []byte, columnCount int) {
	key, end := request.Key, request.Scan.Selection.GetEnd()
	for columnCount = int(layout.GetColumnCount()); columnCount > 0; columnCount-- {
		length := hashvector.GetPrefixLength(layout, columnCount)
		if length <= len(key) && bytes.Compare(end, hashvector.GetPrefixEnd(key[:length])) <= 0 {
			return key[:length], columnCount
		}
	}
	return nil, 0
}
