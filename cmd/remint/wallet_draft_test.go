package main

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/testing/ledgertest"
	"github.com/remint/remint/internal/tool/wallet"
)

func TestWalletSwapsOnlyWithBothSignatures(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	f.runWallet("create-drop --dev-account 2 --drop 7 --supply 9 --price 10", false, "ok")
	f.runWallet("buy-drop --dev-account 3 --drop 7 --max-price 10", false, "serial=0")
	f.runWallet("transfer-item --dev-account 3 --drop 7 --serial 0 --to 4 --draft d.json", false, "signed=false")
	f.runWallet("transfer --dev-account 4 --to 3 --amount 50 --draft d.json", false, "operation 1: transfer account=4")
	f.runWallet("sign-draft d.json --dev-account 3 --yes", false, "transfer account=4 to=3 amount=50")
	f.runWallet("sign-draft d.json --dev-account 4", true, "nothing was signed")
	f.runWallet("sign-draft d.json --dev-account 5 --yes", true, "no party of the draft")
	f.runWallet("submit-draft d.json", true, "lacks a valid signature")
	f.runWallet("transfer --dev-account 3 --to 4 --amount 1 --draft d.json", true, "is signed already")
	f.runWallet("sign-draft d.json --dev-account 4 --yes", false, "")
	f.runWallet("show-draft d.json --json", false, `{"account":4,"op":"transfer","to":3,"amount":50}`)
	f.runWallet("submit-draft d.json", false, "ok: atomic")
	f.runWallet("revoke-draft d.json --dev-account 3", true, "whether it has executed already")
	f.runWallet("list-item --dev-account 4 --drop 7 --serial 0 --price 1", false, "ok")
}

// The gateway of ledgertest has no proofs of amounts. The storefront guide verifies a cart's receipt with them.
func TestWalletCartReportsOnlyProvenResults(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	f.runWallet("create-drop --dev-account 2 --drop 7 --supply 3 --price 10", false, "ok")
	for _, path := range []string{"a.json", "b.json"} {
		for range 2 {
			f.runWallet("buy-drop --dev-account 3 --drop 7 --max-price 12 --draft "+path, false, "")
		}
		f.runWallet("sign-draft --dev-account 3 --yes "+path, false, "")
	}
	f.runWallet("submit-draft a.json --receipt r.json", false, "ok: atomic")
	f.runWallet("verify r.json", false, "operation 1: buy_drop account=3 drop=7 max_price=12\n")
	f.runWallet("verify r.json --json", false, `"max_price":12}]}`)
	f.runWallet("submit-draft b.json", true, "failed at operation 1 with sold_out")
}

func TestWalletDraftKeepsItsOptionsAndCanBeRevoked(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	const transfer = "transfer --dev-account 3 --to 4 --amount 1"
	f.runWallet(transfer+" --lifetime 1h", true, "need --draft")
	f.runWallet("new-key a.key", false, "")
	f.runWallet(transfer+" --draft a.key", true, "a.key")
	f.runWallet(transfer+" --draft d.json --nonce 77 --sponsor-dev-account 1", false, "sponsor=1")
	f.runWallet(transfer+" --draft d.json", true, "has a sponsor")
	f.runWallet(transfer+" --draft d.json --nonce 78 --sponsor-dev-account 1", true, "has nonce 77")
	f.runWallet(transfer+" --draft d.json --sponsor-dev-account 1", false, "nonce=77")
	f.runWallet("sign-draft d.json --dev-account 3 --yes", false, "")
	f.runWallet("revoke-draft d.json --dev-account 3", false, "ok: revoke")
	f.runWallet("submit-draft d.json", true, "nonce")
}

func TestWalletIgnoresNoOptionOfADraft(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	f.runWallet("transfer --dev-account 3 --to 4 --amount 1 --draft d.json --lifetime 0", true, "positive duration")
	f.runWallet("transfer --dev-account 3 --to 4 --amount 1 --draft d.json --nonce 77", false, "nonce=77")
	f.runWallet("transfer --dev-account 4 --to 3 --amount 1 --draft d.json --nonce 77", true, "only to the first party")
	f.runWallet("transfer --dev-account 4 --to 3 --amount 1 --draft d.json", false, "account=3 nonce=77")
}

