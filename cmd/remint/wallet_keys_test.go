package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/crypto/passkey"
	"github.com/remint/remint/internal/testing/ledgertest"
	"github.com/remint/remint/internal/tool/wallet"
)

func TestWalletManagesTheKeysOfASponsoredAccount(t *testing.T) {
	const sponsored = " --sponsor-dev-account 1"
	f := newWalletFixture(t, ledgertest.Faults{})
	first, err := wallet.CreateKeyFile("a.key")
	require.NoError(t, err)
	firstKey, phoneKey := first.PublicKey.String(), client.AccountKey(passkey.NewSoftwareAuthenticator([32]byte{}).Public()).String()
	f.runWallet("open-account --dev-account 1 --public-key "+firstKey, false, "new_account=1000")
	f.runWallet("open-account --dev-account 1 --public-key "+firstKey, true, "account_exists")
	f.runWallet("add-key --key a.key --new-key b.key", true, "cannot_pay_fee")
	f.runWallet("add-key --key a.key --new-key b.key --sponsor-account 1", true, "add --sponsor-key")
	f.runWallet("add-key --key a.key --new-key b.key --sponsor-key a.key", true, "sponsor_cannot_pay")
	f.runWallet("add-key --key a.key --new-key b.key"+sponsored, false, "ok: add_key account=1000 sponsor=1")
	f.runWallet("link-key --key b.key --json"+sponsored, false, `"sponsor":1`)
	f.runWallet("add-key --key b.key --public-key "+phoneKey+sponsored, false, "key="+phoneKey)
	f.runWallet("add-key --key b.key --public-key 04"+strings.Repeat("0", 64), true, "33 that start with 02 or 03")
	f.runWallet("rotate-key --key b.key --public-key "+phoneKey, true, "is a passkey")
	f.runWallet("remove-key --key a.key --public-key "+firstKey+sponsored, true, "key_in_use")
	f.runWallet("remove-key --key b.key --public-key "+firstKey+sponsored, false, "ok: remove_key")
	f.runWallet("set-recovery --key b.key --new-key r.key --delay-ms 3600000"+sponsored, false, "ok: set_recovery")
	f.runWallet("start-recovery --key r.key"+sponsored, false, "ok: start_recovery")
	f.runWallet("finish-recovery --key r.key --new-key c.key"+sponsored, true, "recovery_not_due")
	f.runWallet("cancel-recovery --key b.key"+sponsored, false, "ok: cancel_recovery")
}

func TestHistoryNamesTheKeyOfEachSigner(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	f.runWallet("add-key --dev-account 3 --new-key b.key", false, "ok")
	f.runWallet("transfer --key b.key --to 4 --amount 1 --sponsor-dev-account 1", false, "ok")
	added, err := wallet.ReadKeyFile("b.key")
	require.NoError(t, err)
	sponsor, err := f.openClient().DeriveDevelopmentKey(1)
	require.NoError(t, err)
	f.runWallet("history 3", false, fmt.Sprintf(" signer=3:%s signer=1:%s\n", added.PublicKey, sponsor.Public()))
	f.runWallet("history 3 --json", false,
		fmt.Sprintf(`,"signers":[{"account":3,"key":"%s"},{"account":1,"key":"%s"}]}`, added.PublicKey, sponsor.Public()))
}
