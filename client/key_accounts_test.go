package client_test

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/testing/knownissue"
	"github.com/remint/remint/internal/testing/ledgertest"
)

// signUpFixture has a ledger with one gateway.
type signUpFixture struct {
	*testing.T
	ledger *ledgertest.Ledger
	client *client.Client
	seed   protocol.Hash
}

func newSignUpFixture(t *testing.T, rules protocol.RulesVersion, isDevelopment bool) *signUpFixture {
	f := &signUpFixture{T: t}
	f.ledger = ledgertest.NewWithGenesis(func(genesis *protocol.Genesis) {
		if genesis.Parameters.RulesVersion, genesis.Development = rules, isDevelopment; !isDevelopment {
			genesis.DevelopmentSeed = protocol.Hash{}
		}
		f.seed = genesis.DevelopmentSeed
	})
	f.client = openClient(t, f.ledger, startGateway(t, f.ledger, ledgertest.Faults{}))
	return f
}

// startListingGateway returns a gateway that lists accounts for every key, and claims that more follow.
func (f *signUpFixture) startListingGateway(accounts ...uint64) string {
	return f.serveListing(f.ledger.NewHandler(ledgertest.Faults{}), accounts...)
}

// serveListing is startListingGateway with handler for the other procedures.
func (f *signUpFixture) serveListing(handler http.Handler, accounts ...uint64) string {
	const procedure = remintv1connect.StorefrontServiceListKeyAccountsProcedure
	mux := http.NewServeMux()
	mux.Handle("/", handler)
	mux.Handle(procedure, connect.NewUnaryHandlerSimple(procedure,
		func(context.Context, *remintv1.ListKeyAccountsRequest) (*remintv1.ListKeyAccountsResponse, error) {
			return &remintv1.ListKeyAccountsResponse{Accounts: accounts, NextCursor: "1", IndexedHeight: 1 << 32}, nil
		}))
	return serveHandler(f.T, mux)
}

func generateAccountKey() client.AccountKey {
	return client.MakeAccountKey(client.GenerateKey().Public())
}

func (f *signUpFixture) deriveKey(account uint64) *client.PrivateKey {
	return devkeys.DeriveAccountKey(f.seed, account)
}

func (f *signUpFixture) submitWithKey(account uint64, key *client.PrivateKey, operation client.Operation) uint64 {
	f.Helper()
	_, receipt, err := f.client.SubmitOperation(makeContext(f.T), account, key, operation)
	require.NoError(f, err)
	require.Equal(f, client.StatusOK, receipt.Status, receipt.Code)
	return receipt.Allocated
}

func (f *signUpFixture) submitOperation(account uint64, operation client.Operation) uint64 {
	f.Helper()
	return f.submitWithKey(account, f.deriveKey(account), operation)
}

func (f *signUpFixture) signUp(key client.AccountKey) (uint64, error) {
	return f.client.FindOrOpenAccount(makeContext(f.T), 1, f.deriveKey(1), key)
}

func (f *signUpFixture) requireAccount(key client.AccountKey, expected uint64) {
	f.Helper()
	account, err := f.signUp(key)
	require.NoError(f, err)
	require.Equal(f, expected, account)
}

func (f *signUpFixture) requireUnlinked(key client.AccountKey, account uint64) {
	f.Helper()
	_, err := f.signUp(key)
	require.Equal(f, &client.UnlinkedKeyError{Key: key, Account: account}, err)
}

// runMigrationStep seals a chunk of 8 transactions, which migrates 128 keys.
func (f *signUpFixture) runMigrationStep() (isFinished bool) {
	fillers := make([]protocol.RawTransaction, 8)
	for index := range fillers {
		fillers[index] = protocol.RawTransaction{0xff, byte(index)}
	}
	f.ledger.Seal(fillers...)
	answer, err := f.client.Read(makeContext(f.T), client.QueryMigration())
	require.NoError(f, err)
	return answer.Migration.IsFinished
}

