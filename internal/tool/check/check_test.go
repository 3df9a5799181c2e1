package check

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

func TestCoverageFindsGapsAndOverlaps(t *testing.T) {
	const groupID, start, end = 16, "\x00\x00\x00\x10", "\x00\x00\x00\x11"
	checkSpans := func(boundaries ...string) error {
		var partitions []*protocol.PartitionStatus
		for index := 0; index < len(boundaries); index += 2 {
			partition := &protocol.Descriptor{PartitionId: uint64(index), Start: []byte(boundaries[index]), End: []byte(boundaries[index+1])}
			partitions = append(partitions, &protocol.PartitionStatus{Route: &protocol.Route{Partition: partition}})
		}
		return CheckCoverage(groupID, partitions)
	}
	require.NoError(t, checkSpans(start, start+"a", start+"a", end))
	require.EqualError(t, checkSpans(), "no partition owns [min, max)")
	require.EqualError(t, checkSpans(start, start+"a", start+"b", end), "no partition owns [61, 62)")
	require.EqualError(t, checkSpans(start, start+"b", start+"a", end), "p2 overlaps its predecessor at 61")
}
