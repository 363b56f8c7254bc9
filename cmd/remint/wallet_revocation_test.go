package main

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/testing/ledgertest"
)

func TestWalletReportsTheRevocationOfAnEvictedNonceAsLate(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	output, err := f.executeWallet(t.Context(), "transfer --dev-account 3 --to 4 --amount 1 --json")
	require.NoError(t, err)
	nonce := regexp.MustCompile(`"nonce":"?(\d+)`).FindStringSubmatch(output)[1]
	f.ledger.SetClockOffset(2 * client.NonceRetention)
	f.runWallet("transfer --dev-account 3 --to 4 --amount 2", false, "ok: transfer")

	f.runWallet("revoke --dev-account 3 --nonce "+nonce, true, "the revocation came too late")
	f.runWallet("revoke --dev-account 3 --nonce 77", false, "ok: revoke")
}

func TestRevocationBesideUsedNoncesNeedsNoHistory(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	for _, nonce := range []string{"76", "178"} {
		f.runWallet("transfer --dev-account 3 --to 4 --amount 1 --nonce "+nonce, false, "ok: transfer")
	}
	ledger, err := client.New(f.ledger.GenesisFile, client.Config{Gateways: []string{f.gatewayURL}})
	require.NoError(t, err)
	defer ledger.Close()
	mayHaveEvicted, err := checkEviction(t.Context(), ledger, client.Event{Account: 3, Nonce: 77})
	require.NoError(t, err)
	require.False(t, mayHaveEvicted)
}
