package executor

import (
	"maps"
	"slices"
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
	maxEarlyHeights      = 16
	maxEarlyTransactions = 16384
	// A source may send one abandoned block per abandonmentPenalty, and is ignored for that long once its allowance is
	// spent. maxAbandonmentBurst covers what an honest source passes on before equivocating leaders are skipped.
	maxAbandonmentBurst = 12
	abandonmentPenalty  = 10 * time.Second
	// maxSourceBranches bounds the blocks of one source at one height: an abandoned branch and its replacements.
	maxSourceBranches = 3
)

// earlyBlock is the first child of its parent that a source accepted, at a height that is not finalized yet.
type earlyBlock struct {
	block            *protocol.Block
	id               protocol.Hash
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
	// blocks is keyed by height. The blocks of one height have different parents.
	blocks map[uint64][]*earlyBlock
	// executing is the block that the engine is executing, if it started before its finalization.
	executing  *earlyBlock
	bans       node.BanList
	allowances map[peer.ID]*rate.Limiter
}

func newEarlyQueue() earlyQueue {
	return earlyQueue{blocks: map[uint64][]*earlyBlock{}, allowances: map[peer.ID]*rate.Limiter{}}
}

// findBlock returns the first block at height that satisfies isMatch, or nil.
func (q *earlyQueue) findBlock(height uint64, isMatch func(*earlyBlock) bool) *earlyBlock {
	index := slices.IndexFunc(q.blocks[height], isMatch)
	if index < 0 {
		return nil
	}
	return q.blocks[height][index]
}

func (q *earlyQueue) findChild(height uint64, parentID protocol.Hash) *earlyBlock {
	return q.findBlock(height, func(early *earlyBlock) bool { return early.block.Header.Parent == parentID })
}

// admits reports whether header is the first child of its parent, and sender is below maxSourceBranches.
func (q *earlyQueue) admits(sender peer.ID, header *protocol.BlockHeader) bool {
	branchCount := 0
	for _, early := range q.blocks[header.Height] {
		if early.sender == sender {
			branchCount++
		}
	}
	return branchCount < maxSourceBranches && q.findChild(header.Height, header.Parent) == nil
}

// countBranchTransactions returns the transactions of early and of its unfinalized ancestors.
func (q *earlyQueue) countBranchTransactions(early *earlyBlock) (transactionCount int) {
	for early != nil {
		header := &early.block.Header
		transactionCount += early.transactionCount
		early = q.findBlock(header.Height-1, func(parent *earlyBlock) bool { return parent.id == header.Parent })
	}
	return transactionCount
}

func (e *Executor) handleVotedBlock(sender peer.ID, message *protocol.VotedBlock) {
	block, nextHeight := &message.Block, e.blocks.nextHeight
	height := block.Header.Height
	if height < nextHeight || height-nextHeight >= maxEarlyHeights || !e.primary.Follower().IsSource(sender) || e.early.bans.IsBanned(e.env, sender) {
		return
	}
	err := e.config.Committee.Chain().CheckBlockBounds(block)
	if err != nil {
		e.early.bans.BanPeer(e.env, sender, abandonmentPenalty, err)
		return
	}
	e.prefetchWithheld(sender, block)
	e.retractSibling(sender, &block.Header)
	if !e.early.admits(sender, &block.Header) {
		return
	}
	if err := block.CheckPayloadHash(); err != nil {
		e.early.bans.BanPeer(e.env, sender, abandonmentPenalty, err)
		return
	}
	// A catch-up skips heights without delivering their blocks.
	maps.DeleteFunc(e.early.blocks, func(other uint64, _ []*earlyBlock) bool { return other < nextHeight })
	early := &earlyBlock{
		block: block, id: block.Header.ComputeID(), sender: sender,
		batches: make([]*protocol.Batch, len(block.Payload.Batches)),
	}
	for _, header := range block.Payload.Batches {
		early.transactionCount += min(header.TransactionCount, maxEarlyTransactions+1)
	}
	e.early.blocks[height] = append(e.early.blocks[height], early)
	trace.Record(e.env, trace.BlockReceived, height, "view", block.Header.View, "sender", sender)
	e.executeNext()
}

// retractSibling abandons the block that sender has accepted in an earlier view than header's, on the same parent.
// That view has failed, and the replacement should not wait for its finalization.
func (e *Executor) retractSibling(sender peer.ID, header *protocol.BlockHeader) {
	sibling := e.early.findChild(header.Height, header.Parent)
	if sibling == nil || sibling.sender != sender || sibling.block.Header.View >= header.View {
		return
	}
	e.early.blocks[header.Height] = slices.DeleteFunc(e.early.blocks[header.Height], func(early *earlyBlock) bool {
		return early == sibling
	})
	e.abandonBlock(sibling)
	if sibling.releaseRuns != nil {
		e.primary.ExpectBlock(header.Height, header.ComputeID())
	}
}

