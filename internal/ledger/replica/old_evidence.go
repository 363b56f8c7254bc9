package replica

import (
	"errors"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
)

// checkFirstRecords withdraws the blocks at the start of each epoch whose evidence is invalid, so that the backfill
// replaces them. A binary of peer protocol 4 or earlier could archive those with the signatures of the previous epoch.
// A read of the external archive reports such a block to the archiver by itself.
func (c *core) checkFirstRecords(env node.Env) {
	committee, sealedHeight := c.config.Committee, c.ledger.getHeight()
	if committee.Epoch == 0 {
		return
	}
	var invalid heights.Set
	env.Go(func() {
		for epoch := committee; epoch.Previous != nil; epoch = epoch.Previous {
			for height := epoch.GetBaseHeight() + 1; height <= sealedHeight && c.hasInvalidEvidence(committee, height); height++ {
				invalid = invalid.AddRange(heights.Range{First: height, Last: height})
			}
		}
	}, func() {
		if l := c.ledger; len(invalid) > 0 {
			env.Logger().Warn("fetching the blocks again whose evidence is of another epoch", "heights", invalid.String())
			// The blocks stay until they are overwritten, because a restart may replay them.
			l.store.StoreExtent(l.store.GetStored().RemoveRanges(invalid...), &storage.Batch{}, nil)
		}
	})
}

func (c *core) hasInvalidEvidence(committee *protocol.Committee, height uint64) bool {
	head, err := c.GetHead(height)
	if err != nil {
		return errors.Is(err, segments.ErrDamaged) && errors.Is(err, protocol.ErrInvalid)
	}
	return committee.FindByHeight(height).Signatures().VerifyApprovedResult(&head.Record.Approved) != nil
}
