//go:build byzantine

package consensus

import (
	"math"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/relay"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// maxUnpunishedPause is just below the pause for which a leader is replaced.
	maxUnpunishedPause = 55 * time.Millisecond

	// The types of messages that package sealing does not export.
	approvedNoticeType, sealVoteType = 96, 97
)

func measureQuorumRoundTrip(env node.Env, committee *protocol.Committee) time.Duration {
	var roundTrips []time.Duration
	for _, id := range committee.ListIDs(peer.Consensus) {
		roundTrips = append(roundTrips, env.GetLink(id).RoundTrip)
	}
	slices.Sort(roundTrips)
	return roundTrips[committee.GetQuorum()-1]
}

// delayProposals returns an Env whose proposals arrive shortly before the timeout for the first one of a leader.
func delayProposals(env node.Env, committee *protocol.Committee, reportFault func()) node.Env {
	return node.DelayMessages[*simplex.Proposal](env, func() time.Duration {
		return measureQuorumRoundTrip(env, committee)/2 + maxUnpunishedPause
	}, reportFault)
}

// delayBatches returns the interceptor of a leader that orders each batch shortly before it would be replaced for that.
func delayBatches(env node.Env, committee *protocol.Committee, reportFault func()) func(deliver func()) {
	return func(deliver func()) {
		reportFault()
		env.After(measureQuorumRoundTrip(env, committee)+maxUnpunishedPause, deliver)
	}
}

// withholdProposals returns an Env that votes, so that the node seems healthy, and sends no proposal.
func withholdProposals(env node.Env, reportFault func()) node.Env {
	return node.FilterMessages(env, func(message node.Message, _ []peer.ID) node.Message {
		if _, isProposal := message.(*simplex.Proposal); !isProposal {
			return message
		}
		reportFault()
		return nil
	})
}

// opposeLeaders returns an Env that replaces the votes of each message by Nullify for the next view, and requests the last term.
// One honest node's Nullify vote then fails a view.
func opposeLeaders(env node.Env, config Config, reportFault func()) node.Env {
	others := slices.DeleteFunc(config.Committee.ListIDs(peer.Consensus), func(id peer.ID) bool { return id == env.Self() })
	var lastView, opposedView protocol.View
	node.Handle(env, func(_ peer.ID, proposal *simplex.Proposal) { lastView = proposal.Block.Header.View }, peer.Consensus)
	return node.FilterMessages(env, func(message node.Message, _ []peer.ID) node.Message {
		_, isVotes := message.(*simplex.Votes)
		if _, isRelayed := message.(*relay.Envelope); !isVotes && !isRelayed {
			return message
		}
		if opposedView <= lastView {
			opposedView = lastView + 1
			ballot := simplex.Ballot{Kind: simplex.Nullify, View: opposedView}
			env.Send(&simplex.Votes{
				View: lastView, Claims: [2]simplex.TermClaim{{RequestedTerm: math.MaxUint16}, {RequestedTerm: math.MaxUint16}},
				Votes: []simplex.Vote{{Ballot: ballot, Signature: config.Identity.VoteKey.Sign(ballot.MakeStatement(config.Committee))}},
			}, others...)
			reportFault()
		}
		return nil
	})
}

// withholdSealing returns an Env that only orders and reports its status, so that the node seems healthy.
// It sends no share, no block or seal to a subscriber, and no seal that it combines.
func withholdSealing(env node.Env, reportFault func()) node.Env {
	return node.FilterMessages(env, func(message node.Message, recipients []peer.ID) node.Message {
		_, isStatus := message.(*protocol.ChainStatus)
		isInternal := len(recipients) > 0 && recipients[0].Role == peer.Consensus
		if messageType := message.Spec().Type; isStatus || isInternal && messageType != approvedNoticeType && messageType != sealVoteType {
			return message
		}
		reportFault()
		return nil
	})
}
