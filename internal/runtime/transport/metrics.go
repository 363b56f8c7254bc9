package transport

import (
	"errors"
	"math"
	"strconv"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

type direction uint8

const (
	directionSent direction = iota
	directionReceived
	directionCount
)

var directionNames = [directionCount]string{"sent", "received"}

const (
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

// messageCounters holds the series of one direction and message type.
type messageCounters struct{ messages, bytes prometheus.Counter }

type metrics struct {
	messages, bytes, drops *prometheus.CounterVec
	handshakes             prometheus.Counter
	connections            prometheus.Gauge
	// counters saves each message two lookups of its labels. An element is nil until its first use.
	counters [directionCount][math.MaxUint8 + 1]atomic.Pointer[messageCounters]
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

func (m *metrics) countMessages(direction direction, messageType wire.MessageType, count, frameBytes int) {
	counters := m.counters[direction][messageType].Load()
	if counters == nil {
		labels := []string{directionNames[direction], strconv.Itoa(int(messageType))}
		counters = &messageCounters{m.messages.WithLabelValues(labels...), m.bytes.WithLabelValues(labels...)}
		m.counters[direction][messageType].Store(counters)
	}
	counters.messages.Add(float64(count))
	counters.bytes.Add(float64(count * frameBytes))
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
