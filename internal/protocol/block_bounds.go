package protocol

import (
	"github.com/remint/remint/internal/protocol/peer"
)

// CheckBlockBounds checks the ranges of the indexes and counts in block, which needs no ancestor. A node calls it
// before it uses a block that no quorum has certified (I19).
func (r ChainRules) CheckBlockBounds(block *Block) error {
	height, chainState := block.Header.Height, &block.Header.ChainState
	demoted := chainState.Demoted
	if demoted.Limit() > len(r.committee.Verifiers) || demoted.Count() > r.committee.GetFaultBound(peer.Verifier) {
		return newInvalidError("block %d: Demoted has %d indexes below %d, expected at most %d below %d",
			height, demoted.Count(), demoted.Limit(), r.committee.GetFaultBound(peer.Verifier), len(r.committee.Verifiers))
	}
	for index := range block.Payload.Batches {
		err := r.committee.Batches().CheckHeader(&block.Payload.Batches[index])
		if err != nil {
			return err
		}
	}
	transactionCount := block.Payload.CountTransactions()
	if transactionCount > MaxBlockTransactions {
		return newInvalidError("block %d: %d transactions, expected at most %d",
			height, transactionCount, MaxBlockTransactions)
	}
	return nil
}
