package transport

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/resources"
)

// dialFrom connects to listener from the loopback address with index sourceIndex, in 127.1.0.0/16.
func dialFrom(t *testing.T, sourceIndex int, listener net.Listener) net.Conn {
	t.Helper()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, byte(sourceIndex>>8), byte(sourceIndex))}}
	connection, err := dialer.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	return connection
}

func expectClosed(t *testing.T, connection net.Conn) {
	t.Helper()
	if _, err := io.Copy(io.Discard, connection); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the connection from %s is open, expected the server to close it", connection.LocalAddr())
	}
}

// runHandshake authenticates connection as the gateway with keyIndex, on the control lane.
func runHandshake(t *testing.T, server *testNode, connection net.Conn, keyIndex int) error {
	certificate, err := makeCertificate(makeKey(2000 + keyIndex))
	require.NoError(t, err)
	config := makeTLSConfig(server.certificate, server.listProtocolNames()[controlLane])
	config.Certificates = []tls.Certificate{certificate}
	return tls.Client(connection, config).Handshake()
}

var maxHandshakes, maxAnonymousConnections = resources.GetDescriptorLimit().CountPeerHandshakes(), resources.GetDescriptorLimit().CountAnonymousPeers()

func TestEightAddressesDoNotExcludeAGateway(t *testing.T) {
	config := makeConfigs(t, 1)[0]
	config.AllowAnonymous = true
	server := startNode(t, config)
	for index := range maxAnonymousConnections {
		require.NoError(t, runHandshake(t, server, dialFrom(t, index%8, config.Listener), index))
	}
	waitUntil(t, "all gateway slots are taken", func() bool { return server.countConnections() == maxAnonymousConnections })

	gateway := startNode(t, makeGatewayConfig(config.Peers, 0))
	gateway.sendText(controlSpec, "request", firstID)
	id := server.expectText(t, "request")
	if address := server.GetLink(id).Address.String(); address != "127.0.0.1" {
		t.Errorf("Address=%s, expected 127.0.0.1", address)
	}
	server.sendText(bulkSpec, "reply", id)
	gateway.expectText(t, "reply")
	for index := range 8 {
		connection := dialFrom(t, index, config.Listener)
		require.NoError(t, runHandshake(t, server, connection, maxAnonymousConnections+index))
		expectClosed(t, connection)
	}
	waitUntil(t, "the evicted connections have ended", func() bool { return server.countConnections() == maxAnonymousConnections })
	server.sendText(controlSpec, "still connected", id)
	gateway.expectText(t, "still connected")
}

// fillHandshakeSlots opens maxHandshakes idle connections from addressCount addresses, and returns once
// the listener refuses another.
func fillHandshakeSlots(t *testing.T, listener net.Listener, addressCount int) {
	for index := range maxHandshakes {
		dialFrom(t, index%addressCount, listener)
	}
	expectClosed(t, dialFrom(t, 0, listener))
}

func TestFourAddressesDoNotExcludeAHandshake(t *testing.T) {
	config := makeConfigs(t, 1)[0]
	server := startNode(t, config)
	fillHandshakeSlots(t, config.Listener, 4)
	require.NoError(t, runHandshake(t, server, dialFrom(t, 4, config.Listener), 0))
}

func TestRegisteredAddressesKeepHandshakeSlots(t *testing.T) {
	config := makeConfigs(t, 1)[0]
	server := startNode(t, config)
	require.NoError(t, server.UpdatePeers([]Peer{{ID: peer.ID{Role: peer.Verifier}, Address: "127.1.255.1:1", Key: [32]byte{1}}}))
	fillHandshakeSlots(t, config.Listener, maxHandshakes)
	require.NoError(t, runHandshake(t, server, dialFrom(t, 255<<8+1, config.Listener), 0))
}

func TestOversizedHandshakeIsRefused(t *testing.T) {
	config := makeConfigs(t, 1)[0]
	config.AllowAnonymous = true
	server := startNode(t, config)
	certificate, err := makeCertificate(makeKey(2000))
	require.NoError(t, err)
	for range 512 {
		certificate.Certificate = append(certificate.Certificate, certificate.Certificate[0])
	}
	clientConfig := makeTLSConfig(server.certificate, server.listProtocolNames()[controlLane])
	clientConfig.Certificates = []tls.Certificate{certificate}
	expectClosed(t, tls.Client(dialFrom(t, 1, config.Listener), clientConfig))
}

func TestAnonymousPeersShareTheSlotsForOversizeMessages(t *testing.T) {
	configs := makeConfigs(t, 2)
	configs[0].AllowAnonymous = true
	server, member := startNode(t, configs[0]), startNode(t, configs[1])
	oversize := strings.Repeat("x", anonymousLimits[controlLane].pendingBytes)
	var gateways []*testNode
	for index := range maxOversizeMessages + 1 {
		gateways = append(gateways, startNode(t, makeGatewayConfig(configs[0].Peers, index)))
		gateways[index].sendText(oversizeSpec, oversize, firstID)
	}
	waitUntil(t, "every message has arrived", func() bool { return len(server.inbox)+server.countDrops(dropNoSlot) == len(gateways) })
	require.Len(t, server.inbox, maxOversizeMessages)

	member.sendText(oversizeSpec, oversize, firstID)
	gateways[0].sendText(bulkSpec, oversize, firstID)
	waitUntil(t, "the messages without a slot have arrived", func() bool { return len(server.inbox) == maxOversizeMessages+2 })
	for range maxOversizeMessages + 2 {
		server.expectText(t, oversize)
	}
	gateways[0].sendText(oversizeSpec, oversize, firstID)
	server.expectText(t, oversize)
}
