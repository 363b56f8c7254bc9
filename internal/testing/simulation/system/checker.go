package system

import (
	"cmp"
	"fmt"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/relay"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

// checker rebuilds the finalized and the sealed chain from the messages of all nodes.
type checker struct {
	// committee is that of the latest epoch. IDs are those of the simulation, not of an epoch.
	committee   *protocol.Committee
	idsByKey    map[eddsa.PublicKey]peer.ID
	isByzantine map[peer.ID]bool
	counts      map[string]int
	// err is the first violation.
	err error

	// blocks, results and batches hold everything that any node has proposed.
	blocks  map[protocol.Hash]*protocol.Block
	results map[protocol.Hash]*protocol.Result
	batches map[protocol.BatchHeader]*protocol.Batch

	// chain holds the finalized block IDs and sealed the sealed result IDs, by height.
	chain, sealed []protocol.Hash
	// accumulators is indexed by the number of leaves.
	accumulators []merkle.Accumulator
	// closingBlocks holds the finalized block IDs above an EndHeight, by that height and their own.
	closingBlocks map[[2]uint64]protocol.Hash
	isOrdered     map[protocol.BatchHeader]bool
	voided        map[uint64]bitmap.Bitmap
	signed        map[signingSlot]protocol.Hash
	reference     *reference
	draws         drawRecord
	// finalizations is nil in a scenario that may exceed the fault bound, and so replace an unreported block.
	finalizations *finalizationRecord
}

func newChecker(committee *protocol.Committee, trie *state.Trie, counts map[string]int) *checker {
	block, result := committee.MakeGenesisBlock(), committee.MakeGenesisResult()
	idsByKey := map[eddsa.PublicKey]peer.ID{}
	for role := range peer.Gateway {
		for index, entry := range committee.GetMembers(role) {
			idsByKey[entry.NodeKey] = peer.ID{Role: role, Index: index}
		}
	}
	return &checker{
		idsByKey: idsByKey, closingBlocks: map[[2]uint64]protocol.Hash{}, accumulators: make([]merkle.Accumulator, 1),
		committee: committee, isByzantine: map[peer.ID]bool{}, counts: counts,
		blocks:  map[protocol.Hash]*protocol.Block{block.Header.ComputeID(): block},
		results: map[protocol.Hash]*protocol.Result{result.ComputeID(): {Header: result}},
		batches: map[protocol.BatchHeader]*protocol.Batch{},
		chain:   []protocol.Hash{block.Header.ComputeID()}, sealed: []protocol.Hash{result.ComputeID()},
		isOrdered: map[protocol.BatchHeader]bool{}, voided: map[uint64]bitmap.Bitmap{}, signed: map[signingSlot]protocol.Hash{},
		reference: newReference(committee, trie),
		draws:     drawRecord{sharers: map[protocol.Hash]bitmap.Bitmap{}, heights: map[protocol.Hash]uint64{}, blockIDs: map[uint64]protocol.Hash{}},
	}
}

func (c *checker) reportViolation(format string, arguments ...any) {
	if c.err == nil {
		c.err = fmt.Errorf(format, arguments...)
	}
}

func (c *checker) getSealedHeight() uint64 { return uint64(len(c.sealed) - 1) }

// retainCopy stores a copy of value, which belongs to its sender, unless key is present.
func retainCopy[K comparable, V any, P wire.Pointer[V]](values map[K]*V, key K, value P) {
	if values[key] == nil {
		values[key] = new(V)
		if err := wire.Decode(wire.Encode(value), P(values[key])); err != nil {
			panic(fmt.Sprintf("copy %T: %v", value, err))
		}
	}
}

// retainProposed keeps the batch, block or result that message proposes, unless its content does not match its header.
func (c *checker) retainProposed(message node.Message) {
	switch m := message.(type) {
	case *protocol.BatchOffer:
		if c.batches[m.Batch.Header] == nil && m.Batch.CheckContent() == nil {
			retainCopy(c.batches, m.Batch.Header, &m.Batch)
		}
	case *simplex.Proposal:
		if m.Block.CheckPayloadHash() == nil {
			retainCopy(c.blocks, m.Block.Header.ComputeID(), &m.Block)
		}
	case *protocol.SignedResult:
		if m.Result.CheckChunksRoot() == nil {
			retainCopy(c.results, m.Result.Header.ComputeID(), &m.Result)
		}
	}
}

func (c *checker) observeMessage(id peer.ID, epoch uint64, sender *member, message node.Message) {
	c.retainProposed(message)
	if sender.behavior != "" {
		return
	}
	if envelope, isRelayed := message.(*relay.Envelope); isRelayed {
		c.counts["relayed votes"]++
		message = &simplex.Votes{}
		if err := wire.Decode(envelope.Payload, message); err != nil {
			c.reportViolation("malformed votes of %s: %w", id, err)
		}
	}
	switch m := message.(type) {
	case *simplex.Votes:
		if m.Claims[0].Term > 0 {
			c.counts["leader change"]++
		}
		c.recordFinalizeVotes(id, epoch, m.Votes)
	case *protocol.DrawShare:
		c.recordDrawShare(id, m)
	case *protocol.ChainStatus:
		c.recordFinalized(m.Tip.ComputeID())
		c.recordSealed(m.Seal.Header.ComputeID())
	case *protocol.FinalizedBlocks:
		c.recordFinalized(m.Blocks[len(m.Blocks)-1].Header.ComputeID())
	case *protocol.SealRecords:
		c.recordSealed(m.Records[len(m.Records)-1].Approved.Result.Header.ComputeID())
	}
	if id.Role != peer.Consensus || !sender.isTwin && !sender.hadOldDisk {
		c.checkSignatures(id, epoch, message)
	}
}

// recordFinalized checks the block with id, which an honest node holds final, and its ancestors.
func (c *checker) recordFinalized(id protocol.Hash) {
	block := c.blocks[id]
	if block == nil {
		c.reportViolation("unknown block: %s is finalized but was never proposed", id)
		return
	}
	height := block.Header.Height
	if block.Header.ChainState.IsBeyondEnd(height) {
		c.recordClosingBlock(id, block)
		return
	}
	if height < uint64(len(c.chain)) {
		if c.chain[height] != id {
			c.reportViolation("fork: blocks %s and %s are finalized at height %d", c.chain[height], id, height)
		}
		return
	}
	if c.recordFinalized(block.Header.Parent); c.err != nil {
		return
	}
	c.chain = append(c.chain, id)
	c.checkDrawnBlock(height)
	c.checkBatches(block)
	c.checkDecisions(block)
	if seal := block.Payload.Seal; seal != nil {
		c.recordSealed(seal.Header.ComputeID())
	}
	c.checkAccumulator(block)
}

func (c *checker) checkBatches(block *protocol.Block) {
	header := &block.Header
	transactionCount := c.blocks[header.Parent].Header.OrderedTransactions
	for _, batch := range block.Payload.Batches {
		if c.isOrdered[batch] || batch.ExpiryHeight < header.Height || header.ChainState.EndHeight > 0 {
			c.reportViolation("invalid order: height %d has a repeated or expired batch with ExpiryHeight=%d", header.Height, batch.ExpiryHeight)
		}
		if c.batches[batch] == nil {
			c.reportViolation("uncertified batch: height %d has a batch that no node was offered", header.Height)
		}
		c.isOrdered[batch] = true
		transactionCount += uint64(batch.TransactionCount)
	}
	unsealedCount := transactionCount - c.blocks[c.chain[header.ChainState.SealedHeight]].Header.OrderedTransactions
	window := c.committee.Parameters.WindowTransactions
	if transactionCount != header.OrderedTransactions || unsealedCount > window {
		c.reportViolation("window: height %d has OrderedTransactions=%d and %d unsealed, expected %d and at most %d",
			header.Height, header.OrderedTransactions, unsealedCount, transactionCount, window)
	}
	if unsealedCount == window {
		c.counts["full window"]++
	}
}

func (c *checker) checkDecisions(block *protocol.Block) {
	if len(block.Payload.DemotionReports) > 0 {
		c.counts["demotion"]++
	}
	for _, certified := range block.Payload.Decisions {
		decision := certified.Decision
		c.counts[decision.Kind.String()]++
		convicted := peer.ID{Role: peer.Verifier, Index: decision.Index}
		switch decision.Kind {
		case protocol.VoidBatch:
			voided := c.voided[decision.Height]
			voided.Set(decision.Index)
			c.voided[decision.Height] = voided
			continue
		case protocol.KeepHeight, protocol.EndEpoch, protocol.SettleDraws, protocol.RenewDraws:
			continue
		case protocol.ConvictWrongResult:
			convicted.Role = peer.Executor
		}
		committee := c.committee.FindByHeight(cmp.Or(block.Header.ChainState.EndHeight, block.Header.Height))
		if convicted = c.idsByKey[committee.GetMembers(convicted.Role)[convicted.Index].NodeKey]; !c.isByzantine[convicted] {
			c.reportViolation("false conviction: height %d convicts honest %s of %s", block.Header.Height, convicted, decision.Kind)
		}
	}
}

// recordSealed checks the result with id, which an honest node holds sealed, and its ancestors.
func (c *checker) recordSealed(id protocol.Hash) {
	result := c.results[id]
	if result == nil {
		c.reportViolation("unknown result: %s is sealed but no executor signed it", id)
		return
	}
	header := &result.Header
	if header.Height > c.getSealedHeight() {
		c.recordFinalized(header.BlockID)
		c.recordSealed(header.Parent)
	}
	switch {
	case c.err != nil:
	case header.Height > c.getSealedHeight():
		c.sealed = append(c.sealed, id)
		c.counts["sealed height"]++
		committee := c.committee.FindByHeight(header.Height)
		c.reference.ledger.Committee, c.reference.ledger.Parameters = committee, committee.Parameters
		c.err = c.reference.checkResult(result, &c.results[header.Parent].Header, c.blocks[header.BlockID], c.batches)
	case c.sealed[header.Height] != id:
		c.reportViolation("fork: results %s and %s are sealed at height %d", c.sealed[header.Height], id, header.Height)
	}
}

// checkVoids compares the voided set of each sealed result with the decisions of the whole chain.
func (c *checker) checkVoids() {
	c.checkDrawBudget()
	for height, id := range c.sealed {
		if voided, expected := c.results[id].Header.Voided, c.voided[uint64(height)]; !voided.Equal(expected) {
			c.reportViolation("wrong voids: height %d is sealed with Voided=%v, expected %v", height, voided, expected)
		}
	}
}
