package httpserver

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// drainTimeout bounds a drain. It exceeds the wait of an admitted transaction in an overload.
	drainTimeout = 5 * time.Second
	// drainIdleTime without a request ends a drain. It covers the writes that net/http makes after a handler has returned.
	drainIdleTime = 250 * time.Millisecond
	// firstRequestTimeout, from the last accepted connection, bounds a drain's wait for those without a request, which may
	// stay silent. It covers a handshake of two round trips on a slow link, and a retransmission.
	firstRequestTimeout = 3 * time.Second
)

// drainingListener stops a server without losing the answers to its requests. http.Server.Shutdown would wait for
// endless streams and silent connections, and drop the first request of a connection that it has accepted.
type drainingListener struct {
	net.Listener
	// ctx is that of the server, which continues while Accept blocks.
	ctx                      context.Context
	isDraining               atomic.Bool
	startedCount, endedCount atomic.Uint64
}

// Accept implements net.Listener.
func (l *drainingListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil && l.isDraining.Load() {
		<-l.ctx.Done()
	}
	return accepted, err
}

// trackRequests counts the requests whose path is not among endlessPaths. During a drain, each request is the last of
// its connection.
func (l *drainingListener) trackRequests(next http.Handler, endlessPaths []string) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !slices.Contains(endlessPaths, request.URL.Path) {
			l.startedCount.Add(1)
			defer l.endedCount.Add(1)
		}
		if l.isDraining.Load() {
			writer.Header().Set("Connection", "close") // The HTTP/2 server replaces it with a GOAWAY frame.
		}
		next.ServeHTTP(writer, request)
	})
}

// drainRequests refuses new connections, and returns once no request has been open for drainIdleTime and isRequestExpected
// returns false, or after drainTimeout.
func (l *drainingListener) drainRequests(isRequestExpected func() bool) {
	ctx, cancel := context.WithTimeout(l.ctx, drainTimeout)
	defer cancel()
	l.isDraining.Store(true)
	_ = l.Close() // It fails only if the listener is closed.
	for {
		endedCount := l.endedCount.Load()
		select {
		case <-time.After(drainIdleTime):
		case <-ctx.Done():
			return
		}
		// A first request is counted before it is no longer expected.
		if !isRequestExpected() && l.startedCount.Load() == endedCount {
			return
		}
	}
}
