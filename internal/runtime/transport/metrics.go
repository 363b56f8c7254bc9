package transport

import (
	"errors"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

const (
	directionSent     = "sent"
	directionReceived = "received"

	dropUnknownPeer     = "unknown_peer"
	dropQueueFull       = "queue_full"
	dropExpired         = "expired"
	dropWriteFailed     = "write_failed"
	dropUnknownType     = "unknown_type"
	dropForbiddenSender = "forbidden_sender"
	dropTooLarge        = "too_large"
	dropMalformed       = "malformed"
	dropNoSlot          = "no_slot"
)

type metrics struct {
	messages, bytes, drops *prometheus.CounterVec
	handshakes             prometheus.Counter
	connections            prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	makeCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return prometheus.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	m := &metrics{
		messages: makeCounters("remint_transport_messages_total", "Messages queued or received.", "direction", "type"),
		bytes:    makeCounters("remint_transport_bytes_total", "Bytes of messages queued or received.", "direction", "type"),
		drops:    makeCounters("remint_transport_drops_total", "Frames dropped.", "reason"),
		handshakes: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "remint_transport_handshakes_total", Help: "Connections established."}),
		connections: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: "remint_transport_connections", Help: "Open connections."}),
	}
	registerer.MustRegister(m.messages, m.bytes, m.drops, m.handshakes, m.connections)
	return m
}

func (m *metrics) countMessages(direction string, messageType wire.MessageType, count, frameBytes int) {
	label := strconv.Itoa(int(messageType))
	m.messages.WithLabelValues(direction, label).Add(float64(count))
	m.bytes.WithLabelValues(direction, label).Add(float64(count * frameBytes))
}

func (m *metrics) countDrop(reason string) { m.drops.WithLabelValues(reason).Inc() }

// countRefusal counts a message that was not admitted or decoded.
func (m *metrics) countRefusal(err error) {
	switch {
	case errors.Is(err, node.ErrUnknownType):
		m.countDrop(dropUnknownType)
	case errors.Is(err, node.ErrForbiddenSender):
		m.countDrop(dropForbiddenSender)
	case errors.Is(err, node.ErrTooLarge):
		m.countDrop(dropTooLarge)
	case errors.Is(err, errNoSlot):
		m.countDrop(dropNoSlot)
	default:
		m.countDrop(dropMalformed)
	}
}
