package main

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"regexp"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/ledgertest"
	"github.com/remint/remint/internal/tool/wallet"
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

// evictDraftNonce executes a draft of account 3, makes the ledger evict its nonce, and returns the command that revokes it.
func (f walletFixture) evictDraftNonce() string {
	f.runWallet("transfer --dev-account 3 --to 4 --amount 1 --draft d.json", false, "")
	f.runWallet("sign-draft d.json --dev-account 3 --yes", false, "")
	f.runWallet("submit-draft d.json", false, "ok")
	draft, err := wallet.ReadDraftFile(f.openClient(), "d.json")
	require.NoError(f, err)
	envelope, err := protocol.RawTransaction(draft.Bytes()).DecodeEnvelope()
	require.NoError(f, err)
	f.ledger.SetClockOffset(2 * client.NonceRetention)
	f.runWallet("transfer --dev-account 3 --to 4 --amount 2", false, "ok: transfer")
	return fmt.Sprint("revoke --dev-account 3 --nonce ", envelope.Nonce)
}

// omitHistories returns f with a gateway whose histories are empty.
func (f walletFixture) omitHistories() walletFixture {
	const procedure = remintv1connect.StorefrontServiceListTransactionsProcedure
	honest, mux := remintv1connect.NewStorefrontServiceClient(http.DefaultClient, f.gatewayURL), http.NewServeMux()
	mux.Handle("/", f.ledger.NewHistoryHandler(ledgertest.Faults{}, 1))
	mux.Handle(procedure, connect.NewUnaryHandler(procedure, func(
		ctx context.Context, _ *connect.Request[remintv1.ListTransactionsRequest],
	) (*connect.Response[remintv1.ListTransactionsResponse], error) {
		return honest.ListTransactions(ctx, connect.NewRequest(&remintv1.ListTransactionsRequest{Account: math.MaxUint64}))
	}))
	return f.withGateway(mux)
}

func TestRevocationOfAnExecutedDraftIsLateAlthoughTheHistoryOmitsIt(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{}).omitHistories()
	f.runWallet(f.evictDraftNonce(), true, "late_revocation")
}

func TestRevocationOfAnUnusedNonceSucceedsAfterAnEvictionUnderEarlierRules(t *testing.T) {
	f := newLedgerFixture(t, ledgertest.NewWithRules(protocol.Rules4), ledgertest.Faults{})
	f.runWallet("transfer --dev-account 3 --to 4 --amount 1", false, "ok: transfer")
	f.ledger.SetClockOffset(2 * client.NonceRetention)
	f.runWallet("transfer --dev-account 3 --to 4 --amount 2", false, "ok: transfer")
	f.runWallet("revoke --dev-account 3 --nonce 77", false, "ok: revoke")
}

func TestRevocationOfADraftOfEarlierRulesFailsAlthoughTheHistoryOmitsIt(t *testing.T) {
	f := newLedgerFixture(t, ledgertest.NewWithRules(protocol.Rules4), ledgertest.Faults{}).omitHistories()
	f.runWallet(f.evictDraftNonce(), true, "the revocation came too late")
	f.runWallet("revoke --dev-account 3 --nonce 77", false, "ok: revoke")
}

func TestRevocationWithoutOldHeightsIsUnknownUntilALookupHasThem(t *testing.T) {
	f := newLedgerFixture(t, ledgertest.NewWithRules(protocol.Rules4), ledgertest.Faults{})
	revocation := f.evictDraftNonce()
	output, err := f.withGateway(f.ledger.NewHistoryHandler(ledgertest.Faults{}, 3)).executeWallet(t.Context(), revocation)
	require.ErrorContains(t, err, "whether it had been used is unknown")
	f.runWallet("lookup "+findTransactionID(output), true, "the revocation came too late")
}

func TestRevocationBesideUsedNoncesNeedsNoOldHeights(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	for _, nonce := range []string{"76", "178"} {
		f.runWallet("transfer --dev-account 3 --to 4 --amount 1 --nonce "+nonce, false, "ok: transfer")
	}
	f.withGateway(f.ledger.NewHistoryHandler(ledgertest.Faults{}, 3)).runWallet("revoke --dev-account 3 --nonce 77", false, "ok: revoke")
}

func TestRevocationOfTheLastUnusedNonceOfAWordSucceeds(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{}).omitHistories()
	ledger := f.openClient()
	key, err := ledger.DeriveDevelopmentKey(3)
	require.NoError(t, err)
	var transactions []protocol.RawTransaction
	for offset := uint64(1); offset < contract.NoncesPerWord; offset++ {
		transaction, err := ledger.SignWithNonce(3, key, client.Transfer(4, 1), contract.NoncesPerWord+offset, time.Now().Add(time.Hour))
		require.NoError(t, err)
		transactions = append(transactions, transaction.Bytes())
	}
	f.ledger.Seal(transactions...)
	f.runWallet(fmt.Sprint("revoke --dev-account 3 --nonce ", contract.NoncesPerWord), false, "ok: revoke")
}
