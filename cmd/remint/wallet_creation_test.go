package main

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/ledgertest"
	"github.com/remint/remint/internal/tool/wallet"
)

func TestUnfinishedCreationPreventsAnOfflineOne(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	const creation = "create-account --dev-account 1 --new-key a.key"
	f.ledger.Seal(f.interruptWallet(creation).Bytes())
	f.runWallet(creation+" --draft a.json", true, "may have an account that it could not record")
	f.runWallet(creation, false, "new_account=1000")
}

func TestUnsentDraftPreventsADirectCreation(t *testing.T) {
	for _, commands := range [][2]string{{"create", "create"}, {"create", "open"}, {"open", "create"}} {
		f := newWalletFixture(t, ledgertest.Faults{})
		const suffix = "-account --dev-account 1 --new-key a.key"
		f.runWallet(commands[0]+suffix+" --draft a.json", false, "")
		f.runWallet(commands[1]+suffix, true, "may still get one")
		f.runWallet("sign-draft a.json --dev-account 1 --yes", false, "")
		f.runWallet("submit-draft a.json", false, "ok")
	}
}

func TestDraftedCreationWithAnOccurrenceIsSafeToRepeat(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	const creation = "create-account --dev-account 1 --new-key a.key --draft "
	for range 2 {
		f.runWallet(creation+"a.json --occurrence 1", false, "operation 0: create_account")
	}
	for _, suffix := range []string{"a.json", "a.json --occurrence 2", "b.json --occurrence 1"} {
		f.runWallet(creation+suffix, true, "may still get one")
	}
	draft, err := wallet.ReadDraftFile(f.openClient(), "a.json")
	require.NoError(t, err)
	require.Len(t, draft.Steps(), 1)
}

func TestUnfinishedCreationPreventsAnotherButNotItsReplacement(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	const creation = "create-account --dev-account 1 --new-key a.key"
	f.interruptWallet(creation)
	for _, line := range []string{creation + " --nonce 7", "create-account --dev-account 2 --new-key a.key"} {
		f.runWallet(line, true, "may still get one")
	}
	f.ledger.SetClockOffset(2 * client.DefaultLifetime)
	f.ledger.Seal()
	f.runWallet(creation, false, "new_account=1000")
	key, err := wallet.ReadKeyFile("a.key")
	require.NoError(t, err)
	require.False(t, key.MayHaveAccount)
}

func TestCreationThatExecutesOnceCanBeRepeated(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	f.runWallet("create-account --dev-account 1 --new-key unfunded.key", false, "new_account=1000")
	const creation = "create-account --key unfunded.key --new-key a.key --nonce "
	f.runWallet(creation+"7", true, "cannot_pay_fee")
	f.runWallet(creation+"8 --sponsor-dev-account 1", true, "may still get one")
	f.runWallet(creation+"7 --sponsor-dev-account 1", false, "new_account=1001")

	f.runWallet("open-account --dev-account 1 --new-key b.key --sign-only", false, "")
	f.runWallet("open-account --dev-account 2 --new-key b.key", false, "new_account=1002")
}

func TestConcurrentCommandsCreateOneAccount(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	_, err := wallet.CreateKeyFile("a.key")
	require.NoError(t, err)
	var commands sync.WaitGroup
	var successCount atomic.Int64
	for payer := range 4 {
		commands.Go(func() {
			if _, err := f.executeWallet(t.Context(), fmt.Sprint("create-account --new-key a.key --dev-account ", payer)); err == nil {
				successCount.Add(1)
			}
		})
	}
	commands.Wait()
	require.EqualValues(t, 1, successCount.Load())
}

func TestFileOfALinkedKeyKeepsItsAccount(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	key, err := wallet.CreateKeyFile("a.key")
	require.NoError(t, err)
	f.runWallet("open-account --dev-account 1 --public-key "+key.PublicKey.String(), false, "new_account=1000")
	f.runWallet("add-key --dev-account 2 --new-key a.key", true, "already belongs to account 1000")
	f.runWallet("add-key --dev-account 2 --public-key "+key.PublicKey.String(), false, "ok")
	f.runWallet("transfer --key a.key --to 3 --amount 0 --sponsor-dev-account 1", false, "account=1000")
}

