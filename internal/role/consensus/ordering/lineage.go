package ordering

import (
	"fmt"
	"slices"
	"sort"

	"github.com/remint/remint/internal/protocol"
)

// A clone of the network has all keys, so its seals and decisions have valid signatures too.

// checkSealLineage returns an error unless sealed and the results that it skips have the inputs that the chain with ancestors gives
// their heights. The block then keeps those heights, so the results are right whoever has sealed them.
func (o *Orderer) checkSealLineage(ancestors []*protocol.Block, sealed *protocol.ResultHeader, skipped []protocol.ResultHeader) error {
	if o.getHeader(ancestors, sealed.Height).ComputeID() != sealed.BlockID {
		return fmt.Errorf("%w seal: it is not of block %d of this chain", protocol.ErrInvalid, sealed.Height)
	}
	parent, results := o.getParent(ancestors), append(slices.Clip(skipped), *sealed)
	for index := range results {
		if result := &results[index]; !result.Voided.Equal(parent.ChainState.GetVoided(result.Height)) {
			return fmt.Errorf("%w seal: its result of height %d has other voids than this chain", protocol.ErrInvalid, result.Height)
		}
	}
	if results[0].Height == parent.ChainState.SealedHeight+1 && results[0].Parent != o.findSealedID(ancestors) {
		return fmt.Errorf("%w seal: it does not descend from this chain's seal of height %d", protocol.ErrInvalid, parent.ChainState.SealedHeight)
	}
	return nil
}

// findSealedID returns the result ID of the latest seal in the chain with ancestors.
func (o *Orderer) findSealedID(ancestors []*protocol.Block) protocol.Hash {
	parent := o.getParent(ancestors)
	sealedHeight := parent.ChainState.SealedHeight
	height := sealedHeight + uint64(sort.Search(int(parent.Height-sealedHeight), func(offset int) bool {
		return o.getHeader(ancestors, sealedHeight+uint64(offset)).ChainState.SealedHeight == sealedHeight
	}))
	seal := o.Committee.GetBaseSeal()
	if block := o.getBlock(ancestors, height); sealedHeight > seal.Header.Height && block.Payload.Seal != nil {
		seal = *block.Payload.Seal
	}
	return seal.Header.ComputeID()
}

// checkDecisions passes the decisions of payload to Sealer.CheckDecision. One honest voter of an attested block suffices, except for a void.
func (o *Orderer) checkDecisions(payload *protocol.Payload, isAttested bool) error {
	for _, certified := range payload.Decisions {
		if isAttested && certified.Decision.Kind != protocol.VoidBatch {
			continue
		}
		if err := o.Sealer.CheckDecision(certified.Decision); err != nil {
			return err
		}
	}
	return nil
}
