package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/ledgertest"
	"github.com/remint/remint/internal/tool/wallet"
)

const repeatedTransfer = "transfer --dev-account 1 --to 2 --amount 5"

const earlierPaymentCode = 3

func (f walletFixture) openClient() *client.Client {
	ledger, err := client.New(f.ledger.GenesisFile, client.Config{Gateways: []string{f.gatewayURL}})
	require.NoError(f, err)
	f.Cleanup(ledger.Close)
	return ledger
}

func (f walletFixture) requireBalance(account, expected uint64) {
	f.Helper()
	answer, err := f.openClient().Read(f.Context(), client.QueryAccount(account))
	require.NoError(f, err)
	require.Equal(f, expected, answer.Account.Balance)
}

// interruptWallet runs line until a gateway has received its transaction, and returns the saved transaction.
func (f walletFixture) interruptWallet(line string) *client.Transaction {
	ctx, cancel := context.WithCancel(f.Context())
	defer cancel()
	server := f.ledger.StartGateway(ledgertest.Faults{IgnoresTransactions: true, OnSubmit: func(int) { cancel() }})
	f.Cleanup(server.Close)
	f.gatewayURL = server.URL
	output, err := f.executeWallet(ctx, line)
	require.ErrorContains(f, err, "the outcome is unknown", output)
	return f.readSavedTransaction()
}

// findPendingRecord returns the path of the only record.
func (f walletFixture) findPendingRecord() string {
	paths, err := filepath.Glob(filepath.Join(os.Getenv("XDG_CONFIG_HOME"), "remint", "*", "pending-*"))
	require.NoError(f, err)
	require.Len(f, paths, 1)
	return paths[0]
}

// readSavedTransaction returns the latest transaction of that record.
func (f walletFixture) readSavedTransaction() *client.Transaction {
	var record struct {
		Version      int      `json:"version"`
		Transactions [][]byte `json:"transactions"`
		IsReported   bool     `json:"reported,omitempty"`
	}
	require.NoError(f, fileio.ReadJSON(f.findPendingRecord(), &record))
	transaction, err := f.openClient().ParseTransaction(record.Transactions[len(record.Transactions)-1])
	require.NoError(f, err)
	return transaction
}

// requireEarlierPayment checks that line reports earlier, with the exit code for that.
func (f walletFixture) requireEarlierPayment(line string, earlier *client.Transaction) {
	f.Helper()
	_, err := f.executeWallet(f.Context(), line)
	require.Equal(f, earlierPaymentCode, getExitCode(err), err)
	require.ErrorContains(f, err, "remint wallet lookup "+earlier.ID().String())
}

func findTransactionID(output string) string {
	return regexp.MustCompile(`id=(\w+)`).FindStringSubmatch(output)[1]
}

func TestRepeatedCommandResolvesItsTransaction(t *testing.T) {
	for name, isExecuted := range map[string]bool{"executed": true, "lost": false} {
		t.Run(name, func(t *testing.T) {
			f := newWalletFixture(t, ledgertest.Faults{})
			first := f.interruptWallet(repeatedTransfer)
			if isExecuted {
				f.ledger.Seal(first.Bytes())
			}
			for range 3 {
				f.requireEarlierPayment(repeatedTransfer, first)
				f.requireBalance(2, 1_000_005)
			}
			f.runWallet("lookup "+first.ID().String(), false, "ok")
			f.runWallet(repeatedTransfer, false, "ok")
			f.requireBalance(2, 1_000_010)
		})
	}
}

func TestOutcomeOfAnEarlierRunIsMarked(t *testing.T) {
	for flag, mark := range map[string]string{"": " earlier_run=true\n", " --json": `,"earlier_run":true}`} {
		f := newWalletFixture(t, ledgertest.Faults{})
		f.ledger.Seal(f.interruptWallet(repeatedTransfer).Bytes())
		f.runWallet(repeatedTransfer+flag, true, mark)
		f.runWallet("lookup "+f.readSavedTransaction().ID().String(), false, "ok")
		output, err := f.executeWallet(t.Context(), repeatedTransfer+flag)
		require.NoError(t, err)
		require.NotContains(t, output, "earlier_run")
	}
}

