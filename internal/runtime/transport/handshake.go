package transport

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/remint/remint/internal/protocol"
)

var (
	errProtocolMismatch = errors.New("protocol version or chain ID differs")
	errUnexpectedKey    = errors.New("unexpected node key")
)

// makeCertificate returns a self-signed certificate with a random serial number.
func makeCertificate(key ed25519.PrivateKey) (tls.Certificate, error) {
	if len(key) != ed25519.PrivateKeySize {
		return tls.Certificate{}, fmt.Errorf("node key has %d bytes, expected %d", len(key), ed25519.PrivateKeySize)
	}
	template := &x509.Certificate{}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("create certificate: %w", err)
	}
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, nil
}

// listProtocolNames returns the ALPN protocol name of each lane.
func (t *Transport) listProtocolNames() []string {
	names := make([]string, laneCount)
	for index, name := range laneNames {
		names[index] = fmt.Sprintf("remint/%d/%x/%s", protocol.Implemented.PeerProtocol, t.config.ChainID, name)
	}
	return names
}

func makeTLSConfig(certificate tls.Certificate, protocolNames ...string) *tls.Config {
	return &tls.Config{
		MinVersion:       tls.VersionTLS13,
		CurvePreferences: []tls.CurveID{tls.X25519},
		Certificates:     []tls.Certificate{certificate},
		NextProtos:       protocolNames,
		// There is no certificate authority: the handshake proves possession of the certificate's
		// key, which is then compared with the directory.
		InsecureSkipVerify:          true,
		ClientAuth:                  tls.RequireAnyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// makeServerConfig refuses a client of another version or chain with an error that names both.
func (t *Transport) makeServerConfig() *tls.Config {
	expected := append(t.listProtocolNames(), makeQueryProtocolName(t.config.ChainID))
	config := makeTLSConfig(t.certificate, expected...)
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if offered := hello.SupportedProtos; len(offered) != 1 || !slices.Contains(expected, offered[0]) {
			t.logWarning("inbound connection refused", "address", hello.Conn.RemoteAddr(), "error", errProtocolMismatch,
				"offered", fmt.Sprintf("%.200s", strings.Join(offered, ",")), "expected", expected)
		}
		return nil, nil
	}
	return config
}

// dialAddress returns a connection that has no TLS session yet.
func dialAddress(ctx context.Context, address string, extraTimeout time.Duration) (*connection, error) {
	dialer := net.Dialer{Timeout: connectTimeout + extraTimeout, KeepAliveConfig: handshakeKeepAlive, Control: AllowAddressReuse}
	tcp, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return &connection{socket: &socket{TCPConn: tcp.(*net.TCPConn)}, outbound: true}, nil
}

// authenticatePeer completes the handshake of an outbound connection with the ALPN protocol name. It closes c after an error.
func (c *connection) authenticatePeer(ctx context.Context, certificate tls.Certificate, key [32]byte, name string, extraTimeout time.Duration) error {
	err := c.completeHandshake(ctx, tls.Client, makeTLSConfig(certificate, name), extraTimeout)
	if err == nil && c.key != key {
		err = fmt.Errorf("%w %x, expected %x", errUnexpectedKey, c.key, key)
	} else if err != nil && strings.Contains(err.Error(), "no application protocol") {
		// Package tls does not export the type of a received alert.
		err = fmt.Errorf("%w: peer refused %s", errProtocolMismatch, name)
	}
	if err != nil {
		c.close()
	}
	return err
}

// dialProtocol returns an authenticated connection to entry, with the ALPN protocol name.
func dialProtocol(ctx context.Context, certificate tls.Certificate, entry Peer, name string, extraTimeout time.Duration) (*connection, error) {
	c, err := dialAddress(ctx, entry.Address, extraTimeout)
	if err != nil {
		return nil, err
	}
	return c, c.authenticatePeer(ctx, certificate, entry.Key, name, extraTimeout)
}

// handshakeSocket fails a handshake that exceeds maxHandshakeBytes.
type handshakeSocket struct {
	*socket
	readByteCount int
	isComplete    bool
}

func (s *handshakeSocket) Read(buffer []byte) (int, error) {
	if !s.isComplete && s.readByteCount > maxHandshakeBytes {
		return 0, fmt.Errorf("handshake exceeds %d bytes", maxHandshakeBytes)
	}
	count, err := s.socket.Read(buffer)
	s.readByteCount += count
	return count, err
}

// completeHandshake sets the connection's session, key, incarnation, and lane or isQuery. newSession is
// tls.Client or tls.Server. The caller checks the key.
func (c *connection) completeHandshake(
	ctx context.Context, newSession func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config, extraTimeout time.Duration,
) error {
	limited := &handshakeSocket{socket: c.socket}
	c.tls = newSession(limited, config)
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout+extraTimeout)
	defer cancel()
	c.socket.tuneLossRecovery()
	err := c.socket.setAcknowledgementTimeout(acknowledgementTimeouts[controlLane] + extraTimeout)
	if err = cmp.Or(err, c.tls.HandshakeContext(ctx), c.socket.SetKeepAliveConfig(idleKeepAlive)); err != nil {
		return err
	}
	limited.isComplete = true
	state := c.tls.ConnectionState()
	if !slices.Contains(config.NextProtos, state.NegotiatedProtocol) {
		return fmt.Errorf("%w: negotiated %q", errProtocolMismatch, state.NegotiatedProtocol)
	}
	certificate := state.PeerCertificates[0]
	key, isEd25519 := certificate.PublicKey.(ed25519.PublicKey)
	if !isEd25519 {
		return fmt.Errorf("%w of type %T, expected Ed25519", errUnexpectedKey, certificate.PublicKey)
	}
	c.key, c.incarnation, c.establishedAt = [32]byte(key), certificate.SerialNumber.Uint64(), time.Now()
	laneIndex := slices.Index(laneNames[:], path.Base(state.NegotiatedProtocol))
	if c.isQuery = laneIndex < 0; c.isQuery {
		return c.socket.setAcknowledgementTimeout(0)
	}
	c.lane = lane(laneIndex)
	return c.socket.setAcknowledgementTimeout(acknowledgementTimeouts[c.lane] + extraTimeout)
}
