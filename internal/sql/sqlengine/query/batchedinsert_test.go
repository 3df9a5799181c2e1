package query

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// KILL QUERY of a BATCH that waits for its pacer ends it with the error of its context.
func TestPartialWriteReportsCancellationAsInterruption(t *testing.T) {
	err := sqlerror.From(NewPartialWriteError(context.Canceled, "the changes of 3 rows are committed"))
	require.Equal(t, sqlerror.From(sqlerror.ErrInterrupted).Code, err.Code)
	require.Contains(t, err.Message, "3 rows")
}
