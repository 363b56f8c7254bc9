package replica

import (
	"errors"
	"fmt"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/objectstore"
)

// GetFirstHeight returns the height from which the node's disk has every block. It is safe for concurrent use.
func (c *core) GetFirstHeight() uint64 { return c.ledger.store.GetFirstHeight() }

// IsRemote reports whether the block at height may need a read of the external archive. It is safe for
// concurrent use.
func (c *core) IsRemote(height uint64) bool { return c.remote != nil && height < c.GetFirstHeight() }

// GetExternalArchive returns the external archive, or nil. It is safe for concurrent use.
func (c *core) GetExternalArchive() *segments.Archive { return c.config.History.Archive }

// ListHeights returns the sealed heights on the node's disk, and the traced ones in the external archive. A read of one that
// is still unchecked may give ErrNotRetained.
func (c *core) ListHeights() (local, remote heights.Set) {
	return c.ledger.store.ListStoredHeights(), c.archiver.ListAvailableHeights().IntersectSet(c.ledger.ancestry.GetStored())
}

// CheckHistory returns an error while the node lacks heights that it should hold and may still obtain
// (I15). An executor may be the last to have them, so it gives them up only if the external archive and
// every other executor deny having them. A gateway ignores f executors, the archives of peers, and an outage of
// its own archive or a loss in it, each of which could otherwise keep all gateways unready.
func (c *core) CheckHistory() error {
	missing, getHeights, toleratedCount := c.backfill.listMissingHeights(), getUndenied, 0
	if c.env.Self().Role == peer.Gateway {
		missing, getHeights = c.ledger.store.ListMissingHeights(nil), getClaimed
		toleratedCount = c.config.Committee.GetFaultBound(peer.Executor)
	} else if unchecked := c.ledger.store.GetUnchecked(); len(unchecked) > 0 {
		return fmt.Errorf("checking that the disk has the heights %s", unchecked)
	} else if c.IsRemote(1) && !c.archiver.IsListed() {
		return fmt.Errorf("the archive has not confirmed that it holds the heights below %d", c.GetFirstHeight())
	}
	missing = c.removeUnprovable(missing, toleratedCount)
	if archived := missing.IntersectSet(c.archiver.ListAvailableHeights()); len(archived) > 0 {
		return fmt.Errorf("backfilling heights %s from the archive", archived)
	}
	return c.backfill.holders.checkUnavailable(missing, getHeights, toleratedCount)
}

// CheckArchive returns an ErrIndexPartial while the external archive lacks old heights that more than f executors may have.
func (r *Replica) CheckArchive() error {
	h := r.backfill.holders
	if r.archiver != nil {
		if err := h.checkUnavailable(r.removeUnprovable(r.backfill.listMissingHeights(), h.faultBound), getServed, h.faultBound); err != nil {
			return fmt.Errorf("%w (%w)", err, ErrIndexPartial)
		}
	}
	return nil
}

// GetLocalBlock is GetCheckedBlock without the external archive.
func (c *core) GetLocalBlock(height uint64) (*Sealed, error) {
	return c.ledger.store.GetCheckedBlock(height)
}

// GetCheckedBlock is GetBlock, but also checks a local block against its hashes. A mismatch stops the node.
func (c *core) GetCheckedBlock(height uint64) (*Sealed, error) {
	sealed, err := c.GetLocalBlock(height)
	if c.remote != nil && errors.Is(err, ErrNotRetained) {
		return c.remote.LoadBlock(height)
	}
	return sealed, err
}

// GetBlock returns the sealed block at height, which is read-only. Its error wraps ErrNotFound for height 0
// and heights that are not stored yet. For older ones it wraps ErrNotRetained or, if the external archive fails,
// an error of package segments. It is safe for concurrent use.
func (c *core) GetBlock(height uint64) (*protocol.SealedBlock, error) {
	return c.loadBlock(height, c.ledger.store.GetBlock)
}

// GetHead is GetBlock, but may omit the Effects.
func (c *core) GetHead(height uint64) (*protocol.SealedBlock, error) {
	return c.loadBlock(height, c.ledger.store.GetHead)
}

// GetLocalHead is GetHead without the external archive.
func (c *core) GetLocalHead(height uint64) (*protocol.SealedBlock, error) {
	return c.ledger.store.GetHead(height)
}

func (c *core) loadBlock(height uint64, getLocal func(uint64) (*protocol.SealedBlock, error)) (*protocol.SealedBlock, error) {
	block, err := getLocal(height)
	if c.remote == nil || !errors.Is(err, ErrNotRetained) {
		return block, err
	}
	sealed, remoteErr := c.remote.LoadBlock(height)
	if errors.Is(remoteErr, objectstore.ErrNotFound) {
		// The segment need not be lost, because a node stores it only after its backfill.
		return nil, fmt.Errorf("%w; the archive's object %s does not exist", err, c.remote.GetSegmentName(height))
	} else if remoteErr != nil {
		return nil, fmt.Errorf("read sealed block %d: %w", height, remoteErr)
	}
	return sealed.Block, nil
}

// GetChunk is GetBlock for one chunk, without reading the others from the disk.
func (c *core) GetChunk(height uint64, chunkIndex int) (*protocol.SealRecord, *protocol.ChunkEffects, error) {
	var effects *protocol.ChunkEffects
	block, err := c.loadBlock(height, func(uint64) (*protocol.SealedBlock, error) {
		head, err := c.ledger.store.GetHead(height)
		if err == nil {
			effects, err = c.ledger.store.GetEffects(height, chunkIndex)
		}
		return head, err
	})
	switch {
	case err != nil:
		return nil, nil, err
	case effects != nil:
		return &block.Record, effects, nil
	case chunkIndex < 0 || chunkIndex >= len(block.Effects):
		return nil, nil, fmt.Errorf("read chunk %d of sealed block %d: %w", chunkIndex, height, ErrNotFound)
	}
	return &block.Record, &block.Effects[chunkIndex], nil
}
