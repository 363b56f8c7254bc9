// Package credit charges work that pays no fee to whoever introduced it (I14).
//
// Whether a transaction pays is known only after it has been stored, ordered and executed. So its
// introducer pays its cost in advance from a Balance, and each fee returns a multiple of that cost.
// Executors keep a balance for each author, an author for each gateway, and a gateway for each account.
// The reward falls from one level to the next, so that a party cannot spend more than it earned for the
// party above it.
//
// The unit is one small transaction. The clock is the block height: a stall of ordering then costs
// nobody their savings, and an author cannot accumulate unordered batches on an idle chain.
package credit

import (
	"math"

	"github.com/remint/remint/internal/protocol"
)

// The credit that one fee returns to the author and to the gateway.
const (
	AuthorReward  = 6
	GatewayReward = 4
)

const (
	// minBatchCost covers the sync and the certificate of a batch.
	minBatchCost = 4
	bytesPerUnit = 256

	// The numbers of heights in which savings and debt decay by a factor e.
	savingsHeights = 64
	debtHeights    = 512

	// The bounds of an author's debt limit.
	minAuthorDebtLimit = 512
	maxAuthorDebtLimit = 8192
)

// modelScale is the number of transactions for which one stands. Only a simulation changes it.
var modelScale uint64 = 1

// GetAuthorDebtLimit returns the unpaid work that one author may introduce at once: its equal share of
// the window. Each height forgives 1/512 of a debt.
func GetAuthorDebtLimit(committee *protocol.Committee) int {
	share := committee.Parameters.WindowTransactions / uint64(len(committee.Collectors))
	return int(min(max(share, minAuthorDebtLimit/modelScale), maxAuthorDebtLimit/modelScale))
}

// GetMinBatchCost returns the least cost of a batch.
func GetMinBatchCost() int { return max(minBatchCost/int(modelScale), 1) }

// GetTransactionCost returns the cost of transaction.
func GetTransactionCost(transaction protocol.RawTransaction) int {
	return max((len(transaction)+bytesPerUnit-1)/bytesPerUnit, transaction.CountOperations())
}

// GetBatchCost returns the cost of the batch with header. It is at most the larger of GetMinBatchCost and
// the total of GetTransactionCost.
func GetBatchCost(header *protocol.BatchHeader) int {
	return max(header.TransactionCount, header.ByteCount/bytesPerUnit, GetMinBatchCost())
}

// ComputeRefund returns the credit for transactions with the outcome codes: reward for each fee, and 1
// for each congested skip, which occurs only after CongestionLimit fees in the same chunk.
func ComputeRefund(reward int, codes ...protocol.Code) (refund int) {
	for _, code := range codes {
		if code == protocol.CodeCongested {
			refund++
		} else if code.Status() != protocol.StatusSkipped {
			refund += reward
		}
	}
	return refund
}

// Balance is a party's savings, or its debt if negative. Both decay toward the zero value.
type Balance struct {
	amount float64
	height uint64
}

// GetAmount returns the balance at height. A height below that of the last Add counts as that one.
func (b *Balance) GetAmount(height uint64) float64 {
	if height <= b.height || b.amount == 0 {
		return b.amount
	}
	decayHeights := float64(savingsHeights)
	if b.amount < 0 {
		decayHeights = debtHeights
	}
	return b.amount * math.Exp(-float64(height-b.height)/decayHeights)
}

// Add adds amount, which may be negative, at height.
func (b *Balance) Add(height uint64, amount float64) {
	b.amount, b.height = b.GetAmount(height)+amount, max(b.height, height)
}

// CanSpend reports whether a charge of cost at height leaves a debt of at most debtLimit.
func (b *Balance) CanSpend(height uint64, cost, debtLimit int) bool {
	return b.GetAmount(height) >= float64(cost-debtLimit)
}
