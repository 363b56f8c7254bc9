package launch

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/remint/remint/internal/transport"
)

// The limits on open connections. One address may hold a quarter of them.
const (
	maxAPIConnections     = 16384
	maxMonitorConnections = 256
)

// maxConnectionStreams bounds the HTTP/2 streams of one connection, all of which net/http scans after
// each frame that it writes. A client with more open requests uses further connections.
const maxConnectionStreams = 512

// serveHTTP serves HTTP/1.1 and HTTP/2 on address until ctx ends, with TLS if certificateFile is set.
func serveHTTP(ctx context.Context, address string, handler http.Handler, maxConnections int, certificateFile, keyFile string) error {
	tcp, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("serve HTTP on %s: %w", address, err)
	}
	defer tcp.Close()
	listener := transport.LimitListener(tcp.(*net.TCPListener), maxConnections, maxConnections/4)
	server := &http.Server{
		Handler: handler, Protocols: new(http.Protocols),
		ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxConnectionStreams, MaxReceiveBufferPerConnection: 3 << 20,
			SendPingTimeout: 30 * time.Second, WriteByteTimeout: 30 * time.Second,
		},
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if certificateFile == "" {
		err = server.Serve(listener)
	} else {
		err = server.ServeTLS(listener, certificateFile, keyFile)
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return fmt.Errorf("serve HTTP on %s: %w", address, err)
}

// newMonitorHandler serves the operator's endpoints. /healthz succeeds while the process serves,
// /startupz once the role has started, and /readyz while it is ready (I15) and its event loop responds.
func newMonitorHandler(registry *prometheus.Registry, running *atomic.Pointer[runningNode], profiling bool) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4, DisableCompression: true}))
	mux.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /startupz", func(writer http.ResponseWriter, _ *http.Request) {
		if running.Load() == nil {
			http.Error(writer, "not started: loading the stored state", http.StatusServiceUnavailable)
		}
	})
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, request *http.Request) {
		if current := running.Load(); current == nil {
			http.Error(writer, "not ready: loading the stored state", http.StatusServiceUnavailable)
		} else if err := current.checkReady(request.Context()); err != nil {
			http.Error(writer, "not ready: "+err.Error(), http.StatusServiceUnavailable)
		}
	})
	if profiling {
		profiles := http.NewServeMux()
		profiles.HandleFunc("/debug/pprof/", pprof.Index)
		profiles.HandleFunc("/debug/pprof/profile", pprof.Profile)
		profiles.HandleFunc("/debug/pprof/trace", pprof.Trace)
		mux.HandleFunc("GET /debug/pprof/", func(writer http.ResponseWriter, request *http.Request) {
			if remote, err := netip.ParseAddrPort(request.RemoteAddr); err != nil || !remote.Addr().IsLoopback() {
				http.Error(writer, "profiles are served to loopback clients only", http.StatusForbidden)
				return
			}
			profiles.ServeHTTP(writer, request)
		})
	}
	return mux
}

func (n *runningNode) checkReady(ctx context.Context) error {
	answer := make(chan error, 1)
	n.env.Post(func() {
		if n.role.CheckReady == nil {
			answer <- nil
		} else {
			answer <- n.role.CheckReady()
		}
	})
	select {
	case err := <-answer:
		return err
	case <-ctx.Done():
		return errors.New("the event loop does not respond")
	}
}
