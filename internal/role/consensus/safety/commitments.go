package safety

import (
	"maps"
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire/bitmap"
)

// Chain is what the rules need to know about the finalized blocks and the seals.
type Chain struct {
	// ChainState is that of the highest finalized block.
	ChainState *protocol.ChainState
	// SealedID and SealedHeight are those of the highest sealed result.
	SealedID     protocol.Hash
	SealedHeight uint64
}

// Commitments is what one node has signed at the unsealed heights.
type Commitments struct {
	abstention
	clearance
	// attempts holds, by height, the result toward which each executor was counted.
	attempts map[uint64]map[attemptKey]protocol.Hash
	// unsealedAttempts counts, by executor, the attempts that were not refunded. It limits them only before Rules6.
	unsealedAttempts map[int]int
	// sharedHeight is at least the height of each result with the node's draw share that no finalized void has superseded.
	sharedHeight uint64
	// unsettled is empty from Start on.
	unsettled []voidingBlock
	// excluded holds the executors that were counted toward a result which a seal contradicts.
	excluded bitmap.Bitmap
	// missedHeightCount is the argument of SetMissedHeightCount.
	missedHeightCount uint64
	// votes and attested hold, by height, the voted results and the indexes of the attested batches.
	votes    map[uint64][]vote
	attested map[uint64]bitmap.Bitmap
}

type vote struct {
	resultID protocol.Hash
	header   protocol.ResultHeader
}

// New returns the empty commitments of a node that may sign nothing before Start. intactNodeCount, if not
// 0, is the operator's statement that this many nodes have kept their disks.
func New(committee *protocol.Committee, intactNodeCount int) *Commitments {
	return &Commitments{
		abstention: abstention{committee: committee, intactNodeCount: intactNodeCount, claims: make([]uint64, len(committee.Consensus))},
		attempts:   map[uint64]map[attemptKey]protocol.Hash{}, unsealedAttempts: map[int]int{},
		votes: map[uint64][]vote{}, attested: map[uint64]bitmap.Bitmap{},
	}
}

// CastVote reports whether the node may vote to seal the live, approved result with header, and records
// the vote if so. It needs a parent that is sealed or has the node's vote, no vote for another result of
// the same input, and no undecided attestation at its height or a lower one.
func (c *Commitments) CastVote(chain Chain, header *protocol.ResultHeader) bool {
	if !c.canVote(chain, header.Height) || header.Parent != chain.SealedID && !c.HasVoted(header.Height-1, header.Parent) {
		return false
	}
	if c.HasUndecidedAttestation(chain, header.Height) {
		return false
	}
	if c.HasVoted(header.Height, header.ComputeID()) {
		return true
	}
	if slices.ContainsFunc(c.votes[header.Height], func(other vote) bool { return other.header.HasSameInput(header) }) {
		return false
	}
	c.RestoreVote(header)
	return true
}

// HasUndecidedAttestation reports whether the node has attested a batch at or below maxHeight that is neither voided nor kept.
func (c *Commitments) HasUndecidedAttestation(chain Chain, maxHeight uint64) bool {
	for height, attested := range c.attested {
		if voided := chain.ChainState.GetVoided(height); height <= maxHeight && height > chain.ChainState.KeptHeight && !voided.Union(attested).Equal(voided) {
			return true
		}
	}
	return false
}

// RestoreVote records a stored vote.
func (c *Commitments) RestoreVote(header *protocol.ResultHeader) {
	c.votes[header.Height] = append(c.votes[header.Height], vote{header.ComputeID(), *header})
}

// HasVoted reports whether the node has voted for a result at an unsealed height.
func (c *Commitments) HasVoted(height uint64, resultID protocol.Hash) bool {
	return slices.ContainsFunc(c.votes[height], func(cast vote) bool { return cast.resultID == resultID })
}

// GetVoteHeight returns the highest unsealed height with a vote, or the abstention height if that is greater.
func (c *Commitments) GetVoteHeight() uint64 {
	voteHeight := c.throughHeight
	for height := range c.votes {
		voteHeight = max(voteHeight, height)
	}
	return voteHeight
}

// AttestVoid reports whether the node may attest that a batch is missing, as attesterCount nodes have, and
// records that if so. It may not after a vote for a result of the batch's height that can still be sealed.
// A vote at a greater height implies such a vote, or a seal.
func (c *Commitments) AttestVoid(chain Chain, void protocol.Void, attesterCount int, isSuperseded func(resultID protocol.Hash) bool) bool {
	if !c.CanAttest(chain, void.Height, attesterCount) ||
		slices.ContainsFunc(c.votes[void.Height], func(cast vote) bool { return !isSuperseded(cast.resultID) }) {
		return false
	}
	c.RestoreAttestations(void.Height, bitmap.New(void.BatchIndex))
	return true
}

// RestoreAttestations records the stored indexes of the attested batches of height.
func (c *Commitments) RestoreAttestations(height uint64, attested bitmap.Bitmap) {
	c.attested[height] = c.attested[height].Union(attested)
}

// GetAttested returns the read-only indexes of the attested batches of height.
func (c *Commitments) GetAttested(height uint64) bitmap.Bitmap { return c.attested[height] }

// HandleSealed releases the commitments through the height of the sealed result with header. It excludes and returns
// the executors that were counted toward another result of its input.
func (c *Commitments) HandleSealed(header *protocol.ResultHeader) (excluded bitmap.Bitmap) {
	excluded = c.findContradicted(header)
	c.excluded, c.contradicted = c.excluded.Union(excluded), c.contradicted.Union(excluded)
	c.refundSealedAttempts(header)
	c.DeleteBelow(header.Height + 1)
	return excluded
}

// DeleteBelow releases the commitments below endHeight, all of whose heights are sealed.
func (c *Commitments) DeleteBelow(endHeight uint64) {
	deleteBelow(c.attempts, endHeight)
	deleteBelow(c.votes, endHeight)
	deleteBelow(c.attested, endHeight)
}

func deleteBelow[V any](values map[uint64]V, endHeight uint64) {
	maps.DeleteFunc(values, func(height uint64, _ V) bool { return height < endHeight })
}
