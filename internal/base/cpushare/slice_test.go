package cpushare

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlicesAreLongOnlyDuringAnOverload(t *testing.T) {
	var sizer sliceSizer
	now := time.Minute
	require.Equal(t, minSlice, sizer.recordWait(now, time.Millisecond))
	require.Equal(t, maxSlice, sizer.recordWait(now, 14*time.Millisecond))
	require.Equal(t, minSlice, sizer.getFirstDuration(now))

	require.Equal(t, maxOverloadedSlice, sizer.recordWait(now, time.Second))
	require.Equal(t, 4*time.Millisecond, sizer.recordWait(now, 14*time.Millisecond))
	require.Equal(t, 4*time.Millisecond, sizer.getFirstDuration(now))

	now += overloadPeriod
	require.Equal(t, minSlice, sizer.getFirstDuration(now))
	require.Equal(t, maxSlice, sizer.recordWait(now, 14*time.Millisecond))
}