func (f *signUpFixture) finishMigration() {
	for stepCount := 0; !f.runMigrationStep(); stepCount++ {
		require.Less(f, stepCount, 1000)
	}
}

// moveKey opens an account for key, and lets key sign the link to it.
func (f *signUpFixture) moveKey(key *client.PrivateKey) (account uint64) {
	account = f.submitOperation(1, client.OpenAccount(client.MakeAccountKey(key.Public())))
	f.submitOperation(1, client.Transfer(account, 1))
	f.submitWithKey(account, key, client.LinkKey(client.MakeAccountKey(key.Public())))
	return account
}

// giveKeys gives a key to each of the accounts first to first+2, by add_key, rotate_key and a recovery.
func (f *signUpFixture) giveKeys(first uint64) []*client.PrivateKey {
	keys, recoveryKey := []*client.PrivateKey{client.GenerateKey(), client.GenerateKey(), client.GenerateKey()}, client.GenerateKey()
	f.submitOperation(first, client.AddKey(client.MakeAccountKey(keys[0].Public())))
	f.submitOperation(first+1, client.RotateKey(keys[1].Public()))
	f.submitOperation(first+2, client.SetRecovery(client.MakeAccountKey(recoveryKey.Public()), time.Millisecond))
	f.submitWithKey(first+2, recoveryKey, client.StartRecovery())
	f.ledger.SetClockOffset(time.Second)
	f.submitWithKey(first+2, recoveryKey, client.FinishRecovery(client.MakeAccountKey(keys[2].Public())))
	return keys
}

func TestOnlyDishonestGatewaysOpenNoSecondAccountForAKeyOfEarlierRules(t *testing.T) {
	for _, rules := range []protocol.RulesVersion{protocol.Rules4, protocol.Rules5} {
		f := newSignUpFixture(t, rules, true)
		f.client = openClient(t, f.ledger, f.startListingGateway())
		given, created := f.giveKeys(995), client.GenerateKey().Public()
		createdAccount := f.submitOperation(2, client.CreateAccount(created))
		var keys []client.AccountKey
		for _, key := range []client.PublicKey{given[0].Public(), given[1].Public(), given[2].Public(), created, f.deriveKey(999).Public()} {
			keys = append(keys, client.MakeAccountKey(key))
			_, err := f.signUp(client.MakeAccountKey(key))
			require.ErrorIs(t, err, client.ErrKeysNotMigrated)
		}
		f.ledger.ActivateRules(protocol.Rules6)
		f.finishMigration()
		f.requireUnlinked(keys[0], 995)
		f.requireAccount(keys[1], 996)
		f.requireUnlinked(keys[2], 997)
		f.requireAccount(keys[3], createdAccount)
		f.requireAccount(keys[4], 999)
		f.requireAccount(generateAccountKey(), createdAccount+1)

		f.submitWithKey(995, given[0], client.LinkKey(keys[0]))
		f.requireAccount(keys[0], 995)
		f.requireAccount(keys[2], f.moveKey(given[2]))
	}
}

func TestSignUpDuringTheMigrationWaitsOnlyForUnlinkedKeys(t *testing.T) {
	f := newSignUpFixture(t, protocol.Rules5, true)
	f.ledger.ActivateRules(protocol.Rules6)
	require.False(t, f.runMigrationStep())
	f.requireAccount(client.MakeAccountKey(f.deriveKey(127).Public()), 127)

	// Each read runs an action, and finds the migration unfinished.
	actions := make(chan func(), 3)
	c := openClient(t, f.ledger, startGateway(t, f.ledger, ledgertest.Faults{AlterLatest: func(*remintv1.ProveLatestResponse) {
		if len(actions) > 0 {
			(<-actions)()
		}
	}}))
	ctx, cancel := context.WithCancel(makeContext(t))
	actions <- func() {}
	actions <- cancel
	lastKey := client.MakeAccountKey(f.deriveKey(999).Public())
	_, err := c.FindOrOpenAccount(ctx, 1, f.deriveKey(1), lastKey)
	require.ErrorIs(t, err, client.ErrKeysNotMigrated)
	require.ErrorContains(t, err, "128 of 1000 accounts")

	isWaiting, accounts := make(chan struct{}), make(chan uint64)
	actions <- func() { close(isWaiting) }
	go func() {
		var account uint64
		account, err = c.FindOrOpenAccount(makeContext(t), 1, f.deriveKey(1), lastKey)
		accounts <- account
	}()
	<-isWaiting
	f.finishMigration()
	require.EqualValues(t, 999, <-accounts)
	require.NoError(t, err)
}

