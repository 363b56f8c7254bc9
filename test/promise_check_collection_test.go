//go:build linux && byzantine && promises

package test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/client"
)

// collectionProbe is the part of a probe that checks idempotency keys, mints, burns and complete lists.
type collectionProbe struct {
	*probe
	random *rand.Rand
	// histories holds the account histories that it has listed, for requireHistories.
	histories []listedHistory
}

// listedHistory holds the transaction IDs, newest first, that ListTransactions has proven complete up to height.
type listedHistory struct {
	account, height uint64
	ids             []string
}

// callUntilAnswered repeats call after a temporary refusal, and while no gateway accepts a connection.
func callUntilAnswered[T any](ctx context.Context, call func() (T, error)) (T, error) {
	for {
		result, err := call()
		refusal := new(client.RefusalError)
		if isRefused := errors.As(err, &refusal) && refusal.IsTemporary(); !isRefused && !isConnectionFailure(err) || ctx.Err() != nil {
			return result, err
		}
		time.Sleep(max(refusal.RetryDelay, pollInterval))
	}
}

func (c *collectionProbe) runRound() error {
	creator, player := accountCount/2+c.random.Uint64N(accountCount/4), accountCount*3/4+c.random.Uint64N(accountCount/4)
	if _, err := c.submitIdempotent(creator, client.Transfer(player, 1), ""); err != nil || c.ledger.Genesis().Parameters.RulesVersion < 6 {
		return err
	}
	drop := 1<<32 + c.random.Uint64N(1<<32)
	mint := client.MintItem(drop, player)
	if _, err := c.submitIdempotent(creator, client.CreateDrop(drop, client.DropTerms{Supply: 4, Price: 1}), ""); err != nil {
		return err
	}
	// itemHistories holds the expected transaction IDs of each serial, newest first.
	var itemHistories [4][]string
	for serial := range uint64(3) {
		receipt, err := c.submitIdempotent(creator, mint, "")
		if err != nil || receipt.Allocated != serial {
			return fmt.Errorf("the mint of drop=%d has %+v with error=%w, expected serial=%d", drop, receipt, err, serial)
		}
		itemHistories[serial] = []string{fmt.Sprintf("%x", receipt.TransactionID[:])}
		if err := c.checkLists(player, receipt.Height, drop, []uint64{0, 1, 2}[:serial+1], itemHistories); err != nil {
			return err
		}
	}
	craftID, err := c.submitCraft(client.Step{Account: player, Operation: client.BurnItem(drop, 0)}, client.Step{Account: creator, Operation: mint})
	if err != nil {
		return err
	}
	burn, err := c.submitIdempotent(player, client.BurnItem(drop, 1), "")
	if err != nil {
		return err
	}
	itemHistories[0] = slices.Insert(itemHistories[0], 0, craftID)
	itemHistories[1] = slices.Insert(itemHistories[1], 0, fmt.Sprintf("%x", burn.TransactionID[:]))
	itemHistories[3] = []string{craftID}
	err = c.checkLists(player, burn.Height, drop, []uint64{2, 3}, itemHistories)
	// A burn frees no serial.
	_, mintErr := c.submitIdempotent(creator, mint, "sold_out")
	return errors.Join(err, mintErr, c.runTermsRound(creator, player))
}

// checkLists checks the lists of player and of the items of drop, after the receipt with height.
func (c *collectionProbe) checkLists(player, height, drop uint64, expectedSerials []uint64, itemHistories [4][]string) error {
	ctx, cancel := context.WithTimeout(c.scenario.Context(), waitTimeout)
	defer cancel()
	err := errors.Join(c.checkInventory(ctx, player, drop, expectedSerials), c.recordHistory(ctx, player, height))
	for serial, expectedIDs := range itemHistories {
		err = errors.Join(err, c.checkItem(ctx, drop, uint64(serial), expectedIDs))
	}
	return err
}

