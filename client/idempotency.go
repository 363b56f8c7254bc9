package client

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/protocol"
)

// MaxIdempotencyKeyBytes is the greatest length of an idempotency key.
const MaxIdempotencyKeyBytes = 255

// ErrIdempotencyConflict reports a proof that an account has used an idempotency key for another operation.
var ErrIdempotencyConflict = errors.New("the idempotency key belongs to another operation")

// DeriveNonce returns the permanent nonce of idempotencyKey, whose bytes count exactly. The result is from 2^62 to below 2^63,
// apart from the nonces of AllocateNonce and from order numbers.
func DeriveNonce(idempotencyKey string) (uint64, error) {
	if idempotencyKey == "" || len(idempotencyKey) > MaxIdempotencyKeyBytes || !utf8.ValidString(idempotencyKey) {
		return 0, fmt.Errorf("the idempotency key has %d bytes, expected valid UTF-8 of 1 to %d", len(idempotencyKey), MaxIdempotencyKeyBytes)
	}
	hash := protocol.HashBytes(protocol.DomainIdempotencyKey, []byte(idempotencyKey))
	return 1<<62 | binary.BigEndian.Uint64(hash[:])>>2, nil
}

// resolveIdempotencyKey returns o with the Nonce of its IdempotencyKey, if it has one.
func (o SignOptions) resolveIdempotencyKey() (SignOptions, error) {
	if o.IdempotencyKey == nil {
		return o, nil
	}
	if o.Nonce != nil {
		return o, errors.New("SignOptions has both Nonce and IdempotencyKey, expected at most one")
	}
	nonce, err := DeriveNonce(*o.IdempotencyKey)
	o.Nonce, o.IdempotencyKey = &nonce, nil
	return o, err
}

// FindTransaction returns the transaction that account has executed with idempotencyKey, as VerifyTransaction does, or nil after
// a proof that there is none yet. If expected is not empty, any other operations give ErrIdempotencyConflict. It returns
// ErrNonceUsed if the key is used and no gateway supplies its transaction.
func (c *Client) FindTransaction(ctx context.Context, account uint64, idempotencyKey string, expected ...Operation) (*Event, error) {
	nonce, err := DeriveNonce(idempotencyKey)
	if err != nil {
		return nil, err
	}
	answer, err := c.Read(ctx, QueryNonce(account, nonce))
	if err != nil || !answer.IsNonceUsed {
		return nil, err
	}
	var event Event
	err = c.visitNonceUses(ctx, account, answer.nonceWriteHeight, 1, func(used uint64) bool { return used == nonce },
		func(_ uint64, use Event) error {
			event = use
			return nil
		})
	if err != nil {
		return nil, fmt.Errorf("idempotency key %q: %w", idempotencyKey, err)
	}
	isEqual := func(step Event, operation Operation) bool {
		return step.Account == account && bytes.Equal(step.Operation.Encode(), operation.Encode())
	}
	if len(expected) > 0 && !slices.EqualFunc(listEventSteps(event), expected, isEqual) {
		return nil, fmt.Errorf("%w: account %d used %q at height %d for transaction %s with {%s}", ErrIdempotencyConflict,
			account, idempotencyKey, event.Receipt.Height, event.Transaction.id, event.Operation.AppendJSONFields(nil))
	}
	return &event, nil
}

// visitNonceUses visits the transactions that have provably used count permanent nonces of account, at maxHeight or below.
// isMissing selects the nonces that it has not visited yet. The history is only a hint, because each receipt proves its use.
// It returns the error of visit, or ErrNonceUsed if no gateway supplies a transaction.
func (c *Client) visitNonceUses(
	ctx context.Context, account, maxHeight uint64, count int, isMissing func(nonce uint64) bool, visit func(nonce uint64, event Event) error,
) error {
	if count == 0 {
		return nil
	}
	var visitErr error
	search := failover{client: c, required: c.requireLatest()}
	err := search.run(ctx, func(ctx context.Context, g *connection) error {
		// Only a visit restarts the timeout, so a gateway cannot prolong the search with irrelevant pages.
		watchdog := startWatchdog(ctx, c.getArchiveTimeout())
		page := &remintv1.Page{Cursor: protocol.MakeEndLocation(maxHeight).FormatCursor(), Limit: uint32(min(max(count, defaultPageRows), maxPageRows))}
		for page.Cursor != "" {
			request := &remintv1.ListTransactionsRequest{Account: account, Page: page, WithReceipts: true}
			response, err := g.storefront.ListTransactions(watchdog.ctx, connect.NewRequest(request))
			if err != nil {
				return watchdog.stop(err)
			}
			for _, row := range response.Msg.Events {
				nonce, event, err := c.verifyNonceUse(row, account, isMissing)
				if err != nil {
					return watchdog.stop(err)
				} else if event == nil {
					continue
				}
				watchdog.restartTimer()
				if visitErr, count = visit(nonce, *event), count-1; visitErr != nil || count == 0 {
					return watchdog.stop(nil)
				}
			}
			page.Cursor = response.Msg.NextCursor
		}
		return watchdog.stop(newProofError("the history of account %d omits the use of %d nonces", account, count))
	})
	if err != nil {
		return fmt.Errorf("%w: account %d used a nonce by height %d, but its transaction is unavailable: %w",
			ErrNonceUsed, account, maxHeight, err)
	}
	return visitErr
}

// verifyNonceUse returns the event of row if that has executed with a nonce of account that isMissing selects, or else nil.
func (c *Client) verifyNonceUse(row *remintv1.Event, account uint64, isMissing func(uint64) bool) (nonce uint64, _ *Event, _ error) {
	envelope, err := protocol.RawTransaction(row.Transaction).DecodeEnvelope()
	if err != nil {
		return 0, nil, nil
	}
	for _, party := range listParties(&envelope) {
		if party.Account == account && isMissing(party.Nonce) {
			event, err := c.VerifyTransaction(row.Transaction, row.GetOutcome().GetReceipt())
			if err != nil || event.Receipt.Status == StatusSkipped {
				return 0, nil, err
			}
			return party.Nonce, &event, nil
		}
	}
	return 0, nil, nil
}

// listEventSteps returns the Steps of an atomic transaction, and otherwise event.
func listEventSteps(event Event) []Event {
	if event.Steps != nil {
		return event.Steps
	}
	return []Event{event}
}
