package txn

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/spill"
	"github.com/hotsplit/hotsplit/internal/kv/scan"
)

func TestSpilledChecksAreThoseOfEndedQueries(t *testing.T) {
	t.Parallel()
	random, quota := rand.New(rand.NewPCG(1, 0)), spill.NewQuota(1<<30)
	spilled := &spilledChecks{file: spill.File{Options: spill.Options{Quota: quota}}}
	var expected, actual []string
	for queryIndex := range 200 {
		var keys []string
		check := &protocol.RangeCheck{Selection: &protocol.Selection{}}
		spilled.addRange(check)
		for rowIndex := range random.IntN(1 << random.IntN(9)) {
			keys = append(keys, fmt.Sprintf("%500d %d", queryIndex, rowIndex))
			spilled.addRow(&protocol.RowCheck{Key: []byte(keys[rowIndex])})
		}
		check.Selection.End = fmt.Append(nil, queryIndex) // The scan extends it.
		if random.IntN(3) == 0 {
			spilled.discardQuery()
		} else {
			expected = append(append(expected, keys...), string(check.Selection.End))
		}
		spilled.endQuery()
	}
	require.NoError(t, spilled.visitChecks(t.Context(), func(batch scan.Checks) error {
		for _, check := range batch.Rows {
			actual = append(actual, string(check.Key))
		}
		for _, check := range batch.Ranges {
			actual = append(actual, string(check.Selection.End))
		}
		return nil
	}))
	slices.Sort(expected)
	slices.Sort(actual)
	require.Equal(t, expected, actual)
	spilled.close()
	require.Zero(t, quota.GetUsedBytes())
}

func TestSpilledChecksAreIncompleteAboveTheirQuota(t *testing.T) {
	t.Parallel()
	spilled := &spilledChecks{file: spill.File{Options: spill.Options{Quota: spill.NewQuota(1)}}}
	spilled.addRow(&protocol.RowCheck{Key: make([]byte, spill.BlockBytes)})
	spilled.discardQuery()
	require.True(t, spilled.isIncomplete)
}
