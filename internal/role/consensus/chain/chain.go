// Package chain stores the finalized blocks of a consensus node and serves them to other nodes.
//
// Each height is one versioned record. A block that was finalized only as an ancestor has no
// finalization of its own; the tip always has one. Appends are not synced, because a finalized
// block is on the disks of a quorum and can be fetched again.
package chain

import (
	"cmp"
	"fmt"

	"github.com/remint/remint/internal/ledger/blocktable"
	"github.com/remint/remint/internal/ledger/follower"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

const (
	// blockTable is the only key prefix that the chain uses in its store.
	blockTable = blocktable.Prefix
	// cacheSize is the number of recent blocks held in memory.
	cacheSize     = 512
	recordVersion = 1
)

// EncodeRecord returns the stored form of value, which starts with a version.
func EncodeRecord(value wire.Coder) []byte { return wire.Encode(addVersion(value)) }

// DecodeRecord fills value from the output of EncodeRecord.
func DecodeRecord(data []byte, value wire.Coder) error { return wire.Decode(data, addVersion(value)) }

func addVersion(value wire.Coder) wire.Coder {
	return wire.AddVersion("consensus record", recordVersion, value)
}

// Chain is the finalized chain of one epoch. Its methods run on the loop, and the blocks it returns are
// immutable.
type Chain struct {
	store        storage.Store
	transition   *protocol.Transition
	first, tip   *protocol.Block
	tipID        protocol.Hash
	finalization protocol.QuorumSignature
	lowestHeight uint64
	// cache holds the block of height h at index h%cacheSize.
	cache [cacheSize]*protocol.Block
}

// Open loads the chain from store and answers BlockRequest and IDRequest from then on.
func Open(env node.Env, store storage.Store, committee *protocol.Committee) (*Chain, error) {
	first := committee.MakeFirstBlock()
	c := &Chain{store: store, transition: committee.Transition, first: first, tip: first}
	var decodeErr error
	err := store.ScanReverse([]byte{blockTable}, []byte{blockTable + 1}, func(_, value []byte) bool {
		var record blocktable.Record
		decodeErr = wire.Decode(value, &record)
		if decodeErr != nil {
			return false
		}
		if c.tip == first && record.Finalization != nil {
			c.tip, c.finalization = &record.Block, *record.Finalization
		}
		height := record.Block.Header.Height
		c.cache[height%cacheSize] = &record.Block
		return c.tip.Header.Height-height < cacheSize-1
	})
	if err := cmp.Or(err, decodeErr, c.loadLowestHeight()); err != nil {
		return nil, fmt.Errorf("load finalized blocks: %w", err)
	}
	c.tipID = c.tip.Header.ComputeID()
	blocktable.StartServer(env, store, func() uint64 { return c.tip.Header.Height }, nil, peer.Consensus,
		peer.Executor, peer.Gateway)
	follower.ServeIDs(env, false, func(height uint64) (protocol.Hash, bool) {
		block, err := readBlock(store, height)
		if err != nil {
			env.Fail(err)
		}
		if block == nil {
			return protocol.Hash{}, false
		}
		return block.Header.ComputeID(), true
	})
	return c, nil
}

// GetTip returns the header of the highest finalized block.
func (c *Chain) GetTip() *protocol.BlockHeader { return &c.tip.Header }

// GetTipID returns the ID of the highest finalized block.
func (c *Chain) GetTipID() protocol.Hash { return c.tipID }

// GetFinalization returns the finalization of the tip, which is zero for the first block.
func (c *Chain) GetFinalization() protocol.QuorumSignature { return c.finalization }

// GetBlock returns the block at height, which is from the epoch's base height, and GetLowestHeight, to the tip's.
func (c *Chain) GetBlock(height uint64) (*protocol.Block, error) {
	if height == c.first.Header.Height {
		return c.first, nil
	}
	if c.transition != nil && height == c.transition.Block.Header.Height {
		return &c.transition.Block, nil
	}
	if block := c.cache[height%cacheSize]; block != nil && block.Header.Height == height {
		return block, nil
	}
	block, err := readBlock(c.store, height)
	if err == nil && block == nil {
		return nil, fmt.Errorf("read block %d: not found, the tip has height %d", height, c.tip.Header.Height)
	}
	return block, err
}

// readBlock returns the block at height, or nil if store lacks it.
func readBlock(store storage.Store, height uint64) (*protocol.Block, error) {
	data, found, err := store.Get(storage.MakeKey(blockTable, height))
	if err == nil && !found {
		return nil, nil
	}
	var record blocktable.Record
	if err == nil {
		err = wire.Decode(data, &record)
	}
	if err != nil {
		return nil, fmt.Errorf("read block %d: %w", height, err)
	}
	return &record.Block, nil
}

// FindRecentBlock returns the cached block with id, or nil.
func (c *Chain) FindRecentBlock(id protocol.Hash) *protocol.Block {
	height, blockID := c.tip.Header.Height, c.tipID
	for range min(height-c.first.Header.Height, cacheSize) {
		block := c.cache[height%cacheSize]
		if block == nil || blockID == id {
			return block
		}
		height, blockID = height-1, block.Header.Parent
	}
	return nil
}

// FindRecentID returns the ID of the finalized block of view, or zero if the chain skips view. isKnown is false if view is
// above the tip or below the cached blocks.
func (c *Chain) FindRecentID(view protocol.View) (id protocol.Hash, isKnown bool) {
	height, id := c.tip.Header.Height, c.tipID
	for range min(height-c.first.Header.Height, cacheSize) {
		block := c.cache[height%cacheSize]
		switch {
		case block == nil || view > c.tip.Header.View:
			return protocol.Hash{}, false
		case block.Header.View == view:
			return id, true
		case block.Header.View < view:
			return protocol.Hash{}, true
		}
		height, id = height-1, block.Header.Parent
	}
	return protocol.Hash{}, height == c.first.Header.Height && view <= c.tip.Header.View
}

// Append atomically extends the chain by consecutive blocks, of which finalization certifies the
// last. The first is a child of the tip or, above a gap, replaces all earlier blocks.
func (c *Chain) Append(blocks []*protocol.Block, finalization protocol.QuorumSignature) error {
	var batch storage.Batch
	if first := &blocks[0].Header; first.Height > c.tip.Header.Height+1 {
		clear(c.cache[:])
		c.addDeletion(&batch, first.Height)
	} else if first.Parent != c.tipID {
		return fmt.Errorf("finalized block %d has parent %s, expected the tip %s", first.Height, first.Parent, c.tipID)
	}
	last := blocks[len(blocks)-1]
	blocktable.PutBlocks(&batch, blocks, finalization)
	for _, block := range blocks {
		c.cache[block.Header.Height%cacheSize] = block
	}
	if err := c.store.Apply(&batch); err != nil {
		return fmt.Errorf("store blocks up to height %d: %w", last.Header.Height, err)
	}
	c.tip, c.tipID, c.finalization = last, last.Header.ComputeID(), finalization
	return nil
}
