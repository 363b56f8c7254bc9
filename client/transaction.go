package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	mathrand "math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/wire"
)

const (
	// DefaultLifetime is the time from Sign to the expiry of a transaction.
	DefaultLifetime = 5 * time.Minute
	// NonceRetention is the least time after a transaction's expiry for which the ledger keeps an expiring nonce.
	NonceRetention = contract.NonceRetentionMs * time.Millisecond
)

type (
	// PrivateKey is an Ed25519 signing key. Its Seed method returns the bytes to store.
	PrivateKey = eddsa.PrivateKey
	// PublicKey is an Ed25519 public key.
	PublicKey = eddsa.PublicKey
	// Hash is a SHA-256 digest, such as a transaction ID.
	Hash = protocol.Hash
)

// NewPrivateKey derives a key from an RFC 8032 seed.
func NewPrivateKey(seed [32]byte) *PrivateKey { return eddsa.NewPrivateKey(seed) }

// GenerateKey returns a random key.
func GenerateKey() *PrivateKey {
	var seed [32]byte
	rand.Read(seed[:])
	return NewPrivateKey(seed)
}

// DeriveDevelopmentKey returns the genesis key of account on a development network.
func (c *Client) DeriveDevelopmentKey(account uint64) (*PrivateKey, error) {
	if !c.genesis.Development || account >= c.genesis.AccountCount {
		return nil, fmt.Errorf("account %d has no development key: the genesis has development=%t and account_count=%d",
			account, c.genesis.Development, c.genesis.AccountCount)
	}
	return devkeys.DeriveAccountKey(c.genesis.DevelopmentSeed, account), nil
}

// Transaction is a signed operation. It is safe for concurrent use.
type Transaction struct {
	raw                      protocol.RawTransaction
	id                       Hash
	account, nonce, expiryMs uint64
	// isUnsent holds from signing with a new nonce until the first submission. Any other Transaction, or another
	// with its nonce, may have been ordered already.
	isUnsent atomic.Bool
}

// ID returns the transaction ID, which covers the signature.
func (t *Transaction) ID() Hash { return t.id }

// Nonce returns the nonce that the transaction consumes when it executes.
func (t *Transaction) Nonce() uint64 { return t.nonce }

// Expiry returns the latest block time at which the transaction can execute.
func (t *Transaction) Expiry() time.Time { return convertExpiry(t.expiryMs) }

func convertExpiry(expiryMs uint64) time.Time {
	return time.UnixMilli(int64(min(expiryMs, math.MaxInt64)))
}

// Bytes returns the read-only encoding, which ParseTransaction accepts.
func (t *Transaction) Bytes() []byte { return t.raw }

// ParseTransaction returns the transaction that data encodes, without checking its signature. It
// retains data.
func (c *Client) ParseTransaction(data []byte) (*Transaction, error) {
	parsed, err := c.parseEncoding("transaction", data)
	if err != nil {
		return nil, err
	}
	return newTransaction(data, parsed), nil
}

// parseEncoding decodes a transaction of this chain and a known operation. name describes data in errors.
func (c *Client) parseEncoding(name string, data []byte) (*protocol.CheckedTransaction, error) {
	var parsed contract.DeclaredTransaction
	if parsed.ParseRaw(market.Application{}, c.genesis.ChainID, data); parsed.Code != protocol.CodeNone {
		return nil, fmt.Errorf("parse %s %s of %d bytes: %s", name, parsed.ID, len(data), parsed.Code)
	}
	return &parsed.CheckedTransaction, nil
}

func newTransaction(raw protocol.RawTransaction, fields *protocol.CheckedTransaction) *Transaction {
	return &Transaction{
		raw: raw, id: fields.ID, account: fields.Account, nonce: fields.Nonce, expiryMs: fields.ExpiryMs,
	}
}

// SignOptions selects the optional fields of a transaction. Its zero value gives those of Sign.
type SignOptions struct {
	// Nonce, if not nil, is kept by the ledger forever. Of all transactions with one account and nonce at most one
	// executes, so an order number makes its order execute once. The default is a new nonce. Where rules version 2
	// is known to apply, that one takes no space in the state after NonceRetention.
	Nonce *uint64
	// IdempotencyKey, if not nil, names the transaction among those of its account, and replaces Nonce with its DeriveNonce.
	// At most one transaction with that key executes, from any machine and at any time.
	IdempotencyKey *string
	// Expiry is the latest block time at which the transaction can execute. The default is DefaultLifetime after Now.
	Expiry time.Time
	// Sponsor, if not nil, co-signs and pays the fee.
	Sponsor Sponsor
	// isConditional selects a new nonce from contract.MinConditionalNonce on.
	isConditional bool
}

