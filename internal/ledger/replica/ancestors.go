package replica

import (
	"fmt"

	"github.com/remint/remint/internal/protocol"
)

// ProveAncestors returns the proof that the results of heights are ancestors of that of sealedHeight, which the node must have
// committed. The proof leaves out the heights from sealedHeight on, and those below Committee.GetFirstAccumulatedHeight. Shortly
// after a snapshot, the error may wrap ErrNotRetained or ancestry.ErrUnproven. It is safe for concurrent use.
func (c *core) ProveAncestors(sealedHeight uint64, heights []uint64) (*protocol.AncestryProof, error) {
	head, err := c.GetHead(sealedHeight)
	if err != nil {
		return nil, err
	}
	proof, err := c.ledger.ancestry.ProveAncestors(&head.Record.Approved.Result.Header, &head.Block.Header, heights)
	if err != nil {
		return nil, fmt.Errorf("prove the ancestors of height %d: %w", sealedHeight, err)
	}
	return proof, nil
}

func listResults(blocks []*Sealed) (headers []protocol.ResultHeader) {
	for _, sealed := range blocks {
		headers = append(headers, sealed.Block.Record.Approved.Result.Header)
	}
	return headers
}
