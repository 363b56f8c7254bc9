package httpserver

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"flag"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/internal/runtime/resources"
)

const (
	// An idle connection has idleGoroutineCount goroutines, whose stacks take idleStackBytes together.
	idleGoroutineCount, idleStackBytes = 2, 12 << 10
	// pipeBytes bounds what a net.Pipe and the test's fixed allocations add to each connection.
	pipeBytes = 4 << 10
)

var idleConnectionCount = flag.Int("connections", 500, "number of connections in TestIdleConnectionsFitTheirBudget")

// pipeListener accepts connections in memory, which need no descriptors.
type pipeListener struct {
	accepted            chan net.Conn
	done                chan struct{}
	testDone            <-chan struct{}
	closeOnce           sync.Once
	hasClosedConnection atomic.Bool
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case server := <-l.accepted:
		return pipeConnection{server, l}, nil
	case <-l.done:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.closeOnce.Do(func() { close(l.done) })
	return nil
}

func (*pipeListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)} }

// pipeConnection is the server's end of a connection of listener.
type pipeConnection struct {
	net.Conn
	listener *pipeListener
}

func (c pipeConnection) RemoteAddr() net.Addr { return c.listener.Addr() }

// Write fails once the test has ended, because no client reads the closing alert. The server may send that
// before it closes the listener.
func (c pipeConnection) Write(data []byte) (int, error) {
	select {
	case <-c.listener.testDone:
		return 0, net.ErrClosed
	default:
		return c.Conn.Write(data)
	}
}

func (c pipeConnection) Close() error {
	c.listener.hasClosedConnection.Store(true)
	return c.Conn.Close()
}

// generateCertificate returns a self-signed certificate, and the configuration of a client that trusts it.
func generateCertificate(t *testing.T) (*tls.Certificate, *tls.Config) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{DNSNames: []string{"localhost"}, NotAfter: time.Now().Add(time.Hour)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	certificate, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, &tls.Config{RootCAs: roots, ServerName: "localhost", NextProtos: []string{"h2"}}
}

// writeCertificate writes certificate and its key to one file.
func writeCertificate(t *testing.T, certificate *tls.Certificate) (path string) {
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	require.NoError(t, err)
	path = filepath.Join(t.TempDir(), "certificate.pem")
	data := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]})
	require.NoError(t, os.WriteFile(path, append(data, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))
	return path
}

// encodeBrowserRequest returns the HTTP/2 preface and a request with a browser's header and one transaction.
func encodeBrowserRequest(t *testing.T) []byte {
	var header bytes.Buffer
	encoder := hpack.NewEncoder(&header)
	for _, field := range [][2]string{
		{":method", "POST"}, {":scheme", "https"}, {":authority", "localhost"}, {":path", "/remint.v1.LedgerService/Submit"},
		{"content-type", "application/connect+json"}, {"connect-protocol-version", "1"}, {"accept", "*/*"}, {"accept-language", "en-US,en;q=0.5"},
		{"accept-encoding", "gzip, deflate, br, zstd"}, {"origin", "https://shop.example"}, {"referer", "https://shop.example/"},
		{"user-agent", "Mozilla/5.0 (X11; Linux x86_64; rv:140.0) Gecko/20100101 Firefox/140.0"},
		{"sec-fetch-dest", "empty"}, {"sec-fetch-mode", "cors"}, {"sec-fetch-site", "cross-site"},
	} {
		require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	frames := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(frames, nil)
	require.NoError(t, errors.Join(framer.WriteSettings(), framer.WriteSettingsAck(),
		framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: header.Bytes(), EndHeaders: true}), framer.WriteData(1, true, make([]byte, 300))))
	return frames.Bytes()
}

// openIdleConnection sends request on a new connection and reads the response. Only the server's state remains.
func (l *pipeListener) openIdleConnection(config *tls.Config, request []byte) error {
	client, server := net.Pipe()
	l.accepted <- server
	encrypted := tls.Client(client, config)
	if _, err := encrypted.Write(request); err != nil {
		return err
	}
	for framer := http2.NewFramer(nil, encrypted); ; {
		frame, err := framer.ReadFrame()
		if data, isData := frame.(*http2.DataFrame); err != nil || isData && data.StreamEnded() {
			return err
		}
	}
}

func measureLiveMemory() (heapBytes, stackBytes int) {
	// A collection halves an oversized stack, and two empty a sync.Pool.
	for range 3 {
		runtime.GC()
	}
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc), int(statistics.StackInuse)
}

// The clock is virtual, so no connection times out however long the handshakes take.
func TestIdleConnectionsFitTheirBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		certificate, clientConfig := generateCertificate(t)
		path, request, connectionCount := writeCertificate(t, certificate), encodeBrowserRequest(t), *idleConnectionCount
		listener := &pipeListener{
			accepted: make(chan net.Conn), done: make(chan struct{}), testDone: t.Context().Done(),
		}
		serveUntilCleanup(t, listener, Config{
			ServesHTTP2: true, MaxConnections: connectionCount, CertificateFile: path, KeyFile: path,
			Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
				_, _ = writer.Write(make([]byte, 1500))
			}),
		})
		initialHeapBytes, initialStackBytes := measureLiveMemory()
		initialGoroutineCount := runtime.NumGoroutine()
		var clients errgroup.Group
		clients.SetLimit(64)
		for range connectionCount {
			clients.Go(func() error { return listener.openIdleConnection(clientConfig, request) })
		}
		require.NoError(t, clients.Wait())
		synctest.Wait()
		heapBytes, stackBytes := measureLiveMemory()
		heapBytes, stackBytes = (heapBytes-initialHeapBytes)/connectionCount, (stackBytes-initialStackBytes)/connectionCount
		t.Logf("%d connections hold heapBytes=%d and stackBytes=%d each", connectionCount, heapBytes, stackBytes)
		require.False(t, listener.hasClosedConnection.Load(), "the server closed a connection")
		// The race detector enlarges the stacks, so only the heap and the goroutines are compared.
		require.LessOrEqual(t, heapBytes-pipeBytes, resources.IdleConnectionBytes-idleStackBytes)
		require.LessOrEqual(t, (runtime.NumGoroutine()-initialGoroutineCount)/connectionCount, idleGoroutineCount)
	})
}
