// Package keytraffic generates random transactions that manage keys, with passkeys and sponsors, over so
// few accounts and keys that most of them conflict.
package keytraffic

import (
	"math"
	"math/rand/v2"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/crypto/passkey"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/contracttest"
)

// keyCountPerType keys of both types together exceed a keyring.
const keyCountPerType = 8

var kinds = []market.OperationKind{
	market.Transfer, market.Transfer, market.CreateAccount, market.OpenAccount, market.LinkKey, market.RotateKey,
	market.AddKey, market.AddKey, market.AddKey, market.AddKey, market.RemoveKey,
	market.SetRecovery, market.StartRecovery, market.StartRecovery, market.CancelRecovery, market.FinishRecovery,
}

// Codes holds the outcomes that only sponsors and operations on keys have.
var Codes = []protocol.Code{
	protocol.CodeWrongSponsorKey, protocol.CodeSponsorCannotPay, protocol.CodeRecoveryPending, protocol.CodeRecoveryNotDue,
	market.CodeAccountExists, market.CodeKeyExists, market.CodeTooManyKeys, market.CodeUnknownKey, market.CodeKeyInUse, market.CodeNoRecovery,
}

// Generator executes each of its transactions, so that it can sign most with a key that is then authorized.
type Generator struct {
	// ListingShare is the share of the transactions that trade two items with limited keys. It needs protocol.Rules4.
	ListingShare float64
	// OrderShare is the same for offers, auctions and expiring listings. It needs protocol.Rules6.
	OrderShare float64
	// DrawOperation, if not nil, supplies the sender and the operation of every transaction, or of each of its steps.
	DrawOperation func(timeMs uint64) (uint64, market.Operation)

	random         *rand.Rand
	chainID        protocol.ChainID
	ledger         *contracttest.Ledger
	nonce          uint64
	publicKeys     []protocol.AccountKey
	privateKeys    map[protocol.AccountKey]*eddsa.PrivateKey
	authenticators map[protocol.AccountKey]*passkey.SoftwareAuthenticator
}

// NewGenerator returns a generator that owns ledger, all of whose accounts have genesisKey.
func NewGenerator(seed uint64, chainID protocol.ChainID, ledger *contracttest.Ledger, genesisKey *eddsa.PrivateKey) *Generator {
	g := &Generator{
		random: rand.New(rand.NewPCG(seed, 0)), chainID: chainID, ledger: ledger,
		privateKeys: map[protocol.AccountKey]*eddsa.PrivateKey{}, authenticators: map[protocol.AccountKey]*passkey.SoftwareAuthenticator{},
	}
	for key := genesisKey; len(g.privateKeys) < keyCountPerType; key = eddsa.NewPrivateKey(key.Public()) {
		authenticator := passkey.NewSoftwareAuthenticator(key.Seed())
		first, second := protocol.MakeAccountKey(key.Public()), protocol.AccountKey(authenticator.Public())
		g.publicKeys, g.privateKeys[first], g.authenticators[second] = append(g.publicKeys, first, second), key, authenticator
	}
	return g
}

// GenerateChunk returns count transactions, and their outcomes as one chunk with timeMs. From protocol.Rules4 on,
// half of them are atomic, and lack their padding.
func (g *Generator) GenerateChunk(timeMs uint64, count int) (transactions []protocol.RawTransaction, outcomes []protocol.Outcome) {
	g.ledger.TimeMs = timeMs
	g.ledger.StartChunk()
	for range count {
		raw := g.generateTransaction()
		outcome, _ := g.ledger.ExecuteTransaction(contract.DeclareTransaction(market.Application{}, protocol.ParseTransaction(g.chainID, raw)))
		transactions, outcomes = append(transactions, raw), append(outcomes, outcome)
	}
	return transactions, outcomes
}

