package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/testing/ledgertest"
)

const storefront = 1

func openStorefront(t *testing.T) (*client.Client, *client.PrivateKey) {
	ledger := ledgertest.New()
	c := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{}))
	key, err := c.DeriveDevelopmentKey(storefront)
	require.NoError(t, err)
	return c, key
}

func TestConcurrentCallsOpenOneAccount(t *testing.T) {
	c, storefrontKey := openStorefront(t)
	ctx, key := makeContext(t), client.MakeAccountKey(client.GenerateKey().Public())
	_, err := c.FindAccount(ctx, key)
	require.ErrorIs(t, err, client.ErrNoAccount)
	var calls errgroup.Group
	var accounts [6]uint64
	for index := range accounts {
		calls.Go(func() (err error) {
			accounts[index], err = c.FindOrOpenAccount(ctx, storefront, storefrontKey, key)
			return err
		})
	}
	require.NoError(t, calls.Wait())
	for _, account := range accounts {
		require.EqualValues(t, ledgertest.AccountCount, account)
	}
	_, err = c.FindOrOpenAccount(ctx, storefront, storefrontKey, client.AccountKey{})
	require.ErrorContains(t, err, "small order")
}

func TestRemoteSponsorPaysForAPlayerWithoutFunds(t *testing.T) {
	c, storefrontKey := openStorefront(t)
	ctx, playerKey, errDeclined := makeContext(t), client.GenerateKey(), errors.New("declined")
	player, err := c.FindOrOpenAccount(ctx, storefront, storefrontKey, client.MakeAccountKey(playerKey.Public()))
	require.NoError(t, err)
	sponsor := func(_ context.Context, sent *client.SponsorshipRequest) ([]byte, error) {
		received, err := c.ParseSponsorshipRequest(sent.Bytes())
		if err != nil || received.Account != player || received.Operation.Amount > 0 {
			return nil, errors.Join(err, errDeclined)
		}
		return received.Approve(storefront, storefrontKey), nil
	}
	_, _, err = c.SubmitSponsored(ctx, player, playerKey, client.Transfer(2, 1), sponsor)
	require.ErrorIs(t, err, errDeclined)

	transaction, receipt, err := c.SubmitSponsored(ctx, player, playerKey, client.RotateKey(client.GenerateKey().Public()), sponsor)
	require.NoError(t, err)
	event, err := c.VerifyTransaction(transaction.Bytes(), receipt.Proof)
	require.NoError(t, err)
	require.Equal(t, new(uint64(storefront)), event.Sponsor)
	checkBalance(t, c, player, 0)
	checkBalance(t, c, storefront, 999_998)
	_, err = c.FindOrOpenAccount(ctx, storefront, storefrontKey, client.MakeAccountKey(playerKey.Public()))
	require.ErrorContains(t, err, "was removed")
	_, err = c.ParseSponsorshipRequest(signOperation(t, c, 2, client.Transfer(3, 1)).Bytes())
	require.ErrorContains(t, err, "no field for a sponsor")
}

func TestKeyOperationsChangeWhoMaySign(t *testing.T) {
	ledger := ledgertest.New()
	c := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{}))
	firstKey, err := c.DeriveDevelopmentKey(storefront)
	require.NoError(t, err)
	secondKey, recoveryKey := client.GenerateKey(), client.GenerateKey()
	requireStatus := func(expected client.Status, key *client.PrivateKey, operation client.Operation) {
		t.Helper()
		transaction, err := c.SignSponsored(t.Context(), storefront, key, operation, time.Now().Add(client.DefaultLifetime), nil)
		require.NoError(t, err)
		receipt, err := c.VerifyReceipt(transaction.ID(), ledger.Seal(transaction.Bytes())[0])
		require.NoError(t, err)
		require.Equal(t, expected, receipt.Status, "%s has code %q", operation.Kind, receipt.Code)
	}
	requireStatus(client.StatusOK, firstKey, client.AddKey(client.MakeAccountKey(secondKey.Public())))
	requireStatus(client.StatusOK, secondKey, client.LinkKey(client.MakeAccountKey(secondKey.Public())))
	account, err := c.FindAccount(makeContext(t), client.MakeAccountKey(secondKey.Public()))
	require.NoError(t, err)
	require.EqualValues(t, storefront, account)
	requireStatus(client.StatusOK, secondKey, client.RemoveKey(client.MakeAccountKey(firstKey.Public())))
	requireStatus(client.StatusSkipped, firstKey, client.Transfer(2, 1))

	requireStatus(client.StatusOK, secondKey, client.SetRecovery(client.MakeAccountKey(recoveryKey.Public()), time.Millisecond))
	requireStatus(client.StatusOK, recoveryKey, client.StartRecovery())
	requireStatus(client.StatusOK, secondKey, client.CancelRecovery())
	requireStatus(client.StatusOK, recoveryKey, client.StartRecovery())
	ledger.SetClockOffset(time.Second)
	requireStatus(client.StatusOK, recoveryKey, client.FinishRecovery(client.MakeAccountKey(firstKey.Public())))
	requireStatus(client.StatusSkipped, secondKey, client.Transfer(2, 1))
	requireStatus(client.StatusOK, firstKey, client.Transfer(2, 1))
}

func TestUnlinkedKeyOpensNoSecondAccount(t *testing.T) {
	ledger := ledgertest.New()
	c := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{}))
	payerKey, _ := c.DeriveDevelopmentKey(1)
	deviceKey := client.GenerateKey()
	key := client.MakeAccountKey(deviceKey.Public())
	submitExpecting(t, c, signOperation(t, c, 4, client.Transfer(5, 1)), client.StatusOK, "")
	submitExpecting(t, c, signOperation(t, c, 5, client.AddKey(key)), client.StatusOK, "")
	_, err := c.FindOrOpenAccount(makeContext(t), 1, payerKey, key)
	require.Equal(t, &client.UnlinkedKeyError{Key: key, Account: 5}, err)

	_, _, err = c.SubmitOperation(makeContext(t), 5, deviceKey, client.LinkKey(key))
	require.NoError(t, err)
	account, err := c.FindOrOpenAccount(makeContext(t), 1, payerKey, key)
	require.NoError(t, err)
	require.EqualValues(t, 5, account)
}
