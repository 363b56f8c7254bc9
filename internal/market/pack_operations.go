package market

import (
	"bytes"
	"math"
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// packOptions are options of create_drop. A raffle has only the first.
var packOptions = []string{"slots", "pack", "odds"}

// declarePackTerms adds the inputs of storePackTerms.
func declarePackTerms(d *contract.Declaration, sender uint64, o *Operation) {
	switch {
	case o.HasPack:
		d.AddInput(MakeDropKey(o.Pack), contract.AccessRead)
		d.AddInput(makePackDraftKey(o.Pack, sender), contract.AccessWrite)
	case o.HasSlots:
		d.AddInput(makePackDraftKey(o.Drop, sender), contract.AccessWrite)
	}
}

// hasValidPackOptions reports whether the creation o describes an edition, a drop of packs or neither.
func (o *Operation) hasValidPackOptions() bool {
	var usedSlots [MaxPackSlots]bool
	for _, odds := range o.Odds {
		if odds.Slot >= MaxPackSlots || usedSlots[odds.Slot] || odds.Weight == 0 || odds.Weight > MaxOddsWeight {
			return false
		}
		usedSlots[odds.Slot] = true
	}
	if o.HasSlots && (o.HasPack || o.Slots == 0 || o.Slots > MaxPackSlots) {
		return false
	}
	return o.HasPack == (len(o.Odds) > 0) && (!o.HasPack || o.Pack != o.Drop)
}

// storePackTerms completes the creation o of an edition or of a drop of packs, and drop, its record.
func (c runContext) storePackTerms(o *Operation, drop *Drop) protocol.Code {
	switch {
	case o.HasPack:
		drop.Status, drop.IsEdition, drop.Pack = DropPaused, true, o.Pack
		return c.addEdition(o)
	case o.HasSlots:
		return c.publishPack(o)
	}
	return protocol.CodeNone
}

func (c runContext) addEdition(o *Operation) protocol.Code {
	if c.Exists(MakeDropKey(o.Pack)) {
		return CodePackExists
	}
	key := makePackDraftKey(o.Pack, c.sender)
	draft, err := decodeRecord[packDraft]("pack draft", c.Read(key))
	if err != nil || draft.SlotCount != MaxPackSlots {
		draft = packDraft{Pack: Pack{SlotCount: MaxPackSlots}}
	}
	draft.scope = max(draft.scope, new(o.GetTerms()).GetScope())
	edition := Edition{Drop: o.Drop, Supply: o.Supply, Weights: make([]uint64, MaxPackSlots)}
	for _, odds := range o.Odds {
		edition.Weights[odds.Slot] = odds.Weight
	}
	if draft.Editions = append(draft.Editions, edition); len(draft.Editions) > MaxPackEditions {
		return CodeTooManyEditions
	}
	value := wire.Encode(&draft)
	if len(value) > contract.MaxRecordBytes {
		return CodeTooManyEditions
	}
	c.Write(key, value)
	return protocol.CodeNone
}

func (c runContext) publishPack(o *Operation) protocol.Code {
	key := makePackDraftKey(o.Drop, c.sender)
	draft, err := decodeRecord[packDraft]("pack draft", c.Read(key))
	pack := draft.Pack
	if err != nil || pack.SlotCount != MaxPackSlots {
		return CodeUnfillablePack
	}
	pack.SlotCount = int(o.Slots)
	for _, edition := range pack.Editions {
		if slices.ContainsFunc(edition.Weights[pack.SlotCount:], func(weight uint64) bool { return weight > 0 }) {
			return CodeUnknownSlot
		}
	}
	// A purchase of the pack must accept the terms that will bind the owners of its contents.
	if draft.scope >= ScopeOwners && new(o.GetTerms()).GetScope() < ScopeOwners {
		return CodePackTermsRequired
	}
	if !pack.canFill(o.Supply) {
		return CodeUnfillablePack
	}
	c.Insert(makePackKey(o.Drop), wire.Encode(&pack))
	c.Delete(key)
	return protocol.CodeNone
}

var packAdvice = map[protocol.Code]string{
	CodeWrongDropKind: "--drop does not sell packs; see `remint get pack DROP`",
	CodeWrongSeal:     "use the seal of the open_height that `remint get opening DROP INDEX` shows",
	CodeNotDrawn:      "draw and deliver it with `remint wallet deliver-packs`",
}

var openPackDefinition = Definition{
	Name: "open_pack", Summary: "Consume a pack for good, before its contents are known",
	Doc: "consumes the sender's pack for good. Receipt.Allocated is the index of the opening, whose contents follow from the " +
		"seal of the receipt's height. An Opener sends it, and then delivers the contents.",
	ItemEffect: ChangesItem, AllocatedName: "opening", Repetition: SucceedsOnce, Advice: packAdvice,
	Layouts: []Layout{{Prefix: []byte{13}, Fields: []string{"drop", "serial"}, Rules: protocol.Rules6}},
	declare: func(d *contract.Declaration, sender uint64, o Operation) {
		declareItem(d, sender, o)
		d.AddInput(makePackKey(o.Drop), contract.AccessRead)
		d.AddInput(makeOpeningCountKey(o.Drop), contract.AccessAllocate)
	},
	run: func(c runContext, o Operation) protocol.Code {
		key := MakeItemKey(o.Drop, o.Serial)
		if code := c.checkOwnership(key); code != protocol.CodeNone {
			return code
		}
		if !c.Exists(makePackKey(o.Drop)) {
			return CodeWrongDropKind
		}
		c.Write(key, make([]byte, tombstoneBytes))
		// The run cannot learn the height, which recordOpening adds.
		c.Allocate(makeOpeningCountKey(o.Drop), math.MaxUint64, wire.Encode(&Opening{Account: c.sender, Serial: o.Serial}))
		return protocol.CodeNone
	},
}

// A success is followed by drawRounds.
var revealPacksDefinition = Definition{
	Name: "reveal_packs", Summary: "Give the ledger the seal of a height at which packs were opened, and draw the due rounds",
	Repetition: SetsValue, IsCostly: true, Advice: packAdvice, // VerifySeal is a pairing.
	FieldHelp: map[string]string{"seal": "the encoded seal of open_height"},
	Layouts:   []Layout{{Prefix: []byte{14}, Fields: []string{"drop", "open_height", "seal"}, Rules: protocol.Rules6}},
	declare: func(d *contract.Declaration, _ uint64, o Operation) {
		d.AddInput(makePackKey(o.Drop), contract.AccessRead)
		d.AddInput(makeOpenTimeKey(o.OpenHeight), contract.AccessRead)
		d.AddInput(makeSealKey(o.OpenHeight), contract.AccessWrite)
	},
	run: func(c runContext, o Operation) protocol.Code {
		var seal protocol.Seal
		switch {
		case !c.Exists(makePackKey(o.Drop)):
			return CodeWrongDropKind
		case wire.Decode(o.Seal, &seal) != nil || seal.Header.Height != o.OpenHeight || !c.hasOpenTime(&seal):
			return CodeWrongSeal
		}
		// A height has only one valid signature, so a recorded one replaces the pairing.
		switch recorded := c.Read(makeSealKey(o.OpenHeight)); {
		case len(recorded) == 0 && c.Seals.VerifySeal(&seal) == nil:
			c.Write(makeSealKey(o.OpenHeight), seal.Signature[:])
		case !bytes.Equal(recorded, seal.Signature[:]):
			return CodeWrongSeal
		}
		return protocol.CodeNone
	},
}

// The sender states the recipient and the contents, so that the transaction alone shows them in histories.
var deliverPackDefinition = Definition{
	Name: "deliver_pack", Summary: "Mint the contents of an opened pack for the account that opened it",
	ItemEffect: MintsItem, Repetition: SucceedsOnce, Counterparties: []string{"to"}, Advice: packAdvice,
	FieldHelp: map[string]string{"to": "the account that opened the pack"},
	Layouts: []Layout{
		{Prefix: []byte{15}, Fields: []string{"drop", "opening", "open_height", "to", "contents"}, Rules: protocol.Rules6},
	},
	declare: func(d *contract.Declaration, _ uint64, o Operation) {
		d.AddInput(MakeOpeningKey(o.Drop, o.Opening), contract.AccessWrite)
		d.SetDoneCondition(isOpeningDelivered)
		d.AddInput(makeRoundKey(o.Drop, o.OpenHeight), contract.AccessRead)
		d.AddInput(makePackKey(o.Drop), contract.AccessRead)
	},
	run: deliverPack,
}

func deliverPack(c runContext, o Operation) protocol.Code {
	key := MakeOpeningKey(o.Drop, o.Opening)
	opening, err := DecodeOpening(c.Read(key))
	switch {
	case err != nil:
		return CodeUnknownOpening
	case opening.IsDelivered:
		return CodeAlreadyDelivered
	}
	round, err := DecodeRound([][]byte{c.Read(makeRoundKey(o.Drop, o.OpenHeight)), c.Read(makePackKey(o.Drop)), nil})
	if err != nil || !round.IsDrawn() {
		return CodeNotDrawn
	}
	if len(o.Contents) == 0 || o.To != opening.Account || !slices.Equal(o.Contents, round.FindContents(o.Opening)) {
		return CodeWrongContents
	}
	item := Item{Owner: opening.Account}.Encode()
	for _, content := range o.Contents {
		c.Insert(MakeItemKey(content.Drop, content.Serial), item)
		c.Increase(MakeMintedKey(content.Drop), 1)
	}
	opening.IsDelivered = true
	c.Write(key, wire.Encode(&opening))
	return protocol.CodeNone
}
