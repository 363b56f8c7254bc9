package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// keyAccountPageRows bounds the accounts whose keys are read at once for one gateway.
const keyAccountPageRows = maxPageRows

// maxShortPageRows is the most accounts of a page that are proven without waiting for the other long pages of its gateway.
// A list is unproven, so false ones could otherwise overload the client until it misses the honest list.
const maxShortPageRows = 8

// maxKeyHolders bounds the proofs that one call reads, because any account can lengthen the list of a key's holders.
const maxKeyHolders = 16_384

// ErrTooManyHolders reports that accounts got a key too often to prove that none of them can sign with it.
var ErrTooManyHolders = errors.New("the key has had too many holders to check")

// CheckKeyIsUnused returns an UnlinkedKeyError if key, which has no link, can sign for an account. A proof covers every
// account that got key under rules version 5. Finding an older one, or one of a development genesis, needs one honest
// gateway, so it also asks all, and waits up to Config.SilenceTimeout for each page. It returns ErrTooManyHolders if
// accounts got key over 16,384 times.
func (c *Client) CheckKeyIsUnused(ctx context.Context, key AccountKey) error {
	// The holders come first, because only their list has a known length, and the gateways' lists repeat them.
	isChecked := map[uint64]bool{}
	if err := c.checkKeyHolders(ctx, key, isChecked); err != nil {
		return err
	}
	return c.checkListedAccounts(ctx, key, isChecked)
}

// checkKeyHolders is CheckKeyIsUnused for the accounts in the state's list of the holders of key. It adds them to isChecked.
func (c *Client) checkKeyHolders(ctx context.Context, key AccountKey, isChecked map[uint64]bool) error {
	// A gateway that lacks rules version 5 rejects a query for a holder.
	if c.getKnownRules() < protocol.Rules5 {
		if counter, err := c.Read(ctx, QueryKeyLink(market.HolderCounterKey)); err != nil || counter.KeyLink == nil {
			return err
		}
	}
	head, err := c.Read(ctx, Query{kind: queryKeyHolder, key: key})
	if err == nil && head.keyHolderCount > maxKeyHolders {
		return fmt.Errorf("%w: accounts got key %s %d times, expected at most %d: sign link_key with it if its holder has an account, "+
			"and otherwise send open_account", ErrTooManyHolders, key, head.keyHolderCount, maxKeyHolders)
	}
	for first := uint64(0); first < head.keyHolderCount && err == nil; first += keyAccountPageRows {
		accounts := make([]uint64, min(keyAccountPageRows, head.keyHolderCount-first))
		var reads errgroup.Group
		for offset := range accounts {
			reads.Go(func() error {
				answer, err := c.Read(ctx, Query{kind: queryKeyHolder, key: key, subID: first + uint64(offset)})
				accounts[offset] = answer.keyHolder
				return err
			})
		}
		if err = reads.Wait(); err != nil {
			return err
		}
		var unchecked []uint64
		for _, account := range accounts {
			if !isChecked[account] {
				unchecked, isChecked[account] = append(unchecked, account), true
			}
		}
		var finding *UnlinkedKeyError
		if finding, err = c.findSigningAccount(ctx, key, unchecked); finding != nil {
			return finding
		}
	}
	return err
}

// checkListedAccounts is CheckKeyIsUnused for the accounts that the gateways name. No proof shows that their lists are complete.
func (c *Client) checkListedAccounts(ctx context.Context, key AccountKey, isChecked map[uint64]bool) error {
	required, listTimeout := c.requireLatest(), c.getArchiveTimeout()
	findings, errs := make([]*UnlinkedKeyError, len(c.gateways)), make([]error, len(c.gateways))
	// The requests lack the deadline of ctx, because a gateway would report it before ctx ends, and so count as silent.
	listCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	defer context.AfterFunc(c.ctx, cancel)()
	var searches sync.WaitGroup
	for index, g := range c.gateways {
		searches.Go(func() {
			findings[index], errs[index] = c.searchKeyAccounts(
				ctx, startWatchdog(listCtx, listTimeout), g.getConnection(), key, isChecked, required.minHeight, c.config.SilenceTimeout)
			if findings[index] != nil {
				cancel()
			}
		})
	}
	searches.Wait()
	if finding := cmp.Or(findings...); finding != nil {
		return finding
	}
	// An honest gateway may not have had its time, so another one's empty list decides nothing.
	if err := cmp.Or(ctx.Err(), listCtx.Err()); err != nil {
		return fmt.Errorf("list the accounts of key %s: %w", key, err)
	}
	if final, isFinal := errors.AsType[finalError](errors.Join(errs...)); isFinal || slices.Contains(errs, nil) {
		return final.err
	}
	finding, err := callWithFailover(ctx, c, required, func(listCtx context.Context, g *connection) (*UnlinkedKeyError, error) {
		return c.searchKeyAccounts(ctx, startWatchdog(listCtx, listTimeout), g, key, isChecked, required.minHeight, listTimeout)
	})
	if finding != nil {
		return finding
	}
	return err
}

