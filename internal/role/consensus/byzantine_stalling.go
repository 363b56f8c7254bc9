//go:build byzantine

package consensus

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// A view times out after 4 voting rounds of at least minVotingRound, and a proposal travels for one.
	delayedRoundCount = 3
	minVotingRound    = 25 * time.Millisecond

	// The types of messages that package sealing does not export.
	approvedNoticeType, sealVoteType = 96, 97
)

// delayProposals returns an Env whose proposals arrive shortly before the timeout of their view.
func delayProposals(env node.Env, committee *protocol.Committee, reportFault func()) node.Env {
	return node.DelayMessages[*simplex.Proposal](env, func() time.Duration {
		var roundTrips []time.Duration
		for _, id := range committee.ListIDs(peer.Consensus) {
			roundTrips = append(roundTrips, env.GetLink(id).RoundTrip)
		}
		slices.Sort(roundTrips)
		return delayedRoundCount * max(roundTrips[committee.GetQuorum()-1]/2, minVotingRound)
	}, reportFault)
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
