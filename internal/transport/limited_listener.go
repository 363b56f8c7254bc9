package transport

import (
	"net"
	"net/netip"
	"sync"
)

// LimitListener returns a listener that closes each connection above maxTotal open ones, or above
// maxPerAddress from one IPv4 address or IPv6 /64 network other than loopback.
func LimitListener(listener *net.TCPListener, maxTotal, maxPerAddress int) net.Listener {
	return &limitedListener{listener, newAddressLimiter(maxTotal, maxPerAddress)}
}

type limitedListener struct {
	*net.TCPListener
	limiter *addressLimiter
}

// Accept implements net.Listener.
func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		tcp, err := l.AcceptTCP()
		if err != nil {
			return nil, err
		}
		address := tcp.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
		if address.Is6() && !address.IsLoopback() {
			address = netip.PrefixFrom(address, 64).Masked().Addr()
		}
		if l.limiter.acquire(address) {
			return &limitedConnection{tcp, sync.OnceFunc(func() { l.limiter.release(address) })}, nil
		}
		_ = tcp.Close() // Nothing was sent on it.
	}
}

type limitedConnection struct {
	*net.TCPConn
	release func()
}

// Close implements net.Conn.
func (c *limitedConnection) Close() error {
	c.release()
	return c.TCPConn.Close()
}
