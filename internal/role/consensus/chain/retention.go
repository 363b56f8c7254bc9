package chain

import (
	"encoding/binary"
	"fmt"

	"github.com/remint/remint/internal/ledger/blocktable"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
)

// GetLowestHeight returns the height below which the chain has deleted or skipped its blocks, or 0.
func (c *Chain) GetLowestHeight() uint64 { return c.lowestHeight }

func (c *Chain) loadLowestHeight() error {
	return c.store.Scan([]byte{blockTable}, []byte{blockTable + 1}, func(key, _ []byte) bool {
		if height := binary.BigEndian.Uint64(key[1:]); height > c.first.Header.Height+1 {
			c.lowestHeight = height
		}
		return false
	})
}

func (c *Chain) addDeletion(batch *storage.Batch, lowestHeight uint64) {
	c.lowestHeight = lowestHeight
	blocktable.DeleteBelow(batch, lowestHeight)
}

// DeleteBelow deletes the blocks below height, which is at most the tip's.
func (c *Chain) DeleteBelow(height uint64) error {
	if height <= max(c.lowestHeight, c.first.Header.Height+1) {
		return nil
	}
	var batch storage.Batch
	c.addDeletion(&batch, height)
	if err := c.store.Apply(&batch); err != nil {
		return fmt.Errorf("delete the blocks below height %d: %w", height, err)
	}
	return nil
}

// Recent is a Chain for a reader of the blocks near the tip. Directly after a skip, the lowest block
// stands in for those below it. That affects only views that were finalized a whole retention period ago.
type Recent struct{ *Chain }

// GetBlock returns the block at height, or the lowest one.
func (r Recent) GetBlock(height uint64) (*protocol.Block, error) {
	return r.Chain.GetBlock(max(height, r.lowestHeight))
}
