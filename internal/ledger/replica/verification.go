package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// errShortReply reports that a peer no longer holds all that it claimed.
var errShortReply = errors.New("the reply lacks requested blocks")

// verifyReply returns the verified blocks of the reply to a request for span.
func verifyReply(committee *protocol.Committee, reply []byte, span heights.Range) ([]*Sealed, error) {
	var decoded []protocol.SealedBlock
	requestedCount := int(span.Last - span.First + 1)
	if err := wire.Decode(reply, wire.Func(func(c *wire.Codec) { wire.List(c, &decoded, requestedCount) })); err != nil {
		return nil, err
	}
	if len(decoded) < requestedCount && len(reply) < replyBytes {
		return nil, errShortReply
	}
	return verifyBlocks(committee, decoded, span.First)
}

// verifyBlocks checks, on several cores, that decoded holds the sealed blocks from firstHeight on.
func verifyBlocks(committee *protocol.Committee, decoded []protocol.SealedBlock, firstHeight uint64) ([]*Sealed, error) {
	blocks, errs := make([]*Sealed, len(decoded)), make([]error, len(decoded))
	parallel.ForEach(len(decoded), func(index int) {
		height := firstHeight + uint64(index)
		if blocks[index], errs[index] = verifyBlock(committee, &decoded[index], height); errs[index] != nil {
			errs[index] = fmt.Errorf("block %d: %w", height, errs[index])
		}
	})
	if index := slices.IndexFunc(errs, func(err error) bool { return err != nil }); index >= 0 {
		return nil, errs[index]
	}
	return blocks, nil
}

func verifyBlock(committee *protocol.Committee, block *protocol.SealedBlock, height uint64) (*Sealed, error) {
	if err := block.CheckHead(height); err != nil {
		return nil, err
	}
	if err := committee.VerifyRecord(&block.Record); err != nil {
		return nil, err
	}
	checked, err := block.CheckEffects()
	return &Sealed{Block: block, Checked: checked}, err
}
