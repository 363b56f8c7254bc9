package httpserver

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync"
)

// maxSmallInputBytes fits a TLS ClientHello, or a browser's header and a few transactions.
const maxSmallInputBytes = 4 << 10

// connection bounds the memory that package tls and net/http hold before a handler runs: an unfinished
// handshake or header, and answers to HTTP/2 control frames that the client does not read. Each can
// reach 20 times the bytes received. A connection whose unanswered input exceeds maxSmallInputBytes
// therefore needs a second, scarcer slot.
type connection struct {
	net.Conn
	listener    *limitedListener
	releaseSlot func()
	isTrusted   bool
	// firstUse removes the connection from the listener's unusedCount.
	firstUse sync.Once

	mutex sync.Mutex
	// inputBytes is the bytes read less those written, since the last complete response.
	inputBytes int
	// isHandlerReading is set while all input is the body of an HTTP/1.1 request, which the handler bounds.
	isHandlerReading bool
	isClosed         bool
	// releaseLargeInput is nil unless the connection holds that slot.
	releaseLargeInput func()
}

// Read implements net.Conn.
func (c *connection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if !c.addInput(byteCount) {
		c.listener.refused.Inc()
		_ = c.Close()
		return 0, net.ErrClosed
	}
	return byteCount, err
}

// Write implements net.Conn.
func (c *connection) Write(data []byte) (int, error) {
	byteCount, err := c.Conn.Write(data)
	c.addInput(-byteCount)
	return byteCount, err
}

// CloseWrite lets net/http deliver an error response although the request is not fully read.
func (c *connection) CloseWrite() error { return c.Conn.(*net.TCPConn).CloseWrite() }

// Close implements net.Conn.
func (c *connection) Close() error {
	c.mutex.Lock()
	c.isClosed = true
	c.setInput(0)
	c.mutex.Unlock()
	c.markUsed()
	defer c.releaseSlot()
	return c.Conn.Close()
}

func (c *connection) markUsed() { c.firstUse.Do(func() { c.listener.unusedCount.Add(-1) }) }

// addInput changes inputBytes by byteCount, and reports whether the connection may continue.
func (c *connection) addInput(byteCount int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isTrusted || c.isHandlerReading || c.isClosed || c.setInput(max(c.inputBytes+byteCount, 0))
}

// setInput requires the mutex.
func (c *connection) setInput(byteCount int) (admitted bool) {
	c.inputBytes, admitted = byteCount, true
	if isLarge := byteCount > maxSmallInputBytes; isLarge && c.releaseLargeInput == nil {
		c.releaseLargeInput, admitted = c.listener.largeInputs.AcquireSlot(c.Conn, false)
	} else if !isLarge && c.releaseLargeInput != nil {
		c.releaseLargeInput()
		c.releaseLargeInput = nil
	}
	return admitted
}

func (c *connection) resetInput(isHandlerReading bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isHandlerReading = isHandlerReading
	c.setInput(0)
}

// settlingBody deducts from its connection's input the bytes that the handler has read, and bounds itself.
type settlingBody struct {
	io.ReadCloser
	connection *connection
}

func (b settlingBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	b.connection.addInput(-byteCount)
	return byteCount, err
}

type connectionKey struct{}

func attachConnection(ctx context.Context, accepted net.Conn) context.Context {
	if encrypted, isTLS := accepted.(*tls.Conn); isTLS {
		accepted = encrypted.NetConn().(*scheduledConnection).Conn
	}
	return context.WithValue(ctx, connectionKey{}, accepted)
}

// CloseClientConnection closes the connection of the request with ctx, unless it is that of a trusted proxy, which other
// clients share.
func CloseClientConnection(ctx context.Context) {
	if c, isServed := ctx.Value(connectionKey{}).(*connection); isServed && !c.isTrusted {
		_ = c.Close() // It fails only if the socket is closed.
	}
}

// settleInput tells the connection of each request which input next has taken over.
func settleInput(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		c := request.Context().Value(connectionKey{}).(*connection)
		if c.markUsed(); request.ProtoMajor == 1 {
			c.resetInput(true)
		} else {
			request.Body = settlingBody{request.Body, c}
		}
		// An HTTP/2 stream that the client has reset ends although earlier frames are still queued.
		if next.ServeHTTP(writer, request); request.ProtoMajor == 1 || request.Context().Err() == nil {
			c.resetInput(false)
		}
	})
}
