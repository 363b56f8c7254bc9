//go:build linux && byzantine && promises

package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
)

// migratedAccountCount makes the migration last about 150 blocks under load.
const migratedAccountCount = 10_000

// A network of the previous release follows the standard steps of CHANGELOG.md, with a fault after each.
func TestPromiseMigration(t *testing.T) {
	if *previousBinaryPath == "" {
		t.Fatal("expected -previous-binary")
	}
	runScenario(t, func(s *scenario) {
		current := decodeJSON[release](s.T, runCommand(s.T, "version", "--json"))
		s.binaryPath = *previousBinaryPath
		s.generateNetwork("--accounts", fmt.Sprint(migratedAccountCount))
		s.createVolume()
		s.startUntilReadyz(s.listNodes()...)
		s.startLoad(defaultRate)
		s.startScatteredGifts()
		s.requireSealing()

		s.stageBinary(binaryPath, s.listNodes()...)
		s.beginChange()
		s.proposer = "consensus-1"
		s.proposeThroughFaults(firstNodes, "--peer-protocol", fmt.Sprint(current.PeerProtocol))
		s.approveThroughFaults(firstNodes, "consensus-2", "consensus-3")
		s.waitForEpoch(s.listNodes()...)
		s.waitForReadiness("", s.listNodes()...)
		s.requireActiveBinary(s.listNodes()...)
		s.binaryPath = binaryPath
		s.startProbes()

		// The sign-ups are in no history.
		s.firstUnrecordedAccount = migratedAccountCount - 1
		f := s.newStorefront()
		var goroutines sync.WaitGroup
		var isStopping atomic.Bool
		var openedCount uint64
		s.Cleanup(goroutines.Wait)
		goroutines.Go(func() { openedCount = f.signUpPlayers(&isStopping) })
		s.beginChange()
		s.proposeThroughFaults(firstNodes, "--rules-version", fmt.Sprint(current.RulesVersion))
		s.approveThroughFaults(firstNodes, "consensus-2", "consensus-3")
		s.waitForEpoch(s.listNodes(storingRoles...)...)
		faultCount := 0
		for ; ; faultCount++ {
			if s.requireSealing(); getValue[client.Migration](s.network, "migration").IsFinished {
				break
			}
			s.injectTransientFault("the state is migrating", firstNodes)
		}
		require.Positive(s.T, faultCount, "the faults during the migration")
		s.waitForReadiness("", s.listNodes()...)
		isStopping.Store(true)
		goroutines.Wait()
		s.checkRecord()
		goroutines.Go(func() { f.checkMigratedAccounts(openedCount) })
		goroutines.Wait()
		s.Logf("result: fault_count=%d opened_count=%d", faultCount, openedCount)
	})
}

// startScatteredGifts moves the items of the genesis between accounts on both sides of the migration's cursor.
func (s *scenario) startScatteredGifts() {
	s.startTrace(func(ctx context.Context, trace io.Writer) {
		writeTimedTrace(ctx, trace, defaultRate, func(index int) []traceLine {
			account := accountCount + index*7919%(migratedAccountCount-accountCount-1)
			return []traceLine{{"op": "transfer_item", "account": account, "drop": 0, "serial": account, "to": index * 104_729 % migratedAccountCount}}
		})
	})
}

// signUpPlayers signs up an old key and a new key through both servers, in at least one round and until isStopping.
// It returns the number of new keys.
func (f *storefront) signUpPlayers(isStopping *atomic.Bool) (openedCount uint64) {
	const payer = migratedAccountCount - 1
	signUp := func(key *client.PrivateKey) uint64 {
		return callOnEveryServer(f, func(ctx context.Context, server *client.Client) (uint64, error) {
			account, err := server.FindOrOpenAccount(ctx, payer, f.deriveKey(payer), getAccountKey(key))
			if errors.Is(err, client.ErrKeysNotMigrated) {
				return 0, client.ErrUnavailable
			}
			return account, err
		})
	}
	for ; openedCount == 0 || !isStopping.Load(); openedCount++ {
		account := rand.Uint64N(migratedAccountCount)
		assert.Equal(f.scenario.T, account, signUp(f.deriveKey(account)), "the account of a key of the genesis")
		assert.Equal(f.scenario.T, migratedAccountCount+openedCount, signUp(client.GenerateKey()), "the account of a new key")
		time.Sleep(pollInterval)
	}
	return openedCount
}

// checkMigratedAccounts requires that no sign-up has opened a second account. Each account that has given or received an
// item of the genesis must have a link, and a complete inventory with the items that the export gives it.
func (f *storefront) checkMigratedAccounts(openedCount uint64) {
	t := f.scenario.T
	assert.Nil(t, f.readValue(f.servers[0], client.QueryAccount(migratedAccountCount+openedCount)).Account, "the account after %d sign-ups", openedCount)
	serials := map[uint64][]uint64{}
	for line := range bytes.Lines(readFile(t, f.scenario.getPath("gateway-1.jsonl"))) {
		gift := decodeJSON[struct {
			Op, Status  string
			Account, To uint64
		}](t, line)
		if gift.Op != "transfer_item" || gift.Status != "ok" || gift.Account < accountCount {
			continue
		}
		for _, account := range []uint64{gift.Account, gift.To} {
			if _, isKnown := serials[account]; !isKnown {
				serials[account] = []uint64{account}
			}
		}
		serials[gift.Account] = slices.DeleteFunc(serials[gift.Account], func(serial uint64) bool { return serial == gift.Account })
		serials[gift.To] = append(serials[gift.To], gift.Account)
	}
	assert.NotEmpty(t, serials)
	// The main load also trades among the accounts below accountCount.
	accounts := slices.DeleteFunc(slices.Collect(maps.Keys(serials)), func(account uint64) bool { return account < accountCount })
	for part := range slices.Chunk(accounts, 256) {
		f.runConcurrently(len(part), func(index int) { f.checkMigratedAccount(part[index], serials[part[index]]) })
	}
	f.scenario.Logf("result: inventory_count=%d", len(accounts))
}

func (f *storefront) checkMigratedAccount(account uint64, expectedSerials []uint64) {
	t, ledger := f.scenario.T, f.servers[0]
	rows, pages, err := listCompletely(f.ctx, 16, func(request client.PageRequest) (client.Page[client.ItemRow], error) {
		return ledger.ListItems(f.ctx, account, request)
	})
	f.exitOnError(err)
	var actualSerials []uint64
	for _, row := range rows {
		actualSerials = append(actualSerials, row.Serial)
	}
	assert.ElementsMatch(t, expectedSerials, actualSerials, "the items of account=%d", account)
	assert.True(t, pages[len(pages)-1].IsComplete, "the inventory of account=%d is complete", account)
	linkedAccount, err := ledger.FindAccount(f.ctx, getAccountKey(f.deriveKey(account)))
	f.exitOnError(err)
	assert.Equal(t, account, linkedAccount, "the link of the key of the genesis")
}
