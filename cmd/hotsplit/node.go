package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/hotsplit/hotsplit/internal/base/adminhttp"
	"github.com/hotsplit/hotsplit/internal/base/transport"
	"github.com/hotsplit/hotsplit/internal/tool/cluster"
)

const (
	defaultControllerAddress = "127.0.0.1:7000"
	drainTimeout             = 5 * time.Second
)

// The main goroutine stays on the first thread until startNode has applied
// --cpus, which cluster.PinProcess requires.
func init() { runtime.LockOSThread() }

// nodeFlags are common to the controller, store, router and feed commands.
type nodeFlags struct {
	securityFlags
	listenAddress     string
	httpListenAddress string
	joinAddresses     []string
	logPath           string
	logLevel          slog.Level
	isLogJSON         bool
	cpuList           string

	// Controllers and stores only.
	advertiseAddress string
	dataDirectory    string
	runtimeDirectory string
}

func (f *nodeFlags) addFlags(command *cobra.Command, defaultListenAddress string) {
	flags := command.Flags()
	if defaultListenAddress != "" {
		flags.StringVar(&f.listenAddress, "listen", defaultListenAddress, "`address` to listen on")
	}
	flags.StringVar(&f.httpListenAddress, "http-listen", "", "`address` for health, metrics and pprof (default: off)")
	flags.StringSliceVar(&f.joinAddresses, "join", []string{defaultControllerAddress}, "advertised `addresses` of the controllers, comma-separated")
	flags.StringVar(&f.logPath, "log-file", "", "append logs to this `file` instead of standard error")
	flags.TextVar(&f.logLevel, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	flags.BoolVar(&f.isLogJSON, "log-json", false, "log JSON objects instead of key=value lines")
	f.addSecurityFlags(command)
	flags.StringVar(&f.cpuList, "cpus", "", "pin the process to this `list` of CPUs, such as 0-3,8")
}

func (f *nodeFlags) addStorageFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.advertiseAddress, "advertise", "", "`address` at which other nodes reach this one, fixed for the life of its data (default: --listen)")
	flags.StringVar(&f.dataDirectory, "data-dir", "", "`directory` for this node's data")
	flags.StringVar(&f.runtimeDirectory, "runtime-dir", "",
		"`directory` on tmpfs that outlasts the process, for the restart marker (default: /dev/shm/hotsplit-UID)")
	requireFlags(command, "data-dir")
}

func (f *nodeFlags) resolveAdvertiseAddress() (string, error) {
	address := cmp.Or(f.advertiseAddress, f.listenAddress)
	host, port, err := net.SplitHostPort(address)
	if err != nil || host == "" || net.ParseIP(host).IsUnspecified() || port == "0" {
		return "", fmt.Errorf("cannot advertise %q: set --advertise to a host:port that other nodes can reach", address)
	}
	return address, nil
}

// node holds what every server process has.
type node struct {
	network transport.TCP
	logger  *slog.Logger
	metrics *prometheus.Registry
	mux     *http.ServeMux
	// checkReady answers GET /ready. It is nil while the node starts or stops.
	checkReady atomic.Pointer[func() bool]
}

// startNode applies the process-wide flags and starts the HTTP listener.
// address is the advertised address, or empty for a router.
func (f *nodeFlags) startNode(address string) (*node, error) {
	host, _, _ := net.SplitHostPort(address)
	tlsConfig, err := f.loadTLS(host, append([]string{f.listenAddress, f.httpListenAddress, address}, f.joinAddresses...)...)
	if err != nil {
		return nil, err
	}
	if f.cpuList != "" {
		cpus, err := cluster.ParseCPUList(f.cpuList)
		if err != nil {
			return nil, err
		}
		if err := cluster.PinProcess(cpus); err != nil {
			return nil, err
		}
	}
	runtime.UnlockOSThread()
	if err := redirectStandardError(f.logPath); err != nil {
		return nil, err
	}
	logOptions := &slog.HandlerOptions{Level: f.logLevel}
	logHandler := slog.Handler(slog.NewTextHandler(os.Stderr, logOptions))
	if f.isLogJSON {
		logHandler = slog.NewJSONHandler(os.Stderr, logOptions)
	}
	n := &node{
		network: transport.TCP{TLS: tlsConfig},
		logger:  slog.New(logHandler),
		metrics: prometheus.NewRegistry(),
		mux:     http.NewServeMux(),
	}
	n.metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return n, n.serveHTTP(f.httpListenAddress)
}

// redirectStandardError makes logs and panics go to the file at path, if set.
func redirectStandardError(path string) error {
	if path == "" {
		return nil
	}
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return fmt.Errorf("invalid --log-file: %w", err)
	}
	defer file.Close()
	return unix.Dup2(int(file.Fd()), int(os.Stderr.Fd()))
}

func (n *node) serveHTTP(address string) error {
	if address == "" {
		return nil
	}
	config := adminhttp.Config{
		Address: address, Password: os.Getenv("HOTSPLIT_ADMIN_PASSWORD"), Metrics: n.metrics, Mux: n.mux, Logger: n.logger,
		IsReady: func() bool {
			isReady := n.checkReady.Load()
			return isReady != nil && (*isReady)()
		},
	}
	if !adminhttp.IsLoopback(address) {
		config.TLS = n.network.TLS
	}
	if _, err := adminhttp.Start(config); err != nil {
		return fmt.Errorf("invalid --http-listen: %w", err)
	}
	return nil
}

// storageService is a running controller or store.
type storageService interface {
	Failed() <-chan error
	Drain(ctx context.Context)
	Close() error
}

// serveUntilStopped runs service until ctx ends or the service fails, and then
// closes it and its server.
func (n *node) serveUntilStopped(ctx context.Context, service storageService, server *transport.Server) error {
	select {
	case err := <-service.Failed():
		// A failed disk can block Close, and nothing acknowledged depends on it.
		return err
	case <-ctx.Done():
	}
	n.drain(service.Drain)
	err := service.Close()
	server.Close()
	return err
}

// drain withdraws readiness and gives drainService a limited time.
func (n *node) drain(drainService func(context.Context)) {
	n.logger.Info("stopping")
	n.checkReady.Store(nil)
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	drainService(ctx)
}

// markStarted makes GET /ready answer with isReady.
func (n *node) markStarted(address string, isReady func() bool) {
	n.checkReady.Store(&isReady)
	n.logger.Info("started", "address", address, "pid", os.Getpid())
}

// ignoreCancellation treats a stop signal during startup as a clean exit.
func ignoreCancellation(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil //nolint:nilerr // err is a consequence of the signal.
	}
	return err
}
