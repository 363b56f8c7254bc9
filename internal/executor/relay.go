package executor

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/bitmap"
	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
)

const (
	// Workers forward chunks once the pushes of a relayInterval exceed relayThresholdBytes. Below that
	// rate the executor's machine is not the limit, and the extra hop would only add delay. They
	// continue for relayHoldTime, because a stall of an overloaded network is followed by a burst.
	relayInterval       = time.Second
	relayThresholdBytes = 70_000_000
	relayHoldTime       = 10 * time.Second
	// relayTimeout is the time after which an unacknowledged chunk is pushed directly.
	relayTimeout = 200 * time.Millisecond
	// routeProbeDelay lets a RelayOffer reach the verifier before the workers connect.
	routeProbeDelay = 50 * time.Millisecond
	// routePenalty is how long a verifier's routes are not probed after a chunk for it timed out. It
	// limits the harm of a route that is fast enough only for probes.
	routePenalty = 2 * time.Second
)

// delivery is a chunk with its recipients, or a probe if push is nil.
type delivery struct {
	push       *protocol.ChunkPush
	recipients []peer.ID
	// workerIndex is set once the delivery is given to a worker.
	workerIndex int
}

// routeTable holds a mask for each verifier, with the bit of each worker whose last delivery to it
// was acknowledged in time.
type routeTable []uint64

func (t routeTable) has(verifier peer.ID, workerIndex int) bool {
	return t[verifier.Index]>>workerIndex&1 != 0
}

// relay sends chunks to verifiers: directly or, at a high rate, once to a worker that forwards them.
// journal/relay.md has the design.
type relay struct {
	env        node.Env
	committee  *protocol.Committee
	workers    []peer.ID
	offer      *protocol.RelayOffer
	getLessees func() bitmap.Bitmap

	// thresholdBytes is relayThresholdBytes, except in tests.
	thresholdBytes, intervalBytes int
	// routes is nil unless a tick has found the relay active, which it is until activeUntil.
	routes      routeTable
	activeUntil time.Time
	// penaltyEnds is indexed by verifier.
	penaltyEnds []time.Time
	// A round is the deliveries that share a timeout. acknowledgers holds, for each open round and
	// each index in it, the verifiers that have acknowledged.
	acknowledgers map[uint64][]bitmap.Bitmap
	lastRound     uint64

	pushedBytes, relayedBytes, timeouts prometheus.Counter
}

func startRelay(env node.Env, config *Config, getLessees func() bitmap.Bitmap) *relay {
	workerCount := min(len(config.WorkerKeys), protocol.MaxRelayWorkers)
	r := &relay{
		env: env, committee: config.Committee, getLessees: getLessees, thresholdBytes: relayThresholdBytes,
		workers: config.Workers[:workerCount], offer: &protocol.RelayOffer{WorkerKeys: config.WorkerKeys[:workerCount]},
		penaltyEnds: make([]time.Time, len(config.Committee.Verifiers)), acknowledgers: map[uint64][]bitmap.Bitmap{},
		pushedBytes:  node.NewCounter(env, "remint_executor_pushed_bytes_total", "Chunk data pushed to verifiers, directly or through workers."),
		relayedBytes: node.NewCounter(env, "remint_executor_relayed_bytes_total", "Pushed chunk data that workers delivered in time."),
		timeouts:     node.NewCounter(env, "remint_executor_relay_timeouts_total", "Pushes through a worker that were repeated directly."),
	}
	if workerCount > 0 {
		// A random start keeps acknowledgements for a previous process from matching a round.
		r.lastRound = env.Random().Uint64()
		node.Handle(env, r.handleAcknowledgement, peer.Verifier)
		node.Repeat(env, relayInterval, r.handleTick)
	}
	return r
}

// sendChunks calls makeDelivery for each index below chunkCount, off the loop, and sends the results.
func (r *relay) sendChunks(chunkCount int, makeDelivery func(chunkIndex int) delivery) {
	round, routes, byteCount := r.openRound(chunkCount), slices.Clone(r.routes), 0
	relayed := make([]delivery, chunkCount)
	r.env.Go(func() {
		for index := range relayed {
			d := makeDelivery(index)
			byteCount += len(d.recipients) * len(d.push.Data)
			if routes != nil && len(d.push.Data) <= protocol.MaxRelayedDataBytes {
				relayed[index] = r.chooseWorker(d, routes, int(round%uint64(len(r.workers)))+index)
				r.sendRequest(relayed[index], protocol.RelayAcknowledgement{Round: round, Index: index})
			}
			direct := slices.DeleteFunc(d.recipients, func(id peer.ID) bool { return slices.Contains(relayed[index].recipients, id) })
			if len(direct) > 0 {
				r.env.Send(d.push, direct...)
			}
		}
	}, func() {
		r.intervalBytes += byteCount
		r.pushedBytes.Add(float64(byteCount))
		r.env.After(relayTimeout, func() { r.closeRound(round, relayed) })
	})
}

