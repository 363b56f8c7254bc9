package launch

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/semaphore"

	"github.com/remint/remint/internal/runtime/httpserver"
	"github.com/remint/remint/internal/runtime/resources"
)

// serveMonitor serves handler on address until ctx ends. Without HTTP/2, the limit on connections also
// bounds the requests.
func serveMonitor(ctx context.Context, address string, handler http.Handler, logger *slog.Logger) error {
	config := httpserver.Config{
		Handler: handler, Logger: logger, MaxConnections: resources.GetDescriptorLimit().CountMonitorConnections(), MaxLargeInputs: 4,
	}
	listener, err := httpserver.Listen(ctx, address, &config)
	if err != nil {
		return err
	}
	return httpserver.Serve(ctx, listener, config)
}

// newMetricsHandler renders at most maxScrapeCount pages at a time, and sends each afterwards, so that
// clients that do not read cannot exclude a scraper.
func newMetricsHandler(registry *prometheus.Registry) http.Handler {
	const maxScrapeCount, scrapeTimeout = 4, time.Minute
	render := promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true})
	slots := semaphore.NewWeighted(maxScrapeCount)
	// TimeoutHandler buffers the response.
	return http.TimeoutHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if slots.Acquire(request.Context(), 1) == nil {
			defer slots.Release(1)
			render.ServeHTTP(writer, request)
		}
	}), scrapeTimeout, "")
}

// newMonitorHandler serves the operator's endpoints. /healthz succeeds while the process serves,
// /startupz once the role has started, /servingz while it does its own work, and /readyz while it is also safe to
// stop or empty it (I15).
func newMonitorHandler(registry *prometheus.Registry, running *atomic.Pointer[runningNode], profiling bool) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", newMetricsHandler(registry))
	mux.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /startupz", func(writer http.ResponseWriter, _ *http.Request) {
		if running.Load() == nil {
			http.Error(writer, "not started: loading the stored state", http.StatusServiceUnavailable)
		}
	})
	mux.Handle("GET /servingz", newCheckHandler(running, "not serving", (*runningNode).checkServing))
	mux.Handle("GET /readyz", newCheckHandler(running, "not ready", (*runningNode).refreshAndCheckReady))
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
