package verifier

import (
	"cmp"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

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
	// The choice of supplier is reviewed at firstReviewTick, when round trips are known, and then
	// every reviewTicks.
	firstReviewTick = 6
	reviewTicks     = 40

	// An executor is avoided for these numbers of ticks, plus as many again at random, so that its
	// verifiers do not return together. The penalty for a fault doubles with each one.
	unavailablePenaltyTicks = 10
	faultPenaltyTicks       = 120
	maxPenaltyDoublings     = 4

	// roundTripTolerance is how much farther than the nearest executor one may be and count as near.
	roundTripTolerance = 15 * time.Millisecond

	// A supplier has a push timeout from the request for a chunk that it should have pushed. The
	// timeout doubles on each expiry, so that verifiers stop moving if every executor is slow.
	minPushTimeout = 250 * time.Millisecond
	maxPushTimeout = 16 * time.Second
	// maxExpectedAge keeps a replayed request for an old chunk from discrediting the supplier.
	maxExpectedAge = time.Minute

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
}

// lease keeps one executor pushing chunks to the verifier.
type lease struct {
	env       node.Env
	executors []executorState
	tickCount int
	// onFirstAccept is called when the first lease is granted, and is nil afterwards.
	onFirstAccept func()

	// supplier is the executor that is asked to push. grantor is the last that accepted, at
	// acceptedAt. It is cancelled only after its successor accepts, so that a move loses no chunk.
	supplier, grantor int
	acceptedAt        time.Time
	// answeredTick is the tick of the supplier's selection or last acceptance.
	answeredTick int

	pushTimeout time.Duration
	// cancelPushTimer is nil unless a push is expected.
	cancelPushTimer func()

	moves prometheus.Counter
}

func makeExecutorID(index int) peer.ID { return peer.ID{Role: peer.Executor, Index: index} }

func startLease(env node.Env, committee *protocol.Committee, onFirstAccept func()) *lease {
	l := &lease{
		env: env, executors: make([]executorState, len(committee.Executors)), onFirstAccept: onFirstAccept,
		supplier: noExecutor, grantor: noExecutor, pushTimeout: minPushTimeout,
		moves: node.NewCounter(env, "remint_verifier_supplier_changes_total", "Selections of another supplier."),
	}
	env.Connect(committee.ListIDs(peer.Executor)...)
	node.Handle(env, l.handleReply, peer.Executor)
	node.Repeat(env, tickInterval, l.handleTick)
	l.moveTo(spreadIndex(env.Self().Index, len(l.executors)))
	return l
}

// spreadIndex maps verifiers to [0, count) by multiples of the golden ratio. Unlike a remainder, that
// is also even for the verifiers of one region, whose indexes may share a stride.
func spreadIndex(verifierIndex, count int) int {
	return int(uint64(uint32(verifierIndex)*0x9e3779b9) * uint64(count) >> 32)
}

func (l *lease) handleTick() {
	l.tickCount++
	unansweredTicks := l.tickCount - l.answeredTick
	switch {
	case unansweredTicks >= renewalTicks+answerTicks || l.supplier != l.grantor && unansweredTicks >= answerTicks ||
		!l.env.GetLink(makeExecutorID(l.supplier)).Up:
		l.leaveSupplier(unavailablePenaltyTicks)
	case l.tickCount%reviewTicks == firstReviewTick:
		l.pushTimeout = max(l.pushTimeout/2, minPushTimeout)
		l.selectSupplier()
	}
	if unansweredTicks = l.tickCount - l.answeredTick; unansweredTicks >= renewalTicks || l.supplier != l.grantor && unansweredTicks > 0 {
		l.env.Send(&protocol.SupplyRequest{}, makeExecutorID(l.supplier))
	}
}

func (l *lease) handleReply(sender peer.ID, reply *protocol.SupplyReply) {
	if sender.Index != l.supplier {
		return
	}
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
	// The empty reply opens the bulk connection before the first push needs it.
	l.env.Send(&protocol.ChunkRequest{}, sender)
	if l.onFirstAccept != nil {
		l.onFirstAccept()
		l.onFirstAccept = nil
	}
}

func (l *lease) avoidExecutor(index, penaltyTicks int) {
	e := &l.executors[index]
	e.avoidedUntil = max(e.avoidedUntil, l.tickCount+penaltyTicks+l.env.Random().IntN(penaltyTicks))
}

