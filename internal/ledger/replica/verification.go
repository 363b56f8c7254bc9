package replica

import (
	"fmt"
	"slices"

	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// errShortReply reports that a peer no longer holds all that it claimed.
var errShortReply = fmt.Errorf("%w: it lacks requested blocks", fetch.ErrUnusable)

// verifyReply returns the verified blocks of the reply to request. prefix, if not nil, holds the chunks of the first
// block that earlier replies had, and is not modified. nextPrefix is nil, or the block that the reply cuts.
func verifyReply(
	committee *protocol.Committee, reply []byte, request *BlocksName, prefix *Sealed,
) (blocks []*Sealed, nextPrefix *Sealed, err error) {
	var decoded []blockSlice
	span := request.Heights
	requestedCount := int(span.CountHeights())
	err = wire.Decode(reply, wire.Func(func(c *wire.Codec) { wire.List(c, &decoded, requestedCount) }))
	if err != nil {
		return nil, nil, err
	}
	blocks, errs := make([]*Sealed, len(decoded)), make([]error, len(decoded))
	if prefix != nil && len(blocks) > 0 {
		block := *prefix.Block
		block.Effects = slices.Clone(block.Effects)
		blocks[0] = &Sealed{Block: &block, Checked: slices.Clone(prefix.Checked)}
	}
	parallel.ForEach(len(decoded), func(index int) {
		blocks[index], errs[index] = verifySlice(committee, &decoded[index], span.First+uint64(index), blocks[index])
	})
	completeCount := 0
	for index, sealed := range blocks {
		if errs[index] != nil {
			return nil, nil, fmt.Errorf("block %d: %w", span.First+uint64(index), errs[index])
		}
		if completeCount == index && len(sealed.Checked) == len(sealed.Block.Record.Approved.Result.Chunks) {
			completeCount++
		}
	}
	switch {
	case completeCount < requestedCount && len(reply) < replyBytes:
		return nil, nil, errShortReply
	case completeCount == len(blocks):
		return blocks, nil, nil
	case completeCount == 0 && (len(blocks) > 1 || len(decoded[0].effects) == 0):
		return nil, nil, fmt.Errorf("the reply cuts block %d early", span.First)
	}
	return blocks[:completeCount], blocks[completeCount], nil
}

// verifySlice appends the verified chunks of slice to sealed, or to a new block if that is nil.
func verifySlice(committee *protocol.Committee, slice *blockSlice, height uint64, sealed *Sealed) (*Sealed, error) {
	if sealed == nil {
		sealed = &Sealed{Block: &protocol.SealedBlock{Record: slice.record, Block: slice.block}}
		err := blockstore.VerifyHead(committee, sealed.Block, height)
		if err != nil {
			return nil, err
		}
	}
	chunks := sealed.Block.Record.Approved.Result.Chunks[len(sealed.Checked):]
	if len(slice.effects) > len(chunks) {
		return nil, fmt.Errorf("it has the effects of %d chunks, expected at most %d", len(slice.effects), len(chunks))
	}
	for index, encoding := range slice.effects {
		var effects protocol.ChunkEffects
		err := wire.Decode(encoding, &effects)
		if err != nil {
			return nil, err
		}
		checked, err := chunks[index].CheckEffects(&effects)
		if err != nil {
			return nil, err
		}
		sealed.Block.Effects, sealed.Checked = append(sealed.Block.Effects, effects), append(sealed.Checked, checked)
	}
	return sealed, nil
}