func (g *Generator) generateTransaction() protocol.RawTransaction {
	if g.DrawOperation != nil {
		return g.generateWrappedTransaction()
	}
	if g.OrderShare > 0 && g.random.Float64() < g.OrderShare {
		return g.generateOrderTransaction()
	}
	if g.ListingShare > 0 && g.random.Float64() < g.ListingShare {
		return g.generateListingTransaction()
	}
	if g.ledger.Parameters.RulesVersion >= protocol.Rules4 && g.random.IntN(2) == 0 {
		return g.generateAtomic()
	}
	g.nonce++
	operation := market.Operation{
		Kind: drawElement(g.random, kinds), To: g.drawAccount(), Amount: g.random.Uint64N(4), DelayMs: 100 * g.random.Uint64N(3),
		Key: g.drawArgument(), PublicKey: g.drawArgument().GetEd25519(),
	}
	transaction := protocol.Transaction{ChainID: g.chainID, Account: g.drawAccount(), Nonce: g.nonce, ExpiryMs: math.MaxUint64, HasExpiringNonce: true}
	signer := g.drawSigner(transaction.Account, operation.Kind == market.StartRecovery || operation.Kind == market.FinishRecovery)
	if operation.Kind == market.LinkKey && g.random.IntN(4) > 0 {
		operation.Key = signer
	}
	if operation.Kind == market.FinishRecovery && g.ledger.Parameters.RulesVersion >= protocol.Rules6 && g.nonce%3 > 0 {
		operation.HasLostKey, operation.LostKey = true, g.drawSigner(transaction.Account, false)
	}
	if operation.Kind == market.OpenAccount && g.ledger.Parameters.RulesVersion >= protocol.Rules7 && g.nonce%4 > 0 {
		transaction.Nonce += contract.MinConditionalNonce
	}
	transaction.Payload = operation.Encode()
	transaction.SetSenderKey(signer)
	g.drawSponsor(&transaction)
	return g.signTransaction(&transaction, signer)
}

func (g *Generator) signTransaction(transaction *protocol.Transaction, signer protocol.AccountKey) protocol.RawTransaction {
	if signer.IsPasskey() {
		return transaction.SignWithPasskey(g.authenticators[signer])
	}
	return transaction.Sign(g.privateKeys[signer])
}

func (g *Generator) drawSponsor(transaction *protocol.Transaction) {
	sponsor := g.drawAccount()
	key := g.privateKeys[g.drawSigner(sponsor, false)]
	if key != nil && g.random.IntN(3) > 0 {
		transaction.SignAsSponsor(sponsor, key)
	}
}

// readKeys returns no keys for an account that does not exist.
func (g *Generator) readKeys(account uint64) market.AccountKeys {
	keyring := g.ledger.Values[contract.MakeKeyringKey(account)]
	keys, err := market.DecodeAccountKeys(g.ledger.Values[contract.MakeAccountKey(account)], keyring, g.ledger.TimeMs)
	if err != nil {
		return market.AccountKeys{}
	}
	return keys
}

// drawAccount favors the lowest IDs, and may return the next unused one.
func (g *Generator) drawAccount() uint64 {
	return g.random.Uint64N(contract.GetCounter(g.ledger.Values[market.MakeAccountCountKey()])+1) >> (2 * g.random.IntN(2))
}

// drawArgument returns a key, which sometimes has small order or is no curve point.
func (g *Generator) drawArgument() protocol.AccountKey {
	if g.random.IntN(16) == 0 {
		return drawElement(g.random, []protocol.AccountKey{{}, {2, 32: 1}, protocol.MakeAccountKey(contract.NoPrimaryKey)})
	}
	return drawElement(g.random, g.publicKeys)
}

// drawSigner returns a key that g can sign with, usually one of account.
func (g *Generator) drawSigner(account uint64, isRecovery bool) protocol.AccountKey {
	keys := g.readKeys(account)
	for _, limited := range keys.LimitedKeys {
		keys.Keys = append(keys.Keys, limited.Key)
	}
	if isRecovery && keys.Recovery != nil {
		keys.Keys = []protocol.AccountKey{keys.Recovery.Key}
	}
	if len(keys.Keys) > 0 && g.random.IntN(10) > 0 {
		if key := drawElement(g.random, keys.Keys); g.privateKeys[key] != nil || g.authenticators[key] != nil {
			return key
		}
	}
	return drawElement(g.random, g.publicKeys)
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}
