package replica

import "github.com/remint/remint/internal/protocol"

// ReadChainBlock returns the finalized block of the sealed height, or nil unless the node's disk has it. It is safe for
// concurrent use.
func (c *core) ReadChainBlock(height uint64) *protocol.Block {
	head, err := c.ledger.store.GetHead(height)
	if err != nil {
		return nil
	}
	return &head.Block
}
