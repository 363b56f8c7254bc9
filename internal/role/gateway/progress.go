package gateway

import (
	"net/http"

	remintv1 "github.com/remint/remint/api/remint/v1"
)

// getProgress returns the latest seal's height and time. The height includes every receipt sent so far,
// because a lookup waits for their commit. It is safe for concurrent use.
func (l *sealedLedger) getProgress() *remintv1.Progress {
	header := l.replica.GetSeal().Header
	return &remintv1.Progress{Height: max(header.Height, l.getAnsweredHeight()), TimeMs: header.TimeMs}
}

// reportProgress sets the response headers with which a client detects and leaves a stale gateway.
func (s *service) reportProgress(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		s.gateway.getProgress().WriteHeader(header)
		// nginx otherwise buffers the messages of a stream.
		header.Set("X-Accel-Buffering", "no")
		// A browser cannot close a connection, which a TCP load balancer would keep on this gateway.
		if s.gateway.checkCaughtUp() != nil && request.Header.Get("Origin") != "" {
			header.Set("Connection", "close")
		}
		next.ServeHTTP(writer, request)
	})
}
