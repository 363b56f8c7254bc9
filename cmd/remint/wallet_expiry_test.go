package main

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/testing/ledgertest"
	"github.com/remint/remint/internal/tool/wallet"
	"github.com/remint/remint/internal/wire"
)

// startHistoryGateway starts a gateway that hides every receipt, serves the seals from firstHeight, and answers each past
// read with past.
func (f walletFixture) startHistoryGateway(past *remintv1.ReadResponse, firstHeight uint64) *httptest.Server {
	const heightProcedure, readProcedure = remintv1connect.ExplorerServiceGetHeightProcedure, remintv1connect.LedgerServiceReadProcedure
	ledger, mux := f.openClient(), http.NewServeMux()
	mux.Handle("/", f.ledger.NewHandler(ledgertest.Faults{HidesExecution: true}))
	mux.Handle(heightProcedure, connect.NewUnaryHandlerSimple(heightProcedure,
		func(ctx context.Context, request *remintv1.GetHeightRequest) (*remintv1.GetHeightResponse, error) {
			if request.Height < firstHeight {
				return nil, connect.NewError(connect.CodeNotFound, errors.New("the height is pruned"))
			}
			var response remintv1.GetHeightResponse
			heights := client.BlockRange{FromHeight: request.Height, ToHeight: request.Height}
			return &response, ledger.StreamBlocks(ctx, heights, func(block *client.SealedBlock) error {
				response.Seal = wire.Encode(new(block.Record.GetSeal()))
				return nil
			})
		}))
	mux.Handle(readProcedure, connect.NewUnaryHandlerSimple(readProcedure,
		func(context.Context, *remintv1.ReadRequest) (*remintv1.ReadResponse, error) { return past, nil }))
	server := ledgertest.NewServer(mux)
	server.Start()
	f.Cleanup(server.Close)
	return server
}

func TestRepeatedCommandReadsAnEvictedNonceAtItsExpiry(t *testing.T) {
	for expected, isExecuted := range map[string]bool{"ok": false, "the earlier run has no receipt": true} {
		f := newWalletFixture(t, ledgertest.Faults{})
		first := f.interruptWallet(repeatedTransfer)
		for range 5 {
			f.ledger.Seal()
		}
		if isExecuted {
			f.ledger.Seal(first.Bytes())
		}
		query := &remintv1.Query{Target: &remintv1.Query_Nonce{Nonce: &remintv1.NonceID{Account: 1, Nonce: first.Nonce()}}}
		past, err := remintv1connect.NewLedgerServiceClient(http.DefaultClient, f.gatewayURL).
			Read(t.Context(), connect.NewRequest(&remintv1.ReadRequest{Queries: []*remintv1.Query{query}}))
		require.NoError(t, err)

		// The second transaction evicts the first, whose expiry follows that of the command.
		for _, offset := range []time.Duration{2 * client.DefaultLifetime, 3 * client.NonceRetention} {
			f.ledger.SetClockOffset(offset)
			signer := f.openClient()
			key, err := signer.DeriveDevelopmentKey(1)
			require.NoError(t, err)
			transaction, err := signer.SignWithExpiry(1, key, client.Transfer(3, 1), time.Now().Add(offset+time.Minute))
			require.NoError(t, err)
			f.ledger.Seal(transaction.Bytes())
			for range 10 {
				f.ledger.Seal()
			}
		}
		repeating := f
		repeating.gatewayURL = f.startHistoryGateway(past.Msg, 1).URL
		repeating.runWallet(repeatedTransfer, isExecuted, expected)
		f.requireBalance(2, 1_000_005)
	}
}

func TestExpirySearchContinuesAbovePrunedHeights(t *testing.T) {
	f := newWalletFixture(t, ledgertest.Faults{})
	sealHeights := func(count int) uint64 {
		for range count {
			f.ledger.Seal()
		}
		ledger := f.openClient()
		_, err := ledger.GetStatus(t.Context())
		require.NoError(t, err)
		return ledger.SealedHeight()
	}
	expectedHeight := sealHeights(30)
	f.ledger.SetClockOffset(time.Hour)
	sealHeights(8)
	searchFrom := func(firstHeight uint64) (uint64, error) {
		pruned := f
		pruned.gatewayURL = f.startHistoryGateway(nil, firstHeight).URL
		ledger := pruned.openClient()
		_, err := ledger.GetSeal(t.Context(), expectedHeight+8)
		require.NoError(t, err)
		return wallet.FindLastHeight(t.Context(), ledger, uint64(time.Now().Add(time.Minute).UnixMilli()))
	}
	height, err := searchFrom(expectedHeight)
	require.NoError(t, err)
	require.Equal(t, expectedHeight, height)
	_, err = searchFrom(expectedHeight + 2)
	require.ErrorContains(t, err, "the height is pruned", "a height without a seal may be later than the expiry")
}