func TestEqualPaymentAfterTheExpiryIsNotPaid(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	first := f.interruptWallet(repeatedTransfer)
	f.ledger.Seal(first.Bytes())
	f.ledger.SetClockOffset(2 * client.DefaultLifetime)
	f.ledger.Seal()
	for range 2 {
		f.requireEarlierPayment(repeatedTransfer, first)
	}
	f.runWallet("lookup "+first.ID().String(), false, "ok")
	f.requireBalance(2, 1_000_005)
	f.runWallet(repeatedTransfer, false, "ok")
	f.requireBalance(2, 1_000_010)
}

func TestLateRetryOfAOneTimeOperationSucceeds(t *testing.T) {
	for _, line := range []string{"create-account --new-key a.key", "create-drop --drop 7 --supply 1 --price 10"} {
		f := newWalletFixture(t, ledgertest.Faults{})
		line += " --dev-account 1"
		first := f.interruptWallet(line)
		f.ledger.Seal(first.Bytes())
		f.ledger.SetClockOffset(2 * client.DefaultLifetime)
		f.ledger.Seal()
		f.runWallet(line, false, first.ID().String())
	}
}

func TestEqualPaymentBeforeTheExpirySucceedsOnlyIfItPays(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	first := f.interruptWallet(repeatedTransfer)
	f.ledger.Seal(first.Bytes())
	f.requireEarlierPayment(repeatedTransfer+" --receipt r.json", first)
	require.NoFileExists(t, "r.json")
	f.requireBalance(2, 1_000_005)
	f.runWallet(repeatedTransfer+" --idempotency-key second", false, "ok")
	f.requireBalance(2, 1_000_010)
	f.requireEarlierPayment(repeatedTransfer, first)
}

func TestEarlierPaymentIsReportedWhateverItsOutcome(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	const excessive = "transfer --dev-account 1 --to 2 --amount 2000000"
	first := f.interruptWallet(excessive)
	silent := f.withGateway(f.ledger.NewHandler(ledgertest.Faults{RefusalCode: "overloaded"}))
	silent.requireEarlierPayment(excessive+" --timeout 100ms", first)
	f.runWallet("lookup "+first.ID().String(), true, "That is no proof")
	f.requireEarlierPayment(excessive, first)
	f.runWallet(excessive, true, "insufficient_funds")
	require.Len(t, f.ledger.CountCopies(), 1)
}

func TestLookupAcknowledgesAnExpiredPayment(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	first := f.interruptWallet(repeatedTransfer)
	path := f.findPendingRecord()
	f.ledger.SetClockOffset(2 * client.DefaultLifetime)
	f.ledger.Seal()
	f.runWallet("lookup "+first.ID().String(), true, "will never execute")
	require.NoFileExists(t, path)
}

func TestReportedRecordOutlastsTheReplacementOfItsTransaction(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	first := f.interruptWallet(repeatedTransfer)
	silent := f.withGateway(f.ledger.NewHandler(ledgertest.Faults{RefusalCode: "overloaded"}))
	silent.requireEarlierPayment(repeatedTransfer+" --timeout 100ms", first)
	f.ledger.SetClockOffset(2 * client.DefaultLifetime)
	f.ledger.Seal()
	f.runWallet(repeatedTransfer, false, "ok")
	f.requireEarlierPayment(repeatedTransfer, f.readSavedTransaction())
	f.requireBalance(2, 1_000_005)
}

// The name and the content are those that the wallet of commit d3b75baa writes.
func TestRecordOfTheReleasedWalletIsHonored(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	ledger := f.openClient()
	key, err := ledger.DeriveDevelopmentKey(1)
	require.NoError(t, err)
	first, err := ledger.Sign(1, key, client.Transfer(2, 5))
	require.NoError(t, err)
	directory := filepath.Join(os.Getenv("XDG_CONFIG_HOME"), "remint", ledger.Genesis().GenesisHash.String())
	require.NoError(t, os.MkdirAll(directory, 0o700))
	content := fmt.Appendf(nil, `{"version":1,"transactions":[%q]}`, base64.StdEncoding.EncodeToString(first.Bytes()))
	name := fmt.Sprintf("pending-1-%x.json", sha256.Sum256(client.Transfer(2, 5).Encode()))
	require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	f.requireEarlierPayment(repeatedTransfer, first)
	f.runWallet("lookup "+first.ID().String(), false, "ok")
	f.runWallet(repeatedTransfer, false, "ok")
	f.requireBalance(2, 1_000_010)
}

