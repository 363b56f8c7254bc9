package market_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/market"
	p "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/contracttest"
)

type supplyLedger struct {
	*contracttest.Ledger
	t     *testing.T
	nonce uint64
}

// requireCode executes operation, and returns Outcome.Allocated.
func (l *supplyLedger) requireCode(expected p.Code, sender uint64, operation market.Operation) uint64 {
	l.t.Helper()
	l.nonce++
	transaction := makeTransaction(sender, operation)
	transaction.Nonce = l.nonce
	outcome, _ := l.ExecuteTransaction(transaction)
	require.Equal(l.t, market.GetCodeName(expected), market.GetCodeName(outcome.Reason), operation.Kind)
	return outcome.Allocated
}

func makeMint(drop, to uint64) market.Operation {
	return market.Operation{Kind: market.MintItem, Drop: drop, To: to}
}

func TestMintIgnoresThePriceAndTheLimit(t *testing.T) {
	checkExecution(t, creator, makeMint(limitedDrop, buyer), p.Outcome{Allocated: 3}, values{
		market.MakeMintedKey(limitedDrop): contract.EncodeCounter(4), itemKey(limitedDrop, 3): market.Item{Owner: buyer}.Encode(),
	})
	l := &supplyLedger{Ledger: newLedger(t), t: t}
	l.requireCode(market.CodeUnknownDrop, seller, makeMint(absentDrop, absentAccount))
	l.requireCode(market.CodeNotCreator, seller, makeMint(soldOutDrop, absentAccount))
	l.requireCode(market.CodeUnknownRecipient, creator, makeMint(soldOutDrop, absentAccount))
	l.requireCode(market.CodeSoldOut, creator, makeMint(soldOutDrop, buyer))
	l.requireCode(p.CodeNone, creator, market.Operation{Kind: market.PauseDrop, Drop: openDrop})
	l.requireCode(p.CodeNone, creator, makeMint(openDrop, buyer))
	l.requireCode(p.CodeNone, creator, market.Operation{Kind: market.EndDrop, Drop: limitedDrop})
	l.requireCode(market.CodeDropEnded, creator, makeMint(limitedDrop, buyer))
}

func TestRaffleMintsOnlyWhatNoEntryCanWin(t *testing.T) {
	const drop, entryCount = 77, 2
	for supply := uint64(entryCount); supply <= entryCount+1; supply++ {
		l := &supplyLedger{Ledger: newLedger(t), t: t}
		l.requireCode(p.CodeNone, creator, market.Operation{Kind: market.CreateRaffle, Drop: drop, Supply: supply, EndTimeMs: nowMs + 1})
		for range entryCount {
			l.requireCode(p.CodeNone, seller, market.Operation{Kind: market.EnterRaffle, Drop: drop})
		}
		l.requireCode(market.CodeNotDrawn, creator, makeMint(drop, buyer))
		record, err := market.DecodeDrop(l.Values[market.MakeDropKey(drop)])
		require.NoError(t, err)
		record.Draw = market.Draw{EntryCount: entryCount, Seed: p.Hash{1}}
		l.Values[market.MakeDropKey(drop)] = record.Encode()
		for entry := range uint64(entryCount) {
			l.requireCode(map[bool]p.Code{true: market.CodeSoldOut, false: market.CodeAwardsPending}[supply == entryCount], creator, makeMint(drop, buyer))
			l.requireCode(p.CodeNone, buyer, market.Operation{Kind: market.AwardEntry, Drop: drop, Entry: entry, Serial: record.Draw.ComputeRank(entry)})
		}
		if supply > entryCount {
			require.Equal(t, uint64(entryCount), l.requireCode(p.CodeNone, creator, makeMint(drop, buyer)))
		}
		l.requireCode(market.CodeSoldOut, creator, makeMint(drop, buyer))
	}
}

func TestCanceledRaffleMintsItsWholeSupply(t *testing.T) {
	const drop = 77
	l := &supplyLedger{Ledger: newLedger(t), t: t}
	l.requireCode(p.CodeNone, creator, market.Operation{Kind: market.CreateRaffle, Drop: drop, Supply: 1, EndTimeMs: nowMs + 1})
	l.requireCode(p.CodeNone, seller, market.Operation{Kind: market.EnterRaffle, Drop: drop})
	l.requireCode(p.CodeNone, creator, market.Operation{Kind: market.EndDrop, Drop: drop})
	require.Zero(t, l.requireCode(p.CodeNone, creator, makeMint(drop, buyer)))
	l.requireCode(market.CodeWrongSettlement, seller, market.Operation{Kind: market.AwardEntry, Drop: drop})
	l.requireCode(p.CodeNone, seller, market.Operation{Kind: market.RefundEntry, Drop: drop})
}

func TestBurnedItemIsUnknownAndIsNeverMintedAgain(t *testing.T) {
	l := &supplyLedger{Ledger: newLedger(t), t: t}
	burn := market.Operation{Kind: market.BurnItem, Drop: openDrop, Serial: listedItem}
	l.requireCode(market.CodeNotOwner, buyer, burn)
	l.requireCode(p.CodeNone, seller, burn)
	tombstone := l.Values[itemKey(openDrop, listedItem)]
	require.NotEmpty(t, tombstone)
	require.False(t, market.HasItem(tombstone))
	_, err := market.DecodeItem(tombstone)
	require.ErrorIs(t, err, contract.ErrInvalidRecord, "an older client must not read a value")
	for _, kind := range []market.OperationKind{market.BurnItem, market.ListItem, market.CancelListing, market.TransferItem, market.BuyItem} {
		for _, sender := range []uint64{0, seller} {
			l.requireCode(market.CodeUnknownItem, sender, market.Operation{Kind: kind, Drop: openDrop, Serial: listedItem, MaxPrice: 99})
		}
	}
	require.Equal(t, uint64(absentItem), l.requireCode(p.CodeNone, creator, makeMint(openDrop, seller)))
	l.requireCode(market.CodeSoldOut, creator, makeMint(openDrop, seller))
}

func TestMintAndBurnAndTheirPermissionsNeedRules6(t *testing.T) {
	key := p.MakeAccountKey(eddsa.NewPrivateKey([32]byte{7}).Public())
	for _, kind := range []market.OperationKind{market.MintItem, market.BurnItem} {
		require.Equal(t, p.CodeMalformed, executeUnderRules(t, p.Rules5, makeTransaction(creator, market.Operation{Kind: kind})))
		grant := makeTransaction(creator, market.KeyLimits{Kinds: market.OperationKinds{kind}}.MakeOperation(key))
		require.Equal(t, market.CodeInvalidArgument, executeUnderRules(t, p.Rules5, grant))
		require.Equal(t, p.CodeNone, executeUnderRules(t, p.Rules6, grant))
	}
}
