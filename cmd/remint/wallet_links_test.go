package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/testing/ledgertest"
	"github.com/remint/remint/internal/tool/wallet"
)

func TestWalletWritesThroughSymbolicLinks(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	const transfer = "transfer --dev-account 1 --amount 1 --to "
	require.NoError(t, os.Symlink("a.json", "link.json"))
	f.runWallet(transfer+"2 --draft link.json", true, "the target of the symbolic link is absent")
	f.runWallet(transfer+"2 --draft a.json", false, "")
	f.runWallet(transfer+"3 --draft link.json", false, "")
	f.runWallet("sign-draft link.json --dev-account 1 --yes", false, "")
	draft, err := wallet.ReadDraftFile(f.openClient(), "a.json")
	require.NoError(t, err)
	require.Len(t, draft.Steps(), 2)
	f.runWallet("submit-draft a.json", false, "ok")

	f.runWallet("new-key a.key", false, "")
	require.NoError(t, os.Symlink("a.key", "link.key"))
	f.runWallet("create-account --dev-account 1 --new-key link.key", false, "new_account=1000")
	key, err := wallet.ReadKeyFile("a.key")
	require.NoError(t, err)
	require.Equal(t, new(uint64(1000)), key.Account)
	for _, path := range []string{"link.json", "link.key"} {
		_, err := os.Readlink(path)
		require.NoError(t, err)
	}
}
