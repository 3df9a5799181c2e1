package archive

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// A backup of 300 stores once used all ephemeral ports of the collector, which stopped the feed.
func TestS3BucketReusesConnectionsOfConcurrentRequests(t *testing.T) {
	const requestCount, roundCount = 100, 3
	var arrivals [roundCount]sync.WaitGroup
	var arrivalCount, connectionCount atomic.Int32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		round := &arrivals[(arrivalCount.Add(1)-1)/requestCount]
		round.Done()
		round.Wait() // Each request of a round needs its own connection.
	}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	server.Start()
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	bucket, err := openS3Bucket("s3://archive?region=test&endpoint=" + server.URL)
	require.NoError(t, err)

	for round := range arrivals {
		arrivals[round].Add(requestCount)
		var group errgroup.Group
		for range requestCount {
			group.Go(func() error {
				return bucket.Create(t.Context(), "object", io.NewSectionReader(strings.NewReader("x"), 0, 1))
			})
		}
		require.NoError(t, group.Wait())
	}
	// net/http may dial while another connection returns to the pool.
	require.Less(t, int(connectionCount.Load()), requestCount*3/2)
}
