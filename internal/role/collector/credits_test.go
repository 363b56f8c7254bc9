package collector

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/credit"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
)

// exhaustCredit sends full requests until one is refused, and returns the number of batched transactions.
func (f *fixture) exhaustCredit(gatewayIndex int) (batchedCount int) {
	for range 100 {
		id := f.sendRequest(gatewayIndex, f.makeTransactions(protocol.MaxBatchTransactions))
		if f.runFor(50 * time.Millisecond); f.isRefused(id) {
			break
		}
		count := f.getCertifiedBatch(id).Header.TransactionCount
		refusal, isPartial := f.refusals[id]
		if isPartial && refusal.AcceptedCount != count || !isPartial && count != protocol.MaxBatchTransactions {
			f.Fatalf("refusal %+v with a batch of %d, expected that of the rest of the request", refusal, count)
		}
		batchedCount += count
	}
	return batchedCount
}

func (f *fixture) reportOutcomes(requestID uint64, code protocol.Code, executorIndexes ...int) {
	header := f.getCertifiedBatch(requestID).Header
	message := &protocol.BatchOutcomes{Fingerprint: header.ComputeFingerprint(), Codes: slices.Repeat([]protocol.Code{code}, header.TransactionCount)}
	for _, index := range executorIndexes {
		f.nodes[peer.ID{Role: peer.Executor, Index: index}].Env().Send(message, authorID)
	}
	f.runFor(20 * time.Millisecond)
}

func TestGatewaySpendsOnlyItsOwnCredit(t *testing.T) {
	f := newFixture(t)
	debtLimit := credit.GetAuthorDebtLimit(f.committee)
	if first, second := f.exhaustCredit(0), f.exhaustCredit(1); first != debtLimit/4 || second != debtLimit/12 {
		t.Fatalf("two gateways of one address had %d and %d transactions batched, expected %d and %d", first, second, debtLimit/4, debtLimit/12)
	}
}

func TestRefundNeedsOneHonestExecutor(t *testing.T) {
	f := newFixture(t)
	f.exhaustCredit(0)
	f.reportOutcomes(1, protocol.CodeNone, 0, 1, 2, 2)
	f.reportOutcomes(1, protocol.CodeUnknownAccount, 3, 4, 5, 6, 7, 8, 9)
	if count := f.exhaustCredit(0); count != 0 {
		t.Errorf("f false reports of fees paid for %d transactions, expected 0", count)
	}
	f.reportOutcomes(2, protocol.CodeUnknownAccount, 0, 1, 2)
	f.reportOutcomes(2, protocol.CodeNone, 3, 4, 5, 6, 7, 8, 9)
	if count, expected := f.exhaustCredit(0), credit.GatewayReward*protocol.MaxBatchTransactions; count != expected {
		t.Errorf("one batch of fees paid for %d transactions, expected %d", count, expected)
	}
}

func TestNewConnectionsDoNotRenewTheCreditOfAnAddress(t *testing.T) {
	credits := newGatewayCredits(newFixture(t).committee)
	total := 0
	for index := range 1000 {
		gateway := gatewayKey{id: peer.ID{Role: peer.Gateway, Index: index}}
		cost := credits.getAvailable(gateway)
		credits.addCredit(gateway, -cost)
		total += cost
	}
	available := credits.getAvailable(gatewayKey{address: netip.IPv6Loopback()})
	if poolSize := int(credits.poolSize); total > poolSize/2 || available < poolSize/6 {
		t.Fatalf("one address spent %d of %d and left another %d, expected at most half and at least a sixth", total, poolSize, available)
	}
	if credits.advanceHeight(10_000); len(credits.balances)+len(credits.addressDebts) > 0 {
		t.Fatalf("%d balances remain after their decay, expected 0", len(credits.balances))
	}
}

func TestFullWindowRefusesOnlyTheGatewaysThatFillIt(t *testing.T) {
	f := newFixture(t)
	f.committee.Parameters.WindowTransactions = uint64(100 * len(f.committee.Collectors))
	f.status.Backlog = f.committee.Parameters.WindowTransactions + 1
	f.runFor(5 * time.Second)
	for index, step := range []struct {
		gatewayIndex int
		isRefused    bool
	}{{0, false}, {0, false}, {0, true}, {1, false}, {1, true}} {
		id := f.sendRequest(step.gatewayIndex, f.makeTransactions(50))
		if f.runFor(50 * time.Millisecond); f.isRefused(id) != step.isRefused {
			t.Fatalf("request %d has the replies %+v, expected isRefused=%t", index, f.replies[id], step.isRefused)
		}
	}
}

func TestSmallBatchesCostTheirMinimum(t *testing.T) {
	const requestCount = 10
	f := newFixture(t)
	for range requestCount {
		f.sendRequest(0, f.makeTransactions(1))
		f.runFor(50 * time.Millisecond)
	}
	if count, expected := f.exhaustCredit(0), credit.GetAuthorDebtLimit(f.committee)/4-requestCount*credit.GetMinBatchCost(); count != expected {
		t.Fatalf("credit for %d transactions remains, expected %d", count, expected)
	}
}

func TestSealCheckTakesItsSlotsInTheBatchAndTheCredit(t *testing.T) {
	f := newFixture(t)
	var draws []protocol.RawTransaction
	for nonce := range uint64(protocol.MaxBatchTransactions) {
		transaction := protocol.Transaction{ChainID: f.committee.ChainID, Nonce: nonce, Payload: market.Operation{Kind: market.DrawRaffle}.Encode()}
		draws = append(draws, transaction.Sign(devkeys.DeriveAccountKey(protocol.Hash{}, 0)))
	}
	id := f.sendRequest(0, draws)
	f.runFor(50 * time.Millisecond)
	batch := f.getCertifiedBatch(id)
	if count := f.refusals[id].AcceptedCount; count*contract.CostlySlots != len(draws) || len(batch.Transactions) != len(draws) {
		t.Fatalf("AcceptedCount=%d in a batch of %d, expected %d slots for each draw", count, len(batch.Transactions), contract.CostlySlots)
	}
	for index, transaction := range batch.Transactions {
		if transaction.IsPadding() == (index%contract.CostlySlots == 0) {
			t.Fatalf("slot %d has %d bytes", index, len(transaction))
		}
	}
	if count, expected := f.exhaustCredit(0), credit.GetAuthorDebtLimit(f.committee)/4-len(draws); count != expected {
		t.Errorf("the remaining credit covers %d transactions, expected %d", count, expected)
	}
}

func TestOnlyNetSavingsOutlastTheEpoch(t *testing.T) {
	const baseHeight = 100
	committee, memory := newFixture(t).committee, &Memory{}
	saver, debtor, idle := gatewayKey{}, gatewayKey{address: netip.IPv6Loopback()}, gatewayKey{id: peer.ID{Index: 1}}
	previous, next := newGatewayCredits(committee), newGatewayCredits(committee)
	loan := next.getAvailable(saver)
	memory.transferSavings(previous, 0)
	previous.addCredit(idle, 1)
	previous.advanceHeight(baseHeight)
	previous.addCredit(saver, 5000)
	previous.addCredit(debtor, -200)
	memory.transferSavings(next, baseHeight)
	for gateway, expected := range map[gatewayKey]int{saver: loan + 4800, debtor: loan, idle: loan} {
		if available := next.getAvailable(gateway); available != expected {
			t.Errorf("gateway %v has available=%d, expected %d", gateway, available, expected)
		}
	}
}
