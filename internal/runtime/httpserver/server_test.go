package httpserver

import (
	"bufio"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// closeTimeout is below ReadHeaderTimeout, so that only a limit can close a connection within it.
const closeTimeout = 8 * time.Second

func startServer(t *testing.T, config Config) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	serveUntilCleanup(t, listener, config)
	return listener.Addr().String()
}

// serveUntilCleanup serves config until the end of the test, by default with a handler that reads the body.
func serveUntilCleanup(t *testing.T, listener net.Listener, config Config) {
	if config.Logger = slog.New(slog.DiscardHandler); config.Handler == nil {
		config.Handler = http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { _, _ = io.Copy(io.Discard, request.Body) })
	}
	served := make(chan error, 1)
	go func() { served <- serveListener(t.Context(), listener, config) }()
	t.Cleanup(func() { require.NoError(t, <-served) })
}

// dialFrom connects from 127.1.0.sourceIndex and sends text.
func dialFrom(t *testing.T, sourceIndex byte, address, text string) net.Conn {
	t.Helper()
	socket, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, 0, sourceIndex)}}).Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	_, err = io.WriteString(socket, text)
	require.NoError(t, errors.Join(err, socket.SetDeadline(time.Now().Add(closeTimeout))))
	return socket
}

func isClosedByServer(socket net.Conn) bool {
	_, err := io.Copy(io.Discard, socket)
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

func expectResponse(t *testing.T, socket net.Conn) {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(socket), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
}

func TestAddressesShareTheConnections(t *testing.T) {
	address := startServer(t, Config{MaxConnections: 2})
	oldest := dialFrom(t, 1, address, "")
	dialFrom(t, 1, address, "")
	if !isClosedByServer(dialFrom(t, 1, address, "")) {
		t.Error("a third connection was admitted with MaxConnections=2")
	}
	if expectResponse(t, dialFrom(t, 2, address, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")); !isClosedByServer(oldest) {
		t.Error("the oldest connection of the other address was not evicted")
	}
}

func TestUnfinishedLargeHeadersAreLimitedAndShared(t *testing.T) {
	const maxLargeInputs, connectionCount = 2, 8
	address := startServer(t, Config{MaxConnections: 100, MaxLargeInputs: maxLargeInputs})
	header, closed := "GET / HTTP/1.1\r\nHost: a\r\n"+strings.Repeat("A: b\r\n", maxSmallInputBytes/4), make(chan bool, connectionCount)
	for range connectionCount {
		socket := dialFrom(t, 1, address, header)
		go func() { closed <- isClosedByServer(socket) }()
	}
	for range connectionCount - maxLargeInputs {
		if !<-closed {
			t.Fatalf("more than MaxLargeInputs=%d connections stayed open", maxLargeInputs)
		}
	}
	expectResponse(t, dialFrom(t, 1, address, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 65536\r\n\r\n"+strings.Repeat("x", 65536)))
	expectResponse(t, dialFrom(t, 2, address, header+"\r\n"))
}

func TestStreamsBeyondTheLimitUseFurtherConnections(t *testing.T) {
	const connectionCount = 3
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// The bodies of a connection exceed maxSmallInputBytes, but need no second slot once they are read.
		_, _ = io.Copy(io.Discard, request.Body)
		writer.Header().Set("Remote-Address", request.RemoteAddr)
		_, _ = writer.Write(make([]byte, 50))
		writer.(http.Flusher).Flush()
		<-request.Context().Done()
	})
	address := startServer(t, Config{Handler: handler, ServesHTTP2: true, MaxConnections: 100, MaxLargeInputs: 1})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	client := &http.Transport{Protocols: new(http.Protocols)}
	client.Protocols.SetUnencryptedHTTP2(true)
	streamCounts := map[string]int{}
	for range connectionCount * maxConnectionStreams {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address, strings.NewReader(strings.Repeat("x", 100)))
		require.NoError(t, err)
		response, err := client.RoundTrip(request)
		require.NoError(t, err)
		defer response.Body.Close()
		streamCounts[response.Header.Get("Remote-Address")]++
	}
	if len(streamCounts) != connectionCount {
		t.Fatalf("streamCounts=%v, expected %d connections with %d streams each", streamCounts, connectionCount, maxConnectionStreams)
	}
}

func TestOnlyServerFaultsAreLoggedByDefault(t *testing.T) {
	for line, expected := range map[string]bool{
		"http: TLS handshake error from 192.0.2.1:1: panic serving": false, "http2: panic serving 192.0.2.1:1: x": true, "http: Accept error: x": true,
	} {
		var output strings.Builder
		_, err := errorLog{slog.New(slog.NewJSONHandler(&output, nil))}.Write([]byte(line))
		if err != nil || (output.Len() > 0) != expected {
			t.Errorf("line %q gave %q and error %v, expected output=%t", line, &output, err, expected)
		}
	}
}
