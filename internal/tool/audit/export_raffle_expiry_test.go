package audit

import (
	"math"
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
)

// The ledger must give each expected code, and the reference model must accept the export.
func TestUndrawnRaffleExpires(t *testing.T) {
	const creator, entrant = 1, 2
	const unclosedRaffle, closedRaffle, drawnRaffle, futureRaffle, ordinaryDrop = 1, 2, 3, 4, 5
	const endTimeMs = 1 << 40
	key, committee := client.NewPrivateKey([32]byte{}), droptraffic.NewCommittee()
	trie, err := market.BuildGenesisState(slices.Repeat([]contract.Account{{PublicKey: key.Public(), Balance: devkeys.AccountBalance}}, droptraffic.AccountCount), true)
	require.NoError(t, err)
	var export []byte
	parent, timeMs := &protocol.ResultHeader{StateRoot: trie.Root()}, uint64(endTimeMs-1)
	requireCode := func(expected protocol.Code, sender uint64, operation market.Operation) {
		t.Helper()
		height := parent.Height + 1
		transaction := protocol.Transaction{Account: sender, PublicKey: key.Public(), Nonce: height, ExpiryMs: math.MaxUint64, Payload: operation.Encode()}
		batch := protocol.NewBatch(0, height, []protocol.RawTransaction{transaction.Sign(key)})
		block := protocol.Block{Header: protocol.BlockHeader{Height: height, TimeMs: timeMs}, Payload: protocol.Payload{Batches: []protocol.BatchHeader{batch.Header}}}
		output := execution.ExecuteBlock(market.Application{}, committee, trie, parent, &block, nil, []protocol.Batch{batch})
		require.Equal(t, market.GetCodeName(expected), market.GetCodeName(output.Executed.Effects[0].Outcomes[0].Reason), "%s of drop %d", operation.Kind, operation.Drop)
		parent = &output.Executed.Result.Header
		export = append(export, formatBlock(committee, committee, &client.SealedBlock{Block: block, Effects: output.Executed.Effects})...)
	}

	terms, draws := client.DropTerms{Supply: 1, Price: 10}, map[uint64]market.Operation{}
	requireCode(protocol.CodeNone, creator, client.CreateDrop(ordinaryDrop, terms))
	requireCode(protocol.CodeNone, creator, client.CreateRaffle(futureRaffle, client.DropTerms{Supply: 1, StartTimeMs: math.MaxUint64 - 1}, math.MaxUint64))
	for _, drop := range []uint64{unclosedRaffle, closedRaffle, drawnRaffle} {
		requireCode(protocol.CodeNone, creator, client.CreateRaffle(drop, terms, endTimeMs))
		requireCode(protocol.CodeNone, entrant, client.EnterRaffle(drop, terms.Price))
	}

	timeMs = endTimeMs + market.DrawWindowMs - 1
	for _, drop := range []uint64{closedRaffle, drawnRaffle} {
		requireCode(protocol.CodeNone, entrant, client.CloseRaffle(drop))
		draws[drop] = client.DrawRaffle(drop, new(droptraffic.SealResult(committee, parent)))
	}
	requireCode(protocol.CodeNone, entrant, draws[drawnRaffle])
	requireCode(market.CodeNotCreator, entrant, client.EndDrop(closedRaffle))
	requireCode(market.CodeRaffleClosed, creator, client.EndDrop(closedRaffle))

	timeMs++
	requireCode(market.CodeDropEnded, entrant, client.CloseRaffle(unclosedRaffle))
	requireCode(market.CodeDropEnded, entrant, draws[closedRaffle])
	for _, drop := range []uint64{unclosedRaffle, closedRaffle} {
		refund := market.Operation{Kind: market.RefundEntry, Drop: drop}
		requireCode(market.CodeNotCreator, entrant, client.PauseDrop(drop))
		requireCode(protocol.CodeNone, entrant, client.EndDrop(drop))
		requireCode(market.CodeDropEnded, entrant, client.EndDrop(drop))
		requireCode(market.CodeDropEnded, creator, client.ResumeDrop(drop))
		requireCode(market.CodeWrongSettlement, entrant, market.Operation{Kind: market.AwardEntry, Drop: drop})
		requireCode(protocol.CodeNone, entrant, refund)
		requireCode(market.CodeAlreadySettled, entrant, refund)
	}
	requireCode(market.CodeDropEnded, entrant, draws[closedRaffle])
	for _, drop := range []uint64{drawnRaffle, futureRaffle, ordinaryDrop} {
		requireCode(market.CodeNotCreator, entrant, client.EndDrop(drop))
	}
	requireCode(market.CodeRaffleClosed, creator, client.EndDrop(drawnRaffle))
	requireCode(market.CodeWrongSettlement, entrant, market.Operation{Kind: market.RefundEntry, Drop: drawnRaffle})
	requireCode(protocol.CodeNone, entrant, market.Operation{Kind: market.AwardEntry, Drop: drawnRaffle})

	report := checkExport(t, droptraffic.AccountCount, export)
	require.Zero(t, report.ViolationCount, "%+v", report)
}
