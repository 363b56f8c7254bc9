package gateway

import (
	"net/http"
	"strings"

	"connectrpc.com/connect"

	"github.com/remint/remint/api/remint/v1/remintv1connect"
)

// The policies apply only to shared caches, so a client without one in its path always gets the gateway's latest answer.
const (
	// fixedHeightPolicy is finite only so that a cache forgets a false answer. A true one never changes.
	fixedHeightPolicy = "public, max-age=0, s-maxage=86400"
	// latestPolicy is safe because the request, which is the cache's key, has the least height that its client accepts.
	latestPolicy = "public, max-age=0, s-maxage=1"
)

// allowCaching lets shared caches keep the response to a GET request under policy.
func allowCaching(request connect.AnyRequest, response connect.AnyResponse, policy string) {
	if request.HTTPMethod() == http.MethodGet {
		response.Header().Set("Cache-Control", policy)
	}
}

// isReadByGet reports whether request is a call of a method without side effects by GET.
func isReadByGet(request *http.Request) bool {
	return request.Method == http.MethodGet && strings.HasPrefix(request.URL.Path, "/"+remintv1connect.LedgerServiceName+"/")
}

// cacheControlWriter forbids the caching of each response that allowCaching has not marked, such as an error.
type cacheControlWriter struct{ http.ResponseWriter }

func (w cacheControlWriter) WriteHeader(status int) {
	w.setDefault()
	w.ResponseWriter.WriteHeader(status)
}

func (w cacheControlWriter) Write(data []byte) (int, error) {
	w.setDefault()
	return w.ResponseWriter.Write(data)
}

func (w cacheControlWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w cacheControlWriter) setDefault() {
	if header := w.Header(); header.Get("Cache-Control") == "" {
		header.Set("Cache-Control", "no-store")
	}
}

// controlCaching applies cacheControlWriter to reads by GET.
func controlCaching(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isReadByGet(request) {
			// nginx caches only what it may buffer.
			writer.Header().Del("X-Accel-Buffering")
			writer = cacheControlWriter{writer}
		}
		next.ServeHTTP(writer, request)
	})
}
