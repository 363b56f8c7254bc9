package simplex

import (
	"math"
	"slices"
	"time"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/relay"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/runtime/trace"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// A vote goes to the node's own site after 1/nearDelayDivisor of the shortest round trip to another.
	nearDelayDivisor = 5
	// relayedHoldDivisor shortens the wait of a Finalize vote for the next vote.
	relayedHoldDivisor = 3
)

// localVoter casts, signs, syncs and sends the votes of this node, in that order.
type localVoter struct {
	*localNode
	views     *viewTable
	blocks    *blockStore
	rejoin    *rejoiner
	pacemaker *pacemaker
	elector   *elector
	relay     *relay.Relay
	// onVote is called with each synced vote in an open view.
	onVote func(voter int, vote Vote, hint bls.Hint)
	// onNotarizeSent is called with the view of each new Notarize vote.
	onNotarizeSent func(view protocol.View)

	// unsigned holds the ballots that were cast but not yet given to the signer.
	unsigned []Ballot
	signing  bool
	// outgoing holds a synced Finalize vote until holdTimer expires or another vote joins it.
	outgoing  Votes
	holdTimer timer
}

// castVote is the only function that decides to vote. It refuses a ballot that conflicts
// with one that the node has cast, or may have cast before it lost its disk.
func (v *localVoter) castVote(ballot Ballot) (isCast bool) {
	if ballot.View <= v.views.finalized.View || v.rejoin.mustAbstain(ballot) {
		return false
	}
	r := v.views.getRound(ballot.View)
	if r.cast[ballot.Kind] != nil || r.cast[getConflictingKind(ballot.Kind)] != nil {
		return false
	}
	r.cast[ballot.Kind] = &ballot
	v.unsigned = append(v.unsigned, ballot)
	return true
}

// getConflictingKind returns the kind of vote that excludes a later one of kind in the same view.
func getConflictingKind(kind Kind) Kind {
	return [kindCount]Kind{Notarize: Notarize, Nullify: Finalize, Finalize: Nullify}[kind]
}

// hintedVote is a vote of this node with the hint of its signature.
type hintedVote struct {
	Vote
	hint bls.Hint
}

// signBallot runs off the loop.
func (v *localVoter) signBallot(ballot Ballot) hintedVote {
	signature := v.VoteKey.Sign(ballot.MakeStatement(v.Committee))
	return hintedVote{Vote{ballot, signature}, signature.ComputeHint()}
}

// prepareVotes signs the Notarize and Finalize ballots of c while the node waits for other votes. A
// prepared vote stays in memory unless castVote casts its ballot.
func (v *localVoter) prepareVotes(c *pendingProposal) {
	r, notarize := v.views.getRound(c.Header.View), Ballot{Kind: Notarize, View: c.Header.View, BlockID: c.id}
	finalize := Ballot{Kind: Finalize, View: notarize.View, BlockID: c.id}
	var votes []hintedVote
	v.env.Go(func() { votes = []hintedVote{v.signBallot(notarize), v.signBallot(finalize)} }, func() { r.prepared = append(r.prepared, votes...) })
}

// listPreparedVotes returns the prepared votes for the longest prefix of ballots.
func (v *localVoter) listPreparedVotes(ballots []Ballot) (votes []hintedVote) {
	for _, ballot := range ballots {
		r := v.views.rounds[ballot.View]
		if r == nil {
			break
		}
		index := slices.IndexFunc(r.prepared, func(vote hintedVote) bool { return vote.Ballot == ballot })
		if index < 0 {
			break
		}
		votes = append(votes, r.prepared[index])
	}
	return votes
}

// signVotes signs, syncs and sends the cast ballots, as one message. It leaves room for a held vote.
func (v *localVoter) signVotes() {
	if v.signing || len(v.unsigned) == 0 {
		return
	}
	ballots := v.unsigned[:min(len(v.unsigned), maxMessageVotes-1)]
	v.unsigned = v.unsigned[len(ballots):]
	votes, startedAt := v.listPreparedVotes(ballots), v.env.Now()
	if len(votes) == len(ballots) {
		v.persistVotes(votes, startedAt)
		return
	}
	v.signing = true
	v.env.Go(func() {
		for _, ballot := range ballots[len(votes):] {
			votes = append(votes, v.signBallot(ballot))
		}
	}, func() {
		v.signing = false
		v.persistVotes(votes, startedAt)
		v.signVotes()
	})
}

// persistVotes sends votes after a sync, which also covers the certificates and blocks that
// justify them. A vote in a closed view needs no record, because the finalization is stored.
func (v *localVoter) persistVotes(votes []hintedVote, startedAt time.Time) {
	var batch storage.Batch
	for index := range votes {
		if vote := &votes[index].Vote; vote.View > v.views.finalized.View {
			putBallotRecord(&batch, voteTable, vote.Ballot, vote)
		}
	}
	v.env.Persist(v.Store, &batch, func() {
		v.pacemaker.recordVoteDelay(v.env.Now().Sub(startedAt))
		// The few draw shares would otherwise wait behind a message to every node.
		for _, vote := range votes {
			if vote.Kind == Finalize {
				v.reportFinalizeVote(vote.BlockID)
			}
		}
		v.sendVotes(votes)
		for _, vote := range votes {
			v.addOwnVote(vote.Vote)
			if vote.Kind == Notarize {
				v.blocks.traceBlock(trace.NotarizeVote, vote.BlockID)
				v.onNotarizeSent(vote.View)
			}
		}
		v.signVotes()
	})
}

