package market_test

import (
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/market"
	p "github.com/remint/remint/internal/protocol"
)

func executeUnderRules(t *testing.T, rules p.RulesVersion, transaction *contract.DeclaredTransaction) p.Code {
	ledger := newLedger(t)
	ledger.Parameters.RulesVersion = rules
	outcome, _ := ledger.ExecuteTransaction(transaction)
	return outcome.Reason
}

func TestLaterEncodingIsMalformedBeforeAnyOtherCode(t *testing.T) {
	for _, code := range []p.Code{p.CodeNone, p.CodeBadSignature, p.CodeWrongChain} {
		transaction := makeTransaction(buyer, market.Operation{Kind: market.BuyDrop, Drop: openDrop, HasMaxPrice: true, MaxPrice: 99, HasCreator: true, Creator: creator})
		transaction.Code = code
		if first, second := executeUnderRules(t, p.Rules1, transaction), executeUnderRules(t, p.Rules2, transaction); first != p.CodeMalformed || second != code {
			t.Errorf("codes %q and %q under rules 1 and 2, expected malformed and %q", first, second, code)
		}
	}
}

// listSmallOrderKeys returns the points of small order, and the non-canonical y=p and y=p+1, with both signs.
func listSmallOrderKeys() (keys []eddsa.PublicKey) {
	for _, point := range curve.EIGHT_TORSION {
		keys = append(keys, eddsa.PublicKey(*new(curve.CompressedEdwardsY).SetEdwardsPoint(point)))
	}
	for _, lowByte := range []byte{0xed, 0xee} {
		keys = append(keys, eddsa.PublicKey(append([]byte{lowByte}, slices.Repeat([]byte{0xff}, 31)...)))
	}
	for _, key := range keys {
		key[31] ^= 0x80
		keys = append(keys, key)
	}
	return keys
}

func TestKeyForWhichAnybodyCanSignIsRejectedFromRules2(t *testing.T) {
	for _, key := range listSmallOrderKeys() {
		if !eddsa.Verify(key, []byte("any message"), eddsa.Signature{1}) {
			t.Fatalf("key %s rejects the constant signature, expected a key of small order", key)
		}
		for _, kind := range []market.OperationKind{market.CreateAccount, market.RotateKey} {
			operation := market.Operation{Kind: kind, PublicKey: key}
			checkExecution(t, buyer, operation, p.Outcome{Reason: market.CodeInvalidArgument}, nil)
			if code := executeUnderRules(t, p.Rules1, makeTransaction(buyer, operation)); code != p.CodeNone {
				t.Errorf("%s with key %s has code=%q under rules 1, expected none", kind, key, code)
			}
		}
	}
}

func TestFormatsShareNoncesAcrossActivation(t *testing.T) {
	ledger := newLedger(t)
	for _, step := range []struct {
		rules      p.RulesVersion
		nonce      uint64
		isExpiring bool
		expected   p.Code
	}{
		{p.Rules1, 1, false, p.CodeNone},
		{p.Rules1, 1000, true, p.CodeMalformed},
		{p.Rules2, 1, false, p.CodeNonceUsed},
		{p.Rules2, 1, true, p.CodeNonceUsed},
		{p.Rules2, 1000, true, p.CodeNone},
		{p.Rules2, 1000, true, p.CodeNonceUsed},
		{p.Rules2, 1001, false, p.CodeNone},
		{p.Rules2, 1000, false, p.CodeNonceUsed},
	} {
		transaction := makeTransaction(buyer, market.Operation{Kind: market.Transfer})
		ledger.Parameters.RulesVersion, transaction.Nonce, transaction.HasExpiringNonce = step.rules, step.nonce, step.isExpiring
		if outcome, _ := ledger.ExecuteTransaction(contract.DeclareTransaction(market.Application{}, transaction.CheckedTransaction)); outcome.Reason != step.expected {
			t.Errorf("step %+v has code=%q", step, outcome.Reason)
		}
	}
}

func TestRaffleCannotBePausedFromRules4(t *testing.T) {
	const raffle = 77
	ledger, nonce := newLedger(t), uint64(0)
	requireCode := func(expected p.Code, rules p.RulesVersion, operation market.Operation) {
		t.Helper()
		nonce++
		transaction := makeTransaction(creator, operation)
		ledger.Parameters.RulesVersion, transaction.Nonce = rules, nonce
		outcome, _ := ledger.ExecuteTransaction(transaction)
		require.Equal(t, market.GetCodeName(expected), market.GetCodeName(outcome.Reason), operation.Kind)
	}
	creation := market.Operation{Kind: market.CreateRaffle, Drop: raffle, Supply: 1, EndTimeMs: ledger.TimeMs + 1000}
	pause := market.Operation{Kind: market.PauseDrop, Drop: raffle}
	entry := market.Operation{Kind: market.EnterRaffle, Drop: raffle}
	requireCode(p.CodeNone, p.Rules3, creation)
	requireCode(p.CodeNone, p.Rules3, pause)
	requireCode(market.CodeDropPaused, p.Rules4, entry)
	requireCode(p.CodeNone, p.Rules4, market.Operation{Kind: market.ResumeDrop, Drop: raffle})
	requireCode(market.CodeWrongDropKind, p.Rules4, pause)
	requireCode(p.CodeNone, p.Rules4, entry)
	requireCode(p.CodeNone, p.Rules4, market.Operation{Kind: market.PauseDrop, Drop: openDrop})
	requireCode(p.CodeNone, p.Rules4, market.Operation{Kind: market.EndDrop, Drop: raffle})
}
