package replica

import (
	"errors"

	"github.com/remint/remint/internal/ledger/chaincopy"
	"github.com/remint/remint/internal/protocol/peer"
)

var errUnconfirmedSeal = errors.New("too few nodes have confirmed that no later height is sealed")

// CheckNetwork returns the reason for which the replica cannot be ready at any height, or nil.
func (r *Replica) CheckNetwork() error {
	if err := r.follower.CheckCurrent(); err != nil || r.hasReadyHeight {
		return err
	}
	return errUnconfirmedSeal
}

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

// isPreviousProcessCovered reports whether no receipt of a previous process can be above GetNetworkHeight. It relies only on
// the answers of other nodes, because the disk may be an old copy, and on no clock.
func (r *Replica) isPreviousProcessCovered() bool {
	networkHeight := r.GetNetworkHeight()
	quorumHeight, hasQuorum := r.poll.GetQuorumHeight()
	switch {
	case networkHeight == 0:
		return false
	case hasQuorum && networkHeight >= quorumHeight:
		return true
	case !r.poll.IsSettled():
		return false
	}
	// Sealing is halted or lags, or the replica is cut off.
	return r.poll.ExcludesSealAbove(networkHeight) || r.hasAllOrderedTransactions() && (hasQuorum || r.isTipConfirmedByExecutors())
}

// isTipConfirmedByExecutors reports whether no executor has a transaction above the tip, and asks them if necessary. Fewer than
// a quorum of consensus nodes can all lag or lie. f+1 executors have synced the block of each receipt, but f of them may lie too.
func (r *Replica) isTipConfirmedByExecutors() bool {
	committee := r.config.Committee
	if r.executorPoll == nil {
		r.executorPoll = chaincopy.NewExecutorPoll(r.env, committee)
		r.executorPoll.Start(r.advanceReplica)
	}
	tip := r.executorPoll.ExecutorTip
	return r.executorPoll.CountAnswers(peer.Executor) == len(committee.Executors) &&
		(tip == nil || tip.Header.OrderedTransactions <= r.follower.GetTip().OrderedTransactions)
}

// hasAllOrderedTransactions reports whether the blocks above the ledger, up to the tip, are empty and so have no receipt.
func (r *Replica) hasAllOrderedTransactions() bool {
	head, err := r.ledger.store.GetHead(r.ledger.getHeight())
	return err == nil && head.Block.Header.OrderedTransactions >= r.follower.GetTip().OrderedTransactions
}
