package sealing

import (
	"cmp"
	"slices"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// receivedSeal is an unverified sealNotice.
type receivedSeal struct {
	*sealNotice
	sender peer.ID
}

// combiner obtains the seal signature of each height, from a quorum of votes or from another node.
type combiner struct {
	*heightTable
	// onSeal is called after a heightState has gained its seal.
	onSeal func()
}

func (c *combiner) handleSealVote(sender peer.ID, vote *sealVote) {
	state := c.getHeight(vote.Height)
	if state == nil || c.faulty.hasPeer(sender) {
		return
	}
	state.votes[sender.Index] = vote
	c.combineVotes(state, vote.ResultID)
	c.verifyReceivedSeals(state)
}

// combineVotes computes the seal of resultID if a quorum voted for it.
func (c *combiner) combineVotes(state *heightState, resultID protocol.Hash) {
	quorum := c.committee.GetQuorum()
	if state.seal != nil || state.combining || len(state.votes) < quorum {
		return
	}
	shares := make([]bls.Share, 0, len(state.votes))
	for index, vote := range state.votes {
		if vote.ResultID == resultID && !c.faulty.hasPeer(peer.ID{Role: peer.Consensus, Index: index}) {
			shares = append(shares, bls.Share{Index: index, Signature: vote.Share, Hint: vote.Hint})
		}
	}
	if len(shares) < quorum {
		return
	}
	slices.SortFunc(shares, func(a, b bls.Share) int { return cmp.Compare(a.Index, b.Index) })
	state.combining = true
	seal := &sealNotice{Height: state.height, ResultID: resultID}
	var isCombined bool
	var invalid []int
	c.env.Go(func() {
		statement := c.committee.Statements().EncodeSeal(resultID)
		seal.Signature, isCombined, invalid = bls.CombineValid(c.committee.SealKey, c.committee.ShareKeys, quorum, statement, shares)
	}, func() {
		state.combining = false
		for _, index := range invalid {
			c.faulty.addPeer(peer.ID{Role: peer.Consensus, Index: index}, "invalid seal vote")
		}
		if isCombined {
			state.seal = seal
			c.env.Send(seal, c.committee.Combiners().ListSealRecipients(seal.Height, c.env.Self())...)
			c.onSeal()
		} else if len(invalid) > 0 {
			c.combineVotes(state, resultID)
		}
	})
}

func (c *combiner) handleSealNotice(sender peer.ID, notice *sealNotice) {
	state := c.getHeight(notice.Height)
	if state == nil || state.seal != nil || c.faulty.hasPeer(sender) ||
		slices.ContainsFunc(state.receivedSeals, func(received receivedSeal) bool { return received.sender == sender }) {
		return
	}
	state.receivedSeals = append(state.receivedSeals, receivedSeal{notice, sender})
	c.verifyReceivedSeals(state)
}

// verifyReceivedSeals verifies the received seals of state in turn, until one is valid. The signature covers only the
// ResultID of a notice, so a notice waits until a result with that ID, whose header has the height, is known.
func (c *combiner) verifyReceivedSeals(state *heightState) {
	if state.seal != nil || state.isVerifyingSeal {
		return
	}
	index := slices.IndexFunc(state.receivedSeals, func(received receivedSeal) bool {
		r := state.findResult(received.ResultID)
		return r != nil && c.acceptsOneSender(&r.result.Header) || r != nil && c.hasSupportingQuorum(state, r.id)
	})
	if index < 0 {
		return
	}
	received, isValid := state.receivedSeals[index], false
	state.isVerifyingSeal = true
	c.env.Go(func() {
		isValid = bls.Verify(c.committee.SealKey, c.committee.Statements().EncodeSeal(received.ResultID), received.Signature)
	}, func() {
		state.isVerifyingSeal = false
		if isValid {
			state.seal = received.sealNotice
			c.onSeal()
			return
		}
		c.faulty.addPeer(received.sender, "invalid seal")
		state.receivedSeals = slices.Delete(state.receivedSeals, index, index+1)
		c.verifyReceivedSeals(state)
	})
}
