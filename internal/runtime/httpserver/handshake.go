package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/protocol/peer"
)

// readAheadBytes fits a browser's ClientHello, which package tls reads in two parts.
const readAheadBytes = 2304

var readAheadPool = sync.Pool{New: func() any { return new([readAheadBytes]byte) }}

// handshakeListener returns connections whose TLS handshake has ended. net/http reports a failed one.
//
// Each handshake has its own goroutine, so that its large stack does not last as long as the connection.
// Handshakes take turns behind all other work of the process, so that a burst cannot delay the ledger.
// A connection that finds the queue full is closed before its key exchange.
type handshakeListener struct {
	net.Listener
	ctx     context.Context
	config  *tls.Config
	slots   *computeSlots
	results chan acceptResult
	refused prometheus.Counter
}

type acceptResult struct {
	connection net.Conn
	err        error
}

// startHandshakeListener accepts from inner until ctx ends.
func startHandshakeListener(ctx context.Context, inner *limitedListener, config *tls.Config) *handshakeListener {
	l := &handshakeListener{
		Listener: inner, ctx: ctx, config: config, refused: inner.refused,
		slots: newComputeSlots(runtime.GOMAXPROCS(0)), results: make(chan acceptResult),
	}
	go l.acceptConnections()
	return l
}

// Accept implements net.Listener.
func (l *handshakeListener) Accept() (net.Conn, error) {
	select {
	case result := <-l.results:
		return result.connection, result.err
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *handshakeListener) acceptConnections() {
	for {
		accepted, err := l.Listener.Accept()
		if err == nil {
			go l.runHandshake(accepted)
		} else if !l.deliverResult(acceptResult{err: err}) || errors.Is(err, net.ErrClosed) {
			return
		}
	}
}

func (l *handshakeListener) runHandshake(accepted net.Conn) {
	ctx, cancel := context.WithTimeout(l.ctx, headerTimeout)
	defer cancel()
	turn := l.slots.newTurn(ctx, peer.ParseAddress(accepted.RemoteAddr().String()))
	scheduled := &scheduledConnection{Conn: accepted, turn: turn, coalescer: coalescingWriter{socket: accepted}}
	encrypted := tls.Server(scheduled, l.config)
	err := encrypted.HandshakeContext(ctx) // The next call, by net/http, returns the same error.
	if turn.releaseSlots(); errors.Is(err, errQueueFull) {
		l.refused.Inc()
		_ = accepted.Close()
		return
	}
	scheduled.isHTTP2 = encrypted.ConnectionState().NegotiatedProtocol == "h2"
	if scheduled.turn = nil; !l.deliverResult(acceptResult{connection: encrypted}) {
		_ = accepted.Close()
	}
}

func (l *handshakeListener) deliverResult(result acceptResult) bool {
	select {
	case l.results <- result:
		return true
	case <-l.ctx.Done():
		return false
	}
}

// scheduledConnection holds the slots of turn from the end of a socket read to the next socket read or write,
// so never while it waits for the client. turn is nil after the handshake.
type scheduledConnection struct {
	net.Conn
	turn *computeTurn
	// isLastTurn is set in the turn that signs. The rest of the handshake does not queue behind new ones.
	isLastTurn bool
	// readAhead is from readAheadPool, and unread is the part of it that Read has not returned yet.
	readAhead *[readAheadBytes]byte
	unread    []byte
	// isHTTP2 is set after the handshake, and sends the writes through coalescer.
	isHTTP2   bool
	coalescer coalescingWriter
}

type certificateGetter = func(*tls.ClientHelloInfo) (*tls.Certificate, error)

// markLastTurn wraps next, which package tls calls in the turn that signs, to set isLastTurn.
func markLastTurn(next certificateGetter) certificateGetter {
	return func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		hello.Conn.(*scheduledConnection).isLastTurn = true
		return next(hello)
	}
}

// Read implements net.Conn.
func (c *scheduledConnection) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		if c.turn == nil {
			return c.readAfterHandshake(buffer)
		}
		if err := c.readHandshakeInput(); err != nil {
			return 0, err
		}
	}
	byteCount := copy(buffer, c.unread)
	c.unread = c.unread[byteCount:]
	return byteCount, nil
}

// readAfterHandshake reads from the socket. A failure ends an HTTP/2 connection, so it also stops the writes:
// the closing alert would cost a system call, and a SIGPIPE or a reset.
func (c *scheduledConnection) readAfterHandshake(buffer []byte) (int, error) {
	if c.readAhead != nil {
		readAheadPool.Put(c.readAhead)
		c.readAhead, c.unread = nil, nil
	}
	byteCount, err := c.Conn.Read(buffer)
	if err != nil && c.isHTTP2 {
		c.coalescer.rejectWrites(err)
	}
	return byteCount, err
}

// readHandshakeInput fills unread, and waits for the turn to process it.
func (c *scheduledConnection) readHandshakeInput() error {
	if c.turn.releaseSlots(); c.readAhead == nil {
		c.readAhead = readAheadPool.Get().(*[readAheadBytes]byte)
	}
	byteCount, err := c.Conn.Read(c.readAhead[:])
	if err == nil && !c.isLastTurn {
		err = c.turn.acquireSlots()
	}
	if err == nil {
		c.unread = c.readAhead[:byteCount]
	}
	return err
}

// Write implements net.Conn.
func (c *scheduledConnection) Write(data []byte) (int, error) {
	if c.isHTTP2 {
		return c.coalescer.Write(data)
	}
	if c.turn != nil {
		c.turn.releaseSlots()
	}
	return c.Conn.Write(data)
}

// Close implements net.Conn.
func (c *scheduledConnection) Close() error {
	c.coalescer.flushBeforeClose()
	return c.Conn.Close()
}
