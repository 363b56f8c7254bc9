package transport

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"

	"github.com/remint/remint/internal/peer"
)

func (t *Transport) acceptConnections() {
	config := t.makeServerConfig()
	handshakes := newAddressLimiter(maxHandshakes, maxHandshakesPerAddress)
	anonymous := newAddressLimiter(maxAnonymousConnections, maxAnonymousConnectionsPerAddress)
	for {
		tcp, err := t.config.Listener.Accept()
		if err != nil {
			if !t.sleep(minDialBackoff) {
				return
			}
			t.logWarning("accept failed", "error", err)
			continue
		}
		c := &connection{socket: &socket{TCPConn: tcp.(*net.TCPConn)}}
		address := tcp.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
		if !handshakes.acquire(address) {
			c.close()
			continue
		}
		t.goroutines.Go(func() {
			defer handshakes.release(address)
			// A failure leaves the listener's own keep-alive period in effect.
			_ = c.socket.SetKeepAlivePeriod(keepAliveInterval)
			c.tls = tls.Server(c.socket, config)
			if err := t.completeHandshake(c); err != nil {
				c.close()
				t.config.Logger.Debug("inbound handshake failed", "address", address, "error", err)
			} else if err := t.admitConnection(c, address, anonymous); err != nil {
				c.close()
				t.logWarning("inbound connection refused", "address", address, "error", err)
			}
		})
	}
}

// admitConnection gives an authenticated inbound connection to the remote that its key identifies.
func (t *Transport) admitConnection(c *connection, address netip.Addr, anonymous *addressLimiter) error {
	id, registered := t.findID(c.key)
	switch {
	case c.key == t.publicKey:
		return fmt.Errorf("%w %x: it is this node's own", errUnexpectedKey, c.key)
	case registered:
		t.getRemote(id).links[c.lane].addConnection(c, func() {})
	case !t.config.AllowAnonymous:
		return fmt.Errorf("%w %x: it is not in the directory", errUnexpectedKey, c.key)
	case !anonymous.acquire(address):
		return fmt.Errorf("anonymous connections exceed %d, or %d per address", anonymous.maxTotal, anonymous.maxPerAddress)
	default:
		r := t.acquireAnonymous(c.key)
		r.links[c.lane].addConnection(c, func() {
			t.releaseAnonymous(r)
			anonymous.release(address)
		})
	}
	return nil
}

// acquireAnonymous returns the gateway with key, under a new index unless it is connected already.
func (t *Transport) acquireAnonymous(key [32]byte) *remote {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	r := t.anonymous[key]
	if r == nil {
		if t.config.Self == (peer.ID{Role: peer.Gateway, Index: t.nextAnonymousIndex}) {
			t.nextAnonymousIndex++
		}
		r = newRemote(t, Peer{ID: peer.ID{Role: peer.Gateway, Index: t.nextAnonymousIndex}, Key: key}, &anonymousLimits)
		t.nextAnonymousIndex++
		t.anonymous[key], t.remotes[r.ID] = r, r
	}
	r.referenceCount++
	return r
}

func (t *Transport) releaseAnonymous(r *remote) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if r.referenceCount--; r.referenceCount == 0 {
		delete(t.anonymous, r.Key)
		delete(t.remotes, r.ID)
	}
}
