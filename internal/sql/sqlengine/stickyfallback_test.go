package sqlengine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDumpWaitsOnceForSilentStores(t *testing.T) {
	storeCallCount, areStoresUp, isControllerUp := 0, false, true
	proveAccounts := newStickyFallback(func() bool { storeCallCount++; return areStoresUp }, func() bool { return isControllerUp })
	for range 10 {
		require.True(t, proveAccounts())
	}
	require.Equal(t, 1, storeCallCount)
	isControllerUp = false
	require.False(t, proveAccounts())
	areStoresUp = true
	require.True(t, proveAccounts())
}
