package gateway

import (
	"slices"

	"github.com/remint/remint/internal/ledger/credit"
	"github.com/remint/remint/internal/protocol"
)

const (
	// A fee returns senderReward to its account and commonReward to the common balance. Their sum is below
	// credit.GatewayReward.
	senderReward = 2
	commonReward = 1
	// senderDebtLimit is the number of transactions that an account without savings may have in flight, and so
	// the number that it can invalidate with one fee. The last of them may be atomic: see canStart.
	senderDebtLimit = 4
	// addressDebtLimit bounds those invalidated transactions for one address, beyond one per fee.
	addressDebtLimit = 512
	maxCommonDebt    = 1024
)

// sender is an account that has signed pending transactions.
type sender struct {
	account      uint64
	balance      credit.Balance
	pendingCount int
	// waiting holds the transactions that lack credit, and some that have ended since.
	waiting []*pendingTransaction
	// hasWaitingCosigned is set once a transaction with this account as its sponsor or a further party has waited.
	// It does so in the queue of its own sender, so that one sender does not delay the others.
	hasWaitingCosigned bool
}

// senderCredits keeps the skips that the gateway's clients cause within its credit at the collectors
// (I14). A transaction spends the credit of each account that can invalidate it, its parties and its sponsor,
// or else that of a common balance.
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

// spendCommon reports whether the common balance has paid cost. Only a transaction with
// hasPriority may use the second half of the debt limit.
func (c *senderCredits) spendCommon(cost int, hasPriority bool) bool {
	debtLimit := c.commonDebtLimit
	if !hasPriority {
		debtLimit /= 2
	}
	canSpend := c.canStart(&c.common, debtLimit)
	if canSpend {
		c.common.Add(c.height, -float64(cost))
	}
	return canSpend
}

// canStart reports whether balance covers one operation. An atomic transaction overdraws it by the others. If it
// needed its whole cost, a cart could exceed senderDebtLimit, and single operations would always take the credit first.
func (c *senderCredits) canStart(balance *credit.Balance, debtLimit int) bool {
	return balance.CanSpend(c.height, 1, debtLimit)
}

// spendOwn reports whether the signers of p have paid for it. If p mayBeDone, its skip needs no fee of theirs, so the number of
// accounts bounds nothing. Its address then pays in advance too, within the debt limit of one account.
func (c *senderCredits) spendOwn(p *pendingTransaction) bool {
	skips := &p.getLimits().skips
	p.usesOwnCredit = skips.CanSpend(c.height, 0, addressDebtLimit) && (!p.mayBeDone || c.canStart(skips, senderDebtLimit))
	for signer := range p.visitSigners {
		p.usesOwnCredit = p.usesOwnCredit && c.canStart(&signer.balance, senderDebtLimit)
	}
	if p.usesOwnCredit {
		for signer := range p.visitSigners {
			c.addCredit(&signer.balance, p, -1)
		}
		if p.mayBeDone {
			c.addCredit(skips, p, -1)
		}
	}
	return p.usesOwnCredit
}

// visitSigners iterates over the distinct accounts that can invalidate p.
func (p *pendingTransaction) visitSigners(yield func(*sender) bool) {
	if !yield(p.sender) || p.sponsor != nil && !yield(p.sponsor) {
		return
	}
	for _, party := range p.otherParties {
		if !yield(party) {
			return
		}
	}
}

func (c *senderCredits) attachSigners(p *pendingTransaction, v *verdict) {
	p.sender, p.costPadding, p.mayBeDone = c.attachSender(v.account), v.costPadding, v.mayBeDone
	if v.payer != v.account {
		p.sponsor = c.attachSender(v.payer)
	}
	for _, party := range v.parties {
		if party.Account != v.account && party.Account != v.payer {
			p.otherParties = append(p.otherParties, c.attachSender(party.Account))
		}
	}
}

func (c *senderCredits) attachSender(account uint64) *sender {
	s := c.senders[account]
	if s == nil {
		s = &sender{account: account}
		c.senders[account] = s
	}
	s.pendingCount++
	return s
}

func (c *senderCredits) detachSigners(p *pendingTransaction) {
	for signer := range p.visitSigners {
		c.detachSender(signer)
	}
}

// detachSender merges the balance of an account into the common one after its last transaction.
func (c *senderCredits) detachSender(s *sender) {
	if s.pendingCount--; s.pendingCount == 0 {
		delete(c.senders, s.account)
		c.common.Add(c.height, max(s.balance.GetAmount(c.height), -float64(c.commonDebtLimit)-c.common.GetAmount(c.height)))
	}
}

