package verifier

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/cache"
	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
)

const (
	tickInterval = 500 * time.Millisecond
	// A lease is renewed after renewalTicks, and every tick until the answer arrives.
	renewalTicks = 3
	// answerTicks is the timeout of a SupplyRequest.
	answerTicks = 4
	// The choice of supplier is reviewed every reviewTicks, and the adaptive timeouts halve every
	// decayTicks.
	reviewTicks = 6
	decayTicks  = 40

	// For busyTicks after a push, a supplier that is silent for probeDelay gets a SupplyRequest, which
	// it must answer within the probe timeout plus its round trip. That finds a dead supplier about a
	// second before the transport does. The timeout doubles whenever an answer proves it too short.
	busyTicks       = 10
	probeDelay      = 150 * time.Millisecond
	minProbeTimeout = 150 * time.Millisecond
	maxProbeTimeout = answerTicks * tickInterval

	// An executor is avoided for these numbers of ticks, plus as many again at random, so that its
	// verifiers do not return together. The penalty for a fault doubles with each one.
	unavailablePenaltyTicks = 10
	faultPenaltyTicks       = 120
	maxPenaltyDoublings     = 4

	// floorBlockIntervals is the least length of the probe delay and of both timeouts, in block intervals.
	// A network with rare blocks gains little from a fast failover, and pays for every probe and move.
	floorBlockIntervals = 2

	noExecutor = -1
)

// executorState is what a lease knows about one executor.
type executorState struct {
	// link is the state at the last selection. Reading a link makes the transport probe it often.
	link         node.Link
	avoidedUntil int
	faultCount   int
	// expectedPush is the last chunk that the executor was found not to have pushed.
	expectedPush chunkKey
	// hasMissedProbe is true after an expired probe. A reply during the penalty is then a late answer.
	hasMissedProbe bool
}

// lease keeps one executor pushing chunks to the verifier.
type lease struct {
	env       node.Env
	executors []executorState
	tickCount int
	// delayFloor is floorBlockIntervals as a duration, at most maxProbeTimeout.
	delayFloor time.Duration
	// onFirstAccept is called when the first lease is granted, and is nil afterwards.
	onFirstAccept func()

	// supplier is the executor that is asked to push. grantor is the last that accepted, at
	// acceptedAt. It is cancelled only after its successor accepts, so that a move loses no chunk.
	supplier, grantor int
	acceptedAt        time.Time
	// answeredTick is the tick of the supplier's selection or last acceptance.
	answeredTick int

	busyUntil    int
	probeTimeout time.Duration
	cancelProbe  func()

	// pushedKeys holds the chunks that suppliers pushed, whether or not they were verified.
	pushedKeys  *cache.FIFO[chunkKey, bool]
	pushTimeout time.Duration
	// cancelPushTimer is nil unless a push is expected.
	cancelPushTimer func()

	moves prometheus.Counter
}

func makeExecutorID(index int) peer.ID { return peer.ID{Role: peer.Executor, Index: index} }

func startLease(env node.Env, committee *protocol.Committee, onFirstAccept func()) *lease {
	delayFloor := min(floorBlockIntervals*time.Duration(committee.Parameters.BlockIntervalMs)*time.Millisecond, maxProbeTimeout)
	l := &lease{
		env: env, executors: make([]executorState, len(committee.Executors)), onFirstAccept: onFirstAccept,
		supplier: noExecutor, grantor: noExecutor, delayFloor: delayFloor, pushTimeout: max(minPushTimeout, delayFloor),
		probeTimeout: max(minProbeTimeout, delayFloor), cancelProbe: func() {}, pushedKeys: cache.NewFIFO[chunkKey, bool](maxRecordedPushes),
		moves: node.NewCounter(env, "remint_verifier_supplier_changes_total", "Selections of another supplier."),
	}
	env.Connect(committee.ListIDs(peer.Executor)...)
	node.Handle(env, l.handleReply, peer.Executor)
	node.Repeat(env, tickInterval, l.handleTick)
	l.moveTo(spreadIndex(env.Self().Index, len(l.executors)))
	return l
}

