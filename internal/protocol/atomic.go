package protocol

import (
	"crypto/sha256"
	"slices"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/crypto/passkey"
	"github.com/remint/remint/internal/wire"
)

// The limits of an Atomic.
const (
	MaxAtomicSteps   = 16
	MaxAtomicParties = 4
	MaxPartyKeys     = 4
)

// Atomic is the body of a transaction whose operations all take effect, or none. It is also the only format
// in which an account can sign with several keys.
//
// In a batch, one empty transaction follows it for each step but the first. This padding makes every count
// of transactions, and every limit that is derived from one, a count of operations.
type Atomic struct {
	// Parties have distinct accounts and at least one step each. The first has the transaction's Account and Nonce.
	Parties []Party
	Steps   []Step
}

// Party is an account that signs an Atomic and consumes Nonce.
type Party struct {
	Account, Nonce uint64
	// Signatures have distinct keys.
	Signatures []KeySignature
}

// Step is one operation of an Atomic, whose sender is the party with PartyIndex.
type Step struct {
	PartyIndex int
	Payload    []byte
}

// Code implements wire.Coder.
func (s *Step) Code(c *wire.Codec) {
	wire.Uint(c, &s.PartyIndex)
	c.Bytes(&s.Payload, MaxTransactionBytes)
}

// KeySignature holds Assertion if Key is a passkey, and otherwise Signature. Both are zero until Key has signed.
type KeySignature struct {
	Key       AccountKey
	Signature eddsa.Signature
	Assertion passkey.Assertion
}

// Verify reports whether s is a signature of statement, the result of Transaction.MakeSenderStatement.
func (s *KeySignature) Verify(statement []byte) bool {
	if s.Key.IsPasskey() {
		return passkey.Verify(passkey.PublicKey(s.Key), sha256.Sum256(statement), &s.Assertion)
	}
	return eddsa.Verify(s.Key.GetEd25519(), statement, s.Signature)
}

// ListKeys returns the keys that sign for p.
func (p *Party) ListKeys() []AccountKey {
	keys := make([]AccountKey, len(p.Signatures))
	for index := range keys {
		keys[index] = p.Signatures[index].Key
	}
	return keys
}

func (p *Party) codeKeys(c *wire.Codec) {
	wire.ListFunc(c, &p.Signatures, MaxPartyKeys, func(c *wire.Codec, s *KeySignature) { s.Key.Code(c) })
	keys := p.ListKeys()
	if len(keys) == 0 {
		c.Reject("account %d has no key", p.Account)
	}
	for index, key := range keys {
		if slices.Contains(keys[:index], key) {
			c.Reject("account %d has key %s twice", p.Account, key)
		}
	}
}

// codeTerms codes what precedes the sponsorship, except for the account and the nonce of the first party.
func (a *Atomic) codeTerms(c *wire.Codec) {
	a.Parties[0].codeKeys(c)
	others := a.Parties[1:]
	wire.ListFunc(c, &others, MaxAtomicParties-1, func(c *wire.Codec, party *Party) {
		wire.Uint(c, &party.Account)
		wire.Uint(c, &party.Nonce)
		party.codeKeys(c)
	})
	wire.List(c, &a.Steps, MaxAtomicSteps)
	if c.IsDecoding() {
		a.Parties = append(a.Parties[:1], others...)
		a.checkParties(c)
	}
}

func (a *Atomic) checkParties(c *wire.Codec) {
	for index, party := range a.Parties {
		if slices.ContainsFunc(a.Parties[:index], func(other Party) bool { return other.Account == party.Account }) {
			c.Reject("account %d is a party twice", party.Account)
		}
		if !slices.ContainsFunc(a.Steps, func(step Step) bool { return step.PartyIndex == index }) {
			c.Reject("account %d has no operation", party.Account)
		}
	}
	for index, step := range a.Steps {
		if step.PartyIndex >= len(a.Parties) {
			c.Reject("operation %d has PartyIndex=%d, expected less than %d", index, step.PartyIndex, len(a.Parties))
		}
	}
}

func (a *Atomic) codeSignatures(c *wire.Codec) {
	for signature := range a.VisitSignatures {
		if signature.Key.IsPasskey() {
			signature.Assertion.Code(c)
		} else {
			signature.Signature.Code(c)
		}
	}
}

// VisitSignatures iterates over the signatures of all parties, in order.
func (a *Atomic) VisitSignatures(yield func(*KeySignature) bool) {
	for _, party := range a.Parties {
		for index := range party.Signatures {
			if !yield(&party.Signatures[index]) {
				return
			}
		}
	}
}

func (t *Transaction) codeAtomicFields(c *wire.Codec) {
	t.codeNonceFields(c)
	if c.IsDecoding() {
		t.Atomic = &Atomic{Parties: []Party{{Account: t.Account, Nonce: t.Nonce}}}
	}
	// The indirect calls in wire.List move this copy to the heap, instead of the Codec of every transaction.
	copied := *c
	t.Atomic.codeTerms(&copied)
	t.codeSponsor(&copied)
	t.Atomic.codeSignatures(&copied)
	*c = copied
}

// ExtractStep returns the step of t.Atomic with index as an unsigned transaction with the first key of its party.
func (t *Transaction) ExtractStep(index int) Transaction {
	step := t.Atomic.Steps[index]
	party := &t.Atomic.Parties[step.PartyIndex]
	extracted := Transaction{
		ChainID: t.ChainID, Account: party.Account, Nonce: party.Nonce, ExpiryMs: t.ExpiryMs, Payload: step.Payload,
		HasExpiringNonce: t.HasExpiringNonce, Sponsor: t.Sponsor, Party: party,
	}
	extracted.SetSenderKey(party.Signatures[0].Key)
	return extracted
}

// CountOperations returns the number of steps if r is atomic, and otherwise 1.
func (r RawTransaction) CountOperations() int {
	if len(r) == 0 || r[0] != atomicFormat {
		return 1
	}
	t, err := r.DecodeEnvelope()
	if err != nil {
		return 1
	}
	return len(t.Atomic.Steps)
}

// IsPadding reports whether r is empty. Padding is skipped as malformed.
func (r RawTransaction) IsPadding() bool { return len(r) == 0 }

// AppendWithPadding appends transaction, and the padding that it needs in a batch, to transactions.
func AppendWithPadding(transactions []RawTransaction, transaction RawTransaction) []RawTransaction {
	return append(append(transactions, transaction), make([]RawTransaction, transaction.CountOperations()-1)...)
}

// CountLeadingPadding returns the number of empty transactions at the start of transactions.
func CountLeadingPadding(transactions []RawTransaction) int {
	count := 0
	for count < len(transactions) && transactions[count].IsPadding() {
		count++
	}
	return count
}
