package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/testing/ledgertest"
)

func startGateway(t testing.TB, ledger *ledgertest.Ledger, faults ledgertest.Faults) string {
	server := ledger.StartGateway(faults)
	t.Cleanup(server.Close)
	return server.URL
}

// openClient returns a client that asks the first of gateways first, and does not retry overload.
func openClient(t testing.TB, ledger *ledgertest.Ledger, gateways ...string) *client.Client {
	t.Helper()
	c, err := client.New(ledger.GenesisFile, client.Config{Gateways: gateways, PreferredCount: 1, OverloadTimeout: -1})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

// makeContext returns a context whose deadline only a failing test reaches.
func makeContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func signUntil(t testing.TB, c *client.Client, account uint64, operation client.Operation, expiry time.Time) *client.Transaction {
	t.Helper()
	key, err := c.DeriveDevelopmentKey(account)
	if err != nil {
		t.Fatal(err)
	}
	transaction, err := c.SignWithNonce(account, key, operation, c.AllocateNonce(account), expiry)
	if err != nil {
		t.Fatal(err)
	}
	return transaction
}

func signOperation(t testing.TB, c *client.Client, account uint64, operation client.Operation) *client.Transaction {
	t.Helper()
	key, err := c.DeriveDevelopmentKey(account)
	if err != nil {
		t.Fatal(err)
	}
	transaction, err := c.SignWithExpiry(account, key, operation, time.Now().Add(time.Hour))
	if err != nil {
		t.Fatal(err)
	}
	return transaction
}

func submitExpecting(t *testing.T, c *client.Client, transaction *client.Transaction, status client.Status, code string) *client.Receipt {
	t.Helper()
	receipt, err := c.Submit(makeContext(t), transaction)
	if err != nil || receipt.Status != status || receipt.Code != code {
		t.Fatalf("Submit = %+v, %v, expected status %q and code %q", receipt, err, status, code)
	}
	return receipt
}

func checkBalance(t *testing.T, c *client.Client, account, expected uint64) {
	t.Helper()
	answer, err := c.Read(makeContext(t), client.QueryAccount(account))
	if err != nil || answer.Account == nil || answer.Account.Balance != expected {
		t.Fatalf("account %d = %+v, %v, expected balance %d", account, answer.Account, err, expected)
	}
}
