package executor

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// A worker gets no further chunk while a request has waited for relayTick, which bounds its queue. It has failed
	// after failureTicks without any receipt. A pause of the executor counts as one tick.
	relayTick, failureTicks = 80 * time.Millisecond, 2
	// routeProbeInterval is the least time between two probes of a verifier or of a failed worker.
	routeProbeInterval = time.Second
	// routeProbeDelay lets a RelayOffer reach the verifier before the workers connect.
	routeProbeDelay = 50 * time.Millisecond
)

// pendingRequest is a delivery whose receipt has not arrived.
type pendingRequest struct {
	delivery
	sequence uint64
	sentAt   time.Time
}

// relayWorker is the state of the link to one worker.
type relayWorker struct {
	id peer.ID
	// pending is in order of sentAt.
	pending []pendingRequest
	// cancelTimeout stops the timer that runs while there are pending requests.
	cancelTimeout func()
	// isFailed lasts from a timeout until the next receipt. The worker is probed again at probeAt.
	isFailed bool
	probeAt  time.Time
}

func (w *relayWorker) isUsable(now time.Time) bool {
	return !w.isFailed && (len(w.pending) == 0 || now.Sub(w.pending[0].sentAt) < relayTick)
}

// relayRoute is the state of the links from the workers to one verifier.
type relayRoute struct {
	protocol.RelayRoutes
	probeAt time.Time
}

// relay gives each chunk once to a worker, which forwards it to the verifiers. It repeats a chunk only if the worker
// makes no progress at all. A verifier pulls what is lost after the worker, and revokes its routes.
// journal/supply.md has the design.
type relay struct {
	env       node.Env
	committee *protocol.Committee
	workers   []*relayWorker
	offer     *protocol.RelayOffer
	// routes is indexed by verifier.
	routes       []relayRoute
	lastSequence uint64

	relayedBytes, timeouts prometheus.Counter
}

func startRelay(env node.Env, config *Config) *relay {
	keys := config.WorkerKeys[:min(len(config.WorkerKeys), protocol.MaxRelayWorkers)]
	r := &relay{
		env: env, committee: config.Committee, offer: &protocol.RelayOffer{WorkerKeys: keys},
		routes:       make([]relayRoute, len(config.Committee.Verifiers)),
		relayedBytes: node.NewCounter(env, "remint_executor_relayed_bytes_total", "Pushed chunk data that workers forwarded."),
		timeouts:     node.NewCounter(env, "remint_executor_relay_timeouts_total", "Pushes through a worker that were repeated directly."),
	}
	for _, id := range config.Workers[:len(keys)] {
		r.workers = append(r.workers, &relayWorker{id: id, cancelTimeout: func() {}})
	}
	if len(keys) > 0 {
		// A random start keeps the receipts for a previous process from matching a request.
		r.lastSequence = env.Random().Uint64()
		node.Handle(env, r.handleReceipt, peer.Worker)
	}
	node.Handle(env, func(sender peer.ID, routes *protocol.RelayRoutes) { r.routes[sender.Index].RelayRoutes = *routes }, peer.Verifier)
	return r
}

func (r *relay) hasRoute(verifier peer.ID, workerIndex int) bool {
	return r.routes[verifier.Index].WorkerMask>>workerIndex&1 != 0
}

// relayChunks gives a part of each of deliveries to a worker, and leaves the other recipients in it.
func (r *relay) relayChunks(deliveries []delivery) {
	if len(r.workers) == 0 {
		return
	}
	r.probeRoutes(deliveries)
	for index := range deliveries {
		d := &deliveries[index]
		if w, reached := r.chooseWorker(d); w != nil {
			d.recipients = slices.DeleteFunc(d.recipients, func(id peer.ID) bool { return slices.Contains(reached, id) })
			r.sendRequests(w, delivery{d.push, reached})
		}
	}
}