func (l *lease) handleTick() {
	l.tickCount++
	unansweredTicks := l.tickCount - l.answeredTick
	switch {
	case unansweredTicks >= renewalTicks+answerTicks || l.supplier != l.grantor && unansweredTicks >= answerTicks ||
		!l.env.GetLink(makeExecutorID(l.supplier)).Up:
		l.leaveSupplier(unavailablePenaltyTicks)
	case l.tickCount%reviewTicks == 0:
		l.selectSupplier(l.chooseEvenly)
	}
	if l.tickCount%decayTicks == 0 {
		l.pushTimeout, l.probeTimeout = max(l.pushTimeout/2, minPushTimeout, l.delayFloor), max(l.probeTimeout/2, minProbeTimeout, l.delayFloor)
	}
	if unansweredTicks = l.tickCount - l.answeredTick; unansweredTicks >= renewalTicks || l.supplier != l.grantor && unansweredTicks > 0 {
		l.env.Send(&protocol.SupplyRequest{}, makeExecutorID(l.supplier))
	}
}

func (l *lease) handleReply(sender peer.ID, reply *protocol.SupplyReply) {
	if e := &l.executors[sender.Index]; e.hasMissedProbe && e.avoidedUntil > l.tickCount {
		e.hasMissedProbe, l.probeTimeout = false, min(2*l.probeTimeout, maxProbeTimeout)
	}
	if sender.Index != l.supplier {
		if reply.Accepted && sender.Index != l.grantor {
			l.env.Send(&protocol.SupplyRequest{Cancel: true}, sender)
		}
		return
	}
	l.postponeProbe()
	if !reply.Accepted {
		if l.grantor == l.supplier {
			l.grantor = noExecutor
		}
		l.leaveSupplier(unavailablePenaltyTicks)
		return
	}
	l.answeredTick = l.tickCount
	if l.grantor == l.supplier {
		return
	}
	if l.grantor != noExecutor {
		l.env.Send(&protocol.SupplyRequest{Cancel: true}, makeExecutorID(l.grantor))
	}
	l.grantor, l.acceptedAt = l.supplier, l.env.Now()
	l.env.Logger().Debug("holding a lease", "executor", l.grantor)
	l.warmBulkConnection(l.grantor)
	if l.onFirstAccept != nil {
		l.onFirstAccept()
		l.onFirstAccept = nil
	}
}

// warmBulkConnection requests no chunk, so that the empty reply opens the connection. From another
// region, the handshake would otherwise make the first push or pull miss its timeout.
func (l *lease) warmBulkConnection(index int) {
	l.env.Send(&protocol.ChunkRequest{}, makeExecutorID(index))
}

// postponeProbe is called when the supplier has shown that it is alive.
func (l *lease) postponeProbe() {
	if l.cancelProbe(); l.tickCount < l.busyUntil {
		l.cancelProbe = l.env.After(max(probeDelay, l.delayFloor), l.probeSupplier)
	}
}

// probeSupplier requests the lease and, if chunks are flowing, leaves a supplier that does not answer.
func (l *lease) probeSupplier() {
	l.env.Send(&protocol.SupplyRequest{}, makeExecutorID(l.supplier))
	if l.cancelProbe(); l.tickCount < l.busyUntil {
		e := &l.executors[l.supplier]
		l.cancelProbe = l.env.After(l.probeTimeout+e.link.RoundTrip, func() {
			e.hasMissedProbe = true
			l.leaveSupplier(unavailablePenaltyTicks)
		})
	}
}

func (l *lease) avoidExecutor(index, penaltyTicks int) {
	e := &l.executors[index]
	e.avoidedUntil = max(e.avoidedUntil, l.tickCount+penaltyTicks+l.env.Random().IntN(penaltyTicks))
}

func (l *lease) leaveSupplier(penaltyTicks int) {
	l.avoidExecutor(l.supplier, penaltyTicks)
	l.selectSupplier(l.chooseReplacement)
}

func (l *lease) moveTo(index int) {
	if index == l.supplier {
		return
	}
	l.moves.Inc()
	l.env.Logger().Debug("requesting a lease", "executor", index, "previous", l.supplier)
	l.stopPushTimer()
	l.supplier, l.answeredTick, l.executors[index].hasMissedProbe = index, l.tickCount, false
	l.probeSupplier()
}

// reportFault avoids id, if it is an executor, after a missing push or an invalid message.
func (l *lease) reportFault(id peer.ID) {
	if id.Role != peer.Executor {
		return
	}
	e := &l.executors[id.Index]
	l.avoidExecutor(id.Index, faultPenaltyTicks<<min(e.faultCount, maxPenaltyDoublings))
	if e.faultCount++; id.Index == l.supplier {
		l.selectSupplier(l.chooseReplacement)
	}
}
