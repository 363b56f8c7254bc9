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

// proposalAges gives block time its lower bound. The zero value is empty.
//
// The bound is relative to the other leaders, so neither the voter's own clock error nor a long message delay
// makes it reject the proposals of more than f leaders.
type proposalAges struct {
	// agesMs holds, by leader, the local arrival time of the latest proposal less its TimeMs, or 0.
	agesMs []uint64
	// risenAt holds, by leader, the time since when its proposals have been much older than agesMs says, or zero.
	risenAt []time.Time
}

// checkAge records a proposal of leaderIndex with timeMs, and returns an error if it is backdated.
func (p *proposalAges) checkAge(
	committee *protocol.Committee, leaderIndex int, timeMs uint64, arrivedAt time.Time,
) error {
	if p.agesMs == nil {
		p.agesMs, p.risenAt = make([]uint64, len(committee.Consensus)), make([]time.Time, len(committee.Consensus))
	}
	ageMs := max(uint64(arrivedAt.UnixMilli()), timeMs) - timeMs
	// A wrong clock or a long delay lasts. Proposals that have waited through a pause arrive together, and must not raise the bound.
	switch risenAt := &p.risenAt[leaderIndex]; {
	case ageMs <= p.agesMs[leaderIndex]+committee.Parameters.ClockSkewMs, !risenAt.IsZero() && arrivedAt.Sub(*risenAt).Abs() > minRiseTime:
		p.agesMs[leaderIndex], *risenAt = ageMs, time.Time{}
	case risenAt.IsZero():
		*risenAt = arrivedAt
	}
	// At least one honest leader's proposal was as old as the (f+1)th oldest.
	sorted := slices.Sorted(slices.Values(p.agesMs))
	usualAgeMs := sorted[len(sorted)-1-committee.GetFaultBound(peer.Consensus)]
	maxAgeMs := usualAgeMs + committee.Parameters.ClockSkewMs + maxBackdatingMs
	if ageMs > maxAgeMs {
		return fmt.Errorf("%w header: TimeMs=%d is %d ms old, expected at most %d",
			protocol.ErrInvalid, timeMs, ageMs, maxAgeMs)
	}
	return nil
}
