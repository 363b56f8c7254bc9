package availability

import (
	"github.com/remint/remint/internal/ledger/credit"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/cache"
)

// trackedTransactions is the least number of recent transactions whose first batch an executor knows.
const trackedTransactions = 1 << 18

// origin describes a distinct transaction.
type origin struct {
	firstBatch *chargedBatch
	isExecuted bool
}

// chargedBatch holds the origin of each transaction of a batch, until the batch is settled.
type chargedBatch struct{ origins []*origin }

// authorCredits is an executor's record of what each author has introduced and what it paid. A
// certificate needs honest executors, so this one record protects the pool, the blocks, the window, the
// speculation and the verifiers (I14). It is not persisted.
type authorCredits struct {
	// balances is indexed by author.
	balances      []credit.Balance
	debtLimit     int
	settledHeight uint64
	batches       *cache.FIFO[protocol.Hash, *chargedBatch]
	origins       *originTable
}

func newAuthorCredits(committee *protocol.Committee) *authorCredits {
	return &authorCredits{
		balances: make([]credit.Balance, len(committee.Collectors)), debtLimit: credit.GetAuthorDebtLimit(committee),
		batches: cache.NewFIFO[protocol.Hash, *chargedBatch](trackedTransactions),
		origins: newOriginTable(),
	}
}

// Memory holds the authors' balances in the latest epoch of a process. The zero value is that of a new process.
type Memory struct {
	collectors []protocol.Member
	balances   []credit.Balance
}

// transferSavings adds to balances, which are those of committee, what each of its authors has saved in the previous epoch.
// The backlog of an epoch change exceeds the debt limits. Debts end with their epoch, because its unordered batches earn no refund.
func (m *Memory) transferSavings(committee *protocol.Committee, balances []credit.Balance) {
	height := committee.GetBaseHeight()
	for previousIndex, collector := range m.collectors {
		if index := protocol.FindKey(committee.Collectors, collector.NodeKey); index >= 0 {
			balances[index].Add(height, max(m.balances[previousIndex].GetAmount(height), 0))
		}
	}
	m.collectors, m.balances = committee.Collectors, balances
}

// isCharged is true from the arrival of a batch's offer, before its check.
func (c *authorCredits) isCharged(fingerprint protocol.Hash) bool {
	return c.batches.Get(fingerprint) != nil
}

// coversBatch reports whether the batch is charged already, or its author can afford it.
func (c *authorCredits) coversBatch(header *protocol.BatchHeader, fingerprint protocol.Hash) bool {
	return c.isCharged(fingerprint) || c.balances[header.Author].CanSpend(c.settledHeight, credit.GetBatchCost(header), c.debtLimit)
}

// chargeBatch charges the author of batch, once.
func (c *authorCredits) chargeBatch(batch *protocol.Batch, fingerprint protocol.Hash) {
	if c.isCharged(fingerprint) {
		return
	}
	cost, created := credit.GetBatchCost(&batch.Header), make([]origin, len(batch.Transactions))
	charged := &chargedBatch{origins: c.origins.findOrigins(batch.Transactions, created)}
	for index := range created {
		created[index].firstBatch = charged
	}
	c.batches.Add(fingerprint, charged, cost)
	c.balances[batch.Header.Author].Add(c.settledHeight, -float64(cost))
}

// settleBatch refunds the author of a batch, and returns the codes that count. A copy counts as executed in
// the batch that brought it first, because any holder of a batch could otherwise take its author's fees by
// having the same transactions ordered sooner. Padding counts like the atomic transaction that needs it.
func (c *authorCredits) settleBatch(
	batch *protocol.Batch, fingerprint protocol.Hash, outcomes []protocol.Outcome,
) []protocol.Code {
	codes := make([]protocol.Code, len(outcomes))
	for index, outcome := range outcomes {
		codes[index] = outcome.Reason
	}
	if charged := c.batches.Get(fingerprint); charged != nil {
		for index, o := range charged.origins {
			if codes[index].Status() != protocol.StatusSkipped {
				o.isExecuted = true
			} else if o.isExecuted && o.firstBatch == charged {
				codes[index] = protocol.CodeNone
			}
			if o.firstBatch == charged {
				o.firstBatch = nil
			}
		}
		charged.origins = nil
	}
	for index, transaction := range batch.Transactions {
		following := batch.Transactions[index+1 : min(index+transaction.CountOperations(), len(codes))]
		for offset := range protocol.CountLeadingPadding(following) {
			codes[index+1+offset] = codes[index]
		}
	}
	c.balances[batch.Header.Author].Add(c.settledHeight, float64(credit.ComputeRefund(credit.AuthorReward, codes...)))
	return codes
}

// chargeOffer reports whether the author of batch has paid for it. A collector charges nothing, because it
// sees no outcomes.
func (h *Holder) chargeOffer(batch *protocol.Batch, fingerprint protocol.Hash) bool {
	if h.credits == nil || h.store.has(fingerprint) {
		return true
	}
	isCovered := h.credits.coversBatch(&batch.Header, fingerprint)
	if isCovered {
		h.credits.chargeBatch(batch, fingerprint)
	}
	return isCovered
}

// SettleBlock credits the authors of the finalized block at height with its fees, and sends each the
// outcomes of its batches. Only an executor calls it. It ignores a height that it has passed.
func (h *Holder) SettleBlock(height uint64, effects []protocol.ChunkEffects) {
	// The authors of an earlier epoch have other indexes.
	if height <= max(h.credits.settledHeight, h.config.Committee.GetBaseHeight()) {
		return
	}
	h.credits.settledHeight = height
	var outcomes []protocol.Outcome
	for index := range effects {
		outcomes = append(outcomes, effects[index].Outcomes...)
	}
	for _, batch := range protocol.JoinBatches(effects) {
		header := &batch.Header
		fingerprint := header.ComputeFingerprint()
		codes := h.credits.settleBatch(&batch, fingerprint, outcomes[:header.TransactionCount])
		outcomes = outcomes[header.TransactionCount:]
		// An executor that catches up on old blocks holds none of their batches.
		if h.store.has(fingerprint) {
			h.env.Send(&protocol.BatchOutcomes{Fingerprint: fingerprint, Codes: codes}, peer.ID{Role: peer.Collector, Index: header.Author})
		}
	}
}