func TestDraftKeepsTheAccountOfALinkedKeyFile(t *testing.T) {
	for _, command := range []string{"add-key", "rotate-key", "create-account"} {
		f := newWalletFixture(t, ledgertest.Faults{})
		key, err := wallet.CreateKeyFile("a.key")
		require.NoError(t, err)
		lines := []string{"open-account --dev-account 1 --public-key " + key.PublicKey.String(), command + " --dev-account 2 --new-key a.key --draft a.json"}
		if command == "create-account" {
			slices.Reverse(lines) // It refuses a key that has an account already.
		}
		for _, line := range lines {
			f.runWallet(line, false, "")
		}
		f.runWallet("sign-draft a.json --dev-account 2 --yes", false, "")
		f.runWallet("submit-draft a.json", false, "ok")
		f.runWallet("transfer --key a.key --to 3 --amount 0 --sponsor-dev-account 1", false, "account=1000")
	}
}

func TestUsedNonceDoesNotBlockTheKeyFile(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	f.runWallet("transfer --dev-account 1 --to 2 --amount 1 --nonce 7", false, "ok")
	const creation = "create-account --dev-account 1 --new-key a.key --nonce "
	f.runWallet(creation+"7", true, "is used")
	f.runWallet(creation+"8", false, "new_account=1000")
}

// newContestedKeyFixture returns a migrating ledger on which account 998 had the key of a.key beside its own at the activation.
func newContestedKeyFixture(t *testing.T) (_ walletFixture, publicKey string) {
	f := newLedgerFixture(t, ledgertest.NewWithRules(protocol.Rules5), ledgertest.Faults{})
	key, err := wallet.CreateKeyFile("a.key")
	require.NoError(t, err)
	f.runWallet("add-key --dev-account 998 --public-key "+key.PublicKey.String(), false, "ok")
	f.ledger.ActivateRules(protocol.Rules6)
	return f, key.PublicKey.String()
}

// finishKeyMigration seals a step of 1,024 keys.
func (f walletFixture) finishKeyMigration() { f.ledger.Seal(protocol.RawTransaction{0xff}) }

func TestStrangerDoesNotSelectTheAccountOfAKeyFile(t *testing.T) {
	f, publicKey := newContestedKeyFixture(t)
	f.finishKeyMigration()
	f.runWallet("open-account --dev-account 1 --public-key "+publicKey, false, "new_account=1000")
	f.runWallet("link-key --key a.key --sponsor-dev-account 1", true, "was given to account 998")
	f.runWallet("link-key --key a.key --account 998", false, "ok")
	f.runWallet("transfer --key a.key --to 3 --amount 1", false, "account=998")
}

// requireLookupRecordsAccount opens an account for a.key with a transaction that another program sends.
func (f walletFixture) requireLookupRecordsAccount(expected uint64) {
	output, err := f.executeWallet(f.Context(), "open-account --dev-account 1 --new-key a.key --sign-only")
	require.NoError(f, err)
	transaction, err := base64.StdEncoding.DecodeString(strings.TrimSpace(output))
	require.NoError(f, err)
	f.ledger.Seal(transaction)
	f.runWallet(fmt.Sprint("lookup ", protocol.RawTransaction(transaction).ComputeID()), false, "ok")
	key, err := wallet.ReadKeyFile("a.key")
	require.NoError(f, err)
	require.Equal(f, &expected, key.Account)
}

func TestLookupRecordsTheAccountOfAContestedKey(t *testing.T) {
	f, _ := newContestedKeyFixture(t)
	f.finishKeyMigration()
	f.requireLookupRecordsAccount(1000)
}

func TestLookupRecordsANewAccountDuringTheMigration(t *testing.T) {
	f := newLedgerFixture(t, ledgertest.NewWithGenesis(func(genesis *protocol.Genesis) {
		genesis.Parameters.RulesVersion, genesis.AccountCount = protocol.Rules5, 5000
	}), ledgertest.Faults{})
	f.ledger.ActivateRules(protocol.Rules6)
	f.requireLookupRecordsAccount(5000)
}
