package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

func TestLoadWaitsForTheHandoverOfAFullLeader(t *testing.T) {
	results := []error{sqlerror.New(sqlerror.DiskFull, "the leader's disk is full"), nil}
	require.NoError(t, retryWhileUnavailable(t.Context(), func() (err error) {
		err, results = results[0], results[1:]
		return err
	}))
}
