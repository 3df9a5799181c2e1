package scan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// A read with a horizon ignores later prepares, so it can lack a transaction that another partition shows.
func TestReadWithHorizonProvesNoState(t *testing.T) {
	request := &protocol.ReadRequest{Horizon: &protocol.LockHorizon{}}
	response := &protocol.ReadResponse{PartitionId: 1, AppliedIndex: 1, ChangeCursor: &protocol.ChangeCursor{LogId: 1}}
	require.Zero(t, getVersion(request, response))
	var tracker FirstRead
	tracker.checkResponse(request, response)
	require.True(t, tracker.isDisproven.Load())
}
