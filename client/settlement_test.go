package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/testing/ledgertest"
	"github.com/remint/remint/internal/testing/long"
	"github.com/remint/remint/internal/wire"
)

// A gateway of ledgertest serves no past seals.
func TestSettlerReleasesEscrowWithoutTheCloseSeal(t *testing.T) {
	long.SkipByDefault(t)
	const creator, entrant, settlerAccount, undrawnRaffle, drawnRaffle, price = 1, 2, 3, 1, 2, 10
	const endOffset = -market.DrawWindowMs*time.Millisecond - time.Hour
	ledger, endTime := ledgertest.NewWithClockOffset(endOffset-time.Hour), time.Now().Add(endOffset)
	c := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{}))
	sealOperation := func(account uint64, operation client.Operation) *client.Seal {
		var receipt protocol.Receipt
		require.NoError(t, wire.Decode(ledger.Seal(signOperation(t, c, account, operation).Bytes())[0], &receipt))
		require.Equal(t, protocol.CodeNone, receipt.Outcome.Reason)
		return &receipt.Seal
	}
	for _, drop := range []uint64{undrawnRaffle, drawnRaffle} {
		sealOperation(creator, client.CreateRaffle(drop, client.DropTerms{Supply: 1, Price: price}, uint64(endTime.UnixMilli())))
		sealOperation(entrant, client.EnterRaffle(drop, price))
	}
	ledger.SetClockOffset(endOffset + time.Hour)
	sealOperation(creator, client.CloseRaffle(undrawnRaffle))
	sealOperation(creator, client.DrawRaffle(drawnRaffle, sealOperation(creator, client.CloseRaffle(drawnRaffle))))
	ledger.SetClockOffset(0)
	ledger.Seal()

	key, err := c.DeriveDevelopmentKey(settlerAccount)
	require.NoError(t, err)
	settler := client.Settler{Client: c, Account: settlerAccount, Key: key}
	for _, drop := range []uint64{undrawnRaffle, drawnRaffle} {
		raffle, err := settler.SettleRaffle(makeContext(t), drop)
		require.NoError(t, err)
		require.Equal(t, drop == undrawnRaffle, raffle.IsCanceled)
		require.Zero(t, raffle.Escrow)
	}
	checkBalance(t, c, entrant, devkeys.AccountBalance-price-2)
}
