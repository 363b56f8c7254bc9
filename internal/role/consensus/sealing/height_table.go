package sealing

import (
	"fmt"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/consensus/safety"
	"github.com/remint/remint/internal/wire/bitmap"
)

// heightTable holds the ends of the finalized and the sealed chain, and all that the node knows about the heights
// between them. Every component reads it. It sends nothing.
type heightTable struct {
	*localNode
	chainPosition
	chain Chain
	// commitments decides what the node may sign.
	commitments *safety.Commitments
	heights     map[uint64]*heightState

	// record is that of seal, or nil if the epoch has no seal yet.
	record *protocol.SealRecord
	// recentSealed holds the latest sealed headers in height order, ending with seal's.
	recentSealed []protocol.ResultHeader
	// missedAttempts holds the values of tableMissedAttempts, by height.
	missedAttempts map[uint64][]safety.AttemptRecord
	// lossView is nil, or the value of tableLossView.
	lossView *protocol.View
	// provenHeight is the highest argument of Sealer.RecordSealedHeight.
	provenHeight uint64
	// startHeight is that of the tip at Sealer.Start, and getDrawnTime is that of Config.
	startHeight  uint64
	getDrawnTime func() (timeMs uint64, isKnown bool)
	// lowestHeight and retainedHeights are those of Config, and the former follows Sealer.DeleteBelow.
	lowestHeight, retainedHeights uint64
	// skipHeight is 0, or the height of the seal that checkSkip needs and a reply has not reached.
	skipHeight uint64
}

func newHeightTable(local *localNode, config Config) *heightTable {
	return &heightTable{
		localNode: local, chainPosition: chainPosition{tip: *config.Chain.GetTip()}, chain: config.Chain,
		commitments: safety.New(config.Committee, config.IntactNodeCount), heights: map[uint64]*heightState{},
		lowestHeight: config.LowestHeight, retainedHeights: config.RetainedHeights, getDrawnTime: config.GetDrawnTime,
	}
}

// addBlock makes block, which is the next finalized one, the tip.
func (t *heightTable) addBlock(block *protocol.Block) {
	t.tip = block.Header
	state := t.getHeight(t.tip.Height)
	if state != nil {
		state.block, state.finalizedAt = block, t.env.Now()
		state.dropAbandoned(block.Header.ComputeID())
	}
	t.commitments.HandleFinalized(t.tip.Height)
}

// getHeight returns the state of height, or nil if height is sealed or too far ahead.
func (t *heightTable) getHeight(height uint64) *heightState {
	if height < t.getNextHeight() || height-t.getSealedHeight() > maxPendingHeights {
		return nil
	}
	state := t.heights[height]
	if state == nil {
		state = &heightState{height: height, votes: map[int]*sealVote{}}
		t.heights[height] = state
	}
	return state
}

// listLowestHeights returns the existing states of the lowest count unsealed, finalized heights.
func (t *heightTable) listLowestHeights(count uint64) []*heightState {
	var states []*heightState
	for height := t.getSealedHeight() + 1; height <= min(t.getSealedHeight()+count, t.tip.Height); height++ {
		state := t.heights[height]
		if state != nil {
			states = append(states, state)
		}
	}
	return states
}

// findParent returns the unsealed parent of r, or nil if it is sealed or unknown.
func (t *heightTable) findParent(r *resultState) *resultState {
	state := t.heights[r.result.Header.Height-1]
	if state != nil {
		return state.findResult(r.result.Header.Parent)
	}
	return nil
}

// findLiveParent returns the header of r's parent if that is the latest sealed result or live, or nil.
func (t *heightTable) findLiveParent(r *resultState) *protocol.ResultHeader {
	if r.result.Header.Parent == t.sealedID {
		return &t.seal.Header
	}
	parent := t.findParent(r)
	if parent != nil && parent.isLive() {
		return &parent.result.Header
	}
	return nil
}

// readBlock returns the finalized block at height, or stops the node and returns nil.
func (t *heightTable) readBlock(height uint64) *protocol.Block {
	block, err := t.chain.GetBlock(height)
	if err != nil {
		t.env.Fail(fmt.Errorf("read finalized block %d: %w", height, err))
		return nil
	}
	return block
}

// loadBlock is readBlock with a cache.
func (t *heightTable) loadBlock(state *heightState) *protocol.Block {
	if state.block == nil {
		state.block = t.readBlock(state.height)
	}
	return state.block
}

// getVoided returns the batches that the finalized chain voids at a finalized height. If the chain
// has sealed the height, they are read from the last block before that seal. The node must still be
// able to vote there, because a faulty leader can record a seal whose parent has no signature yet.
func (t *heightTable) getVoided(state *heightState) bitmap.Bitmap {
	if state.height > t.tip.ChainState.SealedHeight {
		return t.tip.ChainState.GetVoided(state.height)
	}
	if state.finalVoided == nil {
		state.finalVoided = new(t.findVoided(state.height))
	}
	return *state.finalVoided
}

// findVoided is getVoided without its cache.
func (t *heightTable) findVoided(height uint64) bitmap.Bitmap {
	if height > t.tip.ChainState.SealedHeight {
		return t.tip.ChainState.GetVoided(height)
	}
	block := t.readBlock(t.findSealingHeight(height) - 1)
	if block == nil {
		return nil
	}
	return block.Header.ChainState.GetVoided(height)
}