func TestSavedSuccessDoesNotAnswerForAnOperationThatWasUndone(t *testing.T) {
	const list, cancel = "list-item --dev-account 1 --drop 0 --serial 1 --price 9", "cancel-listing --dev-account 1 --drop 0 --serial 1"
	for name, isUndone := range map[string]bool{"undone": true, "still in effect": false} {
		t.Run(name, func(t *testing.T) {
			f := newWalletFixture(t, ledgertest.Faults{})
			f.runWallet(list, false, "ok")
			f.ledger.Seal(f.interruptWallet(cancel).Bytes())
			if isUndone {
				f.runWallet(list, false, "ok")
			}
			f.runWallet(cancel, false, "ok")
			f.runWallet(cancel, true, "not_listed")
		})
	}
}

// Both the first run and its repetition execute unseen, and the second fails.
func TestSavedFailureDoesNotAnswerForAReversibleOperation(t *testing.T) {
	const list, cancel = "list-item --dev-account 1 --drop 0 --serial 1 --price 9", "cancel-listing --dev-account 1 --drop 0 --serial 1"
	for name, isUndone := range map[string]bool{"undone": true, "still in effect": false} {
		t.Run(name, func(t *testing.T) {
			f := newWalletFixture(t, ledgertest.Faults{})
			f.runWallet(list, false, "ok")
			f.ledger.Seal(f.interruptWallet(cancel).Bytes())
			ctx, interrupt := context.WithCancel(t.Context())
			defer interrupt()
			repeated, path := f, f.findPendingRecord()
			firstRecord, err := os.ReadFile(path)
			require.NoError(t, err)
			server := f.ledger.StartGateway(ledgertest.Faults{OnSubmit: func(int) {
				if record, _ := os.ReadFile(path); !bytes.Equal(record, firstRecord) {
					interrupt()
					<-t.Context().Done()
				}
			}})
			t.Cleanup(server.Close)
			repeated.gatewayURL = server.URL
			_, err = repeated.executeWallet(ctx, cancel)
			require.ErrorContains(t, err, "An earlier run of this command succeeded")
			if f.ledger.Seal(f.readSavedTransaction().Bytes()); isUndone {
				f.runWallet(list, false, "ok")
			}
			f.runWallet(cancel, false, "ok")
			f.runWallet(cancel, true, "not_listed")
		})
	}
}

func TestSavedSuccessStandsOnlyForTheSameKeysAndThreshold(t *testing.T) {
	const addKey = "add-key --dev-account 3 --new-key b.key"
	t.Run("limited key", func(t *testing.T) {
		f := newWalletFixture(t, ledgertest.Faults{})
		f.ledger.Seal(f.interruptWallet(addKey).Bytes())
		key, err := wallet.ReadKeyFile("b.key")
		require.NoError(t, err)
		flags := " --dev-account 3 --public-key " + key.PublicKey.String()
		f.runWallet("remove-key"+flags, false, "ok")
		f.runWallet("add-limited-key --daily-limit 20 --permissions transfer"+flags, false, "ok")
		f.runWallet(addKey, true, "key_exists")
	})
	for name, isLowered := range map[string]bool{"lower threshold": true, "same threshold": false} {
		t.Run(name, func(t *testing.T) {
			const setThreshold = "set-threshold --dev-account 3 --threshold 3"
			f := newWalletFixture(t, ledgertest.Faults{})
			f.ledger.Seal(f.interruptWallet(addKey).Bytes())
			f.runWallet(addKey, false, "ok")
			f.runWallet("add-key --dev-account 3 --new-key c.key", false, "ok")
			f.ledger.Seal(f.interruptWallet(setThreshold).Bytes())
			expected := "ok: set_threshold"
			if isLowered {
				expected = "too_few_signatures"
				line := "set-threshold --dev-account 3 --threshold 2 --draft d.json"
				for _, path := range []string{"b.key", "c.key"} {
					key, err := wallet.ReadKeyFile(path)
					require.NoError(t, err)
					line += " --signer " + key.PublicKey.String()
				}
				f.runWallet(line, false, "")
				for _, signer := range []string{"--dev-account 3", "--key b.key", "--key c.key"} {
					f.runWallet("sign-draft d.json --yes "+signer, false, "")
				}
				f.runWallet("submit-draft d.json", false, "ok: atomic")
			}
			f.runWallet(setThreshold, isLowered, expected)
		})
	}
}

