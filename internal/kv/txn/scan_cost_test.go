package txn

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/data/rowcodec"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

func TestFailedCountOfScannedKeysIsRetryable(t *testing.T) {
	t.Parallel()
	store, _ := newListFixture(t, 30, 1)
	transaction := store.newClient(kvclient.Config{}).Begin()
	tableScan := scan.Scan{Schema: listedTable.Schema, Order: scan.Descending, Limit: 10}
	tableScan.Range = listedTable.NewRange(listedTable.Primary, toValues(0), rowcodec.Bound{}, rowcodec.Bound{})
	must(listedTable.collectOrders(transaction.Scan(t.Context(), tableScan)))

	// An upper bound above the limit makes the stores count, which the canceled context prevents.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.Error(t, transaction.addScannedKeys(ctx, transaction.orderedRanges[0], scan.MaxScannedKeys+1))
	isValidated, err := transaction.RunSearch(t.Context(), func() error { return nil }, isValidationNeeded)
	require.NoError(t, err)
	require.True(t, isValidated, "a write with a LIMIT would get 1197")
	expectCode(t, transaction.Commit(t.Context()), sqlerror.Retryable)
}

// isValidationNeeded stands for a caller of RunSearch that can validate its rows by key.
func isValidationNeeded() bool { return false }
