package gateway

import (
	"github.com/remint/remint/internal/ledger/credit"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway/routing"
)

const (
	// A fee returns senderReward to its account and commonReward to the common balance. Their sum is below
	// credit.GatewayReward.
	senderReward = 2
	commonReward = 1
	// senderDebtLimit is the number of transactions that an account without savings may have in flight, and so
	// the number that it can invalidate with one fee.
	senderDebtLimit = 4
	// addressDebtLimit bounds those invalidated transactions for one address, beyond one per fee.
	addressDebtLimit = 512
	maxCommonDebt    = 1024
)

// sender is an account with pending transactions.
type sender struct {
	account      uint64
	balance      credit.Balance
	pendingCount int
	// waiting holds the transactions that lack credit, and some that have ended since.
	waiting []*pendingTransaction
}

// senderCredits keeps the skips that the gateway's clients cause within its credit at the collectors
// (I14). A transaction spends the credit of its account, or else that of a common balance.
type senderCredits struct {
	height  uint64
	senders map[uint64]*sender
	// rotation holds the senders with waiting transactions, in round-robin order.
	rotation        []*sender
	common          credit.Balance
	commonDebtLimit int
}

func newSenderCredits(committee *protocol.Committee) *senderCredits {
	// An author lends a gateway a quarter of its debt limit. Half of that remains for the accounts' own credit.
	loan := len(committee.Clusters) * credit.GetAuthorDebtLimit(committee) / 4
	return &senderCredits{senders: map[uint64]*sender{}, commonDebtLimit: min(loan/2, maxCommonDebt)}
}

// spendCommon reports whether the common balance has paid for one transaction. Only a transaction with
// hasPriority may use the second half of the debt limit.
func (c *senderCredits) spendCommon(hasPriority bool) bool {
	debtLimit := c.commonDebtLimit
	if !hasPriority {
		debtLimit /= 2
	}
	return c.common.Spend(c.height, 1, debtLimit)
}

// spendOwn reports whether the account of p has paid for it.
func (c *senderCredits) spendOwn(p *pendingTransaction) bool {
	p.usesOwnCredit = p.getLimits().skips.CanSpend(c.height, 0, addressDebtLimit) && p.sender.balance.Spend(c.height, 1, senderDebtLimit)
	return p.usesOwnCredit
}

func (c *senderCredits) attachSender(p *pendingTransaction, account uint64) {
	if p.sender = c.senders[account]; p.sender == nil {
		p.sender = &sender{account: account}
		c.senders[account] = p.sender
	}
	p.sender.pendingCount++
}

// detachSender merges the balance of an account into the common one after its last transaction.
func (c *senderCredits) detachSender(p *pendingTransaction) {
	if p.sender.pendingCount--; p.sender.pendingCount == 0 {
		delete(c.senders, p.sender.account)
		c.common.Add(c.height, max(p.sender.balance.GetAmount(c.height), -float64(c.commonDebtLimit)-c.common.GetAmount(c.height)))
	}
}

// spendOrWait reports whether p may be routed now. Otherwise it waits for takeFunded.
func (c *senderCredits) spendOrWait(p *pendingTransaction) bool {
	s := p.sender
	if len(s.waiting) == 0 {
		if c.spendOwn(p) || c.spendCommon(true) {
			return true
		}
		c.rotation = append(c.rotation, s)
	}
	s.waiting, p.isWaiting = append(s.waiting, p), true
	return false
}

// recordOutcome refunds the fee of p, or charges its skip to its address.
func (c *senderCredits) recordOutcome(p *pendingTransaction, code protocol.Code) {
	if code.Status() != protocol.StatusSkipped {
		p.sender.balance.Add(c.height, senderReward)
		c.common.Add(c.height, commonReward)
		p.getLimits().skips.Add(c.height, 1)
	} else if p.usesOwnCredit {
		p.getLimits().skips.Add(c.height, -1)
	}
}

// takeFunded returns the attempts of the waiting transactions that have credit now. Senders take turns.
func (c *senderCredits) takeFunded() (attempts []*routing.Transaction) {
	var unfunded []*sender
	for len(c.rotation) > 0 {
		s := c.rotation[0]
		c.rotation = c.rotation[1:]
		if p := s.waiting[0]; p.isWaiting && p.attempt.ShouldRetry() {
			if !c.spendOwn(p) && !c.spendCommon(true) {
				unfunded = append(unfunded, s)
				continue
			}
			attempts, p.isWaiting = append(attempts, p.attempt), false
		}
		if s.waiting[0], s.waiting = nil, s.waiting[1:]; len(s.waiting) > 0 {
			c.rotation = append(c.rotation, s)
		}
	}
	c.rotation = unfunded
	return attempts
}

// refuseWaiting refuses the waiting transactions of s after a skip, because their screening is outdated.
func (g *Gateway) refuseWaiting(s *sender) {
	var submissions []*submission
	for _, p := range s.waiting {
		if !p.isWaiting {
			continue
		}
		g.removePending(p)
		for _, w := range p.waiters {
			g.limiter.Cancel(w.submission.ticket)
			g.addUpdate(w, Update{Refusal: RefusalRateLimited, RetryDelay: minRetryDelay})
			submissions = append(submissions, w.submission)
		}
	}
	// One element keeps s valid in the rotation.
	s.waiting = s.waiting[:min(len(s.waiting), 1)]
	g.sendUpdates(submissions...)
}
