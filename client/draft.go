package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// Step is one operation of an atomic transaction, with its sender.
type Step struct {
	Account   uint64
	Operation Operation
}

// Party is an account with the keys that will all sign an atomic transaction for it.
type Party struct {
	Account uint64
	Keys    []AccountKey
}

// Draft is an atomic transaction that collects its signatures. Each covers every step, party and nonce, the expiry
// and the sponsor. It needs rules version 4, and is not safe for concurrent use.
type Draft struct {
	transaction protocol.Transaction
	// rules is the version that the Client knew when it parsed the draft.
	rules RulesVersion
}

// NewDraft returns an unsigned transaction of up to 16 steps from up to 4 parties, which all take effect or none.
// Each party pays the fees of its steps, unless options has a Sponsor. A Nonce or an IdempotencyKey applies to the first party.
func (c *Client) NewDraft(ctx context.Context, parties []Party, steps []Step, options SignOptions) (*Draft, error) {
	options, err := options.resolveIdempotencyKey()
	if err != nil {
		return nil, err
	}
	atomic, err := c.makeAtomic(parties, steps)
	if err != nil {
		return nil, fmt.Errorf("atomic transaction: %w", err)
	}
	first := &atomic.Parties[0]
	if options.Nonce != nil {
		first.Nonce = *options.Nonce
	}
	data := wire.Encode(&protocol.Transaction{
		ChainID: c.genesis.ChainID, Account: first.Account, Nonce: first.Nonce, Atomic: atomic,
		ExpiryMs: uint64(max(c.completeExpiry(options).Expiry.UnixMilli(), 0)), HasExpiringNonce: options.Nonce == nil,
	})
	draft, err := c.ParseDraft(data)
	if err != nil {
		return nil, err
	}
	err = c.checkChunkLimits(ctx, data)
	if err != nil {
		return nil, fmt.Errorf("atomic transaction: %w", err)
	}
	if options.Sponsor == nil {
		return draft, nil
	}
	err = addSponsorship(ctx, &draft.transaction, options.Sponsor)
	if err != nil {
		return nil, fmt.Errorf("get a sponsorship for an atomic transaction of account %d: %w", first.Account, err)
	}
	return c.ParseDraft(draft.Bytes())
}

// checkChunkLimits fails if the latest epoch skips the atomic transaction in data for the number of its steps or their
// dependencies. It asks the gateways only if the known epoch does.
func (c *Client) checkChunkLimits(ctx context.Context, data []byte) error {
	var declared contract.DeclaredTransaction
	declared.ParseRaw(market.Application{}, c.genesis.ChainID, data)
	if declared.FitsChunk(&c.committee.Load().Parameters) {
		return nil
	}
	_, err := c.GetCommittee(ctx)
	parameters := &c.committee.Load().Parameters
	if declared.FitsChunk(parameters) {
		return nil
	}
	return errors.Join(fmt.Errorf("%d steps, of which %d depend on each other in sequence, expected at most %d and %d",
		len(declared.Steps), declared.ChainLength, parameters.ChunkTransactions, parameters.CongestionLimit), err)
}

func (c *Client) makeAtomic(parties []Party, steps []Step) (*protocol.Atomic, error) {
	if len(parties) == 0 || len(parties) > protocol.MaxAtomicParties || len(steps) > protocol.MaxAtomicSteps {
		return nil, fmt.Errorf("%d parties and %d steps, expected 1 to %d and 1 to %d",
			len(parties), len(steps), protocol.MaxAtomicParties, protocol.MaxAtomicSteps)
	}
	atomic := new(protocol.Atomic)
	for _, party := range parties {
		if len(party.Keys) > protocol.MaxPartyKeys {
			return nil, fmt.Errorf("account %d has %d keys, expected at most %d",
				party.Account, len(party.Keys), protocol.MaxPartyKeys)
		}
		added := protocol.Party{Account: party.Account, Nonce: c.AllocateNonce(party.Account)}
		for _, key := range party.Keys {
			added.Signatures = append(added.Signatures, protocol.KeySignature{Key: key})
		}
		atomic.Parties = append(atomic.Parties, added)
	}
	for index, step := range steps {
		err := step.Operation.Validate()
		if err != nil {
			return nil, fmt.Errorf("step %d: %w", index, err)
		}
		kind := step.Operation.Kind
		if len(steps) > 1 && (kind.ManagesKeys() || market.GetDefinition(kind).IsCostly) {
			return nil, fmt.Errorf("step %d: %s must be the only operation of its transaction", index, kind)
		}
		partyIndex := slices.IndexFunc(parties, func(party Party) bool { return party.Account == step.Account })
		if partyIndex < 0 {
			return nil, fmt.Errorf("step %d: account %d is not among the parties", index, step.Account)
		}
		atomic.Steps = append(atomic.Steps, protocol.Step{PartyIndex: partyIndex, Payload: step.Operation.Encode()})
	}
	return atomic, nil
}