func (v *localVoter) reportFinalizeVote(blockID protocol.Hash) {
	branch, _, _ := v.blocks.listBranch(blockID)
	if len(branch) > 0 && v.OnFinalizeVote != nil {
		v.OnFinalizeVote(branch)
	}
}

// sendVotes sends synced votes. A single Finalize vote waits for the next vote, which halves the messages. It waits
// at most one voting round. A seal vote needs the executors' copies of the finalized block, which then come about as late as
// the fastest approvals. So the wait is shorter if combiners make a message cheap.
func (v *localVoter) sendVotes(votes []hintedVote) {
	for _, vote := range votes {
		v.outgoing.Votes, v.outgoing.Hints = append(v.outgoing.Votes, vote.Vote), append(v.outgoing.Hints, vote.hint)
	}
	holdTime := min(v.pacemaker.roundTrips.quorum/2, v.pacemaker.blockInterval)
	if v.relay.HasSubscribers() {
		holdTime /= relayedHoldDivisor
	}
	holdTime = holdTime.Truncate(time.Millisecond)
	if len(v.outgoing.Votes) == 1 && votes[0].Kind == Finalize && holdTime > 0 {
		v.holdTimer.set(v.env, holdTime, v.flushVotes)
		return
	}
	v.flushVotes()
}

// completeMessage sets the fields of message that describe this node.
func (v *localVoter) completeMessage(message *Votes) {
	message.View, message.SealedHeight = v.views.current, v.Application.GetSealedHeight()
	v.elector.writeClaims(message)
	message.MeanRoundTripMs = uint16(min(v.pacemaker.roundTrips.mean.Milliseconds(), math.MaxUint16))
	message.VoteDelayUs = uint32(v.pacemaker.voteDelay.Microseconds())
	if v.rejoin.record.mayHaveForgotten(Notarize, v.views.current) {
		message.AbstainsThroughView = v.rejoin.record.floor.View + forgottenViews[Notarize]
	}
}

// sendClaims sends a message without votes, and past the combiners.
func (v *localVoter) sendClaims() {
	message := &Votes{}
	v.completeMessage(message)
	v.env.Send(message, v.others...)
}

// flushVotes sends the outgoing votes. Nullify votes bypass the combiners, because few of them can already decide a view.
func (v *localVoter) flushVotes() {
	v.holdTimer.stop()
	message := v.outgoing
	v.outgoing = Votes{}
	v.completeMessage(&message)
	var relayed bitmap.Bitmap
	if !slices.ContainsFunc(message.Votes, func(vote Vote) bool { return vote.Kind == Nullify }) {
		relayed = v.relay.SendMessage(&message)
	}
	isRelayed := func(id peer.ID) bool { return relayed.Has(id.Index) }
	v.env.Send(&message, slices.DeleteFunc(slices.Clone(v.distant), isRelayed)...)
	near := slices.DeleteFunc(slices.Clone(v.near), isRelayed)
	if len(near) == 0 {
		return
	}
	if delay := v.getNearDelay(); delay > 0 {
		v.env.After(delay, func() { v.env.Send(&message, near...) })
	} else {
		v.env.Send(&message, near...)
	}
}

// getNearDelay returns how long a vote waits before it goes to the node's own site. That site cannot complete
// a quorum before the distant votes arrive, and its messages would meanwhile compete with the urgent ones.
func (v *localVoter) getNearDelay() time.Duration {
	var roundTrips []time.Duration
	for _, id := range v.distant {
		if link := v.env.GetLink(id); link.Up {
			roundTrips = append(roundTrips, link.RoundTrip)
		}
	}
	if len(roundTrips) == 0 || len(v.near)+1 >= v.Committee.GetQuorum() {
		return 0
	}
	return (slices.Min(roundTrips) / nearDelayDivisor).Truncate(time.Millisecond)
}

func (v *localVoter) addOwnVote(vote Vote) {
	if vote.View > v.views.finalized.View {
		r := v.views.getRound(vote.View)
		r.cast[vote.Kind], r.synced[vote.Kind] = &vote.Ballot, &vote
		v.onVote(v.self, vote, bls.Hint{})
	}
}

// resendVotes repeats the votes that other nodes may still need. It never signs.
func (v *localVoter) resendVotes() {
	message := &Votes{}
	v.completeMessage(message)
	for _, view := range v.views.listViews() {
		for _, vote := range v.views.rounds[view].synced {
			if vote != nil && (view == v.views.notarized.View || view >= v.views.current) && len(message.Votes) < maxMessageVotes {
				message.Votes = append(message.Votes, *vote)
			}
		}
	}
	v.env.Send(message, v.others...)
}
