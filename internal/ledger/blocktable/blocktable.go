// Package blocktable is the stored form of finalized blocks, which consensus nodes and executors share, and
// the server that answers a BlockRequest from it.
package blocktable

import (
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

// Prefix is the first byte of every key of the table. The height follows it.
const Prefix = 'b'

// Record is the value of one height. Finalization is nil if Block was finalized only as an ancestor.
type Record struct {
	Block        protocol.Block
	Finalization *protocol.QuorumSignature
}

// Code implements wire.Coder.
func (r *Record) Code(c *wire.Codec) {
	c.Version("block record", 1)
	r.Block.Code(c)
	wire.Optional(c, &r.Finalization)
}

// PutBlocks adds consecutive blocks to batch. finalization certifies the last of them.
func PutBlocks(batch *storage.Batch, blocks []*protocol.Block, finalization protocol.QuorumSignature) {
	for index, block := range blocks {
		record := Record{Block: *block}
		if index == len(blocks)-1 {
			record.Finalization = &finalization
		}
		batch.Set(storage.MakeKey(Prefix, block.Header.Height), wire.Encode(&record))
	}
}

// DeleteBelow adds the deletion of the blocks below height to batch.
func DeleteBelow(batch *storage.Batch, height uint64) {
	batch.DeleteRange(storage.MakeKey(Prefix, 0), storage.MakeKey(Prefix, height))
}
