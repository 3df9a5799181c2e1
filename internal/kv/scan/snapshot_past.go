package scan

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
)

const (
	// maxClockLag is how long a query of the recent past waits for the stores' clocks to reach its time.
	maxClockLag = time.Second
	// maxClockLead is how far timestamps may be ahead of the router's wall clock. Beyond it, they do not date the commits.
	maxClockLead = time.Second
)

var allKeys = spanSet{{End: kvclient.NewGroupSpan(math.MaxUint32).Start}}

// waitForClock returns once reads at timestamp are valid, or an error with reason.
func (c *Reader) waitForClock(ctx context.Context, timestamp hlc.Timestamp, reason string) error {
	if known := c.Catalog.Load(); known != nil && len(known.Catalog.GetTables()) > 0 {
		if err := c.discoverStores(ctx, kvclient.NewGroupSpan(known.Catalog.Tables[0].GroupId).Start); err != nil {
			return err
		}
	}
	op := kvclient.Operation{Ctx: ctx, Deadline: time.Now().Add(maxClockLag)}
	for timestamp > c.Config.Pool.GetClock().Get() {
		c.IsAnyStoreReachable() // Its answer raises the clock.
		if err := op.WaitToRetry(reason); err != nil {
			return err
		}
	}
	return nil
}

// ImportSnapshot returns a snapshot of all keys at the timestamp of another reader's. The caller releases it.
func (c *Reader) ImportSnapshot(ctx context.Context, timestamp hlc.Timestamp) (*Snapshot, error) {
	if err := c.waitForClock(ctx, timestamp, "the stores' clocks have not reached the imported snapshot"); err != nil {
		return nil, err
	}
	c.RetainAllHistory(ctx, timestamp)
	source := c.newClusterSource(timestamp)
	return &Snapshot{spanSet: allKeys, source: source, Release: source.close}, nil
}

// RetainAllHistory asks the stores to keep their history from timestamp on, for protocol.HistoryLeaseDuration.
func (c *Reader) RetainAllHistory(ctx context.Context, timestamp hlc.Timestamp) {
	c.retainHistory(ctx, timestamp, nil)
}

// RunPastQuery is RunQuery as of timestamp. The tables that body reads must have had their versions since then. It delays no write.
func (c *Reader) RunPastQuery(ctx context.Context, timestamp hlc.Timestamp, body func(context.Context, *ReadSet) error) error {
	if err := c.waitForClock(ctx, timestamp, "the stores' clocks have not reached the time of AS OF TIMESTAMP"); err != nil {
		return err
	}
	source := c.newClusterSource(timestamp)
	source.isWallTime = true
	defer source.close()
	_, err := c.runAttempt(ctx, &Snapshot{spanSet: allKeys, source: source}, true, new(sentRows), body)
	if errors.Is(err, errSnapshotLost) {
		return sqlerror.New(sqlerror.WrongArguments,
			"AS OF TIMESTAMP: the stores have no history for %s UTC; choose a later time, or raise the cluster setting history-retention",
			timestamp.ToTime().UTC().Format(time.DateTime))
	}
	return err
}

// checkWallTime follows each response, which has raised the clock. The lead covers a jump that the stores have yet to record.
func (c *Reader) checkWallTime(timestamp hlc.Timestamp, jumps hlc.ClockJumps) error {
	if err := jumps.CheckWallTime(timestamp); err != nil {
		return sqlerror.New(sqlerror.WrongArguments, "AS OF TIMESTAMP: %v", err)
	} else if lead := time.Until(c.Config.Pool.GetClock().Get().ToTime()); lead > maxClockLead {
		return sqlerror.New(sqlerror.WrongArguments,
			"AS OF TIMESTAMP: commit timestamps are %v ahead of this router's clock; correct that clock, or wait that long if the stores' clocks were wrong",
			lead.Round(time.Second))
	}
	return nil
}
