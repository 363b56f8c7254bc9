package client

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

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
	err = c.visitNonceUses(ctx, account, map[uint64]uint64{nonce: answer.getMaxUseHeight()}, func(_ uint64, use Event) error {
		event = use
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("idempotency key %q: %w", idempotencyKey, err)
	}
	isEqual := func(step Event, operation Operation) bool {
		if isUnboundBid(operation) { // BindBid has chosen the end time of the first attempt.
			operation.EndTimeMs = step.Operation.EndTimeMs
		}
		return step.Account == account && bytes.Equal(encodeMeaning(step.Operation), encodeMeaning(operation))
	}
	if len(expected) > 0 && !slices.EqualFunc(listEventSteps(event), expected, isEqual) {
		return nil, fmt.Errorf("%w: account %d used %q at height %d for transaction %s with {%s}", ErrIdempotencyConflict,
			account, idempotencyKey, event.Receipt.Height, event.Transaction.id, event.Operation.AppendJSONFields(nil))
	}
	return &event, nil
}

// encodeMeaning returns one encoding for all operations that mean the same as operation. A layout without MaxPrice
// implies AnyPrice.
func encodeMeaning(operation Operation) []byte {
	if operation.Kind == KindBuyDrop && !operation.HasMaxPrice {
		operation.HasMaxPrice, operation.MaxPrice = true, AnyPrice
	}
	return operation.Encode()
}

// listEventSteps returns the Steps of an atomic transaction, and otherwise event.
func listEventSteps(event Event) []Event {
	if event.Steps != nil {
		return event.Steps
	}
	return []Event{event}
}
