package spill

import (
	"sync/atomic"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// Quota limits the total size of some files. It is safe for concurrent use. A nil Quota has no limit.
type Quota struct {
	limitBytes int64
	usedBytes  atomic.Int64
}

// NewQuota returns a Quota of limitBytes.
func NewQuota(limitBytes int64) *Quota { return &Quota{limitBytes: limitBytes} }

// GetUsedBytes returns the size of the open files.
func (q *Quota) GetUsedBytes() int64 { return q.usedBytes.Load() }

// addBytes also counts an increase that it refuses, so the caller releases it as usual.
func (q *Quota) addBytes(byteCount int64) error {
	if q == nil || q.usedBytes.Add(byteCount) <= q.limitBytes || byteCount <= 0 {
		return nil
	}
	return sqlerror.New(sqlerror.CapacityExceeded,
		"temporary files exceed the router's --spill-limit of %d MiB; not applied, retry later or select fewer rows", q.limitBytes>>20)
}
