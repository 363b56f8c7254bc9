package transport

import "net"

// LimitListener returns a listener with at most maxTotal open connections, and maxPerAddress from one
// IPv4 address or IPv6 /64 network other than loopback. At maxTotal, a new connection replaces the
// oldest one of the address that holds the most, if that holds at least 2 more than its own.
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
		if release, admitted := l.limiter.acquireSlot(tcp); admitted {
			return &limitedConnection{tcp, release}, nil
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
