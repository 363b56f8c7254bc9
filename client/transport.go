package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/remint/remint/internal/runtime/gatewayurl"
)

const dialTimeout = 5 * time.Second

// transport uses HTTP/2 where the server speaks it, and otherwise HTTP/1.1. TLS negotiates that. Without
// TLS, a server that lacks HTTP/2 answers the connection preface with an HTTP/1 error.
type transport struct {
	// negotiating serves TLS, proxies and HTTP/1.1, and cleartext serves HTTP/2 without TLS.
	negotiating, cleartext *http.Transport
	isHTTP1                atomic.Bool
	url                    gatewayurl.URL
}

// newTransport opens further connections when a gateway's stream limit is reached, and its pings
// discard the connections to a host that lost power. All sockets close when lifetime ends.
func newTransport(lifetime context.Context, url gatewayurl.URL, rootCAs *x509.CertPool) *transport {
	dialer := &boundDialer{lifetime: lifetime}
	newPool := func() *http.Transport {
		return &http.Transport{
			Protocols:           new(http.Protocols),
			DialContext:         dialer.DialContext,
			TLSClientConfig:     &tls.Config{RootCAs: rootCAs, MinVersion: tls.VersionTLS12},
			TLSHandshakeTimeout: 10 * time.Second,
			IdleConnTimeout:     time.Minute,
			// Over HTTP/1.1, each open request has its own connection.
			MaxIdleConnsPerHost: 512,
			DisableCompression:  true,
			// Only a complete frame counts as progress, for the pings and for a progressReader.
			HTTP2: &http.HTTP2Config{SendPingTimeout: 2 * time.Second, PingTimeout: 8 * time.Second, MaxReadFrameSize: minProgressBytes},
		}
	}
	t := &transport{url: url, negotiating: newPool(), cleartext: newPool()}
	t.negotiating.Protocols.SetHTTP1(true)
	t.negotiating.Protocols.SetHTTP2(true)
	t.negotiating.Proxy = http.ProxyFromEnvironment
	t.cleartext.Protocols.SetUnencryptedHTTP2(true)
	t.cleartext.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := dialer.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &protocolDetector{Conn: socket, isHTTP1: &t.isHTTP1, firstRead: make(chan struct{})}, nil
	}
	return t
}

// RoundTrip implements http.RoundTripper.
func (t *transport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = t.url.AddSecrets(request)
	if proxy, err := http.ProxyFromEnvironment(request); request.URL.Scheme == "https" || t.isHTTP1.Load() || proxy != nil || err != nil {
		return t.negotiating.RoundTrip(request)
	}
	response, err := t.cleartext.RoundTrip(request)
	if err == nil || !t.isHTTP1.Load() {
		return response, err
	}
	// The server could not parse the request, so repeating it makes no copy.
	repeated := request.Clone(request.Context())
	if request.GetBody != nil {
		if repeated.Body, err = request.GetBody(); err != nil {
			return nil, err
		}
	}
	return t.negotiating.RoundTrip(repeated)
}

func (t *transport) closeIdleConnections() {
	t.negotiating.CloseIdleConnections()
	t.cleartext.CloseIdleConnections()
}

// boundDialer opens sockets that close when lifetime ends.
type boundDialer struct{ lifetime context.Context }

type boundSocket struct {
	net.Conn
	unbind func() bool
}

func (d *boundDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	defer context.AfterFunc(d.lifetime, cancel)()
	socket, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &boundSocket{socket, context.AfterFunc(d.lifetime, func() { _ = socket.Close() })}, nil
}

func (s *boundSocket) Close() error {
	s.unbind()
	return s.Conn.Close()
}

// protocolDetector sets isHTTP1 if the first bytes from the server are an HTTP/1 status line.
type protocolDetector struct {
	net.Conn
	isHTTP1 *atomic.Bool
	// firstRead is closed after the first Read.
	firstRead chan struct{}
	hasRead   bool
}

func (d *protocolDetector) Read(buffer []byte) (int, error) {
	byteCount, err := d.Conn.Read(buffer)
	if !d.hasRead {
		if d.hasRead = true; bytes.HasPrefix(buffer[:byteCount], []byte("HTTP/1")) {
			d.isHTTP1.Store(true)
		}
		close(d.firstRead)
	}
	return byteCount, err
}

// Write delays an error until the first Read, because an HTTP/1 server closes the socket after its answer.
func (d *protocolDetector) Write(data []byte) (int, error) {
	byteCount, err := d.Conn.Write(data)
	if err != nil {
		select {
		case <-d.firstRead:
		case <-time.After(failureBackoff):
		}
	}
	return byteCount, err
}
