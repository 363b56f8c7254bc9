package executor

import (
	"math/bits"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// Workers forward chunks once the pushes of a relayInterval exceed relayThresholdBytes. Below that
	// rate the executor's machine is not the limit, and the extra hop would only add delay. They
	// continue for relayHoldTime, because a stall of an overloaded network is followed by a burst.
	relayInterval       = time.Second
	relayThresholdBytes = 200_000_000
	relayHoldTime       = 10 * time.Second
	// Unacknowledged chunks are checked every relayTimeout. They are pushed directly if their worker
	// appears to have failed, and otherwise after maxRelayChecks: a copy would only add to the load.
	relayTimeout   = 200 * time.Millisecond
	maxRelayChecks = 10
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
	env       node.Env
	committee *protocol.Committee
	workers   []peer.ID
	offer     *protocol.RelayOffer
	// supplied holds the verifiers that the executor has supplied since the relay was last inactive.
	supplied bitmap.Bitmap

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
	// acknowledgedAt holds the time of the last acknowledgement of a delivery through each worker.
	acknowledgedAt [protocol.MaxRelayWorkers]time.Time

	pushedBytes, relayedBytes, timeouts prometheus.Counter
}

func startRelay(env node.Env, config *Config) *relay {
	workerCount := min(len(config.WorkerKeys), protocol.MaxRelayWorkers)
	r := &relay{
		env: env, committee: config.Committee, thresholdBytes: relayThresholdBytes,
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
// Each recipient is in supplied.
func (r *relay) sendChunks(chunkCount int, supplied bitmap.Bitmap, makeDelivery func(chunkIndex int) delivery) {
	r.supplied = r.supplied.Union(supplied)
	round, routes, byteCount := r.openRound(chunkCount), slices.Clone(r.routes), 0
	relayed := make([]delivery, chunkCount)
	r.env.Go(func() {
		for index := range relayed {
			d := makeDelivery(index)
			byteCount += len(d.recipients) * len(d.push.Data)
			if routes != nil && len(d.push.Data) <= protocol.MaxRelayedDataBytes {
				relayed[index] = r.chooseWorker(d, routes, int(round%uint64(len(r.workers)))+index)
				r.sendRequest(relayed[index], round, index)
			}
			d.recipients = slices.DeleteFunc(d.recipients, func(id peer.ID) bool { return slices.Contains(relayed[index].recipients, id) })
			if len(d.recipients) > 0 {
				r.env.Send(d.push, d.recipients...)
			}
		}
	}, func() {
		r.intervalBytes += byteCount
		r.pushedBytes.Add(float64(byteCount))
		r.env.After(relayTimeout, func() { r.checkRound(round, relayed, 1) })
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

// sendRequest gives d, which has index in round, to its worker. It is safe for use off the loop.
func (r *relay) sendRequest(d delivery, round uint64, index int) {
	// An acknowledgement names the worker too, because it can arrive before the loop knows d.
	id := protocol.RelayAcknowledgement{Round: round, Index: index*protocol.MaxRelayWorkers + d.workerIndex}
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
	if acknowledgers, index := r.acknowledgers[id.Round], id.Index/protocol.MaxRelayWorkers; index < len(acknowledgers) {
		acknowledgers[index].Set(sender.Index)
		r.acknowledgedAt[id.Index%protocol.MaxRelayWorkers] = r.env.Now()
	}
}

// checkRound removes the acknowledged recipients from deliveries, and expires the deliveries of failed
// workers. A verifier that withholds its acknowledgements affects only its own routes.
func (r *relay) checkRound(round uint64, deliveries []delivery, checkCount int) {
	var pendingWorkers uint64
	for index := range deliveries {
		d := &deliveries[index]
		if r.removeAcknowledged(d, r.acknowledgers[round][index]); len(d.recipients) > 0 {
			pendingWorkers |= 1 << d.workerIndex
		}
	}
	failedWorkers := pendingWorkers
	if checkCount < maxRelayChecks {
		failedWorkers = r.selectFailedWorkers(pendingWorkers)
	}
	for index := range deliveries {
		if d := &deliveries[index]; len(d.recipients) > 0 && failedWorkers>>d.workerIndex&1 != 0 {
			r.expireDelivery(d)
		}
	}
	if failedWorkers == pendingWorkers {
		delete(r.acknowledgers, round)
		return
	}
	r.env.After(relayTimeout, func() { r.checkRound(round, deliveries, checkCount+1) })
}

func (r *relay) removeAcknowledged(d *delivery, acknowledgers bitmap.Bitmap) {
	d.recipients = slices.DeleteFunc(d.recipients, func(id peer.ID) bool {
		if !acknowledgers.Has(id.Index) {
			return false
		}
		if r.setRoute(id, d.workerIndex, true); d.push != nil {
			r.relayedBytes.Add(float64(len(d.push.Data)))
		}
		return true
	})
}

// selectFailedWorkers returns the workers in the mask pendingWorkers without an acknowledgement in the
// last relayTimeout. If there are several and no worker has one, the delay is general and none has failed.
func (r *relay) selectFailedWorkers(pendingWorkers uint64) uint64 {
	var responsiveWorkers uint64
	for workerIndex := range r.workers {
		if r.env.Now().Sub(r.acknowledgedAt[workerIndex]) < relayTimeout {
			responsiveWorkers |= 1 << workerIndex
		}
	}
	if responsiveWorkers == 0 && bits.OnesCount64(pendingWorkers) > 1 {
		return 0
	}
	return pendingWorkers &^ responsiveWorkers
}

// expireDelivery drops the routes of d and pushes its chunk directly.
func (r *relay) expireDelivery(d *delivery) {
	for _, id := range d.recipients {
		if r.setRoute(id, d.workerIndex, false); d.push != nil {
			r.penaltyEnds[id.Index] = r.env.Now().Add(routePenalty)
		}
	}
	if d.push != nil {
		r.timeouts.Add(float64(len(d.recipients)))
		r.env.Send(d.push, d.recipients...)
	}
	d.recipients = nil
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

// dropRoutes forgets the routes to silent verifiers, which no longer admit the workers if they restart.
func (r *relay) dropRoutes(silent bitmap.Bitmap) {
	if r.routes != nil {
		for verifier := range silent.All() {
			r.routes[verifier] = 0
		}
	}
}

// handleTick starts or stops relaying, and probes each missing route to a supplied verifier.
func (r *relay) handleTick() {
	now := r.env.Now()
	if r.intervalBytes > r.thresholdBytes {
		r.activeUntil = now.Add(relayHoldTime)
	}
	if r.intervalBytes = 0; !now.Before(r.activeUntil) {
		r.routes, r.supplied = nil, nil
		return
	}
	if r.routes == nil {
		r.routes = make(routeTable, len(r.committee.Verifiers))
	}
	probes := make([]delivery, len(r.workers))
	for index := range r.routes {
		id := peer.ID{Role: peer.Verifier, Index: index}
		if !r.supplied.Has(index) || len(r.committee.Verifiers[index].Address) > protocol.MaxRelayAddressBytes {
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
		r.sendRequest(probe, round, index)
	}
	r.env.After(relayTimeout, func() { r.checkRound(round, probes, 1) })
}
