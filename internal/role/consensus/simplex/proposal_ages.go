package simplex

import (
	"fmt"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// maxBackdatingMs is how much older than the proposals of other leaders one may be, in addition to ClockSkewMs.
const maxBackdatingMs = 5000

// minRiseTime exceeds the time in which a node reads the proposals that have waited for it.
const minRiseTime = 500 * time.Millisecond

// proposalAges gives block time its lower bound.
//
// The bound is relative to the other leaders, so neither the voter's own clock error nor a long message delay
// makes it reject the proposals of more than f leaders. A pause or a partition must not raise it.
type proposalAges struct {
	committee *protocol.Committee
	// leaders is indexed by node.
	leaders []leaderAge
}

type leaderAge struct {
	// ageMs is the local arrival time of the latest recorded proposal less its TimeMs, or 0.
	ageMs uint64
	// risenAt is the time since when its proposals have been much older than ageMs says, or zero.
	risenAt time.Time
	// From heardSince to heardAt, the leader's Votes have arrived at most maxBackdatingMs apart.
	heardSince, heardAt time.Time
}

func newProposalAges(committee *protocol.Committee) *proposalAges {
	return &proposalAges{committee: committee, leaders: make([]leaderAge, len(committee.Consensus))}
}

func computeAgeMs(timeMs uint64, arrivedAt time.Time) uint64 {
	return max(uint64(arrivedAt.UnixMilli()), timeMs) - timeMs
}

func (l *leaderAge) isInterrupted(now time.Time) bool {
	return now.Sub(l.heardAt).Abs() > maxBackdatingMs*time.Millisecond
}

// recordVotes is called with each Votes message. A node repeats those every resendInterval while its view lasts.
func (p *proposalAges) recordVotes(senderIndex int, now time.Time) {
	l := &p.leaders[senderIndex]
	if l.isInterrupted(now) {
		l.heardSince = now
	}
	l.heardAt = now
}

// recordArrival is called with each proposal, also one that is never verified because its view has ended or its parent was rejected.
// Its age counts at once if the node has heard its sender ever since timeMs, because it has then waited through no pause or partition.
func (p *proposalAges) recordArrival(senderIndex int, timeMs uint64, now time.Time) {
	if l := &p.leaders[senderIndex]; !l.isInterrupted(now) && uint64(l.heardSince.UnixMilli()) <= timeMs {
		l.ageMs, l.risenAt = computeAgeMs(timeMs, now), time.Time{}
	}
}

// checkAge records a proposal of leaderIndex with timeMs, and returns an error if it is backdated.
func (p *proposalAges) checkAge(leaderIndex int, timeMs uint64, arrivedAt time.Time) error {
	ageMs, skewMs := computeAgeMs(timeMs, arrivedAt), p.committee.Parameters.ClockSkewMs
	// A wrong clock lasts. Proposals that have waited through a pause arrive together, and must not raise the bound.
	switch l := &p.leaders[leaderIndex]; {
	case ageMs <= l.ageMs+skewMs, !l.risenAt.IsZero() && arrivedAt.Sub(l.risenAt).Abs() > minRiseTime:
		l.ageMs, l.risenAt = ageMs, time.Time{}
	case l.risenAt.IsZero():
		l.risenAt = arrivedAt
	}
	agesMs := make([]uint64, len(p.leaders))
	for index := range p.leaders {
		agesMs[index] = p.leaders[index].ageMs
	}
	// At least one honest leader's proposal was as old as the (f+1)th oldest.
	slices.Sort(agesMs)
	usualAgeMs := agesMs[len(agesMs)-1-p.committee.GetFaultBound(peer.Consensus)]
	if maxAgeMs := usualAgeMs + skewMs + maxBackdatingMs; ageMs > maxAgeMs {
		return fmt.Errorf("%w header: TimeMs=%d is %d ms old, expected at most %d",
			protocol.ErrInvalid, timeMs, ageMs, maxAgeMs)
	}
	return nil
}