func TestWalletLimitsKeys(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	const addition = "add-limited-key --dev-account 3 --new-key a.key --daily-limit 20 --permissions "
	f.runWallet(addition+"add-key", true, `permission "add_key"`)
	f.runWallet(addition+"transfer,buy-drop,sponsor", false, "permissions=sponsor,transfer,buy_drop")
	f.runWallet("transfer --key a.key --to 4 --amount 15", false, "ok")
	f.runWallet("transfer --key a.key --to 4 --amount 15", true, "over_key_limit")
	f.runWallet("add-key --key a.key --new-key b.key", true, "key_not_permitted")
}

func TestWalletSignsWithSeveralKeys(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	f.runWallet("add-key --dev-account 3 --new-key b.key", false, "ok")
	f.runWallet("set-threshold --dev-account 3 --threshold 2", false, "ok")
	const transfer = "transfer --dev-account 3 --to 4 --amount 1"
	f.runWallet(transfer, true, "too_few_signatures")
	key, err := wallet.ReadKeyFile("b.key")
	require.NoError(t, err)
	f.runWallet(transfer+" --draft d.json --signer "+key.PublicKey.String(), false, "")
	f.runWallet("sign-draft d.json --dev-account 3 --yes", false, "")
	f.runWallet("sign-draft d.json --key b.key --yes", false, "signed=true")
	f.runWallet("submit-draft d.json", false, "ok: atomic")
}

func TestDraftExpiresByTheLedgersTime(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	f.ledger.SetClockOffset(time.Hour)
	f.ledger.Seal()
	f.runWallet("transfer --dev-account 3 --to 4 --amount 1 --draft d.json", false, "")
	f.runWallet("sign-draft d.json --dev-account 3 --yes", false, "")
	f.runWallet("submit-draft d.json", false, "ok: atomic")
}

func TestRepeatedDraftCommandWithAKeyPaysOnce(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	const unkeyed = "transfer --dev-account 1 --to 2 --amount 5 --draft d.json"
	const keyed = unkeyed + " --idempotency-key order-1"
	const otherParty = "transfer --dev-account 3 --to 4 --amount 7 --draft d.json"
	f.runWallet(keyed, false, "")
	f.runWallet(keyed, true, "--occurrence 2 to add it again")
	f.runWallet(otherParty, false, "")
	for _, line := range []string{keyed, otherParty} {
		f.runWallet(line, true, "has this operation already")
		f.runWallet(line+" --occurrence 1", false, "")
	}
	f.runWallet(keyed+" --occurrence 3", true, "lacks occurrence 2")
	f.runWallet(keyed+" --occurrence 2", false, "")
	f.runWallet(keyed+" --occurrence 2", false, "")
	f.runWallet(unkeyed, true, "--occurrence 3 to add it again")
	f.runWallet("sign-draft d.json --dev-account 1 --yes", false, "")
	f.runWallet("sign-draft d.json --dev-account 3 --yes", false, "")
	f.runWallet("submit-draft d.json", false, "ok")
	f.requireBalance(2, 1_000_010)
	f.requireBalance(4, 1_000_007)
}

func TestConcurrentCommandsKeepEachOperationAndSignatureOfADraft(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	for _, format := range []string{"transfer --dev-account %d --to 9 --amount 5 --draft d.json", "sign-draft d.json --dev-account %d --yes"} {
		var group sync.WaitGroup
		for account := 1; account <= 4; account++ {
			group.Go(func() {
				_, err := f.executeWallet(t.Context(), fmt.Sprintf(format, account))
				assert.NoError(t, err)
			})
		}
		group.Wait()
	}
	f.runWallet("submit-draft d.json", false, "ok: atomic")
	f.requireBalance(9, 1_000_020)
}

// callbackReader is an empty input that calls itself on each read.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func TestSigningKeepsWhatChangesDuringItsConfirmation(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	signDuring := func(line string) error {
		command := newRootCommand()
		command.SetArgs(strings.Fields("wallet sign-draft d.json --dev-account 3 --genesis genesis.json"))
		command.SetIn(io.MultiReader(callbackReader(func() { f.runWallet(line, false, "") }), strings.NewReader("yes\n")))
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		return command.ExecuteContext(t.Context())
	}
	f.runWallet("transfer --dev-account 3 --to 9 --amount 5 --draft d.json", false, "")
	require.ErrorContains(t, signDuring("transfer --dev-account 4 --to 9 --amount 7 --draft d.json"), "nothing was signed")
	require.NoError(t, signDuring("sign-draft d.json --dev-account 4 --yes"))
	f.runWallet("submit-draft d.json", false, "ok: atomic")
	f.requireBalance(9, 1_000_012)
}