// ParseDraft is the inverse of Draft.Bytes. It retains data. Check the draft's Steps and Expiry before you sign it.
// It applies no limit that an epoch can change, so every draft that may execute can be read and revoked.
func (c *Client) ParseDraft(data []byte) (*Draft, error) {
	var declared contract.DeclaredTransaction
	declared.ParseRaw(market.Application{}, c.genesis.ChainID, data)
	transaction, err := protocol.RawTransaction(data).DecodeEnvelope()
	sponsor := transaction.Sponsor
	switch {
	case len(data) > protocol.MaxTransactionBytes:
		err = newSizeError(data)
	case err != nil:
	case declared.Code != protocol.CodeNone:
		err = errors.New(declared.Code.String())
	case transaction.Atomic == nil:
		err = errors.New("the encoding is that of an ordinary transaction")
	case sponsor != nil && !eddsa.Verify(sponsor.PublicKey, transaction.MakeSponsorStatement(), sponsor.Signature):
		err = fmt.Errorf("the signature of sponsor %d is invalid", sponsor.Account)
	default:
		return &Draft{transaction, max(c.config.RulesVersion, c.getKnownRules())}, nil
	}
	return nil, fmt.Errorf("atomic transaction: %w", err)
}

func newSizeError(data []byte) error {
	return fmt.Errorf("%d bytes with the signatures, expected at most %d", len(data), protocol.MaxTransactionBytes)
}

// Bytes returns the encoding of d with its signatures so far.
func (d *Draft) Bytes() []byte { return wire.Encode(&d.transaction) }

// Steps returns the operations, in the order of their execution.
func (d *Draft) Steps() []Step { return listSteps(&d.transaction) }

// Expiry returns the latest block time at which the transaction can execute.
func (d *Draft) Expiry() time.Time { return convertExpiry(d.transaction.ExpiryMs) }

// Sponsor returns the account that pays all fees, if there is one.
func (d *Draft) Sponsor() (account uint64, isSponsored bool) {
	return d.transaction.GetPayer(), d.transaction.Sponsor != nil
}

// Parties returns the accounts that must sign.
func (d *Draft) Parties() (parties []Party) {
	for _, party := range d.transaction.Atomic.Parties {
		parties = append(parties, Party{party.Account, party.ListKeys()})
	}
	return parties
}

func listSteps(transaction *protocol.Transaction) (steps []Step) {
	for index := range transaction.Atomic.Steps {
		step := transaction.ExtractStep(index)
		steps = append(steps, Step{step.Account, market.DecodeOperation(step.Payload)})
	}
	return steps
}

// Sign adds the signature of each of keys, for every party that names it.
func (d *Draft) Sign(keys ...Signer) error {
	if err := d.checkKeyRemoval(); err != nil {
		return err
	}
	signatures := slices.Collect(d.transaction.Atomic.VisitSignatures)
	statement := d.transaction.MakeSenderStatement()
	for _, key := range keys {
		hasKey := func(signature *protocol.KeySignature) bool { return signature.Key == MakeAccountKey(key.Public()) }
		if !slices.ContainsFunc(signatures, hasKey) {
			return fmt.Errorf("no party of the draft has key %s", key.Public())
		}
		value, err := key.SignMessage(statement)
		if err != nil {
			return err
		}
		for _, signature := range signatures {
			if hasKey(signature) {
				signature.Signature = value
			}
		}
	}
	return nil
}

