package node

import (
	"errors"
	"math/bits"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/remint/remint/internal/protocol/peer"
)

// The metric and the log message of BlamePeer. Both name the blamed node as "peer".
const (
	BlameMetric  = "remint_peer_faults_total"
	BlameMessage = "a peer is faulty"
)

// BlamePeer records that id sent what no honest node sends. Every ban for invalid data calls it, and
// a timeout or refusal never does. reason is a string or an error. To bound the log, it writes a line
// only when the count of id reaches a power of two.
func BlamePeer(env Env, id peer.ID, reason any) {
	name := id.String()
	if id.Role == peer.Gateway {
		name = id.Role.String() // Gateways are anonymous and unbounded in number, so they share a series.
	}
	counter := prometheus.NewCounter(prometheus.CounterOpts{
		Name: BlameMetric, Help: "Invalid messages, which no honest node sends, by sender.", ConstLabels: prometheus.Labels{"peer": name},
	})
	if registered, exists := errors.AsType[prometheus.AlreadyRegisteredError](env.Metrics().Register(counter)); exists {
		counter = registered.ExistingCollector.(prometheus.Counter)
	}
	counter.Inc()
	var metric dto.Metric
	_ = counter.Write(&metric) // It cannot fail for a counter.
	if faultCount := uint64(metric.GetCounter().GetValue()); bits.OnesCount64(faultCount) == 1 {
		env.Logger().Warn(BlameMessage, "peer", name, "reason", reason, "fault_count", faultCount)
	}
}
