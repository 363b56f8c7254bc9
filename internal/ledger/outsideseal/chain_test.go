package outsideseal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire/bitmap"
)

func makeHeader(height uint64) *protocol.BlockHeader {
	return &protocol.BlockHeader{Height: height, TimeMs: 100 * height, ChainState: protocol.ChainState{SealedHeight: height - 2}}
}

func makeResult(height uint64) *protocol.ResultHeader {
	return &protocol.ResultHeader{Height: height, TimeMs: 100 * height, BlockID: makeHeader(height).ComputeID()}
}

// The node has the blocks from 10 to 20 and the seals up to 18, and the executors have the blocks up to 30.
func TestSealIsComparedWithAllThatTheNodeKnowsOfItsChain(t *testing.T) {
	type change func(*Chain, *protocol.ResultHeader)
	keepBoth := func(*Chain, *protocol.ResultHeader) {}
	replaceBlock := func(_ *Chain, r *protocol.ResultHeader) { r.BlockID = protocol.Hash{1} }
	voidBatch := func(_ *Chain, r *protocol.ResultHeader) { r.Voided = bitmap.New(3) }
	for name, test := range map[string]struct {
		height   uint64
		change   change
		expected relation
	}{
		"deleted height":                {5, keepBoth, onChain},
		"own seal":                      {15, keepBoth, onChain},
		"own unsealed block":            {20, keepBoth, onChain},
		"executors' block":              {25, keepBoth, onChain},
		"executors' tip":                {30, keepBoth, onChain},
		"above every tip":               {31, keepBoth, beyondChain},
		"another own block":             {19, replaceBlock, againstChain},
		"another tip of executors":      {30, replaceBlock, againstChain},
		"void that the chain lacks":     {29, voidBatch, beyondChain},
		"another result":                {15, func(_ *Chain, r *protocol.ResultHeader) { r.StateRoot[0] = 1 }, againstChain},
		"low height, late time":         {5, func(_ *Chain, r *protocol.ResultHeader) { r.TimeMs = 1001 }, againstChain},
		"later than executors' tip":     {25, func(_ *Chain, r *protocol.ResultHeader) { r.TimeMs = 3001 }, againstChain},
		"high height, early time":       {40, func(_ *Chain, r *protocol.ResultHeader) { r.TimeMs = 2999 }, againstChain},
		"a peer's block":                {31, func(c *Chain, _ *protocol.ResultHeader) { c.PeerHeight = 31 }, onChain},
		"above a peer's tip":            {32, func(c *Chain, _ *protocol.ResultHeader) { c.PeerHeight = 31 }, beyondChain},
		"notarized block":               {31, func(c *Chain, r *protocol.ResultHeader) { c.NotarizedIDs = []protocol.Hash{r.BlockID} }, onChain},
		"next epoch":                    {29, func(c *Chain, _ *protocol.ResultHeader) { c.ExecutorTip.ChainState.EndHeight = 28 }, beyondChain},
		"void that a higher peer lacks": {29, func(c *Chain, r *protocol.ResultHeader) { r.Voided, c.PeerHeight = bitmap.New(3), 31 }, beyondChain},
		"void of a higher peer": {29, func(c *Chain, r *protocol.ResultHeader) {
			r.Voided, c.PeerHeight, c.PeerState.Voids = bitmap.New(3), 31, []protocol.Void{{Height: 29, BatchIndex: 3}}
		}, onChain},
		"void that a higher peer has sealed": {29, func(c *Chain, r *protocol.ResultHeader) {
			r.Voided, c.PeerHeight, c.PeerState.SealedHeight = bitmap.New(3), 31, 29
		}, onChain},
		"void of the chain": {29, func(c *Chain, r *protocol.ResultHeader) {
			r.Voided, c.ExecutorTip.ChainState.Voids = bitmap.New(3), []protocol.Void{{Height: 29, BatchIndex: 3}}
		}, onChain},
	} {
		t.Run(name, func(t *testing.T) {
			chain := &Chain{
				Tip: makeHeader(20), LowestHeight: 10, ExecutorTip: makeHeader(30),
				GetHeader: func(height uint64) *protocol.BlockHeader {
					require.True(t, height >= 10 && height <= 20, "height=%d, expected 10 to 20", height)
					return makeHeader(height)
				},
				FindResultID: func(height uint64) (protocol.Hash, bool) {
					return makeResult(height).ComputeID(), height >= 10 && height <= 18
				},
			}
			result := makeResult(test.height)
			test.change(chain, result)
			require.Equal(t, test.expected, chain.compareSeal(result))
		})
	}
}
