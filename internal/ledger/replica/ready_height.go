package replica

import (
	"github.com/remint/remint/internal/ledger/chaincopy"
	"github.com/remint/remint/internal/protocol/peer"
)

// updateReadyHeight sets readyHeight once the sealed heights include every receipt of a previous process.
func (r *Replica) updateReadyHeight() {
	if !r.hasReadyHeight && r.isPreviousProcessCovered() {
		r.readyHeight, r.hasReadyHeight = r.GetNetworkHeight(), true
		r.follower.StopPoll()
		if r.executorPoll != nil {
			r.executorPoll.Stop()
		}
	}
}

// isPreviousProcessCovered reports whether no receipt of a previous process can be above GetNetworkHeight. AnsweredTimeMs alone
// does not show that, because it may come from an old copy of the disk.
func (r *Replica) isPreviousProcessCovered() bool {
	quorumHeight, hasQuorum := r.poll.GetQuorumHeight()
	if hasQuorum && r.GetNetworkHeight() >= max(quorumHeight, 1) {
		return true
	}
	// Sealing is halted or lags, or the replica is cut off.
	if r.config.AnsweredTimeMs == nil || !r.poll.IsSettled() {
		return false
	}
	// Nodes that finalize blocks together also learn each other's seals.
	isOrdering := hasQuorum && r.follower.GetTip().Height > quorumHeight
	isSameHalt := r.follower.GetLatestSeal().Header.TimeMs == *r.config.AnsweredTimeMs
	return isOrdering || isSameHalt || r.hasAllOrderedTransactions() && (hasQuorum || r.isTipConfirmedByExecutors())
}

// isTipConfirmedByExecutors reports whether all but f executors have no transaction above the tip, and asks them if necessary.
// Fewer than a quorum of consensus nodes can all lag or lie, but f+1 executors have synced the block of each receipt.
func (r *Replica) isTipConfirmedByExecutors() bool {
	committee := r.config.Committee
	if r.executorPoll == nil {
		r.executorPoll = chaincopy.NewExecutorPoll(r.env, committee)
		r.executorPoll.Start(r.advanceReplica)
	}
	tip := r.executorPoll.ExecutorTip
	return r.executorPoll.CountAnswers(peer.Executor) >= len(committee.Executors)-committee.GetFaultBound(peer.Executor) &&
		(tip == nil || tip.Header.OrderedTransactions <= r.follower.GetTip().OrderedTransactions)
}

// hasAllOrderedTransactions reports whether the blocks above the ledger, up to the tip, are empty and so have no receipt.
func (r *Replica) hasAllOrderedTransactions() bool {
	head, err := r.ledger.archive.getHead(r.ledger.getHeight())
	return err == nil && head.Block.Header.OrderedTransactions >= r.follower.GetTip().OrderedTransactions
}