// checkKeyRemoval refuses what can lock an account before protocol.Rules5, where only the first signer cannot remove itself.
func (d *Draft) checkKeyRemoval() error {
	step := d.transaction.ExtractStep(0)
	operation := market.DecodeOperation(step.Payload)
	if d.rules < protocol.Rules5 && operation.Kind == market.RemoveKey && slices.Contains(step.Party.ListKeys()[1:], operation.Key) {
		return fmt.Errorf("key %s would sign its own removal, which can lock account %d: sign with other keys", operation.Key, step.Account)
	}
	return nil
}

// Complete returns the transaction for Submit, or an error that names a key without a valid signature.
func (d *Draft) Complete() (*Transaction, error) {
	statement := d.transaction.MakeSenderStatement()
	for signature := range d.transaction.Atomic.VisitSignatures {
		if !signature.Verify(statement) {
			return nil, fmt.Errorf("the draft lacks a valid signature of key %s", signature.Key)
		}
	}
	raw := protocol.RawTransaction(d.Bytes())
	return newTransaction(raw, &protocol.CheckedTransaction{Transaction: d.transaction, ID: raw.ComputeID()}), nil
}

// SignAtomic signs operations of one account as one atomic transaction. With one operation, it is the
// SignWithOptions of an account that requires several keys.
func (c *Client) SignAtomic(
	ctx context.Context, account uint64, keys []Signer, operations []Operation, options SignOptions,
) (*Transaction, error) {
	party, steps := Party{Account: account}, make([]Step, len(operations))
	for _, key := range keys {
		party.Keys = append(party.Keys, MakeAccountKey(key.Public()))
	}
	for index, operation := range operations {
		steps[index] = Step{account, operation}
	}
	draft, err := c.NewDraft(ctx, []Party{party}, steps, options)
	if err != nil {
		return nil, err
	}
	err = draft.Sign(keys...)
	if err != nil {
		return nil, err
	}
	return newSignedTransaction(&draft.transaction, options), nil
}

// ErrDraftExpired reports a proof that a draft has expired, so that it can neither execute nor be revoked. It may have
// executed before that.
var ErrDraftExpired = errors.New("the draft has expired, so it needs no revocation")

// RevokeDraft permanently consumes the nonce that account has in draft. A receipt with StatusOK proves that draft
// never executes. ErrNonceUsed proves that draft or another transaction used the nonce first. After that error and
// ErrDraftExpired, draft cannot execute any more. sponsor may be nil.
func (c *Client) RevokeDraft(
	ctx context.Context, draft *Draft, account uint64, keys []Signer, sponsor Sponsor,
) (*Receipt, error) {
	parties := draft.transaction.Atomic.Parties
	index := slices.IndexFunc(parties, func(party protocol.Party) bool { return party.Account == account })
	if index < 0 {
		return nil, fmt.Errorf("account %d is not a party of the draft", account)
	}
	for {
		// After the draft's expiry the ledger may evict the nonce of its execution, and a revocation would succeed.
		options := c.completeExpiry(SignOptions{Nonce: &parties[index].Nonce, Sponsor: sponsor})
		hasDraftExpiry := !options.Expiry.Before(draft.Expiry())
		if hasDraftExpiry {
			options.Expiry = draft.Expiry()
		}
		revocation, err := c.SignAtomic(ctx, account, keys, []Operation{Revoke()}, options)
		if err != nil {
			return nil, err
		}
		receipt, err := c.Submit(ctx, revocation)
		switch isExpired := provesExpiry(receipt, err); {
		case isExpired && hasDraftExpiry:
			return nil, fmt.Errorf("%w: its expiry was %s", ErrDraftExpired, draft.Expiry().Format(time.RFC3339))
		case isExpired: // The proof has corrected a slow clock.
		case err == nil && receipt.reason == market.CodeLateRevocation:
			return nil, ErrNonceUsed
		default:
			return receipt, err
		}
	}
}