// chooseWorker returns the largest part of d that one worker reaches, preferring the first from
// offset. A single recipient saves nothing, so the part has none or several.
func (r *relay) chooseWorker(d delivery, routes routeTable, offset int) (best delivery) {
	for step := range r.workers {
		workerIndex := (offset + step) % len(r.workers)
		reached := slices.DeleteFunc(slices.Clone(d.recipients), func(id peer.ID) bool { return !routes.has(id, workerIndex) })
		if len(reached) > max(len(best.recipients), 1) {
			best = delivery{d.push, reached, workerIndex}
		}
	}
	return best
}

// sendRequest gives d to its worker. It is safe for use off the loop.
func (r *relay) sendRequest(d delivery, id protocol.RelayAcknowledgement) {
	for recipients := range slices.Chunk(d.recipients, protocol.MaxRelayRecipients) {
		request := &protocol.RelayRequest{Relayed: protocol.RelayedPush{Epoch: r.committee.Epoch, Acknowledgement: id, Push: d.push}}
		for _, recipient := range recipients {
			member := &r.committee.Verifiers[recipient.Index]
			request.Recipients = append(request.Recipients,
				protocol.RelayRecipient{Index: recipient.Index, Address: []byte(member.Address), NodeKey: member.NodeKey})
		}
		r.env.Send(request, r.workers[d.workerIndex])
	}
}

func (r *relay) openRound(deliveryCount int) uint64 {
	r.lastRound++
	r.acknowledgers[r.lastRound] = make([]bitmap.Bitmap, deliveryCount)
	return r.lastRound
}

func (r *relay) handleAcknowledgement(sender peer.ID, id *protocol.RelayAcknowledgement) {
	if acknowledgers := r.acknowledgers[id.Round]; id.Index < len(acknowledgers) {
		acknowledgers[id.Index].Set(sender.Index)
	}
}

// closeRound updates the routes of deliveries, and pushes the unacknowledged chunks directly. A
// verifier that withholds its acknowledgements affects only its own routes.
func (r *relay) closeRound(round uint64, deliveries []delivery) {
	for index, d := range deliveries {
		var missed []peer.ID
		for _, id := range d.recipients {
			isAcknowledged := r.acknowledgers[round][index].Has(id.Index)
			if r.setRoute(id, d.workerIndex, isAcknowledged); d.push != nil && !isAcknowledged {
				missed, r.penaltyEnds[id.Index] = append(missed, id), r.env.Now().Add(routePenalty)
			}
		}
		if d.push != nil {
			r.relayedBytes.Add(float64((len(d.recipients) - len(missed)) * len(d.push.Data)))
		}
		if len(missed) > 0 {
			r.timeouts.Add(float64(len(missed)))
			r.env.Send(d.push, missed...)
		}
	}
	delete(r.acknowledgers, round)
}

func (r *relay) setRoute(verifier peer.ID, workerIndex int, isUsable bool) {
	switch {
	case r.routes == nil:
	case isUsable:
		r.routes[verifier.Index] |= 1 << workerIndex
	default:
		r.routes[verifier.Index] &^= 1 << workerIndex
	}
}

// handleTick starts or stops relaying, and probes each missing route to a lessee.
func (r *relay) handleTick() {
	now := r.env.Now()
	if r.intervalBytes > r.thresholdBytes {
		r.activeUntil = now.Add(relayHoldTime)
	}
	if r.intervalBytes = 0; !now.Before(r.activeUntil) {
		r.routes = nil
		return
	}
	if r.routes == nil {
		r.routes = make(routeTable, len(r.committee.Verifiers))
	}
	lessees, probes := r.getLessees(), make([]delivery, len(r.workers))
	for index := range r.routes {
		id := peer.ID{Role: peer.Verifier, Index: index}
		if !lessees.Has(index) || len(r.committee.Verifiers[index].Address) > protocol.MaxRelayAddressBytes {
			r.routes[index] = 0
		} else if r.routes[index] != 1<<len(r.workers)-1 && !now.Before(r.penaltyEnds[index]) {
			r.env.Send(r.offer, id)
			for workerIndex := range probes {
				if !r.routes.has(id, workerIndex) {
					probes[workerIndex] = delivery{recipients: append(probes[workerIndex].recipients, id), workerIndex: workerIndex}
				}
			}
		}
	}
	r.env.After(routeProbeDelay, func() { r.sendProbes(probes) })
}

func (r *relay) sendProbes(probes []delivery) {
	round := r.openRound(len(probes))
	for index, probe := range probes {
		r.sendRequest(probe, protocol.RelayAcknowledgement{Round: round, Index: index})
	}
	r.env.After(relayTimeout, func() { r.closeRound(round, probes) })
}