// spendOrWait reports whether p may be routed now. Otherwise it waits for takeFunded.
func (c *senderCredits) spendOrWait(p *pendingTransaction) bool {
	s := p.sender
	if len(s.waiting) == 0 {
		if c.spendOwn(p) || c.spendCommon(p.getCost(), true) {
			return true
		}
		c.rotation = append(c.rotation, s)
	}
	s.waiting = append(s.waiting, p)
	for signer := range p.visitSigners {
		signer.hasWaitingCosigned = signer.hasWaitingCosigned || signer != s
	}
	return false
}

// addCredit adds amount to balance for each operation of p.
func (c *senderCredits) addCredit(balance *credit.Balance, p *pendingTransaction, amount int) {
	balance.Add(c.height, float64(amount*p.getCost()))
}

// recordOutcome refunds the fee of p, or charges its skip to its address and to the signers that may have caused it.
func (c *senderCredits) recordOutcome(p *pendingTransaction, code protocol.Code) {
	if p.usesOwnCredit && p.mayBeDone {
		c.addCredit(&p.getLimits().skips, p, 1)
	}
	if p.usesOwnCredit && (code.Status() != protocol.StatusSkipped || code.IsCausedBySponsor()) {
		for _, party := range p.otherParties {
			c.addCredit(&party.balance, p, 1)
		}
	}
	if code.Status() != protocol.StatusSkipped {
		c.refundFee(p)
		p.getLimits().skips.Add(c.height, float64(p.getCost()-p.costPadding))
	} else if p.usesOwnCredit {
		c.addCredit(&p.getLimits().skips, p, -1)
		if p.sponsor != nil && code.IsCausedBySponsor() {
			c.addCredit(&p.sender.balance, p, 1)
		} else if p.sponsor != nil {
			c.addCredit(&p.sponsor.balance, p, 1)
		}
	}
}

// refundFee adds the same net credit with and without a sponsor, who gets half of it. The fee of a costly operation
// returns only its cost, as it does at the collector.
func (c *senderCredits) refundFee(p *pendingTransaction) {
	switch {
	case p.costPadding > 0 && p.usesOwnCredit:
		for signer := range p.visitSigners {
			c.addCredit(&signer.balance, p, 1)
		}
	case p.costPadding > 0:
		c.addCredit(&c.common, p, 1)
	case p.sponsor == nil:
		c.addCredit(&p.sender.balance, p, senderReward)
		c.addCredit(&c.common, p, commonReward)
	case p.usesOwnCredit:
		c.addCredit(&p.sender.balance, p, senderReward)
		c.addCredit(&p.sponsor.balance, p, senderReward)
	default:
		c.addCredit(&p.sender.balance, p, senderReward/2)
		c.addCredit(&p.sponsor.balance, p, senderReward/2)
		c.addCredit(&c.common, p, commonReward)
	}
}

// takeFunded returns the waiting transactions that have credit now, which the caller routes. Senders take turns. It
// drops those that retain rejects.
func (c *senderCredits) takeFunded(retain func(*pendingTransaction) bool) (funded []*pendingTransaction) {
	var unfunded []*sender
	for len(c.rotation) > 0 {
		s := c.rotation[0]
		c.rotation = c.rotation[1:]
		if p := s.waiting[0]; p.state == stateUnfunded && retain(p) {
			if !c.spendOwn(p) && !c.spendCommon(p.getCost(), true) {
				unfunded = append(unfunded, s)
				continue
			}
			funded = append(funded, p)
		}
		if s.waiting[0], s.waiting = nil, s.waiting[1:]; len(s.waiting) > 0 {
			c.rotation = append(c.rotation, s)
		}
	}
	c.rotation = unfunded
	return funded
}

// takeWaiting returns the queue of s, whose transactions the caller ends.
func (s *sender) takeWaiting() []*pendingTransaction {
	waiting := s.waiting
	// One element keeps s valid in the rotation.
	s.waiting = s.waiting[:min(len(s.waiting), 1)]
	return waiting
}

// takeCosigned returns the queued transactions that have signer as their sponsor or a further party. The caller
// ends them.
func (c *senderCredits) takeCosigned(signer *sender) (cosigned []*pendingTransaction) {
	if !signer.hasWaitingCosigned {
		return nil
	}
	signer.hasWaitingCosigned = false
	for _, s := range c.rotation {
		for _, p := range s.waiting {
			if p.sponsor == signer || slices.Contains(p.otherParties, signer) {
				cosigned = append(cosigned, p)
			}
		}
	}
	return cosigned
}
