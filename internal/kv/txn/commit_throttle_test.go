package txn

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/data/hashvector"
	"github.com/hotsplit/hotsplit/internal/kv/kvclient"
	"github.com/hotsplit/hotsplit/internal/tool/simulation/simnet"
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
	client := store.newClient(kvclient.Config{})
	var mutations []kvclient.Mutation
	for seller := range int64(200) {
		mutations = append(mutations, plainTable.newMutation(kvclient.Put, order{seller}))
	}
	client.wideCommits.interval = minThrottleInterval
	must(client.Mutate(t.Context(), mutations...))
	require.NotZero(t, client.wideCommits.changeTime)
}

func TestThrottleRefusesOnlyWideCommits(t *testing.T) {
	store := newFakeStore(t, 1)
	store.splitEvenly(4 * minThrottledParts)
	client := store.newClient(kvclient.Config{})
	var mutations []kvclient.Mutation
	for seller := range int64(200) {
		mutations = append(mutations, plainTable.newMutation(kvclient.Put, order{seller}))
	}
	must(client.Mutate(t.Context(), mutations...))
	waitUntil(t, "the commit is resolved", func() bool { return store.countMetadata("p") == 0 })
	client.wideCommits.interval = time.Hour
	must(client.Mutate(t.Context(), mutations[:2]...))

	buffers := must(client.planMutations(t.Context(), mutations))
	_, err := client.commit(kvclient.Operation{Ctx: t.Context(), Deadline: time.Now().Add(10 * time.Millisecond)}, buffers)
	expectCode(t, err, sqlerror.Retryable)
	require.ErrorContains(t, err, "too busy")
}

func TestSecondTimeoutStartsTheThrottle(t *testing.T) {
	for _, pause := range []time.Duration{0, 2 * kvclient.DefaultTimeout} {
		synctest.Test(t, func(t *testing.T) {
			var throttle commitThrottle
			recordTimeout := func() {
				start := time.Now()
				time.Sleep(kvclient.DefaultTimeout)
				throttle.recordPrepares(start, []time.Duration{kvclient.DefaultTimeout / 2, 0}, errors.New("no answer"), kvclient.DefaultTimeout)
			}
			recordTimeout()
			require.Zero(t, throttle.interval)
			time.Sleep(pause)
			recordTimeout()
			require.Equal(t, pause == 0, throttle.interval > 0, "interval after a pause of %v", pause)
		})
	}
}

// Every prepare takes over the target latency, however few commits run.
func TestThrottleEndsWithoutTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var throttle commitThrottle
		record := func(err error) {
			start := time.Now()
			time.Sleep(kvclient.DefaultTimeout)
			throttle.recordPrepares(start, []time.Duration{kvclient.DefaultTimeout / 2}, err, kvclient.DefaultTimeout)
		}
		for range 100 {
			record(errors.New("no answer"))
		}
		require.Equal(t, maxIntervalTimeouts*kvclient.DefaultTimeout, throttle.interval)
		for range maxIntervalTimeouts {
			record(nil)
		}
		require.Equal(t, maxIntervalTimeouts*kvclient.DefaultTimeout/2, throttle.interval)
		for range 13 * maxIntervalTimeouts {
			record(nil)
		}
		require.Zero(t, throttle.interval)
	})
}

// delayedPartitions is a Client whose delayedPartitionCount partitions accept every write.
type delayedPartitions struct {
	client *Client
	// getDelay returns the latency of a step. Set it before the first commit.
	getDelay func(action protocol.TransactionStep_Action, key []byte) time.Duration
	// readBytes is the cost that each prepare reports. Set it before the first commit.
	readBytes                     uint64
	prepareCount, resolutionCount atomic.Int64
}

const delayedPartitionCount = 2 * kvclient.MaxParallelRequests

func (p *delayedPartitions) delayPrepares(getDelay func(key []byte) time.Duration) {
	p.getDelay = func(action protocol.TransactionStep_Action, key []byte) time.Duration {
		if action != protocol.TransactionStep_PREPARE {
			return 0
		}
		return getDelay(key)
	}
}