func TestSecondPaymentFollowsALookupOrHasANonce(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	first := f.interruptWallet(repeatedTransfer)
	f.ledger.Seal(first.Bytes())
	f.runWallet(repeatedTransfer+" --nonce 7", false, "ok")
	f.runWallet("lookup "+first.ID().String(), false, "ok")
	f.runWallet(repeatedTransfer, false, "ok")
	f.requireBalance(2, 1_000_015)
}

// The gateway of ledgertest serves no activation, so the test checks that the record has the name that later rules give it.
func TestRecordOfAPurchaseDoesNotDependOnTheRules(t *testing.T) {
	f := newLedgerFixture(t, ledgertest.NewWithRules(protocol.Rules1), ledgertest.Faults{})
	f.runWallet("create-drop --dev-account 2 --drop 7 --supply 2 --price 10", false, "ok")
	// The purchase fails, because that gateway has no proofs of amounts for lookup.
	f.runWallet("transfer --dev-account 1 --to 2 --amount 999995", false, "ok")
	first := f.interruptWallet("buy-drop --dev-account 1 --drop 7 --max-price 10")
	path := f.findPendingRecord()
	require.Equal(t, fmt.Sprintf("pending-1-%x.json", sha256.Sum256(new(client.BuyDrop(7, 10)).Encode())), filepath.Base(path))
	f.ledger.Seal(first.Bytes())
	f.runWallet("lookup "+first.ID().String(), false, "buy_drop")
	require.NoFileExists(t, path)
}

func TestRepeatedRotationOfALinkedKeyResolvesItsTransaction(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	key, err := wallet.CreateKeyFile("old.key")
	require.NoError(t, err)
	f.runWallet("open-account --dev-account 1 --public-key "+key.PublicKey.String(), false, "new_account=1000")
	f.runWallet("transfer --dev-account 1 --to 1000 --amount 100", false, "ok")
	const rotation = "rotate-key --key old.key --new-key new.key"
	first := f.interruptWallet(rotation)
	f.ledger.Seal(first.Bytes())
	f.runWallet(rotation, false, first.ID().String())
	f.runWallet("transfer --key new.key --to 1 --amount 1", false, "account=1000")
	f.runWallet("transfer --key old.key --to 1 --amount 2", true, "wrong_key")
}

func TestRepeatedCommandReplacesAnExpiredTransaction(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	f.interruptWallet(repeatedTransfer)
	f.ledger.SetClockOffset(2 * client.DefaultLifetime)
	f.ledger.Seal()
	f.runWallet(repeatedTransfer, false, "ok")
	f.requireBalance(2, 1_000_005)
	f.runWallet(repeatedTransfer, false, "ok")
	f.requireBalance(2, 1_000_010)
}

func TestRepeatedCommandWithASponsorSharesTheNonce(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	f.runWallet("create-account --dev-account 1 --new-key a.key", false, "new_account=1000")
	const transfer = "transfer --key a.key --to 2 --amount 0"
	unfunded := f.interruptWallet(transfer)
	f.runWallet(transfer, true, "cannot_pay_fee")
	f.runWallet(transfer+" --sponsor-dev-account 1", false, "ok")
	f.runWallet("transfer --dev-account 1 --to 1000 --amount 100", false, "ok")
	_, err := f.openClient().Submit(t.Context(), unfunded)
	require.ErrorIs(t, err, client.ErrNonceUsed)
}

func TestWalletSendsNothingThatItCannotSave(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	require.NoError(t, os.WriteFile(filepath.Join(os.Getenv("XDG_CONFIG_HOME"), "remint"), nil, 0o600))
	f.runWallet(repeatedTransfer, true, "nothing was sent")
	f.runWallet(repeatedTransfer+" --nonce 7", false, "ok")
	f.requireBalance(2, 1_000_005)
}

