package simulation

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// Beside the random faults, each run loses its own share of the datagrams throughout.
func TestRandomFaultsWithDatagrams(t *testing.T) {
	summaries := runSeeds(t, 2, func() {
		options := drawOptions()
		options.usesDatagrams = true
		j := startInjector(options)
		lossRate := chooseOne(0, 0.01, 0.1)
		j.network.SetDatagramFilter(func(_, _ string, _ []byte) bool {
			j.counts["datagrams"]++
			return rand.Float64() >= lossRate
		})
		j.injectFaults(drawFaults(), faultPeriod/2)
		j.forgetLostDisksIfBlocked()
		j.verifyAndReport()
	})
	if counts := listCounts(summaries)["datagrams"]; !t.Failed() && slices.Max(append(counts, 0)) < 300 {
		t.Errorf("the runs sent %v datagrams, expected at least 300 in one", counts)
	}
}
