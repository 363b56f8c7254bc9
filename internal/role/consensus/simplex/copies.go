package simplex

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/remint/remint/internal/ledger/chaincopy"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// makeCertificate returns the finalization of tip.
func makeCertificate(tip *chaincopy.Tip) Certificate {
	ballot := Ballot{Kind: Finalize, View: tip.Header.View, BlockID: tip.Header.ComputeID()}
	return Certificate{Ballot: ballot, Quorum: tip.Finalization}
}

// handleEvidence treats the disk as old if a copy of the chain has a vote that the disk lacks.
func (j *rejoiner) handleEvidence() {
	for _, tip := range []*chaincopy.Tip{j.Copies.ExecutorTip, j.Copies.CollectorTip} {
		if tip != nil && j.revealsMissingVote(new(makeCertificate(tip))) {
			j.markDiskOld()
		}
	}
	j.finishIfDecided()
}

// hasCopiedHistory reports whether a copy shows that the epoch has begun.
func (j *rejoiner) hasCopiedHistory() bool {
	c := j.Copies
	return c != nil &&
		(cmp.Or(c.ExecutorTip, c.CollectorTip, c.VerifierTip) != nil || c.Drawn != nil || c.SealedHeight > j.Committee.GetBaseHeight())
}

// reliesOnExecutors reports whether the operator states that at most f nodes are intact.
func (j *rejoiner) reliesOnExecutors() bool {
	return j.IntactNodeCount != nil && *j.IntactNodeCount <= j.getFaultBound()
}

// checkEpoch returns an error if a node with an empty disk relies on executors that may all have missed the end of the
// epoch. f+1 of them signed any transition, so one still knows it unless more than f were restored.
func (j *rejoiner) checkEpoch() error {
	restored := j.Copies.RestoredExecutors
	if !j.reliesOnExecutors() || j.record != nil || j.IsLatestEpoch || len(restored) <= j.Committee.GetFaultBound(peer.Executor) {
		return nil
	}
	return fmt.Errorf("epoch %d may have ended, because the directories of %v may be backups or copies: start the later members, "+
		"or restart with --latest-epoch and the highest epoch that any node has reached", j.Committee.Epoch, restored)
}

// countRequiredExecutors returns all but f. With at most f intact nodes it returns all, because the executors are
// then the only evidence, and up to f of the f+1 that have a sealed block may be faulty or restored.
func (j *rejoiner) countRequiredExecutors() int {
	if j.reliesOnExecutors() {
		return len(j.Committee.Executors)
	}
	return len(j.Committee.Executors) - j.Committee.GetFaultBound(peer.Executor)
}

// needsCopies reports whether the responders may all have been restored together with this node.
func (j *rejoiner) needsCopies() bool {
	return j.Copies != nil && j.current.Count() < max(j.Committee.GetQuorum()-1, 1)
}

// checkCopies returns nil once the node has established that it will sign against no seal (I18), or else what it lacks.
// Within the fault bound, it fails only until the replies have arrived.
func (j *rejoiner) checkCopies() error {
	if !j.needsCopies() {
		return nil
	}
	err := cmp.Or(j.Copies.CheckComplete(j.countRequiredExecutors()), j.checkEpoch())
	if err != nil {
		return err
	}
	executorTip, collectorTip := j.Copies.ExecutorTip, j.Copies.CollectorTip
	// The executors may have a later sealed block, but lack the one that voided its batches.
	recordedHeight := j.Committee.GetBaseHeight()
	if executorTip != nil {
		recordedHeight = executorTip.Header.ChainState.SealedHeight
	}
	switch {
	case j.IntactNodeCount != nil:
		// A recovery does not wait for the verifiers, because it may replace the unsealed blocks that they know.
		availableHeight := max(executorTip.GetHeight(), j.peerHeight, j.Chain.GetTip().Height)
		if j.Copies.SealedHeight > availableHeight {
			return fmt.Errorf("height %d is sealed, but the executors and intact nodes have blocks "+
				"only through height %d",
				j.Copies.SealedHeight, availableHeight)
		}
	case executorTip != nil && executorTip.Header.View > j.highest.View:
		return fmt.Errorf("an executor has the finalized height %d, which no consensus node that answered has",
			executorTip.Header.Height)
	case collectorTip != nil && collectorTip.Header.View > j.notarized.View && collectorTip.Header.ChainState.SealedHeight > recordedHeight:
		return fmt.Errorf("a collector has proof of the sealed height %d, which no executor or consensus "+
			"node that answered has",
			collectorTip.Header.ChainState.SealedHeight)
	default:
		return j.checkVerifierProofs()
	}
	return nil
}

