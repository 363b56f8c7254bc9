package httpserver

import (
	"net/http"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHandlerClosesTheConnectionOfAClientButNotOfAProxy(t *testing.T) {
	const request = "GET / HTTP/1.1\r\nHost: a\r\nX-Forwarded-For: 127.1.0.3\r\n\r\n"
	address := startServer(t, Config{
		MaxConnections: 2, TrustedProxies: Proxies{netip.MustParsePrefix("127.1.0.2/32")},
		Handler: http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { CloseClientConnection(request.Context()) }),
	})
	require.True(t, isClosedByServer(dialFrom(t, 1, address, request)))
	expectResponse(t, dialFrom(t, 2, address, request))
}
