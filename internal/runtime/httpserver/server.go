// Package httpserver serves HTTP/1.1 and HTTP/2 to anonymous clients, and bounds what their connections
// hold. The handler bounds what their requests hold.
package httpserver

import (
	"context"
	"crypto/tls"
	"fmt"
	"log"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	// maxConnectionStreams bounds the HTTP/2 streams of one connection, all of which net/http scans after
	// each frame that it writes. A client with more open requests uses further connections.
	maxConnectionStreams = 512
	// maxFrameBytes is the least that HTTP/2 allows. A frame's header alone allocates a buffer of its size.
	maxFrameBytes = 16 << 10
	// encoderTableBytes fits no entry, so a connection keeps no HPACK table of its responses. 0 would select 4 KiB.
	encoderTableBytes = 1
	// headerTimeout bounds a TLS handshake, and the header of a request.
	headerTimeout = 10 * time.Second
)

// Config describes one listener.
type Config struct {
	Handler http.Handler
	// ServesHTTP2 lets a connection have many open requests, which Handler must then bound.
	ServesHTTP2 bool
	// MaxLargeInputs of the MaxConnections connections may exceed maxSmallInputBytes.
	MaxConnections, MaxLargeInputs int
	// CertificateFile and KeyFile enable TLS. A change of the files applies without a restart.
	CertificateFile, KeyFile string
	TrustedProxies           Proxies
	Logger                   *slog.Logger
	// Metrics may be nil.
	Metrics prometheus.Registerer
	// Drain, once it is closed, makes Serve refuse new connections and return when the open requests are answered, within
	// drainTimeout. It does not wait for the requests of EndlessPaths.
	Drain        <-chan struct{}
	EndlessPaths []string
}

// Listen opens a listener for Serve with config.
func Listen(ctx context.Context, address string, config *Config) (net.Listener, error) {
	// The timeouts of the server detect dead clients, and TCP keep-alive would cost 4 system calls per connection.
	tcp, err := (&net.ListenConfig{KeepAlive: -1, Control: limitUnsentBytes}).Listen(context.WithoutCancel(ctx), "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("serve HTTP on %s: %w", address, err)
	}
	// Without TLS, a client with Nagle's algorithm would wait between its first header and body.
	if config.CertificateFile != "" {
		setHandshakeOptions(tcp)
	}
	return tcp, nil
}

// Serve serves on tcp until ctx ends or a drain is complete, and closes it.
func Serve(ctx context.Context, tcp net.Listener, config Config) error {
	if err := serveListener(ctx, tcp, config); err != nil {
		return fmt.Errorf("serve HTTP on %s: %w", tcp.Addr(), err)
	}
	return nil
}

func serveListener(ctx context.Context, tcp net.Listener, config Config) error {
	defer tcp.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	draining := &drainingListener{Listener: tcp, ctx: ctx}
	handler := draining.trackRequests(settleInput(config.TrustedProxies.restoreClientAddress(config.Handler)), config.EndlessPaths)
	server := &http.Server{
		Handler: handler, ConnContext: attachConnection,
		Protocols: new(http.Protocols), ErrorLog: log.New(errorLog{config.Logger}, "", 0), DisableGeneralOptionsHandler: true,
		ReadHeaderTimeout: headerTimeout, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxConnectionStreams, MaxReadFrameSize: maxFrameBytes, MaxReceiveBufferPerConnection: 1 << 20,
			MaxEncoderHeaderTableSize: encoderTableBytes, SendPingTimeout: 30 * time.Second, WriteByteTimeout: 30 * time.Second,
		},
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(config.ServesHTTP2)
	server.Protocols.SetUnencryptedHTTP2(config.ServesHTTP2)
	limited := newLimitedListener(draining, &config)
	var listener net.Listener = limited
	if config.CertificateFile != "" {
		source, err := newCertificateSource(config.CertificateFile, config.KeyFile, config.Logger)
		if err != nil {
			return err
		}
		go source.watchFiles(ctx)
		server.TLSConfig = &tls.Config{GetCertificate: markLastTurn(source.getCertificate), NextProtos: []string{"h2", "http/1.1"}}
		listener = startHandshakeListener(ctx, limited, server.TLSConfig)
	}
	go func() {
		select {
		case <-config.Drain:
			draining.drainRequests(limited.isFirstRequestExpected)
			cancel()
		case <-ctx.Done():
		}
		_ = server.Close() // It fails only for the listener, which may be closed already.
	}()
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

// errorLog passes the lines of net/http to a Logger. Most describe a client's fault, and have the debug
// level so that clients cannot fill the disk.
type errorLog struct{ logger *slog.Logger }

func (l errorLog) Write(line []byte) (int, error) {
	text, level := strings.TrimSpace(string(line)), slog.LevelDebug
	if _, detail, _ := strings.Cut(text, ": "); strings.HasPrefix(detail, "panic serving") || strings.HasPrefix(detail, "Accept error") {
		level = slog.LevelError
	}
	l.logger.Log(context.Background(), level, "HTTP server error", "error", text)
	return len(line), nil
}
