package load

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
)

// singleUseClient opens a connection for each request, and closes it with the response body. Unlike
// http.Transport, it starts no goroutine, and sends a request in one packet.
type singleUseClient struct{ tlsConfig *tls.Config }

// Do implements connect.HTTPClient.
func (c singleUseClient) Do(request *http.Request) (*http.Response, error) {
	defer request.Body.Close()
	ctx, url := request.Context(), request.URL
	tcp, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", net.JoinHostPort(url.Hostname(), cmp.Or(url.Port(), url.Scheme)))
	if err != nil {
		return nil, err
	}
	// The socket closes with a reset. TIME_WAIT would hold each of the 28,000 ephemeral ports for 60 s,
	// which allows 470 connections per second to one gateway.
	_ = tcp.(*net.TCPConn).SetLinger(0) // It fails only if the socket is already reset.
	socket := &playerSocket{Conn: tcp, stopWatchingContext: context.AfterFunc(ctx, func() { _ = tcp.Close() })}
	response, err := c.sendRequest(socket, request)
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	response.Body = struct {
		io.Reader
		io.Closer
	}{response.Body, socket}
	return response, nil
}

func (c singleUseClient) sendRequest(socket net.Conn, request *http.Request) (*http.Response, error) {
	if request.URL.Scheme == "https" {
		config := c.tlsConfig.Clone()
		config.ServerName = request.URL.Hostname()
		encrypted := tls.Client(socket, config)
		if err := encrypted.Handshake(); err != nil {
			return nil, err
		}
		if socket = encrypted; encrypted.ConnectionState().NegotiatedProtocol == "h2" {
			return sendHTTP2Request(socket, request)
		}
	}
	if err := request.Write(socket); err != nil {
		return nil, err
	}
	return http.ReadResponse(bufio.NewReader(socket), request)
}

// playerSocket buffers what is written until the next Read.
type playerSocket struct {
	net.Conn
	unsent              []byte
	stopWatchingContext func() bool
}

// Write implements net.Conn.
func (s *playerSocket) Write(data []byte) (int, error) {
	s.unsent = append(s.unsent, data...)
	return len(data), nil
}

// Read implements net.Conn.
func (s *playerSocket) Read(buffer []byte) (int, error) {
	if len(s.unsent) > 0 {
		// The read returns what the server sent before a failure, and then fails too.
		_, _ = s.Conn.Write(s.unsent)
		s.unsent = s.unsent[:0]
	}
	return s.Conn.Read(buffer)
}

// Close implements net.Conn.
func (s *playerSocket) Close() error {
	s.stopWatchingContext()
	return s.Conn.Close()
}
