package transport

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
)

func treatPeersAsDistant(t *Transport) { t.distantRoundTrip = 0 }

// forwardDatagrams relays UDP between target and its one client, on the proxy's port.
func (p *proxy) forwardDatagrams(t *testing.T, target string) {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(p.address)))
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	go func() {
		server, client, buffer := netip.MustParseAddrPort(target), netip.AddrPort{}, make([]byte, maxDatagramBytes)
		for {
			count, source, err := socket.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			destination := client
			if source != server {
				client, destination = source, server
			}
			_, _ = socket.WriteToUDPAddrPort(buffer[:count], destination)
		}
	}()
}

func (n *testNode) isCopying() bool {
	n.datagrams.mutex.RLock()
	defer n.datagrams.mutex.RUnlock()
	for _, c := range n.datagrams.connections {
		if c.socket.copier.Load() != nil {
			return true
		}
	}
	return false
}

// startProxiedPair returns two distant nodes with an open bulk lane through a proxy.
func startProxiedPair(t *testing.T, forwardsDatagrams bool) (first, second *testNode, route *proxy) {
	configs := makeConfigs(t, 2)
	address := configs[0].Peers[1].Address
	route = startProxy(t, address)
	if forwardsDatagrams {
		route.forwardDatagrams(t, address)
	}
	configs[0].Peers[1].Address = route.address
	first, second = startNode(t, configs[0], treatPeersAsDistant), startNode(t, configs[1], treatPeersAsDistant)
	first.sendText(bulkSpec, "open", secondID)
	second.expectText(t, "open")
	return first, second, route
}

func TestCopiesCarryMessagesWhileTCPStalls(t *testing.T) {
	t.Parallel()
	first, second, route := startProxiedPair(t, true)
	waitUntil(t, "both nodes send copies", func() bool { return first.isCopying() && second.isCopying() })
	func() {
		route.gate.Lock()
		defer route.gate.Unlock()
		for _, size := range []int{1, maxSegmentBytes, 2 * tlsRecordBytes} {
			text := strings.Repeat("x", size)
			first.sendText(bulkSpec, text, secondID)
			second.expectText(t, text)
			second.sendText(bulkSpec, text, firstID)
			first.expectText(t, text)
		}
	}()
	// Only TCP carries a message of this size, and it first delivers the bytes that were copied.
	uncopied := strings.Repeat("y", mebibyte)
	first.sendText(bulkSpec, uncopied, secondID)
	second.expectText(t, uncopied)
	second.stop()
	waitUntil(t, "the closed connection is forgotten", func() bool { return !first.isCopying() })
}

func TestBlockedUDPCostsOnlyGreetings(t *testing.T) {
	t.Parallel()
	first, second, _ := startProxiedPair(t, false)
	waitUntil(t, "the greeting is repeated", func() bool {
		return testutil.ToFloat64(first.metrics.sentDatagrams) >= 2
	})
	first.sendText(bulkSpec, "over TCP", secondID)
	second.expectText(t, "over TCP")
	require.False(t, first.isCopying() || second.isCopying())
}

func TestNearPeersGetNoCopies(t *testing.T) {
	t.Parallel()
	first, second := startPair(t)
	first.sendText(bulkSpec, "request", secondID)
	second.expectText(t, "request")
	require.Empty(t, second.datagrams.connections)
}

func openStream(t testing.TB) (reader *stream, writer net.Conn) {
	listener := openListener(t, "127.0.0.1:0")
	writer, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = writer.Close(), accepted.Close() })
	return &stream{TCPConn: accepted.(*net.TCPConn)}, writer
}

func TestStreamReturnsEachByteOnceFromEitherPath(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			expected, random := make([]byte, 200*kibibyte), rand.New(rand.NewPCG(seed, 0))
			_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(expected)
			reader, writer := openStream(t)
			go func() {
				defer writer.Close()
				// The copies overlap, repeat, leave gaps, and come both before and after TCP's bytes.
				for offset := 0; offset < len(expected); {
					for range random.IntN(4) {
						start := min(max(offset+random.IntN(2*maxSegmentBytes)-maxSegmentBytes, 0), len(expected))
						end := min(start+maxSegmentBytes, len(expected))
						reader.addCopy(segment{uint64(start), expected[start:end]})
					}
					count, _ := writer.Write(expected[offset:min(offset+1+random.IntN(maxSegmentBytes), len(expected))])
					offset += max(count, 1)
				}
			}()
			actual, err := io.ReadAll(reader)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, actual),
				"read %d bytes that differ from the %d written", len(actual), len(expected))
		})
	}
}

func FuzzDatagram(f *testing.F) {
	for _, offset := range []uint64{0, 1, math.MaxUint64} {
		f.Add(append(binary.BigEndian.AppendUint64(make([]byte, 8), offset), "data"...))
	}
	f.Add([]byte{0})
	reader, _ := openStream(f)
	f.Fuzz(func(t *testing.T, datagram []byte) {
		c := &connection{socket: newSocket(reader.TCPConn), outbound: true}
		path := &datagramPath{connections: map[token]*connection{0: c}}
		for range maxBufferedCopies + 1 {
			path.handleDatagram(nil, datagram, netip.AddrPort{})
		}
		require.LessOrEqual(t, len(c.socket.copies), maxBufferedCopies)
		buffer := make([]byte, len(datagram))
		count := c.socket.readCopy(buffer)
		require.True(t, bytes.HasSuffix(datagram, buffer[:count]))
	})
}