func (l *lease) leaveSupplier(penaltyTicks int) {
	l.avoidExecutor(l.supplier, penaltyTicks)
	l.selectSupplier()
}

// selectSupplier moves to the verifier's choice among the nearest usable executors. If all are
// avoided, it takes the reachable one whose penalty ends first, at most once per answerTicks.
func (l *lease) selectSupplier() {
	var reachable []int
	for index := range l.executors {
		if l.executors[index].link = l.env.GetLink(makeExecutorID(index)); l.executors[index].link.Up {
			reachable = append(reachable, index)
		}
	}
	if len(reachable) == 0 {
		return
	}
	best := l.executors[slices.MinFunc(reachable, l.compareExecutors)]
	if best.avoidedUntil > l.tickCount && l.tickCount-l.answeredTick < answerTicks {
		return
	}
	near := slices.DeleteFunc(reachable, func(index int) bool {
		e := &l.executors[index]
		return e.avoidedUntil > max(l.tickCount, best.avoidedUntil) || e.link.RoundTrip > best.link.RoundTrip+roundTripTolerance
	})
	l.moveTo(near[spreadIndex(l.env.Self().Index, len(near))])
}

// compareExecutors orders executors by the end of their penalty, and then by round trip.
func (l *lease) compareExecutors(a, b int) int {
	x, y := &l.executors[a], &l.executors[b]
	return cmp.Or(cmp.Compare(max(x.avoidedUntil, l.tickCount), max(y.avoidedUntil, l.tickCount)), cmp.Compare(x.link.RoundTrip, y.link.RoundTrip))
}

func (l *lease) moveTo(index int) {
	if index == l.supplier {
		return
	}
	l.moves.Inc()
	l.stopPushTimer()
	l.supplier, l.answeredTick = index, l.tickCount
	l.env.Send(&protocol.SupplyRequest{}, makeExecutorID(index))
}

// listSources returns all executors in the order in which a pull asks them.
func (l *lease) listSources() []peer.ID {
	indexes := l.env.Random().Perm(len(l.executors))
	slices.SortStableFunc(indexes, l.compareExecutors)
	sources := []peer.ID{makeExecutorID(l.supplier)}
	for _, isUp := range []bool{true, false} {
		for _, index := range indexes {
			if l.executors[index].link.Up == isUp {
				sources = appendUnique(sources, makeExecutorID(index))
			}
		}
	}
	return sources
}

// expectPush notes that the first-stage chunk with key, of a block with blockTime, was requested
// before it was pushed. The verifier leaves the supplier unless the push follows.
func (l *lease) expectPush(key chunkKey, blockTime time.Time) {
	if l.cancelPushTimer != nil || l.grantor != l.supplier || blockTime.Before(l.acceptedAt) || l.env.Now().Sub(blockTime) > maxExpectedAge {
		return
	}
	l.executors[l.supplier].expectedPush = key
	l.cancelPushTimer = l.env.After(l.pushTimeout, func() {
		l.cancelPushTimer, l.pushTimeout = nil, min(2*l.pushTimeout, maxPushTimeout)
		l.reportFault(makeExecutorID(l.supplier))
	})
}

// recordPush notes a push. One that was expected and is late shows a slow executor, whose penalty
// it shortens.
func (l *lease) recordPush(sender peer.ID, key chunkKey) {
	e := &l.executors[sender.Index]
	if e.expectedPush != key {
		return
	}
	e.expectedPush, e.avoidedUntil = chunkKey{}, min(e.avoidedUntil, l.tickCount+unavailablePenaltyTicks)
	if sender.Index == l.supplier {
		l.stopPushTimer()
	}
}

func (l *lease) stopPushTimer() {
	if l.cancelPushTimer != nil {
		l.cancelPushTimer()
		l.cancelPushTimer = nil
	}
}

// reportFault avoids id, if it is an executor, after a missing push or an invalid message.
func (l *lease) reportFault(id peer.ID) {
	if id.Role != peer.Executor {
		return
	}
	e := &l.executors[id.Index]
	l.avoidExecutor(id.Index, faultPenaltyTicks<<min(e.faultCount, maxPenaltyDoublings))
	if e.faultCount++; id.Index == l.supplier {
		l.selectSupplier()
	}
}
