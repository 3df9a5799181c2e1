package kvclient

import (
	"time"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// LostPartitionFinder is a Directory that knows which partitions the operator has given up.
// A Client with such a Directory skips them in schema changes and in the resolution of decided transactions.
type LostPartitionFinder interface {
	// FindLostPartition returns the partition of key if its forgotten stores leave it no quorum, or nil.
	FindLostPartition(key []byte) *protocol.Descriptor
}

// SkipLostPartition returns the end of key's partition if err is a timeout and that partition is lost.
// It then renews op, which has spent its time on that partition. Otherwise it returns nil.
func (c *Client) SkipLostPartition(op *Operation, key []byte, err error) (resumeKey []byte) {
	finder, ok := c.Config.Directory.(LostPartitionFinder)
	if !ok || !sqlerror.HasCode(err, sqlerror.Retryable) {
		return nil
	}
	if resumeKey = finder.FindLostPartition(key).GetEnd(); resumeKey != nil {
		op.Deadline = time.Now().Add(c.Config.Timeout)
	}
	return resumeKey
}
