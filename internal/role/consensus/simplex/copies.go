package simplex

import (
	"fmt"

	"github.com/remint/remint/internal/ledger/chaincopy"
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
	return c != nil && (c.ExecutorTip != nil || c.CollectorTip != nil || c.SealedHeight > j.Committee.GetBaseHeight())
}

// countRequiredExecutors returns all but f. With at most f intact nodes it returns all, because the executors are
// then the only evidence, and up to f of the f+1 that have a sealed block may be faulty or restored.
func (j *rejoiner) countRequiredExecutors() int {
	if j.IntactNodeCount != nil && *j.IntactNodeCount <= j.getFaultBound() {
		return len(j.Committee.Executors)
	}
	return len(j.Committee.Executors) - j.Committee.GetFaultBound(peer.Executor)
}

// checkCopies returns nil once the node has established that it will sign against no seal (I18), or else what it lacks.
// Within the fault bound, it fails only until the replies have arrived.
func (j *rejoiner) checkCopies() error {
	if j.Copies == nil || j.current.Count() >= max(j.Committee.GetQuorum()-1, 1) {
		return nil
	}
	err := j.Copies.CheckComplete(j.countRequiredExecutors())
	if err != nil {
		return err
	}
	executorTip, collectorTip := j.Copies.ExecutorTip, j.Copies.CollectorTip
	copiedHeight := max(executorTip.GetHeight(), j.Committee.MakeFirstBlock().Header.Height)
	switch {
	case j.IntactNodeCount != nil:
		availableHeight := max(copiedHeight, j.peerHeight, j.Chain.GetTip().Height)
		if j.Copies.SealedHeight > availableHeight {
			return fmt.Errorf("height %d is sealed, but the executors and intact nodes have blocks "+
				"only through height %d",
				j.Copies.SealedHeight, availableHeight)
		}
	case executorTip != nil && executorTip.Header.View > j.highest.View:
		return fmt.Errorf("an executor has the finalized height %d, which no consensus node that answered has",
			executorTip.Header.Height)
	case collectorTip != nil && collectorTip.Header.View > j.highest.View &&
		collectorTip.Header.ChainState.SealedHeight > copiedHeight:
		return fmt.Errorf("a collector has proof of the sealed height %d, which no executor or consensus "+
			"node that answered has",
			collectorTip.Header.ChainState.SealedHeight)
	}
	return nil
}

// adoptCopiedTip closes the views up to the executors' highest finalization, and so those of every sealed block.
func (j *rejoiner) adoptCopiedTip() {
	if j.Copies != nil && j.Copies.ExecutorTip != nil {
		j.addCertificate(makeCertificate(j.Copies.ExecutorTip))
	}
}
