package main

import (
	"context"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/osutil"
)

func TestSaturatedProcessorsGrowToTheLimit(t *testing.T) {
	sizer := processorSizer{maxCount: 12, longWorkCount: 3}
	require.Equal(t, 1, sizer.countProcessors(0, false))
	require.Equal(t, 1, sizer.countProcessors(0.85, false))
	require.Equal(t, 3, sizer.countProcessors(0.1, true))
	counts := []int{1}
	for range 4 {
		counts = append(counts, sizer.countProcessors(0.95*float64(counts[len(counts)-1]), false))
	}
	require.Equal(t, []int{1, 2, 3, 6, 12}, counts)
}

func TestLongWorkGetsProcessorsAndReleasesThem(t *testing.T) {
	if isProcessorCountFixed {
		t.Skip("GOMAXPROCS is set")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	sizer, stopped := newProcessorSizer(3), make(chan struct{})
	ctx, cancel := context.WithCancel(t.Context())
	defer func() { cancel(); <-stopped }()
	go func() {
		defer close(stopped)
		sizer.run(ctx, func(float64) {})
	}()
	hasOneProcessor := func() bool { return runtime.GOMAXPROCS(0) == 1 }
	yield := sizer.newYield()
	for _, work := range []func(){yield, func() { osutil.AnnounceWork(1 << 20) }} {
		require.Eventually(t, hasOneProcessor, time.Minute, 10*time.Millisecond)
		require.Eventually(t, func() bool {
			for range minLongWorkYields {
				work()
			}
			return runtime.GOMAXPROCS(0) == 3
		}, time.Minute, 10*time.Millisecond)
	}
}

func TestPreemptibleWorkHasASecondProcessor(t *testing.T) {
	if isProcessorCountFixed {
		t.Skip("GOMAXPROCS is set")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	sizer := newProcessorSizer(storeLongWorkProcessorCount)
	sizer.runPreemptibly(func() {
		sizer.runPreemptibly(func() { require.Equal(t, 2, runtime.GOMAXPROCS(0)) })
		require.Equal(t, 2, runtime.GOMAXPROCS(0))
	})
	require.Equal(t, 1, runtime.GOMAXPROCS(0))
}