// submitIdempotent sends operation with one idempotency key from three clients at once, of which one abandons its call. It
// then repeats the key with the same and with another operation. checkRecord finds a second execution, which has no receipt.
func (c *collectionProbe) submitIdempotent(account uint64, operation client.Operation, expectedCodes ...string) (*client.Receipt, error) {
	ctx, cancel := context.WithTimeout(c.scenario.Context(), waitTimeout)
	defer cancel()
	key, err := c.ledger.DeriveDevelopmentKey(account)
	if err != nil {
		return nil, err
	}
	idempotencyKey := fmt.Sprintf("order-%d", c.random.Uint64())
	submit := func(ctx context.Context, ledger *client.Client, operation client.Operation) (*client.Receipt, error) {
		return callUntilAnswered(ctx, func() (*client.Receipt, error) {
			_, receipt, err := ledger.SubmitWithOptions(ctx, account, key, operation, client.SignOptions{IdempotencyKey: &idempotencyKey})
			return receipt, err
		})
	}
	abandonedCtx, abandon := context.WithTimeout(ctx, time.Duration(c.random.Int64N(int64(500*time.Millisecond))))
	defer abandon()
	var calls errgroup.Group
	var receipts [4]*client.Receipt
	for index, callCtx := range []context.Context{ctx, ctx, abandonedCtx} {
		calls.Go(func() error {
			ledger, err := client.New(c.genesis, client.Config{Gateways: c.gateways, RootCAs: c.scenario.rootCAs})
			if err != nil {
				return err
			}
			defer ledger.Close()
			// Distinct times give distinct expiries, and thus distinct transactions.
			time.Sleep(time.Duration(index) * 5 * time.Millisecond)
			if receipts[index], err = submit(callCtx, ledger, operation); callCtx == abandonedCtx {
				return nil
			}
			return err
		})
	}
	if err = calls.Wait(); err == nil {
		receipts[3], err = submit(ctx, c.ledger, operation)
	}
	if err != nil {
		return nil, fmt.Errorf("%s of account=%d with idempotency key %s: %w", operation.Kind, account, idempotencyKey, err)
	}
	first := receipts[0]
	for _, receipt := range receipts {
		if receipt != nil && (receipt.TransactionID != first.TransactionID || receipt.Height != first.Height ||
			receipt.Code != first.Code || !slices.Contains(expectedCodes, receipt.Code)) {
			return nil, fmt.Errorf("idempotency key %s has %+v and %+v, expected one outcome with a code of %q", idempotencyKey, first, receipt, expectedCodes)
		}
	}
	nonce, _ := client.DeriveNonce(idempotencyKey) // The calls have accepted the key.
	line := traceLine{"account": account, "id": fmt.Sprintf("%x", first.TransactionID[:]), "nonce": nonce, "status": first.Status, "code": first.Code, "height": first.Height}
	decoder := json.NewDecoder(bytes.NewReader(append(operation.AppendJSONFields([]byte("{")), '}')))
	decoder.UseNumber()
	if err := errors.Join(decoder.Decode(&line), c.writeRecord(line)); err != nil {
		return nil, err
	}
	if _, err := submit(ctx, c.ledger, client.Transfer(0, 2)); !errors.Is(err, client.ErrIdempotencyConflict) {
		return nil, fmt.Errorf("another operation with idempotency key %s has error=%w, expected ErrIdempotencyConflict", idempotencyKey, err)
	}
	return first, nil
}

// submitCraft records the success of steps, each from another account, as one transaction, and returns its ID.
func (c *collectionProbe) submitCraft(steps ...client.Step) (string, error) {
	ctx, cancel := context.WithTimeout(c.scenario.Context(), waitTimeout)
	defer cancel()
	transaction, err := signSteps(ctx, c.ledger, []uint64{steps[0].Account, steps[1].Account}, steps)
	if err != nil {
		return "", err
	}
	return formatID(transaction), c.recordAtomic(ctx, steps[0].Account, transaction, "")
}

// listCompletely returns the rows and the pages of a list, which must be proven complete.
func listCompletely[T any](ctx context.Context, limit uint32, list func(client.PageRequest) (client.Page[T], error)) (rows []T, pages []client.Page[T], _ error) {
	for request := (client.PageRequest{Limit: limit}); len(pages) == 0 || request.Cursor != ""; {
		page, err := callUntilAnswered(ctx, func() (client.Page[T], error) { return list(request) })
		if err != nil {
			return nil, nil, fmt.Errorf("cursor=%q: %w", request.Cursor, err)
		}
		// An inventory, which has a TotalCount, is complete only with its last page.
		if !page.IsComplete && (page.TotalCount == nil || page.NextCursor == "") {
			return nil, nil, fmt.Errorf("the page at cursor=%q is not proven complete", request.Cursor)
		}
		rows, pages, request.Cursor = append(rows, page.Rows...), append(pages, page), page.NextCursor
	}
	return rows, pages, nil
}