func TestNewKeyNeedsNoMigrationIfTheGenesisListsItsHolders(t *testing.T) {
	f := newSignUpFixture(t, protocol.Rules5, false)
	added := generateAccountKey()
	f.submitOperation(5, client.AddKey(added))
	for _, key := range []client.AccountKey{added, client.MakeAccountKey(f.deriveKey(999).Public())} {
		_, err := f.signUp(key)
		require.ErrorIs(t, err, client.ErrKeysNotMigrated)
	}
	f.requireAccount(generateAccountKey(), ledgertest.AccountCount)
	f.ledger.ActivateRules(protocol.Rules6)
	require.False(t, f.runMigrationStep())
	f.requireAccount(generateAccountKey(), ledgertest.AccountCount+1)
}

func TestGenesisOfRules6NeedsNoMigration(t *testing.T) {
	production, development := newSignUpFixture(t, protocol.Rules6, false), newSignUpFixture(t, protocol.Rules6, true)
	for _, account := range []uint64{0, 500, ledgertest.AccountCount - 1} {
		production.requireAccount(client.MakeAccountKey(production.deriveKey(account).Public()), account)
		development.requireUnlinked(client.MakeAccountKey(development.deriveKey(account).Public()), account)
	}
	require.True(t, production.runMigrationStep())
	development.submitOperation(7, client.RotateKey(client.GenerateKey().Public()))
	development.requireAccount(client.MakeAccountKey(development.deriveKey(7).Public()), ledgertest.AccountCount)
}

// The first transaction after the activation migrates the accounts below 1,024.
func TestKeyThatAnAccountGetsAfterTheActivationAffectsNoSignUp(t *testing.T) {
	for _, rules := range []protocol.RulesVersion{protocol.Rules5, protocol.Rules6} {
		const accountCount, stranger = 10_000, 9_000
		f := &signUpFixture{T: t}
		f.ledger = ledgertest.NewWithGenesis(func(genesis *protocol.Genesis) {
			genesis.Parameters.RulesVersion, genesis.AccountCount, f.seed = rules, accountCount, genesis.DevelopmentSeed
		})
		f.client = openClient(t, f.ledger, startGateway(t, f.ledger, ledgertest.Faults{}))
		f.ledger.ActivateRules(protocol.Rules6)
		keys := f.giveKeys(stranger)
		f.finishMigration()
		for index, key := range keys {
			accountKey := client.MakeAccountKey(key.Public())
			f.requireUnlinked(accountKey, stranger+uint64(index))
			for range 2 {
				account, err := f.client.SignUpNewKey(makeContext(t), 1, f.deriveKey(1), accountKey)
				require.NoError(t, err)
				require.Equal(t, accountCount+uint64(index), account)
			}
			f.requireAccount(accountKey, accountCount+uint64(index))
			f.submitWithKey(stranger+uint64(index), key, client.LinkKey(accountKey))
			f.requireAccount(accountKey, stranger+uint64(index))
		}
	}
}

