package gateway

import (
	"slices"
	"sync"

	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/trace"
	"github.com/remint/remint/internal/wire"
)

// receiptBufferBytes fits the receipt of a large block, so that encoding allocates once.
const receiptBufferBytes = 1024

// match is a pending transaction at its index in a sealed chunk.
type match struct {
	pending *pendingTransaction
	index   int
	update  Update
}

// handleAssembled answers the pending transactions that a sealed block executed. Their receipts need
// neither the block's evidence nor its state, so they do not wait for the commit.
func (g *Gateway) handleAssembled(sealed *replica.Sealed) {
	g.answered.Store(&answeredBlock{header: sealed.Block.Block.Header, seal: sealed.Block.Record.GetSeal()})
	if matches := make([][]match, len(sealed.Checked)); g.pending.collectMatches(sealed, matches, false) {
		addPriorityTokens(matches)
		g.pending.sendReceipts(sealed, matches)
	}
}

// handleSealed answers the remaining pending transactions of a committed block: the skipped ones,
// whose earlier copies the index must rule out, and those that arrived after handleAssembled.
func (g *Gateway) handleSealed(sealed *replica.Sealed) {
	g.index.Add(sealed)
	matches := make([][]match, len(sealed.Checked))
	// An executed copy takes precedence over a skipped one, wherever each is in the block.
	hasExecuted := g.pending.collectMatches(sealed, matches, false)
	// A match at a height that handleAssembled has passed may be a resubmission, whose fee has its token.
	if sealed.Block.Block.Header.Height > g.getAnsweredHeight() {
		addPriorityTokens(matches)
	}
	if hasSkipped := g.pending.collectMatches(sealed, matches, true); hasExecuted || hasSkipped {
		g.pending.sendReceipts(sealed, matches)
	}
	g.index.Flush()
	g.startArchiveLookups()
	g.migration.driveMigration(sealed)
	g.pending.advanceToBlock(&sealed.Block.Block)
	g.publishSeal()
}

// advanceToBlock continues with the transactions that block, which is committed, has not ended.
func (set *pendingSet) advanceToBlock(block *protocol.Block) {
	set.router.HandleSealed(block)
	set.credits.height = block.Header.Height
	set.routePending(set.credits.takeFunded(set.retainIfAwaited)...)
	set.refuseOversized(block.Header.Height)
	set.limiter.RecordSeal(block.Payload.CountTransactions())
}

// collectMatches moves the pending transactions that sealed skipped, or else executed, to matches,
// which has one list per chunk. It reports whether there were any.
func (set *pendingSet) collectMatches(sealed *replica.Sealed, matches [][]match, isSkipped bool) (hasMatch bool) {
	for chunkIndex, checked := range sealed.Checked {
		for index, outcome := range sealed.Block.Effects[chunkIndex].Outcomes {
			if (outcome.Reason.Status() == protocol.StatusSkipped) != isSkipped {
				continue
			}
			switch p := set.transactions[checked.TransactionIDs[index]]; {
			case p == nil:
			case outcome.Reason.IsCausedByPosition():
				set.retryCongested(p, sealed.Block.Block.Header.Height)
			default:
				set.settlePending(p, outcome.Reason)
				matches[chunkIndex], hasMatch = append(matches[chunkIndex], match{pending: p, index: index}), true
			}
		}
	}
	return hasMatch
}

// addPriorityTokens gives one token for each executed transaction in matches, to the address of its first copy.
func addPriorityTokens(matches [][]match) {
	for _, chunkMatches := range matches {
		for index := range chunkMatches {
			chunkMatches[index].pending.waiters[0].submission.limits.addPriorityToken()
		}
	}
}

func (set *pendingSet) sendReceipts(sealed *replica.Sealed, matches [][]match) {
	height := sealed.Block.Block.Header.Height
	set.ledger.env.Go(func() { set.ledger.buildReceipts(sealed, matches) }, func() {
		set.answerMatches(slices.Concat(matches...))
		trace.Record(set.ledger.env, trace.Answered, height)
	})
}

// buildReceipts fills the update of each match. It runs off the loop.
func (l *sealedLedger) buildReceipts(sealed *replica.Sealed, matches [][]match) {
	record := &sealed.Block.Record
	chunkTree := record.Approved.Result.BuildChunkTree()
	parallel.ForEach(len(matches), func(chunkIndex int) {
		if len(matches[chunkIndex]) == 0 {
			return
		}
		chunk := newSealedChunk(record, chunkTree, chunkIndex, &sealed.Block.Effects[chunkIndex])
		chunk.checked = sealed.Checked[chunkIndex]
		finder := proofFinder{ledger: l, height: chunk.seal.Header.Height}
		for offset := range matches[chunkIndex] {
			m := &matches[chunkIndex][offset]
			m.update = chunk.makeUpdate(m.index)
			// Another copy may have been sealed between the screening and the routing of this one.
			if m.update.Outcome.Reason.Status() == protocol.StatusSkipped {
				if first := finder.findRecentAnswer(m.pending); first != nil {
					m.update = *first
				}
			}
		}
	})
}

func (set *pendingSet) answerMatches(matches []match) {
	now := set.ledger.env.Now()
	var submissions []*submission
	for index := range matches {
		submissions = set.responder.answerWaiters(submissions, matches[index].pending, matches[index].update)
		for _, w := range matches[index].pending.waiters {
			set.ledger.metrics.receiptTimer.Observe(now.Sub(w.submission.arrivedAt))
		}
	}
	set.responder.sendUpdates(submissions...)
	set.limiter.Update(now)
}

// sealedChunk holds what the proofs of one chunk share.
type sealedChunk struct {
	seal    protocol.Seal
	proof   protocol.ChunkProof
	effects *protocol.ChunkEffects
	// checked is needed for receipts, and is set on first use.
	checked      protocol.CheckedEffects
	getWriteTree func() *merkle.Tree
}

func newSealedChunk(record *protocol.SealRecord, chunkTree *merkle.Tree, chunkIndex int, effects *protocol.ChunkEffects) *sealedChunk {
	return &sealedChunk{
		seal: record.GetSeal(), effects: effects,
		proof:        protocol.ChunkProof{Chunk: record.Approved.Result.Chunks[chunkIndex], Path: chunkTree.Prove(chunkIndex)},
		getWriteTree: sync.OnceValue(func() *merkle.Tree { return merkle.NewTree(protocol.HashWrites(effects.Writes)) }),
	}
}

// proveWrite returns the value proof of the write at index.
func (c *sealedChunk) proveWrite(index int) []byte {
	write := &protocol.WriteProof{Chunk: c.proof, Write: c.effects.Writes[index], Path: c.getWriteTree().Prove(index)}
	return wire.Encode(&protocol.ValueProof{Seal: c.seal, NextWrite: write})
}

// makeUpdate returns the receipt of the transaction at index.
func (c *sealedChunk) makeUpdate(index int) Update {
	receipt := protocol.Receipt{
		Seal: c.seal, Chunk: c.proof, TransactionID: c.checked.TransactionIDs[index],
		Outcome: c.effects.Outcomes[index], Path: c.checked.OutcomeTree.Prove(index),
	}
	return Update{Receipt: wire.Append(make([]byte, 0, receiptBufferBytes), &receipt), Outcome: receipt.Outcome, Height: c.seal.Header.Height}
}
