package market_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	p "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

const termsDrop, authority = 77, emptyAccount

// termsLedger is a keyLedger whose accounts all have funds.
type termsLedger struct{ *keyLedger }

func makeTermsCreation(drop uint64, terms market.Terms) market.Operation {
	operation := market.Operation{Kind: market.CreateDrop, Drop: drop, Supply: 9, Price: 10, RoyaltyBps: 1000}
	operation.SetTerms(terms)
	return operation
}

// newTermsLedger returns a ledger in which seller has serial 0 of termsDrop.
func newTermsLedger(t *testing.T, terms market.Terms) termsLedger {
	l := termsLedger{newKeyLedger(t)}
	for account := range uint64(absentAccount) {
		l.Values[accountKey(account)] = encodeAccount(100_000)
	}
	l.requireOutcome(p.CodeNone, creator, makeTermsCreation(termsDrop, terms))
	l.requireOutcome(p.CodeNone, creator, makeMint(termsDrop, seller))
	return l
}

func (l termsLedger) requireOutcome(expected p.Code, sender uint64, operation market.Operation) {
	l.t.Helper()
	l.account = sender
	l.requireCode(genesisKey, operation, expected)
}

func (l termsLedger) getItem() market.Item {
	item, err := market.DecodeItem(l.Values[itemKey(termsDrop, 0)])
	require.NoError(l.t, err)
	return item
}

// makeItemOperation returns an operation on serial 0 of termsDrop, with number as its price, amount and recipient.
func makeItemOperation(kind market.OperationKind, number uint64) market.Operation {
	return market.Operation{Kind: kind, Drop: termsDrop, Price: number, MaxPrice: number, Amount: number, To: number}
}

func TestInvalidTermsCreateNoDrop(t *testing.T) {
	l := newTermsLedger(t, market.Terms{Set: new(uint64(3))})
	var ninePayees []market.RoyaltyPayee
	for index := range uint64(market.MaxRoyaltyPayees + 1) {
		ninePayees = append(ninePayees, market.RoyaltyPayee{Account: index, Bps: 1000 + 1000*(index/market.MaxRoyaltyPayees)})
	}
	type payees = []market.RoyaltyPayee
	for _, test := range []struct {
		terms    market.Terms
		expected p.Code
	}{
		{market.Terms{RoyaltyPayees: ninePayees}, market.CodeInvalidArgument},
		{market.Terms{RoyaltyPayees: payees{{Account: 1, Bps: 9999}}}, market.CodeInvalidArgument},
		{market.Terms{RoyaltyPayees: payees{{Account: 1, Bps: 10_000}, {Account: 2}}}, market.CodeInvalidArgument},
		{market.Terms{RoyaltyPayees: payees{{Account: 1, Bps: 5000}, {Account: 1, Bps: 5000}}}, market.CodeInvalidArgument},
		{market.Terms{RoyaltyPayees: payees{{Account: 1, Bps: math.MaxUint64}, {Account: 2, Bps: 10_001}}}, market.CodeInvalidArgument},
		{market.Terms{PresalePrice: new(uint64(1))}, market.CodeInvalidArgument},
		{market.Terms{PresaleStartTimeMs: 1}, market.CodeInvalidArgument},
		{market.Terms{RoyaltyPayees: payees{{Account: absentAccount, Bps: 10_000}}}, market.CodeUnknownRecipient},
		{market.Terms{Authority: new(uint64(math.MaxUint64))}, market.CodeUnknownRecipient},
		{market.Terms{Set: new(uint64(3))}, market.CodeNotCreator},
	} {
		l.requireOutcome(test.expected, seller, makeTermsCreation(termsDrop+1, test.terms))
	}
	l.requireOutcome(market.CodeDropExists, creator, makeTermsCreation(termsDrop, market.Terms{Authority: new(uint64(creator))}))
	l.requireOutcome(market.CodeNotAuthority, creator, makeItemOperation(market.FreezeItem, 0))
}

