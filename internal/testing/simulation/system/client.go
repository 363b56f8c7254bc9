package system

import (
	"math"
	"slices"
	"time"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/testing/droptraffic"
	"github.com/remint/remint/internal/wire"
)

const (
	// resubmitInterval is the time after which unanswered transactions go to a random gateway again.
	resubmitInterval = 1500 * time.Millisecond
	// clientTimeout is the time after which the client cancels one call of Submit.
	clientTimeout = 4 * time.Second
)

// client submits transactions that contend for a few keys and sometimes share a nonce, and checks
// each answer.
type client struct {
	*run
	keys         []*eddsa.PrivateKey
	gateways     []*member
	dropTraffic  *droptraffic.Generator
	lastNonce    nonceKey
	maxGroupSize int
	pendingCount int
	// sendsCopies sends each group to all gateways instead of a random one.
	sendsCopies bool
}

// submission is one transaction of the client.
type submission struct {
	raw        protocol.RawTransaction
	nonce      nonceKey
	isAnswered bool
}

// startClient submits groups of transactions for duration.
func startClient(r *run, duration time.Duration) *client {
	c := &client{run: r, gateways: r.members[len(r.members)-gatewayCount:], maxGroupSize: pickOne(r.random, 1, 2, 2, 6, 6, 40)}
	c.dropTraffic = r.newDropTraffic()
	for account := range uint64(accountCount) {
		c.keys = append(c.keys, devkeys.DeriveAccountKey(r.committee.DevelopmentSeed, account))
	}
	meanInterval := pickOne(r.random, 200*time.Millisecond, 600*time.Millisecond)
	if c.maxGroupSize == 1 {
		meanInterval = 60 * time.Millisecond
	}
	for delay := meanInterval; delay < duration; delay += r.drawDuration(0, 2*meanInterval) {
		r.world.After(delay, c.submitNew)
	}
	return c
}

func (c *client) submitNew() {
	group := make([]*submission, 1+c.random.IntN(c.maxGroupSize))
	for index := range group {
		if c.random.IntN(10) > 0 {
			c.lastNonce = nonceKey{c.random.Uint64N(accountCount), c.lastNonce.nonce + 1}
		}
		transaction := protocol.Transaction{
			ChainID: c.committee.ChainID, Account: c.lastNonce.account, Nonce: c.lastNonce.nonce, ExpiryMs: math.MaxUint64, Payload: c.drawOperation().Encode(),
			HasExpiringNonce: c.lastNonce.account > 0 || index%2 == 0,
		}
		c.addDropOperation(&transaction)
		group[index] = &submission{raw: c.signTransaction(&transaction), nonce: c.lastNonce}
	}
	c.pendingCount += len(group)
	c.submitGroup(group)
	c.readValue()
}

// submitUnusedNonce submits groups until one has a new nonce, which only the seal of a new execution can answer.
func (c *client) submitUnusedNonce() {
	for previous := c.lastNonce; c.lastNonce == previous; {
		c.submitNew()
	}
}

func (c *client) drawOperation() market.Operation {
	operation := market.Operation{
		Kind: pickOne(c.random, market.Transfer, market.CreateAccount, market.CreateDrop, market.BuyDrop, market.BuyDrop,
			market.ListItem, market.CancelListing, market.BuyItem, market.TransferItem, market.MintItem, market.BurnItem),
		To: c.random.Uint64N(accountCount + 1), Amount: pickOne[uint64](c.random, 7, 2*accountBalance),
		Drop: c.random.Uint64N(2), Serial: c.random.Uint64N(3), Price: 10, MaxPrice: 10, Supply: 8, Limit: 2, RoyaltyBps: 1000,
		HasMaxPrice: c.lastNonce.nonce%2 == 0, PublicKey: c.keys[0].Public(),
	}
	if operation.Kind == market.BurnItem {
		operation.Drop = 1 // The items of drop 0 stay for the trades.
	}
	return operation
}

// submitGroup sends the unanswered part of group to a gateway, until all of it is answered.
func (c *client) submitGroup(group []*submission) {
	if group = slices.DeleteFunc(slices.Clone(group), func(s *submission) bool { return s.isAnswered }); len(group) == 0 {
		return
	}
	var transactions []protocol.RawTransaction
	for _, s := range group {
		transactions = append(transactions, s.raw)
	}
	targets := c.gateways
	if !c.sendsCopies {
		targets = []*member{pickOne(c.random, c.gateways...)}
	}
	for _, target := range targets {
		c.submitToGateway(target, group, transactions)
	}
	c.world.After(resubmitInterval, func() { c.submitGroup(group) })
}

func (c *client) submitToGateway(target *member, group []*submission, transactions []protocol.RawTransaction) {
	env, cancel := target.Env(), func() {}
	env.Post(func() {
		cancel = target.role.(*gateway.Gateway).Submit("client", transactions, func(updates []gateway.Update) {
			for _, update := range updates {
				if s := group[update.Index]; c.checkUpdate(target, s, &update) && !s.isAnswered {
					s.isAnswered = true
					c.pendingCount--
					c.report.Counts["answered transaction"]++
				}
			}
		})
	})
	c.world.After(clientTimeout, func() { env.Post(func() { cancel() }) })
}

// checkUpdate reports whether update is a final answer to s.
func (c *client) checkUpdate(source *member, s *submission, update *gateway.Update) bool {
	id := s.raw.ComputeID()
	var receipt protocol.Receipt
	if update.Receipt != nil {
		if wire.Decode(update.Receipt, &receipt) != nil || receipt.TransactionID != id ||
			receipt.CheckPaths() != nil || c.committee.Signatures().VerifySeal(&receipt.Seal) != nil {
			if source.behavior == "" {
				c.checker.reportViolation("wrong answer: %s sent an invalid receipt for transaction %s", source.ID(), id)
			}
			return false
		}
		c.checker.recordSealed(receipt.Seal.Header.ComputeID())
		c.dropTraffic.Seals[receipt.Seal.Header.Height] = receipt.Seal
	} else if update.Refusal != protocol.CodeNonceUsed.String() {
		return false
	} else if source.behavior == "" {
		// A refusal has no seal, and the checker lacks those that only a faulty node has sent to the gateway so far.
		seal := source.role.(*gateway.Gateway).GetStatus().Seal
		if c.committee.Signatures().VerifySeal(&seal) != nil {
			c.checker.reportViolation("wrong answer: %s refused transaction %s at an invalid seal", source.ID(), id)
		}
		c.checker.recordSealed(seal.Header.ComputeID())
	}
	first, isUsed := c.checker.reference.executions[s.nonce]
	isCorrect := first == execution{id, receipt.Seal.Header.Height, receipt.Outcome}
	if update.Receipt == nil || receipt.Outcome.Reason == protocol.CodeNonceUsed {
		isCorrect = isUsed && first.transactionID != id
	}
	if !isCorrect && source.behavior == "" {
		c.checker.reportViolation("wrong answer: %s answered transaction %s with Outcome=%+v, Height=%d and Refusal=%q, but its nonce has %+v",
			source.ID(), id, update.Outcome, update.Height, update.Refusal, first)
	}
	return isCorrect
}
