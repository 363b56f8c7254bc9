package main

import (
	"testing"

	"github.com/remint/remint/internal/testing/ledgertest"
)

func TestUnfinishedCreationPreventsAnOfflineOne(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	const creation = "create-account --dev-account 1 --new-key a.key"
	f.ledger.Seal(f.interruptWallet(creation).Bytes())
	f.runWallet(creation+" --draft a.json", true, "may have an account that it could not record")
	f.runWallet(creation, false, "new_account=1000")
}