func TestFormerHoldersNeitherPreventASignUpNorHideAnAccount(t *testing.T) {
	f := newSignUpFixture(t, protocol.Rules5, true)
	unused, removed, shared := generateAccountKey(), generateAccountKey(), generateAccountKey()
	for account := range uint64(50) {
		f.submitOperation(account, client.AddKey(unused))
		f.submitOperation(account, client.RemoveKey(unused))
	}
	f.submitOperation(3, client.AddKey(removed))
	f.submitOperation(3, client.AddKey(shared))
	f.submitOperation(5, client.AddKey(shared))
	f.ledger.ActivateRules(protocol.Rules6)
	f.finishMigration()
	f.submitOperation(3, client.RemoveKey(removed))
	f.submitOperation(3, client.RemoveKey(shared))
	f.requireAccount(unused, ledgertest.AccountCount)
	f.requireAccount(removed, ledgertest.AccountCount+1)
	f.requireUnlinked(shared, 3)
}

func TestCreateAccountLinksOnlyAnUnlinkedKey(t *testing.T) {
	f, key := newSignUpFixture(t, protocol.Rules6, true), client.GenerateKey().Public()
	first := f.submitOperation(2, client.CreateAccount(key))
	require.Equal(t, first+1, f.submitOperation(3, client.CreateAccount(key)))
	f.requireAccount(client.MakeAccountKey(key), first)
}

func TestMigrationLinksNoKeyToAnAccountThatAnotherKeyControls(t *testing.T) {
	f := newSignUpFixture(t, protocol.Rules5, true)
	victims := map[uint64]client.PublicKey{}
	for stranger, operation := range map[uint64]client.Operation{
		3: client.AddKey(generateAccountKey()),
		4: client.SetRecovery(generateAccountKey(), time.Hour),
		5: client.AddLimitedKey(generateAccountKey(), client.KeyLimits{CanSponsor: true, DailyLimit: 1}),
	} {
		victims[stranger] = client.GenerateKey().Public()
		f.submitOperation(stranger, operation)
		f.submitOperation(stranger, client.RotateKey(victims[stranger]))
	}
	f.ledger.ActivateRules(protocol.Rules6)
	f.finishMigration()
	for stranger, victim := range victims {
		f.requireUnlinked(client.MakeAccountKey(victim), stranger)
	}
}

// Neither operation has a signature of the key, and both link it.
func TestStrangerGivesNoSecondAccountToAKeyOfEarlierRules(t *testing.T) {
	const accountCount, holder, stranger = 10_000, 9_000, 3
	f := &signUpFixture{T: t}
	f.ledger = ledgertest.NewWithGenesis(func(genesis *protocol.Genesis) {
		genesis.Parameters.RulesVersion, genesis.AccountCount, f.seed = protocol.Rules5, accountCount, genesis.DevelopmentSeed
	})
	f.client = openClient(t, f.ledger, startGateway(t, f.ledger, ledgertest.Faults{}))
	soleKey, secondKey := f.deriveKey(holder).Public(), generateAccountKey()
	f.submitOperation(holder+1, client.AddKey(secondKey))
	thirdKey, signedKey := generateAccountKey(), f.deriveKey(holder+3)
	f.submitOperation(holder+2, client.AddKey(thirdKey))
	f.ledger.ActivateRules(protocol.Rules6)
	_, _, err := f.client.SubmitOperation(makeContext(t), stranger, f.deriveKey(stranger), client.CreateAccount(soleKey))
	require.NoError(t, err)
	f.submitOperation(stranger, client.OpenAccount(thirdKey))
	chosen := f.moveKey(signedKey)
	ctx, cancel := context.WithCancel(makeContext(t))
	readCount := 0
	waitingClient := openClient(t, f.ledger, startGateway(t, f.ledger, ledgertest.Faults{AlterLatest: func(*remintv1.ProveLatestResponse) {
		if readCount++; readCount == 2 {
			cancel()
		}
	}}))
	_, err = waitingClient.FindOrOpenAccount(ctx, 1, f.deriveKey(1), client.MakeAccountKey(soleKey))
	require.ErrorIs(t, err, client.ErrKeysNotMigrated)
	f.requireAccount(client.MakeAccountKey(signedKey.Public()), chosen)
	f.finishMigration()
	_, _, err = f.client.SubmitOperation(makeContext(t), stranger, f.deriveKey(stranger), client.OpenAccount(secondKey))
	require.NoError(t, err)
	f.requireAccount(client.MakeAccountKey(soleKey), holder)
	f.requireUnlinked(secondKey, holder+1)
	f.requireUnlinked(thirdKey, holder+2)
	_, err = f.client.FindAccount(makeContext(t), thirdKey)
	require.Equal(t, &client.UnlinkedKeyError{Key: thirdKey, Account: holder + 2}, err)
	f.requireAccount(client.MakeAccountKey(signedKey.Public()), chosen)
}

