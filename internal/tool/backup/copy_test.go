package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// A response aliases its frame of about 1 MiB, and a backup has a pieceCopy for every partition.
func TestPieceCopyRetainsNoPage(t *testing.T) {
	frame, c := []byte("resume key"), &pieceCopy{request: &protocol.ExportRequest{}}
	require.NoError(t, c.writePage(nil, &protocol.ExportResponse{ResumeKey: frame}, nil))
	clear(frame)
	require.Equal(t, "resume key", string(c.request.Start))
}
