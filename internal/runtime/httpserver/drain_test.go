package httpserver

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// drainFixture is a TLS server whose handler waits for the duration that the path of the request states.
type drainFixture struct {
	listener  *pipeListener
	transport *http.Transport
	// handshakeDelay is the time between a connection and its ClientHello.
	handshakeDelay time.Duration
	drain          chan struct{}
	served         chan error
}

// runWithEachProtocol runs test in virtual time, over HTTP/1.1 and HTTP/2.
func runWithEachProtocol(t *testing.T, test func(*testing.T, *drainFixture)) {
	for _, protocol := range []string{"http/1.1", "h2"} {
		t.Run(protocol, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				certificate, clientConfig := generateCertificate(t)
				path := writeCertificate(t, certificate)
				clientConfig.NextProtos = []string{protocol}
				f := &drainFixture{
					listener: &pipeListener{accepted: make(chan net.Conn), done: make(chan struct{}), testDone: t.Context().Done()},
					drain:    make(chan struct{}), served: make(chan error, 1),
				}
				f.transport = &http.Transport{ForceAttemptHTTP2: true, DialTLSContext: func(context.Context, string, string) (net.Conn, error) {
					return f.dialServer(clientConfig)
				}}
				defer f.transport.CloseIdleConnections()
				go func() {
					f.served <- serveListener(t.Context(), f.listener, Config{
						Handler: http.HandlerFunc(answerAfterDelay), ServesHTTP2: true, MaxConnections: 10, CertificateFile: path, KeyFile: path,
						Logger: slog.New(slog.DiscardHandler), Drain: f.drain, EndlessPaths: []string{"/24h"},
					})
				}()
				test(t, f)
				time.Sleep(time.Minute) // A pipe has no buffer, so the closing alerts of both ends wait for their deadlines.
			})
		})
	}
}

func answerAfterDelay(writer http.ResponseWriter, request *http.Request) {
	delay, _ := time.ParseDuration(strings.TrimPrefix(request.URL.Path, "/"))
	select {
	case <-time.After(delay):
		_, _ = io.WriteString(writer, "answer")
	case <-request.Context().Done():
	}
}

func (f *drainFixture) dialServer(config *tls.Config) (net.Conn, error) {
	client, server := net.Pipe()
	select {
	case f.listener.accepted <- server:
	case <-f.listener.done:
		return nil, net.ErrClosed
	}
	time.Sleep(f.handshakeDelay)
	return tls.Client(client, config), nil
}

func (f *drainFixture) sendRequest(path string) error {
	response, err := (&http.Client{Transport: f.transport}).Get("https://localhost" + path)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = io.ReadFull(response.Body, make([]byte, len("answer")))
	return err
}

// drainDuringRequest returns the duration of a drain that starts during a request for path, and the error of that request.
func (f *drainFixture) drainDuringRequest(t *testing.T, path string) (time.Duration, error) {
	result := make(chan error, 1)
	go func() { result <- f.sendRequest(path) }()
	synctest.Wait()
	startTime := time.Now()
	close(f.drain)
	require.NoError(t, <-f.served)
	return time.Since(startTime), <-result
}

func TestDrainAnswersOpenRequests(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, f *drainFixture) {
		duration, err := f.drainDuringRequest(t, "/2s")
		require.NoError(t, err)
		require.LessOrEqual(t, duration, 2*time.Second+2*drainIdleTime)
	})
}

func TestDrainAnswersAConnectionInItsHandshake(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, f *drainFixture) {
		f.handshakeDelay = drainIdleTime / 2
		_, err := f.drainDuringRequest(t, "/1s")
		require.NoError(t, err)
	})
}

func TestDrainAnswersADistantClientInItsHandshake(t *testing.T) {
	for _, delay := range []time.Duration{350 * time.Millisecond, 2 * time.Second} {
		runWithEachProtocol(t, func(t *testing.T, f *drainFixture) {
			f.handshakeDelay = delay
			duration, err := f.drainDuringRequest(t, "/0s")
			require.NoError(t, err)
			require.LessOrEqual(t, duration, delay+3*drainIdleTime)
		})
	}
}

func TestDrainWaitsForASilentConnectionOnlyWhileItIsNewAndOpen(t *testing.T) {
	for name, test := range map[string]struct {
		age, expected time.Duration
		isClosed      bool
	}{"new": {0, firstRequestTimeout, false}, "old": {firstRequestTimeout, drainIdleTime, false}, "closed": {0, drainIdleTime, true}} {
		runWithEachProtocol(t, func(t *testing.T, f *drainFixture) {
			client, server := net.Pipe()
			defer client.Close()
			f.listener.accepted <- server
			if time.Sleep(test.age); test.isClosed {
				require.NoError(t, client.Close())
			}
			synctest.Wait()
			startTime := time.Now()
			close(f.drain)
			require.NoError(t, <-f.served)
			require.Equal(t, test.expected, time.Since(startTime), name)
		})
	}
}

func TestDrainIsBounded(t *testing.T) {
	for path, expected := range map[string]time.Duration{"/24h": drainIdleTime, "/1h": drainTimeout} {
		runWithEachProtocol(t, func(t *testing.T, f *drainFixture) {
			duration, err := f.drainDuringRequest(t, path)
			require.Error(t, err)
			require.Equal(t, expected, duration, "path=%s", path)
		})
	}
}

func TestDrainEndsALastingConnectionAfterItsNextRequest(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, f *drainFixture) {
		require.NoError(t, f.sendRequest("/0s"))
		close(f.drain)
		synctest.Wait()
		require.NoError(t, f.sendRequest("/0s"))
		time.Sleep(2 * coalescingDelay)
		require.ErrorIs(t, f.sendRequest("/0s"), net.ErrClosed)
		require.NoError(t, <-f.served)
	})
}
