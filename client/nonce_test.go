package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/ledgertest"
	"github.com/remint/remint/internal/wire"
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

// The author of a draft can give a party a nonce that the party uses for an expiring transaction.
func TestRevokedDraftStaysInvalidAfterTheEvictionOfItsNonce(t *testing.T) {
	const author, signer = 1, 2
	ledger := ledgertest.New()
	c := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{}))
	var keys []client.Signer
	var parties []client.Party
	for _, account := range []uint64{author, signer} {
		key, err := c.DeriveDevelopmentKey(account)
		require.NoError(t, err)
		keys = append(keys, key)
		publicKeys := []client.AccountKey{client.MakeAccountKey(key.Public())}
		parties = append(parties, client.Party{Account: account, Keys: publicKeys})
	}
	earlier := signOperation(t, c, signer, client.Transfer(3, 10))
	submitExpecting(t, c, earlier, client.StatusOK, "")

	draft, err := c.NewDraft(t.Context(), parties, []client.Step{
		{Account: author, Operation: client.Transfer(signer, 1)},
		{Account: signer, Operation: client.Transfer(author, 500)},
	}, client.SignOptions{Expiry: time.Now().Add(3 * client.NonceRetention)})
	require.NoError(t, err)
	envelope, err := protocol.RawTransaction(draft.Bytes()).DecodeEnvelope()
	require.NoError(t, err)
	envelope.Atomic.Parties[1].Nonce = earlier.Nonce()
	draft, err = c.ParseDraft(wire.Encode(&envelope))
	require.NoError(t, err)
	require.NoError(t, draft.Sign(keys...))

	// A refusal must not end the revocation with the result of one that has executed.
	overloaded := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{RefusalCode: "overloaded"}))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = overloaded.RevokeDraft(ctx, draft, signer, keys[1:], nil)
	assert.ErrorIs(t, err, context.DeadlineExceeded)

	_, err = c.RevokeDraft(makeContext(t), draft, signer, keys[1:], nil)
	require.ErrorIs(t, err, client.ErrNonceUsed)

	// Another instance has another nonce word, so its transaction evicts that of earlier.
	ledger.SetClockOffset(2 * client.NonceRetention)
	evicting, err := openClient(t, ledger).SignWithExpiry(signer, keys[1], client.Transfer(3, 10), draft.Expiry())
	require.NoError(t, err)
	ledger.Seal(evicting.Bytes())
	ledger.Seal(draft.Bytes())
	checkBalance(t, c, 3, 1_000_020)
	checkBalance(t, c, author, 1_000_000)
}
