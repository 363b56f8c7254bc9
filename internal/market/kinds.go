package market

import (
	"fmt"
	"slices"
)

// OperationKind selects a definition. Its value is in no format: each layout has its own number.
type OperationKind uint8

// The marketplace operations.
const (
	Transfer OperationKind = iota + 1
	CreateAccount
	RotateKey
	CreateDrop
	BuyDrop
	ListItem
	CancelListing
	BuyItem
	TransferItem
	OpenAccount
	LinkKey
	AddKey
	RemoveKey
	SetRecovery
	StartRecovery
	CancelRecovery
	FinishRecovery
	PauseDrop
	ResumeDrop
	EndDrop
	CreateRaffle
	EnterRaffle
	CloseRaffle
	DrawRaffle
	AwardEntry
	RefundEntry
	Issue
	Redeem
	AddLimitedKey
	SetThreshold
	Revoke
	MintItem
	BurnItem
	MakeOffer
	AcceptOffer
	CancelOffer
	CreateAuction
	PlaceBid
	SettleAuction
	FreezeItem
	UnfreezeItem
	ForceTransfer
	AllowBuyer
	DisallowBuyer
	BuyPresale
	HoldFunds
	ReleaseFunds
	OpenPack
	RevealPacks
	DeliverPack

	// Atomic stands for the steps of an atomic transaction in its event. It has no payload.
	Atomic OperationKind = 254
	// UnknownOperation is a payload that no layout describes. Later rules may define it.
	UnknownOperation OperationKind = 255
)

var definitions = [...]*Definition{
	Transfer:      &transferDefinition,
	CreateAccount: &createAccountDefinition,
	RotateKey:     &rotateKeyDefinition,
	CreateDrop:    &createDropDefinition,
	BuyDrop:       &buyDropDefinition,
	ListItem:      &listItemDefinition,
	CancelListing: &cancelListingDefinition,
	BuyItem:       &buyItemDefinition,
	TransferItem:  &transferItemDefinition,

	OpenAccount:    &openAccountDefinition,
	LinkKey:        &linkKeyDefinition,
	AddKey:         &addKeyDefinition,
	RemoveKey:      &removeKeyDefinition,
	SetRecovery:    &setRecoveryDefinition,
	StartRecovery:  &startRecoveryDefinition,
	CancelRecovery: &cancelRecoveryDefinition,
	FinishRecovery: &finishRecoveryDefinition,

	PauseDrop:    &pauseDropDefinition,
	ResumeDrop:   &resumeDropDefinition,
	EndDrop:      &endDropDefinition,
	CreateRaffle: &createRaffleDefinition,
	EnterRaffle:  &enterRaffleDefinition,
	CloseRaffle:  &closeRaffleDefinition,
	DrawRaffle:   &drawRaffleDefinition,
	AwardEntry:   &awardEntryDefinition,
	RefundEntry:  &refundEntryDefinition,
	Issue:        &issueDefinition,
	Redeem:       &redeemDefinition,

	AddLimitedKey: &addLimitedKeyDefinition,
	SetThreshold:  &setThresholdDefinition,
	Revoke:        &revokeDefinition,

	MintItem: &mintItemDefinition,
	BurnItem: &burnItemDefinition,

	MakeOffer:     &makeOfferDefinition,
	AcceptOffer:   &acceptOfferDefinition,
	CancelOffer:   &cancelOfferDefinition,
	CreateAuction: &createAuctionDefinition,
	PlaceBid:      &placeBidDefinition,
	SettleAuction: &settleAuctionDefinition,

	FreezeItem:    &freezeItemDefinition,
	UnfreezeItem:  &unfreezeItemDefinition,
	ForceTransfer: &forceTransferDefinition,
	AllowBuyer:    &allowBuyerDefinition,
	DisallowBuyer: &disallowBuyerDefinition,
	BuyPresale:    &buyPresaleDefinition,
	HoldFunds:     &holdFundsDefinition,
	ReleaseFunds:  &releaseFundsDefinition,

	OpenPack:    &openPackDefinition,
	RevealPacks: &revealPacksDefinition,
	DeliverPack: &deliverPackDefinition,
}

var (
	zeroDefinition    = Definition{Layouts: []Layout{{}}}
	atomicDefinition  = Definition{Name: "atomic", Layouts: []Layout{{}}}
	unknownDefinition = Definition{Name: "unknown", Layouts: []Layout{{}}}
)

// An initializer would be a cycle through definitions.
func init() {
	for _, kind := range ListOperationKinds() {
		d := definitions[kind]
		resolveLayouts(d.Layouts, kind, operationFields)
		for index := range d.Layouts {
			l := &d.Layouts[index]
			layoutsByNumber[l.Prefix[0]] = append(layoutsByNumber[l.Prefix[0]], l)
			d.fields = slices.Concat(l.fields, l.options)
		}
		for _, source := range d.Counterparties {
			d.counterparties = append(d.counterparties, resolveCounterparty(source))
		}
	}
}

// GetDefinition returns the read-only definition of k, which is nearly empty unless k.IsDefined.
func GetDefinition(k OperationKind) *Definition {
	switch {
	case k.IsDefined():
		return definitions[k]
	case k == 0:
		return &zeroDefinition
	case k == Atomic:
		return &atomicDefinition
	}
	return &unknownDefinition
}

// IsDefined reports whether k is one of ListOperationKinds.
func (k OperationKind) IsDefined() bool { return k > 0 && int(k) < len(definitions) }

func (k OperationKind) String() string { return GetDefinition(k).Name }

// GetSummary returns one line of help text.
func (k OperationKind) GetSummary() string { return GetDefinition(k).Summary }

// GetAllocatedName returns the JSON name of Outcome.Allocated, or "" if k allocates nothing.
func (k OperationKind) GetAllocatedName() string { return GetDefinition(k).AllocatedName }

// ManagesKeys reports whether k concerns the keys of its sender.
func (k OperationKind) ManagesKeys() bool { return GetDefinition(k).ManagesKeys }

// ListOperationKinds returns the kinds that have a definition.
func ListOperationKinds() (kinds []OperationKind) {
	for kind := OperationKind(1); kind.IsDefined(); kind++ {
		kinds = append(kinds, kind)
	}
	return kinds
}

// ParseOperationKind returns the defined kind whose String is name.
func ParseOperationKind(name string) (OperationKind, error) {
	for kind := OperationKind(1); kind.IsDefined(); kind++ {
		if kind.String() == name {
			return kind, nil
		}
	}
	return 0, fmt.Errorf("unknown operation %q: expected one of %v", name, ListOperationKinds())
}
