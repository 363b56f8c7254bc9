package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// migrationPollInterval separates the reads of a call that waits for the migration of keys.
const migrationPollInterval = 500 * time.Millisecond

// maxListedAccounts bounds the proofs of a sign-up for a gateway's list of accounts, and maxExaminedHolders those for the state's.
const maxListedAccounts, maxExaminedHolders = 64, 256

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

// keySearch selects what findKeyLink does for a key without a link.
type keySearch int

const (
	// searchLink returns no account.
	searchLink keySearch = iota
	// searchOldHolders checks the accounts that had the key in the genesis or before rules version 6. No stranger can add to those.
	searchOldHolders
	// searchAllHolders also checks those that have added the key since.
	searchAllHolders
)

// CheckKeyIsUnused returns the UnlinkedKeyError or ErrKeysNotMigrated that FindOrOpenAccount would return for key. It only
// reads, so its result can be as old as that of Read.
func (c *Client) CheckKeyIsUnused(ctx context.Context, key AccountKey) error {
	_, err := c.findKeyLink(ctx, key, searchAllHolders)
	return err
}

// findKeyLink returns the account to which key is linked, or nil if key may open one. Anybody can open an account
// for key, so that link does not hide an older account.
func (c *Client) findKeyLink(ctx context.Context, key AccountKey, search keySearch) (account *uint64, _ error) {
	isLookup := search == searchLink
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
	if err := c.checkHolders(ctx, key, holders); err != nil || status.LinkedAccount != nil || search != searchAllHolders {
		return status.LinkedAccount, err
	}
	return nil, c.checkLaterHolders(ctx, key)
}

// checkLaterHolders is checkHolders for the accounts that got key without its signature. The state lists them from rules
// version 7 on. Only a gateway's index has those of version 6, and can pass over many former holders.
func (c *Client) checkLaterHolders(ctx context.Context, key AccountKey) error {
	head, holders, err := c.readKeyHolders(ctx, key)
	if err != nil {
		return fmt.Errorf("read the holders of key %s: %w", key, err)
	}
	if err := c.checkHolders(ctx, key, holders); err != nil {
		return err
	}
	request := &remintv1.ListKeyAccountsRequest{Key: key.Bytes(), Page: &remintv1.Page{Limit: maxListedAccounts}}
	listed, err := requestPage(ctx, c, storefront.ListKeyAccounts, request, func(response *remintv1.ListKeyAccountsResponse) (Page[uint64], error) {
		if len(response.Accounts) > maxListedAccounts {
			return Page[uint64]{}, newProofError("a page has %d accounts, expected at most %d", len(response.Accounts), maxListedAccounts)
		}
		return Page[uint64]{Rows: response.Accounts, IndexedHeight: response.IndexedHeight}, nil
	})
	if err != nil {
		return fmt.Errorf("list the accounts of key %s: %w", key, err)
	}
	if err := c.checkHolders(ctx, key, listed.Rows); err != nil || head.keyHolderCount <= maxExaminedHolders {
		return err
	}
	// Any of the unexamined holders may still have key.
	return &UnlinkedKeyError{Key: key, Account: head.keyHolder}
}

// readKeyHolders returns the first element of the state's list of the holders of key, and its last maxExaminedHolders accounts.
func (c *Client) readKeyHolders(ctx context.Context, key AccountKey) (head Answer, holders []uint64, err error) {
	if head, err = c.Read(ctx, Query{kind: queryKeyHolder, key: key}); err != nil {
		return head, nil, err
	}
	var queries []Query
	for index := head.keyHolderCount - min(head.keyHolderCount, maxExaminedHolders); index < head.keyHolderCount; index++ {
		queries = append(queries, Query{kind: queryKeyHolder, key: key, id: index})
	}
	answers, errs := c.readEach(ctx, queries)
	for _, answer := range answers {
		holders = append(holders, answer.keyHolder)
	}
	return head, holders, cmp.Or(errs...)
}

// checkHolders returns an UnlinkedKeyError for the first of accounts for which key provably can sign.
func (c *Client) checkHolders(ctx context.Context, key AccountKey, accounts []uint64) error {
	queries := make([]Query, len(accounts))
	for index, account := range accounts {
		queries[index] = QueryKeys(account)
	}
	answers, errs := c.readEach(ctx, queries)
	for index, answer := range answers {
		if errs[index] != nil {
			return errs[index]
		} else if answer.Keys != nil && slices.Contains(answer.Keys.Keys, key) {
			return &UnlinkedKeyError{Key: key, Account: accounts[index]}
		}
	}
	return nil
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
