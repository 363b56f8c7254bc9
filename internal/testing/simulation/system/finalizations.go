package system

import (
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/wire/bitmap"
)

// finalizationRecord tracks the finalizations that the sent votes yield. A node never reports a finalized block that
// conflicts with its tip, so only the votes show such a fork.
type finalizationRecord struct {
	// voters is keyed by block ID, and blockIDs by epoch and height.
	voters   map[protocol.Hash]bitmap.Bitmap
	blockIDs map[[2]uint64]protocol.Hash
}

func newFinalizationRecord() *finalizationRecord {
	return &finalizationRecord{voters: map[protocol.Hash]bitmap.Bitmap{}, blockIDs: map[[2]uint64]protocol.Hash{}}
}

func (c *checker) recordFinalizeVotes(sender peer.ID, epoch uint64, votes []simplex.Vote) {
	record := c.finalizations
	if record == nil || epoch != c.committee.Epoch {
		return
	}
	for _, vote := range votes {
		block := c.blocks[vote.BlockID]
		if vote.Kind != simplex.Finalize || block == nil {
			continue
		}
		voters := record.voters[vote.BlockID]
		voters.Set(sender.Index)
		record.voters[vote.BlockID] = voters
		if voters.Count() < c.committee.GetQuorum() {
			continue
		}
		key := [2]uint64{epoch, block.Header.Height}
		previous, found := record.blockIDs[key]
		if found && previous != vote.BlockID {
			c.reportViolation("fork: blocks %s and %s both have a quorum of Finalize votes at height %d",
				previous, vote.BlockID, block.Header.Height)
		}
		record.blockIDs[key] = vote.BlockID
	}
}
