package vectors

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// ancestryVector is an anchor under the genesis of vectors.json, with the seal that a client extracts for each of its heights.
type ancestryVector struct {
	Anchor string            `json:"anchor"`
	Seals  map[uint64]string `json:"seals"`
}

func TestAncestryVectorIsCurrent(t *testing.T) {
	const sealedHeight, leafCount = 46, 43
	c, results, leaves := newChain(t), make([]protocol.ResultHeader, sealedHeight+1), []protocol.Hash{}
	getAccumulator := func(leaves []protocol.Hash) (accumulator merkle.Accumulator) {
		for _, leaf := range leaves {
			accumulator = accumulator.AppendLeaf(leaf)
		}
		return accumulator
	}
	for height := uint64(1); height <= sealedHeight; height++ {
		results[height] = protocol.ResultHeader{Height: height, Parent: results[height-1].ComputeID(), TimeMs: genesisTimeMs + height}
		// The heights before the activation of protocol.Rules6, and the last ones of an epoch, are zero leaves.
		if leaves = append(leaves, results[height].ComputeID()); height < 9 || height == 20 || height == 21 {
			leaves[height-1] = protocol.Hash{}
		}
	}
	block := protocol.BlockHeader{Height: sealedHeight, ChainState: protocol.ChainState{
		SealedHeight: leafCount, Voids: []protocol.Void{{Height: 45, BatchIndex: 2}}, EndHeight: sealedHeight, ResultPeaks: getAccumulator(leaves[:leafCount]).Peaks,
	}}
	block.ChainState.Demoted.Set(9)
	sealed := &results[sealedHeight]
	sealed.BlockID = block.ComputeID()
	heights, selected := []uint64{45, 44, 43, 41, 31, 30, 22, 21, 20, 9}, []protocol.ResultHeader{}
	for _, height := range heights {
		selected = append(selected, results[height])
	}
	ancestry, err := protocol.NewAncestryProof(sealed, &block, selected, func(subtree merkle.Subtree) (protocol.Hash, error) {
		return getAccumulator(leaves[subtree.GetFirstLeaf() : subtree.GetLastLeaf()+1]).Peaks[0], nil
	})
	require.NoError(t, err)
	signature := c.signer.SignByThreshold(c.committee.Statements().EncodeSeal(sealed.ComputeID()))
	anchor := protocol.Anchor{Seal: protocol.Seal{Header: *sealed, Signature: signature}, Ancestry: *ancestry}
	chain, err := anchor.VerifyChain()
	require.NoError(t, err)
	vector := ancestryVector{hex.EncodeToString(wire.Encode(&anchor)), map[uint64]string{}}
	for _, height := range append(heights, sealedHeight) {
		seal := chain.ExtractSeal(height)
		signed, err := seal.FindSignedSeal()
		require.NoError(t, err)
		require.Equal(t, &anchor.Seal, signed)
		vector.Seals[height] = hex.EncodeToString(wire.Encode(seal))
	}
	checkFile(t, "../../../sdk/testdata/ancestry_vector.json", vector)
}
