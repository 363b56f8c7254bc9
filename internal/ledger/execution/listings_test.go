package execution_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/market"
	p "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/keytraffic"
	"github.com/remint/remint/internal/wire"
)

func TestListingsOfLimitedKeysEqualSequentialExecutionAndVerify(t *testing.T) {
	for seed := range uint64(18) {
		s := newAtomicScenario(1000, 16, 1+int(seed%5))
		s.committee.Parameters.RulesVersion = p.Rules6
		generator := keytraffic.NewGenerator(seed, s.committee.ChainID, s.newReference(t).ledger, keys[0])
		generator.ListingShare = 0.8
		c, reference := newCluster(t, s, seed, int(seed%2)), s.newReference(t)
		for height := uint64(1); height <= 12; height++ {
			var padded []p.RawTransaction
			transactions, _ := generator.GenerateChunk(startTimeMs+100*height, 24)
			for _, transaction := range transactions {
				padded = p.AppendWithPadding(padded, transaction)
			}
			next := makeBlock(height, 13, padded)
			if seed%3 > 0 {
				c.speculateBlock(next)
				c.world.RunFor(speculationTime)
			}
			executeAndVerify(t, c, reference, next)
		}
	}
}

func TestListingOfAnAtomicTransactionEndsWithItsKey(t *testing.T) {
	for isRemoved, expected := range map[bool]p.Outcome{false: {}, true: {Reason: market.CodeNotListed, Allocated: 1}} {
		s := newAtomicScenario(100, 16, 4)
		s.committee.Parameters.RulesVersion = p.Rules6
		// keys[0], which signs the atomic transactions, becomes a limited key of account 0.
		limitedKey := p.MakeAccountKey(keys[0].Public())
		limits := market.KeyLimits{Kinds: market.OperationKinds{market.ListItem, market.Transfer}, DailyLimit: 100}
		removal := map[bool]market.Operation{false: {Kind: market.Transfer}, true: {Kind: market.RemoveKey, Key: limitedKey}}[isRemoved]
		c, reference := newCluster(t, s, 1, 0), s.newReference(t)
		var outcomes []p.Outcome
		for index, transactions := range [][]p.RawTransaction{
			{s.signWithKey(0, 0, 0, market.Operation{Kind: market.RotateKey, PublicKey: keys[1].Public()})},
			{s.signWithKey(0, 1, 1, limits.MakeOperation(limitedKey))},
			s.signAtomic(2, repeatTransfer(1)[0], market.Operation{Kind: market.ListItem}),
			{s.signWithKey(0, 3, 1, removal)},
			{s.signWithKey(0, 4, 1, map[bool]market.Operation{false: removal, true: limits.MakeOperation(limitedKey)}[isRemoved])},
			s.signInTurns(2, 5, repeatTransfer(1)[0], market.Operation{Kind: market.BuyItem}),
		} {
			outcomes = append(outcomes, executeAndVerify(t, c, reference, makeBlock(uint64(index)+1, 8, transactions))[0])
		}
		require.Equal(t, append(make([]p.Outcome, 5), expected), outcomes)
	}
}

func (s *scenario) signWithKey(account, nonce uint64, keyIndex int, operation market.Operation) p.RawTransaction {
	transaction := p.Transaction{ChainID: s.committee.ChainID, Account: account, Nonce: nonce, ExpiryMs: math.MaxUint64, Payload: operation.Encode()}
	return transaction.Sign(keys[keyIndex])
}

const saleCount = 64

// newSaleScenario returns blocks in which account 0 gets saleCount items, and lists them with keys[keyIndex]. In the last
// block, another account buys each.
func newSaleScenario(application execution.Application, keyIndex int) *scenario {
	s := &scenario{application: application, accountCount: 1 + saleCount, balance: 1000, committee: newCommittee(p.Parameters{
		RulesVersion: p.Rules6, Work: 2, Fee: 1, ChunkTransactions: 128, CongestionLimit: 1,
	})}
	sign := s.signWithKey
	var blocks [3][]p.RawTransaction
	for account := uint64(1); account <= saleCount; account++ {
		blocks[0] = append(blocks[0], sign(account, 0, 0, market.Operation{Kind: market.TransferItem, Serial: account}))
		blocks[1] = append(blocks[1], sign(0, account, keyIndex, market.Operation{Kind: market.ListItem, Serial: account, Price: 1}))
		blocks[2] = append(blocks[2], sign(account, 1, 0, market.Operation{Kind: market.BuyItem, Serial: account, MaxPrice: 1}))
	}
	if keyIndex > 0 {
		limits := market.KeyLimits{Kinds: market.OperationKinds{market.ListItem}, DailyLimit: 1000, EndTimeMs: 2 * startTimeMs}
		blocks[0] = append(blocks[0], sign(0, 0, 0, limits.MakeOperation(p.MakeAccountKey(keys[keyIndex].Public()))))
	}
	for index, transactions := range blocks {
		s.blocks = append(s.blocks, makeBlock(uint64(index)+1, 128, transactions))
	}
	return s
}

// With CongestionLimit=1, any dependency between two transactions would skip the second.
func TestLimitedKeyOfABusySellerSerializesNothing(t *testing.T) {
	s := newSaleScenario(nil, 1)
	c, reference := newCluster(t, s, 1, 0), s.newReference(t)
	for _, next := range s.blocks {
		c.speculateBlock(next)
		c.world.RunFor(speculationTime)
		for _, outcome := range executeAndVerify(t, c, reference, next) {
			require.Equal(t, p.CodeNone, outcome.Reason)
		}
	}
	require.Zero(t, getMetric(t, c.executor.Metrics(), "remint_execution_reruns_total"))
}

// marketOfRules5 runs the operations as under protocol.Rules5, which has no grants, after the read of a drop's terms.
type marketOfRules5 struct{ market.Application }

func (m marketOfRules5) RunOperation(host contract.Host, transaction *p.Transaction, environment contract.Environment) p.Code {
	if operation := market.DecodeOperation(transaction.Payload); operation.Kind != market.BuyItem {
		host.Read(market.MakeTermsKey(operation.Drop))
	}
	environment.Rules = p.Rules5
	return m.Application.RunOperation(host, transaction, environment)
}

func TestGrantsAddNothingToTheChunksOfOrdinaryListingsAndPurchases(t *testing.T) {
	expected := newSaleScenario(marketOfRules5{}, 0).executeBlocks(t)
	for index, output := range newSaleScenario(nil, 0).executeBlocks(t) {
		require.Equal(t, expected[index].ChunkData, output.ChunkData)
		require.Equal(t, wire.Encode(&expected[index].Executed.Effects[0]), wire.Encode(&output.Executed.Effects[0]))
	}
}
