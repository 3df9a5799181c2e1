package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBurstsAreLongOnlyDuringAnOverload(t *testing.T) {
	var sizer burstSizer
	now := time.Minute
	require.Equal(t, minBurst, sizer.recordWait(now, time.Millisecond))
	require.Equal(t, maxBurst, sizer.recordWait(now, 14*time.Millisecond))
	require.Equal(t, minBurst, sizer.getFirstDuration(now))

	require.Equal(t, maxOverloadedBurst, sizer.recordWait(now, time.Second))
	require.Equal(t, 4*time.Millisecond, sizer.recordWait(now, 14*time.Millisecond))
	require.Equal(t, 4*time.Millisecond, sizer.getFirstDuration(now))

	now += overloadPeriod
	require.Equal(t, minBurst, sizer.getFirstDuration(now))
	require.Equal(t, maxBurst, sizer.recordWait(now, 14*time.Millisecond))
}