// Sign signs operation for account, with a new nonce and an expiry of DefaultLifetime after Now.
func (c *Client) Sign(account uint64, key Signer, operation Operation) (*Transaction, error) {
	return c.SignWithOptions(context.Background(), account, key, operation, SignOptions{})
}

// SignWithExpiry is Sign with a chosen expiry.
func (c *Client) SignWithExpiry(
	account uint64, key Signer, operation Operation, expiry time.Time,
) (*Transaction, error) {
	return c.SignSponsored(context.Background(), account, key, operation, expiry, nil)
}

// SignWithNonce is SignWithExpiry with SignOptions.Nonce. The ledger may have dropped an earlier use of nonce by
// Sign after NonceRetention.
func (c *Client) SignWithNonce(
	account uint64, key Signer, operation Operation, nonce uint64, expiry time.Time,
) (*Transaction, error) {
	return c.signOperation(context.Background(), account, key, operation, nonce,
		SignOptions{Nonce: &nonce, Expiry: expiry})
}

// SignWithOptions is Sign with options. ctx applies to options.Sponsor.
func (c *Client) SignWithOptions(
	ctx context.Context, account uint64, key Signer, operation Operation, options SignOptions,
) (*Transaction, error) {
	options, err := options.resolveIdempotencyKey()
	if err != nil {
		return nil, err
	}
	return c.signOperation(ctx, account, key, operation, c.selectNonce(account, options), c.completeExpiry(options))
}

func (c *Client) selectNonce(account uint64, options SignOptions) uint64 {
	if options.Nonce != nil {
		return *options.Nonce
	} else if options.isConditional {
		return contract.MinConditionalNonce | c.AllocateNonce(account)
	}
	return c.AllocateNonce(account)
}

func (c *Client) completeExpiry(options SignOptions) SignOptions {
	if options.Expiry.IsZero() {
		options.Expiry = c.Now().Add(DefaultLifetime)
	}
	return options
}

// signOperation signs with nonce, which is permanent if options has one or the known rules require that.
func (c *Client) signOperation(
	ctx context.Context, account uint64, key Signer, operation Operation, nonce uint64, options SignOptions,
) (*Transaction, error) {
	if err := operation.Validate(); err != nil {
		return nil, err
	}
	rules := max(c.config.RulesVersion, c.getKnownRules(), operation.GetRequiredRules())
	unsigned := &protocol.Transaction{
		ChainID: c.genesis.ChainID, Account: account, Nonce: nonce, Payload: operation.Encode(),
		PublicKey:        key.Public(),
		ExpiryMs:         uint64(max(options.Expiry.UnixMilli(), 0)),
		HasExpiringNonce: options.Nonce == nil && (rules >= protocol.Rules2 || options.Sponsor != nil),
	}
	if options.Sponsor != nil {
		err := addSponsorship(ctx, unsigned, options.Sponsor)
		if err != nil {
			return nil, fmt.Errorf("get a sponsorship for %s of account %d: %w", operation.Kind, account, err)
		}
	}
	signature, err := key.SignMessage(unsigned.MakeSenderStatement())
	if err != nil {
		return nil, err
	}
	unsigned.Signature = signature
	return newSignedTransaction(unsigned, options), nil
}

func newSignedTransaction(signed *protocol.Transaction, options SignOptions) *Transaction {
	raw := protocol.RawTransaction(wire.Encode(signed))
	transaction := newTransaction(raw, &protocol.CheckedTransaction{Transaction: *signed, ID: raw.ComputeID()})
	transaction.isUnsent.Store(options.Nonce == nil && options.IdempotencyKey == nil)
	return transaction
}

// AllocateNonce returns a nonce that this Client has not returned for account before. Each Client
// counts from its own random start, so devices and restarts need no coordination.
func (c *Client) AllocateNonce(account uint64) uint64 {
	if c.config.RandomNonces {
		return drawFirstNonce()
	}
	return c.nonces.start + c.nonces.counters[account%uint64(len(c.nonces.counters))].Add(1) - 1
}

// nonceSource keeps an account's nonces close together, because each 256 nonces share one state
// leaf. Accounts share counters to bound memory, which leaves gaps but never repeats a nonce.
type nonceSource struct {
	start    uint64
	counters [1 << 16]atomic.Uint64
}

func newNonceSource() *nonceSource { return &nonceSource{start: drawFirstNonce()} }

// drawFirstNonce returns a leaf boundary below 2^52, so that every JSON parser reads nonces exactly.
func drawFirstNonce() uint64 { return mathrand.Uint64N(1<<44) << 8 }
