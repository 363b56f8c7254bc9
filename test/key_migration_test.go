//go:build linux

package test

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
)

// No client sends a transaction until the migration has finished.
func TestStoredLedgersMigrateTheirKeys(t *testing.T) {
	archivePaths, err := filepath.Glob(filepath.Join("testdata", "*", archiveName))
	require.NoError(t, err)
	require.NotEmpty(t, archivePaths)
	for _, path := range archivePaths {
		t.Run(filepath.Base(filepath.Dir(path)), func(t *testing.T) { testKeyMigration(t, filepath.Dir(path)) })
	}
}

func testKeyMigration(t *testing.T, fixturePath string) {
	c := &changingNetwork{network: reserveStoredNetwork(t), epoch: 1}
	c.extractFixture(fixturePath)
	c.startNodes(c.listNodes()...)
	c.waitUntilReady(c.listNodes()...)
	ctx, ledger := c.openClient(c.Gateways...)
	payerKey, err := ledger.DeriveDevelopmentKey(60)
	require.NoError(t, err)
	newKey := client.MakeAccountKey(client.GenerateKey().Public())
	_, err = ledger.FindOrOpenAccount(ctx, 60, payerKey, newKey)
	require.ErrorIs(t, err, client.ErrKeysNotMigrated)

	c.beginChange()
	c.proposeChange("--rules-version", "6")
	c.runOperatorStep("approve", c.listNodes("consensus")...)
	c.waitForEpoch(c.listNodes("collector", "consensus", "executor", "verifier", "gateway")...)
	var migration client.Migration
	c.waitUntil("the migration has finished", func() bool {
		migration = getValue[client.Migration](c.network, "migration")
		return migration.IsFinished
	})

	sealed := c.getStatus()
	c.waitForStatus("the gateway orders no further transaction", func(status networkStatus) bool {
		if status.SealedTransactions > sealed.SealedTransactions {
			sealed = status
		}
		return status.SealedHeight > sealed.SealedHeight+10
	})

	ctx, ledger = c.openClient(c.Gateways...)
	holders, isSoleKey := map[client.AccountKey][]uint64{}, map[uint64]bool{}
	for account := range migration.Keys.AccountCount {
		answer, err := ledger.Read(ctx, client.QueryKeys(account))
		require.NoError(t, err)
		keys := answer.Keys
		isSoleKey[account] = len(keys.Keys) == 1 && keys.LimitedKeys == nil && keys.Recovery == nil
		for _, key := range keys.Keys {
			holders[key] = append(holders[key], account)
		}
	}
	for key, accounts := range holders {
		if !key.IsSecure() {
			continue
		}
		account, err := ledger.FindOrOpenAccount(ctx, 60, payerKey, key)
		if unlinked, isUnlinked := errors.AsType[*client.UnlinkedKeyError](err); isUnlinked {
			require.False(t, slices.ContainsFunc(accounts, func(holder uint64) bool { return isSoleKey[holder] }), "key %s", key)
			account, err = unlinked.Account, nil
		}
		require.NoError(t, err)
		require.Contains(t, accounts, account, "key %s", key)
	}
	account, err := ledger.FindOrOpenAccount(ctx, 60, payerKey, newKey)
	require.NoError(t, err)
	require.Equal(t, migration.Keys.AccountCount, account)
	checkMigratedLists(t, ctx, ledger, migration.Keys.AccountCount, 60)
	c.checkSafety()
}
