package simplex

import (
	"errors"

	"github.com/remint/remint/internal/ledger/outsideseal"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/consensus/safety"
)

// This fails to compile if a node attests voids further above its seal than witnesses assume.
const _ = uint(outsideseal.VoidWindow - safety.MaxPendingHeights)

// isOrdering reports whether the process has seen a block finalized since its rejoin, or has rejoined in an earlier epoch.
func (j *rejoiner) isOrdering() bool {
	return j.Copies == nil || j.step == rejoinFinished && j.views.finalized.View > j.highest.View
}

// needsOutsideSeals reports whether the network may be starting. It is not if more than f nodes are ordering, because
// the quorum of every seal of their chain includes one of them. Any other seal is a clone's.
func (j *rejoiner) needsOutsideSeals() bool {
	return j.OutsideSeals != nil && j.step != rejoinFinished && j.ordering.Count() <= j.getFaultBound()
}

// checkOutsideSeals returns nil if no gateway or archive shows that the chain to be resumed lacks a seal (I18), or else the reason.
func (j *rejoiner) checkOutsideSeals() error {
	if !j.needsOutsideSeals() {
		return nil
	}
	var errs []error
	for _, seal := range j.listOutsideSeals() {
		errs = append(errs, errors.New(seal.String()))
	}
	if j.needsCopies() {
		errs = append(errs, j.OutsideSeals.CheckComplete(j.countRequiredExecutors()))
	}
	return errors.Join(errs...)
}

// listOutsideSeals returns the seals for which the node waits. It names none before the executors have reported the chain.
func (j *rejoiner) listOutsideSeals() []protocol.OutsideSeal {
	if !j.needsOutsideSeals() || j.needsCopies() && j.Copies.CheckComplete(j.countRequiredExecutors()) != nil {
		return nil
	}
	conflicts, _ := j.OutsideSeals.CompareSeals(j.describeChain())
	return conflicts
}

// ListOutsideSeals returns the seals of gateways and archives for which the node waits.
func (e *Engine) ListOutsideSeals() []protocol.OutsideSeal { return e.rejoin.listOutsideSeals() }

// stopReview records the outside seals that are on the chain, so that the node voids none of their batches.
func (j *rejoiner) stopReview() {
	if j.needsOutsideSeals() {
		_, sealedHeight := j.OutsideSeals.CompareSeals(j.describeChain())
		j.Copies.SealedHeight = max(j.Copies.SealedHeight, sealedHeight)
	}
	if j.OutsideSeals != nil {
		j.OutsideSeals.Stop()
	}
}

func (j *rejoiner) describeChain() *outsideseal.Chain {
	chain := &outsideseal.Chain{
		Tip: j.Chain.GetTip(), LowestHeight: max(j.Chain.GetLowestHeight(), j.Committee.GetBaseHeight()), PeerHeight: j.peerHeight,
		PeerState: j.peerState, FindResultID: j.FindSealedID,
		GetHeader: func(height uint64) *protocol.BlockHeader {
			block, err := j.Chain.GetBlock(height)
			if err != nil {
				j.env.Fail(err)
				return j.Chain.GetTip()
			}
			return &block.Header
		},
	}
	if tip := j.Copies.ExecutorTip; tip != nil {
		chain.ExecutorTip = &tip.Header
	}
	branch, _, _ := j.blocks.listBranch(j.notarized.BlockID)
	for _, block := range branch {
		chain.NotarizedIDs = append(chain.NotarizedIDs, block.Header.ComputeID())
	}
	return chain
}
