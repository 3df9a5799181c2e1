package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/kv/multiraft"
)

func TestRunIsLimitedToItsDuration(t *testing.T) {
	entries := make([]multiraft.Entry, 1000)
	for index := range entries {
		entries[index].Writes = make([][]byte, 10)
	}
	require.Len(t, limitRun(entries, 0), 1)
	require.Len(t, limitRun(entries, 25*writeApplyCost), 3)
	require.Len(t, limitRun(entries[:2], 25*writeApplyCost), 2)
	require.Len(t, limitRun(entries, 100*writeApplyCost), 10)
}
