package ingest

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

func TestLoadWaitsForTheHandoverOfAFullLeader(t *testing.T) {
	results := []error{sqlerror.New(sqlerror.DiskFull, "the leader's disk is full"), nil}
	require.NoError(t, new(Loader).retryWhileUnavailable(t.Context(), func() (err error) {
		err, results = results[0], results[1:]
		return err
	}))
}

func TestLoadReportsTheReasonOfItsWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var messages []string
		loader := &Loader{config: Config{OnWait: func(message string) { messages = append(messages, message) }}}
		require.Error(t, loader.retryWhileUnavailable(t.Context(), func() error { return sqlerror.New(sqlerror.DiskFull, "store 1 is full") }))
		require.Len(t, messages, int(retryTimeout/waitReportInterval))
		require.Contains(t, messages[0], "store 1 is full")
	})
}
