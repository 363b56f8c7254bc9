package transport

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/resources"
)

func (t *Transport) acceptConnections() {
	config := t.makeServerConfig()
	limit := resources.GetDescriptorLimit()
	// The addresses of the directory have their own handshake slots, which no other address can take.
	registeredHandshakes := NewAddressLimiter(limit.CountPeerHandshakes(), maxHandshakesPerAddress)
	otherHandshakes := NewAddressLimiter(limit.CountPeerHandshakes(), maxHandshakesPerAddress)
	anonymous := NewAddressLimiter(limit.CountAnonymousPeers(), maxAnonymousConnectionsPerAddress)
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
		address, handshakes := tcp.RemoteAddr(), otherHandshakes
		if t.isRegisteredAddress(getRemoteAddress(tcp)) {
			handshakes = registeredHandshakes
		}
		release, admitted := handshakes.AcquireSlot(tcp, false)
		if !admitted {
			c.close()
			continue
		}
		t.goroutines.Go(func() {
			defer release()
			if err := c.completeHandshake(t.ctx, tls.Server, config, t.config.extraTimeout); err != nil {
				c.close()
				t.config.Logger.Debug("inbound handshake failed", "address", address, "error", err)
			} else if c.isQuery {
				t.serveQuery(c)
			} else if err := t.admitConnection(c, anonymous); err != nil {
				c.close()
				t.logWarning("inbound connection refused", "address", address, "error", err)
			}
		})
	}
}

func (t *Transport) isRegisteredAddress(address netip.Addr) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.registeredAddresses[address]
}

// admitConnection gives an authenticated inbound connection to the remote that its key identifies.
func (t *Transport) admitConnection(c *connection, anonymous *AddressLimiter) error {
	id, registered := t.findID(c.key)
	switch {
	case c.key == t.publicKey:
		return fmt.Errorf("%w %x: it is this node's own", errUnexpectedKey, c.key)
	case registered:
		t.getRemote(id).links[c.lane].addConnection(c, func() {})
	case !t.config.AllowAnonymous && t.config.Self.Role == peer.Verifier:
		// A verifier learns the keys of workers from their executors, so a correct worker can dial too early.
		c.close()
		t.config.Logger.Debug("inbound connection refused: no executor has named its key", "address", c.socket.RemoteAddr())
	case !t.config.AllowAnonymous:
		return fmt.Errorf("%w %x: it is not in the directory", errUnexpectedKey, c.key)
	default:
		release, admitted := anonymous.AcquireSlot(c.socket, false)
		if !admitted {
			return fmt.Errorf("anonymous connections exceed the address's share of %d, or %d per address", anonymous.maxTotal, anonymous.maxPerAddress)
		}
		r := t.acquireAnonymous(c.key, getRemoteAddress(c.socket))
		r.links[c.lane].addConnection(c, func() {
			t.releaseAnonymous(r)
			release()
		})
	}
	return nil
}

// acquireAnonymous returns the gateway with key, under a new index unless it is connected already.
func (t *Transport) acquireAnonymous(key [32]byte, address netip.Addr) *remote {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	r := t.anonymous[key]
	if r == nil {
		if t.config.Self == (peer.ID{Role: peer.Gateway, Index: t.nextAnonymousIndex}) {
			t.nextAnonymousIndex++
		}
		r = newRemote(t, Peer{ID: peer.ID{Role: peer.Gateway, Index: t.nextAnonymousIndex}, Key: key}, &anonymousLimits)
		r.sourceAddress = address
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
