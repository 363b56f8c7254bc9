package market_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/crypto/passkey"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/market"
	p "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/contracttest"
)

var (
	// genesisKey is the key of every account of newLedger.
	genesisKey p.AccountKey
	phoneKey   = p.AccountKey(passkey.NewSoftwareAuthenticator([32]byte{}).Public())
	laptopKey  = p.MakeAccountKey(eddsa.NewPrivateKey([32]byte{1}).Public())
	paperKey   = p.MakeAccountKey(eddsa.NewPrivateKey([32]byte{2}).Public())
)

// keyLedger executes each transaction of account in a chunk of its own.
type keyLedger struct {
	*contracttest.Ledger
	t              *testing.T
	account, nonce uint64
	sponsor        *p.Sponsorship
}

func newKeyLedger(t *testing.T) *keyLedger {
	return &keyLedger{Ledger: newLedger(t), t: t, account: buyer}
}

func (l *keyLedger) requireCode(signer p.AccountKey, operation market.Operation, expected p.Code) {
	l.t.Helper()
	l.nonce++
	transaction := p.Transaction{Account: l.account, Nonce: l.nonce, ExpiryMs: math.MaxUint64, Payload: operation.Encode(), Sponsor: l.sponsor}
	transaction.SetSenderKey(signer)
	l.StartChunk()
	outcome, _ := l.ExecuteTransaction(contract.DeclareTransaction(market.Application{}, p.CheckedTransaction{Transaction: transaction}))
	require.Equal(l.t, market.GetCodeName(expected), market.GetCodeName(outcome.Reason), "%s", operation.Kind)
}

func (l *keyLedger) getBalance(account uint64) uint64 {
	return contract.GetCounter(l.Values[accountKey(account)])
}

var emptyTransfer = market.Operation{Kind: market.Transfer}

func TestNoPrimaryKeyIsNoCurvePoint(t *testing.T) {
	require.False(t, contract.NoPrimaryKey.IsSecure() || contract.NoPrimaryKey.HasSmallOrder())
}

func TestSponsorPaysOnlyTheFee(t *testing.T) {
	l := newKeyLedger(t)
	l.account, l.sponsor = emptyAccount, &p.Sponsorship{Account: seller}
	l.requireCode(genesisKey, emptyTransfer, p.CodeNone)
	l.requireCode(genesisKey, market.Operation{Kind: market.Transfer, Amount: 1}, market.CodeInsufficientFunds)
	require.Equal(t, []uint64{0, 98}, []uint64{l.getBalance(emptyAccount), l.getBalance(seller)})
	l.account = buyer
	for sponsor, expected := range map[p.Sponsorship]p.Code{
		{Account: emptyAccount}: p.CodeSponsorCannotPay, {Account: absentAccount}: p.CodeWrongSponsorKey,
		{Account: seller, PublicKey: laptopKey.GetEd25519()}: p.CodeWrongSponsorKey,
	} {
		l.sponsor = &sponsor
		l.requireCode(genesisKey, emptyTransfer, expected)
	}
	l.Parameters.RulesVersion, l.sponsor = p.Rules2, &p.Sponsorship{Account: seller}
	l.requireCode(genesisKey, emptyTransfer, p.CodeMalformed)
}

func TestOnlyItsHolderLinksAKeyToAnAccountWithOtherKeys(t *testing.T) {
	l := newKeyLedger(t)
	opening, link := market.Operation{Kind: market.OpenAccount, Key: phoneKey}, market.Operation{Kind: market.LinkKey, Key: phoneKey}
	l.requireCode(genesisKey, market.Operation{Kind: market.AddKey, Key: phoneKey}, p.CodeNone)
	l.requireCode(genesisKey, link, market.CodeInvalidArgument)
	l.requireCode(genesisKey, opening, p.CodeNone)
	l.requireCode(genesisKey, opening, market.CodeAccountExists)
	require.Equal(t, contract.EncodeCounter(absentAccount), l.Values[market.MakeKeyLinkKey(phoneKey)])
	keys, err := market.DecodeAccountKeys(l.Values[accountKey(absentAccount)],
		l.Values[contract.MakeKeyringKey(absentAccount)], 0)
	require.NoError(t, err)
	require.Equal(t, market.AccountKeys{Keys: []p.AccountKey{phoneKey}}, keys)
	l.requireCode(phoneKey, link, p.CodeNone)
	require.Equal(t, contract.EncodeCounter(buyer), l.Values[market.MakeKeyLinkKey(phoneKey)])
}

