package market_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	p "github.com/remint/remint/internal/protocol"
)

const keyLifetimeMs = 1000

// listingLedger is a keyLedger whose account owns the item of its operations, which is from the genesis.
type listingLedger struct{ *keyLedger }

func newListingLedger(t *testing.T, rules p.RulesVersion) listingLedger {
	l := listingLedger{newKeyLedger(t)}
	l.account, l.Parameters.RulesVersion = seller, rules
	delete(l.Values, contract.MakeActivationKey())
	return l
}

func (l listingLedger) addLimitedKey(key p.AccountKey, kind market.OperationKind) {
	limits := market.KeyLimits{Kinds: market.OperationKinds{kind}, DailyLimit: contract.NoDailyLimit, EndTimeMs: l.TimeMs + keyLifetimeMs}
	l.requireCode(genesisKey, limits.MakeOperation(key), p.CodeNone)
}

func (l listingLedger) removeKey(key p.AccountKey) {
	l.requireCode(genesisKey, market.Operation{Kind: market.RemoveKey, Key: key}, p.CodeNone)
}

func (l listingLedger) listItem(signer p.AccountKey) {
	l.requireCode(signer, market.Operation{Kind: market.ListItem, Serial: seller, Price: 1}, p.CodeNone)
}

// requireListed requires that a read and a purchase agree on isListed. The purchase fails in both cases.
func (l listingLedger) requireListed(isListed bool) {
	l.t.Helper()
	account := l.account
	l.account = buyer
	expected := map[bool]p.Code{true: market.CodeOverMaxPrice, false: market.CodeNotListed}[isListed]
	l.requireCode(genesisKey, market.Operation{Kind: market.BuyItem, Serial: seller}, expected)
	l.account = account
	key := market.MakeItemKey(0, seller)
	item, err := market.ReadItemState(func(key state.Key) []byte { return l.Values[key] }, key, l.Values[key])
	require.NoError(l.t, err)
	require.Equal(l.t, isListed, item.ApplyTime(l.TimeMs).Listed)
}

// keyEndings holds the ways in which laptopKey, a limited key, ends.
var keyEndings = map[string]func(listingLedger){
	"removal":    func(l listingLedger) { l.removeKey(laptopKey) },
	"expiry":     func(l listingLedger) { l.TimeMs += keyLifetimeMs },
	"new limits": func(l listingLedger) { l.addLimitedKey(laptopKey, market.ListItem) },
	"recovery": func(l listingLedger) {
		l.requireCode(genesisKey, market.Operation{Kind: market.SetRecovery, Key: paperKey, DelayMs: 1}, p.CodeNone)
		l.requireCode(paperKey, market.Operation{Kind: market.StartRecovery}, p.CodeNone)
		l.TimeMs++
		l.requireCode(paperKey, market.Operation{Kind: market.FinishRecovery, Key: phoneKey}, p.CodeNone)
	},
}

func TestListingEndsWithItsLimitedKey(t *testing.T) {
	for name, endKey := range keyEndings {
		for _, test := range []struct {
			name                               string
			keyRules, listingRules, finalRules p.RulesVersion
			signers                            []p.AccountKey
			isListed                           bool
		}{
			{"limited key", p.Rules6, p.Rules6, p.Rules6, []p.AccountKey{laptopKey}, false},
			{"repriced by the limited key", p.Rules6, p.Rules6, p.Rules6, []p.AccountKey{genesisKey, laptopKey}, false},
			{"repriced by the owner", p.Rules6, p.Rules6, p.Rules6, []p.AccountKey{laptopKey, genesisKey}, true},
			{"old key", p.Rules5, p.Rules6, p.Rules6, []p.AccountKey{laptopKey}, false},
			{"owner beside an old key", p.Rules5, p.Rules6, p.Rules6, []p.AccountKey{genesisKey}, true},
			{"old listing", p.Rules5, p.Rules5, p.Rules6, []p.AccountKey{laptopKey}, false},
			{"old listing that the key could have made", p.Rules5, p.Rules5, p.Rules6, []p.AccountKey{genesisKey}, false},
			{"earlier rules", p.Rules5, p.Rules5, p.Rules5, []p.AccountKey{laptopKey}, true},
		} {
			t.Run(name+"/"+test.name, func(t *testing.T) {
				l := newListingLedger(t, test.keyRules)
				l.addLimitedKey(laptopKey, market.ListItem)
				l.Parameters.RulesVersion = test.listingRules
				for _, signer := range test.signers {
					l.listItem(signer)
				}
				l.Parameters.RulesVersion = test.finalRules
				l.requireListed(true)
				endKey(l)
				l.requireListed(test.isListed)
			})
		}
	}
}

func TestKeyThatIsAddedAgainRevivesNoListing(t *testing.T) {
	for _, name := range []string{"removal", "expiry", "new limits"} {
		for _, rules := range []p.RulesVersion{p.Rules5, p.Rules6} {
			l := newListingLedger(t, rules)
			l.addLimitedKey(laptopKey, market.ListItem)
			l.listItem(laptopKey)
			l.Parameters.RulesVersion = p.Rules6
			keyEndings[name](l)
			l.addLimitedKey(laptopKey, market.ListItem)
			l.requireListed(false)
			l.listItem(laptopKey)
			l.requireListed(true)
		}
	}
}

func TestListingOutlivesOtherKeys(t *testing.T) {
	l := newListingLedger(t, p.Rules5)
	l.addLimitedKey(paperKey, market.Transfer)
	l.listItem(genesisKey)
	l.Parameters.RulesVersion = p.Rules6
	l.addLimitedKey(laptopKey, market.ListItem)
	l.removeKey(paperKey)
	l.removeKey(laptopKey)
	l.requireListed(true)

	l.addLimitedKey(laptopKey, market.ListItem)
	l.addLimitedKey(paperKey, market.ListItem)
	l.listItem(laptopKey)
	l.removeKey(paperKey)
	l.requireCode(genesisKey, market.Operation{Kind: market.RotateKey, PublicKey: paperKey.GetEd25519()}, p.CodeNone)
	l.TimeMs += keyLifetimeMs - 1
	l.requireListed(true)
}

func TestGrantOfAnEarlierOwnerDoesNotEndAListing(t *testing.T) {
	l := newListingLedger(t, p.Rules6)
	l.addLimitedKey(laptopKey, market.ListItem)
	l.listItem(laptopKey)
	l.removeKey(laptopKey)
	l.requireCode(genesisKey, market.Operation{Kind: market.TransferItem, Serial: seller, To: buyer}, p.CodeNone)
	l.account = buyer
	l.listItem(genesisKey)
	l.addLimitedKey(laptopKey, market.ListItem)
	l.removeKey(laptopKey)
	l.requireListed(true)
}

// The state does not show which key made such a listing, nor that the key existed.
func TestListingOfAKeyThatEarlierRulesRemovedLastsUntilItIsCanceled(t *testing.T) {
	l := newListingLedger(t, p.Rules5)
	l.addLimitedKey(laptopKey, market.ListItem)
	l.listItem(laptopKey)
	l.removeKey(laptopKey)
	l.Parameters.RulesVersion = p.Rules6
	l.requireListed(true)
	l.requireCode(genesisKey, market.Operation{Kind: market.CancelListing, Serial: seller}, p.CodeNone)
	l.requireListed(false)
}