func TestPayeesDivideTheRoyalty(t *testing.T) {
	payees := []market.RoyaltyPayee{{Account: richBuyer, Bps: 3334}, {Account: authority, Bps: 3333}, {Account: seller, Bps: 3333}}
	// The seller's amounts are after the fee of its listing.
	for price, expected := range map[uint64][3]uint64{1010: {35, 33, 33 + 909 - 1}, 20: {8, 6, 6 - 1}, 150: {8, 6, 6 + 130 - 1}} {
		l := newTermsLedger(t, market.Terms{RoyaltyPayees: payees, MinRoyalty: 20})
		creatorBalance := l.getBalance(creator)
		l.requireOutcome(p.CodeNone, seller, makeItemOperation(market.ListItem, price))
		l.requireOutcome(p.CodeNone, buyer, makeItemOperation(market.BuyItem, price).WithAcceptedTerms())
		actual := [3]uint64{l.getBalance(richBuyer) - 100_000, l.getBalance(authority) - 100_000, l.getBalance(seller) - 100_000}
		require.Equal(t, expected, actual, "price=%d", price)
		require.Equal(t, creatorBalance, l.getBalance(creator))
	}
}

func TestSaleOnlyItemMovesOnlyWithItsRoyalty(t *testing.T) {
	for _, minRoyalty := range []uint64{0, 20} {
		l := newTermsLedger(t, market.Terms{SaleOnly: true, MinRoyalty: minRoyalty, Authority: new(uint64(authority))})
		for sender, kind := range []market.OperationKind{seller: market.ListItem, buyer: market.MakeOffer} {
			order := makeItemOperation(kind, max(minRoyalty, 1)-1).WithAcceptedTerms()
			if order.EndTimeMs = nowMs + 1; kind != 0 {
				l.requireOutcome(market.CodeUnderMinRoyalty, uint64(sender), order)
			}
		}
		l.requireOutcome(market.CodeUnderMinRoyalty, seller, market.Operation{Kind: market.CreateAuction, Drop: termsDrop, EndTimeMs: nowMs + 1})
		l.requireOutcome(market.CodeSaleOnly, seller, makeItemOperation(market.TransferItem, buyer))
		l.sponsor = &p.Sponsorship{Account: buyer}
		l.requireOutcome(market.CodeSaleOnly, seller, makeItemOperation(market.TransferItem, buyer))
		l.sponsor = &p.Sponsorship{Account: authority}
		l.requireOutcome(market.CodeNotAuthority, seller, makeItemOperation(market.ForceTransfer, buyer))
		l.requireOutcome(p.CodeNone, seller, makeItemOperation(market.TransferItem, buyer))
		l.sponsor = &p.Sponsorship{Account: creator}
		l.requireOutcome(p.CodeNone, buyer, makeItemOperation(market.TransferItem, creator))
		l.sponsor = nil
		l.requireOutcome(p.CodeNone, creator, makeItemOperation(market.TransferItem, seller))

		creatorBalance := l.getBalance(creator)
		l.requireOutcome(p.CodeNone, seller, makeItemOperation(market.ListItem, 30))
		l.requireOutcome(p.CodeNone, seller, makeItemOperation(market.BuyItem, 30).WithAcceptedTerms())
		require.Equal(t, creatorBalance+max(minRoyalty, 3), l.getBalance(creator), "the royalty of a sale to oneself")
	}
}

