package verifier

import (
	"cmp"
	"slices"
	"time"

	"github.com/remint/remint/internal/peer"
)

// roundTripTolerance is how much farther than the nearest executor one may be and count as near.
const roundTripTolerance = 15 * time.Millisecond

// spreadIndex maps verifiers to [0, count) by multiples of the golden ratio. Unlike a remainder, that
// is also even for the verifiers of one region, whose indexes may share a stride.
func spreadIndex(verifierIndex, count int) int {
	return int(uint64(uint32(verifierIndex)*0x9e3779b9) * uint64(count) >> 32)
}

// chooseEvenly gives the executors of near equal shares of the verifiers that see the same list.
func (l *lease) chooseEvenly(near []int) int { return near[spreadIndex(l.env.Self().Index, len(near))] }

// chooseReplacement prefers the grantor, which still pushes. It does not use spreadIndex, which
// would send all verifiers of a failed executor to the same neighbor.
func (l *lease) chooseReplacement(near []int) int {
	if slices.Contains(near, l.grantor) {
		return l.grantor
	}
	return near[l.env.Random().IntN(len(near))]
}

// selectSupplier moves to the result of choose among the nearest usable executors. If all are
// avoided, it takes the reachable one whose penalty ends first, at most once per answerTicks.
func (l *lease) selectSupplier(choose func(near []int) int) {
	var reachable []int
	for index := range l.executors {
		e := &l.executors[index]
		wasUp := e.link.Up
		if e.link = l.env.GetLink(makeExecutorID(index)); !e.link.Up {
			continue
		}
		if reachable = append(reachable, index); !wasUp {
			l.warmBulkConnection(index)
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
	l.moveTo(choose(near))
}

// compareExecutors orders executors by the end of their penalty, and then by round trip.
func (l *lease) compareExecutors(a, b int) int {
	x, y := &l.executors[a], &l.executors[b]
	return cmp.Or(cmp.Compare(max(x.avoidedUntil, l.tickCount), max(y.avoidedUntil, l.tickCount)), cmp.Compare(x.link.RoundTrip, y.link.RoundTrip))
}

// listSources returns all executors in the order in which a pull asks them. The supplier is first,
// or second if isPushLate, because it then pushes the chunk as soon as it could answer.
func (l *lease) listSources(isPushLate bool) []peer.ID {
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
	if isPushLate && len(sources) > 1 {
		sources[0], sources[1] = sources[1], sources[0]
	}
	return sources
}
