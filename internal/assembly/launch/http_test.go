package launch

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/assembly/roles"
	"github.com/remint/remint/internal/runtime/node"
)

// inlineEnv runs posted functions at once.
type inlineEnv struct{ node.Env }

func (inlineEnv) Post(run func()) { run() }

func checkStatus(t *testing.T, handler http.Handler, path, remoteAddress string, expected int) {
	t.Helper()
	request, recorder := httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil), httptest.NewRecorder()
	request.RemoteAddr = remoteAddress
	if handler.ServeHTTP(recorder, request); recorder.Code != expected {
		t.Errorf("%s from %q has status %d, expected %d", path, remoteAddress, recorder.Code, expected)
	}
}

func TestMonitorFollowsTheStartOfTheRole(t *testing.T) {
	var running atomic.Pointer[runningNode]
	handler, reason := newMonitorHandler(prometheus.NewRegistry(), &running, false), errors.New("catching up")
	checkStatus(t, handler, "/healthz", "", http.StatusOK)
	checkStatus(t, handler, "/startupz", "", http.StatusServiceUnavailable)
	checkStatus(t, handler, "/readyz", "", http.StatusServiceUnavailable)
	running.Store(&runningNode{env: inlineEnv{}, role: roles.Running{CheckReady: func() error { return reason }}})
	checkStatus(t, handler, "/startupz", "", http.StatusOK)
	checkStatus(t, handler, "/readyz", "", http.StatusServiceUnavailable)
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/readyz", nil))
	if body, expected := recorder.Body.String(), "not ready: catching up\n"; body != expected {
		t.Errorf("body=%q, expected %q", body, expected)
	}
	checkStatus(t, handler, "/servingz", "", http.StatusServiceUnavailable)
	reason = nil
	checkStatus(t, handler, "/servingz", "", http.StatusOK)
	checkStatus(t, handler, "/readyz", "", http.StatusOK)
}

func TestProfilesAreOptInAndLoopbackOnly(t *testing.T) {
	const path = "/debug/pprof/"
	checkStatus(t, newMonitorHandler(prometheus.NewRegistry(), nil, false), path, "127.0.0.1:1", http.StatusNotFound)
	handler := newMonitorHandler(prometheus.NewRegistry(), nil, true)
	checkStatus(t, handler, path, "127.0.0.1:1", http.StatusOK)
	checkStatus(t, handler, path, "192.0.2.1:1", http.StatusForbidden)
}

type hungDiskEnv struct{ inlineEnv }

func (hungDiskEnv) CheckDisk() error { return errors.New("a write hangs") }

func TestNodeWithAHungDiskIsNeitherServingNorReady(t *testing.T) {
	var running atomic.Pointer[runningNode]
	running.Store(&runningNode{env: hungDiskEnv{}, role: roles.Running{CheckReady: func() error { return nil }}})
	for _, path := range []string{"/servingz", "/readyz"} {
		checkStatus(t, newMonitorHandler(prometheus.NewRegistry(), &running, false), path, "", http.StatusServiceUnavailable)
	}
}