// checkVerifierProofs returns nil once the node holds a notarization in the view of the latest block that a verifier
// knows, or in a later one. It then signs no Nullify vote in that view, so the block stays in the chain. Block times
// rise along the chain, so a finalized block that is not older stands for that one, also if a recovery has replaced it.
func (j *rejoiner) checkVerifierProofs() error {
	drawn, tip := j.Copies.Drawn, j.Copies.VerifierTip
	blocks := append([]blockPosition{j.locateBlock(j.getDrawnBlockID())}, j.peerBlocks...)
	if tip != nil {
		blocks = append(blocks, blockPosition{View: tip.Header.View, TimeMs: tip.Header.TimeMs})
	}
	isCovered := func(timeMs uint64) bool {
		return slices.ContainsFunc(blocks, func(block blockPosition) bool {
			return block.TimeMs >= timeMs && block.View <= j.notarized.View
		})
	}
	switch {
	case drawn != nil && !isCovered(drawn.GetTimeMs()):
		return fmt.Errorf("a verifier has a draw for height %d, whose notarized block no consensus node that answered has",
			drawn.Header.Height)
	case tip != nil && !isCovered(tip.GetTimeMs()):
		return fmt.Errorf("a verifier has the finalized height %d, which no consensus node that answered has", tip.Header.Height)
	}
	return j.Copies.CheckVerifiers()
}

// getDrawnBlockID returns zero if no draw is known.
func (j *rejoiner) getDrawnBlockID() protocol.Hash {
	if j.Copies == nil || j.Copies.Drawn == nil {
		return protocol.Hash{}
	}
	return j.Copies.Drawn.Header.BlockID
}

// locateBlock returns the position of the pending block with id, or else of the tip.
func (j *rejoiner) locateBlock(id protocol.Hash) blockPosition {
	header := j.Chain.GetTip()
	if pending := j.blocks.pending[id]; pending != nil {
		header = &pending.Header
	}
	return blockPosition{View: header.View, TimeMs: header.TimeMs}
}

// findCopiedTip returns the executors' highest finalization if the node must adopt it, and otherwise nil.
func (j *rejoiner) findCopiedTip() *Certificate {
	if j.Copies == nil || j.Copies.ExecutorTip == nil || j.Copies.ExecutorTip.Header.View <= j.finalized.View {
		return nil
	}
	if !j.needsCopies() && !j.lacksRunningQuorum() {
		return nil
	}
	return new(makeCertificate(j.Copies.ExecutorTip))
}

// confirmCopiedTip reports whether adoptCopiedTip may be called. If not, it asks for the supporters, since one executor
// can report a clone's tip.
func (j *rejoiner) confirmCopiedTip() bool {
	tip := j.findCopiedTip()
	if tip == nil || j.confirmer.hasHonestSupporter(tip.Ballot) {
		return true
	}
	j.env.After(0, func() {
		j.confirmer.submitReply(&waitingReply{peer.ID{Role: peer.Executor}, rejoinReplyKind, []ballotClaim{{Ballot: tip.Ballot}}, func() bool {
			isSupported := j.confirmer.hasHonestSupporter(tip.Ballot)
			if isSupported {
				j.finishIfDecided()
			}
			return isSupported || j.step == rejoinFinished
		}})
	})
	return false
}

// adoptCopiedTip closes the views up to the executors' highest finalization, and so those of every sealed block.
func (j *rejoiner) adoptCopiedTip() {
	if tip := j.findCopiedTip(); tip != nil {
		j.addCertificate(*tip)
	}
}
