// Package adminhttp serves a node's HTTP endpoints: /health, /ready, /metrics,
// /debug/pprof/ and whatever else the node attaches.
//
// /health and /ready are always open. The rest needs a client certificate or
// the password if either is configured. An open server on loopback answers only
// requests that name a loopback host, which keeps out web pages that rebind a
// DNS name to it.
package adminhttp

import (
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const (
	headerTimeout  = 10 * time.Second
	idleTimeout    = 2 * time.Minute
	maxHeaderBytes = 16 << 10
)

// Config configures a Server.
type Config struct {
	Address string
	// TLS, if not nil, selects HTTPS. Its ClientCAs verify client certificates.
	TLS *tls.Config
	// Password, if not empty, is accepted in basic authentication with any user name.
	Password string
	// IsReady answers /ready.
	IsReady func() bool
	Metrics prometheus.Gatherer
	// Mux holds the node's own endpoints. It may gain more while the server runs.
	Mux    *http.ServeMux
	Logger *slog.Logger
}

// Server is a running HTTP listener.
type Server struct {
	config   Config
	listener net.Listener
	server   *http.Server
}

// Start listens on config.Address and serves in the background.
func Start(config Config) (*Server, error) {
	listener, err := net.Listen("tcp", config.Address)
	if err != nil {
		return nil, err
	}
	if config.TLS != nil {
		tlsConfig := config.TLS.Clone()
		tlsConfig.ClientAuth = tls.VerifyClientCertIfGiven
		listener = tls.NewListener(listener, tlsConfig)
	}
	config.Mux.Handle("GET /metrics", promhttp.HandlerFor(config.Metrics, promhttp.HandlerOpts{}))
	config.Mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	config.Mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	config.Mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)

	s := &Server{config: config, listener: listener}
	s.server = &http.Server{
		Handler: s, ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
		ErrorLog: slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
	}
	go func() {
		if err := s.server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			config.Logger.Error("HTTP listener stopped", "error", err)
		}
	}()
	return s, nil
}

// GetAddress returns the address on which the server listens.
func (s *Server) GetAddress() string {
	return s.listener.Addr().String()
}

// Close closes the listener and all connections.
func (s *Server) Close() error {
	return s.server.Close()
}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	isOpen := s.config.TLS == nil && s.config.Password == ""
	switch {
	case request.URL.Path == "/health":
	case request.URL.Path == "/ready":
		if !s.config.IsReady() {
			http.Error(writer, "not ready", http.StatusServiceUnavailable)
		}
	case isOpen && IsLoopback(s.config.Address) && !IsLoopback(request.Host):
		http.Error(writer, "expected a loopback Host header, such as localhost", http.StatusForbidden)
	case !isOpen && !s.isAuthenticated(request):
		writer.Header().Set("WWW-Authenticate", `Basic realm="hotsplit"`)
		http.Error(writer, "expected a client certificate or the admin password", http.StatusUnauthorized)
	case !s.hasEndpoint(request) && !s.config.IsReady(): // A node adds its endpoints when it has started.
		http.Error(writer, "The node is not ready.", http.StatusServiceUnavailable)
	default:
		s.config.Mux.ServeHTTP(writer, request)
	}
}

func (s *Server) isAuthenticated(request *http.Request) bool {
	if request.TLS != nil && len(request.TLS.VerifiedChains) > 0 {
		return true
	}
	_, password, _ := request.BasicAuth()
	actual, expected := sha256.Sum256([]byte(password)), sha256.Sum256([]byte(s.config.Password))
	return s.config.Password != "" && subtle.ConstantTimeCompare(actual[:], expected[:]) == 1
}

// IsLoopback reports whether address, a host with or without a port, is
// localhost or a loopback IP address. It resolves no names.
func IsLoopback(address string) bool {
	if host, _, err := net.SplitHostPort(address); err == nil {
		address = host
	}
	return strings.EqualFold(address, "localhost") || net.ParseIP(strings.Trim(address, "[]")).IsLoopback()
}

func (s *Server) hasEndpoint(request *http.Request) bool {
	_, pattern := s.config.Mux.Handler(request)
	return pattern != ""
}