func TestSigningNeedsNoConfigurationDirectory(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	require.NoError(t, os.WriteFile(filepath.Join(os.Getenv("XDG_CONFIG_HOME"), "remint"), nil, 0o600))
	f.runWallet("create-account --dev-account 1 --new-key a.key --sign-only", false, "")
	f.runWallet("create-account --dev-account 1 --new-key b.key --draft b.json", false, "")
	f.runWallet("sign-draft b.json --dev-account 1 --yes", false, "")
	f.runWallet("submit-draft b.json", false, "ok")
	f.runWallet("transfer --key b.key --account 1000 --to 2 --amount 0 --sponsor-dev-account 1 --nonce 7", false, "ok")
	f.runWallet("create-account --dev-account 1 --new-key b.key --nonce 8", true, "can sign for account 1000 already")
}

func TestUnrecordedKeyGetsNoSecondAccountOffline(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	require.NoError(t, os.WriteFile(filepath.Join(os.Getenv("XDG_CONFIG_HOME"), "remint"), nil, 0o600))
	f.runWallet("create-account --dev-account 1 --new-key a.key --draft a.json", false, "")
	f.runWallet("sign-draft a.json --dev-account 1 --yes", false, "")
	f.runWallet("submit-draft a.json", false, "ok")
	for _, flag := range []string{"--draft b.json", "--sign-only"} {
		f.runWallet("create-account --dev-account 1 --new-key a.key "+flag, true, "may have an account that it could not record")
	}
	f.runWallet("add-key --dev-account 1 --new-key a.key --draft c.json", false, "")
}

// The configuration directory is usable, but knows nothing about a submission from another machine.
func TestKeyGetsOneOfflineCreation(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	_, err := wallet.CreateKeyFile("a.key")
	require.NoError(t, err)
	f.runWallet("create-account --dev-account 1 --new-key a.key --draft missing/a.json", true, "missing")
	f.runWallet("create-account --dev-account 1 --new-key a.key --sign-only", false, "")
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	for _, flag := range []string{"--draft b.json", "--sign-only", ""} {
		f.runWallet("create-account --dev-account 2 --new-key a.key "+flag, true, "may have an account that it could not record")
	}
}

func TestLinkedKeyGetsNoSecondAccount(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	key, err := wallet.CreateKeyFile("a.key")
	require.NoError(t, err)
	f.runWallet("open-account --dev-account 1 --public-key "+key.PublicKey.String(), false, "new_account=1000")
	for _, flag := range []string{"", "--draft a.json", "--sign-only"} {
		f.runWallet("create-account --dev-account 1 --new-key a.key "+flag, true, "can sign for account 1000 already")
	}
}

func TestNewKeySignsInToItsAccount(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	f.runWallet("add-key --dev-account 3 --new-key 3.key", false, "ok")
	f.runWallet("rotate-key --dev-account 4 --new-key 4.key", false, "ok")
	f.runWallet("set-recovery --dev-account 5 --new-key recovery.key --delay-ms 1", false, "ok")
	f.runWallet("start-recovery --key recovery.key", false, "ok")
	f.ledger.SetClockOffset(time.Second)
	f.runWallet("finish-recovery --key recovery.key --new-key 5.key", false, "ok")
	for _, expected := range []uint64{3, 4, 5} {
		key, err := wallet.ReadKeyFile(fmt.Sprintf("%d.key", expected))
		require.NoError(t, err)
		account, err := f.openClient().FindAccount(f.Context(), client.MakeAccountKey(key.PublicKey))
		require.NoError(t, err)
		require.Equal(t, expected, account)
	}
}

func TestLookupClaimsNoLifetime(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	f.runWallet("lookup "+client.Hash{1}.String(), true, "until the expiry that its command or `remint wallet show-draft` printed")
}

func TestDraftRecordsTheAccountOfANewKey(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	f.runWallet("add-key --dev-account 3 --new-key a.key --draft d.json", false, "")
	f.runWallet("sign-draft d.json --dev-account 3 --yes", false, "")
	f.runWallet("submit-draft d.json", false, "ok")
	f.runWallet("transfer --key a.key --to 4 --amount 1", false, "account=3")
}

func TestNewKeyGetsNoSecondAccount(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	key, err := wallet.CreateKeyFile("a.key")
	require.NoError(t, err)
	f.runWallet("create-account --dev-account 1 --public-key "+key.PublicKey.String(), false, "new_account=1000")
	f.runWallet("transfer --key a.key --account 1000 --to 1 --amount 0 --sponsor-dev-account 1", false, "ok")
	f.runWallet("create-account --dev-account 1 --new-key a.key", true, "can sign for account 1000 already")
}
