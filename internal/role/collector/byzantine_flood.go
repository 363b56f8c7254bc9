//go:build byzantine

package collector

import (
	"math"
	"time"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// A flooding collector starts a batch in each floodInterval in which fewer than maxFloodOffers lack
	// their certificate: 12,800 transactions per second, unless holders refuse them.
	floodInterval  = 10 * time.Millisecond
	maxFloodOffers = 16
	// unorderableLifetime is too long for the next block, but holders and pools accept it.
	unorderableLifetime = 2*protocol.MaxBatchLifetime - 50
)

// startFlood makes c offer batches that pay no fee, and calls report for each.
func startFlood(c *Collector, payload []byte, hasBegun func() bool, report func()) {
	key, batchCount := eddsa.NewPrivateKey([32]byte{1}), 0
	node.Repeat(c.env, floodInterval, func() {
		if !hasBegun() || !c.chain.IsCurrent() || c.countUncertified() >= maxFloodOffers {
			return
		}
		c.connectPeers()
		batchCount++
		lifetime := [...]uint64{batchLifetime, unorderableLifetime}[batchCount%2]
		expiryHeight := c.chain.GetTip().Height + lifetime
		batch := protocol.NewBatch(c.env.Self().Index, expiryHeight, c.makeUnpaidTransactions(key, payload))
		c.startCertification(batch, nil)
		report()
	})
}

func (c *Collector) countUncertified() (count int) {
	for _, state := range c.certifications {
		if state.certificate == nil {
			count++
		}
	}
	return count
}

// makeUnpaidTransactions returns a full batch for random accounts, signed with the wrong key. Each
// transaction costs a verifier a signature check and a state proof.
func (c *Collector) makeUnpaidTransactions(key *eddsa.PrivateKey, payload []byte) []protocol.RawTransaction {
	transactions, random := make([]protocol.RawTransaction, c.committee.Parameters.ChunkTransactions), c.env.Random()
	for index := range transactions {
		transaction := protocol.Transaction{
			ChainID: c.committee.ChainID, Account: random.Uint64N(c.committee.AccountCount + 1), Nonce: random.Uint64(),
			ExpiryMs: math.MaxUint64, Payload: payload,
		}
		transactions[index] = transaction.Sign(key)
	}
	return transactions
}
