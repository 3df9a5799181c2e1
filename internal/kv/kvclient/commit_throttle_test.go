package kvclient

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

func TestOnlyCongestionThrottlesWideCommits(t *testing.T) {
	const timeout = time.Hour
	var throttle commitThrottle
	record := func(latency time.Duration, err error) {
		throttle.changeTime = time.Time{}
		throttle.recordPrepares(time.Now().Add(-timeout), append(slices.Repeat([]time.Duration{latency}, 4), 0, 0, 0, 0, 0), err, timeout)
	}
	errTimeout := errors.New("no answer")
	record(timeout/2, nil)
	record(time.Millisecond, errTimeout) // Some partitions are unavailable.
	record(0, errTimeout)                // All are.
	require.True(t, throttle.tryStart(time.Now()))
	require.True(t, throttle.tryStart(time.Now()))

	record(timeout/2, errTimeout) // An outage ends.
	require.Zero(t, throttle.interval)
	throttle.changeTime = time.Now().Add(-timeout - time.Minute)
	throttle.recordPrepares(time.Now().Add(-timeout), []time.Duration{timeout / 2}, errTimeout, timeout)
	interval := throttle.interval
	require.False(t, throttle.tryStart(time.Now()))
	require.True(t, throttle.tryStart(time.Now().Add(2*interval)))
	throttle.recordPrepares(time.Now().Add(-timeout), []time.Duration{timeout / 2}, errTimeout, timeout)
	require.Equal(t, interval, throttle.interval, "a commit from before the change raised the interval again")
	for range 10 {
		record(timeout/2, errTimeout)
	}
	require.Equal(t, maxIntervalTimeouts*timeout, throttle.interval)
	for range 10 {
		record(time.Millisecond, nil)
	}
	require.Zero(t, throttle.interval)
}

func TestCommitsAdaptTheThrottle(t *testing.T) {
	store := newFakeStore(t, 1)
	store.splitEvenly(4 * minThrottledParts)
	client := store.newClient(Config{})
	var mutations []Mutation
	for seller := range int64(200) {
		mutations = append(mutations, plainTable.newMutation(Put, order{seller}))
	}
	client.wideCommits.interval = minThrottleInterval
	must(client.Mutate(t.Context(), mutations...))
	require.NotZero(t, client.wideCommits.changeTime)
}

func TestThrottleRefusesOnlyWideCommits(t *testing.T) {
	store := newFakeStore(t, 1)
	store.splitEvenly(4 * minThrottledParts)
	client := store.newClient(Config{})
	var mutations []Mutation
	for seller := range int64(200) {
		mutations = append(mutations, plainTable.newMutation(Put, order{seller}))
	}
	must(client.Mutate(t.Context(), mutations...))
	waitUntil(t, "the commit is resolved", func() bool { return store.countMetadata("p") == 0 })
	client.wideCommits.interval = time.Hour
	must(client.Mutate(t.Context(), mutations[:2]...))

	buffers := must(client.planMutations(mutations))
	_, err := client.commit(operation{ctx: t.Context(), deadline: time.Now().Add(10 * time.Millisecond)}, buffers)
	expectCode(t, err, sqlerror.Retryable)
	require.ErrorContains(t, err, "too busy")
}