// searchKeyAccounts returns the first account in the list of g for which key can sign. Without one, it fails if the
// list may lack a height up to minHeight. A lagging gateway thus still reveals an older account. w ends only the
// requests to g, so that a delayed proof hides no account of a page that has arrived. It stops w.
func (c *Client) searchKeyAccounts(
	ctx context.Context, w *watchdog, g *connection, key AccountKey, isChecked map[uint64]bool, minHeight uint64, pageTimeout time.Duration,
) (_ *UnlinkedKeyError, staleErr error) {
	defer func() { _ = w.stop(nil) }()
	listDeadline := time.Now().Add(w.timeout)
	holderPageCount := (len(isChecked) + keyAccountPageRows - 1) / keyAccountPageRows
	for page := (&remintv1.Page{Limit: keyAccountPageRows}); ; {
		request := connect.NewRequest(&remintv1.ListKeyAccountsRequest{Key: key.Bytes(), Page: page})
		pageCtx, cancel := context.WithTimeout(w.ctx, pageTimeout)
		response, err := g.storefront.ListKeyAccounts(pageCtx, request)
		cancel()
		if err != nil {
			return nil, err
		}
		list := response.Msg
		if len(list.Accounts) > keyAccountPageRows || list.NextCursor != "" && list.NextCursor == page.Cursor {
			return nil, newProofError("a page of %d accounts exceeds its limit or repeats its cursor", len(list.Accounts))
		}
		rowCount := len(list.Accounts)
		unchecked := slices.DeleteFunc(list.Accounts, func(account uint64) bool { return isChecked[account] })
		// Strangers can put proven holders before the account, so the pages that those can fill do not use up the timeout.
		if len(unchecked) < rowCount && holderPageCount > 0 {
			holderPageCount--
			listDeadline = time.Now().Add(w.timeout)
			w.timer.Reset(w.timeout)
		}
		isLong := len(unchecked) > maxShortPageRows
		if isLong {
			// The wait for other calls is no delay of g, whose list may be the only true one.
			remainingTime := time.Until(listDeadline)
			w.timer.Stop()
			select {
			case g.longPageLock <- struct{}{}:
			case <-ctx.Done():
				return nil, finalError{ctx.Err()}
			}
			listDeadline = time.Now().Add(remainingTime)
			w.timer.Reset(remainingTime)
		}
		finding, err := c.findSigningAccount(ctx, key, unchecked)
		if isLong {
			<-g.longPageLock
		}
		if err != nil {
			return nil, finalError{err}
		} else if finding != nil {
			return finding, nil
		}
		if staleErr == nil {
			progress := remintv1.ParseProgress(response.Header())
			staleErr = cmp.Or(c.checkProgress(ctx, progress, 0), c.checkHeight(list.IndexedHeight, minHeight))
		}
		if page.Cursor = list.NextCursor; page.Cursor == "" {
			return nil, staleErr
		}
	}
}

// findSigningAccount returns the first of accounts for which key provably can sign, or nil.
func (c *Client) findSigningAccount(ctx context.Context, key AccountKey, accounts []uint64) (*UnlinkedKeyError, error) {
	canSign := make([]bool, len(accounts))
	var reads errgroup.Group
	for index, account := range accounts {
		reads.Go(func() (err error) {
			canSign[index], err = c.checkAccountKey(ctx, account, key)
			return err
		})
	}
	err := reads.Wait()
	if index := slices.Index(canSign, true); index >= 0 {
		return &UnlinkedKeyError{Key: key, Account: accounts[index]}, nil
	}
	return nil, err
}
