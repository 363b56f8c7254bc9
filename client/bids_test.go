package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/ledgertest"
)

func TestBidEntersAnAuctionThatIsExtendedToTheEndOfAVoidOne(t *testing.T) {
	const seller, bidder, hourMs = 1, 2, 3_600_000
	ledger, keyEndMs := ledgertest.New(), uint64(time.Now().Add(12*time.Hour).UnixMilli())
	c := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{}))
	sellerKey, _ := c.DeriveDevelopmentKey(seller)
	bidderKey, _ := c.DeriveDevelopmentKey(bidder)
	limitedKey := client.NewPrivateKey([32]byte{9})
	requireSuccess := func(account uint64, key *client.PrivateKey, operation client.Operation) {
		t.Helper()
		_, receipt, err := c.SubmitWithOptions(makeContext(t), account, key, operation, client.SignOptions{})
		require.NoError(t, err)
		require.Equal(t, client.StatusOK, receipt.Status, receipt.Code)
	}
	limits := market.KeyLimits{Kinds: market.OperationKinds{market.CreateAuction}, DailyLimit: 100, EndTimeMs: keyEndMs}
	requireSuccess(seller, sellerKey, limits.MakeOperation(protocol.MakeAccountKey(limitedKey.Public())))
	requireSuccess(seller, limitedKey, client.CreateAuction(0, seller, 1, keyEndMs, 0))
	limits.DailyLimit = contract.NoDailyLimit
	requireSuccess(seller, sellerKey, limits.MakeOperation(protocol.MakeAccountKey(limitedKey.Public())))
	requireSuccess(seller, sellerKey, client.SettleAuction(0, seller))
	// The first bid extends this auction to keyEndMs.
	requireSuccess(seller, limitedKey, client.CreateAuction(0, seller, 1, keyEndMs-hourMs, 24*hourMs))
	for _, amount := range []uint64{5, 6} {
		requireSuccess(bidder, bidderKey, client.PlaceBid(0, seller, amount, 0, false))
	}
}
