package consensus

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

// recipientPolicy is how an inconsistentEnv treats one recipient.
type recipientPolicy struct {
	dropsProposals, equivocates, nullifies, claimsSeal, abstains bool
	// droppedKind is that of the withheld votes, and may be none of the kinds.
	droppedKind               simplex.Kind
	proposalDelay             time.Duration
	termOffset, requestOffset int
}

// inconsistentEnv is that of a faulty node that sends each recipient other proposals, votes and claims.
type inconsistentEnv struct {
	node.Env
	config Config
	// policies is indexed by recipient.
	policies []recipientPolicy
}

func (e *inconsistentEnv) drawPolicies() {
	random := e.Random()
	isDrawn := func() bool { return random.IntN(4) == 0 }
	for index := range e.policies {
		e.policies[index] = recipientPolicy{
			dropsProposals: isDrawn(), equivocates: isDrawn(), nullifies: isDrawn(), claimsSeal: isDrawn(), abstains: isDrawn(),
			droppedKind: simplex.Kind(random.IntN(8)), proposalDelay: time.Duration(max(random.IntN(600)-300, 0)) * time.Millisecond,
			termOffset: random.IntN(5) - 2, requestOffset: random.IntN(4),
		}
	}
}

func (e *inconsistentEnv) Send(message node.Message, recipients ...peer.ID) {
	switch message := message.(type) {
	case *simplex.Proposal:
		for _, id := range recipients {
			e.sendProposal(*message, id)
		}
	case *simplex.Votes:
		for _, id := range recipients {
			e.sendVotes(*message, id)
		}
	default:
		e.Env.Send(message, recipients...)
	}
}

func (e *inconsistentEnv) sendProposal(proposal simplex.Proposal, recipient peer.ID) {
	policy := e.policies[recipient.Index]
	if policy.equivocates {
		proposal.Block.Header.TimeMs++
	}
	if !policy.dropsProposals {
		e.After(policy.proposalDelay, func() { e.Env.Send(&proposal, recipient) })
	}
}

func (e *inconsistentEnv) sendVotes(votes simplex.Votes, recipient peer.ID) {
	policy := e.policies[recipient.Index]
	votes.Votes = slices.DeleteFunc(slices.Clone(votes.Votes), func(vote simplex.Vote) bool { return vote.Kind == policy.droppedKind })
	votes.Hints, votes.MeanRoundTripMs, votes.VoteDelayUs = nil, 0, 0
	if ballot := (simplex.Ballot{Kind: simplex.Nullify, View: votes.View}); policy.nullifies && len(votes.Votes) == 1 {
		signature := e.config.Identity.VoteKey.Sign(ballot.MakeStatement(e.config.Committee))
		votes.Votes = append(votes.Votes, simplex.Vote{Ballot: ballot, Signature: signature})
	}
	if policy.claimsSeal {
		votes.SealedHeight = math.MaxUint32
	}
	if policy.abstains {
		votes.AbstainsThroughView = votes.View + 100
	}
	for index, claim := range votes.Claims {
		term := max(int(claim.Term)+policy.termOffset, 0)
		votes.Claims[index] = simplex.TermClaim{Term: uint16(term), RequestedTerm: uint16(term + policy.requestOffset)}
	}
	e.Env.Send(&votes, recipient)
}

func TestProgressWithInconsistentNodesAndRestarts(t *testing.T) {
	forEachSeed(t, 6, func(t *testing.T, seed uint64) {
		faultyCount := 1 + int(seed%2)
		policyInterval := []time.Duration{40 * time.Millisecond, time.Second, time.Hour}[seed%3]
		n := newNetwork(t, seed, networkOptions{
			size: makeSize(3*faultyCount + 1), faultyCount: faultyCount, hasLinkState: true, simulation: simulation.Options{Network: healthyNetwork},
			startFaulty: func(env node.Env, config Config) error {
				faulty := &inconsistentEnv{env, config, make([]recipientPolicy, len(config.Committee.Consensus))}
				faulty.drawPolicies()
				node.Repeat(env, policyInterval, faulty.drawPolicies)
				_, err := Start(faulty, config)
				return err
			},
		})
		for range 3 {
			n.requireProgress()
			n.runLoad(loadInterval, time.Second)
			for _, machine := range n.machines {
				if n.Random().IntN(4) > 0 {
					machine.Restart()
				}
			}
		}
		n.requireProgress()
	})
}
