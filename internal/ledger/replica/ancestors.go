package replica

import (
	"fmt"
	"slices"

	"github.com/remint/remint/internal/ledger/ancestry"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// ProveAncestors returns the proof that the results of ancestorHeights are ancestors of that of sealedHeight, which the node must have
// committed. The proof leaves out the heights from sealedHeight on, and those below AccumulatorRules.GetFirstHeight. Shortly
// after a snapshot, the error may wrap ErrNotRetained or ancestry.ErrUnproven. It is safe for concurrent use.
func (c *core) ProveAncestors(sealedHeight uint64, ancestorHeights []uint64) (*protocol.AncestryProof, error) {
	head, err := c.GetHead(sealedHeight)
	if err != nil {
		return nil, err
	}
	c.ledger.ancestry.ExtendTree(&head.Block.Header.ChainState)
	proof, err := c.ledger.ancestry.ProveAncestors(&head.Record.Approved.Result.Header, &head.Block.Header, ancestorHeights)
	if err != nil {
		return nil, fmt.Errorf("prove the ancestors of height %d: %w", sealedHeight, err)
	}
	return proof, nil
}

// GetResultID returns the ID of the node's own result at height, or ancestry.ErrUnproven. It is safe for concurrent use.
func (c *core) GetResultID(height uint64) (protocol.Hash, error) {
	return c.ledger.ancestry.GetResultID(height)
}

// CheckAncestry returns an ErrTracing while the node traces heights of its disk or its external archive (I15).
func (c *core) CheckAncestry() error { return c.tracer.CheckComplete() }

// startTracer also serves the tracers of peers. The reads of the external archive run in archiveEnv.
func (c *core) startTracer(archiveEnv node.Env) {
	ancestry.ServeHeaders(c.env, c.server, c.ledger.ancestry.GetHeader)
	c.tracer = ancestry.StartTracer(c.env, ancestry.TracerConfig{
		Store: c.ledger.ancestry, Blocks: c.ledger.store, Fetcher: c.fetcher, ListPeers: c.listHeaderSources,
		ListArchived: c.archiver.ListAvailableHeights, ReadArchived: c.remote.ReadHeader, ArchiveEnv: archiveEnv,
		OnProgress: func() {
			c.updateUnlinkedHeights()
			c.backfill.startFetch()
		},
	})
	c.updateUnlinkedHeights()
}

// listHeaderSources begins with the upstreams. It ends with the connected consensus nodes, which have the latest heights if every executor has lost them.
func (c *core) listHeaderSources() (ids []peer.ID) {
	ids = c.upstreams.ListActive()
	for _, candidate := range c.backfill.holders.listCandidates(func(from *holder) bool { return !c.upstreams.IsActive(from.id) }) {
		ids = append(ids, candidate.id)
	}
	return append(ids, slices.DeleteFunc(c.config.Committee.ListIDs(peer.Consensus), func(id peer.ID) bool { return !c.env.GetLink(id).Up })...)
}

// addNextSeals adds the results of the window's next seal records to the node's chain. If no later height has a header, it
// adds the latest seal, from which the next ones are then traced.
func (c *core) addNextSeals() {
	results, nextHeight := c.ledger.ancestry, c.ledger.getHeight()+1
	var headers []protocol.ResultHeader
	for height := nextHeight; c.window.getRecord(height) != nil && height < nextHeight+maxRequestHeights; height++ {
		headers = append(headers, c.window.getRecord(height).Approved.Result.Header)
	}
	later := results.GetStored().RemoveRanges(heights.Range{Last: nextHeight - 1})
	if latest := c.follower.GetLatestSeal().Header; len(headers)+len(later) == 0 && latest.Height >= nextHeight {
		headers = append(headers, latest)
	}
	results.AddSealed(headers)
	c.tracer.Advance()
}

// removeUnprovable returns missing without the heights below a lost one: the top of a gap in the node's chain, if neither the
// node nor more than toleratedCount executors may have it.
func (c *core) removeUnprovable(missing heights.Set, toleratedCount int) heights.Set {
	for _, gap := range c.ledger.ancestry.ListGaps() {
		top := heights.Range{First: gap.Last, Last: gap.Last}
		isLocal := c.ledger.store.GetStored().ContainsRange(top) || c.archiver.GetStored().ContainsRange(top)
		if !isLocal && c.backfill.holders.checkUnavailable(heights.Set{top}, getUndenied, toleratedCount) == nil {
			missing = missing.RemoveRanges(gap)
		}
	}
	return missing
}

func listResults(blocks []*Sealed) (headers []protocol.ResultHeader) {
	for _, sealed := range blocks {
		headers = append(headers, sealed.Block.Record.Approved.Result.Header)
	}
	return headers
}