func TestNeitherFalseListsNorFormerHoldersPreventASignUp(t *testing.T) {
	f, key := newSignUpFixture(t, protocol.LatestRules, true), generateAccountKey()
	for account := range uint64(70) {
		f.submitOperation(account, client.AddKey(key))
		f.submitOperation(account, client.RemoveKey(key))
	}
	f.requireAccount(key, ledgertest.AccountCount)
	f.submitOperation(5, client.AddKey(key))
	f.requireAccount(key, ledgertest.AccountCount)
	f.client = openClient(t, f.ledger, f.startListingGateway(5, 6, 1<<40))
	f.requireAccount(generateAccountKey(), ledgertest.AccountCount+1)
}

func TestOmittingGatewayOpensNoSecondAccountForAnUnlinkedKey(t *testing.T) {
	for _, genesisRules := range []protocol.RulesVersion{protocol.Rules5, protocol.Rules6, protocol.LatestRules} {
		f := newSignUpFixture(t, genesisRules, true)
		f.client = openClient(t, f.ledger, f.startListingGateway())
		f.ledger.ActivateRules(protocol.LatestRules)
		keys, shared := f.giveKeys(5), generateAccountKey()
		for formerHolder := range uint64(3) {
			f.submitOperation(formerHolder, client.AddKey(shared))
			f.submitOperation(formerHolder, client.RemoveKey(shared))
		}
		f.submitOperation(9, client.AddKey(shared))
		f.finishMigration()
		f.requireUnlinked(shared, 9)
		for index, key := range keys {
			accountKey := client.MakeAccountKey(key.Public())
			f.requireUnlinked(accountKey, 5+uint64(index))
			account, err := f.client.SignUpNewKey(makeContext(t), 1, f.deriveKey(1), accountKey)
			require.NoError(t, err)
			require.EqualValues(t, ledgertest.AccountCount+index, account)
			f.requireAccount(accountKey, account)
		}
	}
}

// addFormerHolders lets account add and remove key count times.
func (f *signUpFixture) addFormerHolders(key client.AccountKey, account uint64, count int) {
	var transactions []protocol.RawTransaction
	for range count {
		for _, operation := range []client.Operation{client.AddKey(key), client.RemoveKey(key)} {
			transactions = append(transactions, signOperation(f, f.client, account, operation).Bytes())
		}
	}
	for _, transaction := range transactions {
		f.ledger.Seal(transaction)
	}
}

func TestFormerHoldersAndAnOmittingGatewayHideNoAccount(t *testing.T) {
	const holder, stranger = 5, 66
	for _, c := range []struct {
		countBefore, countAfter int
		expected                uint64
	}{{64, 0, holder}, {256, 0, holder}, {0, 256, holder}, {1, 255, holder}, {1, 256, stranger}} {
		f, key := newSignUpFixture(t, protocol.LatestRules, true), generateAccountKey()
		f.addFormerHolders(key, stranger, c.countBefore)
		f.submitOperation(holder, client.AddKey(key))
		f.addFormerHolders(key, stranger, c.countAfter)
		f.client = openClient(t, f.ledger, f.startListingGateway())
		f.requireUnlinked(key, c.expected)
		f.client = openClient(t, f.ledger, f.startListingGateway(holder))
		f.requireUnlinked(key, holder)
		account, err := f.client.SignUpNewKey(makeContext(t), 1, f.deriveKey(1), key)
		require.NoError(t, err)
		require.EqualValues(t, ledgertest.AccountCount, account)
	}
}

