package transport

import (
	"net"
	"net/netip"
	"slices"
	"testing"
)

// stubConnection has a remote address and no socket.
type stubConnection struct {
	net.Conn
	address  netip.Addr
	isClosed bool
}

func (c *stubConnection) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(c.address, 1))
}

func (c *stubConnection) Close() error {
	c.isClosed = true
	return nil
}

func TestAddressLimiterAdmission(t *testing.T) {
	const a, b, c, proxy, loopback = "192.0.2.1", "192.0.2.2", "192.0.2.3", "192.0.2.4", "127.0.0.1"
	for name, scenario := range map[string]struct {
		maxTotal, maxPerAddress int
		addresses               []string
		refused, evicted        []int
	}{
		"limit per address":          {9, 1, []string{a, a, "::ffff:" + a, b}, []int{1, 2}, nil},
		"IPv6 network":               {9, 1, []string{"2001:db8::1", "2001:db8::2", "2001:db8:0:1::1"}, []int{1}, nil},
		"loopback":                   {2, 1, []string{loopback, loopback, loopback}, []int{2}, nil},
		"oldest of the largest":      {5, 9, []string{b, b, a, a, a, c}, nil, []int{2}},
		"equal shares":               {4, 9, []string{a, a, a, a, b, b, b, a}, []int{6, 7}, []int{0, 1}},
		"no eviction at a gap of 1":  {3, 9, []string{a, a, b, b, a}, []int{3, 4}, nil},
		"trusted is never evicted":   {3, 9, []string{proxy, proxy, proxy, a, proxy}, []int{3, 4}, nil},
		"trusted evicts any other":   {3, 9, []string{a, b, b, proxy, proxy, proxy}, nil, []int{0, 1, 2}},
		"one connection per address": {2, 9, []string{a, b, c}, []int{2}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			limiter := NewAddressLimiter(scenario.maxTotal, scenario.maxPerAddress)
			var connections []*stubConnection
			var releases []func()
			var refused, evicted []int
			for index, address := range scenario.addresses {
				connections = append(connections, &stubConnection{address: netip.MustParseAddr(address)})
				release, admitted := limiter.AcquireSlot(connections[index], address == proxy)
				if releases = append(releases, release); !admitted {
					refused = append(refused, index)
				}
			}
			for index, connection := range connections {
				if releases[index](); connection.isClosed {
					evicted = append(evicted, index)
				}
			}
			if !slices.Equal(refused, scenario.refused) || !slices.Equal(evicted, scenario.evicted) {
				t.Errorf("refused=%v and evicted=%v, expected %v and %v", refused, evicted, scenario.refused, scenario.evicted)
			}
			if limiter.CountSlots() > 0 || len(limiter.ranks) > 0 || len(limiter.usages) > 0 {
				t.Errorf("%d slots and %d addresses remain after all releases, expected 0", limiter.CountSlots(), len(limiter.usages))
			}
		})
	}
}