func TestPurchaseMustAcceptTermsThatConcernIt(t *testing.T) {
	const refused = market.CodeTermsNotAccepted
	for _, test := range []struct {
		terms             market.Terms
		firstSale, resale p.Code
	}{
		{market.Terms{Set: new(uint64(0))}, p.CodeNone, p.CodeNone},
		{market.Terms{RoyaltyPayees: []market.RoyaltyPayee{{Bps: p.MaxBps}}}, p.CodeNone, refused},
		{market.Terms{SaleOnly: true}, refused, refused},
		{market.Terms{MinRoyalty: 1}, refused, refused},
		{market.Terms{Authority: new(uint64(0))}, refused, refused},
	} {
		l := newTermsLedger(t, test.terms)
		raffle := makeTermsCreation(termsDrop+1, test.terms)
		raffle.Kind, raffle.EndTimeMs = market.CreateRaffle, nowMs+1
		l.requireOutcome(p.CodeNone, creator, raffle)
		for _, kind := range []market.OperationKind{market.PauseDrop, market.ResumeDrop} {
			l.requireOutcome(p.CodeNone, creator, makeItemOperation(kind, 0))
		}
		for _, purchase := range []market.Operation{{Kind: market.BuyDrop, Drop: termsDrop}, {Kind: market.EnterRaffle, Drop: termsDrop + 1, MaxPrice: 10}} {
			l.requireOutcome(test.firstSale, buyer, purchase)
			l.requireOutcome(p.CodeNone, buyer, purchase.WithAcceptedTerms())
		}
		l.requireOutcome(p.CodeNone, seller, makeItemOperation(market.ListItem, 5))
		l.requireOutcome(test.resale, buyer, makeItemOperation(market.BuyItem, 5))
	}
}

// The decoder is that of rules version 5, whose clients reject trailing bytes.
func TestOlderClientsDecodeADropWithTerms(t *testing.T) {
	l := newTermsLedger(t, market.Terms{SaleOnly: true})
	var drop market.Drop
	require.NoError(t, wire.Decode(l.Values[market.MakeDropKey(termsDrop)], wire.Func(func(c *wire.Codec) {
		for _, field := range []*uint64{&drop.Creator, &drop.Supply, &drop.Price, &drop.Limit, &drop.RoyaltyBps, &drop.StartTimeMs} {
			wire.Uint(c, field)
		}
		c.Bytes(&drop.Metadata, market.MaxMetadataBytes)
		wire.Uint(c, &drop.Status)
		drop.Cosigner.Code(c)
		wire.Uint(c, &drop.EndTimeMs)
		drop.Draw.Code(c)
	})))
	require.Equal(t, market.Drop{Supply: 9, Price: 10, RoyaltyBps: 1000}.Encode(), drop.Encode())
	require.False(t, drop.IsRaffle() || drop.Draw.IsDrawn())
}

func TestPurchaseOfADropDeclaresNoTerms(t *testing.T) {
	for _, operation := range []market.Operation{{Kind: market.BuyDrop, Drop: openDrop}, {Kind: market.BuyDrop, Drop: openDrop, AcceptTerms: true}} {
		var keys []state.Key
		for _, input := range makeTransaction(buyer, operation).GetInputs() {
			keys = append(keys, input.Key)
		}
		require.Equal(t, []state.Key{accountKey(buyer), market.MakeDropKey(openDrop), market.MakeMintedKey(openDrop), market.MakePurchasesKey(buyer, openDrop)}, keys)
	}
}

func TestAuthorityFreezesAndReturnsAnItem(t *testing.T) {
	l := newTermsLedger(t, market.Terms{Authority: new(uint64(authority))})
	l.requireOutcome(p.CodeNone, seller, makeItemOperation(market.ListItem, 5))
	l.requireOutcome(market.CodeNotAuthority, creator, makeItemOperation(market.FreezeItem, 0))
	l.requireOutcome(market.CodeUnknownItem, authority, market.Operation{Kind: market.FreezeItem, Drop: termsDrop, Serial: 1})
	l.requireOutcome(p.CodeNone, authority, makeItemOperation(market.FreezeItem, 0))
	for _, kind := range []market.OperationKind{market.TransferItem, market.ListItem, market.BurnItem, market.BuyItem} {
		l.requireOutcome(market.CodeItemFrozen, seller, makeItemOperation(kind, buyer).WithAcceptedTerms())
	}
	l.requireOutcome(p.CodeNone, authority, makeItemOperation(market.UnfreezeItem, 0))
	require.Equal(t, market.Item{Owner: seller}, l.getItem())

	// A thief's auction does not protect the item, and its bidder gets the bid back.
	l.requireOutcome(p.CodeNone, seller, market.Operation{Kind: market.CreateAuction, Drop: termsDrop, EndTimeMs: nowMs + 1})
	l.requireOutcome(p.CodeNone, richBuyer, makeItemOperation(market.PlaceBid, 50).WithAcceptedTerms())
	l.requireOutcome(market.CodeNotFrozen, authority, makeItemOperation(market.UnfreezeItem, 0))
	l.requireOutcome(market.CodeUnknownRecipient, authority, makeItemOperation(market.ForceTransfer, absentAccount))
	l.requireOutcome(p.CodeNone, authority, makeItemOperation(market.ForceTransfer, buyer))
	l.requireOutcome(p.CodeNone, creator, makeItemOperation(market.SettleAuction, 0))
	require.Equal(t, market.Item{Owner: buyer}, l.getItem())
	require.Equal(t, uint64(100_000-1), l.getBalance(richBuyer))
}

