package sealing

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire/bitmap"
)

// heightState is all that the node knows about one unsealed height.
type heightState struct {
	height      uint64
	block       *protocol.Block // Nil until loadBlock.
	finalizedAt time.Time       // Zero if the block was finalized before the state existed.
	// acceptedID is the ID of the latest block that this node votes to notarize.
	acceptedID       protocol.Hash
	hasPreparedShare bool
	// votedBranch is the latest block that has this node's synced Finalize vote, or is an ancestor of one.
	votedBranch votedBlock
	// finalVoided is the voided set, once the tip's ChainState has pruned it.
	finalVoided *bitmap.Bitmap
	results     []*resultState
	// refuted holds the IDs of the results that failed a challenge.
	refuted []protocol.Hash
	// votes holds the latest seal vote of each consensus node, by index.
	votes     map[int]*sealVote
	combining bool
	// seal is verified, but its result may be unknown. The first of receivedSeals is being verified.
	seal          *sealNotice
	receivedSeals []receivedSeal
	// storedKeys holds the keys to delete when the height is sealed.
	storedKeys [][]byte
}

// resultValidity is the outcome of Committee.CheckResult.
type resultValidity uint8

const (
	resultUnchecked resultValidity = iota
	resultValid
	resultInvalid
)

// resultStatus says whether a result can be sealed on the node's chain.
type resultStatus uint8

const (
	// resultInactive is neither of the others, for example because the result is ahead of the node's chain.
	resultInactive resultStatus = iota
	// resultLive means that the result and its unsealed ancestors are valid, committed, not refuted and
	// have the voided sets of the finalized chain.
	resultLive
	// resultSuperseded means that the result can never be sealed, because a finalized void or a seal
	// replaced its input or an ancestor's.
	resultSuperseded
)

// resultState is all that the node knows about a result whose chunks match its header.
type resultState struct {
	id     protocol.Hash
	result protocol.Result
	// signatures holds the verified executor signatures, in ascending order of Index.
	signatures []protocol.NodeSignature
	validity   resultValidity
	// advanceHeights maintains status.
	status resultStatus
	// committedAt is zero until the result has an executor quorum.
	committedAt time.Time
	approved    *protocol.ApprovedResult
	approvedAt  time.Time
	// shared is set when its record is written, and the signatures once theirs is synced.
	shared    bool
	prepared  *preparedShare
	drawShare *protocol.DrawShare
	vote      *sealVote
	// voteSigning means that this process has started to sign the vote.
	voteSigning bool
}

func (r *resultState) isLive() bool       { return r.status == resultLive }
func (r *resultState) isSuperseded() bool { return r.status == resultSuperseded }

// checkValidity sets r.validity. block is nil if it could not be read.
func (r *resultState) checkValidity(committee *protocol.Committee, parent *protocol.ResultHeader, block *protocol.Block) {
	r.validity = resultInvalid
	if block != nil && committee.CheckResult(&r.result, parent, block) == nil {
		r.validity = resultValid
	}
}

func (r *resultState) hasSigner(executor int) bool {
	return slices.ContainsFunc(r.signatures, func(signature protocol.NodeSignature) bool { return signature.Index == executor })
}

func (h *heightState) findResult(resultID protocol.Hash) *resultState {
	for _, r := range h.results {
		if r.id == resultID {
			return r
		}
	}
	return nil
}

// addResult returns the state of result, whose chunks must match its header.
func (h *heightState) addResult(resultID protocol.Hash, result *protocol.Result) *resultState {
	r := h.findResult(resultID)
	if r == nil {
		r = &resultState{id: resultID, result: *result}
		h.results = append(h.results, r)
	}
	return r
}

// findApproved returns the live, approved result, or nil.
func (h *heightState) findApproved() *resultState {
	for _, r := range h.results {
		if r.isLive() && r.approved != nil {
			return r
		}
	}
	return nil
}

// getHeight returns the state of height, or nil if height is sealed or too far ahead.
func (s *Sealer) getHeight(height uint64) *heightState {
	if height < s.getNextHeight() || height-s.getSealedHeight() > maxPendingHeights {
		return nil
	}
	state := s.heights[height]
	if state == nil {
		state = &heightState{height: height, votes: map[int]*sealVote{}}
		s.heights[height] = state
	}
	return state
}

// listLowestHeights returns the existing states of the lowest count unsealed, finalized heights.
func (s *Sealer) listLowestHeights(count uint64) []*heightState {
	var states []*heightState
	for height := s.getSealedHeight() + 1; height <= min(s.getSealedHeight()+count, s.tip.Height); height++ {
		if state := s.heights[height]; state != nil {
			states = append(states, state)
		}
	}
	return states
}

// readBlock returns the finalized block at height, or stops the node and returns nil.
func (s *Sealer) readBlock(height uint64) *protocol.Block {
	block, err := s.config.Chain.GetBlock(height)
	if err != nil {
		s.env.Fail(fmt.Errorf("read finalized block %d: %w", height, err))
		return nil
	}
	return block
}

// loadBlock is readBlock with a cache.
func (s *Sealer) loadBlock(state *heightState) *protocol.Block {
	if state.block == nil {
		state.block = s.readBlock(state.height)
	}
	return state.block
}

// getVoided returns the batches that the finalized chain voids at a finalized height. If the chain
// has sealed the height, they are read from the last block before that seal. The node must still be
// able to vote there, because a faulty leader can record a seal whose parent has no signature yet.
func (s *Sealer) getVoided(state *heightState) bitmap.Bitmap {
	if state.height > s.tip.ChainState.SealedHeight {
		return s.tip.ChainState.GetVoided(state.height)
	}
	if state.finalVoided == nil {
		var voided bitmap.Bitmap
		// The last probe that returns false is the block before the one that sealed the height.
		sort.Search(int(s.tip.Height-state.height), func(offset int) bool {
			block := s.readBlock(state.height + uint64(offset))
			if block == nil || block.Header.ChainState.SealedHeight >= state.height {
				return true
			}
			voided = block.Header.ChainState.GetVoided(state.height)
			return false
		})
		state.finalVoided = &voided
	}
	return *state.finalVoided
}

func isSubset(subset, superset bitmap.Bitmap) bool {
	return len(subset) == 0 || superset.Union(subset).Equal(superset)
}
