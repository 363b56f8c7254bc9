package launch

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/require"
	"github.com/remint/remint/internal/roles"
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
	reason = nil
	checkStatus(t, handler, "/readyz", "", http.StatusOK)
}

func TestStreamsBeyondTheLimitUseFurtherConnections(t *testing.T) {
	const connectionCount = 3
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address := listener.Addr().String()
	require.NoError(t, listener.Close())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	served := make(chan error, 1)
	go func() {
		served <- serveHTTP(ctx, address, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Remote-Address", request.RemoteAddr)
			writer.(http.Flusher).Flush()
			<-request.Context().Done()
		}), maxAPIConnections, "", "")
	}()
	defer func() {
		cancel()
		require.NoError(t, <-served)
	}()
	client := &http.Transport{Protocols: new(http.Protocols)}
	client.Protocols.SetUnencryptedHTTP2(true)
	streamCounts := map[string]int{}
	for openCount := 0; openCount < connectionCount*maxConnectionStreams; {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address, nil)
		require.NoError(t, err)
		response, err := client.RoundTrip(request)
		if openCount == 0 && err != nil && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond) // The server does not listen yet.
			continue
		}
		require.NoError(t, err)
		defer response.Body.Close()
		streamCounts[response.Header.Get("Remote-Address")]++
		openCount++
	}
	if len(streamCounts) != connectionCount {
		t.Fatalf("streamCounts=%v, expected %d connections with %d streams each", streamCounts, connectionCount, maxConnectionStreams)
	}
}

func TestProfilesAreOptInAndLoopbackOnly(t *testing.T) {
	const path = "/debug/pprof/"
	checkStatus(t, newMonitorHandler(prometheus.NewRegistry(), nil, false), path, "127.0.0.1:1", http.StatusNotFound)
	handler := newMonitorHandler(prometheus.NewRegistry(), nil, true)
	checkStatus(t, handler, path, "127.0.0.1:1", http.StatusOK)
	checkStatus(t, handler, path, "192.0.2.1:1", http.StatusForbidden)
}
