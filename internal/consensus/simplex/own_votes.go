package simplex

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/bls"
	"github.com/remint/remint/internal/storage"
)

// maxFinalizeHold is how long a Finalize vote may wait to share a message with the next vote.
const maxFinalizeHold = 12 * time.Millisecond

// castVote is the only function that decides to vote. It refuses a ballot that conflicts
// with one that the node has cast, or may have cast before it lost its disk.
func (e *Engine) castVote(ballot Ballot) {
	if ballot.View <= e.finalized.View || e.mustAbstain(ballot) {
		return
	}
	r := e.getRound(ballot.View)
	if r.cast[ballot.Kind] != nil || r.cast[getConflictingKind(ballot.Kind)] != nil {
		return
	}
	r.cast[ballot.Kind] = &ballot
	e.unsigned = append(e.unsigned, ballot)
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
func (e *Engine) signBallot(ballot Ballot) hintedVote {
	signature := e.VoteKey.Sign(ballot.MakeStatement(e.Committee))
	return hintedVote{Vote{ballot, signature}, signature.ComputeHint()}
}

// prepareVotes signs the Notarize and Finalize ballots of c while the node waits for other votes. A
// prepared vote stays in memory unless castVote casts its ballot.
func (e *Engine) prepareVotes(c *candidate) {
	r, notarize := e.getRound(c.Header.View), Ballot{Kind: Notarize, View: c.Header.View, BlockID: c.id}
	finalize := Ballot{Kind: Finalize, View: notarize.View, BlockID: c.id}
	var votes []hintedVote
	e.env.Go(func() { votes = []hintedVote{e.signBallot(notarize), e.signBallot(finalize)} }, func() { r.prepared = append(r.prepared, votes...) })
}

// listPreparedVotes returns the prepared votes for the longest prefix of ballots.
func (e *Engine) listPreparedVotes(ballots []Ballot) (votes []hintedVote) {
	for _, ballot := range ballots {
		r := e.rounds[ballot.View]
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
func (e *Engine) signVotes() {
	if e.signing || len(e.unsigned) == 0 {
		return
	}
	ballots := e.unsigned[:min(len(e.unsigned), maxMessageVotes-1)]
	e.unsigned = e.unsigned[len(ballots):]
	votes := e.listPreparedVotes(ballots)
	if len(votes) == len(ballots) {
		e.persistVotes(votes)
		return
	}
	e.signing = true
	e.env.Go(func() {
		for _, ballot := range ballots[len(votes):] {
			votes = append(votes, e.signBallot(ballot))
		}
	}, func() {
		e.signing = false
		e.persistVotes(votes)
		e.signVotes()
	})
}

// persistVotes sends votes after a sync, which also covers the certificates and blocks that
// justify them. A vote in a closed view needs no record, because the finalization is stored.
func (e *Engine) persistVotes(votes []hintedVote) {
	var batch storage.Batch
	for index := range votes {
		if vote := &votes[index].Vote; vote.View > e.finalized.View {
			putBallotRecord(&batch, voteTable, vote.Ballot, vote)
		}
	}
	e.env.Persist(e.Store, &batch, func() {
		e.sendVotes(votes)
		for _, vote := range votes {
			e.addOwnVote(vote.Vote)
			if pending := e.blocks[vote.BlockID]; vote.Kind == Finalize && pending != nil && e.OnFinalizeVote != nil {
				e.OnFinalizeVote(pending.Block)
			}
		}
		e.signVotes()
	})
}

// sendVotes sends synced votes. It holds a single Finalize vote for the next Notarize vote if that is
// about to follow, which halves the messages. Draws do not wait for the finalization.
func (e *Engine) sendVotes(votes []hintedVote) {
	for _, vote := range votes {
		e.outgoing.Votes, e.outgoing.Hints = append(e.outgoing.Votes, vote.Vote), append(e.outgoing.Hints, vote.hint)
	}
	pending := e.blocks[votes[0].BlockID]
	if len(e.outgoing.Votes) == 1 && votes[0].Kind == Finalize && pending != nil &&
		e.env.Now().Sub(pending.arrivedAt)+maxFinalizeHold >= e.pacemaker.blockInterval {
		e.holdTimer.set(e.env, maxFinalizeHold, e.flushVotes)
		return
	}
	e.flushVotes()
}

func (e *Engine) flushVotes() {
	e.holdTimer.stop()
	message := e.outgoing
	message.View, e.outgoing = e.view, Votes{}
	e.env.Send(&message, e.others...)
}

func (e *Engine) addOwnVote(vote Vote) {
	if vote.View > e.finalized.View {
		r := e.getRound(vote.View)
		r.cast[vote.Kind], r.synced[vote.Kind] = &vote.Ballot, &vote
		e.countVote(e.self, vote, bls.Hint{})
	}
}

// resendVotes repeats the votes that other nodes may still need. It never signs.
func (e *Engine) resendVotes() {
	message := &Votes{View: e.view}
	for _, view := range e.listViews() {
		for _, vote := range e.rounds[view].synced {
			if vote != nil && (view == e.notarized.View || view >= e.view) && len(message.Votes) < maxMessageVotes {
				message.Votes = append(message.Votes, *vote)
			}
		}
	}
	e.env.Send(message, e.others...)
}
