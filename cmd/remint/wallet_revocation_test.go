package main

import (
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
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

// The test gateway proves only current values, so the test stops at the state before the revocation.
func TestRevocationOfTheLastUnusedNonceOfAWordNeedsNoHistory(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	ledger, err := client.New(f.ledger.GenesisFile, client.Config{Gateways: []string{f.gatewayURL}})
	require.NoError(t, err)
	defer ledger.Close()
	key, err := ledger.DeriveDevelopmentKey(3)
	require.NoError(t, err)
	signTransfer := func(nonce uint64) protocol.RawTransaction {
		transaction, err := ledger.SignWithNonce(3, key, client.Transfer(4, 1), nonce, time.Now().Add(time.Hour))
		require.NoError(t, err)
		return transaction.Bytes()
	}
	checkNextRevocation := func() bool {
		answer, err := ledger.Read(t.Context(), client.QueryAccount(3))
		require.NoError(t, err)
		revocation := client.Event{Account: 3, Nonce: contract.NoncesPerWord, Receipt: &client.Receipt{Height: answer.Height + 1}}
		mayHaveEvicted, err := checkEviction(t.Context(), ledger, revocation)
		require.NoError(t, err)
		return mayHaveEvicted
	}
	var transactions []protocol.RawTransaction
	for offset := uint64(1); offset < contract.NoncesPerWord; offset++ {
		transactions = append(transactions, signTransfer(contract.NoncesPerWord+offset))
	}
	f.ledger.Seal(transactions...)
	require.False(t, checkNextRevocation())
	f.ledger.Seal(signTransfer(contract.NoncesPerWord))
	require.True(t, checkNextRevocation())
}