// abandonBlock aborts the execution of early or of a descendant. The speculative runs are kept for the blocks that
// order those batches instead.
func (e *Executor) abandonBlock(early *earlyBlock) {
	header := &early.block.Header
	e.metrics.abandonedBlocks.Inc()
	trace.Record(e.env, trace.BlockAbandoned, header.Height, "view", header.View)
	e.penalizeSource(early.sender)
	executing := e.early.executing
	if executing != nil && executing.block.Header.Height >= header.Height {
		executing.isAborted = true
		e.engine.AbortExecution()
	}
}

// prefetchWithheld requests the batches of a voted block that their authors did not offer. It includes a
// sibling from another source, which is executed only after its finalization.
func (e *Executor) prefetchWithheld(source peer.ID, block *protocol.Block) {
	height := block.Header.Height
	hasSamePayload := func(early *earlyBlock) bool { return early.block.Header.PayloadHash == block.Header.PayloadHash }
	if e.early.findBlock(height, hasSamePayload) != nil || height > e.primary.GetHead().Height+readAheadHeights {
		return
	}
	for index := range block.Payload.Batches {
		e.holder.Prefetch(source, &block.Payload.Batches[index], func(batch *protocol.Batch) {
			e.engine.SpeculateUnattributed(batch)
			e.executeNext()
		})
	}
}

// penalizeSource spends one abandoned block of sender's allowance. A ban also drops the waiting blocks of sender.
func (e *Executor) penalizeSource(sender peer.ID) {
	if e.early.allowances[sender] == nil {
		e.early.allowances[sender] = rate.NewLimiter(rate.Every(abandonmentPenalty), maxAbandonmentBurst)
	}
	allowance, now := e.early.allowances[sender], e.env.Now()
	if allowance.AllowN(now, 1) && allowance.TokensAt(now) >= 1 {
		return
	}
	e.early.bans.BanWithoutBlame(e.env, sender, abandonmentPenalty)
	for height, blocks := range e.early.blocks {
		e.early.blocks[height] = slices.DeleteFunc(blocks, func(early *earlyBlock) bool {
			return early.sender == sender && early.releaseRuns == nil
		})
	}
}

// executeEarly executes the unfinalized block on top of parent, if there is one and all its batches
// are in memory. It never challenges a batch, because the block may be forged.
func (e *Executor) executeEarly(parent *protocol.ResultHeader) {
	height := parent.Height + 1
	early := e.early.findChild(height, parent.BlockID)
	if early == nil || height <= e.primary.GetNetworkHeight() || !e.hasChildInEpoch(parent) || !e.collectEarlyBatches(early) {
		return
	}
	if e.startExecution(parent, early.block, early.batches) {
		e.metrics.earlyBlocks.Inc()
		e.primary.ExpectBlock(height, early.id)
		e.early.executing, early.releaseRuns = early, e.engine.RetainRuns()
	}
}

// collectEarlyBatches reports whether early is within maxEarlyTransactions, and has all its batches now.
func (e *Executor) collectEarlyBatches(early *earlyBlock) bool {
	if e.early.countBranchTransactions(early) > maxEarlyTransactions {
		return false
	}
	for index := range early.batches {
		if early.batches[index] == nil {
			if early.batches[index] = e.holder.GetCached(&early.block.Payload.Batches[index]); early.batches[index] == nil {
				return false
			}
		}
	}
	return true
}

// hasChildInEpoch reports whether the block of parent, the latest result, is known not to end the epoch. A VotedBlock
// cannot tell that: the first blocks of the next epoch are predictable children of the last one, without an EndHeight.
func (e *Executor) hasChildInEpoch(parent *protocol.ResultHeader) bool {
	if r := e.results.getResult(parent.Height); r != nil {
		return r.output.Executed.Block.Header.ChainState.EndHeight == 0
	}
	// A seal does not name its epoch, but a finalization does.
	tip := e.primary.Follower().GetTip()
	return tip.Height >= parent.Height && !tip.ChainState.IsBeyondEnd(parent.Height+1)
}

// resolveEarlyBlock removes the early blocks at the height of the finalized pending, and abandons its sibling. An
// abandoned branch costs only the source of its first block.
func (e *Executor) resolveEarlyBlock(pending *pendingBlock) {
	height := pending.block.Header.Height
	early := e.early.findChild(height, pending.block.Header.Parent)
	delete(e.early.blocks, height)
	switch {
	case early == nil:
	case early.id != pending.id:
		e.abandonBlock(early)
	case early.releaseRuns != nil:
		early.releaseRuns()
		pending.batches = early.batches
	}
}
