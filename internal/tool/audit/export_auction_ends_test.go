package audit

import (
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/testing/droptraffic"
	"github.com/remint/remint/internal/tool/history"
)

// exportSuccessiveAuctions runs random auctions of one item. All times are within a few milliseconds, so that ends often coincide.
// coincidenceCount is the number of accepted bids that met an auction whose current end an earlier one has had.
func exportSuccessiveAuctions(t *testing.T, seed uint64) (export []byte, coincidenceCount int) {
	const drop, authority, seller, bidder = 1, 1, 2, 3
	key, committee, random := client.NewPrivateKey([32]byte{}), droptraffic.NewCommittee(), rand.New(rand.NewPCG(seed, 0))
	trie, err := market.BuildGenesisState(slices.Repeat([]contract.Account{{PublicKey: key.Public(), Balance: devkeys.AccountBalance}}, droptraffic.AccountCount), true)
	require.NoError(t, err)
	parent, timeMs := &protocol.ResultHeader{StateRoot: trie.Root()}, uint64(1000)
	executeOperation := func(sender uint64, operation market.Operation) protocol.Code {
		height := parent.Height + 1
		transaction := protocol.Transaction{Account: sender, PublicKey: key.Public(), Nonce: height, ExpiryMs: math.MaxUint64, Payload: operation.Encode()}
		batch := protocol.NewBatch(0, height, []protocol.RawTransaction{transaction.Sign(key)})
		block := protocol.Block{Header: protocol.BlockHeader{Height: height, TimeMs: timeMs}, Payload: protocol.Payload{Batches: []protocol.BatchHeader{batch.Header}}}
		executed := execution.ExecuteBlock(market.Application{}, committee, trie, parent, &block, nil, []protocol.Batch{batch}).Executed
		parent = &executed.Result.Header
		export = append(export, formatBlock(committee, committee, &client.SealedBlock{Block: block, Effects: executed.Effects})...)
		return executed.Effects[0].Outcomes[0].Reason
	}
	require.Zero(t, executeOperation(authority, market.Operation{Kind: market.CreateDrop, Drop: drop, Supply: 1, HasAuthority: true, Authority: authority}))
	require.Zero(t, executeOperation(authority, market.Operation{Kind: market.MintItem, Drop: drop, To: seller}))
	var earlierEnds, currentEnds []uint64
	for range 200 {
		timeMs += random.Uint64N(3) / 2
		auction, err := market.DecodeAuction(trie.Get(market.MakeAuctionKey(drop, 0)).Value)
		if err != nil {
			earlierEnds, currentEnds = append(earlierEnds, currentEnds...), nil
			executeOperation(seller, client.CreateAuction(drop, 0, 1, timeMs+1+random.Uint64N(8), random.Uint64N(10)))
			continue
		}
		currentEnds = append(currentEnds, uint64(auction.GetEnd()))
		placeBid := func(endTimeMs uint64) protocol.Code {
			return executeOperation(bidder, client.PlaceBid(drop, 0, auction.GetMinBid(), endTimeMs, true))
		}
		switch step := random.IntN(4); {
		case step == 0:
			executeOperation(authority, market.Operation{Kind: market.ForceTransfer, Drop: drop, To: seller})
			require.Zero(t, executeOperation(seller, client.SettleAuction(drop, 0)))
		case step == 1 && len(earlierEnds) > 0:
			for _, endTimeMs := range earlierEnds[max(0, len(earlierEnds)-6):] {
				require.Equal(t, market.CodeAuctionReplaced, placeBid(endTimeMs), "seed=%d end_time_ms=%d", seed, endTimeMs)
			}
		case auction.GetEnd().IsReachedAt(timeMs):
			require.Equal(t, market.CodeAuctionClosed, placeBid(auction.ScheduledEndMs), "seed=%d", seed)
		default:
			require.Zero(t, placeBid(auction.ScheduledEndMs), "seed=%d", seed)
			if slices.Contains(earlierEnds, uint64(auction.GetEnd())) {
				coincidenceCount++
			}
		}
	}
	return export, coincidenceCount
}

func TestBidEntersOnlyTheAuctionThatItNames(t *testing.T) {
	path, totalCount := filepath.Join(t.TempDir(), "export.jsonl"), 0
	for seed := range uint64(24) {
		export, coincidenceCount := exportSuccessiveAuctions(t, seed)
		require.NoError(t, os.WriteFile(path, export, 0o600))
		report, err := history.Check(history.Genesis{AccountCount: droptraffic.AccountCount, RulesVersion: uint64(protocol.LatestRules), Fee: 1}, []string{path}, nil)
		require.NoError(t, err)
		require.Zero(t, report.ViolationCount, "seed=%d: %+v", seed, report)
		totalCount += coincidenceCount
	}
	require.NotZero(t, totalCount)
}