// chooseWorker returns the usable worker that reaches most recipients of d, and then has the fewest pending requests.
// It returns nil if that would save no copy.
func (r *relay) chooseWorker(d *delivery) (best *relayWorker, bestReached []peer.ID) {
	for workerIndex, w := range r.workers {
		reached := slices.DeleteFunc(slices.Clone(d.recipients), func(id peer.ID) bool { return !r.hasRoute(id, workerIndex) })
		if len(reached) < max(len(bestReached), 2) || len(d.push.Data) > protocol.MaxRelayedDataBytes || !w.isUsable(r.env.Now()) {
			continue
		}
		if len(reached) > len(bestReached) || len(w.pending) < len(best.pending) {
			best, bestReached = w, reached
		}
	}
	return best, bestReached
}

func (r *relay) sendRequests(w *relayWorker, d delivery) {
	for recipients := range slices.Chunk(d.recipients, protocol.MaxRelayRecipients) {
		r.lastSequence++
		request := &protocol.RelayRequest{
			Receipt: protocol.RelayReceipt{Sequence: r.lastSequence},
			Relayed: protocol.RelayedPush{Epoch: r.committee.Epoch, Push: d.push},
		}
		for _, recipient := range recipients {
			member := &r.committee.Verifiers[recipient.Index]
			request.Recipients = append(request.Recipients,
				protocol.RelayRecipient{Index: recipient.Index, Address: []byte(member.Address), NodeKey: member.NodeKey})
		}
		r.env.Send(request, w.id)
		if w.pending = append(w.pending, pendingRequest{delivery{d.push, recipients}, r.lastSequence, r.env.Now()}); len(w.pending) == 1 {
			r.scheduleTimeout(w, failureTicks)
		}
	}
}

func (r *relay) handleReceipt(sender peer.ID, receipt *protocol.RelayReceipt) {
	workerIndex := slices.IndexFunc(r.workers, func(w *relayWorker) bool { return w.id == sender })
	if workerIndex < 0 {
		return
	}
	w := r.workers[workerIndex]
	w.pending = slices.DeleteFunc(w.pending, func(request pendingRequest) bool {
		if request.sequence == receipt.Sequence && request.push != nil {
			r.relayedBytes.Add(float64(len(request.recipients) * len(request.push.Data)))
		}
		return request.sequence == receipt.Sequence
	})
	w.isFailed = false
	if w.cancelTimeout(); len(w.pending) > 0 {
		r.scheduleTimeout(w, failureTicks)
	}
}

// scheduleTimeout pushes the pending chunks of w directly after tickCount ticks. A lost request stops the flow to
// w, and so ends in this timeout too.
func (r *relay) scheduleTimeout(w *relayWorker, tickCount int) {
	w.cancelTimeout = r.env.After(relayTick, func() {
		if tickCount > 1 {
			r.scheduleTimeout(w, tickCount-1)
			return
		}
		var repeated []delivery
		for _, request := range w.pending {
			if request.push != nil {
				r.timeouts.Add(float64(len(request.recipients)))
				repeated = append(repeated, request.delivery)
			}
		}
		pushDirectly(r.env, repeated)
		w.pending, w.isFailed, w.probeAt = nil, true, r.env.Now().Add(routeProbeInterval)
	})
}

// probeRoutes probes each failed worker, and each missing route to a recipient of deliveries.
func (r *relay) probeRoutes(deliveries []delivery) {
	now := r.env.Now()
	for _, w := range r.workers {
		if w.isFailed && !now.Before(w.probeAt) {
			w.probeAt = now.Add(routeProbeInterval)
			r.env.Send(&protocol.RelayRequest{}, w.id)
		}
	}
	var probed []peer.ID
	for _, d := range deliveries {
		for _, id := range d.recipients {
			route := &r.routes[id.Index]
			if int(route.WorkerMask) < 1<<len(r.workers)-1 && !now.Before(route.probeAt) &&
				len(r.committee.Verifiers[id.Index].Address) <= protocol.MaxRelayAddressBytes {
				route.probeAt, probed = now.Add(routeProbeInterval), append(probed, id)
			}
		}
	}
	if len(probed) == 0 {
		return
	}
	r.env.Send(r.offer, probed...)
	r.env.After(routeProbeDelay, func() {
		for workerIndex, w := range r.workers {
			unreached := slices.DeleteFunc(slices.Clone(probed), func(id peer.ID) bool { return r.hasRoute(id, workerIndex) })
			r.sendRequests(w, delivery{recipients: unreached})
		}
	})
}
