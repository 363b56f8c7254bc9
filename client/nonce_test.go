package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/testing/ledgertest"
)

func TestEvictedNonceIsNeitherReplayedNorReportedAsExpired(t *testing.T) {
	ledger := ledgertest.New()
	c := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{HidesExecution: true}))
	key, err := c.DeriveDevelopmentKey(1)
	require.NoError(t, err)
	// Each transaction comes from its own instance, and thus has its own word.
	signTransfer := func(lifetime time.Duration) *client.Transaction {
		transaction, err := openClient(t, ledger).SignWithExpiry(1, key, client.Transfer(2, 10), time.Now().Add(lifetime))
		require.NoError(t, err)
		return transaction
	}
	requireError := func(transaction *client.Transaction, expected error) {
		t.Helper()
		receipt, err := c.Submit(makeContext(t), transaction)
		if err == nil && receipt.Code == "expired" {
			err = client.ErrExpired
		}
		if !errors.Is(err, expected) {
			t.Errorf("Submit = %+v, %v, expected %v", receipt, err, expected)
		}
	}
	executed, unsent := signTransfer(time.Minute), signTransfer(time.Second)
	unsentPermanent := signUntil(t, c, 1, client.Transfer(2, 10), executed.Expiry())
	submitExpecting(t, c, executed, client.StatusOK, "")

	ledger.SetClockOffset(client.NonceRetention - time.Minute)
	ledger.Seal(signTransfer(3 * client.NonceRetention).Bytes())
	requireError(executed, client.ErrNonceUsed)
	requireError(unsent, client.ErrExpired)

	ledger.SetClockOffset(client.NonceRetention + 2*time.Minute)
	ledger.Seal(signTransfer(3 * client.NonceRetention).Bytes())
	requireError(executed, client.ErrNonceEvicted)
	requireError(unsent, client.ErrNonceEvicted)
	requireError(unsentPermanent, client.ErrExpired)
	checkBalance(t, c, 2, 1_000_030)

	// The clock of this client is now so slow that its first transaction is below the horizon.
	honest := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{}))
	_, _, err = honest.SubmitOperation(makeContext(t), 1, key, client.Transfer(2, 10))
	require.NoError(t, err)
	submitExpecting(t, honest, executed, client.StatusOK, "")
	checkBalance(t, honest, 2, 1_000_040)
}