func TestRotationReplacesTheKeyThatSigns(t *testing.T) {
	l := newKeyLedger(t)
	l.requireCode(genesisKey, market.Operation{Kind: market.AddKey, Key: laptopKey}, p.CodeNone)
	l.requireCode(genesisKey, market.Operation{Kind: market.RotateKey, PublicKey: laptopKey.GetEd25519()}, market.CodeKeyExists)
	l.requireCode(laptopKey, market.Operation{Kind: market.RotateKey, PublicKey: paperKey.GetEd25519()}, p.CodeNone)
	l.requireCode(laptopKey, emptyTransfer, p.CodeWrongKey)
	l.requireCode(genesisKey, market.Operation{Kind: market.RemoveKey, Key: genesisKey}, market.CodeKeyInUse)
	l.requireCode(paperKey, market.Operation{Kind: market.RemoveKey, Key: genesisKey}, p.CodeNone)
	l.requireCode(genesisKey, emptyTransfer, p.CodeWrongKey)
}

func TestRecoveryKeySpendsOneFeeUntilTheDelayEnds(t *testing.T) {
	const delayMs = 5000
	start, finish := market.Operation{Kind: market.StartRecovery}, market.Operation{Kind: market.FinishRecovery, Key: phoneKey}
	l := newKeyLedger(t)
	l.requireCode(genesisKey, market.Operation{Kind: market.AddKey, Key: laptopKey}, p.CodeNone)
	l.requireCode(genesisKey, market.Operation{Kind: market.SetRecovery, Key: paperKey, DelayMs: delayMs}, p.CodeNone)
	balance := l.getBalance(buyer)
	l.requireCode(genesisKey, start, p.CodeWrongKey)
	l.requireCode(paperKey, finish, p.CodeRecoveryNotDue)
	l.requireCode(paperKey, start, p.CodeNone)
	l.TimeMs += delayMs - 1
	l.requireCode(paperKey, start, p.CodeRecoveryPending)
	l.requireCode(paperKey, finish, p.CodeRecoveryNotDue)
	l.requireCode(paperKey, emptyTransfer, p.CodeWrongKey)
	l.sponsor = &p.Sponsorship{Account: buyer, PublicKey: paperKey.GetEd25519()}
	l.requireCode(genesisKey, emptyTransfer, p.CodeWrongSponsorKey)
	l.sponsor = nil
	require.Equal(t, balance-1, l.getBalance(buyer))

	l.requireCode(laptopKey, market.Operation{Kind: market.CancelRecovery}, p.CodeNone)
	l.TimeMs++
	l.requireCode(paperKey, finish, p.CodeRecoveryNotDue)
	l.requireCode(paperKey, start, p.CodeNone)
	l.TimeMs += delayMs
	l.requireCode(paperKey, finish, p.CodeNone)
	l.requireCode(paperKey, finish, p.CodeRecoveryNotDue)
	for key, expected := range map[p.AccountKey]p.Code{phoneKey: p.CodeNone, genesisKey: p.CodeWrongKey, laptopKey: p.CodeWrongKey} {
		l.requireCode(key, emptyTransfer, expected)
	}
}

func FuzzKeyringIsCanonical(f *testing.F) {
	f.Add(contract.Keyring{Keys: []p.AccountKey{phoneKey}, RecoveryKey: paperKey, RecoveryDelayMs: 1}.Encode())
	limitedKeys := []contract.LimitedKey{{Key: phoneKey}}
	f.Add(contract.Keyring{Threshold: 2, LimitedKeys: limitedKeys, RecoveryChange: &contract.RecoveryChange{}}.Encode())
	f.Fuzz(func(t *testing.T, value []byte) {
		if keyring, err := contract.DecodeKeyring(value); err == nil && len(value) > 0 {
			require.Equal(t, value, keyring.Encode())
		}
	})
}