// checkInventory requires that account has exactly expectedSerials of drop, among a proven number of items.
func (c *collectionProbe) checkInventory(ctx context.Context, account, drop uint64, expectedSerials []uint64) error {
	atMs := c.getElapsedMs()
	rows, pages, err := listCompletely(ctx, 2, func(request client.PageRequest) (client.Page[client.ItemRow], error) {
		return c.ledger.ListItems(ctx, account, request)
	})
	if err != nil {
		return fmt.Errorf("ListItems of account=%d: %w", account, err)
	}
	var serials []uint64
	for _, row := range rows {
		if row.Drop == drop {
			serials = append(serials, row.Serial)
		}
		if row.Height != rows[0].Height {
			return fmt.Errorf("the items of account=%d have the heights %d and %d, expected one", account, rows[0].Height, row.Height)
		}
		err = errors.Join(err, c.writeRecord(traceLine{"op": "get_item", "drop": row.Drop, "serial": row.Serial, "at_ms": atMs, "height": row.Height, "value": row.Item}))
	}
	if count := pages[0].TotalCount; !slices.Equal(serials, expectedSerials) || count == nil || *count != uint64(len(rows)) {
		return fmt.Errorf("account=%d has the items %+v, expected TotalCount of them and the serials %v of drop=%d", account, rows, expectedSerials, drop)
	}
	return err
}

// checkItem records a read of an item, and requires that its history has exactly expectedIDs.
func (c *collectionProbe) checkItem(ctx context.Context, drop, serial uint64, expectedIDs []string) error {
	atMs := c.getElapsedMs()
	answer, readErr := readUntilConnected(ctx, c.ledger, client.QueryItem(drop, serial))
	events, _, err := listCompletely(ctx, 1, func(request client.PageRequest) (client.Page[client.Event], error) {
		return c.ledger.ListItemHistory(ctx, drop, serial, request)
	})
	if err = errors.Join(readErr, err); err != nil || !slices.Equal(listEventIDs(events), expectedIDs) {
		return fmt.Errorf("drop=%d serial=%d has the history %v with error=%w, expected %v", drop, serial, listEventIDs(events), err, expectedIDs)
	}
	return c.writeRecord(traceLine{"op": "get_item", "drop": drop, "serial": serial, "at_ms": atMs, "height": answer.Height, "value": answer.Value()})
}

// recordHistory lists the history of account, which must be complete up to minHeight at least.
func (c *collectionProbe) recordHistory(ctx context.Context, account, minHeight uint64) error {
	events, pages, err := listCompletely(ctx, 8, func(request client.PageRequest) (client.Page[client.Event], error) {
		return c.ledger.ListTransactions(ctx, account, request)
	})
	if err != nil {
		return fmt.Errorf("ListTransactions of account=%d: %w", account, err)
	}
	if pages[0].IndexedHeight < minHeight {
		return fmt.Errorf("the history of account=%d has indexed_height=%d, expected at least %d", account, pages[0].IndexedHeight, minHeight)
	}
	c.histories = append(c.histories, listedHistory{account, pages[0].IndexedHeight, listEventIDs(events)})
	return nil
}

func listEventIDs(events []client.Event) (ids []string) {
	for _, event := range events {
		ids = append(ids, formatID(event.Transaction))
	}
	return ids
}

// exportedTransaction is a line of an export, or one of its Operations.
type exportedTransaction struct {
	ID, Op, Status  string
	Height, Account uint64
	To              *uint64
	ItemOwner       *uint64 `json:"item_owner"`
	Sale            *struct{ Seller uint64 }
	Operations      []exportedTransaction
}

// concernsAccount is the filter of ListTransactions, for the operations that the accounts of the probes take part in.
func (e exportedTransaction) concernsAccount(account uint64, isSuccess bool) bool {
	isCounterparty := e.To != nil && *e.To == account || e.ItemOwner != nil && *e.ItemOwner == account ||
		e.Op == "buy_item" && e.Sale != nil && e.Sale.Seller == account
	return e.Account == account || isSuccess && isCounterparty ||
		slices.ContainsFunc(e.Operations, func(step exportedTransaction) bool { return step.concernsAccount(account, isSuccess) })
}

// requireHistories requires that each listed history has exactly the rows of export up to its height.
func (c *collectionProbe) requireHistories(export []exportedTransaction) {
	for _, history := range c.histories {
		var expectedIDs []string
		for _, line := range slices.Backward(export) {
			if line.Height <= history.height && line.concernsAccount(history.account, line.Status == "ok") {
				expectedIDs = append(expectedIDs, line.ID)
			}
		}
		if !slices.Equal(history.ids, expectedIDs) {
			c.scenario.Errorf("the history of account=%d at height=%d is %v, expected %v", history.account, history.height, history.ids, expectedIDs)
		}
	}
}
