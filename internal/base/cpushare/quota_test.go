package cpushare

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestQuotasHoldEachAccountToItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobCount, cost, cpuLimit = 2000, 5 * time.Millisecond, 8
		var quotas Quotas
		var accounts sync.WaitGroup
		for _, share := range []Share{{"a", 1}, {"b", 10}, {"c", 50}} {
			accounts.Go(func() {
				var jobs sync.WaitGroup
				start := time.Now()
				for range jobCount {
					jobs.Add(1)
					quotas.Submit(share, cpuLimit, func(quota *Quota) {
						defer jobs.Done()
						time.Sleep(cost)
						quota.Release()
						quota.Charge(cost)
					})
				}
				jobs.Wait()
				assert.InEpsilon(t, share.Percent, 100*float64(jobCount*cost)/float64(cpuLimit*time.Since(start)), 0.03)
			})
		}
		accounts.Wait()
	})
}
