package explorer

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
)

func TestMount(t *testing.T) {
	const apiStatus = http.StatusAccepted
	handler := Mount(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(apiStatus) }))
	for _, test := range []struct {
		method, path   string
		expectedStatus int
		expectedType   string
	}{
		{http.MethodGet, "/", http.StatusFound, ""},
		{http.MethodGet, "/explorer", http.StatusFound, ""},
		{http.MethodGet, "/explorer/", http.StatusOK, "text/html"},
		{http.MethodGet, "/explorer/explorer.js", http.StatusOK, "javascript"},
		{http.MethodHead, "/explorer/style.css", http.StatusOK, "text/css"},
		{http.MethodGet, "/explorer/absent.js", http.StatusNotFound, ""},
		{http.MethodGet, "/explorer/../explorer.go", http.StatusBadRequest, ""},
		{http.MethodGet, "/remint.v1.LedgerService/GetStatus", apiStatus, ""},
		{http.MethodPost, "/remint.v1.LedgerService/GetStatus", apiStatus, ""},
	} {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequest(test.method, test.path, nil))
		if contentType := recorder.Header().Get("Content-Type"); recorder.Code != test.expectedStatus || !strings.Contains(contentType, test.expectedType) {
			t.Errorf("%s %s: status %d with type %q, expected %d with %q", test.method, test.path, recorder.Code, contentType, test.expectedStatus, test.expectedType)
		}
		if policy := recorder.Header().Get("Content-Security-Policy"); recorder.Code == http.StatusOK && policy != contentSecurityPolicy {
			t.Errorf("%s %s: Content-Security-Policy=%q, expected %q", test.method, test.path, policy, contentSecurityPolicy)
		}
	}
}

func TestRedirectKeepsQueryAndProxyPrefix(t *testing.T) {
	handler := Mount(http.NotFoundHandler())
	for _, prefix := range []string{"", "/ledger/main"} {
		for _, path := range []string{"/", "/explorer", "/explorer/index.html"} {
			for _, query := range []string{"", "?genesis=ab&next=%2F%2Fa"} {
				recorder := httptest.NewRecorder()
				handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path+query, nil))
				target, err := (&url.URL{Path: prefix + path}).Parse(recorder.Header().Get("Location"))
				if expected := prefix + pathPrefix + query; err != nil || target.String() != expected {
					t.Errorf("%s redirects to %v with error %v, expected %s", prefix+path+query, target, err, expected)
				}
			}
		}
	}
}
