package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// migrationPollInterval separates the reads of a call that waits for the migration of keys.
const migrationPollInterval = 500 * time.Millisecond

// ErrKeysNotMigrated reports that the state cannot yet prove that a key has no account. That needs rules version 6 and the
// end of its migration. A key that has just been generated has none, so OpenAccount is safe for it.
var ErrKeysNotMigrated = errors.New("the network has not migrated its keys")

// Migration is the progress of the steps that adapt an older state to rules version 6.
type Migration = market.Migration

// QueryMigration selects Answer.Migration.
func QueryMigration() Query { return Query{kind: queryMigration} }

func (q Query) getKeyBucket() *uint64 {
	if q.hasKeyBucket {
		return new(q.id)
	}
	return nil
}

// CheckKeyIsUnused returns the UnlinkedKeyError or ErrKeysNotMigrated that FindOrOpenAccount would return for key.
func (c *Client) CheckKeyIsUnused(ctx context.Context, key AccountKey) error {
	_, err := c.findKeyLink(ctx, key, false)
	return err
}

// findKeyLink returns the account to which key is linked, or nil after a proof that key may open one. Anybody can open an account
// for key, so that link does not hide an older account. With isLookup, it returns nil for every unlinked key.
func (c *Client) findKeyLink(ctx context.Context, key AccountKey, isLookup bool) (account *uint64, _ error) {
	status, err := c.waitForKeyStatus(ctx, key, isLookup)
	if err != nil || isLookup && status.LinkedAccount == nil || status.HasFinalLink(c.genesis.Parameters.RulesVersion) {
		return status.LinkedAccount, err
	}
	holders := status.GenesisAccounts
	if old := status.OldHolder; old != nil && old.HasOthers {
		return nil, &UnlinkedKeyError{Key: key, Account: old.Account}
	} else if old != nil {
		holders = append(holders, old.Account)
	}
	for _, holder := range holders {
		if canSign, err := c.checkAccountKey(ctx, holder, key); err != nil {
			return nil, err
		} else if canSign {
			return nil, &UnlinkedKeyError{Key: key, Account: holder}
		}
	}
	return status.LinkedAccount, nil
}

// waitForKeyStatus returns a status of key that no migration step can change. It waits only for a running migration, and
// with isLookup only for a linked key.
func (c *Client) waitForKeyStatus(ctx context.Context, key AccountKey, isLookup bool) (_ market.KeyStatus, pendingErr error) {
	query, genesisRules := Query{kind: queryKeyStatus, key: key}, c.genesis.Parameters.RulesVersion
	if genesisRules >= protocol.Rules6 && c.genesis.Development {
		query.id, query.hasKeyBucket = market.SelectKeyBucket(key, c.genesis.AccountCount), true
	}
	for {
		answer, err := c.Read(ctx, query)
		if err != nil {
			return market.KeyStatus{}, errors.Join(pendingErr, err)
		}
		status := *answer.keyStatus
		if isLookup && status.LinkedAccount == nil || status.HasFinalLink(genesisRules) || genesisRules >= protocol.Rules6 || status.Cursor.IsFinished() {
			return status, nil
		}
		if isNew, err := c.checkKeyIsNew(ctx, key); isNew || err != nil {
			return status, err
		}
		if status.Cursor.AccountCount == 0 {
			return status, makeActivationError(key)
		}
		pendingErr = fmt.Errorf("%w: %d of %d accounts are migrated", ErrKeysNotMigrated, status.Cursor.MigratedCount, status.Cursor.AccountCount)
		if err := sleep(ctx, migrationPollInterval); err != nil {
			return status, errors.Join(pendingErr, err)
		}
	}
}

// checkKeyIsNew reports whether the lists of holders prove that the migration does not concern key. Only a genesis of rules
// version 5 that is no development one makes them complete.
func (c *Client) checkKeyIsNew(ctx context.Context, key AccountKey) (bool, error) {
	if c.genesis.Parameters.RulesVersion != protocol.Rules5 || c.genesis.Development {
		return false, nil
	}
	list, err := c.Read(ctx, Query{kind: queryKeyHolder, key: key})
	return err == nil && list.keyHolderCount == 0, err
}

func makeActivationError(key AccountKey) error {
	return fmt.Errorf("%w: key %s has no link, and only rules version 6 can prove that it has no account: "+
		"send open_account if the key is new, or link_key if it has an account", ErrKeysNotMigrated, key)
}
