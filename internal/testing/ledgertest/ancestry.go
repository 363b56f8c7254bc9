package ledgertest

import (
	"slices"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// accumulateResults sets the accumulator of the next block. It has the results up to the parent of the latest, from the last
// one before protocol.Rules6 on.
func (l *Ledger) accumulateResults(chainState *protocol.ChainState) {
	if !l.chain.Committee.Accumulator().IsEnabled() {
		return
	}
	height := l.seal.Header.Height
	if len(l.blocks) > 0 && l.blocks[height-1].Block.Header.ChainState.SealedHeight == 0 && l.chain.Committee.Previous != nil {
		l.leaves, l.accumulator = make([]protocol.Hash, height-1), merkle.Accumulator{}.AppendZeros(height-1)
		height++
	}
	for uint64(len(l.leaves))+1 < height {
		leaf := l.blocks[len(l.leaves)].Record.Approved.Result.Header.ComputeID()
		l.leaves, l.accumulator = append(l.leaves, leaf), l.accumulator.AppendLeaf(leaf)
	}
	chainState.SealedHeight, chainState.ResultPeaks = l.accumulator.LeafCount, l.accumulator.Peaks
}

func (l *Ledger) getSubtree(subtree merkle.Subtree) (protocol.Hash, error) {
	var accumulator merkle.Accumulator
	for _, leaf := range l.leaves[subtree.GetFirstLeaf() : subtree.GetLastLeaf()+1] {
		accumulator = accumulator.AppendLeaf(leaf)
	}
	return accumulator.Peaks[0], nil
}

func (l *Ledger) proveAncestors(sealedHeight uint64, heights []uint64) (*protocol.AncestryProof, error) {
	sealed := l.blocks[sealedHeight-1]
	leafCount := sealed.Block.Header.ChainState.SealedHeight
	var results []protocol.ResultHeader
	for height := sealedHeight - 1; height >= slices.Min(heights); height-- {
		isLinked := height > leafCount && (leafCount > 0 || l.chain.Committee.FindByEpoch(0).Accumulator().IsEnabled())
		if isLinked || height <= leafCount && l.leaves[height-1] != (protocol.Hash{}) && slices.Contains(heights, height) {
			results = append(results, l.blocks[height-1].Record.Approved.Result.Header)
		}
	}
	return protocol.NewAncestryProof(&sealed.Record.Approved.Result.Header, &sealed.Block.Header, results, l.getSubtree)
}

// anchorResponse requires the ledger's mutex.
func (g *gateway) anchorResponse(request remintv1.AnchoredRequest, response remintv1.AnchoredResponse) {
	if request.GetAncestry() == nil {
		return
	}
	seal, trie := g.getState()
	field, proofs := response.ListFields()
	activationProof := proveKey(seal, trie, contract.MakeActivationKey())
	proofs = append(proofs, &activationProof)
	if anchor, _, err := protocol.AnchorProofs(seal, proofs, request.GetAncestry().KnownHeight, g.ledger.proveAncestors); err == nil {
		*field = &remintv1.Ancestry{Anchor: wire.Encode(anchor), ActivationProof: activationProof}
	}
}