func TestPresalePrecedesThePublicSale(t *testing.T) {
	const drop = termsDrop + 1
	l, creation := newTermsLedger(t, market.Terms{}), makeTermsCreation(drop, market.Terms{PresalePrice: new(uint64(4)), PresaleStartTimeMs: nowMs + 1})
	creation.StartTimeMs, creation.Limit = nowMs+2, 2
	presale, publicSale := market.Operation{Kind: market.BuyPresale, Drop: drop, MaxPrice: 4}, market.Operation{Kind: market.BuyDrop, Drop: drop}
	l.requireOutcome(market.CodeNoPresale, buyer, makeItemOperation(market.BuyPresale, 10))
	l.requireOutcome(p.CodeNone, creator, creation)
	l.requireOutcome(market.CodeNotCreator, buyer, market.Operation{Kind: market.AllowBuyer, Drop: drop, To: buyer})
	for _, account := range []uint64{buyer, seller} {
		l.requireOutcome(p.CodeNone, creator, market.Operation{Kind: market.AllowBuyer, Drop: drop, To: account})
	}
	l.requireOutcome(p.CodeNone, creator, market.Operation{Kind: market.DisallowBuyer, Drop: drop, To: seller})
	l.requireOutcome(market.CodeNotStarted, buyer, presale)
	l.TimeMs++
	l.requireOutcome(market.CodeNotAllowed, seller, presale)
	l.requireOutcome(market.CodeNotStarted, buyer, publicSale)
	l.requireOutcome(market.CodeOverMaxPrice, buyer, market.Operation{Kind: market.BuyPresale, Drop: drop, MaxPrice: 3})
	balance := l.getBalance(buyer)
	l.requireOutcome(p.CodeNone, buyer, presale)
	l.TimeMs++
	l.requireOutcome(market.CodePresaleEnded, buyer, presale)
	l.requireOutcome(p.CodeNone, buyer, publicSale)
	l.requireOutcome(market.CodeOverLimit, buyer, publicSale)
	require.Equal(t, balance-4-10-4, l.getBalance(buyer), "both prices and four fees")
}

func TestFullSetFitsItsRecord(t *testing.T) {
	l, terms := newTermsLedger(t, market.Terms{}), market.Terms{Set: new(uint64(0))}
	expected := market.Set{Creator: seller}
	for index := range uint64(market.MaxSetDrops) {
		l.requireOutcome(p.CodeNone, seller, makeTermsCreation(math.MaxUint64-index, terms))
		expected.Drops = append(expected.Drops, math.MaxUint64-index)
	}
	l.requireOutcome(market.CodeSetFull, seller, makeTermsCreation(termsDrop+1, terms))
	set, err := market.DecodeSet(l.Values[market.MakeSetKey(0)])
	require.NoError(t, err)
	require.Equal(t, expected, set)
}

