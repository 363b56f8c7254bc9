package market

import (
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

var mintItemDefinition = Definition{
	Name: "mint_item", Summary: "Mint the next item of a drop for an account, as its creator",
	Doc: "mints the next item of the sender's drop for the account to, whatever the price and the limit. Receipt.Allocated " +
		"is its serial. A raffle must be canceled, or drawn with all of its winners awarded.",
	AllocatedName: "serial", ItemEffect: MintsItem, Counterparties: []string{"to"},
	Advice: map[protocol.Code]string{
		CodeSoldOut:   "the drop's whole supply is minted, or belongs to the winners of its raffle",
		CodeDropEnded: "the drop was ended, which has fixed the number of its items",
	},
	FieldHelp: tradeFieldHelp,
	Layouts: []Layout{
		{Prefix: []byte{11}, Fields: []string{"drop", "to"}, Rules: protocol.Rules6},
		{Prefix: []byte{60, 4}, Fields: []string{"drop", "to"}, Options: []string{"accept_terms"}, Rules: protocol.Rules6},
	},
	declare: func(d *contract.Declaration, _ uint64, o Operation) {
		d.AddInput(MakeDropKey(o.Drop), contract.AccessRead)
		d.AddInput(MakeMintedKey(o.Drop), contract.AccessAllocate)
		d.AddInput(makeSettledCountKey(o.Drop), contract.AccessDeferred)
		d.AddInput(contract.MakeAccountKey(o.To), contract.AccessDeferred)
		declareDropTerms(d, o.Drop)
		declareTradeTerms(d, &o)
	},
	run: func(c runContext, o Operation) protocol.Code {
		drop, err := DecodeDrop(c.Read(MakeDropKey(o.Drop)))
		switch mayAward := drop.IsRaffle() && drop.Status != DropEnded; {
		case err != nil:
			return CodeUnknownDrop
		case drop.Creator != c.sender:
			return CodeNotCreator
		case drop.IsEdition:
			return CodeWrongDropKind
		case drop.Status == DropEnded && !drop.IsRaffle():
			return CodeDropEnded
		case mayAward && !drop.Draw.IsDrawn():
			return CodeNotDrawn
		case mayAward && drop.Draw.EntryCount >= drop.Supply:
			return CodeSoldOut
		case mayAward && c.hasPendingEntries(o.Drop, drop.Draw.EntryCount):
			// Every entry has won a serial below the entry count, which the counter reaches with the last award.
			return CodeAwardsPending
		case !c.hasAccount(o.To):
			return CodeUnknownRecipient
		case !c.Allocate(MakeMintedKey(o.Drop), drop.Supply, Item{Owner: o.To}.Encode()):
			return CodeSoldOut
		}
		return protocol.CodeNone
	},
}

// hasPendingEntries reports whether fewer than entryCount entries of drop are settled. It adds 0 instead of reading the
// count, so that a concurrent settlement does not invalidate the run.
func (c runContext) hasPendingEntries(drop, entryCount uint64) bool {
	return entryCount > 0 && c.Add(makeSettledCountKey(drop), 0, entryCount-1)
}

var burnItemDefinition = Definition{
	Name: "burn_item", Summary: "Destroy an item for good",
	Doc:        "destroys the sender's item. It then reads as nil and keeps its history, and its serial is never minted again.",
	ItemEffect: ChangesItem, Repetition: SucceedsOnce,
	Layouts: []Layout{{Prefix: []byte{12}, Fields: []string{"drop", "serial"}, Rules: protocol.Rules6}},
	declare: declareItem,
	run: requireOwner(func(c runContext, _ Operation, key state.Key) protocol.Code {
		c.Write(key, make([]byte, tombstoneBytes))
		return protocol.CodeNone
	}),
}
