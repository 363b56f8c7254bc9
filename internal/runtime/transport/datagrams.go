package transport

import (
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A datagram has the connection's token, the stream offset and the bytes. One without bytes is a greeting.
	datagramHeaderBytes = 16
	// maxDatagramBytes fits the least MTU of IPv6.
	maxDatagramBytes = 1232
	maxSegmentBytes  = maxDatagramBytes - datagramHeaderBytes

	// Datagrams have no congestion control, so a node's rates are bounded: it sends at most 20 Mbit/s.
	maxSentDatagramsPerSecond     = 2000
	maxReceivedDatagramsPerSecond = 20_000
	firstGreetingDelay            = 100 * time.Millisecond

	tokenLabel = "EXPORTER-remint-datagram-token"
)

// token identifies a connection in datagrams. Both ends derive it from the TLS session. Whoever reads it on
// the path can end the connection, as with a TCP reset, but not alter it: the bytes are TLS records.
type token uint64

// datagramPath sends a copy of what is written to some connections over UDP, so that a message is late
// only if both paths lose it. TCP alone remains sufficient. See journal/packet-loss.md.
type datagramPath struct {
	transport *Transport
	sendRate  *rate.Limiter
	// openSocket returns nil if that has failed. Only attachConnection calls it.
	openSocket func() *net.UDPConn

	mutex       sync.RWMutex
	connections map[token]*connection
}

func newDatagramPath(t *Transport) *datagramPath {
	p := &datagramPath{
		transport:   t,
		sendRate:    rate.NewLimiter(maxSentDatagramsPerSecond, maxSentDatagramsPerSecond/2),
		connections: map[token]*connection{},
	}
	p.openSocket = sync.OnceValue(p.startListening)
	return p
}

// startListening opens a socket with the address of the node's listener, or any port if it has none.
func (p *datagramPath) startListening() *net.UDPConn {
	t := p.transport
	var address *net.UDPAddr
	if t.config.Listener != nil {
		address = net.UDPAddrFromAddrPort(getAddressAndPort(t.config.Listener.Addr()))
	}
	socket, err := net.ListenUDP("udp", address)
	if err != nil {
		t.config.Logger.Warn("using only TCP, on which a lost packet delays messages by a round trip", "error", err)
		return nil
	}
	_ = socket.SetReadBuffer(mebibyte) // A smaller buffer loses only copies.
	context.AfterFunc(t.ctx, func() { _ = socket.Close() })
	t.goroutines.Go(func() { p.readDatagrams(socket) })
	return socket
}

func getAddressAndPort(address net.Addr) netip.AddrPort {
	return unmapAddress(address.(*net.TCPAddr).AddrPort())
}

func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}

// attachConnection accepts copies for c until ctx ends.
func (p *datagramPath) attachConnection(ctx context.Context, c *connection) {
	state := c.tls.ConnectionState()
	material, err := state.ExportKeyingMaterial(tokenLabel, nil, 8)
	socket := p.openSocket()
	if err != nil || socket == nil {
		return
	}
	key := token(binary.BigEndian.Uint64(material))
	p.mutex.Lock()
	p.connections[key] = c
	p.mutex.Unlock()
	context.AfterFunc(ctx, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.connections, key)
	})
	if c.outbound {
		greeter := &copier{path: p, socket: socket, token: key, address: getAddressAndPort(c.socket.RemoteAddr())}
		greeter.repeatGreeting(ctx, c, firstGreetingDelay)
	}
}

func (p *datagramPath) readDatagrams(socket *net.UDPConn) {
	ctx, buffer := p.transport.ctx, make([]byte, maxDatagramBytes)
	receiveRate := rate.NewLimiter(maxReceivedDatagramsPerSecond, maxReceivedDatagramsPerSecond/10)
	for receiveRate.Wait(ctx) == nil {
		count, source, err := socket.ReadFromUDPAddrPort(buffer)
		if err == nil {
			p.handleDatagram(socket, buffer[:count], unmapAddress(source))
		}
	}
}

func (p *datagramPath) handleDatagram(socket *net.UDPConn, datagram []byte, source netip.AddrPort) {
	if len(datagram) < datagramHeaderBytes {
		return
	}
	key := token(binary.BigEndian.Uint64(datagram))
	received := segment{binary.BigEndian.Uint64(datagram[8:]), datagram[datagramHeaderBytes:]}
	p.mutex.RLock()
	c := p.connections[key]
	p.mutex.RUnlock()
	if c == nil {
		return
	}
	if len(received.data) > 0 {
		c.socket.addCopy(received)
		return
	}
	// Datagrams go only to the host that completed the handshake. A dialer's port may be translated.
	address := getAddressAndPort(c.socket.RemoteAddr())
	if !c.outbound {
		address = netip.AddrPortFrom(address.Addr(), source.Port())
	}
	answering := &copier{path: p, socket: socket, token: key, address: address}
	c.socket.copier.Store(answering)
	if !c.outbound {
		answering.sendDatagrams(segment{})
	}
}

// copier sends the datagrams of one connection.
type copier struct {
	path    *datagramPath
	socket  *net.UDPConn
	token   token
	address netip.AddrPort
}

// repeatGreeting greets the peer of c after delay, and then at doubling intervals until it has answered.
func (s *copier) repeatGreeting(ctx context.Context, c *connection, delay time.Duration) {
	time.AfterFunc(delay, func() {
		if ctx.Err() == nil && c.socket.copier.Load() == nil {
			s.sendDatagrams(segment{})
			s.repeatGreeting(ctx, c, 2*delay)
		}
	})
}

// sendCopy omits what exceeds the peer's buffer or the node's rate.
func (s *copier) sendCopy(written segment) {
	if len(written.data) > 0 && len(written.data) <= maxBufferedCopies*maxSegmentBytes {
		s.sendDatagrams(written)
	}
}

func (s *copier) sendDatagrams(whole segment) {
	count, metrics := max((len(whole.data)+maxSegmentBytes-1)/maxSegmentBytes, 1), s.path.transport.metrics
	if !s.path.sendRate.AllowN(time.Now(), count) {
		metrics.omittedDatagrams.Add(float64(count))
		return
	}
	metrics.sentDatagrams.Add(float64(count))
	var buffer [maxDatagramBytes]byte
	binary.BigEndian.PutUint64(buffer[:], uint64(s.token))
	for index := range count {
		start := index * maxSegmentBytes
		binary.BigEndian.PutUint64(buffer[8:], whole.offset+uint64(start))
		size := datagramHeaderBytes + copy(buffer[datagramHeaderBytes:], whole.data[start:])
		_, _ = s.socket.WriteToUDPAddrPort(buffer[:size], s.address) // TCP delivers what fails here.
	}
}
