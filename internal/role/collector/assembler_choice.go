package collector

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// minAssemblerRoundTrip is the round trip below which a site gains too little to pay for the copies
	// of the votes.
	minAssemblerRoundTrip = 10 * time.Millisecond
	// A vote is late if it takes maxVoteDelay longer than the round trip. A member is slow after
	// maxLateVotes consecutive late ones, which a single pause does not cause.
	maxVoteDelay = 15 * time.Millisecond
	maxLateVotes = 4
)

// assemblerChoice selects an author's assemblers. Votes on a proposal wait for them, so it replaces slow
// ones. The choice is otherwise stable, so that the connections of the holders to an assembler are reused.
type assemblerChoice struct {
	env       node.Env
	committee *protocol.Committee
	// candidates holds the members of the cluster, in order of preference.
	candidates     []int
	lateVoteCounts map[int]int
}

func newAssemblerChoice(env node.Env, committee *protocol.Committee) *assemblerChoice {
	return &assemblerChoice{env: env, committee: committee, candidates: slices.Clone(committee.GetCluster(env.Self().Index)), lateVoteCounts: map[int]int{}}
}

// selectAssemblers returns the first reachable candidate in each other site that is distant.
func (a *assemblerChoice) selectAssemblers() (assemblers []int) {
	coveredSites := []string{a.committee.Collectors[a.env.Self().Index].Site}
	for _, index := range a.candidates {
		site := a.committee.Collectors[index].Site
		if len(assemblers) == protocol.MaxAssemblers || slices.Contains(coveredSites, site) {
			continue
		}
		if link := a.env.GetLink(peer.ID{Role: peer.Collector, Index: index}); link.Up && link.RoundTrip >= minAssemblerRoundTrip {
			assemblers, coveredSites = append(assemblers, index), append(coveredSites, site)
		}
	}
	return assemblers
}

// recordVote notes that a member of the cluster voted delay after an offer. A slow one becomes the last candidate.
func (a *assemblerChoice) recordVote(member peer.ID, delay time.Duration) {
	if delay <= a.env.GetLink(member).RoundTrip+maxVoteDelay {
		delete(a.lateVoteCounts, member.Index)
	} else if a.lateVoteCounts[member.Index]++; a.lateVoteCounts[member.Index] == maxLateVotes {
		a.candidates = append(slices.DeleteFunc(a.candidates, func(index int) bool { return index == member.Index }), member.Index)
	}
}
