package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

type (
	// AccountKey is an Ed25519 key or a passkey. Its text has 64 or 66 hexadecimal digits, as in the TypeScript SDK.
	AccountKey = protocol.AccountKey
	// AccountKeys is who can sign for an account.
	AccountKeys = market.AccountKeys
	// Recovery is an account's recovery key, and the state of its recovery.
	Recovery = market.Recovery
	// RecoveryChange is a replacement or removal of the recovery key that waits for its delay.
	RecoveryChange = market.RecoveryChange
	// KeyLimits is what a limited key may do.
	KeyLimits = market.KeyLimits
	// LimitedKey is a key with its KeyLimits.
	LimitedKey = market.LimitedKey
)

// NoDailyLimit is the KeyLimits.DailyLimit of a key that may spend any amount.
const NoDailyLimit = contract.NoDailyLimit

// ErrNoAccount reports a proof that a key is linked to no account for which it can sign.
var ErrNoAccount = errors.New("the key finds no account")

// UnlinkedKeyError reports that Account got a key without a link. That does not show that Account belongs to the key's holder,
// because anybody can add a known key to an account. The holder confirms an account of its own with LinkKey. It declines another
// with SignUpNewKey or, if that fails too, with OpenAccount and a LinkKey of the new account.
type UnlinkedKeyError struct {
	Key     AccountKey
	Account uint64
}

func (e *UnlinkedKeyError) Error() string {
	return fmt.Sprintf("key %s was given to account %d but is not linked: anybody can add a key, so "+
		"have it sign link_key for that account only if that is its holder's, and otherwise for an account from open_account", e.Key, e.Account)
}

// MakeAccountKey returns the AccountKey of an Ed25519 key.
func MakeAccountKey(key PublicKey) AccountKey { return protocol.MakeAccountKey(key) }

// AddLimitedKey lets key sign alone for the signing account, within limits, or replaces the limits of key. It needs
// rules version 4.
func AddLimitedKey(key AccountKey, limits KeyLimits) Operation { return limits.MakeOperation(key) }

// SetRecovery replaces the recovery key, and cancels a pending recovery. delay is from 1 ms to a year. From rules
// version 4 on, a replacement takes effect after the current key's delay. The current key and delay withdraw it.
func SetRecovery(key AccountKey, delay time.Duration) Operation {
	return Operation{Kind: market.SetRecovery, Key: key, DelayMs: uint64(max(delay.Milliseconds(), 0))}
}

// FindAccount returns the account to which key is linked, after a proof that key can still sign for it.
// Otherwise it fails with ErrNoAccount, or like Read. If an older account contests the link, it acts like FindOrOpenAccount.
func (c *Client) FindAccount(ctx context.Context, key AccountKey) (uint64, error) {
	account, err := c.findKeyLink(ctx, key, searchLink)
	if err != nil {
		return 0, err
	}
	if account == nil {
		return 0, fmt.Errorf("%w: key %s is not linked", ErrNoAccount, key)
	}
	return c.confirmLink(ctx, *account, key)
}

// confirmLink returns account, to which key is linked, if key can still sign for it.
func (c *Client) confirmLink(ctx context.Context, account uint64, key AccountKey) (uint64, error) {
	canSign, err := c.checkAccountKey(ctx, account, key)
	if err != nil {
		return 0, err
	}
	if !canSign {
		return 0, fmt.Errorf("%w: key %s was removed from account %d", ErrNoAccount, key, account)
	}
	return account, nil
}

// checkAccountKey reports, with a proof, whether key can sign for account.
func (c *Client) checkAccountKey(ctx context.Context, account uint64, key AccountKey) (bool, error) {
	answer, err := c.Read(ctx, QueryKeys(account))
	return answer.Keys != nil && slices.Contains(answer.Keys.Keys, key), err
}

// FindOrOpenAccount returns the account of newKey, and opens it at the expense of payer if there is none. It is
// safe to repeat after any error, and to call concurrently: a linked key never opens a second account. A key that AddKey,
// FinishRecovery or RotateKey gave to an account gets an UnlinkedKeyError until it signs LinkKey. Until the network has
// migrated its keys to rules version 6, the call waits or returns ErrKeysNotMigrated.
func (c *Client) FindOrOpenAccount(
	ctx context.Context, payer uint64, payerKey Signer, newKey AccountKey,
) (uint64, error) {
	return c.findOrOpenAccount(ctx, payer, payerKey, newKey, searchAllHolders)
}

// SignUpNewKey is FindOrOpenAccount for a key that its holder has added to no account, such as that of a new player. An account
// that has added newKey is then a stranger's, so it causes no UnlinkedKeyError, and no gateway's index is needed.
func (c *Client) SignUpNewKey(ctx context.Context, payer uint64, payerKey Signer, newKey AccountKey) (uint64, error) {
	return c.findOrOpenAccount(ctx, payer, payerKey, newKey, searchOldHolders)
}

func (c *Client) findOrOpenAccount(ctx context.Context, payer uint64, payerKey Signer, newKey AccountKey, search keySearch) (uint64, error) {
	if !newKey.IsSecure() {
		return 0, fmt.Errorf("newKey=%s is not a curve point or has small order", newKey)
	}
	// The first search may be stale, so the ledger checks that newKey has no holder. If it has one, the receipt makes the second
	// search reflect every operation that was sealed before this call.
	for options := (SignOptions{isConditional: search == searchAllHolders}); ; options.isConditional = false {
		if account, err := c.findKeyLink(ctx, newKey, search); err != nil {
			return 0, err
		} else if account != nil {
			return c.confirmLink(ctx, *account, newKey)
		}
		switch _, receipt, err := c.SubmitWithOptions(ctx, payer, payerKey, OpenAccount(newKey), options); {
		case err != nil:
			return 0, err
		case receipt.Status == StatusOK:
			return receipt.Allocated, nil
		case receipt.reason == market.CodeAccountExists:
			return c.FindAccount(ctx, newKey)
		case receipt.reason != market.CodeKeyExists || !options.isConditional:
			return 0, fmt.Errorf("open_account of payer=%d %s with %s", payer, receipt.Status, receipt.Code)
		}
	}
}
