package vectors

import (
	"encoding/hex"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/passkey"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/testing/contracttest"
)

// signUpAccountCount exceeds one migration step of a full chunk.
const signUpAccountCount = 200

// signUpVector is the answer that docs/marketplace.md requires for Key.
type signUpVector struct {
	Key     protocol.AccountKey `json:"key"`
	Answer  string              `json:"answer"`
	Account uint64              `json:"account"`
}

// stateVector has the part of a state that its sign-ups may read.
type stateVector struct {
	Name          string                `json:"name"`
	GenesisRules  protocol.RulesVersion `json:"genesisRules"`
	IsDevelopment bool                  `json:"isDevelopment"`
	AccountCount  uint64                `json:"accountCount"`
	Values        map[string]string     `json:"values"`
	SignUps       []signUpVector        `json:"signUps"`
}

func deriveAccountKey(account uint64) protocol.AccountKey {
	return protocol.MakeAccountKey(devkeys.DeriveAccountKey(protocol.Hash{}, account).Public())
}

// signUpLedger executes operations of genesis accounts.
type signUpLedger struct {
	*contracttest.Ledger
	t       *testing.T
	genesis market.Genesis
	nonce   uint64
}

func newSignUpLedger(t *testing.T, rules protocol.RulesVersion, isDevelopment bool) *signUpLedger {
	accounts := make([]contract.Account, signUpAccountCount)
	for id := range accounts {
		accounts[id].PublicKey = deriveAccountKey(uint64(id)).GetEd25519()
	}
	genesis := market.MakeGenesis(accounts, isDevelopment)
	genesis.Rules = rules
	trie, err := state.BuildTrie(genesis.EmitSections)
	require.NoError(t, err)
	parameters := protocol.Parameters{RulesVersion: rules, CongestionLimit: 4}
	return &signUpLedger{Ledger: contracttest.NewLedger(market.Application{}, trie, parameters), t: t, genesis: genesis}
}

func (l *signUpLedger) changeKey(account uint64, kind market.OperationKind, key protocol.AccountKey) {
	l.nonce++
	transaction := protocol.Transaction{Account: account, Nonce: l.nonce, ExpiryMs: math.MaxUint64, Payload: market.Operation{Kind: kind, Key: key}.Encode()}
	transaction.SetSenderKey(deriveAccountKey(account))
	l.StartChunk()
	outcome, _ := l.ExecuteTransaction(contract.DeclareTransaction(market.Application{}, protocol.CheckedTransaction{Transaction: transaction}))
	require.Equal(l.t, protocol.CodeNone, outcome.Reason)
}

func (l *signUpLedger) runMigrationStep() {
	l.Parameters.RulesVersion = protocol.Rules6
	l.Height++
	l.ContinueMigration(protocol.MaxBatchTransactions)
}

func (l *signUpLedger) makeVector(name string, signUps ...signUpVector) stateVector {
	vector := stateVector{name, l.genesis.Rules, l.genesis.IsDevelopment, signUpAccountCount, map[string]string{}, signUps}
	for _, signUp := range signUps {
		keys := market.ListKeyStatusKeys(signUp.Key, new(market.SelectKeyBucket(signUp.Key, signUpAccountCount)))
		for index := uint64(0); len(l.Values[market.MakeKeyHolderKey(signUp.Key, index)]) > 0; index++ {
			keys = append(keys, market.MakeKeyHolderKey(signUp.Key, index))
		}
		for _, key := range append(keys, contract.MakeAccountKey(signUp.Account), contract.MakeKeyringKey(signUp.Account)) {
			if value := l.Values[key]; len(value) > 0 {
				vector.Values[hex.EncodeToString(key[:])] = hex.EncodeToString(value)
			}
		}
	}
	return vector
}

func TestSignUpVectorsAreCurrent(t *testing.T) {
	first, last := deriveAccountKey(0), deriveAccountKey(signUpAccountCount-1)
	unused, former, shared := deriveAccountKey(1000), deriveAccountKey(1001), deriveAccountKey(1002)
	// No stranger opens an account for tablet or for the key of account 198.
	tablet, beforeLast := deriveAccountKey(1003), deriveAccountKey(signUpAccountCount-2)
	phone := protocol.AccountKey(passkey.NewSoftwareAuthenticator([32]byte{}).Public())
	l := newSignUpLedger(t, protocol.Rules5, true)
	for account := range uint64(100) {
		l.changeKey(account+10, market.AddKey, former)
		l.changeKey(account+10, market.RemoveKey, former)
	}
	l.changeKey(150, market.AddKey, phone)
	l.changeKey(151, market.AddKey, tablet)
	l.changeKey(3, market.AddKey, shared)
	l.changeKey(5, market.AddKey, shared)
	vectors := []stateVector{l.makeVector("before the activation", signUpVector{first, "unmigrated", 0}, signUpVector{unused, "unmigrated", 0})}
	l.runMigrationStep()
	// A stranger opens accounts for two keys ahead of the cursor.
	l.changeKey(1, market.OpenAccount, last)
	l.changeKey(1, market.OpenAccount, phone)
	vectors = append(vectors, l.makeVector("migrating", signUpVector{first, "linked", 0}, signUpVector{last, "waiting", 0}, signUpVector{unused, "waiting", 0},
		signUpVector{beforeLast, "waiting", 0}))
	l.runMigrationStep()
	l.changeKey(3, market.RemoveKey, shared)
	vectors = append(vectors, l.makeVector("migrated", signUpVector{first, "linked", 0}, signUpVector{last, "linked", signUpAccountCount - 1},
		signUpVector{unused, "open", 0}, signUpVector{former, "open", 0}, signUpVector{phone, "unlinked", 150}, signUpVector{shared, "unlinked", 3},
		signUpVector{tablet, "unlinked", 151}, signUpVector{beforeLast, "linked", signUpAccountCount - 2}))
	l.changeKey(150, market.RemoveKey, phone)
	l.changeKey(151, market.RemoveKey, tablet)
	vectors = append(vectors,
		l.makeVector("removed after the migration", signUpVector{phone, "linked", signUpAccountCount + 1}, signUpVector{tablet, "open", 151}),
		newSignUpLedger(t, protocol.Rules5, false).makeVector("listed holders", signUpVector{last, "unmigrated", 0}, signUpVector{unused, "open", 0}),
		newSignUpLedger(t, protocol.Rules6, false).makeVector("genesis", signUpVector{last, "linked", signUpAccountCount - 1}, signUpVector{unused, "open", 0}),
		newSignUpLedger(t, protocol.Rules6, true).makeVector("development genesis",
			signUpVector{first, "unlinked", 0}, signUpVector{last, "unlinked", signUpAccountCount - 1}, signUpVector{phone, "open", 0}))
	l = newSignUpLedger(t, protocol.Rules7, false)
	for range 257 {
		l.changeKey(10, market.AddKey, former)
		l.changeKey(10, market.RemoveKey, former)
	}
	vectors = append(vectors, l.makeVector("unexamined holder", signUpVector{former, "unlinked", 10}))
	l.changeKey(11, market.AddKey, former)
	vectors = append(vectors, l.makeVector("last of many holders", signUpVector{former, "unlinked", 11}))
	checkFile(t, "../../../sdk/testdata/sign_up_vectors.json", vectors)
}
