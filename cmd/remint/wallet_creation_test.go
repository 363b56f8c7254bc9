package main

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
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
		f.runWallet("open-account --dev-account 1 --public-key "+key.PublicKey.String(), false, "new_account=1000")
		f.runWallet(command+" --dev-account 2 --new-key a.key --draft a.json", false, "")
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
