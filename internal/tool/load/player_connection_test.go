package load

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// forEachProtocol calls check with the response of handler to a request, for each protocol of singleUseClient.
func forEachProtocol(t *testing.T, handler http.HandlerFunc, check func(response *http.Response, cancel func())) {
	for _, protocol := range []string{"h2", "http/1.1", ""} {
		server := httptest.NewUnstartedServer(handler)
		config := &tls.Config{RootCAs: x509.NewCertPool(), NextProtos: []string{protocol}}
		if server.EnableHTTP2 = protocol == "h2"; protocol == "" {
			server.Start()
		} else {
			server.StartTLS()
			config.RootCAs.AddCert(server.Certificate())
		}
		t.Cleanup(server.Close)
		ctx, cancel := context.WithCancel(t.Context())
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, server.URL+"/path", strings.NewReader("body"))
		require.NoError(t, err)
		request.Header.Set("Request-Field", "value")
		response, err := singleUseClient{config}.Do(request)
		require.NoError(t, err, "protocol=%q", protocol)
		require.Equal(t, protocol == "h2", response.ProtoMajor == 2)
		check(response, cancel)
		_ = response.Body.Close()
	}
}

func TestSingleUseClientTransfersHeadersAndBodies(t *testing.T) {
	const repeatCount = 30_000 // The response exceeds the default flow control window of HTTP/2.
	forEachProtocol(t, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		writer.Header().Set("Response-Field", request.URL.Path+" "+request.Header.Get("Request-Field"))
		writer.WriteHeader(http.StatusAccepted)
		_, _ = io.WriteString(writer, strings.Repeat(string(body), repeatCount))
	}, func(response *http.Response, _ func()) {
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, http.StatusAccepted, response.StatusCode)
		require.Equal(t, "/path value", response.Header.Get("Response-Field"))
		require.Equal(t, strings.Repeat("body", repeatCount), string(body))
	})
}

func TestSingleUseClientReportsAbortedResponse(t *testing.T) {
	forEachProtocol(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	}, func(response *http.Response, _ func()) {
		_, err := io.ReadAll(response.Body)
		require.Error(t, err)
	})
}

func TestSingleUseClientStopsReadingWhenContextEnds(t *testing.T) {
	forEachProtocol(t, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.ReadAll(request.Body)
		writer.(http.Flusher).Flush()
		<-request.Context().Done()
	}, func(response *http.Response, cancel func()) {
		cancel()
		_, err := io.ReadAll(response.Body)
		require.Error(t, err)
	})
}
