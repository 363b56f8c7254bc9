package collector

import (
	"slices"

	"github.com/remint/remint/internal/ledger/credit"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire/bitmap"
)

// settlement is one of the collector's batches, until it has expired.
type settlement struct {
	header      protocol.BatchHeader
	submissions []*submission
	// reporters holds the executors that have sent the outcomes.
	reporters bitmap.Bitmap
	isSettled bool
}

// openSettlement ignores a repeated batch, which executors charge and refund only once.
func (c *Collector) openSettlement(header protocol.BatchHeader, fingerprint protocol.Hash, submissions []*submission) {
	if c.settlements[fingerprint] != nil {
		return
	}
	c.settlements[fingerprint] = &settlement{header: header, submissions: submissions}
	for index, s := range submissions {
		c.unsettled.add(s.gateway.id, s.batchedCount)
		// The request that started a small batch pays the rest of its cost.
		if index == 0 && header.TransactionCount < credit.GetMinBatchCost() {
			c.credits.addCredit(s.gateway, header.TransactionCount-credit.GetMinBatchCost())
		}
	}
}

func (c *Collector) markSettled(state *settlement) {
	if state.isSettled {
		return
	}
	state.isSettled = true
	for _, s := range state.submissions {
		c.unsettled.add(s.gateway.id, -s.batchedCount)
	}
}

// handleOutcomes raises the refund of each request of a batch to the highest that f+1 executors support.
// Honest ones may differ about copies.
func (c *Collector) handleOutcomes(executor peer.ID, message *protocol.BatchOutcomes) {
	state, codes := c.settlements[message.Fingerprint], message.Codes
	if state == nil || len(codes) != state.header.TransactionCount || state.reporters.Has(executor.Index) {
		return
	}
	state.reporters.Set(executor.Index)
	quorum := c.committee.GetResultQuorum()
	for _, s := range state.submissions {
		previous := s.getSupportedRefund(quorum)
		s.refunds = append(s.refunds, credit.ComputeRefund(credit.GatewayReward, codes[:s.batchedCount]...))
		slices.Sort(s.refunds)
		if increase := s.getSupportedRefund(quorum) - previous; increase > 0 {
			c.credits.addCredit(s.gateway, increase)
		}
		codes = codes[s.batchedCount:]
	}
	if state.reporters.Count() >= quorum {
		c.markSettled(state)
	}
}

func (s *submission) getSupportedRefund(quorum int) int {
	if len(s.refunds) < quorum {
		return 0
	}
	return s.refunds[len(s.refunds)-quorum]
}

// expireSettlements drops the batches that can no longer be executed.
func (c *Collector) expireSettlements() {
	for fingerprint, state := range c.settlements {
		if state.header.ExpiryHeight < c.chain.GetTip().ChainState.SealedHeight {
			c.markSettled(state)
			delete(c.settlements, fingerprint)
		}
	}
}
