package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/testing/ledgertest"
)

const keyedTransfer = repeatedTransfer + " --idempotency-key order-1"

func TestIdempotencyKeyReportsTheFirstOutcomeOnAnyMachineAtAnyTime(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	output, err := f.executeWallet(t.Context(), keyedTransfer+" --receipt r.json")
	require.NoError(t, err)
	f.runWallet(keyedTransfer+" --receipt r.json", false, findTransactionID(output)+" earlier_run=true")
	f.sealTransfer(1, 100*client.NonceRetention)
	f.runWallet("rotate-key --dev-account 1 --new-key a.key", false, "ok")
	t.Setenv("XDG_CONFIG_HOME", "relative, and so unusable")
	f.runWallet(keyedTransfer, false, findTransactionID(output)+" earlier_run=true")
	f.requireBalance(2, 1_000_005)
}

func TestIdempotencyKeyNamesOneOperationOfOneAccount(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	f.runWallet(keyedTransfer, false, "ok")
	f.runWallet("transfer --dev-account 1 --to 2 --amount 6 --idempotency-key order-1", true, `belongs to another operation`)
	f.runWallet("transfer --dev-account 3 --to 2 --amount 6 --idempotency-key order-1", false, "ok")
	for _, key := range []string{"7", "007", "7.0", "+7"} {
		f.runWallet(repeatedTransfer+" --idempotency-key "+key, false, "ok")
	}
	f.requireBalance(2, 1_000_031)
	f.runWallet("revoke --dev-account 1 --idempotency-key order-2", false, "ok")
	f.runWallet(repeatedTransfer+" --idempotency-key order-2", true, `"op":"revoke"`)
}

func TestIdempotencyKeyKeepsAFailure(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	const excessive = "transfer --dev-account 1 --to 2 --amount 1500000 --idempotency-key order-1"
	f.runWallet(excessive, true, "insufficient_funds")
	f.runWallet("transfer --dev-account 3 --to 1 --amount 900000", false, "ok")
	f.runWallet(excessive, true, "earlier_run=true")
	f.requireBalance(2, 1_000_000)
}

func TestRevocationOfAUsedIdempotencyKeyIsLate(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	f.runWallet(keyedTransfer, false, "ok")
	_, err := f.executeWallet(t.Context(), "revoke --dev-account 1 --idempotency-key order-1")
	require.ErrorContains(t, err, "the revocation came too late")
	require.NotContains(t, err.Error(), "Choose another")
}

func TestInvalidIdempotencyKeySendsNothing(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	for key, expected := range map[string]string{
		"": "expected a value", "\xff": "valid UTF-8", strings.Repeat("k", 256): "256 bytes", "a --nonce 7": "none of the others",
	} {
		f.runWallet(repeatedTransfer+" --idempotency-key="+key, true, expected)
	}
	require.Empty(t, f.ledger.CountCopies())
}

func TestIdempotencyKeyCoversCreationsAndDrafts(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	const creation = "create-account --dev-account 1 --new-key a.key --idempotency-key "
	for range 2 {
		f.runWallet(creation+"first", false, "new_account=1000")
	}
	f.runWallet(creation+"second", true, "already belongs to account 1000")

	f.runWallet(keyedTransfer+" --draft d.json", false, "")
	f.runWallet("sign-draft d.json --dev-account 1 --yes", false, "")
	f.runWallet("submit-draft d.json", false, "ok: atomic")
	f.runWallet(keyedTransfer, false, "earlier_run=true")
	f.requireBalance(2, 1_000_005)
}

func TestIdempotencyKeyPaysOnceAlthoughTheHistoryOmitsIt(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{}).omitHistories()
	f.runWallet(keyedTransfer, false, "ok")
	f.runWallet(keyedTransfer, true, "its transaction is unavailable")
	f.requireBalance(2, 1_000_005)
}
