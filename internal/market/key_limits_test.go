package market_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/passkey"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/market"
	p "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

func TestRecoveryKeyChangesAfterItsDelay(t *testing.T) {
	const delayMs = 5000
	start := market.Operation{Kind: market.StartRecovery}
	finish := market.Operation{Kind: market.FinishRecovery, Key: phoneKey}
	original := market.Operation{Kind: market.SetRecovery, Key: paperKey, DelayMs: delayMs}
	l := newKeyLedger(t)
	l.requireCode(genesisKey, original, p.CodeNone)
	l.requireCode(genesisKey, market.Operation{Kind: market.RemoveKey, Key: paperKey}, p.CodeNone)
	l.requireCode(genesisKey, original, p.CodeNone)
	l.TimeMs += delayMs
	l.requireCode(paperKey, start, p.CodeNone)

	// The replaced key loses even if it starts a recovery in the block of the request.
	l.requireCode(genesisKey, market.Operation{Kind: market.SetRecovery, Key: laptopKey, DelayMs: 1}, p.CodeNone)
	l.requireCode(paperKey, start, p.CodeNone)
	l.TimeMs += delayMs - 1
	l.requireCode(laptopKey, start, p.CodeWrongKey)
	l.TimeMs++
	l.requireCode(paperKey, finish, p.CodeWrongKey)
	l.requireCode(laptopKey, finish, p.CodeRecoveryNotDue)
	l.requireCode(laptopKey, start, p.CodeNone)
	l.TimeMs++
	l.requireCode(laptopKey, finish, p.CodeNone)
}

func TestDailyLimitRenewsUntilTheKeyExpires(t *testing.T) {
	const dayMs = 86_400_000
	l := newKeyLedger(t)
	limits := market.KeyLimits{Kinds: market.OperationKinds{market.Transfer}, DailyLimit: 10}
	limits.EndTimeMs = l.TimeMs + 2*dayMs
	l.requireCode(genesisKey, limits.MakeOperation(laptopKey), p.CodeNone)
	for range 2 {
		failing := market.Operation{Kind: market.Transfer, To: absentAccount, Amount: 9}
		l.requireCode(laptopKey, failing, market.CodeUnknownRecipient)
		l.requireCode(laptopKey, market.Operation{Kind: market.Transfer, Amount: 8}, p.CodeNone)
		l.requireCode(laptopKey, emptyTransfer, p.CodeOverKeyLimit)
		l.TimeMs += dayMs
	}
	l.requireCode(laptopKey, emptyTransfer, p.CodeKeyExpired)
}

func TestLargestKeyringFitsAHostCall(t *testing.T) {
	const maxInteger = 1<<64 - 1
	keyring := contract.Keyring{
		Keys: make([]p.AccountKey, contract.MaxKeyringKeys), Threshold: p.MaxPartyKeys, RecoveryDelayMs: maxInteger,
		RecoveryChange: &contract.RecoveryChange{DelayMs: maxInteger},
	}
	for range contract.MaxKeyringKeys {
		limited := contract.LimitedKey{Permissions: maxInteger, DailyLimit: maxInteger, EndTimeMs: maxInteger}
		keyring.LimitedKeys = append(keyring.LimitedKeys, limited)
	}
	require.LessOrEqual(t, len(keyring.Encode()), p.MaxStateValueBytes-contract.CounterBytes)
}

func FuzzAtomicTransactionIsCanonical(f *testing.F) {
	f.Add(wire.Encode(&p.Transaction{Sponsor: new(p.Sponsorship), Atomic: &p.Atomic{
		Parties: []p.Party{
			{Signatures: []p.KeySignature{{Key: laptopKey}}},
			{Account: 1, Signatures: []p.KeySignature{{Key: phoneKey}, {Key: paperKey}}},
		},
		Steps: []p.Step{{Payload: emptyTransfer.Encode()}, {PartyIndex: 1, Payload: emptyTransfer.Encode()}},
	}}))
	f.Fuzz(func(t *testing.T, raw []byte) {
		checked := contract.CheckTransactions(market.Application{}, p.ChainID{}, []p.RawTransaction{raw})[0]
		if checked.Code == p.CodeMalformed {
			return
		}
		require.Equal(t, raw, wire.Encode(&checked.Transaction))
		require.Equal(t, p.RawTransaction(raw).CountOperations(), checked.CountOperations())
	})
}

func FuzzAtomicResultIsCanonical(f *testing.F) {
	f.Add(wire.Encode(&contract.AtomicResult{Allocated: []uint64{0, 300}}))
	f.Fuzz(func(t *testing.T, value []byte) {
		result, err := contract.DecodeAtomicResult(value)
		if err == nil {
			require.Equal(t, value, wire.Encode(&result))
		}
	})
}

func TestThresholdOfSeveralPasskeysNeedsTheirSignatures(t *testing.T) {
	tabletKey := p.AccountKey(passkey.NewSoftwareAuthenticator([32]byte{1}).Public())
	for rules, expected := range map[p.RulesVersion]p.Code{p.Rules4: p.CodeNone, p.Rules5: market.CodeTooFewKeys} {
		l := newKeyLedger(t)
		l.Parameters.RulesVersion = rules
		for _, key := range []p.AccountKey{phoneKey, tabletKey} {
			l.requireCode(genesisKey, market.Operation{Kind: market.AddKey, Key: key}, p.CodeNone)
		}
		l.requireCode(genesisKey, market.Operation{Kind: market.SetThreshold, Threshold: 3}, expected)
		if expected != p.CodeNone {
			l.requireCode(genesisKey, market.Operation{Kind: market.SetThreshold, Threshold: 2}, p.CodeNone)
		}
	}
}
