package archive

import (
	"errors"
	"io"
	"io/fs"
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

func openTestBucket(t *testing.T, server *httptest.Server) Bucket {
	t.Cleanup(server.Close)
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	bucket, err := openS3Bucket("s3://archive?region=test&endpoint=" + server.URL)
	require.NoError(t, err)
	return bucket
}

func TestOnlyAnS3ErrorDocumentProvesAbsence(t *testing.T) {
	for body, isAbsent := range map[string]bool{
		"<Error><Code>NoSuchKey</Code></Error>": true, "<Error><Code>NoSuchBucket</Code></Error>": false,
		"404 page not found": false, "<html><body>Not Found</body></html>": false, "": false,
	} {
		bucket := openTestBucket(t, httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			response.WriteHeader(http.StatusNotFound)
			_, _ = io.WriteString(response, body)
		})))
		_, err := bucket.Open(t.Context(), "object", 0)
		require.Error(t, err, body)
		require.Equal(t, isAbsent, errors.Is(err, fs.ErrNotExist), body)
		require.Equal(t, isAbsent, bucket.Delete(t.Context(), "object") == nil, body)
	}
}

func TestS3ListingIsSortedAndOmitsTheDirectoryMarker(t *testing.T) {
	bucket := openTestBucket(t, httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(response, `<ListBucketResult><Contents><Key>7/3</Key></Contents><Contents><Key>7/</Key></Contents>
			<Contents><Key>7/1</Key></Contents><CommonPrefixes><Prefix>7/2/</Prefix></CommonPrefixes></ListBucketResult>`)
	})))
	numbers, err := listNumbers(t.Context(), bucket, "7", 10)
	require.NoError(t, err)
	require.Equal(t, []uint64{1, 2, 3}, numbers)
}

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
	bucket := openTestBucket(t, server)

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
