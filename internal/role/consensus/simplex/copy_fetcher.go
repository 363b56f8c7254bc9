package simplex

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// copyFetchDelay is the time without a new block after which the executors are asked, and asked again.
const copyFetchDelay = 300 * time.Millisecond

// copyFetcher takes the finalized blocks that no consensus node serves from the executors' copies of the chain.
// It runs only with Config.IntactNodeCount, since a peer holds every finalized block within the fault bound.
type copyFetcher struct {
	*fetcher
	// sources is indexed by executor.
	sources []fetchSource
}

func startCopyFetcher(f *fetcher) {
	c := &copyFetcher{fetcher: f, sources: make([]fetchSource, len(f.Committee.Executors))}
	node.Handle(f.env, c.handleRun, peer.Executor)
	previousHeight := f.Chain.GetTip().Height
	node.Repeat(f.env, copyFetchDelay, func() {
		if f.Chain.GetTip().Height == previousHeight {
			c.requestRun(f.Committee.ListIDs(peer.Executor)...)
		}
		previousHeight = f.Chain.GetTip().Height
	})
}

func (c *copyFetcher) requestRun(executors ...peer.ID) {
	if c.Chain.GetTip().View >= c.views.finalized.View {
		return
	}
	for _, id := range executors {
		c.sources[id.Index].runRequested = true
	}
	c.env.Send(&protocol.BlockRequest{FromHeight: c.getNextHeight()}, executors...)
}

// getNextHeight returns the height of the next block to fetch. It skips the blocks that f+1 executors lack, but none
// that is unsealed or has a batch that could be ordered again.
func (c *copyFetcher) getNextHeight() uint64 {
	claims := make([]uint64, len(c.sources))
	for index, source := range c.sources {
		if source.lowestHeight+protocol.MaxBatchLifetime <= c.Copies.SealedHeight {
			claims[index] = source.lowestHeight
		}
	}
	slices.Sort(claims)
	return max(c.Chain.GetTip().Height+1, claims[len(claims)-c.Committee.GetResultQuorum()])
}

func (c *copyFetcher) handleRun(sender peer.ID, run *protocol.FinalizedBlocks) {
	source := &c.sources[sender.Index]
	if !source.runRequested || len(run.Blocks) == 0 {
		return
	}
	source.runRequested = false
	firstHeight := run.Blocks[0].Header.Height
	if firstHeight > c.getNextHeight() {
		source.lowestHeight = firstHeight
		return
	}
	c.appendRun(sender, run, c.getNextHeight, func() { c.requestRun(sender) })
}
