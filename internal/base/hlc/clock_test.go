package hlc

import (
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClockIsZeroUntilRaised(t *testing.T) {
	var clock Clock
	require.Zero(t, clock.Advance(100, 1))
	clock.Raise(1)
	require.EqualValues(t, 100, clock.Advance(100, 3))
	clock.Raise(50)
	require.EqualValues(t, 103, clock.Advance(7, 1), "physical time went backwards")
}

func TestConcurrentAdvancesAreDisjoint(t *testing.T) {
	var clock Clock
	clock.Raise(1)
	reserved := make([][]Timestamp, 4)
	var group sync.WaitGroup
	for index := range reserved {
		group.Go(func() {
			for physicalTime := range Timestamp(1000) {
				first := clock.Advance(5*physicalTime, 2)
				reserved[index] = append(reserved[index], first, first+1)
			}
		})
	}
	group.Wait()
	all := slices.Concat(reserved...)
	slices.Sort(all)
	require.Len(t, slices.Compact(all), 8000)
}
