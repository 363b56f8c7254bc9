package replica

import (
	"time"

	"github.com/remint/remint/internal/ledger/follower"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// maxEvidenceChecks bounds the concurrent checks, each of which uses several cores.
	maxEvidenceChecks = 8
	// maxEvidenceCopies bounds the unchecked copies that a height keeps, and maxEvidenceDistance the
	// heights above the last record that keep any.
	maxEvidenceCopies   = 3
	maxEvidenceDistance = 4
	evidenceRetryDelay  = 200 * time.Millisecond
)

// evidenceState is the progress of verifying the approvals of one seal record.
type evidenceState struct {
	isValid, isChecking bool
	// hasFailed is true once the record's own evidence was found invalid.
	hasFailed bool
	// copies holds the evidence of the latest messages about this height.
	copies []evidenceCopy
}

// evidenceCopy is unchecked evidence. sender is nil for the evidence of the record itself.
type evidenceCopy struct {
	sender   *peer.ID
	approved *protocol.ApprovedResult
}

// evidenceChecker verifies the evidence of seal records before they are archived. A seal does not
// cover its evidence, so a faulty consensus node can pair a genuine seal with false approvals. The
// checker then tries the copies from the follower's other sources, and asks random nodes.
type evidenceChecker struct {
	env       node.Env
	committee *protocol.Committee
	// delegate is Config.DelegateEvidence.
	delegate   func(*protocol.ApprovedResult, func(isValid bool)) bool
	window     *window
	follower   *follower.Follower
	checkCount int
	// nextHeight is the lowest height whose first check has not started.
	nextHeight uint64
	// bans holds the consensus nodes that sent an invalid copy. Their later copies are ignored,
	// because a flood of them would displace every valid one.
	bans node.BanList
}

func newEvidenceChecker(env node.Env, config *Config, w *window) *evidenceChecker {
	return &evidenceChecker{env: env, committee: config.Committee, delegate: config.DelegateEvidence, window: w, nextHeight: w.baseHeight + 1}
}

// startChecks checks the new records in order of height.
func (e *evidenceChecker) startChecks() {
	e.nextHeight = max(e.nextHeight, e.window.baseHeight+1, e.committee.GetBaseHeight()+1)
	for ; e.checkCount < maxEvidenceChecks && e.window.getRecord(e.nextHeight) != nil; e.nextHeight++ {
		s := e.window.slots[e.nextHeight]
		e.checkEvidence(s, evidenceCopy{approved: &s.record.Approved})
	}
}

func (e *evidenceChecker) checkEvidence(s *slot, unchecked evidenceCopy) {
	e.checkCount++
	s.evidence.isChecking = true
	approved := unchecked.approved
	finishCheck := func(isValid bool) {
		e.checkCount--
		s.evidence.isChecking = false
		if isValid {
			s.record = &protocol.SealRecord{Approved: *approved, Signature: s.record.Signature}
			s.evidence = evidenceState{isValid: true}
		} else {
			// An upstream passes on a record before it has checked the evidence.
			if unchecked.sender != nil && unchecked.sender.Role == peer.Consensus {
				e.bans.BanPeer(e.env, *unchecked.sender, node.PermanentBan, "invalid seal evidence")
			}
			if !s.evidence.hasFailed {
				s.evidence.hasFailed = true
				e.requestCopies(s)
			}
			e.checkNextCopy(s)
		}
		e.startChecks()
		e.window.onChange()
	}
	isValid := approved.Result.Header.ComputeID() == s.resultID
	if !isValid || e.delegate == nil || !e.delegate(approved, finishCheck) {
		e.env.Go(func() { isValid = isValid && e.committee.Signatures().VerifyApprovedResult(approved) == nil }, func() { finishCheck(isValid) })
	}
}

func (e *evidenceChecker) checkNextCopy(s *slot) {
	if evidence := &s.evidence; evidence.hasFailed && !evidence.isChecking && len(evidence.copies) > 0 {
		last := len(evidence.copies) - 1
		unchecked := evidence.copies[last]
		evidence.copies = evidence.copies[:last]
		e.checkEvidence(s, unchecked)
	}
}

// requestCopies asks one random node after another until s has valid evidence. Only the lowest
// such height asks, because a reply covers the following ones too.
func (e *evidenceChecker) requestCopies(s *slot) {
	height := s.record.Approved.Result.Header.Height
	if s.evidence.isValid || e.window.slots[height] != s {
		return
	}
	if previous := e.window.slots[height-1]; previous == nil || !previous.evidence.hasFailed {
		e.env.Send(&protocol.SealRequest{FromHeight: height}, e.follower.SelectRandomSource())
	}
	e.env.After(evidenceRetryDelay, func() { e.requestCopies(s) })
}

func (e *evidenceChecker) handleRecords(sender peer.ID, message *protocol.SealRecords) {
	if e.bans.IsBanned(e.env, sender) {
		return
	}
	for index := range message.Records {
		approved := message.Records[index].Approved
		height := approved.Result.Header.Height
		if height > e.nextHeight+maxEvidenceDistance {
			continue
		}
		if s := e.window.getSlot(height); s != nil && !s.evidence.isValid {
			copies := s.evidence.copies
			s.evidence.copies = append(copies[max(0, len(copies)+1-maxEvidenceCopies):], evidenceCopy{&sender, &approved})
			e.checkNextCopy(s)
		}
	}
}
