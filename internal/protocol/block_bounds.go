package protocol

import "fmt"

// CheckBlockBounds checks the ranges of the indexes and counts in block, which needs no ancestor. A node calls it
// before it uses a block that no quorum has certified (I19).
func (r ChainRules) CheckBlockBounds(block *Block) error {
	height := block.Header.Height
	if err := r.committee.Sampling().checkDemoted(block.Header.ChainState.Demoted); err != nil {
		return fmt.Errorf("block %d: %w", height, err)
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
