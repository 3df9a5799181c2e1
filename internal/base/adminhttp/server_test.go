package adminhttp

import (
	"crypto/tls"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/hotsplit/hotsplit/internal/base/certificates"
)

func startServer(t *testing.T, tlsConfig *tls.Config, password string) string {
	server, err := Start(Config{
		Address: "127.0.0.1:0", TLS: tlsConfig, Password: password, IsReady: func() bool { return false },
		Metrics: prometheus.NewRegistry(), Mux: http.NewServeMux(), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	t.Cleanup(func() { server.Close() })
	return server.GetAddress()
}

// getStatusCode returns zero if the request fails.
func getStatusCode(t *testing.T, tlsConfig *tls.Config, url, host string) int {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	request.Host = host
	response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}).Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func issueConfig(t *testing.T) *tls.Config {
	authority, node := t.TempDir(), t.TempDir()
	require.NoError(t, certificates.CreateAuthority(authority, time.Hour))
	require.NoError(t, certificates.IssueCertificate(authority, node, []string{"127.0.0.1"}, time.Hour))
	config, err := certificates.LoadConfig(node, "")
	require.NoError(t, err)
	return config
}

func TestOpenServerAnswersOnlyLoopbackHosts(t *testing.T) {
	base := "http://" + startServer(t, nil, "")
	require.Equal(t, http.StatusOK, getStatusCode(t, nil, base+"/metrics", ""))
	require.Equal(t, http.StatusOK, getStatusCode(t, nil, base+"/debug/pprof/heap", "localhost"))
	require.Equal(t, http.StatusForbidden, getStatusCode(t, nil, base+"/metrics", "rebound.example"))
	require.Equal(t, http.StatusServiceUnavailable, getStatusCode(t, nil, base+"/ready", ""))
}

func TestSecureServerNeedsACertificateOrThePassword(t *testing.T) {
	trusted := issueConfig(t)
	anonymous := &tls.Config{RootCAs: trusted.RootCAs}
	foreign := &tls.Config{RootCAs: trusted.RootCAs, Certificates: issueConfig(t).Certificates}
	address := startServer(t, trusted, "secret")
	require.Equal(t, http.StatusOK, getStatusCode(t, anonymous, "https://"+address+"/health", ""))
	require.Equal(t, http.StatusOK, getStatusCode(t, trusted, "https://"+address+"/metrics", ""))
	require.Equal(t, http.StatusOK, getStatusCode(t, anonymous, "https://admin:secret@"+address+"/metrics", ""))
	require.Equal(t, http.StatusUnauthorized, getStatusCode(t, anonymous, "https://admin:wrong@"+address+"/metrics", ""))
	require.Equal(t, http.StatusUnauthorized, getStatusCode(t, anonymous, "https://"+address+"/debug/pprof/heap", ""))
	require.Zero(t, getStatusCode(t, foreign, "https://"+address+"/metrics", ""))

	// An unset password must not match an empty one.
	require.Equal(t, http.StatusUnauthorized, getStatusCode(t, anonymous, "https://admin:@"+startServer(t, trusted, "")+"/metrics", ""))
}

func TestStartingNodeDoesNotAnswerNotFound(t *testing.T) {
	address := startServer(t, nil, "")
	require.Equal(t, http.StatusServiceUnavailable, getStatusCode(t, nil, "http://"+address+"/dashboard/overview", "localhost"))
}

func TestIsLoopback(t *testing.T) {
	for address, expected := range map[string]bool{
		"127.0.0.1:80": true, "localhost": true, "[::1]:80": true, "[::1]": true,
		":80": false, "0.0.0.0:80": false, "localhost.example:80": false, "127.0.0.1.example": false,
	} {
		require.Equal(t, expected, IsLoopback(address), address)
	}
}
