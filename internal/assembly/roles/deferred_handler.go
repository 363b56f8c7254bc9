package roles

import (
	"net/http"
	"sync/atomic"

	"github.com/remint/remint/internal/protocol"
)

// deferredHandler is the API of a gateway whose role starts later than its process, which opens the listener only once.
type deferredHandler struct {
	target atomic.Pointer[http.Handler]
}

// newDeferredHandler returns a handler that serves only diagnosis, which may be nil, until setTarget.
func newDeferredHandler(diagnosis http.Handler) *deferredHandler {
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, "not serving: the gateway waits for the members to confirm its epoch", http.StatusServiceUnavailable)
	})
	if diagnosis != nil {
		mux.Handle("GET "+protocol.DiagnosisPath, diagnosis)
	}
	h := &deferredHandler{}
	h.setTarget(mux)
	return h
}

func (h *deferredHandler) setTarget(target http.Handler) { h.target.Store(&target) }

// ServeHTTP implements http.Handler.
func (h *deferredHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	(*h.target.Load()).ServeHTTP(writer, request)
}