func TestLaggingGatewayOpensNoSecondAccount(t *testing.T) {
	f, removed := newSignUpFixture(t, protocol.Rules6, true), generateAccountKey()
	f.ledger.Seal()
	f.ledger.ActivateRules(protocol.LatestRules)
	keys := f.giveKeys(5)
	f.addFormerHolders(removed, 9, 1)
	for index, key := range keys {
		f.client = openClient(t, f.ledger, f.serveListing(f.ledger.NewLaggingHandler()))
		f.requireUnlinked(client.MakeAccountKey(key.Public()), 5+uint64(index))
	}
	f.client = openClient(t, f.ledger, f.serveListing(f.ledger.NewLaggingHandler()))
	f.requireAccount(removed, ledgertest.AccountCount)
}

func TestOnlyAConditionalOpeningOfRules7FailsForAHolder(t *testing.T) {
	for rules, expectedCount := range map[protocol.RulesVersion]int{protocol.Rules6: 1, protocol.Rules7: 2} {
		f, key := newSignUpFixture(t, protocol.Rules5, true), generateAccountKey()
		f.addFormerHolders(key, 9, 1)
		f.ledger.ActivateRules(rules)
		f.finishMigration()
		countSignUpTransactions := func(key client.AccountKey) int {
			previousCount := len(f.ledger.CountCopies())
			_, err := f.signUp(key)
			require.NoError(t, err)
			return len(f.ledger.CountCopies()) - previousCount
		}
		require.Equal(t, expectedCount, countSignUpTransactions(key))
		require.Equal(t, 1, countSignUpTransactions(generateAccountKey()))
	}
}

// checkNoSecondAccount returns an error if the sign-up of key returns another account than holder.
func (f *signUpFixture) checkNoSecondAccount(key client.AccountKey, holder uint64) error {
	if account, err := f.signUp(key); err == nil && account != holder {
		return fmt.Errorf("the key of account %d has signed in to account %d", holder, account)
	}
	return nil
}

func TestOmittingGatewayOpensNoSecondAccountForAKeyOfRules6(t *testing.T) {
	f, key := newSignUpFixture(t, protocol.Rules6, true), generateAccountKey()
	f.submitOperation(5, client.AddKey(key))
	f.ledger.ActivateRules(protocol.LatestRules)
	f.client = openClient(t, f.ledger, f.startListingGateway())
	knownissue.ExpectFailure(t, f.checkNoSecondAccount(key, 5))
}

// The ledger has the same transactions if account 5 is a stranger's, and the key's holder has registered with SignUpNewKey.
func TestStrangerOpensNoSecondAccountForAnUnlinkedKey(t *testing.T) {
	f, key := newSignUpFixture(t, protocol.LatestRules, true), generateAccountKey()
	f.submitOperation(5, client.AddKey(key))
	f.submitOperation(6, client.OpenAccount(key))
	knownissue.ExpectFailure(t, f.checkNoSecondAccount(key, 5))
}

// The ledger has the same transaction if account 5 belongs to the key's holder, who must get no second account.
func TestStrangerFailsNoDefaultSignUp(t *testing.T) {
	f, key := newSignUpFixture(t, protocol.LatestRules, true), generateAccountKey()
	f.submitOperation(5, client.AddKey(key))
	_, err := f.signUp(key)
	knownissue.ExpectFailure(t, err)
}
