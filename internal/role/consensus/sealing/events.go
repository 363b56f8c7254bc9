package sealing

import (
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// The methods of this file pass each event to a component, and that component's outputs to the others.

func (s *Sealer) handleSignedResult(sender peer.ID, message *protocol.SignedResult) {
	outcome := s.results.addSignature(sender, message)
	if outcome.repeatedShare != nil {
		s.env.Send(outcome.repeatedShare, sender)
	}
	if outcome.isConvicting {
		s.decisions.voteToConvict(protocol.ConvictWrongResult, sender.Index)
	}
	if outcome.isUnshared {
		s.advanceHeights()
		s.votes.prepareShare(message.Result.Header.Height)
	}
	if outcome.isAdded {
		s.sums.offerWaiting()
	}
}

func (s *Sealer) handleApproved(resultID protocol.Hash, approved *protocol.ApprovedResult) {
	state, r := s.results.addApproved(resultID, approved)
	if r != nil {
		s.advanceHeights()
		s.results.dropIfEmptyAndInactive(state, r)
	}
}

func (s *Sealer) handleWrongChunk(height uint64, key chunkKey) {
	convictions, isNew := s.disputes.refuteResult(height, key)
	if isNew {
		s.decisions.castVotes(convictions)
		s.advanceHeights()
	}
}

func (s *Sealer) handleSealStatus(sender peer.ID, status *sealStatus) {
	reply := s.makeSealStatus(true)
	if !status.IsReply && (status.Height < reply.Height || status.NeedsReport && status.AbstainThroughHeight <= reply.ClearHeight) {
		s.env.Send(reply, sender)
	}
	if !status.IsReply {
		s.table.sendOldSeals(sender, status.Height)
	}
	s.requester.peerHeights[sender] = status.Height
	s.recordAbstention(sender.Index, status.AbstainThroughHeight)
	s.table.commitments.RecordClearReport(sender.Index, status.ClearHeight, status.ConvictionHeight)
	s.grantClearance()
	s.requester.requestSeals()
}

func (s *Sealer) makeSealStatus(isReply bool) *sealStatus {
	status := &sealStatus{Height: s.table.getSealedHeight(), AbstainThroughHeight: s.table.commitments.GetAbstentionHeight(), IsReply: isReply}
	status.ClearHeight, status.ConvictionHeight = s.table.reportClearHeight()
	return status
}

// recordAbstention notes the height through which the consensus node with index claims to abstain.
func (s *Sealer) recordAbstention(index int, throughHeight uint64) {
	commitments := s.table.commitments
	if !commitments.RecordAbstention(index, throughHeight) || commitments.GetRecoveryHeight() <= s.table.getSealedHeight() {
		return
	}
	// A claim outlasts its abstention, so a node that is catching up hears those of heights that were sealed long ago.
	if commitments.IsStarted() && commitments.GetRecoveryHeight() > s.table.tip.ChainState.SealedHeight {
		s.env.Logger().Warn("more than f consensus nodes abstain, so heights are kept before they are sealed: this needs no --intact-nodes",
			"through_height", commitments.GetRecoveryHeight())
	}
	s.advanceHeights()
}

func (s *Sealer) handleFetchedRecords(sender peer.ID, records []*protocol.SealRecord) {
	for index := range records {
		isUsed, err := s.useRecord(sender, records[index:])
		if err != nil {
			s.faulty.addPeer(sender, "seal of another ledger with this genesis: "+err.Error())
		}
		if !isUsed {
			break
		}
	}
	s.advanceHeights()
}

// useRecord uses the first of the verified, consecutive records, and reports whether the next may follow.
func (s *Sealer) useRecord(sender peer.ID, records []*protocol.SealRecord) (isUsed bool, err error) {
	record := records[0]
	header, nextHeight := &record.Approved.Result.Header, s.table.getSealedHeight()+1
	if header.Height < s.table.getNextHeight() {
		return true, nil
	}
	if err := s.table.checkLineage(header); err != nil {
		return false, err
	}
	switch {
	case !s.table.acceptsOneSender(header):
		// The evidence lets the node vote, and the seal waits like a notice.
		resultID := header.ComputeID()
		s.handleApproved(resultID, &record.Approved)
		s.combiner.handleSealNotice(sender, &sealNotice{Height: header.Height, ResultID: resultID, Signature: record.Signature})
	case header.Height == nextHeight:
		s.appendSeal(record)
		s.metrics.fetchedSeals.Inc()
	case s.table.canSkipTo(header.Height):
		if isProven, err := s.table.checkSkip(records); !isProven {
			return false, err
		}
		s.table.skipToRecord(record)
		s.stall.restart(s.env.Now())
	}
	return true, nil
}

// advanceHeights seals what it can, and then signs every share and vote that the rules allow.
func (s *Sealer) advanceHeights() {
	for record := s.table.findAdmissibleRecord(); record != nil; record = s.table.findAdmissibleRecord() {
		s.appendSeal(record)
	}
	states := s.table.listLowestHeights(maxPendingHeights)
	for _, state := range states {
		s.combiner.verifyReceivedSeals(state)
		for _, r := range state.results {
			s.results.updateResult(state, r)
			if r.isLive() {
				s.votes.shareDraw(state, r)
				s.votes.recordDraw(r)
			}
		}
	}
	for _, state := range states {
		for _, r := range state.results {
			if r.isLive() {
				s.votes.voteForSeal(state, r)
			}
		}
	}
	s.votes.shareEarlyDraws()
	s.decisions.castVotes(s.disputes.listRecoveryKeeps())
}

// appendSeal stores and publishes the verified record of the lowest unsealed height.
func (s *Sealer) appendSeal(record *protocol.SealRecord) {
	convictions := s.table.appendRecord(record)
	s.stall.restart(s.env.Now())
	s.decisions.castVotes(convictions)
	if s.onSeal != nil {
		s.onSeal(record)
	}
}

// retryStalledHeights fetches the seals that exist elsewhere and, if the sealed height has not risen
// for a timeout, repeats what other nodes may lack.
func (s *Sealer) retryStalledHeights() {
	now, sealedHeight := s.env.Now(), s.table.getSealedHeight()
	if sealedHeight >= s.table.tip.Height {
		s.stall.restart(now)
		return
	}
	lowest := s.table.getHeight(sealedHeight + 1)
	s.requester.requestSeals()
	if lowest == nil {
		return
	}
	heightCount := s.stall.takeDueHeights(now)
	if heightCount == 0 {
		return
	}
	s.env.Send(s.makeSealStatus(false), s.peers...)
	// Nobody can vote above a height that lacks approvals, so repeats there would only add load.
	isVotable := true
	for _, state := range s.table.listLowestHeights(heightCount) {
		s.decisions.castVotes(s.disputes.listAttestations(state))
		approved := state.findApproved()
		isVotable = isVotable && approved != nil
		if isVotable {
			s.votes.repeatVote(state, approved)
		}
	}
	s.decisions.castVotes(s.disputes.listStallKeeps())
}
