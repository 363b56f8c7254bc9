package executor

import (
	"maps"
	"time"

	"golang.org/x/time/rate"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/trace"
)

const (
	// maxEarlyHeights and maxEarlyTransactions bound the blocks that are executed above the finalized
	// ones, and so the work that a false VotedBlock can waste.
	maxEarlyHeights      = 8
	maxEarlyTransactions = 16384
	// A source may send one abandoned block per abandonmentPenalty, and is ignored for that long once its allowance is
	// spent. maxAbandonmentBurst covers what an honest source passes on before equivocating leaders are skipped.
	maxAbandonmentBurst = 12
	abandonmentPenalty  = 10 * time.Second
)

// earlyBlock is the first block that a source accepted at a height that is not finalized yet.
type earlyBlock struct {
	block            *protocol.Block
	sender           peer.ID
	transactionCount int
	// batches has a nil element for each batch that was not found in memory.
	batches []*protocol.Batch
	// releaseRuns is nil until the block is executed.
	releaseRuns func()
	isAborted   bool
}

// earlyQueue holds the blocks that may be executed before their finalization.
type earlyQueue struct {
	blocks map[uint64]*earlyBlock
	// executing is the block that the engine is executing, if it started before its finalization.
	executing  *earlyBlock
	bans       node.BanList
	allowances map[peer.ID]*rate.Limiter
}

func newEarlyQueue() earlyQueue {
	return earlyQueue{blocks: map[uint64]*earlyBlock{}, allowances: map[peer.ID]*rate.Limiter{}}
}

func (e *Executor) handleVotedBlock(sender peer.ID, message *protocol.VotedBlock) {
	block, nextHeight := &message.Block, e.blocks.nextHeight
	height := block.Header.Height
	if height < nextHeight || height-nextHeight >= maxEarlyHeights || !e.primary.Follower().IsSource(sender) || e.early.bans.IsBanned(e.env, sender) {
		return
	}
	if err := e.config.Committee.CheckBlockBounds(block); err != nil {
		e.early.bans.BanPeer(e.env, sender, abandonmentPenalty, err)
		return
	}
	if e.prefetchWithheld(sender, block); e.early.blocks[height] != nil {
		return
	}
	if err := block.CheckPayloadHash(); err != nil {
		e.early.bans.BanPeer(e.env, sender, abandonmentPenalty, err)
		return
	}
	// A catch-up skips heights without delivering their blocks.
	maps.DeleteFunc(e.early.blocks, func(other uint64, _ *earlyBlock) bool { return other < nextHeight })
	early := &earlyBlock{block: block, sender: sender, batches: make([]*protocol.Batch, len(block.Payload.Batches))}
	for _, header := range block.Payload.Batches {
		early.transactionCount += min(header.TransactionCount, maxEarlyTransactions+1)
	}
	e.early.blocks[height] = early
	trace.Record(e.env, trace.BlockReceived, height, "view", block.Header.View, "sender", sender)
	e.executeNext()
}

// prefetchWithheld requests the batches of a voted block that their authors did not offer. It includes a block
// that follows a failed view, which is executed only after its finalization.
func (e *Executor) prefetchWithheld(source peer.ID, block *protocol.Block) {
	height := block.Header.Height
	if first := e.early.blocks[height]; first != nil && first.block.Header.PayloadHash == block.Header.PayloadHash || height > e.primary.GetHead().Height+readAheadHeights {
		return
	}
	for index := range block.Payload.Batches {
		e.holder.Prefetch(source, &block.Payload.Batches[index], func(batch *protocol.Batch) {
			e.engine.SpeculateUnattributed(batch)
			e.executeNext()
		})
	}
}

// penalizeSource also drops the waiting blocks of sender, which would keep out those of other sources.
func (e *Executor) penalizeSource(sender peer.ID) {
	maps.DeleteFunc(e.early.blocks, func(_ uint64, early *earlyBlock) bool { return early.sender == sender && early.releaseRuns == nil })
	if e.early.allowances[sender] == nil {
		e.early.allowances[sender] = rate.NewLimiter(rate.Every(abandonmentPenalty), maxAbandonmentBurst)
	}
	if allowance, now := e.early.allowances[sender], e.env.Now(); !allowance.AllowN(now, 1) || allowance.TokensAt(now) < 1 {
		e.early.bans.BanWithoutBlame(e.env, sender, abandonmentPenalty)
	}
}

// executeEarly executes the unfinalized block on top of parent, if there is one and all its batches
// are in memory. It never challenges a batch, because the block may be forged.
func (e *Executor) executeEarly(parent *protocol.ResultHeader) {
	height := parent.Height + 1
	early := e.early.blocks[height]
	if early == nil || early.block.Header.Parent != parent.BlockID || height <= e.primary.GetNetworkHeight() {
		return
	}
	transactionCount := 0
	for ancestor := height; e.early.blocks[ancestor] != nil; ancestor-- {
		transactionCount += e.early.blocks[ancestor].transactionCount
	}
	if transactionCount > maxEarlyTransactions {
		return
	}
	for index := range early.batches {
		if early.batches[index] == nil {
			if early.batches[index] = e.holder.GetCached(&early.block.Payload.Batches[index]); early.batches[index] == nil {
				return
			}
		}
	}
	if e.startExecution(parent, early.block, early.batches) {
		e.metrics.earlyBlocks.Inc()
		e.early.executing, early.releaseRuns = early, e.engine.RetainRuns()
	}
}

// resolveEarlyBlock removes the early block at the height of the finalized pending. If it is another
// block, the execution of it or of a descendant is aborted, and its speculative runs are kept for the
// block that orders its batches instead.
func (e *Executor) resolveEarlyBlock(pending *pendingBlock) {
	height := pending.block.Header.Height
	early := e.early.blocks[height]
	delete(e.early.blocks, height)
	switch {
	case early == nil:
	case early.block.Header.ComputeID() != pending.id:
		e.metrics.abandonedBlocks.Inc()
		trace.Record(e.env, trace.BlockAbandoned, height, "view", early.block.Header.View)
		e.penalizeSource(early.sender)
		if executing := e.early.executing; executing != nil && executing.block.Header.Height >= height {
			executing.isAborted = true
			e.engine.AbortExecution()
		}
	case early.releaseRuns != nil:
		early.releaseRuns()
		pending.batches = early.batches
	}
}
