package httpserver

import (
	"net"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/remint/remint/internal/runtime/transport"
)

// limitedListener shares its connections among addresses. One address may hold all that no other needs,
// because it may stand for thousands of players.
type limitedListener struct {
	net.Listener
	trustedProxies           Proxies
	connections, largeInputs *transport.AddressLimiter
	accepted, refused        prometheus.Counter
	// unusedCount counts the open connections that have had no request.
	unusedCount    atomic.Int64
	lastAcceptTime atomic.Pointer[time.Time]
}

func newLimitedListener(tcp net.Listener, config *Config) *limitedListener {
	factory := promauto.With(config.Metrics)
	l := &limitedListener{
		Listener: tcp, trustedProxies: config.TrustedProxies,
		connections: transport.NewAddressLimiter(config.MaxConnections, config.MaxConnections),
		largeInputs: transport.NewAddressLimiter(config.MaxLargeInputs, config.MaxLargeInputs),
		accepted:    factory.NewCounter(prometheus.CounterOpts{Name: "remint_api_accepted_connections_total", Help: "Client connections, refused ones included."}),
		refused:     factory.NewCounter(prometheus.CounterOpts{Name: "remint_api_refused_connections_total", Help: "Client connections that a limit did not admit."}),
	}
	factory.NewGauge(prometheus.GaugeOpts{Name: "remint_api_connection_limit", Help: "Limit on client connections."}).Set(float64(config.MaxConnections))
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "remint_api_connections", Help: "Open client connections."},
		func() float64 { return float64(l.connections.CountSlots()) })
	return l
}

// Accept implements net.Listener.
func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		tcp, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		l.accepted.Inc()
		isTrusted := l.trustedProxies.containsAddress(tcp.RemoteAddr().(*net.TCPAddr).AddrPort().Addr())
		if release, admitted := l.connections.AcquireSlot(tcp, isTrusted); admitted {
			l.lastAcceptTime.Store(new(time.Now()))
			l.unusedCount.Add(1)
			return &connection{Conn: tcp, listener: l, releaseSlot: release, isTrusted: isTrusted}, nil
		}
		l.refused.Inc()
		_ = tcp.Close() // Nothing was sent on it.
	}
}

// isFirstRequestExpected reports whether a connection may be in its handshake, or have its first request in flight.
func (l *limitedListener) isFirstRequestExpected() bool {
	return l.unusedCount.Load() > 0 && time.Since(*l.lastAcceptTime.Load()) < firstRequestTimeout
}