func TestHeldFundsCanAlwaysBeReleased(t *testing.T) {
	l := newTermsLedger(t, market.Terms{})
	makeHold := func(kind market.OperationKind, to, amount uint64, reference string) market.Operation {
		return market.Operation{Kind: kind, Owner: buyer, To: to, Amount: amount, Reference: reference}
	}
	l.Parameters.Issuer = p.MakeOptionalAccount(authority)
	l.requireOutcome(market.CodeHoldsDisabled, authority, makeHold(market.HoldFunds, 0, 70, "a"))
	l.Parameters.IssuerMayHold = true
	l.requireOutcome(market.CodeNotIssuer, creator, makeHold(market.HoldFunds, 0, 70, "a"))
	l.requireOutcome(market.CodeInsufficientFunds, authority, makeHold(market.HoldFunds, 0, 100_001, "a"))
	l.requireOutcome(p.CodeNone, authority, makeHold(market.HoldFunds, 0, 70, "a"))
	l.requireOutcome(market.CodeReferenceUsed, authority, makeHold(market.HoldFunds, 0, 70, "a"))
	l.requireOutcome(market.CodeNotIssuer, buyer, makeHold(market.ReleaseFunds, buyer, 70, "b"))
	l.requireOutcome(market.CodeOverHeldAmount, authority, makeHold(market.ReleaseFunds, richBuyer, 71, "b"))
	l.requireOutcome(p.CodeNone, authority, makeHold(market.ReleaseFunds, richBuyer, 30, "b"))
	l.Parameters.Money = p.Money{}
	l.requireOutcome(market.CodeHoldsDisabled, authority, makeHold(market.ReleaseFunds, richBuyer, 40, "c"))
	l.requireOutcome(p.CodeNone, seller, makeHold(market.ReleaseFunds, buyer, 40, "b"))
	held := contract.GetCounter(l.Values[market.MakeHeldFundsKey(buyer)])
	require.Equal(t, []uint64{100_000 - 31, 100_000 + 30, 0}, []uint64{l.getBalance(buyer), l.getBalance(richBuyer), held})
}

func TestRecoveryReplacesOnlyTheLostKey(t *testing.T) {
	newKey, limited := paperKey, contract.LimitedKey{Key: genesisKey, Permissions: 2, DailyLimit: 5}
	recoveryKey := p.MakeAccountKey(eddsa.NewPrivateKey([32]byte{3}).Public())
	l := newKeyLedger(t)
	l.Values[accountKey(buyer)] = contract.Account{Balance: 100, PublicKey: contract.NoPrimaryKey}.Encode()
	keyring := contract.Keyring{
		Keys: []p.AccountKey{phoneKey, laptopKey}, Threshold: 2, LimitedKeys: []contract.LimitedKey{limited},
		RecoveryKey: recoveryKey, RecoveryDelayMs: 10,
	}
	l.Values[contract.MakeKeyringKey(buyer)] = keyring.Encode()
	replaceKey := func(lostKey, key p.AccountKey) market.Operation {
		return market.Operation{Kind: market.FinishRecovery, HasLostKey: true, LostKey: lostKey, Key: key}
	}
	l.requireCode(recoveryKey, market.Operation{Kind: market.StartRecovery}, p.CodeNone)
	l.requireCode(recoveryKey, replaceKey(phoneKey, newKey), p.CodeRecoveryNotDue)
	l.TimeMs += 10
	l.requireCode(recoveryKey, replaceKey(limited.Key, newKey), market.CodeUnknownKey)
	l.requireCode(recoveryKey, replaceKey(phoneKey, laptopKey), market.CodeKeyExists)
	l.requireCode(recoveryKey, replaceKey(phoneKey, newKey), p.CodeNone)
	keyring.Keys[0] = newKey
	require.Equal(t, keyring.Encode(), l.Values[contract.MakeKeyringKey(buyer)])
	l.requireCode(recoveryKey, replaceKey(laptopKey, phoneKey), p.CodeRecoveryNotDue)
	l.requireCode(newKey, emptyTransfer, p.CodeTooFewSignatures)
}
