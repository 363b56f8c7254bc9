package transport

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

const testTimeout = 30 * time.Second

var (
	controlSpec = wire.MessageSpec{Type: 1, MaxBytes: kibibyte}
	bulkSpec    = wire.MessageSpec{Type: 2, Bulk: true, MaxBytes: 64 * mebibyte}
	// oversizeSpec exceeds the pendingBytes of an anonymous control lane.
	oversizeSpec = wire.MessageSpec{Type: 4, MaxBytes: 512 * kibibyte}
	// executorSpec is accepted from executors only.
	executorSpec = wire.MessageSpec{Type: 3, MaxBytes: kibibyte}
)

type testMessage struct {
	spec wire.MessageSpec
	data []byte
}

func (m *testMessage) Code(c *wire.Codec)     { c.Bytes(&m.data, m.spec.MaxBytes-10) }
func (m *testMessage) Spec() wire.MessageSpec { return m.spec }

type delivery struct {
	sender  peer.ID
	data    []byte
	release func()
}

type testNode struct {
	*Transport
	inbox chan delivery
	stop  func()
	log   logBuffer
}

type logBuffer struct {
	mutex sync.Mutex
	text  strings.Builder
}

func (l *logBuffer) Write(data []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.text.Write(data)
}

func (l *logBuffer) contains(text string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return strings.Contains(l.text.String(), text)
}

func makeKey(index int) ed25519.PrivateKey {
	seed := [ed25519.SeedSize]byte{byte(index), byte(index >> 8)}
	return ed25519.NewKeyFromSeed(seed[:])
}

func openListener(t testing.TB, address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// makeConfigs returns the configurations of count consensus nodes on loopback.
func makeConfigs(t testing.TB, count int) []Config {
	configs, peers := make([]Config, count), make([]Peer, count)
	for index, id := range peer.ListIDs(peer.Consensus, count) {
		key, listener := makeKey(index), openListener(t, "127.0.0.1:0")
		peers[index] = Peer{id, listener.Addr().String(), [32]byte(key.Public().(ed25519.PublicKey))}
		configs[index] = Config{Self: id, Key: key, Listener: listener, Peers: peers}
	}
	return configs
}

func makeGatewayConfig(peers []Peer, keyIndex int) Config {
	return Config{Self: peer.ID{Role: peer.Gateway}, Key: makeKey(1000 + keyIndex), Peers: peers}
}

func startNode(t testing.TB, config Config) *testNode {
	n := &testNode{inbox: make(chan delivery, 10_000)}
	config.Router, config.Metrics = new(node.Router), prometheus.NewRegistry()
	config.Logger = slog.New(slog.NewTextHandler(&n.log, nil))
	config.Receive = func(sender peer.ID, message node.Message, release func()) {
		n.inbox <- delivery{sender, message.(*testMessage).data, release}
	}
	for spec, senders := range map[wire.MessageSpec][]peer.Role{
		controlSpec: {peer.Consensus, peer.Gateway}, bulkSpec: {peer.Consensus, peer.Gateway}, executorSpec: {peer.Executor},
		oversizeSpec: {peer.Consensus, peer.Gateway},
	} {
		config.Router.Register(node.Route{Spec: spec, Senders: senders, New: func() node.Message { return &testMessage{spec: spec} }})
	}
	ctx, cancel := context.WithCancel(context.Background())
	var err error
	if n.Transport, err = New(ctx, config); err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	running.Go(n.Run)
	n.waitUntilStarted()
	n.stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(n.stop)
	return n
}

// dialLane returns a connection that belongs to no link.
func (n *testNode) dialLane(entry Peer, dialled lane) (*connection, error) {
	return dialProtocol(n.ctx, n.certificate, entry, n.listProtocolNames()[dialled], 0)
}

func (n *testNode) sendText(spec wire.MessageSpec, text string, to peer.ID) {
	n.Send(&testMessage{spec, []byte(text)}, to)
}

func (n *testNode) receive(t testing.TB) delivery {
	t.Helper()
	select {
	case received := <-n.inbox:
		received.release()
		return received
	case <-time.After(testTimeout):
		t.Fatalf("%s received no message in %s", n.config.Self, testTimeout)
		return delivery{}
	}
}

// expectText returns the sender of the next message, which must contain expected.
func (n *testNode) expectText(t testing.TB, expected string) peer.ID {
	t.Helper()
	received := n.receive(t)
	if string(received.data) != expected {
		t.Fatalf("%s received %.40q, expected %.40q", n.config.Self, received.data, expected)
	}
	return received.sender
}

func (n *testNode) countDrops(reason string) int {
	return int(testutil.ToFloat64(n.metrics.drops.WithLabelValues(reason)))
}

func (n *testNode) countConnections() int { return int(testutil.ToFloat64(n.metrics.connections)) }

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

// proxy forwards connections to a test node. After silence, existing connections stay open but
// carry nothing, as when a machine loses power.
type proxy struct {
	address    string
	generation atomic.Int64
}

func startProxy(t *testing.T, target string) *proxy {
	listener := openListener(t, "127.0.0.1:0")
	p := &proxy{address: listener.Addr().String()}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			server, err := net.Dial("tcp", target)
			if err != nil {
				_ = client.Close()
				continue
			}
			context.AfterFunc(t.Context(), func() { _, _ = client.Close(), server.Close() })
			go p.forward(client, server, p.generation.Load())
			go p.forward(server, client, p.generation.Load())
		}
	}()
	return p
}

func (p *proxy) silence() { p.generation.Add(1) }

func (p *proxy) forward(source, destination net.Conn, generation int64) {
	buffer := make([]byte, 4*kibibyte)
	for {
		count, err := source.Read(buffer)
		if p.generation.Load() != generation {
			return
		}
		if _, writeErr := destination.Write(buffer[:count]); err != nil || writeErr != nil {
			_ = destination.Close()
			return
		}
	}
}
