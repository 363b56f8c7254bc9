package launch

import (
	"net/http"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/runtime/buildinfo"
	"github.com/remint/remint/internal/runtime/upgrade"
)

// newWaitingHandler serves the operator's endpoints while the process waits for a binary, for reason.
func newWaitingHandler(reason error) http.Handler {
	registry, notRunning := prometheus.NewRegistry(), new(atomic.Pointer[runningNode])
	registry.MustRegister(buildinfo.NewCollector(), prometheus.NewGaugeFunc(upgrade.UnsupportedOptions, func() float64 { return 1 }))
	registry.MustRegister(listReadinessCollectors(notRunning)...)
	mux := http.NewServeMux()
	mux.Handle("/", newMonitorHandler(registry, notRunning, false))
	for path, label := range map[string]string{"/startupz": "not started", "/servingz": "not serving", "/readyz": "not ready"} {
		mux.HandleFunc("GET "+path, func(writer http.ResponseWriter, _ *http.Request) {
			http.Error(writer, label+": "+reason.Error(), http.StatusServiceUnavailable)
		})
	}
	return mux
}
