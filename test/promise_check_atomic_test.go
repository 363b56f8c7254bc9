//go:build linux && byzantine && promises

package test

import (
	"context"
	"fmt"
	"slices"

	"github.com/remint/remint/client"
)

// probeLimitedKey is the limited key that a probe adds to its accounts.
var probeLimitedKey = client.NewPrivateKey([32]byte{2})

// runAtomicRound gives account a limited key, which then signs 1 to 16 transfers as one transaction. In half of the
// rounds the last one fails. `remint check` compares the balances that the probe reads with those of its model.
func (p *probe) runAtomicRound(ctx context.Context, account uint64) error {
	if p.ledger.Genesis().Parameters.RulesVersion < 4 {
		return nil
	}
	ownerKey, err := p.ledger.DeriveDevelopmentKey(account)
	if err != nil {
		return err
	}
	limits := client.KeyLimits{Kinds: []client.OperationKind{client.KindTransfer}, DailyLimit: 100_000}
	addition := client.AddLimitedKey(client.MakeAccountKey(probeLimitedKey.Public()), limits)
	err = p.submitAtomic(ctx, account, ownerKey, "", addition)
	if err != nil {
		return err
	}
	// An atomic transaction must fit in one chunk.
	maxStepCount := min(16, p.ledger.Genesis().Parameters.ChunkTransactions)
	transfers, code := slices.Repeat([]client.Operation{client.Transfer(0, 1)}, 1+p.random.IntN(maxStepCount)), ""
	if p.random.IntN(2) == 0 {
		transfers[len(transfers)-1].To, code = 1<<40, "unknown_recipient"
	}
	return p.submitAtomic(ctx, account, probeLimitedKey, code, transfers...)
}

// submitAtomic records the outcome of operations, which must have expectedCode.
func (p *probe) submitAtomic(
	ctx context.Context, account uint64, key client.Signer, expectedCode string, operations ...client.Operation,
) error {
	transaction, err := p.ledger.SignAtomic(ctx, account, []client.Signer{key}, operations, client.SignOptions{})
	if err != nil {
		return err
	}
	return p.recordAtomic(ctx, account, transaction, expectedCode)
}

// recordAtomic submits transaction, whose first party is account, and records its outcome, which must have expectedCode.
func (p *probe) recordAtomic(ctx context.Context, account uint64, transaction *client.Transaction, expectedCode string) error {
	receipt, err := submitUntilAdmitted(ctx, p.ledger, transaction)
	if err != nil {
		return fmt.Errorf("submit %s: %w", formatID(transaction), err)
	}
	if receipt.Code != expectedCode {
		return fmt.Errorf("%s has code=%q, expected %q", formatID(transaction), receipt.Code, expectedCode)
	}
	return p.writeRecord(traceLine{
		"op": "atomic", "account": account, "id": formatID(transaction), "nonce": transaction.Nonce(),
		"status": receipt.Status, "code": receipt.Code, "height": receipt.Height,
	})
}
