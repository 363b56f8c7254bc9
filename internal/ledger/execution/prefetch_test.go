package execution_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/testing/simulation"
)

// pagedState implements execution.State.
type pagedState struct{ *state.Database }

func (s pagedState) Advance(apply func(*state.Trie) *protocol.ExecutedBlock) {
	s.Write(func(trie *state.Trie) { apply(trie) })
}

func TestSpeculationLoadsEveryPageThatTheBlockNeeds(t *testing.T) {
	pages := storage.NewMemory()
	root, err := state.Import(pages, buildGenesis(t, 20_000, 1000).EmitSections)
	require.NoError(t, err)
	database, err := state.Open(pages, state.Options{CacheBytes: 1})
	require.NoError(t, err)
	committee := newCommittee(protocol.Parameters{RulesVersion: protocol.LatestRules, Fee: 1, ChunkTransactions: 2, CongestionLimit: 4})
	c := &cluster{world: simulation.NewWorld(1, simulation.Options{}), parent: protocol.ResultHeader{StateRoot: root}}
	c.engine = execution.NewEngine(c.world.AddNode(peer.ID{Role: peer.Executor}, nil).Env(), execution.Config{Application: market.Application{}, Committee: committee, State: pagedState{database}})
	for blockIndex, operations := range [][]market.Operation{{
		{Kind: market.ListItem, Serial: 1000, Price: 10},
		{Kind: market.CreateDrop, Drop: 7, Supply: 9, Price: 3},
		{Kind: market.TransferItem, Serial: 3000, To: 17_000},
		{Kind: market.Transfer, To: 18_000, Amount: 1},
	}, {
		{Kind: market.BuyItem, Serial: 1000, MaxPrice: 10},
		{Kind: market.BuyDrop, Drop: 7, MaxPrice: 3, HasMaxPrice: true},
		{Kind: market.CreateAccount, PublicKey: keys[1].Public()},
	}} {
		var transactions []protocol.RawTransaction
		for index, operation := range operations {
			transaction := protocol.Transaction{ChainID: committee.ChainID, Account: uint64(1000 * (1 + index + 5*blockIndex)), ExpiryMs: startTimeMs + 1000, Payload: operation.Encode()}
			transactions = append(transactions, transaction.Sign(keys[0]))
		}
		block := makeBlock(uint64(blockIndex+1), 2, transactions)
		require.NoError(t, database.Trim())
		evicted := database.GetStatistics()
		c.speculateBlock(block)
		c.world.RunFor(100 * time.Millisecond)
		speculated := database.GetStatistics()
		for _, effects := range c.executeBlock(t, block).Executed.Effects {
			for _, outcome := range effects.Outcomes {
				if outcome.Reason != protocol.CodeNone {
					t.Errorf("block %d has the outcome %s, expected only successes", blockIndex, outcome.Reason)
				}
			}
		}
		if executed := database.GetStatistics(); speculated.PageReads == evicted.PageReads || executed.PageReads > speculated.PageReads || executed.BlockingReads > 0 {
			t.Errorf("block %d: statistics=%+v, expected no read but the %d of speculation", blockIndex, executed, speculated.PageReads)
		}
	}
}