func runDelayedPartitions(t *testing.T, body func(*testing.T, *delayedPartitions)) {
	synctest.Test(t, func(t *testing.T) {
		p := &delayedPartitions{getDelay: func(protocol.TransactionStep_Action, []byte) time.Duration { return 0 }}
		var routes []*protocol.Route
		start, end := hashvector.GetGroupSpan(testGroupID)
		for index := 1; index <= delayedPartitionCount; index++ {
			partition := &protocol.Descriptor{
				PartitionId: uint64(index), Generation: 1, Start: start, End: end, Replicas: []*protocol.Replica{{StoreId: 1, Address: "store:1"}},
			}
			if index < delayedPartitionCount {
				partition.End = append(hashvector.AppendGroupPrefix(nil, testGroupID), byte(index<<8/delayedPartitionCount))
			}
			start, routes = partition.End, append(routes, &protocol.Route{Partition: partition, LeaderStoreId: 1, LeaderTerm: 1})
		}
		var replies sync.WaitGroup
		network, server := simnet.New(), transport.NewServer(nil)
		defer replies.Wait()
		defer server.Close()
		server.Handle(protocol.MethodWrite, func(call transport.Call) {
			var request protocol.WriteRequest
			must(0, request.UnmarshalVT(call.Payload))
			replies.Go(func() {
				action := request.GetStep().GetAction()
				switch action {
				case protocol.TransactionStep_PREPARE:
					p.prepareCount.Add(1)
				case protocol.TransactionStep_RESOLVE_AND_FENCE:
					p.resolutionCount.Add(1)
				default:
				}
				time.Sleep(p.getDelay(action, request.Key))
				call.Reply(&protocol.WriteResponse{ResumeKey: end, Cost: &protocol.WriteCost{ReadBytes: p.readBytes}})
			})
		})
		server.Serve(must(network.NewHost("store").Listen("store:1")))
		pool := transport.NewPool(network.NewHost("router"))
		defer pool.Close()
		p.client = NewClient(kvclient.Config{Pool: pool, Directory: directoryFunc(func() ([]*protocol.Route, error) { return routes, nil })})
		defer p.client.Close()
		body(t, p)
	})
}

// writeRows commits rowCount rows of different sellers, each padded by paddingBytes.
func (p *delayedPartitions) writeRows(kind protocol.MutationKind, rowCount int64, paddingBytes int) error {
	var mutations []kvclient.Mutation
	for seller := range rowCount {
		mutation := plainTable.newMutation(kind, order{seller})
		mutation.Row = append(mutation.Row, make([]byte, paddingBytes)...)
		mutations = append(mutations, mutation)
	}
	_, err := p.client.Mutate(context.Background(), mutations...)
	return err
}

// Prepares of 0.8 s exceed a quarter of DefaultTimeout, but not of the timeout that 10 MB of writes or 1 GB of reads get.
func TestThrottleScalesLatencyByCommitSize(t *testing.T) {
	for _, test := range []struct {
		kind         protocol.MutationKind
		paddingBytes int
		readBytes    uint64
		isCongested  bool
	}{{kvclient.Insert, 0, 0, true}, {kvclient.Insert, 10_000, 0, false}, {kvclient.Upsert, 0, 0, true}, {kvclient.Upsert, 0, 16 << 20, false}} {
		runDelayedPartitions(t, func(t *testing.T, p *delayedPartitions) {
			p.delayPrepares(func([]byte) time.Duration { return 800 * time.Millisecond })
			p.readBytes, p.client.wideCommits.interval, p.client.wideCommits.timeoutTime = test.readBytes, time.Second, time.Now()
			require.NoError(t, p.writeRows(test.kind, 1000, test.paddingBytes))
			require.Equal(t, test.isCongested, p.client.wideCommits.interval > time.Second, test)
			require.NotEqual(t, time.Second, p.client.wideCommits.interval, test)
		})
	}
}

func TestThrottledCommitWaitsForAQuarterOfTheTimeout(t *testing.T) {
	runDelayedPartitions(t, func(t *testing.T, p *delayedPartitions) {
		start := time.Now()
		p.client.wideCommits.interval, p.client.wideCommits.lastStart = time.Second, start
		err := p.writeRows(kvclient.Insert, 200, 0)
		expectCode(t, err, sqlerror.Retryable)
		require.ErrorContains(t, err, "too busy")
		require.Equal(t, kvclient.DefaultTimeout/4, time.Since(start))
		require.Zero(t, p.prepareCount.Load())
	})
}

func TestWaitForTheThrottleKeepsTheDeadline(t *testing.T) {
	runDelayedPartitions(t, func(t *testing.T, p *delayedPartitions) {
		p.delayPrepares(func([]byte) time.Duration { return time.Minute })
		start := time.Now()
		p.client.wideCommits.interval, p.client.wideCommits.lastStart = kvclient.DefaultTimeout/8, start
		expectCode(t, p.writeRows(kvclient.Insert, 200, 0), sqlerror.Retryable)
		require.NotZero(t, p.prepareCount.Load())
		require.Equal(t, kvclient.DefaultTimeout, time.Since(start))
	})
}
