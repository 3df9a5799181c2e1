package store

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScansArePacedOnlyWhileRequestsArrive(t *testing.T) {
	const pageCount, pageDuration = 10, time.Millisecond
	for _, test := range []struct {
		cpuCount, readerCount int
		requestsPerPage       uint64
		expected              time.Duration
	}{
		{cpuCount: 1, readerCount: 8, expected: 10 * time.Millisecond},
		{cpuCount: 1, readerCount: 1, requestsPerPage: 1, expected: 80 * time.Millisecond},
		{cpuCount: 4, readerCount: 8, requestsPerPage: 1, expected: 160 * time.Millisecond},
		{cpuCount: 16, readerCount: 1, requestsPerPage: 1, expected: 10 * time.Millisecond},
		{cpuCount: 1, readerCount: 1000, requestsPerPage: 1, expected: pageCount * (maxPageDelay + pageDuration)},
	} {
		synctest.Test(t, func(t *testing.T) {
			pacer, start := scanPacer{requestCount: new(atomic.Uint64), cpuCount: test.cpuCount}, time.Now()
			var readers sync.WaitGroup
			for range test.readerCount {
				readers.Go(func() {
					for range pageCount {
						endPage := pacer.startPage()
						time.Sleep(pageDuration)
						pacer.requestCount.Add(test.requestsPerPage)
						endPage(t.Context())
					}
				})
			}
			readers.Wait()
			require.Equal(t, test.expected, time.Since(start), "%+v", test)
		})
	}
}

func TestScanShareFollowsSlowPointReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := scanPacer{requestCount: new(atomic.Uint64), cpuCount: 8}
		countPages := func(period, readDuration time.Duration) (pageCount int) {
			for start := time.Now(); time.Since(start) < period; pageCount++ {
				endPage := pacer.startPage()
				time.Sleep(time.Millisecond)
				pacer.requestCount.Add(1)
				pacer.recordPointRead(readDuration)
				endPage(t.Context())
			}
			return pageCount
		}
		require.Equal(t, 1000, countPages(time.Second, slowReadDuration/2))
		countPages(time.Second, slowReadDuration)
		require.Equal(t, 1000/scanShareDivisor, countPages(time.Second, slowReadDuration))
		countPages(10*time.Second, slowReadDuration/2)
		require.Equal(t, 1000, countPages(time.Second, slowReadDuration/2))
	})
}
