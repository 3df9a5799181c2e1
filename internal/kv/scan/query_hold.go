package scan

import (
	"context"
	"errors"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

var errNotValidated = errors.New("no attempt of the query under a hold was validated")

// runUnderHold runs a small query on the current rows while the partitions of spans hold new writes, and validates
// it as usual. It returns errNotValidated if every attempt had a conflict or a timeout, or was too large to validate.
//
// It serves a list whose lookups differ in each attempt. The hold keeps new rows out of its range. A snapshot
// would need the whole table groups of the lookups, and so wait for the commits of all their sellers.
func (c *Reader) runUnderHold(ctx context.Context, spans []kvclient.KeySpan, minOpenListRows int, body func(context.Context, *ReadSet) error) error {
	for _, holdDuration := range []time.Duration{minHoldDuration, maxHoldDuration, maxHoldDuration} {
		hold, err := c.acquireSnapshot(ctx, spans, holdDuration)
		if err != nil {
			return err
		}
		set := &ReadSet{Client: c, minOpenListRows: minOpenListRows}
		set.requiresSnapshot = true
		var changed []*RecordedRead
		if err = body(set.Attach(ctx), set); err == nil && !set.IsAbandoned() {
			changed, _, err = c.findChangedReads(ctx, set.listRangeReads())
		}
		hold.Release()
		if set.IsAbandoned() {
			break
		}
		if sqlerror.HasCode(err, sqlerror.Retryable) && !errors.Is(err, kvclient.ErrConflict) && !errors.Is(err, kvclient.ErrStaleSchema) {
			continue // A read may have timed out behind a prepared write whose commit the hold delayed.
		}
		if err != nil || len(changed) == 0 && !set.HasUpgradedLock {
			return err
		}
		minOpenListRows = set.getNextOpenListRows()
	}
	return errNotValidated
}
